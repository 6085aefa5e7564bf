package peer_test

import (
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestHangingHomePeersHoldUpASpaceWithoutHostsForOneCall(t *testing.T) {
	slow.Test(t)
	for _, since := range []time.Duration{0, 2 * time.Second, time.Minute} {
		testnet.RunVirtual(t, "a device has sought them for "+since.String(), func(t *testing.T) {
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
			time.Sleep(since)
			began := time.Now()
			if bo.Start().AwaitText("hostless:a", "after"); time.Since(began) > 8*time.Second {
				t.Errorf("it took %v", time.Since(began))
			}
		})
	}
}
