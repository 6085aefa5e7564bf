package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// wantUnheard checks that a suspension waits for a device, and names no space.
func wantUnheard(t *testing.T, s client.Suspension, err error) {
	t.Helper()
	if wantCode(t, err, client.CodeTimeout); s.State != client.SuspensionSigned || !strings.Contains(err.Error(), "no host in this network") || strings.Contains(err.Error(), "hostless") {
		t.Fatalf("it said %+v and %v", s, err)
	}
}

func (c *cooperative) askAgain(p *testnet.Peer) (client.Suspension, error) {
	time.Sleep(time.Minute)
	return c.lee.Suspend(c.t.Context(), client.SuspendRequest{Who: p.Self.Person})
}

func TestASuspensionWaitsForEveryMembersDeviceThatServesThePersonWhereNoHostReports(t *testing.T) {
	slow.Test(t)
	for name, makeSpace := range map[string]func(t *testing.T, c *cooperative, ana, bo, sam *testnet.Peer){
		"no hosts": func(t *testing.T, _ *cooperative, ana, bo, sam *testnet.Peer) { sharedWithoutHosts(t, ana, bo, sam) },
		"an expelled host": func(t *testing.T, c *cooperative, ana, bo, sam *testnet.Peer) {
			newSpace(t, ana, "hostless", c.hosts[2])
			letIn(t, ana, bo, "hostless", client.Write)
			letIn(t, ana, sam, "hostless", client.Read)
			time.Sleep(time.Minute)
			for _, operator := range c.hosts[:2] {
				must(operator.ExpelPeer(t.Context(), c.hosts[2].Self.Device))(t)
			}
			time.Sleep(5 * time.Minute)
		},
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			c := newCooperative(t)
			ana, bo, cy, sam := c.member("Ana"), c.member("Bo"), c.member("Cy"), c.member("Sam")
			makeSpace(t, c, ana, bo, sam)
			ana.Stop()
			bo.Stop()
			for _, host := range c.hosts {
				host.Stop()
				host.Start()
			}
			time.Sleep(time.Minute)
			must(c.suspend(cy))(t) // Nobody waits for them over someone whom they do not serve.
			done, err := c.suspend(sam)
			wantUnheard(t, done, err)
			ana.Start()
			done, err = c.askAgain(sam)
			wantUnheard(t, done, err)
			bo.Start()
			if must(c.askAgain(sam))(t); allows(t, ana, sam, "hostless") || allows(t, bo, sam, "hostless") {
				t.Error("it is confirmed, and the person has access")
			}
		})
	}
}

func TestASuspensionWaitsForNoDeviceThatCannotServeThePersonUnasked(t *testing.T) {
	slow.Test(t)
	for name, prepare := range map[string]func(t *testing.T, c *cooperative, ana, bo, sam *testnet.Peer){
		"the space has hosts": func(t *testing.T, c *cooperative, ana, bo, sam *testnet.Peer) {
			newSpace(t, ana, "paper", c.hosts...)
			letIn(t, ana, bo, "paper", client.Write)
			letIn(t, ana, sam, "paper", client.Write)
		},
		"the space has got hosts": func(t *testing.T, c *cooperative, ana, bo, sam *testnet.Peer) {
			sharedWithoutHosts(t, ana, bo, sam)
			must(ana.AddHost(t.Context(), "hostless", c.hosts[0].Self.Card))(t)
		},
		"the person was removed": func(t *testing.T, _ *cooperative, ana, bo, sam *testnet.Peer) {
			sharedWithoutHosts(t, ana, bo, sam)
			must(ana.Revoke(t.Context(), client.RevokeRequest{Who: sam.Self.Person, Scope: "hostless"}))(t)
		},
		"a home peer missed the removal": func(t *testing.T, c *cooperative, ana, bo, sam *testnet.Peer) {
			sharedWithoutHosts(t, ana, bo, sam)
			c.hosts[0].Stop()
			time.Sleep(time.Minute)
			must(ana.Revoke(t.Context(), client.RevokeRequest{Who: sam.Self.Person, Scope: "hostless"}))(t)
			time.Sleep(time.Minute)
			ana.Stop()
			bo.Stop()
			c.hosts[0].Start()
		},
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			c := newCooperative(t)
			ana, bo, sam := c.member("Ana"), c.member("Bo"), c.member("Sam")
			prepare(t, c, ana, bo, sam)
			time.Sleep(time.Minute)
			ana.Stop()
			bo.Stop()
			must(c.suspend(sam))(t)
		})
	}
}

func TestRetiringADeviceEndsASuspensionsWaitForIt(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, func(t *testing.T) {
		c := newCooperative(t)
		ana, bo, sam := c.member("Ana"), c.member("Bo"), c.member("Sam")
		laptop := linkedDevice(t, ana)
		sharedWithoutHosts(t, ana, bo, sam)
		laptop.AwaitText("hostless:a", "before")
		laptop.Stop()
		done, err := c.suspend(sam)
		wantUnheard(t, done, err)
		must(ana.RetireDevice(t.Context(), client.RetireRequest{Device: laptop.Self.Device}))(t)
		must(c.askAgain(sam))(t)
	})
}

func TestADeviceThatHasJoinedNoListSendsASuspendedPersonNothingInASpaceWithoutHosts(t *testing.T) {
	slow.Test(t)
	for _, whose := range []string{"a confined device", "a confined device, with the owner online", "a guest's device"} {
		testnet.RunVirtual(t, whose, func(t *testing.T) {
			c := newCooperative(t)
			ana, sam := c.member("Ana"), c.member("Sam")
			sharedWithoutHosts(t, ana, sam)
			var device *testnet.Peer
			if whose == "a guest's device" {
				device = testnet.Device(t, "Guest", c.hosts...)
				ana.Share(device, "hostless", client.Write)
			} else {
				device = tabletOf(t, ana, "hostless")
			}
			device.AwaitText("hostless:a", "before")
			time.Sleep(time.Minute)
			if shown := must(device.Cooperative(t.Context()))(t); shown.List != "" || shown.Current {
				t.Errorf("it takes itself for a member: %+v", shown)
			}
			device.Write("hostless:b", "ordinary", client.Local)
			sam.AwaitText("hostless:b", "ordinary")
			device.Stop()
			online := strings.HasSuffix(whose, "online")
			if !online {
				ana.Stop()
			}
			done, err := c.suspend(sam)
			if wantUnheard(t, done, err); online {
				done, err = c.askAgain(sam)
				wantUnheard(t, done, err)
				ana.Stop()
			}
			secret := device.Start().Write("hostless:secret", "after", client.Local)
			if time.Sleep(time.Minute); holds(t, sam, secret.Blobs[0]) || allows(t, device, sam, "hostless") {
				t.Error("the suspended person is served")
			}
			ana.Start().AwaitText("hostless:secret", "after")
			must(c.askAgain(sam))(t)
		})
	}
}
