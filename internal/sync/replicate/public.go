package replicate

import (
	"slices"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// PublicAnswerer answers an outsider's question from a window, or returns nil for anything that is to
// look absent. It reads content only if admit agrees. It has to understand documents, which a node does not.
type PublicAnswerer func(w gate.Window, m *protocol.ReadPublic, admit func() bool) *protocol.Public

// Window returns what an outsider may see of this node.
func (n *Node) Window() gate.Window { return gate.NewWindow(holdings{&n.Reader}) }

// HasPublic reports whether a space that this node hosts has a public document, whether or not it is served now.
func (n *Node) HasPublic(resource item.ResourceID) bool {
	return len(holdings{&n.Reader}.Public(func(id item.ResourceID) bool { return id == resource })) > 0
}

// holdings is a node as its window reads it.
type holdings struct{ *Reader }

func (h holdings) WithView(resource item.ResourceID, look func(gate.View)) {
	h.node.lock()
	defer h.node.unlock()
	for _, s := range h.node.order {
		if d := s.Documents[resource]; d != nil && d.Scope.ID == s.id.Public() {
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
		if sc := s.ByScope[s.id.Public()]; s.host && sc != nil {
			for _, d := range sc.Documents {
				if wanted(d.ID) {
					list = append(list, d.ID)
				}
			}
		}
	}
	return list
}

func (h holdings) Erased(of *item.Item, id item.ID) bool {
	fate, _ := h.node.Eraser.Fate(of.Space, of.Scope, of.Resource, id)
	return fate != history.Untouched
}

func (h holdings) Blob(of *item.Item, index int) ([]byte, error) {
	at, err := h.locate(of.Space, of.ID)
	if err != nil {
		return nil, err
	}
	return h.readBlob(at, of, index)
}

func (s *space) publicView(resource item.ResourceID) gate.View {
	d := s.Documents[resource]
	if d == nil || s.outdated.parked || s.room.unwelcome || s.n.cfg.Dropped[resource] || d.Scope.StaleSupport || len(d.Disputed()) > 0 {
		return gate.View{}
	}
	// Having the records is not enough: a withdrawal is an item.
	state := s.standing.told.state
	if state == freshness.Full { // Only what it lacks of this scope counts, and [publicNews] tells it of that.
		situation := s.standing.situation(d.Scope)
		situation.NoRoom = false
		state = s.fresh.Report(situation, d.Scope.Fresh, false).State
	}
	return gate.View{
		Graph: s.graph, Hosting: s.host, Latest: history.IDs(d.Heads[:min(len(d.Heads), maxPublicHeads)]),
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
