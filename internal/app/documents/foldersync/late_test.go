package foldersync_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/net/wire"
	"harborline/tools/testnet"
)

// line is one peer's way out, on which some addresses can be cut off.
type line struct {
	wire.TCP
	mu    sync.Mutex
	conns map[net.Conn]string
	cut   map[string]bool
}

func (l *line) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cut[address] {
		return nil, errors.Join(errors.New("it is cut off"), conn.Close())
	}
	l.conns[conn] = address
	return conn, nil
}

// cutOff ends the connections to some hosts, and refuses new ones to just those.
func (l *line) cutOff(hosts ...*testnet.Peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut = map[string]bool{}
	for _, host := range hosts {
		l.cut[host.Config.Listen] = true
	}
	for conn, address := range l.conns {
		if l.cut[address] {
			_ = conn.Close()
		}
	}
}

// Bob's folder merges an edit that Cat made after her removal, of which neither has heard.
func TestAFileThatHasAMergeOfALateEditDoesNotSendItAsItsOwn(t *testing.T) {
	t.Parallel()
	const start, late, his = "The port was sold.\n\nMore to come.\n", "The mayor took a bribe.\n\nMore to come.\n", "The port was sold.\n\nWe asked.\n"
	hosts := testnet.Community(t, 3)
	n := &newsroom{t: t, host: hosts[0]}
	n.ann = n.device("Ann", false)
	ann, bob, cat := n.ann, n.device("Bob", false), n.device("Cat", false)
	lines := map[*testnet.Peer]*line{}
	for _, p := range append([]*testnet.Peer{ann.Peer, bob.Peer, cat.Peer}, hosts...) {
		p.Stop()
		lines[p] = &line{conns: map[net.Conn]string{}}
		p.Config.Network = lines[p]
		p.Start()
	}
	must(ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "news"}))
	ann.Share(bob.Peer, "news", client.Write)
	ann.Share(cat.Peer, "news", client.Write)
	ann.Write("news:story.md", start, client.Replicated)
	settle(files{"story.md": start}, bob.add("news"), cat.add("news"))
	hosts[0].AwaitStatus("to serve", func(s client.Status) bool { return len(s.Spaces) == 1 && s.Spaces[0].Serving })

	for _, p := range []*testnet.Peer{hosts[0], bob.Peer, cat.Peer} {
		lines[p].cutOff(hosts[1:]...)
	}
	for _, p := range []*testnet.Peer{hosts[1], hosts[2], ann.Peer} {
		lines[p].cutOff(hosts[0])
	}
	bob.Stop()
	must(ann.Revoke(t.Context(), client.RevokeRequest{Who: cat.Self.Person, Scope: "news"}))
	time.Sleep(3 * time.Second) // An edit that is within the clocks' error of the removal is disputed, and not late.
	cat.save(files{"story.md": late})
	bob.save(files{"story.md": his})
	bob.Start()
	bob.awaitFile("story.md", strings.Replace(late, "More to come.", "We asked.", 1))

	for _, l := range lines {
		l.cutOff()
	}
	settle(files{"story.md": his}, bob)
	ann.AwaitText("news:story.md", his)
}
