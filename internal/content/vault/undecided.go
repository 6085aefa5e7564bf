package vault

import (
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// When files clash that cannot be merged, the one that keeps the name may have what the other took out.
// So may a merge of prose (asks.go).
// Until a person has decided, its key goes to nobody who was let in without history and lacks it.

// Rivals returns the versions of a document that wait for a person's decision: its heads if it has several, and those that its conflict copies show.
func (v *Vault) Rivals(of Doc) []item.ID {
	s, err := v.scope(of.Scope)
	if err != nil {
		return nil
	}
	doc, _ := v.node.Latest.Document(s.Space, of.Resource) // An unknown one has no heads.
	return s.rivals(doc)
}

func (s *scope) rivals(doc replicate.Document) (rivals []item.ID) {
	if len(doc.Heads) > 1 {
		rivals = slices.Clone(doc.Heads)
	}
	for made, lost := range s.copiesOf(doc.Resource) {
		if shown, err := s.view(made); err == nil && shown.live() && shown.isCopy() {
			rivals = append(rivals, lost)
		}
	}
	return rivals
}

func (s *scope) isUndecided(ver *version) bool {
	return s.v.config.Undecided != nil && s.v.config.Undecided(ver.entry())
}

// awaitsDecision reports whether a document's current file is undecided, and newcomers have neither a head nor that side of the clash.
func (s *scope) awaitsDecision(shown view, given func(item.ID) bool) bool {
	switch {
	case given == nil:
		return false
	case slices.ContainsFunc(shown.Asks, holds) && !given(shown.item.ID) && s.isUndecided(shown.version):
		return true
	case shown.doc.SetAside > 1 && !slices.ContainsFunc(shown.edited, given) && s.isUndecided(shown.version): // A cut may rest on late work.
		return true
	case item.Replaced(shown.item.Nonce) != nil && !slices.ContainsFunc(shown.edited, given) && len(s.rivals(shown.doc)) == 0:
		return s.isUndecided(shown.version) // It may undo a cut in the document that it replaces.
	}
	rivals := without(s.rivals(shown.doc), []item.ID{shown.item.ID})
	if len(rivals) == 0 || slices.ContainsFunc(shown.edited, given) {
		return false
	}
	theirs, _ := s.pastOf(shown.doc.Resource, rivals)
	ours, _ := s.pastOf(shown.doc.Resource, []item.ID{shown.item.ID})
	for id, is := range ours {
		if _, err := s.anyItem(id); is && err == nil && !theirs[id] && given(id) && !s.isDeletion(id) {
			return false
		}
	}
	return s.isUndecided(shown.version)
}

// isDeletion reports whether a version is known to have no text.
func (s *scope) isDeletion(id item.ID) bool {
	ver, err := s.version(item.ResourceID{}, id)
	return err == nil && ver.Deleted
}

// goesOnUndecided reports whether an edit builds on an undecided file. Without a clash it reads nothing.
func (e *edit) goesOnUndecided(w Write) bool {
	if e.base == nil || e.s.public {
		return false
	}
	clashed := len(e.others) > 0 || w.Action == document.Conflicted || e.base.Action == document.Conflicted || len(e.s.copies.all(e.base.item.Resource)) > 0
	return clashed && e.s.hasHorizon() && e.s.isUndecided(e.base)
}

// copyChanged lists for newcomers what this device has decided by ending a conflict copy.
func (s *scope) copyChanged(it *item.Item) {
	if it.Author != s.v.me || len(it.Parents) == 0 {
		return
	}
	s.copies.mu.Lock()
	isCopy := s.copies.made[it.Resource]
	s.copies.mu.Unlock()
	if isCopy && s.hasHorizon() {
		s.later(func(o *owed) { o.topUp = true })
	}
}
