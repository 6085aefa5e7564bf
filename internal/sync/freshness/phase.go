package freshness

import (
	"time"

	"harborline/internal/sync/protocol"
)

// Phase is how far a copy has come since its process started or woke.
type Phase uint8

// The phases, in the order in which a copy passes through them. A copy that has left
// Unproven is a witness, and after a restart it begins at Starting.
const (
	// Unproven is a copy that is new, or whose disk was emptied or put back. It may have
	// forgotten a cut that it confirmed, so it serves no device and has no vote.
	Unproven Phase = iota
	// Rebuilding has the records again, and is fetching the content.
	Rebuilding
	// Gathering is a space's only host, which gets the content back from the members.
	// It is passed over by a host that never had the space.
	Gathering
	// Starting is finding out what it missed while it was away.
	Starting
	// Running has done that, or has found nobody to ask.
	Running
)

// advance moves the copy through every phase that it has finished.
func (c *Copy) advance(s Situation) {
	if c.phase == Unproven && c.proven(s) {
		c.phase, c.news, c.received = Rebuilding, s.Now, s.Now
	}
	if c.phase == Rebuilding && c.rebuilt(s) {
		if c.phase = Starting; s.Hosting && s.Voters.Len() == 1 && s.Others > 1 && !s.any(func(p Peer) bool { return p.says(protocol.Newcomer) }) {
			c.phase = Gathering
		}
	}
	if c.phase == Gathering && c.past(s, later(c.awake, c.received).Add(StartWait)) || c.phase == Starting && c.started(s) {
		c.phase = Running
	}
}

func (c *Copy) proven(s Situation) bool {
	if s.Hosting || s.Voters.Has(s.Self) {
		return c.provenHost(s)
	}
	// Any host in reach may be the only one with a cut that this device has seen before.
	if s.anyHost(func(p Peer) bool { return p.Progress < Agreed }) && c.lostDisk && !c.past(s, c.awake.Add(StartWait)) {
		return false
	}
	if s.anyHost(Peer.testifies) {
		return true
	}
	if s.any(func(p Peer) bool { return p.Progress == Announced }) {
		return false
	}
	// Where no lease is needed, a colleague's word will do once the hosts have had their time.
	return !s.leased() && (s.Others == 0 || s.any(Peer.testifies) && (s.Voters.Len() == 0 || c.past(s, c.awake.Add(StartWait))))
}

// provenHost reports whether a host has again every cut that it could have confirmed. It has if:
//
//  1. it has the records of a witness in every majority that it could have been in; or
//  2. it has those of a host or an owner whose lease began after this process did; or
//  3. the owner who appointed it says that it never had the space, and it knows no better, for she may have been away; or
//  4. it has those of every other host, so that only a cut that all its holders lost is in doubt, and
//     a. a host or an owner still holds a lease, or a host says that this one never had the space; or
//     b. it has the records of all the admins' devices too, one of which is a witness.
//
// So hosts that were restored together are not each other's witnesses. Where the owner has
// chosen to do without a lease, the word of any host or admin that is a witness will do.
func (c *Copy) provenHost(s Situation) bool {
	adminTestifies := func(p Peer) bool { return p.Role >= Admin && p.testifies() }
	welcomes := func(role Role) bool {
		return s.any(func(p Peer) bool { return p.Role == role && p.testifies() && p.says(protocol.Newcomer) })
	}
	agreed := func(p Peer) bool { return p.Progress >= Agreed }
	began := shownLease(s)
	switch {
	case s.Voters.Prevails(s.those(Peer.testifies)), began.After(c.born), welcomes(Owner) && !s.HostedBefore: // Rules 1 to 3.
		return true
	case s.Lease == 0:
		return s.any(adminTestifies)
	case !s.all(s.Voters.All(), agreed):
		return false
	}
	return s.Now.Before(c.lease.end(began)) || welcomes(Host) || // Rule 4a.
		s.any(adminTestifies) && s.all(s.Admins, agreed) // Rule 4b.
}

// shownLease returns when the latest lease that a host or an owner has shown began.
// An admin's does not count, since the forgotten cut could be that admin's removal.
func shownLease(s Situation) (began time.Time) {
	for _, p := range s.Peers {
		if p.Role >= Owner {
			began = later(began, p.Leased)
		}
	}
	return began
}

// rebuilt reports whether the content has come, as far as anyone in reach can give it.
func (c *Copy) rebuilt(s Situation) bool {
	if s.Hosting {
		filled := s.anyHost(func(p Peer) bool { return p.Progress == Matched && p.says(protocol.Ready) })
		unheard := s.anyHost(func(p Peer) bool { return p.Progress < Agreed })
		return !s.anyHost(Peer.supplies) && (filled || !unheard || c.past(s, c.awake.Add(StartWait)))
	}
	return s.Voters.Len() > 0 || s.Others == 0 || s.any(func(p Peer) bool { return p.Progress == Matched })
}

// started reports whether the copy has heard from everyone who may have what it missed.
// A write that is saved on one host alone is found only by meeting that host.
func (c *Copy) started(s Situation) bool {
	if !s.Hosting {
		return c.state == Current || c.past(s, c.awake.Add(Patience))
	}
	matched := func(p Peer) bool { return p.Progress == Matched }
	if s.anyHost(func(p Peer) bool { return matched(p) && p.says(protocol.Current) }) {
		return true
	}
	return !s.anyHost(Peer.supplies) &&
		(s.all(s.Voters.All(), matched) || c.past(s, c.awake.Add(StartWait)))
}
