package resolve

import (
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// The winner of a clash may have words that the loser took out. If it is prose, they are kept from new readers:
//
//  1. A name becomes a [merge.Blank] where their base shows that the loser deleted it.
//  2. The winner asks about all the others, and about its [merge.NewNames]. If the base is gone, those are all its words that the loser lacks.
//  3. Unless every reader can open a version with those words, it is sealed as if nobody had been let in without history.

// holdBack applies that.
func (j *joiner) holdBack(winner, base, loser *draft) error {
	if winner.clearOf == loser.Version || !merge.IsProse(winner.Path) {
		return nil
	}
	content, err := j.text(winner)
	if err != nil || !merge.Mergeable(content) {
		return unlessUnmergeable(err)
	}
	theirs, known, err := j.wording(loser)
	if !known {
		return err
	}
	began, _, errBase := j.wording(base)
	cuts, err := j.cuts(loser, base, winner)
	if err := errors.Join(errBase, err); err != nil {
		return err
	} else if j.hasLostBase(winner, base, loser) {
		cuts.Add(merge.CutsOf(string(content), theirs, false))
	} else if _, err := j.blankInPlace(winner, merge.NamesCutOf(began, theirs), began); err != nil { // 1
		return err
	} else if winner.merged {
		content = winner.text
	}
	words := wordsAt(string(content), cuts.ToAsk(string(content), theirs)) // 2
	if brought, _ := merge.NewNames(began, theirs, string(content)); len(brought) > 0 {
		words = append(words, brought...)
	} else if len(words) == 0 {
		return nil
	}
	shown, _, err := j.wording(&draft{Entry: winner.Entry})
	has := merge.VocabularyOf(shown).Has
	if !slices.ContainsFunc(words, func(word string) bool { return !has(word) }) && j.Vault.AllMayOpen(winner.Scope, winner.Version) {
		winner.asked.known = append(slices.Clip(winner.asked.known), winner.Version)
	} else {
		winner.asked.unshown = true // 3
	}
	winner.asked.words = slices.Compact(slices.Sorted(slices.Values(slices.Concat(winner.asked.words, words))))
	winner.setText(content)
	return err
}

// askedTopic, with the ID of an edit that a move has left behind and whose base is gone, says that the moved text has asked about it.
const askedTopic = "asked-about/"

// owesQuestion reports whether that has yet to happen.
func (j *joiner) owesQuestion(current, base, edit *draft) (bool, error) {
	if current.Deleted || !merge.IsProse(current.Path) || !j.hasLostBase(current, base, edit) {
		return false, nil
	}
	notes, err := j.Vault.Notes(j.scope, askedTopic+edit.Version.String())
	return err == nil && !slices.ContainsFunc(notes, func(n vault.Note) bool { return j.mayWrite(n.Author, current.Scope) }), err
}

// askOnce has a moved text ask about such an edit. A writer's answer then stands, though the edit goes on waiting.
func (j *joiner) askOnce(moved, there vault.Entry, edit *draft) (vault.Entry, error) {
	current := &draft{Entry: there, standsFor: []item.ID{moved.Version}}
	base, err := j.baseAfterMove(moved, edit.Version)
	if err != nil {
		return there, err
	} else if owes, err := j.owesQuestion(current, base, edit); !owes {
		return there, err
	} else if err := j.holdBack(current, base, edit); err != nil {
		return there, err
	}
	if there, err = j.update(there, current); err == nil {
		_, err = j.Vault.SetNote(j.scope, askedTopic+edit.Version.String(), []byte{1})
	}
	return there, err
}

// holdBackForerunners is [joiner.holdBack] for a replacement that has waited for review, here or where it has moved to.
// Its losers are the edits of the old document that it had not seen.
func (j *joiner) holdBackForerunners(accepted *draft) error {
	doc := vault.Doc{Scope: j.scope, Resource: j.resource}
	if log, err := j.Vault.Log(doc.Scope, doc.Resource); err != nil || !lastRevival(log).IsZero() { // A person has decided on it before.
		return err
	}
	for range maxHeirs {
		for _, old := range j.Vault.Forerunners(doc) {
			if err := j.joiner(j.ctx, doc.Scope, old).holdBackReplacement(doc, accepted); err != nil && !isLost(err) {
				return err
			}
		}
		origin, err := j.movedFrom(doc)
		if err != nil && !isLost(err) {
			return err
		}
		from, found := j.Node.Reader.Document(doc.Scope.Space, origin)
		if doc = (vault.Doc{Scope: vault.Scope{Space: doc.Scope.Space, ID: from.Scope}, Resource: origin}); !found {
			break
		}
	}
	return nil
}

// movedFrom returns the document that one was moved from, or zero.
func (j *joiner) movedFrom(doc vault.Doc) (origin item.ResourceID, _ error) {
	log, err := j.Vault.Log(doc.Scope, doc.Resource)
	i := slices.IndexFunc(log, func(r vault.Revision) bool { return r.Action == document.MovedHere })
	if i < 0 {
		return origin, err
	}
	first, err := j.Vault.Stat(doc.Scope, doc.Resource, log[i].Version)
	if err != nil {
		return origin, err
	}
	return j.Vault.Origin(first)
}

func (j *joiner) holdBackReplacement(replacement vault.Doc, accepted *draft) error {
	first, open, err := j.firstReplacement(replacement)
	if !open {
		return err
	}
	own, crossing, err := j.crossingOwnDeletion(first)
	if err != nil {
		return err
	}
	tips := accepted.standsFor
	accepted.standsFor = []item.ID{own}
	defer func() { accepted.standsFor = tips }()
	for _, edit := range crossing {
		if base, err := j.base(accepted.tips(), edit.Version, 0); err != nil {
			return err
		} else if err := j.holdBack(accepted, base, edit); err != nil {
			return err
		}
	}
	return nil
}
