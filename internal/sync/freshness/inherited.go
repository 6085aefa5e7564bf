package freshness

import (
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// Legacy is a proof that one process leaves to the next on the same machine, which has seen that the store lacks nothing.
type Legacy struct {
	// LeftWith is the fellow that it parted from, or zero. That one must have stopped waiting before the proof
	// counts again, since it relies on nothing being confirmed without it.
	LeftWith identity.DeviceID
	// Ended is when the last process stopped in which it counted, or up to [NoteEvery] before. It is zero if that is this one.
	Ended time.Time
}

// Sighting is which of this host's earlier processes another peer met last.
type Sighting uint8

// The sightings.
const (
	// Untold means that it has not said.
	Untold Sighting = iota
	// MetNone means that it remembers none.
	MetNone
	// MetForebear means one of those that handed the legacy on, or one that they [Copy.Outlived].
	MetForebear
	// MetOutsider means any other, such as one of another release or in another container. That may have confirmed what the disk now lacks.
	MetOutsider
)

// Inherit follows [Copy.Resume] if the last process left a proof.
func (c *Copy) Inherit(l Legacy) {
	if c.phase != Unproven {
		c.proof.legacy = &l
	}
}

// Legacy returns what the next process may inherit.
func (c *Copy) Legacy() (_ Legacy, some bool) {
	switch pr := c.proof; {
	case !pr.needed || c.phase == Unproven || c.Released():
		return Legacy{}, false
	case pr.done || pr.legacy == nil:
		return Legacy{}, pr.done
	}
	return *c.proof.legacy, true
}

func (c *Copy) isHeir() bool { return c.Proving() && !c.parted && c.proof.legacy != nil }

// Outlived reports whether the inherited proof still counted after a process that another peer met some time ago, and so covers that too.
// It allows for drift in both clocks.
func (c *Copy) Outlived(now time.Time, ago time.Duration) bool {
	pr := c.proof
	if pr.legacy == nil || pr.legacy.Ended.IsZero() {
		return false
	}
	return ago-2*ago/leaseMargin > now.Sub(pr.since)+pr.since.Sub(pr.legacy.Ended)+NoteEvery // The wall clock times only the stop.
}

// disinherit gives the legacy up if a peer has met a process that it does not account for.
func (c *Copy) disinherit(s Situation) {
	if s.any(func(p Peer) bool { return p.Role >= Admin && p.Met == MetOutsider }) {
		c.proof.legacy = nil
	}
}

// inherits reports whether the last process's proof counts by now.
func (c *Copy) inherits(s Situation) bool {
	return c.proof.legacy != nil && c.hasListened(s) && c.isExcused(s) && c.isRecognised(s)
}

// hasListened reports whether the peers in reach have had their time to bring what happened meanwhile, such as this host's replacement.
func (c *Copy) hasListened(s Situation) bool {
	return c.past(s, c.awake.Add(StartWait)) && !c.lacksRecords(s)
}

// isExcused reports whether no fellow waits for this host any more. A lease that began after they parted shows that too, since it took that fellow's word.
func (c *Copy) isExcused(s Situation) bool {
	l := c.proof.legacy
	_, met := c.proof.heard[l.LeftWith]
	return met || l.LeftWith == identity.DeviceID{} || isAfter(s, later(shownLease(s), c.lease.began), l.Ended.Add(NoteEvery))
}

// isRecognised reports whether a process that kept no note would have been noticed. It would have needed the other hosts for its proof,
// so a majority must say whom they met. A lone host would have needed the owners' devices, so one of those must, unless the stop was brief.
func (c *Copy) isRecognised(s Situation) bool {
	if s.alone() {
		stop := c.proof.since.Sub(c.proof.legacy.Ended)
		return stop.Abs() <= briefStop || s.any(func(p Peer) bool { return p.Role == Owner && p.Progress >= Agreed && p.Met == MetForebear })
	}
	told := s.those(func(p Peer) bool { return p.Met != Untold && p.says(protocol.Witness|protocol.Heir) })
	return s.Voters.Majority(append(told, s.Self))
}
