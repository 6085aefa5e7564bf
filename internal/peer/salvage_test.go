package peer_test

import (
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// listsStored waits until home peers have the lists of all of a device's identities, with their spaces.
func listsStored(t *testing.T, p *testnet.Peer) {
	t.Helper()
	for _, q := range p.Running.Identities() {
		q.AwaitWayBack(t.Context(), testnet.Patience)
	}
}

// tryRetiring retires a device as the command does, and keeps all that it granted.
func tryRetiring(t *testing.T, by *testnet.Peer, device, recovery string) error {
	t.Helper()
	req := client.RetireRequest{Device: device, Recovery: recovery, DryRun: true, Waiting: client.Waiting{Timeout: client.Duration(time.Second)}}
	for _, space := range must(by.RetireDevice(t.Context(), req))(t).Spaces {
		req.Reviewed, req.KeepLeases = append(req.Reviewed, space.Space), append(req.KeepLeases, space.Space)
		for _, grant := range space.Grants {
			req.Keep = append(req.Keep, grant.Grant)
		}
	}
	req.DryRun = false
	_, err := by.RetireDevice(t.Context(), req)
	return err
}

func TestARetirementReachesWhatOnlyTheLostDeviceKnewOf(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"offline", "offline with a new key", "in an earlier release"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			ctx, key, hosts := t.Context(), identity.NewRecovery(), testnet.Community(t, 3)
			desktop, recovery := testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, hosts...), ""
			var laptop *testnet.Peer
			if how == "offline with a new key" {
				laptop, recovery = deviceOf(t, key, hosts), key.Secret()
			} else {
				until(t, "the desktop to read its mail", desktop.Start().Running.Self.Registered.Load)
				laptop = linkedDevice(t, desktop)
			}
			until(t, "the laptop to read its mail", laptop.Running.Self.Registered.Load)
			desktop.Stop()
			source, invited := admitSource(t, laptop, "tips")
			lost := map[string]identity.Chain{
				newSpace(t, laptop, "trip").Space: laptop.Running.Self.Device.Chain(),
				invited.Space:                     laptop.Running.Identities()[1].Self.Device.Chain(),
			}
			laptop.Write("trip:notes", "notes", client.Replicated)
			listsStored(t, laptop)
			chain := laptop.Running.Self.Device.Chain()
			laptop.Stop()

			desktop.Config.Network = unplugged{}
			card := identity.Card{Devices: []identity.Chain{chain}}
			if self := desktop.Start().Running.Self.Device; how == "in an earlier release" {
				card.Retirements = []identity.Retirement{must(self.Retire(chain, self.ID()))(t)}
			}
			if err := desktop.Running.Devices.ExtendCard(card); err != nil {
				t.Fatal(err)
			}
			if len(card.Retirements) == 0 {
				wantCode(t, tryRetiring(t, desktop, laptop.Self.Device, recovery), client.CodeTimeout)
				if len(must(desktop.Status(ctx))(t).Problems) == 0 {
					t.Error("the status shows nothing unfinished")
				}
			}
			desktop.Stop()
			desktop.Config.Network = nil
			desktop.Start()

			lockedOut := func() bool {
				for space, chain := range lost {
					refuses := func(h *testnet.Peer) bool {
						return !h.Running.Admits(must(authority.ParseSpaceID(space))(t), chain.Device())
					}
					if behind := slices.DeleteFunc(slices.Clone(hosts), refuses); len(behind) > 1 { // Most hosts confirm a cut.
						return false
					}
				}
				return true
			}
			if recovery == "" {
				until(t, "the retirement to reach the spaces by itself", lockedOut)
			}
			testnet.Eventually(t, "the retirement to be finished", func() error { return tryRetiring(t, desktop, laptop.Self.Device, recovery) })
			if !lockedOut() {
				t.Fatal("the retirement is done, and the lost device is still in a space")
			}
			if recovery != "" {
				must(desktop.Recover(ctx, client.RecoveryRequest{Recovery: recovery}))(t)
			}
			source.Write("tips:name", "Robin", client.Replicated)
			desktop.AwaitText("tips:name", "Robin")
			desktop.AwaitText("trip:notes", "notes")
		})
	}
}

func TestARetiredDevicesListOnlyAddsSpaces(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	desktop := testnet.Device(t, "Sam", hosts...)
	paper := must(authority.ParseSpaceID(newSpace(t, desktop, "paper").Space))(t)
	unheld := ownlist.Key(ownlist.ShownEntry, identity.NewSeed())
	if err := desktop.Running.Devices.Mesh.Set(unheld, []byte("first")); err != nil {
		t.Fatal(err)
	}
	listsStored(t, desktop)
	laptop := linkedDevice(t, desktop)
	until(t, "the laptop to read its mail", laptop.Running.Self.Registered.Load)
	desktop.Stop()
	befriend(t, laptop, testnet.Device(t, "accomplice", hosts...))
	laptop.Running.Devices.Mesh.Delete(unheld)
	trip := newSpace(t, laptop, "trip").Space
	laptop.Write("trip:notes", "notes", client.Replicated)
	listsStored(t, laptop)
	laptop.Stop()
	desktop.Config.Network = unplugged{}
	wantCode(t, tryRetiring(t, desktop.Start(), laptop.Self.Device, ""), client.CodeTimeout)
	desktop.Stop()
	desktop.Config.Network = nil
	desktop.Start()

	desktop.AwaitText(trip+":notes", "notes")
	list := desktop.Running.Devices.Mesh.List()
	if string(list[unheld]) != "first" || list[ownlist.Key(ownlist.SpaceEntry, paper)] == nil {
		t.Error("the retired device took an entry off the list")
	}
	if slices.ContainsFunc(must(desktop.Contacts(ctx))(t), func(c client.Contact) bool { return c.Name == "accomplice" }) {
		t.Error("the retired device added a contact")
	}
}
