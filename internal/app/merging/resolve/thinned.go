package resolve

import (
	"context"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A device that has built on a version keeps it for a while after it hears that the version was thinned or erased. Only that device can still merge exactly.

// AwaitsHolderOfBase reports whether the base of some heads has been thinned, so that another device may join them better.
func (s Settler) AwaitsHolderOfBase(in vault.Scope, resource item.ResourceID, heads []item.ID) bool {
	return anyPair(heads, s.joiner(context.Background(), in, resource).baseWasThinned)
}

// lackBase is that for a base which has been erased, too. Its holder is waited for only while no person asks for the merge.
func (s Settler) lackBase(in vault.Scope, resource item.ResourceID, heads []item.ID) bool {
	j := s.joiner(context.Background(), in, resource)
	return anyPair(heads, func(a, b []item.ID) bool {
		lost, _ := j.lostBase(a, b)
		return lost
	})
}

func anyPair(heads []item.ID, test func(a, b []item.ID) bool) bool {
	for i := range heads[:min(len(heads), MaxHeads)] {
		if slices.ContainsFunc(heads[:i], func(other item.ID) bool { return test(heads[i:i+1], []item.ID{other}) }) {
			return true
		}
	}
	return false
}

// baseWasThinned reports whether the base of two sides is gone, and no person has erased what either builds on.
func (j *joiner) baseWasThinned(a, b []item.ID) bool {
	if lost, _ := j.lostBase(a, b); !lost {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(j.branch(a, b).afterGaps, j.branch(b, a).afterGaps), func(id item.ID) bool {
		d, err := j.load(id)
		return err != nil || slices.ContainsFunc(d.Parents, func(parent item.ID) bool {
			fate, _ := j.Node.Eraser.Fate(j.scope.Space, j.scope.ID, j.resource, parent)
			return fate == replicate.Erased
		})
	})
}

// hasLostBase reports whether two sides have no base because of an erasure or a thinning. A guest's edit never had one here.
func (j *joiner) hasLostBase(winner, base, loser *draft) bool {
	if !base.Deleted || winner.Marks.Has(document.Unbased) || loser.Marks.Has(document.Unbased) || !j.Node.Eraser.Any(j.scope.Space, j.scope.ID) {
		return false
	}
	return slices.ContainsFunc([][2]*draft{{winner, loser}, {loser, winner}}, func(sides [2]*draft) bool {
		return slices.Contains(j.crossed(), sides[0].Version) || len(j.branch(sides[0].tips(), sides[1].tips()).afterGaps) > 0
	})
}
