package replicate

import (
	"errors"
	"fmt"
	"io"
	"slices"

	content "harborline/internal/content/document"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// errNotPublic is the only refusal that an outsider gets, whatever the reason.
var errNotPublic = fmt.Errorf("public document %w", ErrNotFound)

// Public is the version of a public document that this node shows to outsiders.
type Public struct {
	content.Publication
	Version *item.Item

	n *Node
	// carrier is the item that the last blob came from.
	carrier *item.Item
}

// publicHeads returns the space of a public document, and the gate's view of it.
func (n *Node) publicHeads(resource item.ResourceID) (*space, gate.View) {
	for _, s := range n.order {
		if d := s.documents[resource]; d != nil && d.scope.id == s.id.Public() {
			return s, s.publicView(resource)
		}
	}
	return nil, gate.View{}
}

func (s *space) publicView(resource item.ResourceID) gate.View {
	d := s.documents[resource]
	if d == nil || d.scope.unreviewed {
		return gate.View{}
	}
	// Having the records is not enough: a withdrawal is an item.
	state := s.told.state
	return gate.View{
		Graph: s.graph, Hosting: s.host, Latest: ids(d.heads[:min(len(d.heads), maxPublicHeads)]),
		Lease: lease{s}, Paused: s.fresh.Paused() || state.InProgress() || state == freshness.Full,
	}
}

// Public returns the current version of a public document, if the gate would
// send it to an outsider, and otherwise ErrNotFound. It may be a withdrawal.
func (n *Node) Public(resource item.ResourceID) (*Public, error) {
	n.lock()
	s, view := n.publicHeads(resource)
	n.unlock()
	var shown *Public
	for _, head := range view.Latest { // As for members, an edit wins over a concurrent deletion.
		it, err := n.Item(s.id, head)
		if err != nil {
			return nil, errNotPublic
		}
		if p, _, err := content.OpenPublic(it); err == nil {
			if shown = (&Public{Publication: p, Version: it, n: n, carrier: it}); !p.Deleted {
				break
			}
		}
	}
	if shown == nil || !shown.allowed() {
		return nil, errNotPublic
	}
	return shown, nil
}

// allowed asks the gate whether the version, and the last blob read, may go out now.
func (p *Public) allowed() bool {
	p.n.lock()
	defer p.n.unlock()
	m := &protocol.Public{Version: p.Version, Blobs: []protocol.Carried{{By: p.carrier}}}
	return gate.Decide(identity.DeviceID{}, p.n.viewOf(m), m) == gate.Send
}

func (n *Node) viewOf(m *protocol.Public) gate.View {
	if s := n.spaces[m.Version.Space]; s != nil {
		return s.publicView(m.Version.Resource)
	}
	return gate.View{}
}

// Blob makes a Public a source of its own content, for one goroutine. It fails
// from the moment that the version is replaced or withdrawn.
func (p *Public) Blob(ref *content.Ref) ([]byte, error) {
	at, err := p.n.locate(p.Version.Space, ref.Item)
	if err != nil {
		return nil, err
	}
	if p.carrier.ID != ref.Item {
		it, err := p.n.readItem(at)
		if err != nil {
			return nil, err
		}
		p.carrier = it
	}
	if int(ref.Index) >= len(p.carrier.Blobs) || p.carrier.Blobs[ref.Index].ID != ref.Hash || !p.allowed() {
		return nil, errNotPublic
	}
	return p.n.readBlob(at, p.carrier, int(ref.Index))
}

// excerpt collects the blobs that a reader touches, until there are enough for one answer.
type excerpt struct {
	from  *Public
	blobs []protocol.Carried
	size  int
}

var errEnough = errors.New("the answer is full")

func (x *excerpt) Blob(ref *content.Ref) ([]byte, error) {
	if x.size >= publicAnswerBytes || len(x.blobs) == protocol.MaxPublicBlobs {
		return nil, errEnough
	}
	data, err := x.from.Blob(ref)
	if err == nil {
		x.blobs, x.size = append(x.blobs, protocol.Carried{By: x.from.carrier, Data: data}), x.size+len(data)
	}
	return data, err
}

// answerPublic returns nil for anything that is to look absent.
func (l *Link) answerPublic(m *protocol.ReadPublic) *protocol.Public {
	p, err := l.n.Public(m.Resource)
	if err != nil {
		return nil
	}
	if p.Deleted { // Whoever never saw the document does not learn its name now.
		if seen, err := l.n.Item(p.Version.Space, m.Have); err != nil || seen.Resource != m.Resource {
			return nil
		}
	}
	x := excerpt{from: p}
	if m.Content && m.Offset < uint64(p.Size()) {
		if !l.admitReader() {
			return nil
		}
		r := p.NewReader(&x)
		if _, err = r.Seek(int64(m.Offset), io.SeekStart); err == nil {
			_, err = r.WriteTo(io.Discard)
		}
		if err != nil && !errors.Is(err, errEnough) {
			return nil
		}
	}
	return &protocol.Public{Request: m.Request, Version: p.Version, Blobs: x.blobs}
}

// admitReader bounds what outsiders can make this node hold: so many downloads, each with one answer waiting.
func (l *Link) admitReader() bool {
	n := l.n
	n.lock()
	defer n.unlock()
	n.outsiders = slices.DeleteFunc(n.outsiders, func(other *Link) bool { return other.closed || other == l })
	if len(n.outsiders) >= maxPublicReaders {
		return false
	}
	n.outsiders, l.usedAt = append(n.outsiders, l), n.now
	return true
}

func (l *Link) prepareReadPublic(m *protocol.ReadPublic) func() error {
	found := l.answerPublic(m)
	return func() error {
		if found == nil || l.public != nil {
			l.send(&protocol.Absent{Request: m.Request})
		} else {
			l.public = found
			l.pumpNow.Ring()
		}
		return nil
	}
}

func (l *Link) collectPublic() {
	if m := l.public; m != nil && l.port.Offer(0, l.n.viewOf(m), m) != gate.Send {
		l.port.Offer(0, gate.View{}, &protocol.Absent{Request: m.Request})
	}
	l.public = nil
}
