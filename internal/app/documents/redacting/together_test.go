package redacting_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// wall can cut some peers off from the others, and leaves them in touch with each other.
type wall struct {
	mu sync.Mutex
	up bool
	// inside says on which side each port is, and across has the connections between the sides.
	inside map[string]bool
	across []net.Conn
}

type side struct {
	testnet.TCP
	wall   *wall
	inside bool
}

func portOf(address string) string { return address[strings.LastIndexByte(address, ':'):] }

func (s side) Listen(address string) (net.Listener, error) {
	s.wall.mu.Lock()
	defer s.wall.mu.Unlock()
	listener, err := s.TCP.Listen(address)
	if err == nil {
		s.wall.inside[portOf(listener.Addr().String())] = s.inside
	}
	return listener, err
}

func (s side) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := s.TCP.Dial(ctx, address)
	s.wall.mu.Lock()
	defer s.wall.mu.Unlock()
	if err != nil || s.wall.inside[portOf(address)] == s.inside {
		return conn, err
	} else if s.wall.up {
		_ = conn.Close()
		return nil, net.ErrClosed
	}
	s.wall.across = append(s.wall.across, conn)
	return conn, nil
}

func (w *wall) set(up bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, conn := range w.across {
		_ = conn.Close()
	}
	w.up, w.across = up, nil
}

// room is a desk whose Ben and Cat have been cut off together.
type room struct {
	*desk
	cat  *testnet.Peer
	doc  client.Doc
	wall *wall
}

func (d *desk) cutOffTogether() room {
	r := room{desk: d, cat: d.device("Cat"), wall: &wall{inside: map[string]bool{}}}
	d.ana.Share(r.cat, "news", client.Write)
	d.write(d.ana, story, named)
	r.cat.AwaitText(story, named)
	r.doc = d.byID(d.ana, story)
	for _, p := range []*testnet.Peer{d.host, d.ana, d.ben, r.cat} {
		p.Stop()
		p.Config.Network = side{wall: r.wall, inside: p == d.ben || p == r.cat}
		p.Start()
	}
	time.Sleep(time.Minute)
	r.wall.set(true)
	return r
}

// edit waits until both in the room have the change.
func (r room) edit(p *testnet.Peer, old, now string) {
	text := strings.Replace(string(must(p.ReadAll(r.Context(), r.doc, ""))(r)), old, now, 1)
	must(p.Put(r.Context(), r.doc, strings.NewReader(text), anyway))(r)
	r.awaitText(r.ben, r.doc, text)
	r.awaitText(r.cat, r.doc, text)
}

func TestWorkThatColleaguesSavedOnEachOtherLosesTheNameAndKeepsTheRest(t *testing.T) {
	for what, c := range map[string]struct {
		work func(room)
		kept []string
	}{
		"near the name": {func(r room) { r.edit(r.ben, "pier nine", "dock ten") }, []string{"dock ten"}},
		"both near the name": {func(r room) {
			r.edit(r.ben, "pier nine", "dock ten")
			r.edit(r.cat, "invoices", "receipts")
			r.comment(r.cat, client.CommentRequest{Doc: r.doc, Text: "I will call " + name + " today."})
		}, []string{"dock ten", "receipts", "I will call [...] today."}},
		"edits and a comment": {func(r room) {
			r.edit(r.ben, "paid", "paid, "+name+" says,")
			r.edit(r.cat, "declined", "refused")
			r.comment(r.cat, client.CommentRequest{Doc: r.doc, Text: "I will call " + name + " today."})
		}, []string{"paid, [...] says,", "refused", "I will call [...] today."}},
	} {
		t.Run(what, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				r := d.cutOffTogether()
				d.redact(d.ana, r.doc)
				c.work(r)
				r.wall.set(false)
				time.Sleep(2 * time.Minute)
				d.wantNoTrace()
				for _, kept := range c.kept {
					if all := d.readable(d.ana); !strings.Contains(all, kept) {
						d.Errorf("%q is missing from %q", kept, all)
					}
				}
			})
		})
	}
}

func TestATitleThatWasGivenOfflineLosesTheName(t *testing.T) {
	for _, text := range []string{named, named + "So did she.\n"} {
		atDesk(t, func(d *desk) {
			d.write(d.ana, story, named)
			whileOffline(d.ben, func() {
				if text != named {
					d.ben.Write(story, text, client.Local)
				}
				must(d.ben.Move(d.Context(), testnet.Doc(story), testnet.Doc("news:"+name+" speaks.md"), client.WriteOptions{Wait: client.Local, Consent: anyway.Consent}))(d)
			})
			d.redact(d.ana, testnet.Doc(story))
			d.ben.Start()
			d.wantNoTrace()
			d.ana.AwaitText("news:[...] speaks.md", strings.Replace(text, name, "[...]", 1))
		})
	}
}
