package peer_test

import (
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/net/wire"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestASourceGetsNoLinkBeforeEveryHomePeerHasTheGuard(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		var homes []*testnet.Peer
		between := new(testnet.Network)
		for range 3 {
			home := testnet.New(t, peer.InitOptions{Community: true}, homes...)
			home.Config.Network = between
			homes = append(homes, home.Start())
		}
		far := testnet.New(t, peer.InitOptions{Community: true}).Start()
		time.Sleep(time.Minute)
		rita := testnet.Device(t, "Rita", homes...)
		desktop := linkedDevice(t, rita)
		time.Sleep(time.Second)
		desktop.Stop()
		invite := func(name string) {
			t.Helper()
			must(rita.InviteSource(t.Context(), client.SourceRequest{Name: name, Confirmed: true, Hosts: []string{far.Self.Card}}))(t)
		}

		var inTouch atomic.Bool
		resume := between.Silence(wire.Mesh)
		time.AfterFunc(2*time.Second, func() { inTouch.Store(true); resume() })
		if invite("tips"); !inTouch.Load() {
			t.Error("the link was given while the home peers could not hear each other")
		}

		homes[0].Stop()
		time.Sleep(2 * time.Minute)
		invite("more") // One that is known to be down holds nobody up.
		rita.Stop()
		homes[1].Stop()
		wantKeptFrom(t, desktop.Start().Running, far)
	})
}
