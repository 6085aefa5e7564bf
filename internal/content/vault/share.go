package vault

import (
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Who may open a version is decided in two places. The records say who may have its epoch, by
// authority.MayOpen. Every other reader gets what shareOf says, through an inventory.

// share is what a reader gets of one document, if it has none of the document's epochs.
type share struct {
	// current are the versions that every reader opens, and withheld says why the other heads are not among them.
	current  []item.ID
	withheld []seal.Listing
	// history is set if a reader with history opens its other versions too.
	history bool
}

// shareOf follows these rules:
//
//  1. Of a document that is deleted or moved away, nobody gets anything.
//  2. Of any other, everyone gets the current version. Readers with history get the rest, such as edits that lost.
//  3. A document that was folded into another is that one's history, and so are the remarks on a document.
//  4. If this device cannot tell what is current, it gives nothing and withholds nothing. It is asked again.
//  5. Work that has crossed an erasure is held back, until a writer's device has settled it.
//  6. Whoever has a head keeps it, in place of a concurrent file that may have what it took out. given, if set, says which they have.
//  7. A file whose clash nobody has decided goes only to readers with history.
func (s *scope) shareOf(doc replicate.Document, given func(item.ID) bool) (sh share) {
	shown, err := s.showOwn(doc)
	switch {
	case errors.Is(err, errMargin):
		subject, _ := s.subjectOf(doc.Resource) // the zero resource is not found
		shown, err = s.view(subject)
		return share{history: err == nil && shown.certain() && !shown.ended()} // 3
	case !shown.certain(): // 4
		return share{}
	case len(shown.crossed) > 0 && len(shown.crossed) == len(doc.Heads): // 5
		return holdBack(doc)
	case err == nil && shown.live() && s.awaitsDecision(shown, given): // 7
		return share{withheld: holdBack(doc).withheld, history: true}
	case err == nil && !shown.ended(): // 2
		if sh.history = true; !shown.setAside {
			sh.current = append(sh.current, s.forNewcomers(shown, given)) // 6
		}
	case err == nil: // 1, 3
		sh.history = s.isFolded(shown)
	}
	for i, head := range doc.Heads {
		if slices.Contains(sh.current, head) {
			continue
		}
		ver, err := s.version(doc.Resource, head)
		why, known := seal.Outranked, err == nil
		switch {
		case known && ver.movedAway():
			why = seal.Departure
			sh.withheld = append(sh.withheld, seal.Withhold(head, ver.Successor, seal.Onward))
		case known && ver.rank() == final:
			why = seal.FinalDeletion
		case known && ver.Deleted:
			why = seal.Deletion
		case slices.Contains(shown.belated, head):
			why = seal.Belated
		case errors.Is(err, document.ErrInvalid): // Its key opens nothing, and shows that there is nothing to wait for.
			sh.current = append(sh.current, head)
		case known && shown.version == nil: // No version is known to win over it.
			why = seal.Unexplained
		case known && len(sh.current) > 0 && slices.Contains(doc.Heads[i:], sh.current[0]):
			why = seal.Overruled
		case !known:
			if why, known = s.whyWithheld(head); why == seal.Departure {
				sh.withheld = append(sh.withheld, s.onwardOf(head)...)
			}
		}
		if known {
			sh.withheld = append(sh.withheld, seal.Withhold(head, doc.Resource, why))
		}
	}
	return sh
}

func (s *scope) forNewcomers(w view, given func(item.ID) bool) item.ID {
	if rivals := without(without(w.edited, w.belated), w.crossed); given != nil && len(rivals) > 1 && w.Marks.Has(document.Mergeable) && !given(w.item.ID) {
		if i := slices.IndexFunc(rivals, given); i >= 0 {
			if harm, err := s.harm(w.doc, w.item.ID, rivals, false); harm != Harmless || err != nil || s.isUndecided(w.version) {
				return rivals[i]
			}
		}
	}
	return w.item.ID
}

// earlierVersions returns a document's history, but for old saves from the middle of a spell of typing.
func (s *scope) earlierVersions(resource item.ResourceID, history []replicate.Revision) (versions []item.ID) {
	if len(history) <= maxListedSaves || s.v.IsMargin(s.Scope, replicate.Document{Heads: []item.ID{history[0].ID}}) {
		for _, r := range history {
			versions = append(versions, r.ID)
		}
		return versions
	}
	log := s.standings(resource).startingWith(history).revisions(history)
	for i, spell := range Spells(log) {
		if r := log[i]; i == 0 || !r.Typed || r.Standing.SetAside() || spell == r.Version || len(log)-i <= maxListedSaves {
			versions = append(versions, r.Version)
		}
	}
	return versions
}
