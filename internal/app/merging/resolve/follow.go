package resolve

import (
	"context"
	"errors"
	"slices"
	"strings"
	"unicode"

	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Follow carries some of the edits and deletions that a move left behind to where the document is now.
// If anyone there could not read them here, or this device may not write there, they stay for review.
// What the chosen edits took out goes there in any case.
func (s Settler) Follow(ctx context.Context, in vault.Scope, resource item.ResourceID, which func(edit vault.Entry) bool) error {
	moved, err := s.Vault.Stat(in, resource, item.ID{})
	if err != nil || len(moved.LeftBehind) == 0 || moved.Action != document.MovedAway {
		return err
	}
	there, found := s.successor(ctx, moved)
	if !found {
		return nil
	}
	widens := s.Widens(in, there.Scope) || s.widensToGuests(in, there)
	var putOff error
	for _, version := range moved.LeftBehind {
		edit, err := s.Vault.Stat(in, resource, version)
		if err != nil || !which(edit) {
			continue
		}
		stays := widens && !edit.Deleted
		if !stays && !s.isInTime(ctx, moved, version) {
			stays, putOff = true, ErrUnsure
		}
		if stays && !edit.Deleted && s.Vault.Standings(in, resource).Of(version).Admitted() {
			if err := s.joiner(ctx, in, resource).carryCutsIfWaiting(edit); err != nil {
				return err
			}
		}
		if stays {
			continue
		}
		if moved, err = s.Vault.Stat(in, resource, item.ID{}); err != nil {
			return err
		} else if _, err := s.joiner(ctx, in, resource).carry(moved, &draft{Entry: edit}, false); err != nil && !errors.Is(err, vault.ErrOutOfReach) {
			return err
		}
	}
	return putOff
}

// carryCutsIfWaiting takes turns with [Settler.declineLeftBehind], or it would blank again what that has just put back.
func (j *joiner) carryCutsIfWaiting(edit vault.Entry) error {
	doc := vault.Doc{Scope: j.scope, Resource: j.resource}
	if err := j.Vault.Reviewing.Lock(j.ctx, doc); err != nil {
		return err
	}
	defer j.Vault.Reviewing.Unlock(doc)
	moved, err := j.Vault.Stat(j.scope, j.resource, item.ID{})
	if err != nil || !slices.Contains(moved.LeftBehind, edit.Version) {
		return err
	}
	return j.carryCuts(moved, &draft{Entry: edit})
}

// carryCuts blanks, where a document is now, what an edit that stays behind has taken out, or asks if its base is gone. That shows its readers no new word.
// A file that cannot be blanked waits for review, as a copy of it would.
func (j *joiner) carryCuts(moved vault.Entry, edit *draft) error {
	there, found := j.successor(j.ctx, moved)
	if !found || !j.mayWrite(j.Device, there.Scope) || there.Scope.ID == there.Scope.Space.Public() {
		return nil
	}
	there, err := j.hideName(moved, there, edit)
	if err == nil && !j.wasWaived(moved, there, edit) {
		there, err = j.askOnce(moved, there, edit)
	}
	if err != nil {
		return err
	}
	owed, base, err := j.cutsOwed(moved, there, edit)
	if err != nil {
		return err
	} else if owed == nil {
		if unread, err := j.owesUnread(moved, there, edit); !unread {
			return err
		}
		return j.holdOnce(there, edit)
	}
	blanked := &draft{Entry: there}
	if done, err := j.blankFrom(base, blanked, owed); err != nil {
		return err
	} else if !done && !blanked.merged {
		if small, err := j.lacksOnlySmallFigure(edit, blanked, owed); small || err != nil {
			return err
		}
		return j.holdOnce(there, edit)
	} else if same, err := j.same(blanked, &draft{Entry: there}); same || err != nil {
		return err
	} else if err := j.hideFromReaders(j.scope, there); err != nil {
		return err
	}
	_, err = j.update(there, blanked)
	return err
}

// lacksOnlySmallFigure reports whether all that an edit has cut from a file is digits, and too few to tell who someone is.
func (j *joiner) lacksOnlySmallFigure(edit, file *draft, cuts merge.Cuts) (bool, error) {
	has, _, errHas := j.wording(file)
	kept, _, errKept := j.wording(edit)
	partly, err := j.anyReadInPart(edit, file)
	if err := errors.Join(errHas, errKept, err); err != nil || partly {
		return false, err
	}
	isGap := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) } // The figures of a row can pass for one word.
	stays, gone := map[string]bool{}, ""
	for piece := range strings.FieldsFuncSeq(kept, isGap) {
		stays[piece] = true
	}
	for piece := range strings.FieldsFuncSeq(strings.Join(wordsAt(has, cuts.Returned(has)), " "), isGap) {
		if strings.ContainsFunc(piece, unicode.IsLetter) || len(gone) > maxSmallFigure {
			return false, nil
		} else if !stays[piece] {
			gone += piece
		}
	}
	return len(gone) <= maxSmallFigure, nil
}

// maxSmallFigure is the length of a year.
const maxSmallFigure = 4

// owesUnread reports whether an edit has changed a moved file in a way that words cannot show. One without words counts only until it is replaced there.
func (j *joiner) owesUnread(moved, there vault.Entry, edit *draft) (bool, error) {
	base, err := j.baseAfterMove(moved, edit.Version)
	if err != nil || base.Deleted || base.merged || j.wasWaived(moved, there, edit) {
		return false, err
	}
	_, known, err := j.wording(edit)
	if err != nil {
		return false, err
	} else if changes, err := j.changesUnread(step{base.Version, edit.Version}, !known); !changes {
		return false, err
	}
	now := &draft{Entry: there}
	if same, err := j.same(edit, now); same || err != nil || known {
		return !same && err == nil, err
	}
	took, err := j.load(j.Vault.TextOf(vault.Doc{Scope: j.scope, Resource: j.resource}, moved.Version))
	if isLost(err) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return j.same(took, now)
}

// heldTopic, with the ID of an edit that a move has left behind, says that the moved file has been held for it.
const heldTopic = "held-for/"

// holdOnce leaves for review a moved file that cannot be given an edit's cuts. A writer's decision then stands, though the edit goes on waiting.
func (j *joiner) holdOnce(there vault.Entry, edit *draft) error {
	topic := heldTopic + edit.Version.String()
	notes, err := j.Vault.Notes(there.Scope, topic)
	if err != nil || there.Deleted || slices.ContainsFunc(notes, func(n vault.Note) bool { return j.Vault.NotedWith(there.Scope, n, authority.Write) }) {
		return err
	} else if err := j.hideFromReaders(j.scope, there); err != nil {
		return err
	} else if err := j.hold(there); err != nil {
		return err
	}
	_, err = j.Vault.SetNote(there.Scope, topic, []byte{1})
	return err
}

// recallCuts undoes [joiner.carryCuts] for an edit that a person has declined, wherever nobody has reworded the blanks since.
func (j *joiner) recallCuts(moved vault.Entry, declined item.ID) error {
	there, found := j.successor(j.ctx, moved)
	edit, err := j.load(declined)
	if err != nil || !found || there.Deleted || !j.mayWrite(j.Device, there.Scope) {
		return nil //nolint:nilerr // An edit that does not open has blanked nothing, and can still be declined.
	}
	if there, err = j.recallName(moved, there, edit); err != nil {
		return err
	}
	now := &draft{Entry: there, standsFor: []item.ID{moved.Version}}
	base, err := j.baseAfterMove(moved, declined)
	if err != nil {
		return err
	}
	cuts, err := j.cuts(edit, base, now)
	if err != nil {
		return err
	}
	blanked, before, err := j.joiner(j.ctx, there.Scope, there.Resource).blanking(base, cuts)
	if blanked == nil {
		return err
	}
	texts, err := j.texts(blanked, before, now)
	if err != nil {
		return unlessUnmergeable(err)
	}
	from := string(texts[0])
	now.setText([]byte(merge.Beside(from, confined.Diff(j.ctx, from, string(texts[2])), confined.Diff(j.ctx, from, string(texts[1])))))
	_, err = j.update(there, now)
	return err
}

// blanking returns the version that only blanked some cuts, and its parent, or nil.
func (j *joiner) blanking(base *draft, cuts merge.Cuts) (blanked, before *draft, _ error) {
	for r := range j.history.NewestFirst() {
		d, err := j.load(r.ID)
		if err != nil || d.Action != document.Accepted || len(r.Parents) != 1 {
			continue
		} else if before, err = j.load(r.Parents[0]); err != nil {
			continue
		}
		again := *before
		if _, err := j.blankFrom(base, &again, cuts); err != nil {
			return nil, nil, err
		} else if same, err := j.same(&again, d); err != nil {
			return nil, nil, err
		} else if same {
			return d, before, nil
		}
	}
	return nil, nil, nil
}

// cutsOwed returns an edit's cuts and its base if a moved document has yet to get some, and otherwise nil. What has been cut there and put back does not count.
func (j *joiner) cutsOwed(moved, there vault.Entry, edit *draft) (merge.Cuts, *draft, error) {
	if there.Locked {
		return nil, nil, vault.ErrNoKey
	} else if j.wasWaived(moved, there, edit) {
		return nil, nil, nil
	}
	current := &draft{Entry: there, standsFor: []item.ID{moved.Version}}
	base, err := j.baseAfterMove(moved, edit.Version)
	if err != nil {
		return nil, nil, err
	}
	cuts, errCuts := j.cuts(edit, base, current)
	now, _, err := j.wording(current)
	if err := errors.Join(errCuts, err); err != nil || cuts.In(now) == 0 {
		return nil, nil, err
	}
	made, err := j.cutsOfAllTime(there)
	if cuts.SpareReturned(now, made); err != nil || cuts.In(now) == 0 {
		return nil, nil, err
	}
	return cuts, base, nil
}

// wasWaived reports whether a move was made by release 0.6.0, which carried no cuts, and the edit's author has since written on the moved text as it was.
func (j *joiner) wasWaived(moved, there vault.Entry, edit *draft) bool {
	notes, err := j.Vault.Notes(j.scope, MoverTopic)
	if err != nil || slices.ContainsFunc(notes, func(n vault.Note) bool { return !n.Time.After(moved.Written) }) {
		return false
	}
	log, _ := j.Vault.Log(there.Scope, there.Resource) // In doubt, the cuts are owed.
	return slices.ContainsFunc(log, func(r vault.Revision) bool {
		return r.Author == edit.Author && r.Action == document.Saved && !r.Locked && r.Written.After(edit.Written)
	})
}

// undoesCutOf reports whether a moved document still has what an edit at its old place took out. In doubt it has.
func (s Settler) undoesCutOf(ctx context.Context, moved, there, edit vault.Entry) bool {
	j, left := s.joiner(ctx, moved.Scope, moved.Resource), &draft{Entry: edit}
	if owed, _, err := j.cutsOwed(moved, there, left); owed != nil || err != nil {
		return true
	}
	base, err := j.baseAfterMove(moved, edit.Version)
	if err != nil {
		return true
	}
	owes, err := j.owesQuestion(&draft{Entry: there, standsFor: []item.ID{moved.Version}}, base, left)
	return owes && !j.wasWaived(moved, there, left) || err != nil
}

// Widens reports whether someone may read to who may not read from. In doubt someone may.
func (s Settler) Widens(from, to vault.Scope) bool {
	wider := true
	if from.Space == to.Space && to.ID != to.Space.Public() {
		_ = s.Node.Graph(to.Space, func(g *authority.Graph) {
			wider = slices.ContainsFunc(g.Readers(to.ID), func(reader identity.Chain) bool {
				return g.DeviceLevel(reader.Device(), from.ID) < authority.Read
			})
		})
	}
	return wider
}

// hidesHistory reports whether someone reads a scope without its earlier versions. In doubt someone does.
func (s Settler) hidesHistory(in vault.Scope) bool {
	hides := true
	_ = s.Node.Graph(in.Space, func(g *authority.Graph) {
		hides = slices.ContainsFunc(g.Readers(in.ID), func(reader identity.Chain) bool { return !g.MayOpen(reader.Device(), in.ID, g.Heads(), true) })
	})
	return hides
}

// widensToGuests reports whether a document has a guest who may not read from. In doubt it has.
func (s Settler) widensToGuests(from vault.Scope, doc vault.Entry) bool {
	return slices.ContainsFunc(s.Vault.Topics(doc.Scope, note.ShareTopic), func(topic string) bool {
		group, invalid := authority.ParseScopeID(topic[len(note.ShareTopic):])
		notes, err := s.Vault.Notes(doc.Scope, topic)
		return err != nil || invalid == nil && slices.ContainsFunc(notes, func(n vault.Note) bool {
			var share note.Share
			return codec.Unmarshal(n.Value, &share) == nil && share.Resource == doc.Resource && s.Widens(from, vault.Scope{Space: doc.Scope.Space, ID: group})
		})
	})
}
