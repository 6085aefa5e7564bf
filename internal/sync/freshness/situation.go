package freshness

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// Situation is what a peer knows about one space at one moment.
type Situation struct {
	Now  time.Time
	Self identity.DeviceID
	// Hosting is set if this peer is a live host.
	Hosting bool
	Voters  Voters
	// Lease is the length of the space's lease, or zero if its owner has chosen none.
	Lease time.Duration
	// Peers are the other peers in reach whose word could matter, and those that are being called.
	Peers []Peer
	// Visited is set on a host while a member's device is connected whose word does not matter.
	Visited bool
	// Seeking is set while another way to a peer is being chosen, or has only just been tried.
	Seeking bool
	// Behind is set while an item that is no longer new waits here for one that it builds on.
	Behind bool
	// NoRoom is set while this peer takes no items. Another that then says Lagging has kept some back.
	NoRoom bool
	// Abstains is set on a host that is helping to choose the next hosts, and so counts in no majority.
	Abstains bool
	// Forked is set on a host that may have the wrong hosts, and so neither counts nor serves.
	Forked bool
	// Others counts the other live devices that hold what is asked about, up to two.
	Others int
	// Members are the live devices of a space without hosts. Only a copy that is [Unproven] needs them.
	Members []identity.DeviceID
	// Admins are the live devices of the space's owners and admins. Only a host that is no witness needs them.
	// For a lone host that is known to have lost its store, they take in everyone else who can remove a member.
	Admins []identity.DeviceID
	// Standby is the one among them that may be the trustees' standby, or zero. Only the other owner can tell.
	Standby identity.DeviceID
}

// Role is what another peer is to the space.
type Role uint8

// The roles.
const (
	// Member is any other device.
	Member Role = iota
	// Admin is a device of an admin of the whole space.
	Admin
	// Owner is a device of an owner.
	Owner
	// Host is a live host.
	Host
)

// Progress is how far an exchange with another peer has got.
type Progress uint8

// The steps of an exchange, in order.
const (
	// Calling means that it has yet to answer, since this peer started or woke.
	Calling Progress = iota
	// Announced means that it has named records that are not here.
	Announced
	// Agreed means that all its records are here. No content comes from it.
	Agreed
	// Comparing means that content is being compared and fetched.
	Comparing
	// Previewed means that it has said where every document stands and keeps that up to date, while history is fetched.
	Previewed
	// Matched means that all its content is here, and it pushes what is new.
	Matched
)

// Peer is another peer of the space.
type Peer struct {
	ID       identity.DeviceID
	Role     Role
	Progress Progress
	// Says is what it claims about its own copy.
	Says protocol.Standing
	// Answered is when this peer asked the last question that it has answered.
	Answered time.Time
	// Gave is when this peer last asked for all its records, and then got them.
	Gave time.Time
	// Leased is when the lease that it passed on with them began.
	Leased time.Time
	// Met is what it has told this host about that one's earlier processes.
	Met Sighting
}

func (p Peer) says(claim protocol.Standing) bool { return p.Says&claim != 0 }

// testifies reports whether all its records are here, and it has forgotten none.
func (p Peer) testifies() bool { return p.Progress >= Agreed && p.says(protocol.Witness) }

// supplies reports whether content is on its way from it.
func (p Peer) supplies() bool {
	return (p.Progress == Comparing || p.Progress == Previewed) && p.says(protocol.Ready)
}

func (s Situation) any(test func(Peer) bool) bool { return slices.ContainsFunc(s.Peers, test) }

func (s Situation) anyHost(test func(Peer) bool) bool {
	return s.any(func(p Peer) bool { return p.Role == Host && test(p) })
}

func (s Situation) those(test func(Peer) bool) (ids []identity.DeviceID) {
	for _, p := range s.Peers {
		if test(p) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// all reports whether each of some devices is this peer, or one that passes a test.
func (s Situation) all(devices []identity.DeviceID, test func(Peer) bool) bool {
	return len(without(devices, append(s.those(test), s.Self))) == 0
}

// alone reports whether this peer could confirm a cut with no other host, in any of the possible sets of hosts.
// A change that is unconfirmed here may be one that it had seen confirmed before its disk was put back.
func (s Situation) alone() bool {
	return s.Voters.Has(s.Self) && len(without(s.Voters.Steady, []identity.DeviceID{s.Self})) == 0
}

// leased reports whether the space's peers need a lease to serve it.
func (s Situation) leased() bool { return s.Lease > 0 && s.Voters.Len() > 0 }
