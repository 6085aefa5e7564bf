package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/net/wire"
	"harborline/tools/testnet"
)

// hostlessDesk is a space without hosts, on its owner's desktop and laptop.
type hostlessDesk struct {
	t                     *testing.T
	host, desktop, laptop *testnet.Peer
}

func newHostlessDesk(t *testing.T) hostlessDesk {
	t.Helper()
	host := testnet.Community(t, 1)[0]
	desktop := testnet.Device(t, "Ana", host)
	must(desktop.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	desktop.Write("desk:story", "the source is Robin", client.Local)
	laptop := linkedDevice(t, desktop)
	laptop.AwaitText("desk:story", "the source is Robin")
	return hostlessDesk{t, host, desktop, laptop}
}

// giveHost has the laptop give the space a host, and cut a name.
func (d hostlessDesk) giveHost() {
	t, mesh := d.t, d.laptop.Running.Devices.Mesh
	must(d.laptop.AddHost(t.Context(), "desk", d.host.Self.Card))(t)
	d.laptop.Write("desk:story", "the source is a clerk", client.Replicated)
	until(t, "the host to be in her list", func() bool {
		for key, value := range mesh.List() {
			if _, isSpace := ownlist.ListedSpace(key); isSpace && len(must(links.Unmarshal(value))(t).Hosts) > 0 {
				return mesh.Published()
			}
		}
		return false
	})
}

// retireOffline has the desktop, which was off, retire the laptop with no peer in reach.
func (d hostlessDesk) retireOffline(reviewed ...string) {
	d.laptop.Stop()
	d.host.Stop()
	req := client.RetireRequest{Device: d.laptop.Self.Device, Reviewed: reviewed, Waiting: client.Waiting{NoWait: true}}
	if done := must(d.desktop.Start().RetireDevice(d.t.Context(), req))(d.t); !slices.Contains(done.Pending, "desk") {
		d.t.Errorf("it is pending only in %q", done.Pending)
	}
}

func (d hostlessDesk) isPutOff() bool {
	return len(d.desktop.Running.Devices.Node.Cuts.StillPutOff()) > 0
}

func TestAnOfflineRetirementLeavesASpacesFirstHosts(t *testing.T) {
	t.Parallel()
	for name, reviewed := range map[string][]string{"reviewed": {"desk"}, "with nothing to review": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newHostlessDesk(t)
			d.desktop.Stop()
			d.giveHost()
			d.retireOffline(reviewed...)
			d.desktop.Stop()
			d.desktop.Start()
			d.host.Start()
			d.desktop.AwaitText("desk:story", "the source is a clerk")
			must(d.desktop.RetireDevice(t.Context(), client.RetireRequest{Device: d.laptop.Self.Device, Waiting: patiently}))(t)
			if hosts := must(d.desktop.Hosts(t.Context(), "desk"))(t); len(hosts) != 1 || hosts[0].Leaving || d.isPutOff() {
				t.Errorf("the hosts are %+v, and the retirement is unsigned: %t", hosts, d.isPutOff())
			}
			d.desktop.Write("desk:more", "news", client.Replicated)
		})
	}
}

func TestAFirstHostIsReportedOnlyOnceARetirementWouldKeepIt(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		d := newHostlessDesk(t)
		d.desktop.Stop()
		must(d.laptop.CreateSpace(t.Context(), client.SpaceRequest{Name: "other", NoHosts: true}))(t)
		must(d.laptop.AddHost(t.Context(), "desk", d.host.Self.Card))(t)
		d.laptop.Stop()
		network := new(testnet.Network)
		defer network.Silence(wire.Mesh)()
		d.laptop.Config.Network = network
		_, err := d.laptop.Start().AddHost(t.Context(), "other", d.host.Self.Card)
		wantCode(t, err, client.CodeTimeout)

		d.retireOffline("desk")
		d.host.Start()
		until(t, "the retirement to be signed", func() bool { return !d.isPutOff() })
		if hosts := must(d.desktop.Hosts(t.Context(), "desk"))(t); len(hosts) != 1 || hosts[0].Leaving {
			t.Errorf("the hosts are %+v", hosts)
		}
	})
}

func TestAnOfflineRetirementIsSignedOnceNoHostsAreFound(t *testing.T) {
	t.Parallel()
	d := newHostlessDesk(t)
	d.desktop.Stop()
	if d.retireOffline("desk"); !d.isPutOff() {
		t.Fatal("it was signed offline")
	}
	d.host.Start()
	until(t, "it to be signed", func() bool { return !d.isPutOff() })
}

func TestUnseenHostsCanBeGivenUpOffline(t *testing.T) {
	testnet.Virtual(t, testUnseenHostsCanBeGivenUpOffline)
}

func testUnseenHostsCanBeGivenUpOffline(t *testing.T) {
	d := newHostlessDesk(t)
	d.desktop.Stop()
	d.retireOffline("desk")
	req := client.RetireRequest{Device: d.laptop.Self.Device, Reviewed: []string{"desk"}, EndUnseenHosts: true, Waiting: client.Waiting{NoWait: true}}
	if done := must(d.desktop.RetireDevice(t.Context(), req))(t); done.Spaces[0].Record == "" || d.isPutOff() {
		t.Errorf("it is not signed: %+v", done)
	}
}
