package freshness

import "harborline/internal/identity"

// Legacy is a proof that one process leaves to the next on the same machine, which has seen that the store lacks nothing.
type Legacy struct {
	// LeftWith is the fellow that it parted from, or zero. That one must have stopped waiting before the proof
	// counts again, since it relies on nothing being confirmed without it.
	LeftWith identity.DeviceID
}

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

// inherits reports whether the last process's proof counts by now. The peers in reach first have
// their time to bring what happened meanwhile, such as this host's replacement.
func (c *Copy) inherits(s Situation) bool {
	l := c.proof.legacy
	if l == nil {
		return false
	}
	_, met := c.proof.heard[l.LeftWith]
	return (met || l.LeftWith == identity.DeviceID{}) && c.past(s, c.awake.Add(StartWait)) && !c.lacksRecords(s)
}
