package peer_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// shortDials fails the test for a dial that may last so long that TCP's retries would be far apart.
type shortDials struct {
	testnet.TCP
	t     *testing.T
	dials atomic.Int32
}

func (n *shortDials) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dials.Add(1)
	if deadline, bounded := ctx.Deadline(); !bounded || time.Until(deadline) > 30*time.Second {
		n.t.Errorf("a dial of %s may last until %v", address, deadline)
	}
	return n.TCP.Dial(ctx, address)
}

func TestNoDialCanSleepThroughTheEndOfAPartition(t *testing.T) {
	hosts, network := testnet.Community(t, 1), &shortDials{t: t}
	ana := testnet.New(t, peer.InitOptions{Name: "ana"}, hosts...)
	ana.Config.Network = network
	ana.Start()
	if _, err := ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk"}); err != nil {
		t.Fatal(err)
	}
	ana.Write("desk:note", "text", client.Saved)
	if network.dials.Load() < 2 {
		t.Error("the directory and the host were not both dialled through the network under test")
	}
}
