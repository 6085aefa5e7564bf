package access

import (
	"context"
	"math/rand/v2"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// A lost device may be in a space that none of its person's other devices has heard of. They can only put its retirement
// on their card. So a space's hosts, or without hosts its members, read the cards of its people in turn.
// A host passes the retirement on. A member only tells the person of the space: with no hosts to
// vouch for the device's work, all of it would be disputed unless the person's own device makes the cut.

// reminder is a space without hosts whose person has been told that a retired device is still in it.
type reminder struct {
	space  authority.SpaceID
	device identity.DeviceID
}

// WatchRetirements looks up a few cards at each interval, and brings their retirements into the spaces. It returns when ctx ends.
func (s *Service) WatchRetirements(ctx context.Context, every time.Duration) {
	var due []identity.PersonID
	reminded := map[reminder]bool{}
	for await.Sleep(ctx, every) == nil {
		if !s.Reach.Mesh.Status().Attached {
			continue
		}
		if len(due) == 0 {
			due = s.watchedPeople()
			rand.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] }) // A restart begins again.
		}
		next := due[:min(len(due), soughtAtOnce)]
		due = due[len(next):]
		for _, person := range next {
			if card, _ := s.Reach.Mesh.LookupCard(ctx, person); len(card.Retirements) > 0 { // The next round asks again.
				s.relayRetirements(card, reminded)
			}
		}
	}
}

func (s *Service) watches(g *authority.Graph) bool {
	return g.IsHost(s.Device.ID()) || len(g.Hosts()) == 0 && g.Membership(s.Device.ID()) == authority.Member
}

func (s *Service) watchedPeople() (people []identity.PersonID) {
	for _, space := range s.Node.Spaces() {
		_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived has nobody.
			if !s.watches(g) {
				return
			}
			for _, device := range g.Members() {
				if person, _ := g.PersonOf(device); person != s.Device.Person() && !g.IsHost(device) {
					people = append(people, person)
				}
			}
		})
	}
	return codec.SortIDs(people)
}

func (s *Service) relayRetirements(card identity.Card, reminded map[reminder]bool) {
	for _, space := range s.Node.Spaces() {
		var owed, isHost bool
		_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived has no devices.
			isHost = g.IsHost(s.Device.ID())
			for _, chain := range g.Devices(card.Person) {
				if r := (reminder{space, chain.Device()}); s.watches(g) && card.Retired(chain) && !reminded[r] {
					owed, reminded[r] = true, !isHost
				}
			}
		})
		if owed && isHost {
			s.Life.LogFailure("passing on a retirement", s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) { return g.RelayNotices(card) }))
		} else if owed {
			s.Life.LogFailure("telling of a retired device's space", s.Joining.NotifyGrant(card, space))
		}
	}
}
