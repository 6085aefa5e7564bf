package access

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/schema"
)

const undecidedReason = "depends on a change by someone whose own access has ended, and this peer cannot yet tell whether it came in time"

// awaitVerdicts keeps peers with the same records from answering differently. While the hosts' votes are on their way it
// waits, and then it refuses if an answer turns on a late record that this peer cannot tell to be void or not.
func awaitVerdicts[T comparable](ctx context.Context, s *Service, space authority.SpaceID, ask func(*authority.Graph) T) error {
	var (
		judged []authority.RecordID
		turns  bool
	)
	s.Life.Poll(ctx, awaitsync.JoinWait, func() bool {
		if undecided := s.Node.Cuts.Undecided(space); !slices.Equal(undecided, judged) {
			judged, turns = undecided, turnsOnAny(s, space, undecided, ask)
		}
		return !turns || !s.Node.RecordFreshness(space).State.Current()
	})
	if !turns {
		return nil
	}
	return schema.Errorf(schema.CodeUnavailable, "that %s", undecidedReason).
		WithHint("ask again when most of the space's hosts are in reach, or without hosts one of its owners")
}

func turnsOnAny[T comparable](s *Service, space authority.SpaceID, undecided []authority.RecordID, ask func(*authority.Graph) T) bool {
	turns, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) { return turnsOn(g, undecided, ask), nil })
	return turns
}

// turnsOn reports whether an answer would change if some records were void. A void cut
// can only give and a void grant only take, so it is enough to try all of each sort.
func turnsOn[T comparable](g *authority.Graph, undecided []authority.RecordID, ask func(*authority.Graph) T) bool {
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

// levelsIn returns a question whose answer changes with anyone's level in a scope, or with groups in any scope.
func levelsIn(scope authority.ScopeID, groups bool) func(*authority.Graph) string {
	return func(g *authority.Graph) string {
		var levels []string
		for _, id := range g.Scopes() {
			if id != scope && !groups {
				continue
			}
			for _, a := range g.Who(id) {
				levels = append(levels, fmt.Sprint(id, a.Person, a.Level))
			}
		}
		slices.Sort(levels)
		return strings.Join(levels, "\n")
	}
}
