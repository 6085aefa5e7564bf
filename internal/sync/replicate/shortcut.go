package replicate

import (
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Where several hosts share a space's audience, a write would cross two of them. Its author
// saves it that hop by sending each host a copy, if that is quicker than the hop.

// takesShortcuts reports whether this device keeps a channel to every host, for copies of its writes.
func (s *space) takesShortcuts() bool {
	hosts := len(s.graph.Hosts())
	return s.wrote && !s.host && hosts > fewHosts && hosts <= maxShortcutHosts
}

// worthCopies reports whether one of this device's items should go to every host.
func (s *space) worthCopies(m *protocol.Item) bool {
	primary := s.routes.primary
	if m.Flags&protocol.Live == 0 || m.Item.Kind == item.Envelope || primary == nil || !s.takesShortcuts() {
		return false
	}
	extra := sizeOf(m) * (len(s.graph.Hosts()) - 1)
	return time.Duration(extra)*time.Second/uplinkBytesPerSecond <= primary.link.leastTrip/2
}

// noteOwnWrite opens the channels for the writes that follow.
func (s *space) noteOwnWrite() {
	if !s.wrote {
		if s.wrote = true; s.takesShortcuts() {
			s.reroute()
		}
	}
}
