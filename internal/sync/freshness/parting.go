package freshness

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// With one of three hosts away, another that restarts could not prove itself. So before a planned stop it ceases to
// be a witness, and leaves all that it has with the one in reach. That one gives nobody a lease until either host is back.
// Nothing can be confirmed without it meanwhile, so its word alone then proves the host that parted.

// vigil is the side of the host that stays.
type vigil struct {
	host identity.DeviceID
	// since is when it began, or zero if none is kept.
	since time.Time
	// sure is set once the process that parted has answered since then, so that no later one can have proven itself before.
	sure bool
}

// onlyFellow returns the other host in reach, if this is a witness among three and reaches just one.
func (c *Copy) onlyFellow(s Situation) (fellow Peer, found bool) {
	if c.amongThree(s) {
		if fellows := s.fellows(); len(fellows) == 1 {
			return fellows[0], !fellows[0].says(protocol.Choosing)
		}
	}
	return Peer{}, false
}

func (s Situation) fellows() []Peer {
	all := slices.DeleteFunc(slices.Clone(s.Peers), func(p Peer) bool { return p.Progress < Agreed || !s.Voters.Has(p.ID) })
	return slices.CompactFunc(all, func(a, b Peer) bool { return a.ID == b.ID })
}

func (c *Copy) amongThree(s Situation) bool {
	return s.Hosting && c.Witness() && s.leased() && !s.Abstains && !c.Released() && len(s.Voters.Steady) == 3 && len(s.Voters.Changing) == 0
}

// Part comes before a planned stop, and reports whether anything came of it. This host parts only where that is of use.
// If it is waiting itself, it stops, and takes a last lease for the owners' devices. That tells the host which parted.
func (c *Copy) Part(s Situation) bool {
	if c.proof.vigil.sure {
		c.bequeaths, c.proof.vigil = true, vigil{}
		c.lease.take(s.Now)
	} else if fellow, found := c.onlyFellow(s); found && fellow.testifies() {
		c.parted, c.proof.done, c.proof.legacy = true, false, &Legacy{LeftWith: fellow.ID}
	}
	return c.parted || c.bequeaths
}

// keepVigil begins, confirms or ends the wait for a host that parts.
func (c *Copy) keepVigil(s Situation) {
	v := &c.proof.vigil
	if !c.Waits() {
		if fellow, found := c.onlyFellow(s); found && fellow.says(protocol.Parting) {
			*v = vigil{host: fellow.ID, since: s.Now}
		}
		return
	}
	ended, parting := !c.amongThree(s) || !s.Voters.Has(v.host), false
	for _, p := range s.fellows() {
		ended = ended || p.ID != v.host || p.says(protocol.Witness|protocol.Choosing)
		if parting = p.says(protocol.Parting); parting && p.Progress == Matched && !p.Answered.Before(v.since) {
			v.sure = true
		}
	}
	if ended || !v.sure && !parting {
		*v = vigil{}
	}
}

// Waits reports whether this host is waiting for one that has parted, and so must help nobody to a lease.
func (c *Copy) Waits() bool { return !c.proof.vigil.since.IsZero() }

// Welcome reports whether a peer is the host that this one waits for. If so, this one has every cut that is confirmed by now, and the wait is over.
func (c *Copy) Welcome(peer identity.DeviceID, says protocol.Standing) bool {
	v := &c.proof.vigil
	back := v.sure && peer == v.host && says&(protocol.Parting|protocol.Witness) == 0
	if back {
		*v = vigil{}
	}
	return back
}
