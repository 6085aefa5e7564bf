package replicate

import (
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Where several hosts share a space's audience, a write would cross two of them. Its author
// saves it that hop by sending each host a copy, if that is quicker than the hop.

// takesShortcuts reports whether this device keeps a channel to every host, for copies of its writes.
func (rt *routes) takesShortcuts() bool {
	return rt.wrote && !rt.space.host && rt.sharesHosts() && len(rt.space.graph.Hosts()) <= maxShortcutHosts
}

// sharesHosts reports whether the space's devices spread over its hosts. Otherwise all prefer the same one, so that a write crosses only that.
func (rt *routes) sharesHosts() bool {
	g := rt.space.graph
	crowd := len(g.Relays()) + crowdedMembers
	return len(g.Hosts()) > fewHosts || len(g.Hosts()) > 1 && g.CountMembers(crowd+1) > crowd
}

// worthCopies reports whether one of this device's items should go to every host.
func (rt *routes) worthCopies(m *protocol.Item) bool {
	primary := rt.primary
	if m.Flags&protocol.Live == 0 || m.Item.Kind == item.Envelope || primary == nil || !rt.takesShortcuts() {
		return false
	}
	extra := sizeOf(m) * (len(rt.space.graph.Hosts()) - 1)
	return time.Duration(extra)*time.Second/uplinkBytesPerSecond <= primary.link.liveness.leastTrip/2
}

// noteOwnWrite opens the channels for the writes that follow.
func (rt *routes) noteOwnWrite() {
	if !rt.wrote {
		if rt.wrote = true; rt.takesShortcuts() {
			rt.space.reroute()
		}
	}
}
