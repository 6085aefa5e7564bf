package peer_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/invitations"
	"harborline/internal/authority"
	"harborline/internal/net/wire"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// firstWave lets through the first two mesh connections that are begun together, and none that had to wait for an answer.
type firstWave struct {
	wire.TCP
	meet chan struct{}
	over atomic.Bool
}

func (w *firstWave) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := w.TCP.Dial(ctx, address)
	return &waveConn{Conn: conn, wave: w, dialled: ctx}, err
}

type waveConn struct {
	net.Conn
	wave    *firstWave
	dialled context.Context
	hello   sync.Once
}

func (c *waveConn) Write(b []byte) (_ int, err error) {
	c.hello.Do(func() {
		if !bytes.Contains(b, []byte(wire.Mesh)) {
			return
		} else if c.wave.over.Load() {
			err = net.ErrClosed
			return
		}
		select {
		case c.wave.meet <- struct{}{}:
		case <-c.wave.meet:
		case <-c.dialled.Done():
			err = net.ErrClosed
			return
		}
		c.wave.over.Store(true)
	})
	if err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}

// visit has a source, who may never come back, take up the link of a reporter who is online.
func visit(t *testing.T, network wire.Network, patience time.Duration) (reporter, source *testnet.Peer, link string) {
	t.Helper()
	reporter = testnet.Device(t, "Rita", testnet.Community(t, 1)...)
	link = must(reporter.InviteSource(t.Context(), client.SourceRequest{Name: "tips"}))(t).Link
	alias := must(reporter.Running.For("tips"))(t)
	testnet.Eventually(t, "the alias to read its mail", func() error {
		if !alias.Self.Registered.Load() {
			return errors.New("it has not")
		}
		return nil
	})
	source = testnet.New(t, peer.InitOptions{Source: true})
	source.Config.Network = network
	source.Start().Running.Self.Fleeting = true
	if err := source.Running.Invitations.BeginVisit(must(invitations.ParseTicket(link))(t), patience); err != nil {
		t.Fatal(err)
	}
	return reporter, source, link
}

// Each connection that waits for another's answer costs three round trips, which behind Tor is many seconds.
func TestASourceSendsWithoutWaitingForTheDirectoryOrAMailbox(t *testing.T) {
	t.Parallel()
	reporter, source, link := visit(t, &firstWave{meet: make(chan struct{})}, 0)
	must(source.JoinWith(t.Context(), client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(t)
	source.Write("tips:tip", "a tip", client.Saved)
	reporter.AwaitText("tips:tip", "a tip")
	if must(source.Status(t.Context()))(t).Attached {
		t.Error("the source reached its mailbox, so this shows nothing")
	}
}

func TestASourceThatHasStoppedWaitingDoesNotUseUpTheLink(t *testing.T) {
	t.Parallel()
	reporter, source, _ := visit(t, wire.TCP{}, time.Nanosecond)
	testnet.Eventually(t, "the reporter to answer", func() error {
		for _, i := range source.Running.Invitations.Table.Get() {
			if i.Heard || i.State != client.InvitationWaiting {
				return nil
			}
		}
		return errors.New("no answer has come")
	})
	if listed := must(reporter.Invitations(t.Context()))(t); len(listed) != 1 || listed[0].State != client.InvitationOpen {
		t.Errorf("the invitations are %+v", listed)
	}
}

func TestASourcesLinkDoesNotNameHostsThatWereChosenByHand(t *testing.T) {
	t.Parallel()
	hosts := testnet.Community(t, 2)
	reporter := testnet.Device(t, "Rita", hosts...)
	invited := must(reporter.InviteSource(t.Context(), client.SourceRequest{Hosts: []string{hosts[1].Self.Card}}))(t)
	if ticket := must(invitations.ParseTicket(invited.Link))(t); ticket.Space != (authority.SpaceID{}) {
		t.Errorf("the link names the space, at %v", ticket.Seeds)
	}
}
