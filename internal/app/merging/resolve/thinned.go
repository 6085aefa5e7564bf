package resolve

import (
	"context"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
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

// hasLostBase reports whether next has no base with some versions because of an erasure or a thinning. A guest's edit never had one here.
func (j *joiner) hasLostBase(done []item.ID, base, next *draft) bool {
	if !base.Deleted || next.Marks.Has(document.Unbased) {
		return false
	}
	lost, _ := j.lostBase(done, []item.ID{next.Version})
	return lost || slices.Contains(j.crossed(), next.Version)
}

// askWithoutBase is for a clash of those. The loser may have taken out any word of the winner's that it lacks, and nobody can tell.
// So the winner stays as it is, and asks the writers about those words.
func (j *joiner) askWithoutBase(winner, loser *draft) error {
	if !merge.IsProse(winner.Path) {
		return nil
	}
	texts, err := j.texts(winner, loser)
	if err != nil || !merge.Mergeable(texts[0]) {
		return unlessUnmergeable(err)
	}
	text := string(texts[0])
	for _, word := range merge.CutsOf(text, string(texts[1]), false).Returned(text) {
		winner.asked.words = append(winner.asked.words, text[word.Start:word.End])
	}
	slices.Sort(winner.asked.words)
	if winner.asked.words = slices.Compact(winner.asked.words); !winner.asked.isEmpty() {
		winner.setText(texts[0])
	}
	return nil
}

// blankWithoutBase is [joiner.blank] for two sides whose base is gone, and otherwise does nothing.
// It is only for an edit that follows a move or is accepted. A join asks instead.
func (j *joiner) blankWithoutBase(winner, loser *draft) error {
	cuts, err := j.cutsWithoutBase(winner, loser)
	if err == nil && len(cuts) > 0 {
		_, err = j.keepOut(winner, cuts)
	}
	return err
}

// allCuts is [joiner.cuts], with those that can be told though the base is gone.
func (j *joiner) allCuts(side, base, other *draft) (merge.Cuts, error) {
	cuts, err := j.cuts(side, base, other)
	if err != nil || !base.Deleted {
		return cuts, err
	}
	more, err := j.cutsWithoutBase(other, side)
	cuts.Add(more)
	return cuts, err
}

// cutsWithoutBase returns what a loser may have cut from a base that is gone.
// The base lay between the versions on the two sides of the winner's gap. What those have and the loser lacks, the loser may have cut.
func (j *joiner) cutsWithoutBase(winner, loser *draft) (merge.Cuts, error) {
	if !j.Node.Eraser.Any(j.scope.Space, j.scope.ID) {
		return nil, nil
	}
	now, known, err := j.wording(loser)
	if !known {
		return nil, err
	}
	shown := merge.Cuts{}
	err = j.eachRemnant(loser.tips(), winner.tips(), func(words merge.Remnant, text string) { shown.Add(words.CutBy(text, now)) })
	if lost, _ := j.lostBase(winner.tips(), loser.tips()); err != nil || !lost && len(shown) == 0 {
		return nil, err
	}
	cuts, err := j.cuts(loser, noBase(), winner)
	if err != nil {
		return nil, err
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
		switch text, isBase, err := j.wordingAt(id); {
		case err != nil && !isLost(err):
			return nil, err
		case thinned, isBase && !merge.IsAnotherText(text, now):
			cuts.Add(merge.CutsOf(text, now, false))
		default: // The wording that an eraser has put in the place of the erased one must stay.
			cuts.Add(merge.NamesCutOf(text, now))
		}
	}
	return cuts, nil
}

// wordingAt returns the words of a version. For the end of a move they are those that it took along, which were its parent's.
func (j *joiner) wordingAt(version item.ID) (text string, isParents bool, _ error) {
	d, err := j.load(version)
	if isParents = err == nil && d.Action == document.MovedAway; isParents {
		to, found := j.Vault.MovedTo(d.Entry)
		if !found {
			return "", false, nil
		} else if d, err = j.joiner(j.ctx, to.Scope, to.Resource).load(j.oldest(to)); d.Action != document.MovedHere {
			return "", false, err
		}
	}
	if err == nil {
		text, _, err = j.wording(d)
	}
	return text, isParents, err
}
