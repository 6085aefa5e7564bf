package settle

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"unicode"

	"harborline/internal/app/ancestry"
	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// An edit that crosses a deletion brings the document back. If the text was changed before the deletion:
//
//  1. The two are merged, if all of both merges.
//  2. Otherwise the edit is current, with those of the other's changes that clash with nothing, and the deleted text is a conflict copy.
//     But if only the edit has words that the other took out, the deleted text is current and the edit a conflict copy.
//     If each has, either may be the one with a name. The sentences that have those words are then left out, and both are conflict copies.
//  3. If the deleted text's side removed the version that both were made from, that text is current and the edit a conflict copy.
//  4. A reader who has come since the deletion is shown no word that the deleted text added. If there are such, the edit is current
//     without its sentences that have words which the other took out, or under rule 3 lacks. If that leaves any out, it is a conflict copy too.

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

// takeDeleted applies the rules to what some edits came to, and returns what is to become a conflict copy.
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
			lost, err := j.takeUnseen(joined, edits, base, deleted, j.hasNewReaders(deletion.Version))
			if err != nil {
				return nil, err
			}
			if lost&deletedText != 0 {
				losers = append(losers, deleted)
			}
			if lost&editedText != 0 {
				outdated, err := j.distinct(edits, base)
				if err != nil {
					return nil, err
				}
				losers = append(losers, outdated...)
			}
		}
	}
	return losers, nil
}

// sides says which texts become conflict copies.
type sides uint8

const (
	neither     sides = 0
	deletedText sides = 1
	editedText  sides = 2
)

// takeUnseen applies the rules to one deleted text.
func (j *joiner) takeUnseen(joined *draft, edits []item.ID, base, deleted *draft, newReaders bool) (sides, error) {
	_, removed := j.lostBase(edits, []item.ID{deleted.Version})
	switch removed = removed && base.Deleted; {
	case removed && newReaders:
		return j.takeCuts(joined, joined, deleted)
	case removed: // 3
		if same, err := j.same(joined, deleted); same || err != nil {
			return neither, err
		}
		joined.adopt(deleted)
		return editedText, nil
	case newReaders && !j.onlyCuts(base, deleted):
		return j.takeCuts(joined, base, deleted)
	}
	return j.takeOrKeepBoth(joined, base, deleted)
}

// takeOrKeepBoth is rules 1 and 2.
func (j *joiner) takeOrKeepBoth(joined, base, deleted *draft) (sides, error) {
	if clean, err := j.takeContent(joined, base, deleted, false); clean || err != nil {
		return neither, err
	}
	texts, err := j.mergeableTexts(base, deleted, joined)
	if err != nil {
		return deletedText, unlessUnmergeable(err)
	}
	undoesCut := j.keepsCutWords(texts[0], texts[1], texts[2])
	if undoesCut && !j.keepsCutWords(texts[0], texts[2], texts[1]) {
		joined.merged, joined.text, joined.Size = true, texts[1], deleted.Size
		return editedText, j.ctx.Err()
	}
	if _, err := j.takeContent(joined, base, deleted, true); err != nil || !undoesCut {
		return deletedText, cmp.Or(err, j.ctx.Err())
	}
	lost, err := j.takeCuts(joined, base, deleted)
	return lost | deletedText, err
}

// takeCuts leaves out the sentences that have words which the deleted text took out of base.
func (j *joiner) takeCuts(joined, base, deleted *draft) (sides, error) {
	texts, err := j.mergeableTexts(base, deleted, joined)
	if err != nil {
		return neither, unlessUnmergeable(err)
	}
	rest, err := confined.Without(j.ctx, joined.Path, texts[0], texts[1], texts[2])
	if err != nil || bytes.Equal(rest, texts[2]) {
		return neither, err
	}
	joined.merged, joined.text, joined.Size = true, rest, int64(len(rest))
	return editedText, nil
}

// keepsCutWords reports whether a text may have a word that cutter took out of base.
func (j *joiner) keepsCutWords(base, cutter, text []byte) bool {
	return slices.ContainsFunc(confined.Diff(j.ctx, string(base), string(cutter)), func(e merge.Edit) bool {
		cut := bytes.FieldsFunc(base[e.Start:e.End], func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
		return slices.ContainsFunc(cut, func(word []byte) bool { return bytes.Contains(text, word) })
	})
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

// hasNewReaders reports whether a device reads the scope, or a guest the document, that did not when a version was written. In doubt one does.
func (j *joiner) hasNewReaders(version item.ID) bool {
	has := true
	var shares []authority.RecordID
	unread := j.Vault.WithEveryRead(func() { shares = j.shares() })
	if it, err := j.Node.Latest.Item(j.scope.Space, version); err == nil && unread == nil {
		_ = j.Node.Graph(j.scope.Space, func(g *authority.Graph) {
			has = slices.ContainsFunc(shares, func(group authority.RecordID) bool { return !g.Covers(it.Heads, group) }) || slices.ContainsFunc(g.Readers(j.scope.ID), func(reader identity.Chain) bool {
				return !g.HadLevel(reader.Device(), j.scope.ID, authority.Read, it.Heads)
			})
		})
	}
	return has
}

// shares returns the groups that any note says were made for a guest of the document.
func (j *joiner) shares() (groups []authority.RecordID) {
	for _, topic := range j.Vault.Topics(j.scope, note.ShareTopic) {
		group, err := authority.ParseScopeID(topic[len(note.ShareTopic):])
		notes, _ := j.Vault.Notes(j.scope, topic) // The caller hears of a failed read.
		for _, n := range notes {
			if terms := (note.Share{}); err == nil && codec.Unmarshal(n.Value, &terms) == nil && terms.Resource == j.resource {
				groups = append(groups, authority.RecordID(group))
			}
		}
	}
	return groups
}

// onlyCuts reports whether a text has no words that its base lacks.
func (j *joiner) onlyCuts(base, later *draft) bool {
	before, errBefore := j.text(base)
	after, errAfter := j.text(later)
	return errBefore == nil && errAfter == nil &&
		!slices.ContainsFunc(confined.Diff(j.ctx, string(before), string(after)), func(e merge.Edit) bool { return e.Text != "" })
}
