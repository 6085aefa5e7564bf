// Package subtree moves, copies and deletes the folders of a scope. A folder is only the documents whose paths begin with
// its name, so each of those is moved or deleted as it would be alone, after what can be has been checked for all.
package subtree

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"harborline/internal/app/documents"
	"harborline/internal/app/guard/door"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/publishing"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Service has the operations on folders.
type Service struct {
	// In returns the jobs of the identity that acts in a scope.
	In      func(scope string) (Side, error)
	MoveOne func(ctx context.Context, from, to schema.Doc, opts schema.WriteOptions) (schema.Written, error)
	Search  func(context.Context, schema.SearchRequest) (schema.SearchResult, error)
}

// Side is what is needed of one identity.
type Side struct {
	Documents  *documents.Service
	Names      *naming.Resolver
	Finder     *locate.Finder
	Progress   *awaitsave.Tracker
	Door       *door.Door
	Publishing *publishing.Service
}

// folder is one in a scope that this device may write to.
type folder struct {
	Side
	scope vault.Scope
	// prefix ends in a slash.
	prefix string
	docs   []schema.Document
}

func (s Service) open(at schema.Doc) (f folder, err error) {
	name := strings.TrimSuffix(at.Path, "/")
	if err := document.CheckPath(name); err != nil {
		return f, schema.Errorf(schema.CodeInvalid, "that cannot be a folder: %v", err)
	}
	if f, err = s.writable(at.Scope); err != nil {
		return f, err
	}
	f.prefix = name + "/"
	f.docs, err = f.Documents.List(at.Scope, schema.ListOptions{Prefix: f.prefix})
	return f, err
}

func (s Service) writable(scope string) (f folder, err error) {
	if f.Side, err = s.In(scope); err != nil {
		return f, err
	}
	if f.scope, err = f.Names.Scope(scope); err != nil {
		return f, err
	}
	return f, f.Names.Require(f.scope, authority.Write)
}

// openExisting is open for a folder that must have documents. It checks opts too, before anything is written.
func (s Service) openExisting(at schema.Doc, opts schema.WriteOptions) (folder, error) {
	f, err := s.open(at)
	if err == nil && len(f.docs) == 0 {
		err = schema.Errorf(schema.CodeNotFound, "there is no folder %q", input.Clip(at.String()))
	}
	_, invalid := awaitsave.NewWait(opts)
	return f, cmp.Or(err, invalid)
}

func ref(doc schema.Document) schema.Doc { return schema.Doc{Scope: doc.Scope, Resource: doc.Resource} }

// Remove deletes every document in a folder.
func (s Service) Remove(ctx context.Context, at schema.Doc, opts schema.WriteOptions) (schema.TreeWritten, error) {
	f, err := s.openExisting(at, opts)
	if err != nil {
		return schema.TreeWritten{}, err
	}
	return f.each(ctx, f, opts, func(doc schema.Document) (schema.Written, error) {
		return f.Documents.Remove(ctx, ref(doc), schema.WriteOptions{Wait: schema.Pending, Timeout: opts.Timeout})
	})
}

// Move gives a folder another path or scope. It joins a folder that is there already, and never overwrites a document.
func (s Service) Move(ctx context.Context, from, to schema.Doc, opts schema.WriteOptions) (schema.TreeWritten, error) {
	source, err := s.openExisting(from, opts)
	if err != nil {
		return schema.TreeWritten{}, err
	}
	to.Scope = cmp.Or(to.Scope, from.Scope)
	ctx = door.Begin(ctx, opts.Timeout)
	target, err := s.open(to)
	if err != nil {
		return schema.TreeWritten{}, err
	}
	changed := false
	for i := 0; i < len(source.docs) && err == nil; i++ {
		err = source.settle(ctx, source.docs[i], target.scope, &changed)
	}
	if err == nil && changed {
		source, err = s.openExisting(from, opts)
	}
	if err == nil {
		err = source.checkRoomIn(ctx, target)
	}
	leaves, asked := source.scope != target.scope, newQuestions(opts)
	if err == nil && leaves {
		err = source.pass(ctx, target, asked)
	}
	if err != nil {
		return schema.TreeWritten{}, err
	}
	if leaves && source.Documents == target.Documents { // No record may tie two identities.
		done, err := source.Documents.Moves().Announce(ctx, source.plansFor(target)...)
		defer done()
		if err != nil {
			return schema.TreeWritten{}, err
		}
	}
	return source.each(ctx, target, opts, func(doc schema.Document) (schema.Written, error) {
		one := schema.WriteOptions{Wait: schema.Pending, Timeout: opts.Timeout, Consent: asked.answerFor(source.pathIn(target, doc))}
		if leaves && opts.Base != "" {
			one.Base = doc.Version
		}
		return s.MoveOne(ctx, ref(doc), schema.Doc{Scope: to.Scope, Path: source.pathIn(target, doc)}, one)
	})
}

func (f folder) plansFor(target folder) (plans []moves.Plan) {
	for _, doc := range f.docs {
		if resource, err := item.ParseResourceID(doc.Resource); err == nil { // Its move reports one that is bad.
			plans = append(plans, moves.Plan{From: vault.Doc{Scope: f.scope, Resource: resource}, To: target.scope, Path: f.pathIn(target, doc)})
		}
	}
	return plans
}

func (f folder) pathIn(target folder, doc schema.Document) string {
	return target.prefix + strings.TrimPrefix(doc.Path, f.prefix)
}

func (f folder) checkRoomIn(ctx context.Context, target folder) error {
	if f.scope == target.scope && strings.HasPrefix(target.prefix, f.prefix) {
		return schema.Errorf(schema.CodeInvalid, "a folder cannot be moved into itself").WithHint("give it another name or place")
	}
	taken := make(map[string]bool, len(target.docs))
	for _, doc := range target.docs {
		taken[doc.Path] = true
	}
	for _, doc := range f.docs {
		path := f.pathIn(target, doc)
		if err := checkPath("moved", path); err != nil {
			return err
		} else if taken[path] && !f.wasCopied(ctx, doc, target.scope, path) {
			return errTaken("moved", path)
		}
	}
	return nil
}

func checkPath(done, path string) error {
	if err := document.CheckPath(path); err != nil {
		return schema.Errorf(schema.CodeInvalid, "nothing was %s: %v", done, err)
	} else if locate.IsBlank(path) {
		return locate.ErrBlankPath()
	}
	return nil
}

func errTaken(done, path string) error {
	return schema.Errorf(schema.CodeExists, "nothing was %s: there is already a document at %q", done, input.Clip(path)).WithHint("remove or rename it first")
}

// wasCopied reports whether a document's move to a path was cut short, and can be taken up.
func (f folder) wasCopied(ctx context.Context, doc schema.Document, to vault.Scope, path string) bool {
	resource, err := item.ParseResourceID(doc.Resource)
	_, _, found := f.Documents.Moves().Abandoned(ctx, vault.Doc{Scope: f.scope, Resource: resource}, to, path)
	return err == nil && found
}

// pass takes all the documents through the door, so that the user is asked once, and confirms nothing unseen.
func (f folder) pass(ctx context.Context, target folder, asked *questions) error {
	for _, doc := range f.docs {
		at, err := f.Finder.FindCurrent(ref(doc))
		if err != nil {
			return err
		}
		path := f.pathIn(target, doc)
		text, err := f.Documents.ClearMove(ctx, at, target.scope, path, schema.WriteOptions{Consent: asked.consent()})
		if err := asked.add(doc.Path, path, text, err); err != nil {
			return locate.About(schema.Doc{Scope: doc.Scope, Path: doc.Path}, err)
		}
	}
	return asked.check(f.prefix)
}

// settle brings a listed document up to date if it is to get new readers, and notes if the listing is then out of date.
func (s Side) settle(ctx context.Context, doc schema.Document, to vault.Scope, changed *bool) error {
	at, err := s.Finder.FindCurrent(ref(doc))
	if err == nil && s.Door.Widens(door.Exit{From: at.Doc(), To: to}) {
		var now door.Settled
		now, err = s.Door.Settle(ctx, at.Doc())
		*changed = *changed || now.Current.Version.String() != doc.Version
	}
	if err = locate.About(schema.Doc{Scope: doc.Scope, Path: doc.Path}, err); schema.CodeOf(err) == schema.CodeNotFound {
		*changed, err = true, nil
	}
	return err
}

// each writes a version for every document, which goes to target's scope, and then waits for them all.
func (f folder) each(ctx context.Context, target folder, opts schema.WriteOptions, write func(schema.Document) (schema.Written, error)) (schema.TreeWritten, error) {
	out := schema.TreeWritten{State: schema.Replicated}
	for i, doc := range f.docs {
		written, err := write(doc)
		if err != nil {
			stopped := *apitypes.Error(err)
			stopped.Message = fmt.Sprintf("it stopped at %q, after %d of %d documents: %s", input.Clip(doc.Path), i, len(f.docs), stopped.Message)
			stopped.Disclosure = nil // It is of one document, and must not be confirmed for all.
			return schema.TreeWritten{}, &stopped
		}
		written.Blobs = nil
		out.Documents = append(out.Documents, written)
	}
	batch := awaitsave.NewBatch(opts)
	for i, doc := range f.docs {
		w := &out.Documents[i]
		version, err := item.ParseID(w.Version)
		batch.Note(err)
		w.State = batch.Await(ctx, target.Progress, target.scope.Space, version)
		if f.scope != target.scope {
			resource, err := item.ParseResourceID(doc.Resource)
			batch.Note(err)
			w.State = awaitsave.Weaker(w.State, f.Documents.Moves().Await(ctx, vault.Doc{Scope: f.scope, Resource: resource}, batch))
		}
		_ = f.Publishing.ConfirmTakedown(ctx, w.Takedown, batch.Options(), opts.Check(w.State)) // Check reports it.
		w.Trouble, out.State = batch.Trouble, awaitsave.Weaker(out.State, w.State)
	}
	err := out.Check(opts)
	for _, doc := range f.docs {
		resource, _ := item.ParseResourceID(doc.Resource) // the peer has just listed it
		err = f.Documents.Guests.ConfirmEnds(ctx, vault.Doc{Scope: f.scope, Resource: resource}, opts, err)
	}
	return out, err
}
