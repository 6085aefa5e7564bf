package freshness

import (
	"cmp"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// A host that loses power cannot part. So once the third of three hosts has been away for pactAfter, the other two make a pact:
//
//  1. Each keeps pledging to count with nobody but the other for pactLasts. It is bound until its last pledge runs out, or the other has stopped relying on it.
//  2. Nobody else counts a bound host towards a majority.
//  3. So a host that relies on a pledge has all that was confirmed, and its word proves its partner's next process, once.

// pact is one host's side of that.
type pact struct {
	// partner is the only fellow in reach, since the time given, or the one that this host is still bound to.
	partner identity.DeviceID
	since   time.Time
	// pledgedAt is when this host last pledged, or zero if it is not bound.
	pledgedAt time.Time
	pledging  bool
	// reliesUntil is when the partner's last pledge runs out, or zero.
	reliesUntil time.Time
}

// keepPact makes, renews or ends it.
func (c *Copy) keepPact(s Situation) {
	p := &c.proof.pact
	fellow, paired := c.onlyFellow(s)
	paired = paired && fellow.testifies() && !fellow.Estranged
	if p.pledging { // It has said so until now.
		p.pledgedAt = s.Now
	}
	if !paired || fellow.ID != p.partner {
		p.since = time.Time{}
	}
	if paired && !c.Bound() {
		p.partner, p.since = fellow.ID, cmp.Or(p.since, s.Now)
	}
	if p.pledging = !p.since.IsZero() && !s.Now.Before(p.since.Add(pactAfter)); p.pledging {
		p.pledgedAt = s.Now
	}
	if !c.Bound() {
		return
	}
	free := c.Released() || len(s.Voters.Steady) != 3 || !s.Voters.Has(p.partner) || !p.pledging && c.past(s, p.pledgedAt.Add(pactLasts))
	for _, f := range s.fellows() {
		switch {
		case f.ID != p.partner, f.says(protocol.Choosing), f.says(protocol.Witness) && !f.says(protocol.Pledging):
			p.reliesUntil = time.Time{}
		case p.pledging && f.says(protocol.Pledging):
			p.reliesUntil = later(p.reliesUntil, f.Answered.Add(pactLasts-2*pactLasts/leaseMargin))
		}
	}
	if !s.Now.Before(p.reliesUntil) {
		p.reliesUntil = time.Time{}
	}
	letsGo := func(f Peer) bool {
		return f.ID == p.partner && f.Progress >= Agreed && !f.Answered.Before(p.pledgedAt) && !f.says(protocol.Relying)
	}
	if free || !p.pledging && !c.relies() && s.any(letsGo) {
		*p = pact{}
	}
}

// Bound reports whether this host must count with its partner alone.
func (c *Copy) Bound() bool { return !c.proof.pact.pledgedAt.IsZero() }

// Stranded reports whether it is bound, and may have lost its partner.
func (c *Copy) Stranded() bool { return c.Bound() && !c.proof.pact.pledging }

func (c *Copy) relies() bool { return !c.proof.pact.reliesUntil.IsZero() }

// Estranged reports whether a pact keeps this peer from counting the word of a host that makes these claims.
func (c *Copy) Estranged(host identity.DeviceID, says protocol.Standing) bool {
	return says&protocol.Bound != 0 || c.Bound() && host != c.proof.pact.partner
}

// PactClaims returns what this host tells one peer about its pact.
func (c *Copy) PactClaims(to identity.DeviceID) protocol.Standing {
	switch p := c.proof.pact; {
	case c.Bound() && to != p.partner:
		return protocol.Bound
	case p.pledging:
		return protocol.Pledging
	}
	return 0
}

// Expects reports whether a peer is the partner that this host relies on, and has restarted. It gets a [Copy.Welcome] or nothing.
func (c *Copy) Expects(peer identity.DeviceID, says protocol.Standing, now time.Time) bool {
	return now.Before(c.proof.pact.reliesUntil) && peer == c.proof.pact.partner && says&protocol.Witness == 0
}
