package settle

import (
	"context"
	"slices"

	"harborline/internal/content/merge"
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

// blankWithoutBase is [joiner.blank] for two sides whose base is gone, and otherwise does nothing.
// The base lay between the versions on the two sides of the winner's gap. What those have and the loser lacks, the loser may have cut.
func (j *joiner) blankWithoutBase(winner, loser *draft) error {
	if !j.Node.Eraser.Any(j.scope.Space, j.scope.ID) {
		return nil
	}
	now, known, err := j.wording(loser)
	if !known {
		return err
	}
	shown := merge.Cuts{}
	err = j.eachRemnant(loser.tips(), winner.tips(), func(words merge.Remnant, text string) { shown.Add(words.CutBy(text, now)) })
	if lost, _ := j.lostBase(winner.tips(), loser.tips()); err != nil || !lost && len(shown) == 0 {
		return err
	}
	cuts, err := j.cuts(loser, noBase(), winner)
	if err != nil {
		return err
	}
	cuts.Add(shown)
	theirs := j.branch(loser.tips(), winner.tips()).afterGaps
	bounds := slices.DeleteFunc(j.branch(winner.tips(), loser.tips()).afterGaps, func(id item.ID) bool {
		return len(j.Node.Eraser.SharedGhost(j.scope.Space, j.scope.ID, j.resource, []item.ID{id}, theirs)) == 0
	})
	thinned := j.baseWasThinned(winner.tips(), loser.tips())
	if thinned {
		bounds = append(bounds, j.history.Bases(winner.tips(), loser.tips())...)
	}
	for _, id := range bounds {
		var text string
		bound, err := j.load(id)
		if err == nil {
			text, _, err = j.wording(bound)
		}
		switch {
		case err != nil && !isLost(err):
			return err
		case thinned:
			cuts.Add(merge.CutsOf(text, now, false))
		default: // The wording that an eraser has put in the place of the erased one must stay.
			cuts.Add(merge.NamesCutOf(text, now))
		}
	}
	_, err = j.keepOut(winner, cuts)
	return err
}
