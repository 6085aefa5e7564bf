package publishing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/catalog"
	"harborline/internal/app/door"
	"harborline/internal/app/locate"
	"harborline/internal/app/publication"
	"harborline/internal/app/trails"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Hosts serve only a copy's latest version, so a provisional one would take down a copy that is up.
// And all the space's readers can read a provisional copy, even of a group's story.
// In those cases a device that cannot hear from the hosts writes nothing. It stores the request, and repeats it once it can.

// Deferred is such a publication.
type Deferred struct {
	Request schema.PublishRequest `json:"request"`
	// Over are the public versions that it is to replace.
	Over []item.ID `json:"over"`
	// Seed fixes the link of a new copy.
	Seed [32]byte `json:"seed,omitzero"`
}

// mustDefer reports whether a publication cannot be provisional.
func (s *Service) mustDefer(from, public vault.Scope, places []vault.Write) bool {
	return s.Disclosure.Guard().Gain(from, catalog.RootOf(public.Space)).Any() || slices.ContainsFunc(places, func(w vault.Write) bool {
		before, err := s.Vault.Stat(public, w.Resource, item.ID{})
		return err == nil && !before.Deleted && !s.Vault.IsProvisional(before)
	})
}

// deferredOf returns a story's deferred publication, or nil.
func (s *Service) deferredOf(original vault.Doc) *Deferred {
	for _, u := range s.Unreleased.Get() {
		if u.Deferred != nil && u.Down.IsZero() && s.Vault.Trail(u.Original).Last() == original {
			return u.Deferred
		}
	}
	return nil
}

// seedFor keeps the link that a deferred publication has given out.
func (s *Service) seedFor(original vault.Doc) [32]byte {
	if earlier := s.deferredOf(original); earlier != nil && len(earlier.Over) == 0 {
		return earlier.Seed
	}
	return identity.NewSeed()
}

// deferRequest stores a publication in place of any earlier one, and describes it in out.
func (s *Service) deferRequest(original, public vault.Doc, place vault.Write, seen []item.ID, req schema.PublishRequest, out *schema.Published) error {
	req.As, req.Version, req.Wait, req.Timeout = place.Path, out.From, schema.Local, 0
	if err := s.expectNoMore(original); err != nil {
		return err
	} else if err := s.Unreleased.Put(public.Resource, Unreleased{Public: public.Scope, Original: original, Question: out.Question, Seen: seen, Deferred: &Deferred{req, place.Parents, place.Seed}}); err != nil {
		return err
	}
	out.Publication = s.describePublication(vault.Entry{Scope: public.Scope, Resource: public.Resource, Path: place.Path, Size: out.Size})
	out.Version, out.State = "", schema.Local
	s.Review(public.Scope.Space)
	return nil
}

// publishDeferred makes a space's deferred publications, but gives up each whose story or public copy has changed.
func (s *Service) publishDeferred(ctx context.Context, space authority.SpaceID) (failed error) {
	for resource, u := range s.Unreleased.Get() {
		if u.Deferred == nil || u.Public.Space != space || !u.Down.IsZero() {
			continue
		}
		err := trails.ErrTooEarly
		if s.knowsAll(u.Original.Scope, u.Public) {
			err = s.resume(ctx, u)
		}
		if refusals := []schema.Code{schema.CodeConflict, schema.CodeNotFound, schema.CodeForbidden, schema.CodeExists}; slices.Contains(refusals, schema.CodeOf(err)) {
			failed = errors.Join(failed, s.noteDown(resource, u))
		} else if err != nil {
			failed = errors.Join(failed, trails.ErrTooEarly)
		}
	}
	return failed
}

// resume repeats a deferred publication, wherever its story is now.
func (s *Service) resume(ctx context.Context, u Unreleased) error {
	req := u.Deferred.Request
	source, _ := item.ParseID(req.Version) // the zero version is not found
	u, source, found, err := s.afterMoves(u, source)
	if !found {
		return cmp.Or(locate.About(req.Doc, err), door.ErrChanged(req.As))
	} else if u.Question == "" { // No answer covers a doubt at its new place.
		if text, err := s.Door.Settle(ctx, u.Original); err != nil || len(text.Doubts) > 0 {
			return cmp.Or(locate.About(req.Doc, err), door.ErrChanged(req.As))
		}
	}
	req.Doc = schema.Doc{Scope: u.Original.Scope.ID.String(), Resource: u.Original.Resource.String()}
	req.Version, req.Answers = source.String(), u.Question
	if _, err = s.publish(ctx, req, &u); err != nil && s.hasMoved(u.Original) {
		return trails.ErrTooEarly
	}
	return err
}

// noteDown dates the end of what was expected, unless a later publication has taken its place.
func (s *Service) noteDown(resource item.ResourceID, ended Unreleased) error {
	return s.Unreleased.Edit(func(all map[item.ResourceID]Unreleased) error {
		if u, expected := all[resource]; expected && u.Question == ended.Question {
			u.Down = time.Now()
			all[resource] = u
		}
		return nil
	})
}

// cancelDeferred withdraws a first publication that has yet to be made.
func (s *Service) cancelDeferred(ctx context.Context, original vault.Doc) error {
	unlock, err := s.lockPublic(ctx, publication.ScopeOf(original.Scope.Space))
	if err != nil {
		return err
	}
	defer unlock()
	if slices.ContainsFunc(s.Publications().Copies(original), publication.Copy.Up) {
		return schema.Errorf(schema.CodeConflict, "it has just been published").WithHint("withdraw it again")
	}
	return s.expectNoMore(original)
}
