package settle

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"unicode"

	"harborline/internal/app/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// An edit that crosses a deletion brings the document back, but not what was taken out of it before the deletion:
//
//  1. The deleted text is merged in, if all of it merges. If a reader has come since, it must also add no words.
//  2. If the result may still have words that were taken out, the deleted text wins, and the edits become conflict copies.
//     If a reader has come since, it wins without the sentences that it added or reworded.
//  3. If there is no such text to be had, as with a photo, the document stays deleted, and the edits become conflict copies.

// unseenTexts returns the texts that a deletion ended, but for those that some edits build on. One that does not open here is an error.
func (j *joiner) unseenTexts(deletion item.ID, edits []item.ID) (texts []*draft, failure error) {
	j.history.Walk([]item.ID{deletion}, edits, func(r replicate.Revision) ancestry.Next {
		switch d, err := j.load(r.ID); {
		case errors.Is(err, document.ErrInvalid), err == nil && d.Deleted:
			return ancestry.Follow
		case err != nil:
			failure = err
			return ancestry.Stop
		case len(texts) < MaxHeads:
			texts = append(texts, d)
		}
		return ancestry.Cover
	})
	return texts, failure
}

// missesDeletedText reports whether one of some heads is a deletion of a text that the edits among them have not seen.
func (j *joiner) missesDeletedText(heads []item.ID) bool {
	var edits, deletions []item.ID
	for _, head := range heads {
		if d, err := j.load(head); err == nil && d.Deleted {
			deletions = append(deletions, head)
		} else if err == nil {
			edits = append(edits, head)
		}
	}
	return len(edits) > 0 && slices.ContainsFunc(deletions, func(deletion item.ID) bool {
		texts, err := j.unseenTexts(deletion, edits)
		return len(texts) > 0 || err != nil
	})
}

// takeDeleted applies the rules to what some edits came to, and returns the losers among those.
func (j *joiner) takeDeleted(joined *draft, edits []item.ID, deletions []*draft, depth int) (losers []*draft, _ error) {
	for _, deletion := range deletions {
		texts, err := j.unseenTexts(deletion.Version, edits)
		if err != nil {
			return nil, err
		}
		for _, deleted := range texts {
			base, err := j.base(edits, deleted.Version, depth)
			if err != nil {
				return nil, err
			}
			hidden := j.hasNewReaders(deletion.Version) && !j.onlyCuts(base, deleted)
			if clean, err := j.mergeDeleted(joined, base, deleted, hidden); err != nil { // 1
				return nil, err
			} else if clean {
				continue
			}
			if losers, err = j.distinct(edits, base); err != nil {
				return nil, err
			}
			if won, err := j.favourDeleted(joined, base, deleted, hidden); err != nil { // 2
				return nil, err
			} else if !won { // 3
				path := joined.Path
				*joined = *deletion
				joined.Path = path
				return losers, nil
			}
		}
	}
	return losers, nil
}

// mergeDeleted is rule 1. It reports whether nothing comes back.
func (j *joiner) mergeDeleted(joined, base, deleted *draft, hidden bool) (clean bool, err error) {
	for _, other := range []*draft{joined, base} {
		if same, err := j.same(other, deleted); same || err != nil {
			return same, err
		}
	}
	if !hidden {
		if clean, err = j.takeContent(joined, base, deleted, false); clean || err != nil {
			return clean, err
		}
	}
	texts, err := j.mergeableTexts(base, deleted, joined)
	if err != nil {
		return false, unlessUnmergeable(err)
	}
	before, result := string(texts[0]), string(texts[2])
	return !slices.ContainsFunc(confined.Diff(j.ctx, before, string(texts[1])), func(e merge.Edit) bool {
		cut := strings.FieldsFunc(before[e.Start:e.End], func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
		return slices.ContainsFunc(cut, func(word string) bool { return strings.Contains(result, word) })
	}), j.ctx.Err()
}

// favourDeleted is rule 2. It reports whether that gives a text.
func (j *joiner) favourDeleted(joined, base, deleted *draft, hidden bool) (bool, error) {
	texts, err := j.mergeableTexts(base, deleted, joined)
	if err != nil {
		return false, unlessUnmergeable(err)
	}
	winner := texts[1]
	if hidden {
		winner = confined.Untouched(j.ctx, joined.Path, texts[0], winner)
	}
	if len(bytes.TrimSpace(winner)) == 0 {
		return false, j.ctx.Err()
	}
	text, _, err := confined.Files(j.ctx, joined.Path, texts[0], winner, texts[2], true)
	joined.merged, joined.text, joined.Size = true, text, int64(len(text))
	return true, err
}

// mergeableTexts fails with errNotText unless all the drafts are text that can be merged.
func (j *joiner) mergeableTexts(drafts ...*draft) (texts [][]byte, _ error) {
	for _, d := range drafts {
		text, err := j.text(d)
		if err != nil {
			return nil, err
		} else if !merge.Mergeable(text) {
			return nil, errNotText
		}
		texts = append(texts, text)
	}
	return texts, nil
}

// distinct returns one of some versions for each content that they have. The base's counts only if there is no other.
func (j *joiner) distinct(versions []item.ID, base *draft) ([]*draft, error) {
	var found, unchanged []*draft
next:
	for _, id := range versions {
		d, err := j.load(id)
		if err != nil {
			return nil, err
		}
		for _, other := range append([]*draft{base}, found...) {
			if same, err := j.same(other, d); err != nil {
				return nil, err
			} else if same {
				unchanged = append(unchanged, d)
				continue next
			}
		}
		found = append(found, d)
	}
	if len(found) == 0 {
		return unchanged[:1], nil
	}
	return found, nil
}

// hasNewReaders reports whether a device reads the scope that did not when a version was written. In doubt one does.
func (j *joiner) hasNewReaders(version item.ID) bool {
	has := true
	if it, err := j.Node.Latest.Item(j.scope.Space, version); err == nil {
		_ = j.Node.Graph(j.scope.Space, func(g *authority.Graph) {
			has = slices.ContainsFunc(g.Readers(j.scope.ID), func(reader identity.Chain) bool {
				return !g.HadLevel(reader.Device(), j.scope.ID, authority.Read, it.Heads)
			})
		})
	}
	return has
}

// onlyCuts reports whether a text has no words that its base lacks.
func (j *joiner) onlyCuts(base, later *draft) bool {
	before, errBefore := j.text(base)
	after, errAfter := j.text(later)
	return errBefore == nil && errAfter == nil &&
		!slices.ContainsFunc(confined.Diff(j.ctx, string(before), string(after)), func(e merge.Edit) bool { return e.Text != "" })
}
