package replicate

import (
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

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
func (in *intake) screenStub(m *protocol.Item, e *history.Entry) bool {
	c, it := in.channel, m.Item
	g, self := c.space.graph, c.link.n.self
	m.Flags &= protocol.Bulk | protocol.Repair
	if !gate.GivesStubs(g, c.link.peer) || !gate.TakesStubs(g, self) || it.Kind == item.Epoch && !(gate.View{Graph: g}).Withholds(self, it) {
		c.delivery().doubt(c.space.ByScope[it.Scope]) // The records have changed since it was sent.
		return false
	}
	return e == nil || !e.Archived && e.Kind != item.Salvage && (e.Damaged || e.Bare())
}
