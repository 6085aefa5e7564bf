//go:build browser

package browser

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/net/wire"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// link is a device's way to the others. It delays each direction, and can be cut.
type link struct {
	wire.TCP
	delay time.Duration
	// stalled is locked while nothing gets through.
	stalled sync.RWMutex

	mu    sync.Mutex
	down  bool
	conns []net.Conn
}

func (l *link) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down {
		return nil, errors.Join(errors.New("the link is down"), conn.Close())
	}
	near, far := net.Pipe()
	l.conns = append(l.conns, conn, far)
	go l.relay(conn, far)
	go l.relay(far, conn)
	return piped{near, conn}, nil
}

// piped has the addresses of the connection that it leads to.
type piped struct {
	net.Conn
	real net.Conn
}

func (p piped) LocalAddr() net.Addr  { return p.real.LocalAddr() }
func (p piped) RemoteAddr() net.Addr { return p.real.RemoteAddr() }

func (l *link) relay(to io.WriteCloser, from io.Reader) {
	type packet struct {
		due  time.Time
		data []byte
	}
	flying := make(chan packet, 1024)
	go func() {
		defer to.Close()
		for p := range flying {
			time.Sleep(time.Until(p.due))
			l.stalled.RLock()
			_, _ = to.Write(p.data) // the other direction ends the connection
			l.stalled.RUnlock()
		}
	}()
	defer close(flying)
	for {
		data := make([]byte, 16<<10)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		flying <- packet{time.Now().Add(l.delay), data[:n]}
	}
}

// cut ends every connection and refuses new ones, until mend is called.
func (l *link) cut() (mend func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		_ = conn.Close()
	}
	l.down, l.conns = true, nil
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.down = false
	}
}

// stall holds up all traffic, with no sign to either end, until mend is called.
func (l *link) stall() (mend func()) {
	l.stalled.Lock()
	return l.stalled.Unlock
}

// typist is a person with the editor open.
type typist struct {
	*tab
	*link
	peer *testnet.Peer
}

// cut cuts the link, and waits until the peer has noticed.
func (who typist) cut() (mend func()) {
	who.t.Helper()
	mend = who.link.cut()
	who.peer.AwaitStatus("to be offline", func(s client.Status) bool { return s.Spaces[0].State == client.Offline })
	return mend
}

const draft = "Courier:draft.md"

// typists writes a draft, and has people open it over links with a delay. While connected they are together, however slow the machine.
func (n newsroom) typists(t *testing.T, text string, delay time.Duration, names ...string) []typist {
	t.Helper()
	return n.typistsWithSlack(t, testnet.Patience, text, delay, names...)
}

// typistsWithSlack is typists for a test that needs silence to count as apart. The slack is [peer.Config.TypingSlack].
func (n newsroom) typistsWithSlack(t *testing.T, slack time.Duration, text string, delay time.Duration, names ...string) (all []typist) {
	t.Helper()
	n.editor.Write(draft, text, client.Saved)
	for _, name := range names {
		who := typist{link: &link{delay: delay}, peer: testnet.New(t, peer.InitOptions{Name: name}, n.host)}
		who.peer.Config.Network, who.peer.Config.TypingSlack = who.link, slack
		admit(t, n.editor, who.peer.Start(), "Courier", client.Write)
		who.peer.AwaitText(draft, text)
		who.tab = open(t, who.peer)
		who.click("draft.md")
		who.until(inEditor(`return text !== ''`))
		all = append(all, who)
	}
	return all
}

// write types at about 40 keys a second, so that a phrase spans several saves.
func (b *tab) write(text string) {
	b.t.Helper()
	for _, key := range text {
		b.press(string(key))
		time.Sleep(25 * time.Millisecond)
	}
}

// leave closes the page and the web app, so that only the peer is left.
func (b *tab) leave() {
	b.t.Helper()
	b.check(b.server.Close())
}
