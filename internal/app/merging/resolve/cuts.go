package resolve

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/filetext"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/content/wordindex"
	"harborline/internal/sync/item"
)

// Any word that someone takes out may be a source's name. This file finds the versions that would bring one back.

// wording returns the words of a text, an office file or a PDF. It reports false for a file that has none to read.
func (j *joiner) wording(d *draft) (words string, known bool, err error) {
	if words, known = j.wordings.Get(d.Version); d.Deleted || known && !d.merged {
		return words, known, nil
	}
	var content io.Reader = bytes.NewReader(d.text)
	if !d.merged {
		if content, err = j.Vault.Open(d.Scope, d.Resource, d.Version); err != nil {
			return "", false, unlessUnmergeable(err)
		}
	}
	file, gap, err := filetext.Load(content, d.Size)
	if err != nil || gap != "" {
		return "", false, unlessUnmergeable(err)
	}
	texts := []filetext.Text{{Words: string(file)}}
	if !merge.Mergeable(file) {
		if texts, err = filetext.Extract(j.ctx, file); err != nil || texts[0].Words == "" {
			return "", false, err
		}
	}
	if !d.merged {
		j.wordings.Add(d.Version, texts[0].Words)
		partlyRead.Add(d.Version, isPart(texts[0]))
	}
	return texts[0].Words, true, nil
}

// bringsBack counts the words of a draft that cutter has taken out since base. It reports false unless all could be compared.
func (j *joiner) bringsBack(d, base, cutter *draft) (words int, known bool, err error) {
	var texts [3]string
	for i, of := range []*draft{base, cutter, d} {
		if texts[i], known, err = j.wording(of); !known {
			return 0, false, err
		}
	}
	partly, err := j.anyReadInPart(base, cutter, d)
	if err != nil {
		return 0, false, err
	}
	cuts, err := j.cuts(cutter, base, d)
	own := merge.Unshared(texts[:]...)
	return max(cuts.In(texts[2]), wordindex.Count(own[2]).BringsBack(wordindex.Count(own[0]), wordindex.Count(own[1]))), !partly, err
}

// anyUndoes reports whether one of some versions has words that a concurrent one took out.
func (j *joiner) anyUndoes(versions []*draft, cutter *draft) (bool, error) {
	for _, d := range versions {
		if d == cutter {
			continue
		}
		base, err := j.base([]item.ID{cutter.Version}, d.Version, 0)
		if err != nil {
			return false, err
		} else if words, _, err := j.bringsBack(d, base, cutter); words > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// crossesCut reports whether a file among some heads has words that were taken out on the way to another.
func (j *joiner) crossesCut(heads []item.ID) (bool, error) {
	edits, deletions, err := j.split(heads)
	if len(edits) == 0 {
		return false, err
	}
	files := slices.DeleteFunc(slices.Clone(edits), func(d *draft) bool { return !d.Marks.Has(document.Mergeable) })
	for _, cutter := range edits {
		if undoes, err := j.anyUndoes(files, cutter); undoes || err != nil {
			return undoes, err
		}
	}
	undone, err := j.undoneByRevival(edits, deletions)
	return len(undone) > 0, err
}

// Harm is [vault.Config.Harm].
func (s Settler) Harm(ctx context.Context, of vault.Doc, head, other item.ID) (harm vault.Harm, _ error) {
	j := s.joiner(ctx, of.Scope, of.Resource)
	d, errHead := j.load(head)
	cutter, errOther := j.load(other)
	if j.baseWasThinned([]item.ID{head}, []item.ID{other}) { // Either may have cut anything.
		return vault.UndoesWords, nil
	} else if lost, _ := j.lostBase([]item.ID{head}, []item.ID{other}); lost || errHead != nil || errOther != nil {
		return harm, cmp.Or(errHead, errOther, errBaseGone)
	}
	for _, id := range j.history.Bases(d.tips(), cutter.tips()) {
		base, err := j.load(id)
		if err != nil {
			return harm, err
		} else if words, _, err := j.bringsBack(d, base, cutter); err != nil {
			return harm, err
		} else if words == 0 {
			continue
		}
		if exposes, err := j.exposure(d, base, cutter); exposes == merge.Name || err != nil {
			return vault.UndoesName, err
		}
		harm = vault.UndoesWords
	}
	return harm, nil
}

var errBaseGone = errors.New("the version from which they went apart is gone")

// claim is what a clash comes to if one side keeps the name.
type claim struct {
	draft
	// words counts those of it that the other side took out. It is harmless if there are known to be none.
	words           int
	harmless, apart bool
	// exposes is that of those words, in a file where they cannot be blanked.
	exposes merge.Exposure
}

// claim gives a side the other's changes that clash with nothing, if it would undo them or partly is set.
func (j *joiner) claim(side, base, other *draft, partly bool) (c claim, err error) {
	c = claim{draft: *side, apart: side.Marks.Has(document.Apart)}
	var known bool
	if c.words, known, err = j.bringsBack(side, base, other); err == nil && (partly || c.words > 0) {
		if _, err = j.takeContent(&c.draft, base, other, true); err == nil {
			c.words, known, err = j.bringsBack(&c.draft, base, other)
		}
	}
	if c.harmless = known && c.words == 0; c.words > 0 && err == nil {
		c.exposes, err = j.lastingExposure(&c.draft, base, other)
	}
	return c, err
}

// lastingExposure is [joiner.exposure], unless the words can be blanked.
func (j *joiner) lastingExposure(d, base, cutter *draft) (merge.Exposure, error) {
	if content, err := j.text(d); unlessUnmergeable(err) != nil || err == nil && merge.IsProse(d.Path) && merge.Mergeable(content) {
		return merge.NoName, err
	}
	return j.exposure(d, base, cutter)
}

// exposure returns that of the words of a draft which cutter has taken out since base.
func (j *joiner) exposure(d, base, cutter *draft) (merge.Exposure, error) {
	cuts, errCuts := j.cuts(cutter, base, d)
	text, _, err := j.wording(d)
	return cuts.ExposureIn(text), cmp.Or(errCuts, err)
}

// beats prefers the claim that brings nothing back, then the one that exposes no name, then the one that was not written apart, then the one that brings back less.
func (c claim) beats(other claim) bool {
	switch {
	case c.harmless || other.harmless:
		return !other.harmless
	case c.exposes != other.exposes:
		return c.exposes < other.exposes
	case c.apart != other.apart:
		return other.apart
	}
	return c.words < other.words
}

// clash decides between joined and a version that does not merge with it, and reports whether that one has taken its place.
func (j *joiner) clash(joined, base, next *draft) (replaced bool, _ error) {
	ours, errOurs := j.claim(joined, base, next, false)
	theirs, errTheirs := j.claim(next, base, joined, false)
	loser := *next
	if err := cmp.Or(errOurs, errTheirs); err != nil {
		return false, err
	} else if replaced = theirs.beats(ours); replaced {
		ours, loser = theirs, *joined
	}
	ours.Path = joined.Path
	err := j.holdBack(&ours.draft, base, &loser) // Once it is adopted, it may stand for the loser's versions.
	joined.adopt(&ours.draft)
	return replaced, err
}
