package peer_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// farFromHomes is a network on which the community peers answer later than colleagues do.
type farFromHomes struct {
	testnet.TCP
	hosts []*testnet.Peer
}

func (n farFromHomes) Dial(ctx context.Context, address string) (net.Conn, error) {
	if slices.ContainsFunc(n.hosts, func(host *testnet.Peer) bool { return host.Config.Listen == address }) {
		time.Sleep(time.Second)
	}
	return n.TCP.Dial(ctx, address)
}

// sharedWithoutHosts gives an owner a space that follows the list, and in which some others write.
func sharedWithoutHosts(t *testing.T, owner *testnet.Peer, others ...*testnet.Peer) {
	must(owner.CreateSpace(t.Context(), client.SpaceRequest{Name: "hostless", NoHosts: true}))(t)
	owner.Write("hostless:a", "before", client.Local)
	for _, p := range others {
		letIn(t, owner, p, "hostless", client.Write)
		p.AwaitText("hostless:a", "before")
	}
	time.Sleep(time.Minute)
}

func TestADeviceThatWasAwaySendsASuspendedPersonNothingInASpaceWithoutHosts(t *testing.T) {
	for _, writer := range []string{"the owner", "a writer"} {
		testnet.RunVirtual(t, writer, func(t *testing.T) {
			c := newCooperative(t)
			ana, bo, cy, sam := c.member("Ana"), c.member("Bo"), c.member("Cy"), c.member("Sam")
			guest := testnet.Device(t, "Guest", c.hosts...)
			sharedWithoutHosts(t, ana, bo, cy, sam)
			sam.Share(guest, "hostless", client.Read)
			time.Sleep(time.Minute)
			for _, p := range []*testnet.Peer{ana, bo, cy} {
				p.Stop()
			}
			if writer == "the owner" {
				bo = ana
			}
			done, err := c.suspend(sam)
			wantUnheard(t, done, err)
			listen := bo.Config.Listen
			bo.Config.Network, bo.Config.Listen = unplugged{}, "off"
			secret := bo.Start().Write("hostless:secret", "after", client.Local)
			bo.Stop()
			bo.Config.Network, bo.Config.Listen = farFromHomes{hosts: c.hosts}, listen
			bo.Start()
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				if holds(t, sam, secret.Blobs[0]) || holds(t, guest, secret.Blobs[0]) {
					t.Fatal("the new story reached someone whom the suspension puts out")
				}
			}
			awaitAccess(t, sam, "hostless", false)
			cy.Start().AwaitText("hostless:secret", "after")
		})
	}
}

func TestASpaceWithoutHostsThatFollowsTheListSyncsWithNoHomePeerInReach(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c, cutOff := newCooperative(t), new(sync.Map)
		ana, bo := c.member("Ana"), c.member("Bo")
		sharedWithoutHosts(t, ana, bo)
		for _, host := range c.hosts {
			cutOff.Store(host.Config.Listen, nil)
		}
		for _, p := range []*testnet.Peer{ana, bo} {
			p.Stop()
			p.Config.Network = partitioned{cutOff: cutOff}
		}
		ana.Start().Write("hostless:a", "after", client.Local)
		began := time.Now()
		if bo.Start().AwaitText("hostless:a", "after"); time.Since(began) > 15*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestAnExpelledHostBringsInASuspensionWithNoOwnerOnline(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, bo, sam, own := c.member("Ana"), c.member("Bo"), c.member("Sam"), c.hosts[2]
		newSpace(t, ana, "paper", own)
		letIn(t, ana, bo, "paper", client.Write)
		letIn(t, ana, sam, "paper", client.Read)
		time.Sleep(time.Minute)
		ana.Stop()
		for _, operator := range c.hosts[:2] {
			must(operator.ExpelPeer(ctx, own.Self.Device))(t)
		}
		time.Sleep(5 * time.Minute)
		must(c.suspend(sam))(t)
		if time.Sleep(15 * time.Second); allows(t, bo, sam, "paper") {
			t.Error("the suspended person still has access")
		}
		bo.Write("paper:a", "text", client.Saved)
	})
}

func TestASuspensionIsPendingWhileAPeerThatWasWrittenOffMayServe(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		sam := c.member("Sam")
		rent(t, c.hosts, "abc")
		c.hosts[2].Stop()
		for _, operator := range c.hosts[:2] {
			until(t, "the write-off to be signed", func() bool { _, err := operator.WriteOff(ctx, "c"); return err == nil })
		}
		time.Sleep(time.Minute)
		_, err := c.suspend(sam)
		wantCode(t, err, client.CodeTimeout)
		for _, operator := range c.hosts[:2] {
			must(operator.ExpelPeer(ctx, c.hosts[2].Self.Device))(t)
		}
		time.Sleep(time.Minute)
		must(c.lee.Suspend(ctx, client.SuspendRequest{Who: sam.Self.Person}))(t)
	})
}
