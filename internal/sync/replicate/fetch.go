package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// ErrUnreachable reports that a peer could not be asked.
var ErrUnreachable = errors.New("the peer could not be reached")

// fetches are the single blobs that this node's user is waiting for.
type fetches struct {
	node    *Node
	last    uint32
	pending map[uint32]*fetch
	// changed fires when a connection, a channel or an answer has come.
	changed broadcast
}

type fetch struct {
	link     *Link
	answered bool
	data     []byte
}

// Fetch asks one peer for one blob, of a resource or with zero of any. A blob
// that is absent and one that is forbidden both give ErrNotFound.
func (n *Node) Fetch(ctx context.Context, peer identity.DeviceID, resource item.ResourceID, blob item.BlobID) ([]byte, error) {
	data, err := n.fetches.once(ctx, peer, resource, blob)
	if errors.Is(err, ErrUnreachable) { // The connection may have been dead already, or closed by a cut.
		return n.fetches.once(ctx, peer, resource, blob)
	}
	return data, err
}

func (fs *fetches) once(ctx context.Context, peer identity.DeviceID, resource item.ResourceID, blob item.BlobID) ([]byte, error) {
	n := fs.node
	l, leave, err := fs.visit(ctx, peer)
	defer leave()
	if err != nil {
		return nil, err
	}
	f := &fetch{link: l}
	n.lock()
	fs.last++
	request := fs.last
	collect.Put(&fs.pending, request, f)
	l.send(&protocol.Fetch{Request: request, Resource: resource, Blob: blob})
	n.unlock()

	err = n.wait(ctx, func() (*broadcast, error) {
		switch {
		case f.answered:
			return nil, nil
		case l.closed:
			return nil, ErrUnreachable
		}
		return &fs.changed, nil
	})
	n.lock()
	defer n.unlock()
	delete(fs.pending, request)
	if err == nil && (len(f.data) == 0 || item.HashBlob(f.data) != blob) {
		err = fmt.Errorf("blob %w", ErrNotFound)
	}
	if err != nil {
		return nil, err
	}
	return f.data, nil
}

// visit connects to a peer, and opens the spaces that the two share until leave is called.
func (fs *fetches) visit(ctx context.Context, peer identity.DeviceID) (l *Link, leave func(), err error) {
	n := fs.node
	n.lock()
	var shared []*space
	dial := Dial{Peer: peer}
	for _, s := range n.order {
		if s.graph != nil && s.graph.Membership(peer) == authority.Member {
			shared, dial.Space = append(shared, s), s.id
			s.routes.guests = append(s.routes.guests, peer)
			s.reroute()
		}
	}
	r := n.dialer.remote(peer)
	if r.link == nil && !r.dialing {
		n.dialer.dial(r, dial)
	}
	n.unlock()
	leave = func() {
		n.lock()
		defer n.unlock()
		for _, s := range shared {
			s.routes.guests = collect.Remove(s.routes.guests, peer)
			s.reroute()
		}
	}
	err = n.wait(ctx, func() (*broadcast, error) {
		if l = r.link; l != nil {
			l.usedAt = n.now
			return nil, nil
		}
		if !r.dialing {
			return nil, ErrUnreachable
		}
		return &fs.changed, nil
	})
	if err != nil {
		return nil, leave, err
	}
	// The peer serves nothing until it has this node's heads. If they never agree, it says so.
	patience, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_ = n.wait(patience, func() (*broadcast, error) {
		for _, s := range shared {
			if !slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link == l && c.answered() && c.records.allSent() }) {
				return &fs.changed, nil
			}
		}
		return nil, nil
	})
	return l, leave, ctx.Err()
}

func (l *Link) onFetched(request uint32, data []byte) {
	if f := l.n.fetches.pending[request]; f != nil && f.link == l {
		f.answered, f.data = true, data
		l.n.fetches.changed.fire()
	}
}

// prepareFetch looks for a blob only among what the asker may be sent, so neither
// the answer nor the time that it takes depends on anything else that is held.
func (l *Link) prepareFetch(m *protocol.Fetch) func() error {
	var found *answer
	for _, place := range l.fetchable(m.Resource) {
		if place.hashes != nil {
			place.items = place.hashes.Find(place.scope, m.Blob)
		}
		for _, e := range l.n.history.ArchivedWith(m.Blob, func(sc *history.Scope) bool { return sc == place.scope }) {
			if place.hashes != nil || e.Doc.ID == m.Resource {
				place.items = append(place.items, e)
			}
		}
		for _, e := range place.items {
			if found != nil {
				break
			}
			if it, data := l.n.fetches.findBlob(e, m.Blob); data != nil {
				found = &answer{place.channel, &protocol.Blob{Request: m.Request, Item: it, Data: data}}
			}
		}
	}
	return func() error {
		if found == nil || len(l.answers) >= 8 {
			l.send(&protocol.Absent{Request: m.Request})
		} else {
			l.answers = append(l.answers, *found)
			l.pumpNow.Ring()
		}
		return nil
	}
}

// place is where to look for a blob: among a document's items, or in a scope's index.
type place struct {
	channel *channel
	scope   *history.Scope
	items   []*history.Entry
	hashes  *history.HashIndex
}

// fetchable returns the places from which the other end may be sent a blob of a resource, or with zero of any.
func (l *Link) fetchable(resource item.ResourceID) (places []place) {
	l.n.lock()
	defer l.n.unlock()
	for _, c := range l.sortedChannels() {
		if c.membership != authority.Member || !c.answered() {
			continue
		}
		view := c.view()
		for _, sc := range c.space.Scopes {
			switch d := c.space.Documents[resource]; {
			case !sc.Held || view.ForeseeAnswer(l.peer, sc.ID) != gate.Send:
			case resource == item.ResourceID{}:
				sc.Hashes = cmp.Or(sc.Hashes, &history.HashIndex{})
				places = append(places, place{channel: c, scope: sc, hashes: sc.Hashes})
			case d != nil && d.Scope == sc:
				places = append(places, place{channel: c, scope: sc, items: d.ItemsWithBlobs((*history.Entry).OffersBlobs)})
			}
		}
	}
	return places
}

// findBlob returns a blob and its item, if the item has it intact.
func (fs *fetches) findBlob(e *history.Entry, id item.BlobID) (*item.Item, []byte) {
	n := fs.node
	n.lock()
	at, offered := e.Location(), e.OffersBlobs()
	n.unlock()
	if !offered {
		return nil, nil
	}
	it, err := n.Reader.readItem(at)
	if err != nil {
		return nil, nil
	}
	i := slices.IndexFunc(it.Blobs, func(b item.Blob) bool { return b.ID == id })
	if i < 0 {
		return nil, nil
	}
	data, _ := n.Reader.readBlob(at, it, i)
	return it, data
}
