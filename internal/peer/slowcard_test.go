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

// stalling is a network on which nothing is sent before a time, in Unix nanoseconds.
type stalling struct {
	testnet.TCP
	until atomic.Int64
}

func (s *stalling) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := s.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return stallingConn{conn, s}, nil
}

type stallingConn struct {
	net.Conn
	network *stalling
}

func (c stallingConn) Write(b []byte) (int, error) {
	time.Sleep(time.Until(time.Unix(0, c.network.until.Load())))
	return c.Conn.Write(b)
}

func TestAGrantToABareIDWaitsForASlowLookupOfTheCard(t *testing.T) {
	testnet.Virtual(t, testAGrantToABareIDWaitsForASlowLookupOfTheCard)
}

func testAGrantToABareIDWaitsForASlowLookupOfTheCard(t *testing.T) {
	host, network := testnet.Community(t, 1)[0], &stalling{}
	ana, ben := testnet.New(t, peer.InitOptions{Name: "Ana"}, host), testnet.Device(t, "Ben", host)
	ana.Config.Network = network
	ana.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	newSpace(t, ana, "desk")
	network.until.Store(time.Now().Add(time.Second).UnixNano()) // longer than a grant waits if it has a card already
	must(ana.Grant(t.Context(), client.GrantRequest{Who: ben.Self.Person, Scope: "desk", Level: client.Read}))(t)
	ben.AwaitStatus("to have the notice", func(s client.Status) bool { return s.Notices == 1 })
}
