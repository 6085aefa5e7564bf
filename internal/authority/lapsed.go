package authority

import (
	"errors"
	"slices"

	"harborline/internal/identity"
)

// Lapsed reports whether a record, which need not be held, is a cut or a setting whose signer has
// lost the authority that it names. It would count all the same (rule 3), were it added.
// A succession has lapsed if another has taken its place.
func (g *Graph) Lapsed(r *Record) bool {
	if !r.IsCut() && r.kind != KindSetting {
		return false
	}
	if r.kind == KindSuccession {
		return g.IsRival(r) || g.Enacted(r) != nil
	}
	if r.kind == KindRetire {
		signers := g.enrolmentsOf(r.Signer())
		return len(signers) > 0 && !slices.ContainsFunc(signers, func(e *enrolment) bool { return !e.dead })
	}
	by, err := g.authorityOf(r, g.linksOf(r))
	return err == nil && (!by.signer.member() || by.via != nil && !by.via.live() || by.owner && !by.signer.person.owner())
}

// Harmless reports whether a cut that is not held would take nothing from anyone but its signer:
// it revokes what is dead already, or removes its own signer, who has nothing left.
func (g *Graph) Harmless(r *Record) bool {
	signer, _ := g.PersonOf(r.Signer())
	if r.kind != KindRevoke && (r.kind != KindRemove || r.Person() != signer) {
		return false
	}
	effect, err := g.Preview([]*Record{r})
	return err == nil && effect.Grants == 0
}

// Disputed reports whether a held record is a late cut that still costs someone access.
// It is so until a live admin reissues what it cut, or agrees with it. A succession
// is disputed until another follows both it and its rivals.
func (g *Graph) Disputed(id RecordID) bool {
	c := lookup[cut](g, id)
	if c == nil || !g.isLate(c) {
		return false
	}
	if c.term != nil {
		return true
	}
	if g.disputed == nil {
		g.disputed = map[*cut]bool{}
		for _, late := range g.LateCuts() {
			for _, lost := range late.Lost {
				for killer := range g.killers(lookup[grant](g, lost.ID)) {
					g.disputed[killer] = true
				}
			}
		}
	}
	return g.disputed[c]
}

// AgreeToLateCuts cuts again, on the signer's own authority, what one late cut took, or with
// the zero ID what they all did. It returns the grants that are beyond the signer as skipped.
func (g *Graph) AgreeToLateCuts(signer *identity.Device, id RecordID) (records []*Record, skipped []RecordID, err error) {
	b := batch{g: g}
	for _, late := range g.LateCuts() {
		if id != (RecordID{}) && id != late.Cut.ID {
			continue
		}
		agreed := map[RecordID]bool{}
		for _, lost := range late.Lost { // Parents come before their children, which fall with them.
			if agreed[lost.Via] {
				agreed[lost.ID] = true
				continue
			}
			switch d, err := g.draftRevoke(signer, lost.ID, true); {
			case errors.Is(err, ErrForbidden):
				skipped = append(skipped, lost.ID)
			case err != nil:
				return nil, nil, err
			default:
				agreed[lost.ID] = true
				b.add(d, signer)
			}
		}
	}
	records, err = b.result()
	return records, skipped, err
}

// Admins returns the live devices of the owners and of the admins of the whole space, in order.
func (g *Graph) Admins() []identity.DeviceID {
	return deviceIDs(g.enrolments, func(e *enrolment) bool { return !e.dead && g.personLevel(e.person, g.space.Root(), liveOnly) == Admin })
}
