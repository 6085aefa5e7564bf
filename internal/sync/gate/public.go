package gate

import (
	"slices"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// public decides about the one message that carries content to anyone at all.
// Who asks makes no difference. It goes out only if:
//
//  1. the version is in its space's public scope, and every blob is that document's;
//  2. the sender holds every authority head that the version cites;
//  3. the sender is a host, so that asking a laptop tells nothing of its spaces;
//  4. the sender holds a lease, and knows of no records or items that it lacks;
//  5. the version is a head of the document: not replaced, and not set aside.
//
// It never waits, because an answer that came late would differ from "absent".
func (v View) public(m *protocol.Public) Verdict {
	it := m.Version
	foreign := func(b protocol.Carried) bool { return b.By.Resource != it.Resource }
	return allow(v.Graph != nil && v.Graph.Space() == it.Space &&
		it.Kind == item.Version && it.Scope == it.Space.Public() && !slices.ContainsFunc(m.Blobs, foreign) && // Rule 1.
		v.holdsAll(it.Heads) && // Rule 2.
		v.Hosting && // Rule 3.
		v.leased() && !v.Paused && // Rule 4.
		slices.Contains(v.Latest, it.ID)) // Rule 5.
}
