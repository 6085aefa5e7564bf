package peer_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/ownlist"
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
	testnet.Virtual(t, testAReporterIsToldIfASourcesHostHasSeenHerEverydayKey)
}

func testAReporterIsToldIfASourcesHostHasSeenHerEverydayKey(t *testing.T) {
	rita := testnet.Device(t, "Rita", testnet.Community(t, 1)...) // It is her home peer, and hosts nothing of hers.
	if !must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t).SharedHosts {
		t.Error("she is not told")
	}
}

func TestAReporterIsAskedIfASourcesHostMayBeSentHerEverydayKey(t *testing.T) {
	testnet.Virtual(t, testAReporterIsAskedIfASourcesHostMayBeSentHerEverydayKey)
}

func testAReporterIsAskedIfASourcesHostMayBeSentHerEverydayKey(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 9)
	rita := testnet.Device(t, "Rita", peers[0])
	rita.AwaitStatus("the directory", func(s client.Status) bool { return s.Directory == len(peers) })
	for _, host := range peers {
		_, err := rita.InviteSource(ctx, client.SourceRequest{Interactive: true, Hosts: []string{host.Self.Card}})
		wantCode(t, err, client.CodeHeld)
	}
	_, err := rita.InviteSource(ctx, client.SourceRequest{Interactive: true})
	if wantCode(t, err, client.CodeHeld); len(must(rita.Spaces(ctx))(t)) > 0 {
		t.Error("a space was made before she had agreed")
	}
	must(rita.InviteSource(ctx, client.SourceRequest{Name: "tips", Interactive: true, Confirmed: true}))(t)

	// With the other peers away, her key goes to one of the hosts if that keeps her mail or has seen it, and otherwise to none.
	hosts := hostKeys(t, rita, "tips")
	rita.Stop()
	for _, p := range peers {
		if !slices.Contains(hosts, p.Self.Device) {
			p.Stop()
		}
	}
	everyday := rita.Start().Running.Hosting.Mesh
	homes := everyday.Homes(rita.Running.Self.Device.Person())
	knowsHer := slices.ContainsFunc(hosts, func(host string) bool {
		key := must(identity.ParseDeviceID(host))(t)
		return slices.Contains(homes, key) || everyday.List()[ownlist.Key(ownlist.ShownEntry, key)] != nil
	})
	if knowsHer {
		until(t, "the everyday key to attach to a host", func() bool { return everyday.Status().Attached })
	} else {
		until(t, "the everyday key to find no peer", func() bool { return everyday.CheckMail(time.Time{}) == mesh.MailOutOfReach })
	}
}
