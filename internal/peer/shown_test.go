package peer_test

import (
	"bytes"
	"testing"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
	"harborline/internal/sync/gate"
	"harborline/tools/testnet"
)

func TestAPeerThatIsAskedForALostSpaceIsNotShownWhoAsks(t *testing.T) {
	t.Parallel()
	ctx, rita, stranger := t.Context(), testnet.Device(t, "Rita"), identity.NewDevice(identity.NewRecovery())
	space := must(authority.ParseSpaceID(must(rita.CreateSpace(ctx, client.SpaceRequest{Name: "paper", NoHosts: true}))(t).Space))(t)
	endpoint := must(wire.New(wire.Config{Device: stranger}))(t)
	listener, seen := must(endpoint.Listen("127.0.0.1:0"))(t), make(chan []byte, 1)
	go func() {
		_ = endpoint.Serve(ctx, listener, func(c *wire.Conn) { // it ends with the test
			caller := c.Peer()
			frame, _ := c.ReadFrame() // an empty one fails the test
			seen <- append(caller[:], frame...)
		})
	}()
	device := rita.Running.Guests.Device
	rita.Running.Following.Mesh.AskForSpaces(ctx, []mesh.Entry{{Key: stranger.ID(), Address: listener.Addr().String()}}, func(to identity.DeviceID) [][]byte {
		return [][]byte{must(gate.Inquire(device, space, to))(t)}
	})
	key, got := device.ID(), <-seen
	if len(got) == len(key) || bytes.Contains(got, key[:]) || bytes.Contains(got, space[:]) {
		t.Errorf("the peer was shown %x", got)
	}
}

func TestAReporterIsToldIfASourcesHostHasSeenHerEverydayKey(t *testing.T) {
	t.Parallel()
	rita := testnet.Device(t, "Rita", testnet.Community(t, 1)...) // It is her home peer, and hosts nothing of hers.
	if !must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t).SharedHosts {
		t.Error("she is not told")
	}
}
