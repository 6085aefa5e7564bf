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
//  5. A rename that has brought an erased text back is held back, until a writer's device has replaced it.
func (s *scope) shareOf(doc replicate.Document) (sh share) {
	shown, err := s.show(doc)
	switch {
	case errors.Is(err, errMargin):
		subject, _ := s.subjectOf(doc.Resource) // the zero resource is not found
		shown, err = s.view(subject)
		return share{history: err == nil && shown.certain() && !shown.ended()} // 3
	case !shown.certain(): // 4
		return share{}
	case err == nil && s.repeatsErased(shown.version): // 5
		return holdBack(doc)
	case err == nil && !shown.ended(): // 2
		if sh.history = true; !shown.setAside {
			sh.current = append(sh.current, shown.item.ID)
		}
	case err == nil: // 1, 3
		sh.history = s.isFolded(shown)
	}
	for _, head := range doc.Heads {
		if slices.Contains(sh.current, head) {
			continue
		}
		ver, err := s.version(doc.Resource, head)
		why, known := seal.Outranked, err == nil
		switch {
		case known && ver.movedAway():
			why = seal.Departure
			sh.withheld = append(sh.withheld, seal.Withhold(head, ver.Successor, seal.Onward))
		case known && ver.Deleted:
			why = seal.Deletion
		case slices.Contains(shown.belated, head):
			why = seal.Belated
		case errors.Is(err, document.ErrInvalid): // Its key opens nothing, and shows that there is nothing to wait for.
			sh.current = append(sh.current, head)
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

// earlierVersions returns a document's history, but for old saves from the middle of a spell of typing.
func (s *scope) earlierVersions(resource item.ResourceID, history []replicate.Revision) (versions []item.ID) {
	if len(history) <= maxListedSaves || s.v.IsMargin(s.Scope, replicate.Document{Heads: []item.ID{history[0].ID}}) {
		for _, r := range history {
			versions = append(versions, r.ID)
		}
		return versions
	}
	log := s.revisions(resource, history)
	for i, spell := range Spells(log) {
		if r := log[i]; !r.Typed || r.SetAside || spell == r.Version || len(log)-i <= maxListedSaves {
			versions = append(versions, r.Version)
		}
	}
	return versions
}
