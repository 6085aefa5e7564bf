package access

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/identity"
)

const (
	// longestPause is the most time between two lookups of an absentee's card, and soughtAtOnce how many are in one call.
	longestPause = 24 * time.Hour
	soughtAtOnce = 4
)

// Absentees follows up the people whom this person let in, and who have never come. A notice of a grant is kept for only so long,
// so one who has lost their devices may recover too late to hear of the space, or to lock those devices out of it.
type Absentees struct {
	Access *Service

	due           []absentee
	began, nextAt time.Time
}

type absentee struct {
	space  authority.SpaceID
	person identity.PersonID
}

// Seek looks up the next few, and goes through them all after ever longer pauses. Only one goroutine may call it.
func (a *Absentees) Seek(ctx context.Context) {
	s := a.Access
	if s.Reach.Self.IsAlias || !s.Reach.Mesh.Status().Attached {
		return
	}
	if now := time.Now().Round(0); len(a.due) == 0 && !now.Before(a.nextAt) {
		for _, space := range s.Node.Spaces() {
			a.due = append(a.due, s.absenteesOf(space)...)
		}
		rand.Shuffle(len(a.due), func(i, j int) { a.due[i], a.due[j] = a.due[j], a.due[i] }) // A restart begins again.
		a.began = cmp.Or(a.began, now)
		a.nextAt = now.Add(min(now.Sub(a.began), longestPause))
	}
	next := a.due[:min(len(a.due), soughtAtOnce)]
	a.due = a.due[len(next):]
	for _, who := range next {
		s.Life.Go(func(context.Context) { s.Life.LogFailure("repeating a notice", s.seek(ctx, who)) })
	}
}

func (s *Service) absenteesOf(space authority.SpaceID) (list []absentee) {
	var invitees []identity.PersonID
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		if g.Membership(s.Device.ID()) == authority.Member {
			invitees = g.Invitees(s.Device.Person())
		}
	})
	if len(invitees) == 0 {
		return nil
	}
	introduced := s.Catalog.MembersOf(space)
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		for _, person := range invitees {
			if person != s.Device.Person() && !catalog.HasCome(g, introduced, person) {
				list = append(list, absentee{space, person})
			}
		}
	})
	return list
}

// seek lets in a person's new devices and tells them, if the person has retired all those that the space knows.
func (s *Service) seek(ctx context.Context, who absentee) error {
	known := identity.Card{Person: who.person}
	_ = s.Node.Graph(who.space, func(g *authority.Graph) { known = dial.WithEnrolled(g, known) })
	fresh, late := s.Reach.RefreshCard(ctx, known)
	if late != nil {
		fresh = <-late
	}
	remains := func(chain identity.Chain) bool { return !fresh.Retired(chain) }
	if len(known.Devices) == 0 || len(fresh.Live()) == 0 || slices.ContainsFunc(known.Devices, remains) {
		return nil
	}
	return s.admitLate(who.space, known, fresh)
}
