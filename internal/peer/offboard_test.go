package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

func TestOffboardingNamesTheSpacesThatTheDeviceLacks(t *testing.T) {
	t.Parallel()
	for _, which := range []string{"kept off", "a source's, kept off", "not arrived"} {
		t.Run(which, func(t *testing.T) {
			t.Parallel()
			ctx, key, hosts := t.Context(), identity.NewRecovery(), testnet.Community(t, 3)
			desktop, leaver := deviceOf(t, key, hosts), testnet.Device(t, "Ben", hosts...)
			newSpace(t, desktop, "paper")
			desktop.Share(leaver, "paper", client.Write)
			desktop.Write("paper:a", "text", client.Replicated)
			laptop := linkedDevice(t, desktop)
			laptop.AwaitText("paper:a", "text")
			var space string
			switch which {
			case "kept off":
				space = newSpace(t, desktop, "probe").Space
			case "a source's, kept off":
				space = must(desktop.InviteSource(ctx, client.SourceRequest{Name: "probe", Confirmed: true}))(t).Space
			case "not arrived":
				laptop.Stop()
				far := testnet.Community(t, 1)[0]
				space = newSpace(t, desktop, "probe", far).Space
				listsStored(t, desktop)
				far.Stop()
				desktop.Stop()
				laptop.Start()
			}
			if desktop.Running != nil {
				desktop.Write("probe:a", "text", client.Replicated)
				laptop.AwaitText("probe:a", "text")
				keepOff(t, desktop, laptop, "probe", key)
				until(t, "the laptop to lose the space", func() bool {
					_, err := laptop.List(ctx, space, client.ListOptions{})
					return err != nil
				})
			}

			req := client.OffboardRequest{Who: leaver.Self.Card, OnlyMine: true, Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}}
			done, err := laptop.Offboard(ctx, req)
			wantCode(t, err, client.CodeTimeout)
			if len(done.Spaces) != 2 || !slices.Contains(done.Spaces[0].Lost, leaver.Self.Person) || done.Spaces[1].Space != space || done.Spaces[1].Failure == "" {
				t.Errorf("the answer is %+v", done)
			}
			if desktop.Running != nil {
				must(desktop.Offboard(ctx, req))(t)
			}
		})
	}
}

func TestOffboardingNamesASpaceWhoseHostsDoNotAnswer(t *testing.T) {
	t.Parallel()
	hosts, far := testnet.Community(t, 1), testnet.Community(t, 1)[0]
	desktop, leaver := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Ben", hosts...)
	space := newSpace(t, desktop, "probe", far).Space
	desktop.Write("probe:a", "text", client.Replicated)
	laptop := linkedDevice(t, desktop)
	laptop.AwaitText("probe:a", "text")
	laptop.Stop()
	desktop.Share(leaver, "probe", client.Write)
	for _, p := range []*testnet.Peer{desktop, leaver, far} {
		p.Stop()
	}
	done, err := laptop.Start().Offboard(t.Context(), client.OffboardRequest{Who: leaver.Self.Card, OnlyMine: true})
	wantCode(t, err, client.CodeTimeout)
	if len(done.Spaces) != 1 || done.Spaces[0].Space != space || done.Spaces[0].Failure == "" {
		t.Errorf("the answer is %+v", done)
	}
}
