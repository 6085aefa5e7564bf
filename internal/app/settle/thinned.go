package settle

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A device that has built on a save keeps it for a while after it hears that the save was thinned. Only that device can still merge exactly.

// AwaitsHolderOfBase reports whether the base of some heads has been thinned, so that another device may join them better.
func (s Settler) AwaitsHolderOfBase(in vault.Scope, resource item.ResourceID, heads []item.ID) bool {
	j := s.joiner(context.Background(), in, resource)
	heads = heads[:min(len(heads), MaxHeads)]
	for i := range heads {
		if slices.ContainsFunc(heads[:i], func(other item.ID) bool { return j.baseWasThinned(heads[i:i+1], []item.ID{other}) }) {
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

// blankWithoutBase is [joiner.blank] for two sides whose base has been thinned, and otherwise does nothing.
// What an earlier version has, and the loser lacks, has been cut at some time.
func (j *joiner) blankWithoutBase(winner, loser *draft) error {
	if !j.baseWasThinned(winner.tips(), loser.tips()) {
		return nil
	}
	earlier := noBase()
	var err error
	if bases := j.history.Bases(winner.tips(), loser.tips()); len(bases) > 0 {
		if earlier, err = j.load(bases[0]); isLost(err) {
			earlier, err = noBase(), nil
		}
	}
	cuts, errCuts := j.cuts(loser, earlier, winner)
	if err = errors.Join(err, errCuts); err == nil {
		_, err = j.keepOut(winner, cuts)
	}
	return err
}
