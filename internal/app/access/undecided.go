package access

import (
	"context"
	"slices"

	"harborline/internal/app/arrival"
	"harborline/internal/app/catalog"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/schema"
)

// awaitVerdicts keeps peers with the same records from answering differently. While the hosts' votes are on their way it
// waits, and then it refuses if whether a person has a level turns on a late record that this peer cannot tell to be void or not.
func (s *Service) awaitVerdicts(ctx context.Context, in vault.Scope, person identity.PersonID, level authority.Level) error {
	var (
		judged []authority.RecordID
		turns  bool
	)
	s.Life.Poll(ctx, arrival.JoinWait, func() bool {
		if undecided := s.Node.Cuts.Undecided(in.Space); !slices.Equal(undecided, judged) {
			judged = undecided
			turns, _ = catalog.InGraph(s.Node, in.Space, func(g *authority.Graph) (bool, error) {
				return turnsOn(g, undecided, func(g *authority.Graph) bool { return g.Level(person, in.ID) >= level }), nil
			})
		}
		return !turns || !s.Node.RecordFreshness(in.Space).State.Current()
	})
	if !turns {
		return nil
	}
	return schema.Errorf(schema.CodeUnavailable, "that depends on a change by someone whose own access has ended, and this peer cannot yet tell whether it came in time").
		WithHint("ask again when most of the space's hosts are in reach, or without hosts one of its owners")
}

// turnsOn reports whether an answer would change if some records were void. A void cut
// can only give and a void grant only take, so it is enough to try all of each sort.
func turnsOn(g *authority.Graph, undecided []authority.RecordID, ask func(*authority.Graph) bool) bool {
	for _, grants := range []bool{false, true} {
		supposed := slices.DeleteFunc(slices.Clone(undecided), func(id authority.RecordID) bool { return (g.Record(id).Kind() == authority.KindGrant) != grants })
		if len(supposed) == 0 {
			continue
		}
		revised, err := g.Revised(func(id authority.RecordID) bool { return g.IsVoid(id) || slices.Contains(supposed, id) }, nil)
		if err != nil || ask(revised) != ask(g) {
			return true
		}
	}
	return false
}
