package redacting

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/redacted"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/phrases"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Work that had not seen a redaction can arrive after it: an edit that was sent while this device was away, or a copy or a move
// that was made offline. Such a text has the words where the clean one has blanks, and that tells them again. For a while this device
//
//  1. clears the story of those edits' words, once they have been merged;
//  2. redacts those copies as it did the story, and the copy of a move once that has been called off.
//
// Two redactions that were made apart each bring back the other's words. Either device then clears both, since that erases what the other would go by.
// It all ends if someone puts the words back knowingly.

// Watches has the documents that this device has lately redacted.
type Watches = home.Table[item.ResourceID, Watch]

// Watch is what is kept of a redaction, to know work that had not seen it.
type Watch struct {
	Scope vault.Scope `json:"scope"`
	// Clean is the version that it wrote, or left as the current one.
	Clean item.ID `json:"clean"`
	// Shown are the documents that its yes covered.
	Shown []item.ResourceID `json:"shown"`
	// ErasedByOthers is how many erasures of other people's the document had.
	ErasedByOthers int       `json:"erased_by_others,omitempty"`
	Until          time.Time `json:"until"`
}

// watch stores one for each clean text that has been written, and for each that needed no blank and only loses earlier versions.
func (w *work) watch(intent Intent) error {
	return w.Watches.Edit(func(all map[item.ResourceID]Watch) error {
		add := func(doc vault.Doc, clean item.ID) {
			all[doc.Resource] = Watch{doc.Scope, clean, intent.Shown, w.erasedByOthers(doc), time.Now().Add(watchFor)}
		}
		for _, each := range intent.Steps {
			if _, watched := all[each.Doc.Resource]; !watched && each.Clean != (item.ID{}) {
				add(each.Doc, each.Clean)
			}
		}
		for _, made := range w.written {
			if made.Resource != (item.ResourceID{}) {
				add(vault.Doc{Scope: made.Scope, Resource: made.Resource}, made.Version)
			}
		}
		return nil
	})
}

// Handle takes one event of the vault. It never waits.
func (s *Service) Handle(e vault.Event) {
	if e.Kind == vault.Erased || e.Kind == vault.Remarked && e.Author == s.Catalog.Device.ID() {
		s.commenter.handle(e, e.Kind == vault.Remarked)
	}
	if watches := s.Watches.Get(); len(watches) == 0 {
		return
	} else if e.Kind == vault.NoteChanged && (e.Topic == "" || copylink.IsTopic(e.Topic) || leftovers.IsTopic(e.Topic)) {
		s.newLinks.Store(true)
		s.Due.Ring()
	} else if e.Kind == vault.Remarked && isShown(watches, e.Resource) {
		s.newRemarks.Store(true)
		s.Due.Ring()
	} else if _, watched := watches[e.Resource]; watched {
		s.Due.Ring()
	}
}

func isShown(watches map[item.ResourceID]Watch, resource item.ResourceID) bool {
	for _, w := range watches {
		if slices.Contains(w.Shown, resource) {
			return true
		}
	}
	return false
}

// Run finishes what was broken off, and then clears late work until ctx ends.
func (s *Service) Run(ctx context.Context) {
	s.Life.Go(s.followCommented)
	s.Resume(ctx)
	judged := map[item.ID]bool{}
	s.newLinks.Store(true)
	s.newRemarks.Store(true)
	for pause := lateLook; ; {
		if len(s.Watches.Get()) > 0 {
			if await.Sleep(ctx, pause) != nil {
				return
			} else if err := s.clearLate(vault.WatchReads(ctx, s.Vault), judged); err != nil {
				s.Life.LogFailure("redacting late work", err)
				s.newLinks.Store(true)
				s.newRemarks.Store(true)
				pause = min(2*pause, lastRetry)
				continue
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-s.Due:
			pause = lateLook
		}
	}
}

// clearLate looks at each watch. judged has the late versions that need no second look.
func (s *Service) clearLate(ctx context.Context, judged map[item.ID]bool) (failed error) {
	if err := s.turn.Lock(ctx, struct{}{}); err != nil {
		return err
	}
	defer s.turn.Unlock(struct{}{})
	links := s.newFamily()
	if s.newLinks.Swap(false) {
		failed = links.readLinks()
	}
	if s.newRemarks.Swap(false) {
		failed = errors.Join(failed, s.eraseReplaced(ctx))
	}
	for resource, w := range s.Watches.Get() {
		story := locate.Document{Scope: w.Scope, Resource: resource}
		if time.Now().After(w.Until) || len(s.Node.Reader.Revisions(w.Scope.Space, resource, w.Clean)) == 0 {
			failed = errors.Join(failed, s.Watches.Delete(resource))
			continue
		}
		late := s.lateEdits(story, w)
		for _, copied := range slices.Concat(links.copiesOf(resource), links.calledOff(resource), s.movedIntoPublic(story)) {
			if !slices.Contains(w.Shown, copied.Resource) && !links.isOfCleanText(copied.Doc(), story, w) {
				late[ancestry.Of(&s.Node.Reader, copied.Scope.Space, copied.Resource).Oldest()] = copied.Doc()
			}
		}
		maps.DeleteFunc(late, func(id item.ID, _ vault.Doc) bool { return judged[id] || id == item.ID{} })
		if len(late) == 0 {
			continue
		} else if err := links.clearLateOf(ctx, story, w, late); err != nil && !isForGood(err) {
			failed = errors.Join(failed, err)
			continue
		}
		for id := range late {
			judged[id] = true
		}
	}
	return failed
}

// movedIntoPublic returns the public documents that a story has moved to. No link leads there, since that scope has no notes.
func (s *Service) movedIntoPublic(story locate.Document) (public []locate.Document) {
	for _, doc := range s.Vault.Trail(story.Doc()).Docs[1:] {
		if doc.Scope.ID == doc.Scope.Space.Public() {
			public = append(public, locate.Document(doc))
		}
	}
	return public
}

// erasedByOthers counts the erasures in a document that other people have made.
func (s *Service) erasedByOthers(doc vault.Doc) int {
	count := s.Node.Eraser.CountFor(doc.Scope.Space, doc.Scope.ID, doc.Resource)
	for _, own := range s.Node.Eraser.Erasures(doc.Scope.Space) {
		if own.Resource == doc.Resource {
			count--
		}
	}
	return count
}

// lateEdits returns the versions that were made from an erased one beside the clean version, once the story is one text again or has been deleted.
func (s *Service) lateEdits(story locate.Document, w Watch) map[item.ID]vault.Doc {
	late := map[item.ID]vault.Doc{}
	doc, _ := s.Node.Latest.Document(story.Scope.Space, story.Resource)
	if len(doc.Unseen) == 0 && s.erasedByOthers(story.Doc()) <= w.ErasedByOthers {
		return late
	} else if unmerged := len(doc.Heads) != 1 || len(s.Vault.Crossed(story.Scope, story.Resource)) > 0; unmerged && !s.isDeleted(story) {
		return late
	}
	history := ancestry.Of(&s.Node.Reader, story.Scope.Space, story.Resource)
	for r := range history.NewestFirst() {
		if own, clean := []item.ID{r.ID}, []item.ID{w.Clean}; r.AfterGap && !history.Includes(own, clean) && !history.Includes(clean, own) {
			late[r.ID] = story.Doc()
		}
	}
	return late
}

// isDeleted reports whether a story has ended by a deletion, so that no merge of its heads is to come.
func (s *Service) isDeleted(story locate.Document) bool {
	now, err := s.Vault.Stat(story.Scope, story.Resource, item.ID{})
	return err == nil && now.Deleted && now.Action != document.MovedAway
}

// clearLateOf reads the words off some late versions, and clears them. Only a copy of a text that is known to have had them is
// searched for a name whose sentence has been reworded, and that is never held against the story itself.
func (f *family) clearLateOf(ctx context.Context, story locate.Document, w Watch, late map[item.ID]vault.Doc) error {
	text, path, err := f.wordingOf(story.Doc(), w.Clean)
	var gone, reworded, theirs phrases.List
	for id, doc := range late {
		had, called, unread := f.wordingOf(doc, id)
		if doc == story.Doc() && f.erasedByOthers(story.Doc()) > w.ErasedByOthers {
			theirs = append(theirs, append(phrases.Redacted(text, had), phrases.Redacted(path, called)...).NotIn(had, called)...)
		} else if f.isOfErasedText(doc, story, w) {
			reworded = append(reworded, phrases.Lost(had, text)...)
		}
		told, said, untold := f.toldOf(story, w, doc, id)
		if !said {
			told = append(phrases.Redacted(had, text), phrases.Redacted(called, path)...)
		}
		gone, err = append(gone, told...), cmp.Or(err, unread, untold)
	}
	if err != nil {
		return err
	}
	c := covered{story: story, shown: w.Shown, clean: map[item.ID]bool{w.Clean: true}}
	if len(theirs) == 0 {
		c.after = w.Clean
	}
	if err := f.clearUnaware(ctx, c, append(gone.NotIn(text, path), theirs...)); err != nil {
		return err
	}
	if c.copiesOnly = true; len(reworded) > 0 {
		err = f.clearUnaware(ctx, c, reworded)
	}
	return cmp.Or(err, f.eraseRepeats(story, w))
}

// toldOf returns the words that a late edit has, if a device that held its base has said. What stands in a blank's place may be the editor's own.
func (s *Service) toldOf(story locate.Document, w Watch, doc vault.Doc, late item.ID) (_ phrases.List, said bool, _ error) {
	if doc != story.Doc() {
		return nil, false, nil
	}
	var edits []redacted.Held
	history := ancestry.Of(&s.Node.Reader, doc.Scope.Space, doc.Resource)
	for r := range history.NewestFirst() {
		if own := []item.ID{r.ID}; !history.Includes(own, []item.ID{late}) || history.Includes(own, []item.ID{w.Clean}) {
			continue
		} else if held, err := s.notesOf(doc).Hold(r.ID); err == nil {
			edits = append(edits, held)
		} else if !isForGood(err) {
			return nil, false, err
		}
		if r.ID == late || len(edits) == redacted.MaxVersions {
			break
		}
	}
	return s.notesOf(doc).Words(edits...)
}

func (s *Service) clearUnaware(ctx context.Context, c covered, gone phrases.List) error {
	if len(gone) == 0 {
		return nil
	}
	found, err := s.survey(ctx, c.story, words{gone})
	if err != nil {
		return err
	}
	intent, _, err := found.unaware(c)
	if err != nil || len(intent.Steps) == 0 {
		return err
	}
	return s.newWork().begin(intent)
}

// isOfCleanText reports whether a copy was made from the clean text, or from a version that builds on that.
func (f *family) isOfCleanText(copied vault.Doc, story locate.Document, w Watch) bool {
	source, known := f.sources[copied.Resource]
	return known && ancestry.Of(&f.Node.Reader, story.Scope.Space, story.Resource).Includes([]item.ID{source}, []item.ID{w.Clean})
}

// isOfErasedText reports whether a copy was made from a version that came before the clean text, and has been erased.
func (f *family) isOfErasedText(copied vault.Doc, story locate.Document, w Watch) bool {
	fate, ancestor := f.Node.Eraser.Fate(story.Scope.Space, story.Scope.ID, story.Resource, f.sources[copied.Resource])
	return copied != story.Doc() && fate == replicate.Erased &&
		(ancestor == item.ID{} || !ancestry.Of(&f.Node.Reader, story.Scope.Space, story.Resource).Includes([]item.ID{ancestor}, []item.ID{w.Clean}))
}

// eraseRepeats erases the text of a move that has been called off, if it is only the erased one again. That takes no words.
func (f *family) eraseRepeats(story locate.Document, w Watch) error {
	var intent Intent
	for _, to := range f.moved[story.Resource] {
		if slices.Contains(w.Shown, to.Resource) || !f.isOfErasedText(to.Doc(), story, w) {
			continue
		}
		log, err := f.Vault.Log(to.Scope, to.Resource)
		if err != nil && !isForGood(err) {
			return err
		} else if level, _ := f.Catalog.LevelIn(to.Scope); level == authority.Admin && len(log) > 1 && log[0].Version == to.made && // An unknown space gives no rights.
			!slices.ContainsFunc(log[1:], func(r vault.Revision) bool { return !r.Deleted }) {
			intent.Steps = append(intent.Steps, step{Doc: to.Doc(), Versions: []item.ID{to.made}})
		}
	}
	if len(intent.Steps) == 0 {
		return nil
	}
	return f.newWork().begin(intent)
}

// wordingOf returns a version's path, and its content if that is text.
func (s *Service) wordingOf(doc vault.Doc, version item.ID) (text, path string, _ error) {
	entry, err := s.Vault.Stat(doc.Scope, doc.Resource, version)
	if err != nil || entry.Deleted || entry.Size > merge.MaxText {
		return "", entry.Path, err
	}
	stored, err := s.bytesOf(doc, version)
	return string(stored), entry.Path, err
}
