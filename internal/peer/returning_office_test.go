package peer_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestADeviceThatCouldSendItsColleagueNothingCatchesUpBeforeItSends(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		n, his, hers := colleaguesIn(t), new(sync.Map), new(sync.Map)
		n.withDesk()
		time.Sleep(time.Minute)
		n.ben.Stop()
		n.cat.Stop()
		must(n.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), client.WriteOptions{Wait: client.Replicated}))(t)
		n.ana.Stop()

		host := must(n.host.Status(t.Context()))(t).Address
		his.Store(host, nil)
		hers.Store(host, nil)
		n.ben.Config.Network, n.cat.Config.Network = partitioned{cutOff: his}, partitioned{cutOff: hers}
		n.cat.Start()
		n.ben.Start().AwaitStatus("Cat to be connected", func(s client.Status) bool {
			return !s.Spaces[0].Serving && slices.ContainsFunc(s.Spaces[0].Peers, func(p client.PeerStatus) bool { return p.Device == n.cat.Self.Device })
		})
		time.Sleep(10 * time.Second)
		text := draft + "\nThe second source is Kim Sample.\n"
		save := n.ben.Write("news:story.md", text, client.Local)
		time.Sleep(10 * time.Second)

		his.Clear() // Ben is the first to get through.
		time.Sleep(2 * time.Minute)
		hers.Clear()
		n.ana.Start()
		time.Sleep(2 * time.Minute)
		n.ana.AwaitText("news/desk:story.md", text)
		n.wantNeverSent([]client.Written{save})
		if old := strings.Join(n.historyOf(n.cat, client.Doc{Scope: n.story.Scope, Resource: n.story.Resource}), ""); strings.Contains(old, "Kim") {
			t.Errorf("someone outside the group reads %q", old)
		}
	})
}
