package peer_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// dialCounter counts the dials of one address.
type dialCounter struct {
	testnet.TCP
	address atomic.Pointer[string]
	dials   atomic.Int64
}

func (c *dialCounter) Dial(ctx context.Context, address string) (net.Conn, error) {
	if watched := c.address.Load(); watched != nil && *watched == address {
		c.dials.Add(1)
	}
	return c.TCP.Dial(ctx, address)
}

// deskOnHosts returns an owner, who keeps a connection to every host.
func deskOnHosts(t *testing.T, count int) (ana *testnet.Peer, hosts []*testnet.Peer, counter *dialCounter) {
	hosts, counter = testnet.Community(t, count), new(dialCounter)
	ana = testnet.New(t, peer.InitOptions{Name: "Ana"}, hosts...)
	ana.Config.Network = counter
	ana.Start().AwaitStatus("to know the hosts", func(s client.Status) bool { return s.Attached && s.Directory >= count })
	must(ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk"}))(t)
	ana.Write("desk:story.md", "first", client.Replicated)
	return ana, hosts, counter
}

// timeToReturn starts a host, and returns how long a device takes to connect to it.
func timeToReturn(device, host *testnet.Peer) time.Duration {
	host.Start()
	began := time.Now()
	device.AwaitStatus("to connect to the host", func(s client.Status) bool {
		return slices.ContainsFunc(s.Spaces[0].Peers, func(p client.PeerStatus) bool { return p.Device == host.Self.Device && p.State != client.Offline })
	})
	return time.Since(began)
}

func TestADeviceSeldomDialsAHostThatItCanSpare(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ana, hosts, counter := deskOnHosts(t, 3)
		hosts[0].Stop()
		time.Sleep(10 * time.Second)
		counter.address.Store(&hosts[0].Config.Listen)
		time.Sleep(time.Minute)
		dials := counter.dials.Load()
		if back := timeToReturn(ana, hosts[0]); dials == 0 || dials > 15 || back > 11*time.Second { // The rest, and then the longest backoff.
			t.Errorf("%d dials in a minute, and back %v after the host", dials, back)
		}
	})
}

func TestADeviceDoesNotRestAHostThatItCannotSpare(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ana, hosts, _ := deskOnHosts(t, 1)
		for away := 20 * time.Second; away < 27*time.Second; away += time.Second {
			time.Sleep(time.Minute) // A connection that lasts ends the backoff.
			hosts[0].Stop()
			time.Sleep(away)
			if back := timeToReturn(ana, hosts[0]); back > 2500*time.Millisecond {
				t.Errorf("back %v after the host", back)
			}
		}
	})
}
