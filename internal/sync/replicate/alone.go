package replicate

import (
	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// WrittenAlone reports whether this device wrote a version with no peer in reach, and no peer has saved it since.
func (ws *Writes) WrittenAlone(space authority.SpaceID, version item.ID) bool {
	n := ws.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		e := s.Item(version)
		return e != nil && e.Own() && !e.Counted && !e.Saved()
	}
	return false
}
