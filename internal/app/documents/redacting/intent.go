package redacting

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/documents/erasing"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/home"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/redacted"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Table has the redactions that have been agreed to and are not finished, each under a random name.
type Table = home.Table[string, Intent]

// Intent is all that one yes has ordered. It has IDs and places, and never a word.
type Intent struct {
	Steps []step `json:"steps"`
	// Shown are all the documents that were looked at.
	Shown []item.ResourceID `json:"shown"`
}

// step is what is done to one document.
type step struct {
	Doc       vault.Doc  `json:"doc"`
	Blankings []blanking `json:"blankings,omitempty"`
	StandIns  []standIn  `json:"stand_ins,omitempty"`
	// Places say where the versions that go have the words, to the devices that still hold those.
	Places []redacted.Box `json:"places,omitempty"`
	// Clean is the story's current version, if that lacks the words.
	Clean item.ID `json:"clean,omitzero"`
	// Kept are last texts that go, and get a document of their own for review.
	Kept []blanking `json:"kept,omitempty"`
	// Versions and Remarks are erased, or with Whole all of it.
	Versions []item.ID `json:"versions,omitempty"`
	Remarks  []item.ID `json:"remarks,omitempty"`
	Whole    bool      `json:"whole,omitempty"`
	// Follows is the team's document, for a guest's copy.
	Follows vault.Doc `json:"follows,omitzero"`
	// Public is set for a public copy, and Unname if its name goes. Recall is its original, if it is left to an admin.
	Public bool      `json:"public,omitempty"`
	Unname bool      `json:"unname,omitempty"`
	Recall vault.Doc `json:"recall,omitzero"`
}

func (s step) isEmpty() bool {
	return len(s.Blankings)+len(s.Versions)+len(s.Remarks) == 0 && !s.Whole && !s.Unname && s.Follows == vault.Doc{} && s.Recall == vault.Doc{}
}

// blanking writes a version's successor, with blanks at some places.
type blanking struct {
	Base  item.ID      `json:"base"`
	Text  []merge.Span `json:"text,omitempty"`
	Title []merge.Span `json:"title,omitempty"`
	// Number sets the title apart from another document's.
	Number int `json:"number,omitempty"`
	// Answers are the merges whose questions that ends.
	Answers []item.ID `json:"answers,omitempty"`
}

type standIn struct {
	Remark item.ID         `json:"remark"`
	Blanks comments.Blanks `json:"blanks,omitzero"`
}

// work carries out an intent. Each part looks at what is stored, so all of it can be repeated.
type work struct {
	*Service
	ctx   context.Context
	batch erasing.Batch
	// written are the clean versions, the stand-ins and the notes of places.
	written []vault.Entry
	// begun counts its intents.
	begun int
}

func (s *Service) newWork() *work {
	ctx := vault.WatchRequest(s.Life.Ctx, s.Vault) // It goes on if the caller gives up.
	return &work{Service: s, ctx: ctx, batch: s.Erasing.NewBatch(ctx)}
}

// isForGood reports whether a step will never succeed.
func isForGood(err error) bool {
	return slices.ContainsFunc([]error{vault.ErrForbidden, vault.ErrNotFound, vault.ErrMoved, document.ErrInvalid, replicate.ErrNotAlone, replicate.ErrErased},
		func(final error) bool { return errors.Is(err, final) }) && !vault.Unknown(err)
}

// begin stores an intent, and carries it out.
func (w *work) begin(intent Intent) error {
	name := rand.Text()
	w.begun++
	if err := w.Node.Sync(w.ctx); err != nil { // The intent must name nothing that a crash could lose.
		return err
	} else if err := w.Table.Put(name, intent); err != nil {
		return err
	}
	err := w.finish(name, intent)
	if _, owed := w.Table.Lookup(name); owed {
		w.Life.Go(w.Resume)
		return schema.Errorf(schema.CodeInDoubt, "the redaction is not finished: %s", apitypes.Error(err).Message).
			WithHint("the peer goes on trying, also after a restart; a dry run shows what is left")
	} else if err != nil {
		return apitypes.Partly("some of it was redacted", err)
	}
	return nil
}

// finish carries out a stored intent, and forgets it unless a part can be tried again. A part that fails for good stops only its own document.
func (w *work) finish(name string, intent Intent) error {
	var passing, final error
	failed := map[vault.Doc]bool{}
	each := func(do func(step) error) {
		for _, s := range intent.Steps {
			if failed[s.Doc] || passing != nil {
				continue
			} else if err := do(s); isForGood(err) {
				failed[s.Doc], final = true, cmp.Or(final, err)
			} else {
				passing = err
			}
		}
	}
	each(w.withdraw) // The public comes first, since it is the most readers.
	each(w.tell)
	each(w.write)
	if passing == nil {
		w.noteRedacted(intent)
		passing = w.watch(intent)
	}
	w.awaitSaved()
	each(w.erase)
	each(w.follow)
	if passing = cmp.Or(passing, vault.Overlooked(w.ctx)); passing == nil {
		passing = w.Node.Sync(w.ctx)
	}
	if passing != nil {
		return passing
	}
	return cmp.Or(w.Table.Delete(name), final)
}

// noteRedacted tells commenters' devices which blanks are a redaction's. The words must go even if that fails.
func (w *work) noteRedacted(intent Intent) {
	for _, s := range intent.Steps {
		if len(s.Versions) > 0 && s.Doc.Scope.ID != s.Doc.Scope.Space.Public() {
			_, err := w.Vault.SetNote(s.Doc.Scope, redactedTopic(s.Doc), s.Versions[len(s.Versions)-1][:])
			w.Life.LogFailure("noting a redaction", err)
		}
	}
}

func (w *work) withdraw(s step) error {
	if s.Recall != (vault.Doc{}) {
		return w.Publishing.Publications().Recall(s.Recall)
	} else if s.Public {
		return w.batch.Public(s.Doc, s.Versions, s.Unname)
	}
	return nil
}

func (w *work) write(s step) error {
	for _, b := range s.Blankings {
		if err := w.blank(s.Doc, b); err != nil {
			return err
		}
	}
	for _, b := range s.Kept {
		if err := w.keep(s.Doc, b); err != nil {
			return err
		}
	}
	for _, r := range s.StandIns {
		id, err := w.Comments.Blank(w.ctx, locate.Document(s.Doc), r.Remark, r.Blanks)
		if err != nil {
			return err
		} else if id != (item.ID{}) {
			w.written = append(w.written, vault.Entry{Scope: s.Doc.Scope, Version: id})
		}
	}
	return nil
}

// blanked returns a version's text and path with some blanks. It reports false if the version has been erased.
func (w *work) blanked(doc vault.Doc, b blanking) (text, path string, there bool, _ error) {
	if len(w.Node.Reader.Revisions(doc.Scope.Space, doc.Resource, b.Base)) == 0 {
		return "", "", false, nil
	}
	base, err := w.Vault.Stat(doc.Scope, doc.Resource, b.Base)
	if err != nil {
		return "", "", false, err
	}
	stored, err := w.bytesOf(doc, b.Base)
	if err != nil {
		return "", "", false, err
	}
	return merge.Blanked(string(stored), b.Text), titleWith(base.Path, b.Title, b.Number), true, nil
}

// keep leaves a text for review, unless it is there or its base has been erased.
func (w *work) keep(doc vault.Doc, b blanking) error {
	text, path, there, err := w.blanked(doc, b)
	if !there {
		return err
	}
	seed := sha256.Sum256(append([]byte("harborline redacted text"), b.Base[:]...))
	kept := w.Node.Reader.History(doc.Scope.Space, item.AnchorOf(doc.Scope.Space, doc.Scope.ID).Resource(seed))
	for _, r := range kept {
		if made, err := w.Vault.Stat(doc.Scope, item.ResourceID{}, r.ID); err != nil || !made.Deleted {
			return err
		}
	}
	path = vault.ConflictName(vault.BeforeConflict(path), hex.EncodeToString(seed[:4]))
	made, err := w.Vault.PutForReview(w.ctx, doc.Scope, vault.Write{New: true, Seed: seed, Path: path, Action: document.Conflicted}, strings.NewReader(text))
	if err == nil {
		w.written = append(w.written, vault.Entry{Scope: doc.Scope, Version: made.Version})
	}
	return err
}

// blank writes the clean version, unless it is there or its base has been erased.
func (w *work) blank(doc vault.Doc, b blanking) error {
	text, path, there, err := w.blanked(doc, b)
	if !there {
		return err
	}
	for _, r := range w.Node.Reader.History(doc.Scope.Space, doc.Resource) {
		if r.Author != w.Catalog.Device.ID() || !slices.Equal(r.Parents, []item.ID{b.Base}) {
			continue
		} else if made, err := w.Vault.Stat(doc.Scope, doc.Resource, r.ID); err != nil {
			return err
		} else if made.Deleted || made.Path != path || len(made.Edits) > 0 {
			continue
		} else if has, err := w.bytesOf(doc, r.ID); err != nil {
			return err
		} else if bytes.Equal(has, []byte(text)) {
			w.written = append(w.written, made)
			return nil
		}
	}
	made, err := w.Vault.Put(w.ctx, doc.Scope, vault.Write{Resource: doc.Resource, Parents: []item.ID{b.Base}, Path: path, Answers: b.Answers, Again: true}, strings.NewReader(text))
	if err == nil {
		w.written = append(w.written, made)
	}
	return err
}

// awaitSaved keeps the erasures from overtaking the clean texts, where the hosts are in reach.
func (w *work) awaitSaved() {
	ctx, cancel := context.WithTimeout(w.ctx, saveWait)
	defer cancel()
	for _, made := range w.written {
		if w.inTouch(made.Scope) && !moves.IsAlone(w.Node, w.Catalog.Device.ID(), made.Scope) {
			_, _ = w.Node.Writes.Await(ctx, made.Scope.Space, made.Version, replicate.Saved) // The words must go from this device in any case.
		}
	}
}

func (s *Service) inTouch(in vault.Scope) bool {
	return s.Node.Freshness(in.Space, in.ID).State.UpToDate()
}

func (w *work) erase(s step) error {
	at := locate.Document(s.Doc)
	switch {
	case s.Public:
		return nil
	case s.Whole:
		return w.batch.Document(at)
	}
	if err := w.batch.Remarks(at, s.Remarks); err != nil || s.Follows != (vault.Doc{}) || len(s.Versions) == 0 {
		return err
	} else if s.Doc.Scope.ID == s.Doc.Scope.Space.Public() {
		return w.batch.Public(s.Doc, s.Versions, false)
	}
	if len(s.Blankings) > 0 {
		_ = w.Settler.JoinDue(w.ctx, s.Doc) // What a colleague has saved meanwhile merges best while its base is there. It is joined later otherwise.
	}
	return w.batch.Versions(at, s.Versions)
}

// follow brings a guest's copy into step, and erases those of its versions that the team's erasures have left.
func (w *work) follow(s step) error {
	if s.Follows == (vault.Doc{}) || w.Guests.Tend(w.ctx, locate.Document(s.Follows)) != nil { // Any admin's device tends it once it can.
		return nil
	}
	doc, _ := w.Node.Reader.Document(s.Doc.Scope.Space, s.Doc.Resource)
	return w.batch.Versions(locate.Document(s.Doc), slices.DeleteFunc(slices.Clone(s.Versions), func(id item.ID) bool { return slices.Contains(doc.Heads, id) }))
}

// Resume finishes the redactions that a crash or a failure has broken off. It returns when there are none.
func (s *Service) Resume(ctx context.Context) {
	for pause := firstRetry; len(s.Table.Get()) > 0 && await.Sleep(ctx, pause) == nil; pause = min(2*pause, lastRetry) {
		for name, intent := range s.Table.Get() {
			s.Life.Poll(ctx, catchUpWait, func() bool {
				return !slices.ContainsFunc(intent.Steps, func(each step) bool {
					return !s.inTouch(each.Doc.Scope) && !moves.IsAlone(s.Node, s.Catalog.Device.ID(), each.Doc.Scope)
				})
			})
			if s.turn.Lock(ctx, struct{}{}) != nil {
				return
			}
			if _, owed := s.Table.Lookup(name); owed {
				s.Life.LogFailure("finishing a redaction", s.newWork().finish(name, intent))
			}
			s.turn.Unlock(struct{}{})
		}
	}
}
