package publishing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline/internal/app/door"
	"harborline/internal/app/input"
	"harborline/internal/app/locate"
	"harborline/internal/app/publication"
	"harborline/internal/app/trails"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Hosts and all of a space's readers can read whatever is written in its public scope.
// So a device that cannot hear from the hosts writes nothing there. It stores the request, and repeats it once it can.

// Deferred is such a publication.
type Deferred struct {
	Request schema.PublishRequest `json:"request"`
	// Over are the public versions that it is to replace.
	Over []item.ID `json:"over"`
	// Seed fixes the link of a new copy.
	Seed [32]byte `json:"seed,omitzero"`
	Size int64    `json:"size,omitempty"`
	// Recalls is [publication.Terms.Recalls].
	Recalls uint64 `json:"recalls,omitempty"`
	// Store names the incarnation of this device's store. In another the home may be a backup, from before the request was withdrawn.
	Store string `json:"store"`
}

func (s *Service) storeName() string { return fmt.Sprintf("%x", s.Store.Incarnation()) }

// deferredOf returns a story's deferred publication, or nil.
func (s *Service) deferredOf(original vault.Doc) *Deferred {
	for _, u := range s.Unreleased.Get() {
		if u.isWaiting() && s.Vault.Trail(u.Original).Last() == original {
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
	deferred := &Deferred{Request: req, Over: place.Parents, Seed: place.Seed, Size: out.Size, Recalls: s.Publications().LatestRecall(original), Store: s.storeName()}
	u := Unreleased{Public: public.Scope, Original: original, Question: out.Question, Seen: seen, Deferred: deferred}
	if err := s.expectNoMore(original); err != nil {
		return err
	} else if err := s.Unreleased.Put(public.Resource, u); err != nil {
		return err
	}
	out.Publication = s.describeDeferred(public.Resource, u)
	s.Review(public.Scope.Space)
	return nil
}

func (s *Service) describeDeferred(resource item.ResourceID, u Unreleased) schema.Publication {
	out := s.describePublication(vault.Entry{Scope: u.Public, Resource: resource, Path: u.Deferred.Request.As, Size: u.Deferred.Size})
	out.Version, out.State = "", schema.Local
	return out
}

// publishDeferred makes a space's deferred publications, but gives up each whose story or public copy has changed.
func (s *Service) publishDeferred(ctx context.Context, space authority.SpaceID) (failed error) {
	for resource, u := range s.waitingIn(publication.ScopeOf(space)) {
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
	if asked := (publication.Link{Original: u.Original, Terms: publication.Terms{Recalls: u.Deferred.Recalls}}); u.Deferred.Store != s.storeName() ||
		s.Publications().RecalledAlong(asked, s.Vault.Trail(u.Original)) {
		return door.ErrChanged(req.As)
	}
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

// isWaiting reports whether a deferred publication may still go up.
func (u Unreleased) isWaiting() bool { return u.Deferred != nil && u.Down.IsZero() }

// waitingIn returns the deferred publications of a public scope, by their public documents.
func (s *Service) waitingIn(public vault.Scope) map[item.ResourceID]Unreleased {
	all := maps.Clone(s.Unreleased.Get())
	maps.DeleteFunc(all, func(_ item.ResourceID, u Unreleased) bool { return !u.isWaiting() || u.Public != public })
	return all
}

// findToWithdraw also finds the story of a first copy that is listed, and has yet to be written.
func (s *Service) findToWithdraw(doc schema.Doc) (locate.Document, error) {
	in, _ := s.Names.Scope(doc.Scope) // Find reports a failure.
	for resource, u := range s.waitingIn(in) {
		if len(u.Deferred.Over) == 0 && (doc.Resource == resource.String() || doc.Resource == "" && doc.Path == u.Deferred.Request.As) {
			return locate.Document(s.Vault.Trail(u.Original).Last()), nil
		}
	}
	return s.Finder.Find(doc)
}

// cancelDeferred ends the deferred publication of a story, or of a public document. It returns that, or nil.
func (s *Service) cancelDeferred(ctx context.Context, doc vault.Doc) (*Deferred, error) {
	public := publication.ScopeOf(doc.Scope.Space)
	unlock, err := s.lockPublic(ctx, public)
	if err != nil {
		return nil, err
	}
	defer unlock()
	for resource, u := range s.waitingIn(public) {
		story := s.Vault.Trail(u.Original).Last()
		if resource != doc.Resource && story != doc {
			continue
		} else if register := s.Publications(); !slices.ContainsFunc(register.Copies(story), publication.Copy.Up) { // Otherwise their withdrawal tells the space.
			err = register.Recall(story)
		}
		return u.Deferred, errors.Join(err, s.Unreleased.Delete(resource))
	}
	return nil, nil
}

// awaitDeferred waits, if that is asked for, until a deferred publication has been made or given up. It brings out up to date.
func (s *Service) awaitDeferred(ctx context.Context, public vault.Doc, opts schema.WriteOptions, out *schema.Published) error {
	if opts.Wait == schema.Pending || opts.Wait == schema.Local {
		return nil
	}
	before, _ := s.Vault.Stat(public.Scope, public.Resource, item.ID{}) // a new copy has none
	var u Unreleased
	s.Life.Poll(ctx, cmp.Or(opts.Timeout, schema.DefaultTimeout), func() bool {
		u = s.Unreleased.Get()[public.Resource]
		return !u.isWaiting()
	})
	if ctx.Err() != nil || u.isWaiting() {
		return nil //nolint:nilerr // It stands, and its state tells how far it has come.
	}
	now, err := s.Vault.Stat(public.Scope, public.Resource, item.ID{})
	if err != nil || !u.Down.IsZero() || now.Deleted && now.Version == before.Version {
		return errOvertaken(out.Path)
	} else if !now.Deleted {
		_, err = s.awaitCopies(ctx, opts, []edition{{Entry: now}}, out)
		s.Life.LogFailure("waiting for a publication", err)
	}
	return nil
}

func errOvertaken(name string) error {
	return schema.Errorf(schema.CodeNotFound, "%q was not published: it had been withdrawn, deleted or changed while this device was away", input.Clip(name)).
		WithHint("look at it as it is now, and publish it again if it should be public")
}
