package launcher

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestAPeerServesThoughItCannotRecordItsProcess(t *testing.T) {
	device := testnet.Device(t, "ann")
	device.Stop()
	if err := os.Mkdir(filepath.Join(device.Config.Home, "serve.pid"), 0o700); err != nil { // so writing it fails, as on a full disk
		t.Fatal(err)
	}
	if err := RunPeer(t.Context(), device.Config, func(*peer.Peer) error {
		c := client.New(device.Config.Home)
		defer c.Close()
		_, err := c.Health(t.Context())
		return err
	}); err != nil {
		t.Fatal(err)
	}
}
