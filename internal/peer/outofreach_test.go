package peer_test

import (
	"fmt"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/ownlist"
	"harborline/tools/testnet"
)

func TestAConfinedDeviceSavesToItsHostWhileNoOtherPeerIsInReach(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		peers := testnet.Community(t, 6)
		ann := testnet.Device(t, "Ann", peers...)
		var spaces []string
		for i, host := range peers {
			spaces = append(spaces, newSpace(t, ann, fmt.Sprint("paper", i), host).Space)
			ann.Write(spaces[i]+":story", "hers", client.Replicated)
		}
		laptop := unstartedDevice(t, ann, spaces...).Start()
		for _, space := range spaces {
			laptop.AwaitText(space+":story", "hers")
		}
		ann.Stop()
		for i, host := range peers { // Its link names only four of them.
			apart := new(blockable)
			for _, other := range peers {
				if other != host {
					apart.blocked.Store(other.Config.Listen, true)
				}
			}
			laptop.Stop()
			laptop.Config.Network = apart
			laptop.Start().Write(spaces[i]+":mine", "from the laptop", client.Saved)
		}
	})
}

func TestNoSourceIsInvitedThatNoHomePeerHasHeardOf(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		s := newFarSource(t)
		request := client.SourceRequest{Name: "tips", Confirmed: true, Hosts: []string{s.far.Self.Card}}
		s.rita.Stop()
		network := new(blockable)
		network.blocked.Store(s.near.Config.Listen, true)
		s.rita.Config.Network = network
		wantCode(t, errorOf(s.rita.Start().InviteSource(t.Context(), request)), client.CodeUnavailable)
		if guarded := ownlist.Guarded(s.rita.Running.Devices.Mesh); len(guarded) > 0 {
			t.Errorf("it has guarded %d hosts, which her other devices cannot know", len(guarded))
		}

		network.blocked.Clear()
		until(t, "the home peer to answer", s.rita.Running.Devices.Mesh.Published)
		if must(s.rita.InviteSource(t.Context(), request))(t); !s.rita.Running.Devices.Mesh.Published() {
			t.Error("the link came before a home peer had the source")
		}
	})
}

func TestARetirementWithoutHostsFirstFetchesTheWorkThatAReaderHas(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		desktop, reader := testnet.Device(t, "Ada"), testnet.Device(t, "Ben")
		must(desktop.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper", NoHosts: true}))(t)
		desktop.Write("paper:first", "first", client.Local)
		desktop.Share(reader, "paper", client.Read)
		laptop := linkedDevice(t, desktop)
		laptop.AwaitText("paper:first", "first")
		reader.AwaitText("paper:first", "first")
		desktop.Stop()
		work := "Saved on the device of a reader."
		for i := range 40 {
			laptop.Write(fmt.Sprint("paper:work", i), work, client.Saved)
		}
		laptop.Stop()

		slow := new(testnet.Network)
		defer slow.Throttle(20_000)()
		desktop.Config.Network = slow
		review := must(desktop.Start().RetireDevice(t.Context(), client.RetireRequest{Device: laptop.Self.Device, DryRun: true}))(t)
		must(desktop.RetireDevice(t.Context(), client.RetireRequest{Device: review.Device, Reviewed: []string{review.Spaces[0].Space}}))(t)
		for i := range 40 {
			desktop.AwaitText(fmt.Sprint("paper:work", i), work)
		}
	})
}
