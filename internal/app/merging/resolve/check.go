package resolve

import (
	"context"
	"errors"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// The base of a merge does not show a word that one side has added and cut again. So every result is checked against both sides' histories.

// takeContent merges next's content into joined, and reports whether all of it has merged and passed the check.
// Otherwise it takes nothing or, with partly, what clashes with nothing. Either way joined gains no word that its side took out.
func (j *joiner) takeContent(joined, base, next *draft, partly bool) (bool, error) {
	return j.takeAs(taking, joined, base, next, partly)
}

func (j *joiner) takeAs(how manner, joined, base, next *draft, partly bool) (bool, error) {
	if same, err := j.same(joined, next); same || err != nil {
		return same, err
	}
	result := *joined
	out, err := j.mergeProse(&result, base, next, how)
	switch {
	case errors.Is(err, errWrongBase):
		return false, nil
	case err != nil:
		return false, err
	case out == nil:
		return j.takeWhole(joined, base, next)
	}
	clean := out.lost == [2]bool{} && !out.undoes
	if how != taking {
		next.heldOut = out.heldOut
	}
	if clean || partly {
		*joined = result
	}
	return clean, nil
}

// takeWhole is [joiner.takeContent] for what [joiner.mergeProse] has left alone.
func (j *joiner) takeWhole(joined, base, next *draft) (bool, error) {
	result := *joined
	if clean, err := j.mergeContent(&result, base, next); !clean || err != nil {
		return false, err
	} else if doubles, err := j.doubles(result.text, joined, next); doubles || err != nil {
		return false, err
	}
	ours, errOurs := j.cuts(joined, base, next)
	theirs, errTheirs := j.cuts(next, base, joined)
	words, _, err := j.wording(&result)
	if err := errors.Join(errOurs, errTheirs, err); err != nil || ours.In(words)+theirs.In(words) > 0 {
		return false, err
	}
	*joined = result
	return true, nil
}

// doubles reports whether a merge repeats a paragraph that both sides have from the same version. A base that was joined from several may lack that.
// In doubt it does.
func (j *joiner) doubles(result []byte, a, b *draft) (bool, error) {
	if may, err := j.mayShareHiddenSave(a.tips(), b.tips()); may || err != nil {
		return may, err
	}
	bases, err := j.withTakenInTwice(j.history.Bases(a.tips(), b.tips()), a.tips(), b.tips())
	if len(bases) < 2 || !merge.IsProse(a.Path) {
		return false, err
	}
	for _, id := range bases {
		var texts [][]byte
		base, err := j.load(id)
		if err == nil {
			texts, err = j.texts(base, a, b)
		}
		if err == nil && merge.Doubles(result, texts[0], texts[1], texts[2]) {
			return true, nil
		} else if err = unlessUnmergeable(err); err != nil && !isLost(err) {
			return false, err
		}
	}
	return false, nil
}

// cuts returns what a side has taken out, in versions that the other has not seen, and has not put back.
func (j *joiner) cuts(side, base, other *draft) (merge.Cuts, error) {
	now, known, err := j.wording(side)
	if !known {
		return merge.Cuts{}, err
	}
	began, _, errBase := j.wording(base)
	cuts, err := j.cutsOnTheWay(side.tips(), other.tips())
	if err == nil && side.Resource != j.resource {
		var since merge.Cuts
		since, err = j.cutsOfAllTime(side.Entry)
		cuts.Add(since)
	}
	cuts.Spare(now)
	cuts.Add(merge.CutsOf(began, now, len(side.Edits) > 0))
	return cuts, errors.Join(errBase, err)
}

// CutSince returns what has been taken out on the way from one version to a later one, and has not been put back.
func (s Settler) CutSince(ctx context.Context, of vault.Doc, earlier, later item.ID) (merge.Cuts, error) {
	j := s.joiner(ctx, of.Scope, of.Resource)
	base, errBase := j.load(earlier)
	now, errNow := j.load(later)
	if err := errors.Join(errBase, errNow); err != nil {
		return nil, err
	}
	return j.cuts(now, base, base)
}

// cutsOfAllTime returns all that has ever been taken out of a document, up to a version.
func (j *joiner) cutsOfAllTime(of vault.Entry) (merge.Cuts, error) {
	return j.joiner(j.ctx, of.Scope, of.Resource).cutsOnTheWay([]item.ID{of.Version}, nil)
}

// cutsOnTheWay returns all that people have taken out in the past of some versions, but for that of some others.
func (j *joiner) cutsOnTheWay(tips, others []item.ID) (merge.Cuts, error) {
	own, all := map[item.ID]bool{}, merge.Cuts{}
	var branch []replicate.Revision
	j.history.Walk(tips, others, func(r replicate.Revision) ancestry.Next {
		own[r.ID], branch = true, append(branch, r)
		return ancestry.Follow
	})
	for _, r := range branch {
		for _, parent := range r.Parents {
			if !own[parent] { // The base shows what has gone of that.
				continue
			}
			cuts, err := j.cutsOfStep(step{parent, r.ID})
			if err != nil && !isLost(err) {
				return all, err
			}
			all.Add(cuts)
		}
	}
	return all, nil
}

// isLost reports whether no wait is sure to make a version readable here.
func isLost(err error) bool {
	return isClosed(err) || slices.ContainsFunc([]error{vault.ErrNotFound, vault.ErrStub, replicate.ErrDamaged}, func(kind error) bool { return errors.Is(err, kind) })
}

// step leads from a version to one that builds on it.
type step struct{ from, to item.ID }

// stepCuts spares reading a long branch again for each save that is added to it.
var stepCuts, _ = lru.New[step, merge.Cuts](maxStepsKept)

func (j *joiner) cutsOfStep(s step) (merge.Cuts, error) {
	cuts, known := stepCuts.Get(s)
	if known {
		return cuts, nil
	}
	from, errFrom := j.load(s.from)
	to, errTo := j.load(s.to)
	if err := errors.Join(errFrom, errTo); err != nil {
		return nil, err
	} else if isEditOf(to, from) {
		before, _, errBefore := j.wording(from)
		after, known, errAfter := j.wording(to)
		if err := errors.Join(errBefore, errAfter); err != nil {
			return nil, err
		} else if known {
			before, after = merge.ChangedLines(before, after) // What stays elsewhere is spared at the end.
			cuts = merge.CutsOf(before, after, len(to.Edits) > 0)
		}
	}
	stepCuts.Add(s, cuts)
	return cuts, nil
}

// isEditOf reports whether what a version lacks of a parent was taken out by a person. What a join lacks has only lost a clash.
func isEditOf(d, parent *draft) bool {
	joins := len(d.Parents) > 1 && slices.Contains([]document.Action{document.Joined, document.Conflicted, document.Accepted, document.Declined}, d.Action)
	return d.Marks.Has(document.Mergeable) && (!joins || !slices.Contains(d.Parents, parent.Version)) // Edits between them may have been thinned.
}
