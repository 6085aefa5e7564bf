package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestARetirementReachesASpaceThatNoHomePeerHeardOf(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"with hosts", "without hosts"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			key, hosts := identity.NewRecovery(), testnet.Community(t, 1)
			laptop, editor := deviceOf(t, key, hosts), testnet.New(t, peer.InitOptions{Name: "Ed"}, hosts...)
			until(t, "it to publish its card", laptop.Running.Self.Registered.Load)
			watcher := hosts[0]
			if how == "without hosts" {
				watcher = editor
			}
			watcher.Stop()
			watcher.Config.ReviewEvery = 100 * time.Millisecond
			if watcher.Start() != editor {
				editor.Start()
			}
			until(t, "the editor to attach", editor.Running.Self.Registered.Load)
			made := must(editor.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper", NoHosts: watcher == editor}))(t)
			editor.Write("paper:story", "his", client.Local)

			laptop.Stop()
			network := new(testnet.Network)
			defer network.Silence(wire.Mesh)()
			laptop.Config.Network = network
			wantCode(t, joinPatiently(t, laptop.Start(), editor.Share(laptop, "paper", client.Write).Link), "")
			laptop.AwaitText("paper:story", "his")
			laptop.Write("paper:hers", "saved in time", client.Saved)
			editor.AwaitText("paper:hers", "saved in time")
			lost, space := laptop.Running.Self.Device.ID(), must(authority.ParseSpaceID(made.Space))(t)
			laptop.Stop()

			// The notice of the grant stays unread, as one that has expired would.
			desktop := testnet.New(t, peer.InitOptions{Recovery: key}, hosts...).Start()
			card := must(identity.ParseCard(laptop.Self.Card))(t)
			must(0, desktop.Running.Devices.ExtendCard(identity.Card{Retirements: []identity.Retirement{must(key.Retire(card.Devices[0]))(t)}}))(t)
			if watcher == editor {
				must(desktop.AddContact(t.Context(), "Ed", editor.Self.Card))(t)
			}
			until(t, "the laptop to be locked out", func() bool { return !watcher.Running.Admits(space, lost) && !editor.Running.Admits(space, lost) })
			if watcher == editor {
				desktop.AwaitText("paper:story", "his")
				return
			}
			newcomer := testnet.Device(t, "Nia", hosts...)
			editor.Share(newcomer, "paper", client.Read)
			newcomer.AwaitText("paper:hers", "saved in time")
			editor.AwaitText("paper:hers", "saved in time")
		})
	}
}
