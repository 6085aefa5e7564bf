package vault

import (
	"slices"

	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// withheldHeads are the heads of one document that do not open, and that an inventory withholds.
type withheldHeads struct {
	heads []item.ID
	// deletions and belated are some of those, by their reasons.
	deletions, belated []item.ID
	// departed is set if one ended the document for good, and unexplained if one may have.
	departed, unexplained bool
	// overruled is set if one is an edit that any other wins over.
	overruled bool
	// leads is set if one is an edit that lost to a version which is no longer ahead of it.
	leads bool
}

func (h *withheldHeads) add(head item.ID, why seal.Reason, afterAnEdit bool) {
	h.heads = append(h.heads, head)
	switch why {
	case seal.Unexplained:
		h.unexplained = true
	case seal.Outranked:
		h.leads = h.leads || !afterAnEdit
	case seal.Overruled:
		h.overruled = true
	case seal.Deletion:
		h.deletions = append(h.deletions, head)
	case seal.Belated:
		h.belated = append(h.belated, head)
	default:
		h.departed = true
	}
}

// showBeside finishes show for a document with such heads. It shows what a reader with every key would,
// or nothing if that is withheld. Where it cannot tell, the document waits for another listing.
func (s *scope) showBeside(shown view, hidden withheldHeads) (view, error) {
	unmentioned := func(head item.ID) bool {
		_, withheld := s.whyWithheld(head)
		return !withheld
	}
	switch ended := shown.version != nil && shown.rank() >= final; { // No edit wins over that.
	case hidden.departed:
		return view{doc: shown.doc}, ErrWithheld
	case hidden.unexplained && len(shown.edited) == 0 && !shown.locked && shown.unread == nil: // Someone holds it back, whatever others say of its heads.
		return view{doc: shown.doc}, ErrWithheld
	case !ended && (hidden.leads || hidden.unexplained && slices.ContainsFunc(shown.edited, unmentioned)) || (shown.locked || hidden.overruled && shown.version == nil) && len(shown.edited) == 0:
		return view{doc: shown.doc, locked: true}, ErrNoKey
	case len(hidden.belated) == len(shown.doc.Heads): // What replaced their text has been erased.
		return view{doc: shown.doc, locked: true}, ErrNoKey
	case shown.version == nil && shown.unread != nil:
		return shown, shown.unread
	case shown.version == nil || hidden.unexplained:
		return view{doc: shown.doc}, ErrWithheld
	}
	shown.withheld = hidden.heads
	return shown, nil
}
