package redacting

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/local/home"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/redacted"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/phrases"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A comment can be sent while a redactor is out of touch, and the redactor's peer forgets the words when it stops. The commenter's
// device can tell them, from the text that it had, by the redactor's notes and the blanks in the clean one. The erasure can come first, so it keeps that text in memory.
// It then redacts its own comments. If it may not erase them, the redactor's device does, now that they have stand-ins.
// After any erasure it also gives those comments their passages again.

// commented is when this device first commented on a document on some day.
type commented struct {
	Scope vault.Scope `json:"scope"`
	At    time.Time   `json:"at"`
}

// setting is such a document as this device had it.
type setting struct {
	doc        vault.Doc
	version    item.ID
	text, path string
	held       []redacted.Held
	bases      comments.Bases
	erasures   int
	// redactions is as [Service.redactionsOf] gave it.
	redactions string
}

// commenter has the settings, and the documents that are due for a look. Those that this device has commented on are true.
type commenter struct {
	table home.Table[item.ResourceID, commented]

	mu       sync.Mutex
	settings map[item.ResourceID]setting
	due      map[vault.Doc]bool
	wake     await.Bell
}

// LoadCommented reads the documents that this device has lately commented on. It is due at each start, before any peer is called.
func (s *Service) LoadCommented(h *home.Home) (err error) {
	if s.commenter.table, err = home.LoadTable[item.ResourceID, commented](h, "commented.json"); err != nil {
		return err
	}
	settings := map[item.ResourceID]setting{}
	for resource, c := range s.commenter.table.Get() {
		if now, err := s.settingOf(vault.Doc{Scope: c.Scope, Resource: resource}, nil); err == nil && time.Since(c.At) < watchFor {
			settings[resource] = now
		}
	}
	s.commenter.mu.Lock()
	defer s.commenter.mu.Unlock()
	s.commenter.settings, s.commenter.due, s.commenter.wake = settings, map[vault.Doc]bool{}, await.NewBell()
	return nil
}

func (s *Service) settingOf(doc vault.Doc, bases comments.Bases) (now setting, _ error) {
	now.doc, now.erasures = doc, s.Node.Eraser.CountFor(doc.Scope.Space, doc.Scope.ID, doc.Resource)
	current, err := s.Vault.Stat(doc.Scope, doc.Resource, item.ID{})
	if now.version = current.Version; err == nil && current.Size <= maxCommentedText {
		if now.text, now.path, err = s.wordingOf(doc, current.Version); err == nil {
			now.held, err = s.notesOf(doc).HoldLatest()
			now.bases = s.Comments.BasesOf(s.Life.Ctx, doc, bases)
		}
	}
	if err == nil {
		now.redactions, err = s.redactionsOf(doc)
	}
	return now, err
}

// redactedTopic names the note that has the last version which a device's redaction erased in a document. A writer's own blank, as in a quotation, has no note.
func redactedTopic(doc vault.Doc) string { return "redacted/" + doc.Resource.String() }

// redactionsOf returns something that changes whenever a document is redacted.
func (s *Service) redactionsOf(doc vault.Doc) (string, error) {
	notes, err := s.Vault.Notes(doc.Scope, redactedTopic(doc))
	var all []byte
	for _, n := range notes {
		all = append(all, n.Value...)
	}
	return string(all), err
}

func (c *commenter) handle(e vault.Event, own bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, kept := c.settings[e.Resource]; c.due != nil && (own || kept) {
		doc := vault.Doc{Scope: e.Scope, Resource: e.Resource}
		c.due[doc] = c.due[doc] || own
		c.wake.Ring()
	}
}

// followCommented redacts this device's comments that had not seen a redaction, until ctx ends.
func (s *Service) followCommented(ctx context.Context) {
	for c := &s.commenter; ; {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		}
		c.mu.Lock()
		due := c.due
		c.due = map[vault.Doc]bool{}
		c.mu.Unlock()
		for doc, own := range due {
			s.Life.LogFailure("noting a comment", s.renewSetting(doc, own))
		}
	}
}

// renewSetting keeps a document as it is now, if this device has just commented on it, or the text that it had has been erased.
func (s *Service) renewSetting(doc vault.Doc, said bool) error {
	c := &s.commenter
	c.mu.Lock()
	was, kept := c.settings[doc.Resource]
	c.mu.Unlock()
	fate, _ := s.Node.Eraser.Fate(doc.Scope.Space, doc.Scope.ID, doc.Resource, was.version)
	erased := kept && fate != replicate.Untouched && s.Node.Eraser.CountFor(doc.Scope.Space, doc.Scope.ID, doc.Resource) > was.erasures
	gone := s.Comments.Gone(was.bases)
	if erased {
		own := s.ownRemarks(doc)
		s.Life.Go(func(ctx context.Context) { s.followErasure(ctx, was, own) })
	} else if len(gone) > 0 {
		s.Life.Go(func(ctx context.Context) { s.followErasure(ctx, was, nil) })
	}
	now, err := was, error(nil) // Otherwise its text stays, for an erasure that may follow.
	if now.bases = was.bases.Without(gone); erased || said || s.Node.Eraser.WasErased(doc.Scope.Space, doc.Scope.ID, doc.Resource) {
		now, err = s.settingOf(doc, now.bases)
	} else if len(gone) == 0 {
		return nil
	}
	if c.mu.Lock(); err == nil {
		c.settings[doc.Resource] = now
	} else {
		delete(c.settings, doc.Resource)
	}
	c.mu.Unlock()
	if !said || time.Since(c.table.Get()[doc.Resource].At) < commentedEvery {
		return nil
	}
	return c.table.Edit(func(all map[item.ResourceID]commented) error {
		all[doc.Resource] = commented{doc.Scope, time.Now()}
		newest := slices.SortedFunc(maps.Keys(all), func(a, b item.ResourceID) int { return all[b].At.Compare(all[a].At) })
		c.mu.Lock()
		defer c.mu.Unlock()
		for i, resource := range newest {
			if i >= maxCommented || time.Since(all[resource].At) > watchFor {
				delete(all, resource)
				delete(c.settings, resource)
			}
		}
		return nil
	})
}

// ownRemarks returns those that this device has written on a document.
func (s *Service) ownRemarks(doc vault.Doc) map[item.ID]bool {
	own := map[item.ID]bool{}
	for _, r := range s.Node.Reader.History(doc.Scope.Space, vault.MarginOf(doc.Scope, doc.Resource)) {
		own[r.ID] = r.Author == s.Catalog.Device.ID()
	}
	return own
}

// followErasure waits for the clean text, and for the redactor's own stand-ins. It then redacts some remarks, and pins again those that the eraser had not seen.
func (s *Service) followErasure(ctx context.Context, was setting, own map[item.ID]bool) {
	ctx, cancel := context.WithTimeout(ctx, watchFor)
	defer cancel()
	for pause := commenterWait; pause < lastRetry; pause *= 2 {
		s.Node.AwaitFreshness(ctx, was.doc.Scope.Space, was.doc.Scope.ID, func(r freshness.Report) bool { return r.State.UpToDate() })
		if await.Sleep(ctx, pause) != nil || s.turn.Lock(ctx, struct{}{}) != nil {
			return
		}
		err := s.redactOwn(vault.WatchReads(ctx, s.Vault), was, own)
		if err == nil || isForGood(err) {
			err = s.Comments.PinAgain(ctx, was.doc, was.bases)
		}
		if s.turn.Unlock(struct{}{}); err == nil || isForGood(err) {
			return
		}
		s.Life.LogFailure("redacting comments", err)
	}
}

func (s *Service) redactOwn(ctx context.Context, was setting, own map[item.ID]bool) error {
	if now, err := s.redactionsOf(was.doc); err != nil || now == was.redactions || len(own) == 0 {
		return err
	}
	now, err := s.Vault.Stat(was.doc.Scope, was.doc.Resource, item.ID{})
	if err != nil {
		return err
	}
	gone, _, err := s.notesOf(was.doc).Words(was.held...)
	if err == nil && !now.Deleted {
		var atBlanks phrases.List
		atBlanks, err = s.Settler.Redacted(ctx, was.text, was.path, now)
		gone = append(gone, atBlanks...)
	}
	if err != nil || len(gone) == 0 {
		return err
	}
	ctx = was.bases.Within(ctx)
	found, _, err := s.Comments.Find(ctx, locate.Document(was.doc), gone.Find)
	todo := step{Doc: was.doc}
	for _, r := range found {
		if !own[r.ID] || !r.Shown {
			continue
		} else if !s.Vault.AllMayOpen(was.doc.Scope, r.ID) {
			r.Blanks = comments.Blanks{}
		}
		if r.Blanks.Rewording == nil {
			todo.StandIns = append(todo.StandIns, standIn{r.ID, r.Blanks})
		} else if _, err := s.Comments.Blank(ctx, locate.Document(was.doc), r.ID, r.Blanks); err != nil { // That takes the erased text, which no intent may hold.
			return err
		}
		if refused := s.Vault.MayErase(ctx, was.doc.Scope, vault.MarginOf(was.doc.Scope, was.doc.Resource), []item.ID{r.ID}); refused == nil {
			todo.Remarks = append(todo.Remarks, r.ID)
		} else if !errors.Is(refused, replicate.ErrNotAlone) && !errors.Is(refused, vault.ErrForbidden) {
			err = cmp.Or(err, refused)
		}
	}
	if err != nil || len(todo.StandIns)+len(todo.Remarks) == 0 {
		return err
	}
	return s.newWork().begin(Intent{Steps: []step{todo}})
}

// eraseReplaced erases the comments that have stand-ins, on the documents that this device has lately redacted as an admin.
func (s *Service) eraseReplaced(ctx context.Context) (failed error) {
	var intent Intent
	seen := map[item.ResourceID]bool{}
	for _, w := range s.Watches.Get() {
		for _, resource := range w.Shown {
			doc, held := s.Node.Latest.Document(w.Scope.Space, resource)
			at := locate.Document{Scope: vault.Scope{Space: w.Scope.Space, ID: doc.Scope}, Resource: resource}
			if level, _ := s.Catalog.LevelIn(at.Scope); !held || seen[resource] || level < authority.Admin || doc.Scope == w.Scope.Space.Public() { // An unknown space gives no rights.
				continue
			}
			replaced, err := s.Comments.Replaced(ctx, at)
			if seen[resource] = true; err != nil && !isForGood(err) {
				failed = errors.Join(failed, err)
			} else if len(replaced) > 0 {
				intent.Steps = append(intent.Steps, step{Doc: at.Doc(), Remarks: replaced})
			}
		}
	}
	if len(intent.Steps) == 0 {
		return failed
	}
	return errors.Join(failed, s.newWork().begin(intent))
}
