package peer_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

// Only the store's disk can be made to fill. A home's other files fail here because something else has their place.

func TestANoticeIsSentFromAFullDisk(t *testing.T) {
	testnet.Virtual(t, testANoticeIsSentFromAFullDisk)
}

func testANoticeIsSentFromAFullDisk(t *testing.T) {
	d, disk := newDesk(t), crashfs.New(2)
	awaitNames(t, d.ana, d.host)
	d.ana.Stop()
	d.ana.Config.FS = disk // She fetches the space again, onto a disk that can fill.
	d.ana.Start().AwaitText("desk:story", "first")
	outbox := filepath.Join(d.ana.Config.Home, home.OutboxDir)
	if err := errors.Join(os.RemoveAll(outbox), os.WriteFile(outbox, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	disk.SetCapacity(0)

	_, err := d.ana.Grant(t.Context(), client.GrantRequest{Who: d.ben.Self.Card, Scope: "desk", Level: client.Read})
	if wantCode(t, err, client.CodeTimeout); !strings.Contains(err.Error(), "done on this device") || !strings.Contains(err.Error(), "full") {
		t.Errorf("it does not say that the grant was made, and what holds it up: %v", err)
	}
	d.ben.AwaitStatus("to hear of the space", func(s client.Status) bool { return len(s.Spaces) == 1 })
	disk.SetCapacity(-1)
	d.ben.AwaitText("desk:story", "first")
}

func TestANoticeIsFollowedThoughItCannotBeRemembered(t *testing.T) {
	testnet.Virtual(t, testANoticeIsFollowedThoughItCannotBeRemembered)
}

func testANoticeIsFollowedThoughItCannotBeRemembered(t *testing.T) {
	d := newDesk(t)
	if err := os.Mkdir(filepath.Join(d.ben.Config.Home, "spaces.json"), 0o700); err != nil {
		t.Fatal(err)
	}
	d.grant("desk", client.Write)
	d.mustPut(d.space)
}
