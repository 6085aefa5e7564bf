package comments

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/redacted"
	"harborline/internal/content/phrases"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A comment that was written offline may have a name that has been redacted since. Nothing names those words but the text that
// they went from, and that is erased before the comment is settled. So it is kept in memory while the comment is unsaved.

// setting is a document as this device had it.
type setting struct {
	text, path string
	held       []redacted.Held
	erasures   int
	bases      Bases
}

type unsavedSettings struct {
	mu sync.Mutex
	of map[vault.Doc]setting
}

func (u *unsavedSettings) get(doc vault.Doc) (_ setting, known bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	was, known := u.of[doc]
	return was, known
}

func (s *Service) settingOf(ctx context.Context, doc vault.Doc) (setting, error) {
	erasures := s.Node.Eraser.CountFor(doc.Scope.Space, doc.Scope.ID, doc.Resource)
	current, err := s.Vault.Stat(doc.Scope, doc.Resource, item.ID{})
	held, unread := s.notesOf(doc).HoldLatest()
	return setting{s.texts(ctx).of(locate.Document(doc), current.Version), current.Path, held, erasures, nil}, cmp.Or(err, unread)
}

func (s *Service) notesOf(doc vault.Doc) redacted.Notes {
	return redacted.Notes{Vault: s.Vault, Node: s.Node, Doc: doc}
}

// NoteUnsaved keeps the documents on which this device has unsaved remarks as they are now, and lets go of the others.
// It is due at each start, before any peer is called, and with the document after each remark.
func (s *Service) NoteUnsaved(ctx context.Context, remarked ...vault.Doc) {
	s.settings.mu.Lock()
	earlier := s.settings.of
	s.settings.mu.Unlock()
	kept := map[vault.Doc]setting{}
	for _, margin := range s.Node.Writes.UnsavedMargins() {
		doc := vault.Doc{Scope: vault.Scope{Space: margin.Space, ID: margin.Scope}}
		doc.Resource, _ = s.Vault.SubjectOf(doc.Scope, margin.Resource) // With none, there is no setting.
		if was, known := earlier[doc]; known {
			if slices.Contains(remarked, doc) {
				was.bases = s.BasesOf(ctx, doc, was.bases)
			}
			kept[doc] = was
		} else if now, err := s.settingOf(ctx, doc); err == nil {
			now.bases = s.BasesOf(ctx, doc, nil)
			kept[doc] = now
		}
	}
	s.settings.mu.Lock()
	defer s.settings.mu.Unlock()
	s.settings.of = kept
}

// FollowRedaction gives a stand-in to each of this device's withheld remarks on a document that has words which have been redacted, or for which an eraser has left a blank.
// The remark itself is then never sent. A thread whose version has gone is pinned again. It can be repeated after a crash.
func (s *Service) FollowRedaction(ctx context.Context, doc vault.Doc) error {
	was, known := s.settings.get(doc)
	if !known {
		return nil
	} else if err := s.blankWithheld(was.bases.Within(ctx), doc, was); err != nil {
		return err
	}
	s.Life.LogFailure("pinning comments again", s.PinAgain(ctx, doc, was.bases)) // They must follow a move all the same.
	return nil
}

func (s *Service) blankWithheld(ctx context.Context, doc vault.Doc, was setting) error {
	now, err := s.settingOf(ctx, doc)
	if err != nil || now.erasures == 0 {
		return err
	}
	told, _, err := s.notesOf(doc).Words(was.held...)
	if err != nil {
		return err
	}
	var found []Found
	if gone := slices.Concat(told, phrases.Lost(was.text, now.text), phrases.Redacted(was.path, now.path)); len(gone) > 0 && now.erasures > was.erasures {
		if found, _, err = s.Find(ctx, locate.Document(doc), gone.Find); err != nil {
			return err
		}
	}
	for _, r := range found {
		if r.Shown && s.Node.Writes.Withheld(doc.Scope.Space, r.ID) {
			if _, err := s.Blank(ctx, locate.Document(doc), r.ID, r.Blanks); err != nil {
				return err
			}
		}
	}
	return s.dropReplaced(ctx, doc)
}

// Replaced returns the comments on a document that are still stored, though a stand-in is shown for each.
func (s *Service) Replaced(ctx context.Context, at locate.Document) (ids []item.ID, _ error) {
	bounded, cancel := context.WithTimeout(ctx, awaitsync.JoinWait)
	defer cancel()
	remarks, _, err := s.Vault.Margin(bounded, at.Scope, at.Resource)
	if err != nil {
		return nil, err
	}
	shown, err := s.withStandIns(at.Scope, parse(remarks))
	for _, r := range shown {
		if len(r.standIns) > 0 && slices.ContainsFunc(remarks, func(stored vault.Remark) bool { return stored.ID == r.ID }) {
			ids = append(ids, r.ID)
		}
	}
	return ids, err
}

// dropReplaced destroys the withheld remarks for which this device has written a stand-in.
func (s *Service) dropReplaced(ctx context.Context, doc vault.Doc) error {
	remarks, _, err := s.Vault.Margin(ctx, doc.Scope, doc.Resource)
	if err != nil {
		return err
	}
	var gone []item.ID
	for _, r := range parse(remarks) {
		if r.Replaces == nil || r.Author != s.Catalog.Device.ID() || !s.Node.Writes.Withheld(doc.Scope.Space, r.Replaces.ID) || slices.Contains(gone, r.Replaces.ID) {
			continue
		} else if err := s.Node.Writes.Remake(r.Replaces.ID, replicate.Placed{Space: doc.Scope.Space, Resource: doc.Resource, Version: r.ID}); err != nil {
			return err
		}
		gone = append(gone, r.Replaces.ID)
	}
	if len(gone) == 0 {
		return nil
	} else if err := s.Node.Sync(ctx); err != nil {
		return err
	}
	s.Node.Writes.Forget(doc.Scope.Space, gone)
	return nil
}
