package replicate

import (
	"slices"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// PublicAnswerer answers an outsider's question from a window, or returns nil for anything that is to
// look absent. It reads content only if admit agrees. It has to understand documents, which a node does not.
type PublicAnswerer func(w gate.Window, m *protocol.ReadPublic, admit func() bool) *protocol.Public

// Window returns what an outsider may see of this node.
func (n *Node) Window() gate.Window { return gate.NewWindow(holdings{&n.Reader}) }

// holdings is a node as its window reads it.
type holdings struct{ *Reader }

func (h holdings) WithView(resource item.ResourceID, look func(gate.View)) {
	h.node.lock()
	defer h.node.unlock()
	for _, s := range h.node.order {
		if d := s.documents[resource]; d != nil && d.scope.id == s.id.Public() {
			look(s.publicView(resource))
			return
		}
	}
	look(gate.View{})
}

func (h holdings) WithHosted(look func(gate.View)) {
	h.node.lock()
	defer h.node.unlock()
	for _, s := range h.node.order {
		if s.host {
			look(gate.View{Graph: s.graph, Lease: lease{s}})
		}
	}
}

func (h holdings) Public(wanted func(item.ResourceID) bool) (list []item.ResourceID) {
	h.node.lock()
	defer h.node.unlock()
	for _, s := range h.node.order {
		if sc := s.byScope[s.id.Public()]; s.host && sc != nil {
			for _, d := range sc.documents {
				if wanted(d.id) {
					list = append(list, d.id)
				}
			}
		}
	}
	return list
}

func (h holdings) Erased(of *item.Item, id item.ID) bool {
	fate, _ := h.node.Eraser.Fate(of.Space, of.Scope, of.Resource, id)
	return fate != Untouched
}

func (h holdings) Blob(of *item.Item, index int) ([]byte, error) {
	at, err := h.locate(of.Space, of.ID)
	if err != nil {
		return nil, err
	}
	return h.readBlob(at, of, index)
}

func (s *space) publicView(resource item.ResourceID) gate.View {
	d := s.documents[resource]
	if d == nil || s.room.unwelcome || d.scope.staleSupport || len(d.disputed()) > 0 {
		return gate.View{}
	}
	// Having the records is not enough: a withdrawal is an item.
	state := s.standing.told.state
	if state == freshness.Full { // Only what it lacks of this scope counts, and [publicNews] tells it of that.
		situation := s.standing.situation(d.scope)
		situation.NoRoom = false
		state = s.fresh.Report(situation, d.scope.fresh, false).State
	}
	return gate.View{
		Graph: s.graph, Hosting: s.host, Latest: ids(d.heads[:min(len(d.heads), maxPublicHeads)]),
		Lease: lease{s}, Paused: s.fresh.Paused() || state.InProgress() || state == freshness.Full,
	}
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
	var found *protocol.Public
	if answer := l.n.cfg.AnswerPublic; answer != nil {
		found = answer(l.n.Window(), m, l.admitReader)
	}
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
