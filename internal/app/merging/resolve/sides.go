package resolve

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// guardedByClash is like guardedByVersion.
var guardedByClash, _ = lru.New[vault.Clash, []guarded](maxGuardedKept)

// guardedInClash returns what each side has that the other took out. The side that was kept counts only while it is undecided, or was when it ended.
func (s Settler) guardedInClash(ctx context.Context, clash vault.Clash) (all []guarded, _ error) {
	if all, known := guardedByClash.Get(clash); known {
		return all, nil
	}
	j := s.joiner(ctx, clash.Scope, clash.Resource)
	lost, err := j.load(clash.Lost)
	if err != nil {
		return nil, err
	}
	kept, err := j.lastText(clash.Kept)
	if err != nil {
		return nil, err
	}
	base, err := j.base(j.opponents(kept.Version, lost.Version), lost.Version, 0)
	if err != nil {
		return nil, err
	}
	sides := [][2]*draft{{lost, kept}}
	if s.mayUndoRival(ctx, kept.Entry) {
		sides = append(sides, [2]*draft{kept, lost})
	}
	for _, pair := range sides {
		if g, err := j.guardedInSide(pair[0], base, pair[1]); err != nil {
			return nil, err
		} else if g != nil {
			all = append(all, *g)
		}
	}
	guardedByClash.Add(clash, all)
	return all, nil
}

// lastText loads a version or, for a deletion, the one that it ended.
func (j *joiner) lastText(version item.ID) (*draft, error) {
	d, err := j.load(version)
	if err == nil && d.Deleted && len(d.Parents) > 0 {
		return j.load(d.Parents[0])
	}
	return d, err
}

// guardedInSide returns nil if a side is known to have no word that the other took out and now lacks.
func (j *joiner) guardedInSide(side, base, other *draft) (*guarded, error) {
	text, known, err := j.wording(side)
	if err != nil || side.Deleted {
		return nil, err
	}
	theirs, comparable, err := j.wording(other)
	if err != nil {
		return nil, err
	}
	g := &guarded{merge: side.Version}
	partly, err := j.anyReadInPart(side, other)
	if err != nil {
		return nil, err
	} else if known && comparable {
		cuts, err := j.cuts(other, base, side)
		if err != nil {
			return nil, err
		} else if base.Deleted { // Either may have cut anything.
			cuts.Add(merge.CutsOf(text, theirs, false))
		}
		if g.words = slices.DeleteFunc(wordsAt(text, cuts.Returned(text)), merge.VocabularyOf(theirs).Has); len(g.words) == 0 && !partly {
			return nil, nil
		}
		g.settings, g.passages = merge.SettingsOf(g.words, text), passagesWith(g.words, text)
	}
	content, err := j.open(side)
	if err != nil {
		return nil, err
	}
	sum := sha256.New()
	_, err = io.Copy(sum, io.LimitReader(content, vault.ComparedStart))
	g.start = sum.Sum(nil)
	return g, err
}

// passagesWith returns the sentences, or rows, of a text that have some words.
func passagesWith(words []string, text string) (passages []merge.Runs) {
	for passage := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune("\n.!?。！？", r) }) {
		if slices.ContainsFunc(words, merge.VocabularyOf(passage).Has) {
			passages = append(passages, merge.RunsOf(passage))
		}
	}
	return passages
}

// sharesPassage reports whether a text has half of one of a side's passages. Nobody has asked about a side's words, and
// unrelated stories name the same people, so a few words in a row are not enough. The runs at the ends of a passage do not count.
func (g guarded) sharesPassage(text merge.Runs) bool {
	return slices.ContainsFunc(g.passages, func(passage merge.Runs) bool { return 2*passage.Shared(text) >= len(passage)-2 })
}

// undoneByCopy reports whether a conflict copy may have what was taken out of its document, and returns those words if they are known. In doubt it has.
func (s Settler) undoneByCopy(ctx context.Context, file vault.Entry) (words []string, has bool) {
	if file.Shows.IsZero() {
		return nil, false
	}
	kept, err := s.Vault.Stat(file.Scope, file.Shows.Resource, item.ID{})
	if err != nil {
		return nil, true
	}
	all, err := s.guardedInClash(ctx, vault.Clash{Doc: vault.Doc{Scope: file.Scope, Resource: kept.Resource}, Lost: file.Shows.Version, Kept: kept.Version})
	if i := slices.IndexFunc(all, func(g guarded) bool { return g.merge == file.Shows.Version }); i >= 0 {
		return all[i].words, true
	}
	return nil, err != nil
}
