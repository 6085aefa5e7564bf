package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
)

// DisputeLateWork disputes a document's late versions, so that it has no text until a person has chosen.
// That is for work which was built on them, and cannot be made again without them.
func (n *Node) DisputeLateWork(space authority.SpaceID, resource item.ResourceID) (done bool) {
	n.lock()
	defer n.unlock()
	d := n.history.OpenDocument(space, resource)
	return d == nil || d.Scope.Rule(item.Finding{Disputed: true, Holder: n.self}, slices.DeleteFunc(slices.Clone(d.Versions), func(e *history.Entry) bool {
		return e.Supported || e.Dormant || e.RuledDisputed()
	}))
}

// Reserves returns [item.Body.Reserves] and [item.Body.OnSetAside] for a new version.
func (n *Node) Reserves(space authority.SpaceID, parents []item.ID, decides bool) (writers []identity.DeviceID, onSetAside bool) {
	n.lock()
	defer n.unlock()
	s := n.spaces[space]
	if s == nil {
		return nil, false
	}
	next := history.Entry{Links: s.Entries(parents)}
	if len(next.Links) == 0 || next.Links[0].Doc == nil {
		return nil, false
	}
	for _, e := range next.Links[0].Doc.OnTrust() {
		writers = append(writers, e.Signer.Device)
	}
	for e := range next.UnsupportedPast() {
		if decides {
			writers = slices.DeleteFunc(writers, func(writer identity.DeviceID) bool { return writer == e.Signer.Device })
		} else if !e.Signer.Live && !e.Own() {
			writers, onSetAside = append(writers, e.Signer.Device), true
		}
	}
	return codec.SortIDs(slices.DeleteFunc(writers, func(writer identity.DeviceID) bool { return writer == n.self })), onSetAside
}
