package access

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// A lost device may be in a space that none of its person's other devices has heard of. They can only put its retirement
// on their card. So a space's hosts, or without hosts its members, read the cards of its people in turn.

// WatchRetirements looks up a few cards at each interval, and brings their retirements into the spaces. It returns when ctx ends.
func (s *Service) WatchRetirements(ctx context.Context, every time.Duration) {
	var due []identity.PersonID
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
				s.relayRetirements(card)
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

func (s *Service) relayRetirements(card identity.Card) {
	for _, space := range s.Node.Spaces() {
		var owed bool
		_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived has no devices.
			owed = s.watches(g) && slices.ContainsFunc(g.Devices(card.Person), card.Retired)
		})
		if owed {
			s.Life.LogFailure("passing on a retirement", s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) { return g.RelayNotices(card) }))
		}
	}
}
