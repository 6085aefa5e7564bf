package resolve

import (
	"context"
	"path"
	"slices"
	"strings"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A passage that is pasted offline misses what colleagues take out of it meanwhile, and no merge brings the two documents together.
// So a device that returns compares what it wrote with the stories that changed while it was away. A document that has such words asks about them.
// A file that is not prose is compared only if it is a new document, as a duplicate is, and only with files of its type.

// missedEdit is what others did to a story while this device was away.
type missedEdit struct {
	story item.ResourceID
	merge.Redaction
	// left is the story's text if a version that this device may have pasted from has been erased.
	left string
}

// askAboutPasted does that for one scope. It can be repeated.
func (s Settler) askAboutPasted(ctx context.Context, away replicate.Absence) error {
	in := vault.Scope{Space: away.Space, ID: away.Scope}
	if !s.mayWrite(s.Device, in) {
		return nil
	}
	byType, asked := map[string][]missedEdit{}, false
	for resource, saves := range away.Written {
		j := s.joiner(ctx, in, resource)
		last, err := j.lastComparedOf(saves)
		var missed []missedEdit
		if last != nil {
			var compared bool
			if missed, compared = byType[typeOf(last.Path)]; !compared {
				missed, err = s.missedEdits(ctx, in, away.News, typeOf(last.Path))
				byType[typeOf(last.Path)] = missed
			}
		}
		if last != nil && err == nil && len(missed) > 0 {
			var asks bool
			asks, err = j.askIfPasted(last, saves[0], missed)
			asked = asked || asks
		}
		if err != nil && !isLost(err) {
			return err
		}
	}
	if asked { // The question must not be overtaken by the save that it is about.
		s.Node.Writes.OweWarning(in.Space)
	}
	return nil
}

// typeOf is a file's extension, or "prose".
func typeOf(name string) string {
	if merge.IsProse(name) {
		return "prose"
	}
	return strings.ToLower(path.Ext(name))
}

// lastComparedOf returns the last of this device's saves of a document, or nil if that is none to compare.
// One that waits for review, since all that it was made from is erased, gets no question: that would repeat its text under a key which newcomers may have.
func (j *joiner) lastComparedOf(saves []item.ID) (*draft, error) {
	first, _ := j.history.Find(saves[0])
	now, err := j.load(item.ID{})
	if err != nil || now.Deleted || !merge.IsProse(now.Path) && (len(first.Parents) > 0 || first.AfterGap) || j.resource == vault.GuestCopyOf(j.scope) || j.outlivesItsPast(now) {
		return nil, err
	} else if now.Author == j.Device && j.history.Includes([]item.ID{now.Version}, saves) {
		saves = []item.ID{now.Version}
	}
	last, err := j.load(saves[len(saves)-1])
	if err != nil || last.Deleted || !last.Shows.IsZero() || !last.Marks.Has(document.Mergeable) {
		return nil, err
	}
	return last, nil
}

// outlivesItsPast reports whether a document's eraser has left no version of it. This device may not have carried that out yet.
func (j *joiner) outlivesItsPast(now *draft) bool {
	return len(now.Heads) == 0 && len(now.LeftBehind) > 0 || j.Node.Eraser.CountFor(j.scope.Space, j.scope.ID, j.resource) > 0 && slices.ContainsFunc(j.Node.Writes.Unsettled(), func(u replicate.Unsettled) bool {
		if u.Resource != j.resource || len(u.Erased) == 0 {
			return false
		}
		_, present := j.splitAtErasure(u)
		return len(present) == 0
	})
}

// missedEdits returns those of one type of file that took words out, or may have.
func (s Settler) missedEdits(ctx context.Context, in vault.Scope, news map[item.ResourceID][]item.ID, fileType string) (missed []missedEdit, _ error) {
	for story, versions := range news {
		edit, err := s.joiner(ctx, in, story).missedEdit(versions, fileType)
		if err != nil && !isLost(err) {
			return nil, err
		} else if err == nil && (!edit.IsEmpty() || edit.left != "") {
			missed = append(missed, edit)
		}
	}
	return missed, nil
}

func (j *joiner) missedEdit(news []item.ID, fileType string) (edit missedEdit, _ error) {
	first, _ := j.history.Find(news[0])
	erased := j.Node.Eraser.CountFor(j.scope.Space, j.scope.ID, j.resource) > 0 && slices.ContainsFunc(news, func(id item.ID) bool {
		r, _ := j.history.Find(id)
		return r.AfterGap || len(r.Parents) == 0
	})
	now, err := j.load(item.ID{})
	if err == nil && now.Deleted { // What was cut before its deletion or its move counts all the same.
		now, err = j.lastText(now.Version)
	}
	if err != nil || len(first.Parents) == 0 && !erased || now.Deleted || now.Partial || typeOf(now.Path) != fileType {
		return edit, err
	}
	after, known, err := j.wording(now)
	if !known {
		return edit, err
	}
	if edit.story = j.resource; erased {
		edit.left = after
	}
	if len(first.Parents) == 0 {
		return edit, nil
	}
	var before string
	had, err := j.load(first.Parents[0])
	if err == nil {
		before, _, err = j.wording(had)
	}
	if edit.Redaction = merge.RedactionOf(before, after); isLost(err) {
		return edit, nil
	}
	return edit, err
}

// askIfPasted reports whether a row of saves has come to ask. The document's own story, and those that it replaces, are left to their merges.
func (j *joiner) askIfPasted(last *draft, first item.ID, missed []missedEdit) (bool, error) {
	text, known, err := j.wording(last)
	if !known {
		return false, err
	}
	var before string
	if began, _ := j.history.Find(first); len(began.Parents) > 0 {
		if parent, err := j.load(began.Parents[0]); err == nil {
			before, _, _ = j.wording(parent) // If that cannot be read, all its words count as new.
		}
	}
	own := append(j.Vault.Forerunners(vault.Doc{Scope: j.scope, Resource: j.resource}), j.resource)
	gain := merge.GainOf(text, before)
	var words []string
	for _, edit := range missed {
		if !slices.Contains(own, edit.story) {
			words = append(words, gain.Undoes(edit.Redaction)...)
			if edit.left != "" {
				words = append(words, slices.DeleteFunc(merge.NamesBeside(text, edit.left), merge.VocabularyOf(before).Has)...)
			}
		}
	}
	if len(words) == 0 {
		return false, nil
	}
	open, _ := j.heldWords(j.ctx, last.Entry)
	words = slices.DeleteFunc(words, func(word string) bool { return slices.Contains(open, word) })
	ask := asked{words: slices.Compact(slices.Sorted(slices.Values(words))), unshown: true}.in([]byte(text))
	if ask == nil {
		return true, nil
	}
	ask.Size = last.Size // The spans are in its wording, which is where they are read from.
	_, err = j.Vault.Amend(j.ctx, j.scope, vault.Write{Resource: j.resource, Parents: []item.ID{last.Version}, Time: last.Time, Action: document.Renamed, Ask: ask})
	return err == nil, err
}
