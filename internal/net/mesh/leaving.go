package mesh

import (
	"slices"

	"harborline/internal/identity"
)

// A community peer that hosts for nobody is leaving. It ranks behind the others as a home, so the couriers move its mail.

const (
	// heirCount is how many peers it offers each mailbox to, since a home may be dead and not yet known to be. They pass it on to the homes.
	heirCount = 2 * homeCount
	// heirsNeeded is how many of them must have taken it, while others have yet to answer.
	heirsNeeded = 2
)

// MailLeft counts the other people's mailboxes that still depend on a community peer which is leaving.
type MailLeft struct {
	Boxes int
	// Stuck are those of them for which no peer that stays has room.
	Stuck int
}

// MailLeft says what would be lost or short of a copy if this community peer were switched off.
func (m *Mesh) MailLeft() (left MailLeft) {
	o := m.office
	if o == nil {
		return left
	}
	m.gossiper.advertise() // Its policy may have only just changed.
	v := m.directory.view()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.noteLeaving(v)
	for person, b := range o.boxes {
		if person == m.person() {
			continue
		}
		if handed, stuck := b.handedTo(slices.DeleteFunc(o.heirs(v, person), o.unwritable)); !handed {
			if left.Boxes++; stuck {
				left.Stuck++
			}
		}
	}
	return left
}

func (o *postOffice) unwritable(l *listing) bool {
	c := o.couriers[l.key()]
	return c != nil && c.unwritable
}

func (l *listing) leaving() bool { return l.Advert.Hosting == HostNobody }

// noteLeaving follows this peer's own listing. Those that had its mail before may be leaving too, so each is asked afresh. The lock is held.
func (o *postOffice) noteLeaving(v *view) {
	was := o.leaving
	if o.leaving = v.find(o.mesh.config.Device.ID()).leaving(); was || !o.leaving {
		return
	}
	for person, b := range o.boxes {
		for _, s := range b.parcels() {
			s.holders, s.unkept = nil, nil
		}
		o.route(person, b)
	}
}

// heirs returns the best peers for a person's mail that are up, and are staying.
func (o *postOffice) heirs(v *view, person identity.PersonID) []*listing {
	heirs := slices.DeleteFunc(v.rank(person, homeWindow), func(l *listing) bool {
		return l.leaving() || l.down() || l.key() == o.mesh.config.Device.ID()
	})
	return heirs[:min(len(heirs), heirCount)]
}

// receivers returns the peers to which this one sends a person's mail.
func (o *postOffice) receivers(v *view, person identity.PersonID) []*listing {
	if o.leaving {
		return slices.Concat(v.homes(person), o.heirs(v, person))
	}
	return v.homes(person)
}

// handedTo reports whether enough of some peers have taken each parcel, and if not, whether they have all answered.
func (b *mailbox) handedTo(heirs []*listing) (handed, answered bool) {
	answered = !slices.ContainsFunc(heirs, func(l *listing) bool { return len(b.lacking(l)) > 0 })
	return !slices.ContainsFunc(b.parcels(), func(s *stored) bool {
		kept := len(slices.DeleteFunc(slices.Clone(heirs), func(l *listing) bool { return !s.keptBy(l) }))
		return kept == 0 || kept < heirsNeeded && !answered
	}), answered
}

// owes reports whether this peer is leaving, and has yet to hand a mailbox on.
func (o *postOffice) owes(v *view, person identity.PersonID, b *mailbox) bool {
	if !o.leaving {
		return false
	}
	handed, _ := b.handedTo(o.heirs(v, person))
	return !handed
}
