package replicate

import (
	"slices"
	"time"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// Copies counts the spaces that a node hosts, by how they stand as far as it can see.
type Copies struct {
	// Parked counts the hosted spaces for which this release is too old.
	Parked int
	Hosted int
	// Short have a host that is out of reach, full or still being filled, or have lost one and have no other.
	Short int
	// WithoutMajority have too few hosts in reach to give a lease, and Released are served without one.
	WithoutMajority, Released int
	// Full take no more writes here.
	Full int
	// HandingOver are not hosted here any more, and still need this node.
	HandingOver int
}

// Copies describes the spaces that this node hosts, at a cost that does not grow with their documents.
func (n *Node) Copies() (all Copies) {
	n.lock()
	defer n.unlock()
	count := func(total *int, so bool) {
		if so {
			*total++
		}
	}
	for _, s := range n.order {
		if count(&all.HandingOver, s.needed()); !s.host {
			continue
		}
		voters := s.pending.voters()
		answering := slices.DeleteFunc(voters.All(), func(id identity.DeviceID) bool { return s.standingOf(id)&protocol.Witness == 0 })
		all.Hosted++
		count(&all.Short, s.lostAHost() || slices.ContainsFunc(s.graph.Hosts(), func(id identity.DeviceID) bool { return !isFilled(s.standingOf(id)) }))
		count(&all.WithoutMajority, !voters.Majority(answering))
		count(&all.Released, s.fresh.Released())
		count(&all.Parked, s.outdated.parked)
		count(&all.Full, s.room.short())
	}
	return all
}

// LedRosters returns the hosts of each space in which this node is the first of those that answer for it.
// A host that does not sync with this node, as during an upgrade, answers for itself if it is up.
func (n *Node) LedRosters(up map[identity.DeviceID]bool) (rosters [][]identity.DeviceID) {
	n.lock()
	defer n.unlock()
	for _, s := range n.order {
		if s.host && !slices.ContainsFunc(s.graph.Hosts(), func(id identity.DeviceID) bool {
			inReach := slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.peer == id && c.link.well() })
			return codec.CompareIDs(id, n.self) < 0 && (s.standingOf(id)&^(protocol.Declined|protocol.Parked) != 0 || !inReach && up[id])
		}) {
			rosters = append(rosters, slices.Clone(s.graph.Hosts()))
		}
	}
	return rosters
}

// lostAHost reports whether a dismissal has left fewer hosts than the policy asks for. A small network may never have had so many.
func (s *space) lostAHost() bool {
	return len(s.graph.Hosts()) < s.graph.Policy().Hosts && len(s.graph.FormerHosts()) > 0
}

// Queues returns, for each peer that has lately echoed, how much longer its echoes take than they can.
func (n *Node) Queues() map[identity.DeviceID]time.Duration {
	n.lock()
	defer n.unlock()
	queues := map[identity.DeviceID]time.Duration{}
	for _, l := range n.links {
		if lv := &l.liveness; n.now.Sub(lv.wordAt()) < 4*pingAfter {
			queues[l.peer] = max(queues[l.peer], lv.roundTrip-lv.leastTrip)
		}
	}
	return queues
}

// standingOf returns what a peer, which may be this one, tells a host about its copy. It is zero for one that is out of reach.
func (s *space) standingOf(peer identity.DeviceID) (st protocol.Standing) {
	if peer == s.n.self {
		return s.standing.claims(true)
	}
	for _, c := range s.channels {
		if c.link.peer == peer && c.link.well() {
			st |= c.theirs
		}
	}
	return st
}

func isFilled(st protocol.Standing) bool { return st&protocol.Ready != 0 && st&unwilling == 0 }
