package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// A device holds a stub in place of an item that the gate withholds from it. The stub counts in comparisons, but is
// sent to nobody, and what builds on it gets no receipt. The device asks for the item as soon as it is due.

// stubs are those of one scope.
type stubs struct {
	// list may have some that have been erased or replaced since.
	list  []*entry
	retry backoff
	// records is how many the space had at the last review.
	records int
}

func (e *entry) isLiveStub() bool { return e.stub && !e.erased }

// under reports whether an item may build on a stub.
func (x *stubs) under(e *entry) bool {
	return slices.ContainsFunc(x.list, func(stub *entry) bool { return stub.isLiveStub() && (stub.doc == nil || stub.doc == e.doc) })
}

// reviewStubs follows anything that may have made an item due.
func (sc *scope) reviewStubs() {
	if len(sc.stubs.list) > 0 {
		sc.stubs.retry.start(sc.s, compareSoon)
	}
}

func (sc *scope) tickStubs() {
	s, x := sc.s, &sc.stubs
	if len(x.list) == 0 || !sc.held {
		return
	}
	isHead := func(e *entry) bool { return e.isLiveStub() && e.doc != nil && slices.Contains(e.doc.heads, e) }
	if x.records != s.graph.Len() || x.retry.at.IsZero() && slices.ContainsFunc(x.list, isHead) {
		x.records = s.graph.Len()
		sc.reviewStubs()
	}
	if !s.due(x.retry.at) {
		return
	}
	x.list, x.retry.at = slices.DeleteFunc(x.list, func(e *entry) bool { return !e.isLiveStub() }), time.Time{}
	due := slices.DeleteFunc(slices.Clone(x.list), func(e *entry) bool { return e.withheldFrom(s.n.self) })
	if len(due) == 0 {
		return
	}
	x.retry.again(s)
	for _, c := range s.channels {
		if c.usable() && c.mode == protocol.Full && c.intake.accepts(sc) {
			for batch := range slices.Chunk(ids(due), protocol.MaxIDs) {
				c.want(batch)
			}
		}
	}
}

// withheldFrom asks the gate's rule, by what this node holds. An item that cannot be read is not withheld.
func (e *entry) withheldFrom(device identity.DeviceID) bool {
	s := e.scope.s
	it, err := s.n.readStoredItem(e.id, e.ref, e.rawSize)
	return err == nil && gate.View{Graph: s.graph, Editions: editions{s}}.Withholds(device, it)
}

// Withheld reports whether a device is given no item that has one of some blobs of a document.
func (rd *Reader) Withheld(space authority.SpaceID, resource item.ResourceID, blobs []item.Origin, from identity.DeviceID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	d, verdicts := n.openDocument(space, resource), map[*entry]bool{nil: false}
	given := func(e *entry) bool {
		if _, known := verdicts[e]; !known {
			verdicts[e] = !e.erased && !e.withheldFrom(from)
		}
		return verdicts[e]
	}
	return d != nil && slices.ContainsFunc(blobs, func(blob item.Origin) bool {
		return !given(d.find(blob.Item)) && !slices.ContainsFunc(d.copiesOf(blob), func(at blobAt) bool { return given(at.carrier) })
	})
}

// givesStub reports whether this node sends a device an item's stub in its place.
func (n *Node) givesStub(view gate.View, to identity.DeviceID, it *item.Item) bool {
	return view.Withholds(to, it) && gate.GivesStubs(view.Graph, n.self)
}

// stubFor returns what to queue in place of an item that the gate has refused, or nil.
func (q *sendQueue) stubFor(view gate.View, o *outgoing) *outgoing {
	c, it := q.channel, o.item()
	if it == nil || it.Stub || o.entry == nil || o.gone() || o.unfinished() || o.ahead() || !c.link.n.givesStub(view, c.link.peer, it) {
		return nil
	}
	stub := *o
	stub.flags, stub.listable = o.flags&(protocol.Bulk|protocol.Repair), false
	stub.message = &protocol.Item{Flags: stub.flags, Item: it.AsStub()}
	return &stub
}

// screenStub is screen for a stub. Its entry may be nil. It replaces an item that could otherwise never be made whole.
func (in *intake) screenStub(m *protocol.Item, e *entry) bool {
	c, it := in.channel, m.Item
	g, self := c.space.graph, c.link.n.self
	m.Flags &= protocol.Bulk | protocol.Repair
	if !gate.GivesStubs(g, c.link.peer) || !gate.TakesStubs(g, self) || it.Kind == item.Epoch && !(gate.View{Graph: g}).Withholds(self, it) {
		c.delivery().doubt(c.space.byScope[it.Scope]) // The records have changed since it was sent.
		return false
	}
	return e == nil || !e.archived && e.kind != item.Salvage && (e.damaged || e.bare())
}

// swap follows the storing of a second copy, and reports whether that is an item in place of its stub, or the reverse.
func (e *entry) swap(st stored) bool {
	if e.stub == st.item.Stub {
		return false
	}
	s := e.scope.s
	s.account(e, -1)
	e.stub, e.rawSize, e.size = st.item.Stub, st.rawSize, st.size
	s.account(e, 1)
	if e.stub {
		e.scope.stubs.list = append(e.scope.stubs.list, e)
	} else if e.kind == item.Salvage {
		e.doc.addCarrier(e, st.item)
	}
	e.scope.hashes = nil
	return true
}
