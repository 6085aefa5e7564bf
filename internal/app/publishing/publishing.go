// Package publishing makes, lists and withdraws public copies of documents.
package publishing

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/internal/app/guard/disclosure"
	"harborline/internal/app/guard/door"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/links"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/trails"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/metadata"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// Service publishes and withdraws.
type Service struct {
	Home  *home.Home
	Node  *replicate.Node
	Store *store.Store
	Vault *vault.Vault

	Life       *lifetime.Lifetime
	Catalog    *catalog.Catalog
	Reach      *dial.Service
	Names      *naming.Resolver
	Finder     *locate.Finder
	Progress   *awaitsave.Tracker
	Disclosure *disclosure.Checker
	Door       *door.Door
	Moving     *moves.Open
	// Gateway returns the cooperative's web address for public documents, if it has one.
	Gateway func() string
	// Review has [Service.WithdrawDue] called for a space.
	Review func(authority.SpaceID)
	// Unreleased is by the ID of the public document.
	Unreleased home.Table[item.ResourceID, Unreleased]

	// Holder returns the one that acts in a space, which for a source's space is that of an alias.
	Holder func(space authority.SpaceID) *Service

	// publishing keeps two writes from taking one name in a public scope.
	publishing await.Locks[authority.ScopeID]
	// unanswered has each public version that a request has written, and may yet undo.
	unanswered sync.Map
	resumed    sync.Once
	// unwithdrawn has one by the ID of each public document that has several versions.
	unwithdrawn sync.Map
	// open has an *Unreleased for each public document whose deferred publication has yet to be answered.
	open sync.Map
}

// Publications returns the register of which document each public one is a copy of.
func (s *Service) Publications() publication.Register {
	return publication.NewRegister(s.Catalog)
}

// LockPublic keeps two writes from taking one public name.
func (s *Service) LockPublic(ctx context.Context, public vault.Scope) (unlock func(), err error) {
	if err := s.publishing.Lock(ctx, public.ID); err != nil {
		return nil, err
	}
	return func() { s.publishing.Unlock(public.ID) }, nil
}

// Publish makes or updates the public copy of a document, unless the result says
// that it was held back. A wait that runs out, or a disk that has filled, shows only in its State.
// If ctx ends first, or it fails with another code than [schema.CodeInDoubt], the public sees what it saw before.
func (s *Service) Publish(ctx context.Context, req schema.PublishRequest) (schema.Published, error) {
	return s.publish(ctx, req, nil)
}

// publish is Publish, or with resumed set the repetition of a deferred one.
func (s *Service) publish(ctx context.Context, req schema.PublishRequest, resumed *resumption) (out schema.Published, err error) {
	wait := schema.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout)}
	if _, err := awaitsave.NewWait(wait); err != nil {
		return out, err
	}
	from, version, err := s.Finder.FindVersion(req.Doc, req.Version)
	if err != nil {
		return out, err
	}
	public := s.publicScopeFor(from)
	if err := cmp.Or(s.mayPublish(public), s.Catalog.CheckNotGuestCopy(from.Scope, "published")); err != nil {
		return out, err
	}
	if from.Scope != public && s.Vault.Trail(from.Doc()).Ended() {
		return out, schema.Errorf(schema.CodeNotFound, "%q is deleted, and a public copy goes with its original", input.Clip(req.Doc.String())).
			WithHint("restore it first, with `harborline restore`")
	}
	answer, shown, wasShown := strings.Cut(req.Answers, shownMark)
	exit := door.Exit{From: from.Doc(), Version: version, To: public, Publishing: true, Consent: schema.Consent{Confirmed: req.Despite, KeepMetadata: req.KeepMetadata, Answers: answer}}
	if resumed != nil {
		exit.Seen = resumed.Seen
	} else if waiting := s.deferredOf(from.Doc()); waiting != nil && req.As == "" { // As if that one had been made.
		req.As, req.Replace = waiting.Request.As, req.Replace || waiting.Request.Replace
	}
	passed, heard, err := s.clear(ctx, exit)
	if err != nil && schema.CodeOf(err) != schema.CodeHeld {
		return out, locate.About(req.Doc, err)
	}
	out = schema.Published{
		From: passed.Entry.Version.String(), Question: passed.Question, Held: req.DryRun || err != nil,
		Warnings: append(append([]schema.Warning{}, passed.Warnings...), passed.Removed...), Removed: passed.Removed,
	}
	s.resumed.Do(s.undoUnanswered)
	sent := s.Door.Sending(passed.Settled)
	var made []edition
	var resource item.ResourceID
	var intent intentFiles
	var deferred *Unreleased
	err = func() error {
		unlock, err := s.LockPublic(ctx, public)
		if err != nil {
			return err
		}
		defer unlock()
		if state, err := s.publicState(from.Doc()); err != nil {
			return err
		} else if out.Question += shownMark + state; wasShown && shown != state {
			return door.ErrChanged(passed.Current.Path)
		}
		places, err := s.placeCopies(from, public, path.Base(passed.Current.Path), req)
		if resumed != nil && len(resumed.Deferred.Over) == 0 { // Its link has been given out, whatever others have published meanwhile.
			places = []vault.Write{{Path: req.As, New: true}}
		} else if err != nil {
			return err
		}
		before, _ := s.Vault.Stat(public, places[0].Resource, item.ID{}) // a new copy has none
		out.Update = len(places[0].Parents) > 0 && !before.Deleted
		out.Publication = schema.Publication{Scope: public.ID.String(), Path: places[0].Path, Size: passed.Size}
		resource = places[0].Resource
		if places[0].New && !out.Held {
			places[0].Seed = s.seedFor(from.Doc())
			if resource, err = s.Vault.PublicID(public, places[0].Seed); err != nil {
				return err
			}
		}
		switch {
		case out.Held && resumed == nil:
			return nil
		case resumed != nil && !heard:
			return trails.ErrTooEarly
		case resumed != nil && (out.Held || s.isOvertaken(*resumed, resource, places[0])):
			return door.ErrChanged(places[0].Path)
		case !heard:
			deferred = s.deferRequest(from.Doc(), vault.Doc{Scope: public, Resource: resource}, places[0], passed.Examined, req, &out)
			return nil
		}
		if intent, err = s.intend(public, places); err == nil {
			made, err = s.writeCopies(ctx, passed, public, places)
		}
		if err != nil || from.Scope == public {
			return err
		}
		for _, e := range made {
			sent.Editions = append(sent.Editions, e.Version)
		}
		return s.Door.LateCuts.Published(sent)
	}()
	if deferred != nil {
		err = s.awaitDeferred(ctx, resource, deferred, wait, &out)
		return out, locate.About(req.Doc, err)
	}
	if err == nil && !out.Held {
		_, err = s.awaitCopies(ctx, wait, made, &out)
		err = cmp.Or(err, ctx.Err())
	}
	if err == nil && !out.Held && out.State != schema.Pending {
		err = s.Node.Sync(ctx) // Without its link, a copy would outlast its original.
	}
	if err == nil && !out.Held {
		s.Life.LogFailure("noting a publication", s.expectNoMore(from.Doc()))
	}
	if err == nil {
		err = s.answer(intent, made)
	}
	if err != nil && !s.undo(intent, made) {
		return out, schema.Errorf(schema.CodeInDoubt, "%q was not published properly, and the public may see it until that is undone: %s", input.Clip(req.Doc.String()), apitypes.Error(err).Message).
			WithHint("free some disk space if that is short, and withdraw it if `harborline publish list` then shows it")
	}
	return out, locate.About(req.Doc, err)
}

// awaitCopies waits for what a publication wrote, but not for a version that a withdrawal has erased meanwhile.
// It returns the first of the others, which it describes in out with the weakest of their states.
func (s *Service) awaitCopies(ctx context.Context, opts schema.WriteOptions, made []edition, out *schema.Published) (first vault.Entry, _ error) {
	batch, found := awaitsave.NewBatch(opts), false
	for _, e := range made {
		var state schema.State
		wait, err := awaitsave.NewWait(batch.Options())
		if err == nil {
			err = s.Progress.AwaitAll(ctx, e.Scope.Space, wait, []item.ID{e.Version}, func(_ int, reached schema.State) { state = reached })
		}
		if errors.Is(err, replicate.ErrNotFound) {
			continue
		} else if !found {
			first, found, out.Publication = e.Entry, true, s.describePublication(e.Entry)
			out.State = state
		}
		if out.State = awaitsave.Weaker(out.State, state); ctx.Err() == nil && err != nil && out.State == schema.Pending {
			out.Trouble = apitypes.Error(err).Message // It waits for the disk, as its undoing would.
		} else if err != nil {
			return first, err
		}
	}
	if !found {
		return first, schema.Errorf(schema.CodeInDoubt, "%q has been withdrawn or erased while this waited, and may have been public until then", input.Clip(made[0].Path)).
			WithHint("publish it again if it should be public")
	}
	return first, nil
}

// edition is a public version that a publication wrote.
type edition struct {
	vault.Entry
	// before is the link of the version that it replaced, if that had one.
	before *publication.Link
}

// writeCopies writes a version of each public document, and links it to its original. It returns those that it wrote, even with an error.
func (s *Service) writeCopies(ctx context.Context, text door.Cleared, public vault.Scope, places []vault.Write) (made []edition, err error) {
	register, original, content := s.Publications(), text.Entry, io.Reader(text)
	for i, w := range places {
		if i > 0 {
			if content, err = s.Vault.Open(public, made[0].Resource, made[0].Version); err != nil {
				return made, err
			}
		}
		e := edition{before: linkBefore(register, w)}
		w.NewRun = w.NewRun && original.Scope != public // That would part it from its original.
		w.Signing = vault.Final
		if e.Entry, err = s.Vault.Put(ctx, public, w, content); err != nil {
			return made, err
		}
		made = append(made, e)
		s.unanswered.Store(e.Version, true)
		if original.Scope != public {
			err = cmp.Or(
				register.MarkCopy(public.Space, e.Version, metadata.Edition),
				register.Record(vault.Doc{Scope: original.Scope, Resource: original.Resource}, original.Version, e.Entry),
				register.NoteName(original.Scope, e.Resource, e.Path == path.Base(text.Current.Path)),
			)
		}
		if err != nil {
			return made, err
		}
	}
	return made, nil
}

// provenCopies returns those of a document's copies that this device can see and may act on.
func (s *Service) provenCopies(doc vault.Doc) (copies []vault.Entry) {
	for _, c := range s.Publications().Copies(doc) {
		if c.Proven {
			copies = append(copies, c.Public)
		}
	}
	return copies
}

// publicScopeFor is that of a document's own space, unless it was published in another and moved since.
func (s *Service) publicScopeFor(from locate.Document) vault.Scope {
	if old := s.provenCopies(from.Doc()); len(old) > 0 && !old[0].Deleted {
		return old[0].Scope
	}
	return publication.ScopeOf(from.Scope.Space)
}

func (s *Service) mayPublish(public vault.Scope) error {
	if err := s.Names.Require(catalog.RootOf(public.Space), authority.Admin); err != nil {
		return err
	}
	if len(s.Reach.HostsLink(public.Space).Hosts) == 0 {
		return schema.Errorf(schema.CodeUnavailable, "only hosts serve public documents, and this space has none").
			WithHint("add one with `harborline host add SPACE CARD`")
	}
	return nil
}

// placeCopies decides which public documents a publication is a version of. Any other copy that is up is updated
// with the first, or it would go on showing what the update takes out.
func (s *Service) placeCopies(from locate.Document, public vault.Scope, name string, req schema.PublishRequest) ([]vault.Write, error) {
	copies := slices.DeleteFunc(s.provenCopies(from.Doc()), func(c vault.Entry) bool { return c.Scope != public })
	var old vault.Entry
	if len(copies) > 0 {
		named, _ := s.Vault.Lookup(public, cmp.Or(req.As, copies[0].Path)) // of copies with one name, the one that keeps it goes first
		old = copies[max(0, slices.IndexFunc(copies, func(c vault.Entry) bool { return c.Resource == named.Resource }))]
	}
	if old.Path == document.NoName {
		old.Path = ""
	}
	name, err := s.publicName(from.Doc(), old, name, req)
	if err != nil {
		return nil, err
	}
	for _, u := range s.waitingIn(public) {
		if u.Deferred.Request.As == name && !s.isOf(u, from.Doc()) {
			return nil, schema.Errorf(schema.CodeExists, "another document waits to be published as %q", input.Clip(name)).WithHint("choose a name with --as NAME, or withdraw that one")
		}
	}
	first, err := s.placeCopy(old, public, name, req)
	places := []vault.Write{first}
	for _, c := range copies {
		if !c.Deleted && c.Resource != first.Resource {
			places = append(places, onTopOf(c, c.Path))
		}
	}
	return places, err
}

// onTopOf follows every head, which makes the serial greater than any that a follower has seen.
func onTopOf(public vault.Entry, name string) vault.Write {
	return vault.Write{Path: name, Resource: public.Resource, Parents: public.Heads[:min(len(public.Heads), item.MaxLinks)]}
}

// placeCopy finds the place for a name, given the document's own copy or else the zero entry.
func (s *Service) placeCopy(old vault.Entry, public vault.Scope, name string, req schema.PublishRequest) (vault.Write, error) {
	known := old.Version != item.ID{}
	known = known && (!old.Deleted || !s.Vault.LacksKeyOf(old))
	taken, err := s.Vault.Lookup(public, name)
	if errors.Is(err, vault.ErrNotFound) && req.Replace && !known { // a withdrawn document's link can be taken over too
		taken, err = s.Vault.LookupAny(public, name)
	}
	switch {
	case errors.Is(err, vault.ErrNotFound), err == nil && known && taken.Resource == old.Resource:
	case err != nil:
		return vault.Write{}, err
	case !req.Replace:
		return vault.Write{}, schema.Errorf(schema.CodeExists, "another public document is called %q", input.Clip(name)).
			WithHint("choose a name with --as NAME, or pass --replace to take over its name and link")
	case known && !old.Deleted:
		return vault.Write{}, schema.Errorf(schema.CodeExists, "this document is public already, as %q", old.Path).
			WithHint("withdraw that copy before it replaces another")
	default:
		w := onTopOf(taken, name)
		w.NewRun = true
		return w, nil
	}
	if !known {
		return vault.Write{Path: name, New: true}, nil
	}
	w := onTopOf(old, name)
	w.NewRun = old.SetAside > 0 // A follower may have seen a withdrawal that is now set aside.
	return w, nil
}

// PublicCopy describes the public copy of a document, or the one that waits. A public document is its own.
func (s *Service) PublicCopy(doc schema.Doc) (schema.Publication, error) {
	at, err := s.Finder.Find(doc)
	if err != nil {
		return schema.Publication{}, err
	}
	for _, c := range s.Publications().Copies(at.Doc()) {
		switch {
		case c.Up() && !c.Remote():
			return s.describePublication(c.Public), nil
		case c.Up() && c.Space == at.Scope.Space: // The original's readers are told of it, though not under which name.
			return s.describePublication(vault.Entry{Scope: publication.ScopeOf(c.Space), Resource: c.Link.Public, Version: c.Link.Version}), nil
		}
	}
	for resource, u := range s.waitingIn(publication.ScopeOf(at.Scope.Space)) {
		if s.isOf(u, at.Doc()) {
			return s.describeDeferred(resource, u), nil
		}
	}
	return schema.Publication{}, errNoPublicCopy(doc)
}

func (s *Service) describePublication(entry vault.Entry) schema.Publication {
	space := entry.Scope.Space
	state := s.Node.Writes.State(space, entry.Version)
	if s.Vault.IsProvisional(entry) { // No host serves it yet.
		state = min(state, replicate.Local)
	}
	var address string
	if gateway := s.Gateway(); gateway != "" {
		address = gateway + "/" + entry.Resource.String()
	}
	return schema.Publication{
		Address:  address,
		Link:     links.Public{Resource: entry.Resource, Hosts: s.Reach.HostsLink(space).Hosts}.String(),
		Resource: entry.Resource.String(), Version: entry.Version.String(), Scope: entry.Scope.ID.String(),
		Path: entry.Path, Size: entry.Size, State: apitypes.State(state),
	}
}

// List lists the public documents of a space, or of all if space is empty.
func (s *Service) List(space string) ([]schema.Publication, error) {
	spaces := s.Node.Spaces()
	if space != "" {
		in, err := s.Names.Scope(space)
		if err != nil {
			return nil, err
		}
		if err := s.Names.RequirePublic(in.Space); err != nil {
			return nil, err
		}
		spaces = []authority.SpaceID{in.Space}
	}
	list := []schema.Publication{}
	for _, space := range spaces {
		for resource, u := range s.waitingIn(publication.ScopeOf(space)) {
			if now, err := s.Vault.Stat(u.Public, resource, item.ID{}); err != nil || now.Deleted {
				list = append(list, s.describeDeferred(resource, u))
			}
		}
		if !s.Vault.HoldsPublic(space) || len(s.Node.Reader.Documents(space, space.Public())) == 0 {
			continue
		}
		listing, err := s.Vault.List(publication.ScopeOf(space))
		if err != nil {
			return nil, err
		}
		for _, entry := range listing.Entries {
			list = append(list, s.describePublication(entry))
		}
	}
	return list, nil
}

// MoveToPublic begins such a move with a text, which may be a cleaned copy.
func (s *Service) MoveToPublic(ctx context.Context, text door.Cleared) (vault.Entry, error) {
	public, path := text.Exit().To, text.Exit().Path
	unlock, err := s.LockPublic(ctx, public)
	if err != nil {
		return vault.Entry{}, err
	}
	defer unlock()
	if _, err := s.Vault.Lookup(public, path); err == nil {
		return vault.Entry{}, schema.Errorf(schema.CodeExists, "another public document is called %q", input.Clip(path)).WithHint("withdraw or rename it first")
	} else if !errors.Is(err, vault.ErrNotFound) {
		return vault.Entry{}, err
	}
	return s.Vault.Put(ctx, public, vault.Write{Path: path, New: true}, text)
}
