package access

import (
	"fmt"
	"slices"

	"harborline/internal/app/catalog"
	"harborline/internal/app/describe"
	"harborline/internal/authority"
	"harborline/schema"
)

// heldCuts describes the records that are kept out of a space's graph until an admin accepts them.
// It tries them on a copy of the graph, since each may build on the one before.
func (s *Service) heldCuts(space authority.SpaceID) ([]schema.LateCut, error) {
	cuts, held := []schema.LateCut{}, s.Node.Cuts.HeldForReview(space)
	if level, _ := s.Catalog.LevelIn(catalog.RootOf(space)); len(held) == 0 || level != authority.Admin {
		return cuts, nil
	}
	trial, err := s.copyOfGraph(space)
	if err != nil {
		return nil, err
	}
	effects := map[authority.RecordID]schema.LateCut{}
	for _, record := range held {
		cut := tryHeld(trial, record)
		for _, earlier := range record.Past() { // accepting it accepts those too
			cut.Grants, cut.Also = union(effects[earlier].Grants, cut.Grants), union(effects[earlier].Also, cut.Also)
		}
		if effects[record.ID()] = cut; record.IsCut() || record.Kind() == authority.KindSetting {
			cuts = append(cuts, cut)
		}
	}
	return cuts, nil
}

func union[T comparable](first, second []T) []T {
	return append(append([]T{}, first...), slices.DeleteFunc(second, func(x T) bool { return slices.Contains(first, x) })...)
}

func (s *Service) copyOfGraph(space authority.SpaceID) (*authority.Graph, error) {
	records, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]*authority.Record, error) { return recordsSince(g, 0), nil })
	if err != nil {
		return nil, err
	}
	g, err := authority.New(records[0])
	for _, record := range records[1:] {
		if err == nil {
			err = g.Add(record)
		}
	}
	return g, err
}

// recordsSince returns the records that a graph got after it had some number.
func recordsSince(g *authority.Graph, had int) (records []*authority.Record) {
	for i := had; i < g.Len(); i++ {
		records = append(records, g.At(i))
	}
	return records
}

// tryHeld adds a record to a copy of the graph, and says what that changed.
func tryHeld(g *authority.Graph, record *authority.Record) schema.LateCut {
	by, _ := g.PersonOf(record.Signer())
	cut := schema.LateCut{Record: record.ID().String(), Held: true, By: by.String()}
	live := slices.DeleteFunc(g.Grants(), func(grant authority.Grant) bool { return grant.EndedBy != nil })
	if g.Add(record) != nil {
		return cut // it changes nothing
	}
	cut.Grants = describe.Grants(slices.DeleteFunc(live, func(grant authority.Grant) bool { return g.Live(grant.ID) }))
	switch record.Kind() {
	case authority.KindRetire:
		cut.Also = []string{fmt.Sprintf("retire the device %.12s", record.Chain().Device())}
	case authority.KindSuccession:
		cut.Also = []string{"contest the change of owners, so that only those whom both changes name stay owners"}
	case authority.KindSetting:
		cut.Also = []string{"change the space's lease"}
	default:
	}
	return cut
}

// admitHeld lets a held record in, and returns all that was added: it, what it builds on, and this device's agreement.
func (s *Service) admitHeld(space authority.SpaceID, id authority.RecordID) ([]*authority.Record, error) {
	defer s.Ledger.LockChanges()()
	had, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) (int, error) { return g.Len(), nil })
	if err != nil {
		return nil, err
	}
	refusal := s.Node.Cuts.Review(space, id, true)
	added, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]*authority.Record, error) { return recordsSince(g, had), nil })
	if refusal != nil && len(added) == 0 {
		return nil, refusal
	}
	s.Catalog.Forget(space)
	s.Life.LogFailure("making new keys", s.Vault.Rekey(space))
	return added, describe.DoneHere(refusal)
}
