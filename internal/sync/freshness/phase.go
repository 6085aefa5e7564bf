package freshness

import "harborline/internal/sync/protocol"

// Phase is how far a copy has come since its process started or woke.
type Phase uint8

// The phases, in the order in which a copy passes through them. A copy that has left
// Unproven is intact, and after a restart it begins at Starting. A host then still needs its proof.
const (
	// Unproven is a copy that is new, or whose disk was emptied or put back. It may have
	// forgotten a cut that it confirmed, so it serves no device and has no vote.
	Unproven Phase = iota
	// Rebuilding has the records again, and is fetching the content.
	Rebuilding
	// Gathering is a space's only host, which gets the content back from the members.
	// It is cut short if an owner's lease shows that the space is new to it.
	Gathering
	// Starting is finding out what it missed while it was away.
	Starting
	// Running has done that, or has found nobody to ask.
	Running
)

// advance moves the copy through every phase that it has finished.
func (c *Copy) advance(s Situation) {
	c.prove(s)
	if c.phase == Unproven && c.proven(s) {
		c.phase, c.news, c.received = Rebuilding, s.Now, s.Now
	}
	if c.phase == Rebuilding && c.rebuilt(s) {
		if c.phase = Starting; s.Hosting && s.Voters.Len() == 1 && s.Others > 1 {
			c.phase = Gathering
		}
	}
	if c.phase == Gathering && (c.AsksOwner() && c.isAfterStart(s, shownLease(s)) || c.past(s, later(c.awake, c.received).Add(StartWait))) || c.phase == Starting && c.started(s) {
		c.phase = Running
	}
	c.ownerAnswered = c.phase == Gathering && (c.ownerAnswered || s.any(func(p Peer) bool { return p.Role == Owner && !p.Gave.IsZero() }))
}

// AsksOwner reports whether this host waits for an owner's lease to show that the space is new.
// It renews no owner's lease meanwhile, or it could be shown the one that it gave.
func (c *Copy) AsksOwner() bool { return c.phase == Gathering && !c.ownerAnswered }

func (c *Copy) proven(s Situation) bool {
	if c.proof.needed {
		return c.proof.done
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
	// With the records of every other device, nobody is left who could have more.
	if len(s.Members) > 0 && s.all(s.Members, func(p Peer) bool { return p.Progress >= Agreed }) {
		return true
	}
	// Where no lease is needed, a colleague's word will do once the hosts have had their time.
	return !s.leased() && (s.Others == 0 || s.any(Peer.testifies) && (s.Voters.Len() == 0 || c.past(s, c.awake.Add(StartWait))))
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
		(s.all(s.Voters.All(), matched) && c.Witness() || c.past(s, c.awake.Add(StartWait)))
}
