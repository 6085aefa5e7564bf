package publishing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline/internal/app/guard/door"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/trails"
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
	// Earlier are the places that the story was on its way from, where colleagues could still withdraw it.
	Earlier []Place `json:"earlier,omitempty"`
	// Store names the incarnation of this device's store. In another the home may be a backup, from before the request was withdrawn.
	Store string `json:"store"`
}

// Place is where a story was, with the [publication.Terms.Recalls] that were known of there.
type Place struct {
	Doc     vault.Doc `json:"doc"`
	Recalls uint64    `json:"recalls,omitempty"`
}

func (s *Service) isRecalled(p Place) bool {
	return s.Publications().Recalled(publication.Link{Original: p.Doc, Terms: publication.Terms{Recalls: p.Recalls}})
}

func (s *Service) storeName() string { return fmt.Sprintf("%x", s.Store.Incarnation()) }

func (s *Service) isFromBackup(u Unreleased) bool {
	return u.Deferred != nil && u.Deferred.Store != s.storeName()
}

// deferredOf returns a story's deferred publication, or nil.
func (s *Service) deferredOf(original vault.Doc) *Deferred {
	for _, u := range s.expected() {
		if u.isWaiting() && s.isOf(u, original) {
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

// deferRequest opens a deferred publication, and describes it in out. Pass the result to [Service.awaitDeferred].
func (s *Service) deferRequest(original, public vault.Doc, place vault.Write, text door.Examined, req schema.PublishRequest, out *schema.Published) *Unreleased {
	req.As, req.Version = place.Path, out.From
	deferred := &Deferred{Request: req, Over: place.Parents, Seed: place.Seed, Size: out.Size, Recalls: s.Publications().LatestRecall(original), Store: s.storeName()}
	for _, doc := range s.Moving.Behind(original) {
		deferred.Earlier = append(deferred.Earlier, Place{doc, s.Publications().LatestRecall(doc)})
	}
	u := &Unreleased{Public: public.Scope, Original: original, Question: text.Question, Seen: text.Current.Heads, Deferred: deferred}
	s.open.Store(public.Resource, u)
	out.Publication = s.describeDeferred(public.Resource, *u)
	return u
}

func (s *Service) describeDeferred(resource item.ResourceID, u Unreleased) schema.Publication {
	out := s.describePublication(vault.Entry{Scope: u.Public, Resource: resource, Path: u.Deferred.Request.As, Size: u.Deferred.Size})
	out.Version, out.State = "", schema.Local
	return out
}

// publishDeferred makes a space's deferred publications, but gives up each whose story or public copy has changed.
func (s *Service) publishDeferred(ctx context.Context, space authority.SpaceID) (failed error) {
	for resource, u := range s.waitingIn(publication.ScopeOf(space)) {
		if _, open := s.open.Load(resource); open {
			continue
		} else if _, err := s.resume(ctx, u, schema.WriteOptions{Wait: schema.Local}); isRefusal(err) {
			failed = errors.Join(failed, s.noteDown(resource, u))
		} else if err != nil {
			failed = errors.Join(failed, trails.ErrTooEarly)
		}
	}
	return failed
}

// isRefusal reports whether an error of [Service.resume] is final.
func isRefusal(err error) bool {
	return slices.Contains([]schema.Code{schema.CodeConflict, schema.CodeNotFound, schema.CodeForbidden, schema.CodeExists}, schema.CodeOf(err))
}

// resume repeats a deferred publication, wherever its story is now.
func (s *Service) resume(ctx context.Context, u Unreleased, wait schema.WriteOptions) (out schema.Published, _ error) {
	req := u.Deferred.Request
	asked := publication.Link{Original: u.Original, Terms: publication.Terms{Recalls: u.Deferred.Recalls}}
	if !s.knowsAll(u.Original.Scope, u.Public) || len(s.places(u.Original)) > 1 {
		return out, trails.ErrTooEarly
	} else if s.isFromBackup(u) {
		return out, door.ErrChanged(req.As)
	}
	source, _ := item.ParseID(req.Version) // the zero version is not found
	u, source, found, err := s.afterMoves(u, source)
	if !found {
		return out, cmp.Or(locate.About(req.Doc, err), door.ErrChanged(req.As))
	} else if u.Question == "" { // No answer covers a doubt at its new place.
		if text, err := s.Door.Settle(ctx, u.Original); err != nil || len(text.Doubts) > 0 {
			return out, cmp.Or(locate.About(req.Doc, err), door.ErrChanged(req.As))
		}
	}
	req.Doc = schema.Doc{Scope: u.Original.Scope.ID.String(), Resource: u.Original.Resource.String()}
	req.Version, req.Answers, req.Wait, req.Timeout = source.String(), u.Question, wait.Wait, schema.Duration(wait.Timeout)
	if out, err = s.publish(ctx, req, &resumption{u, asked}); err != nil && s.hasMoved(u.Original) {
		err = trails.ErrTooEarly
	}
	return out, err
}

// resumption is a deferred publication that is being repeated.
type resumption struct {
	Unreleased
	// asked has the story's place and its recalls when the publication was asked for.
	asked publication.Link
}

// isOvertaken reports whether anyone has withdrawn the story or changed its copy meanwhile.
func (s *Service) isOvertaken(r resumption, resource item.ResourceID, place vault.Write) bool {
	_, exists := s.Node.Reader.Document(r.Public.Space, resource)
	return s.expected()[resource].Deferred != r.Deferred || place.New && exists || !slices.Equal(place.Parents, r.Deferred.Over) ||
		s.Publications().RecalledAlong(r.asked, s.Vault.Trail(r.asked.Original)) || slices.ContainsFunc(r.Deferred.Earlier, s.isRecalled)
}

// noteDown dates the end of what was expected, unless a later publication has taken its place.
func (s *Service) noteDown(resource item.ResourceID, ended Unreleased) error {
	return s.Unreleased.Edit(func(all map[item.ResourceID]Unreleased) error {
		if u, expected := all[resource]; expected && u.Question == ended.Question {
			if u.Down = time.Now(); u.Deferred != nil { // The request has the story's names, which may be erased next.
				u.Deferred = &Deferred{Over: u.Deferred.Over, Store: u.Deferred.Store}
			}
			all[resource] = u
		}
		return nil
	})
}

// isWaiting reports whether a deferred publication may still go up.
func (u Unreleased) isWaiting() bool { return u.Deferred != nil && u.Down.IsZero() }

// waitingIn returns the deferred publications of a public scope, by their public documents.
func (s *Service) waitingIn(public vault.Scope) map[item.ResourceID]Unreleased {
	all := s.expected()
	maps.DeleteFunc(all, func(_ item.ResourceID, u Unreleased) bool { return !u.isWaiting() || u.Public != public })
	return all
}

// findToWithdraw also finds the story of a first copy that is listed, and has yet to be written.
func (s *Service) findToWithdraw(doc schema.Doc) (locate.Document, error) {
	in, _ := s.Names.Scope(doc.Scope) // Find reports a failure.
	for resource, u := range s.waitingIn(in) {
		if len(u.Deferred.Over) == 0 && (doc.Resource == resource.String() || doc.Resource == "" && doc.Path == u.Deferred.Request.As) {
			return locate.Document(s.storyOf(u)), nil
		}
	}
	return s.Finder.Find(doc)
}

// cancelDeferred ends the deferred publication of a story, or of a public document. It returns that, or nil.
func (s *Service) cancelDeferred(ctx context.Context, doc vault.Doc) (*Deferred, error) {
	public := publication.ScopeOf(doc.Scope.Space)
	unlock, err := s.LockPublic(ctx, public)
	if err != nil {
		return nil, err
	}
	defer unlock()
	for resource, u := range s.waitingIn(public) {
		story := s.storyOf(u)
		if resource != doc.Resource && !s.isOf(u, doc) {
			continue
		} else if register := s.Publications(); !slices.ContainsFunc(register.Copies(story), publication.Copy.Up) { // Otherwise their withdrawal tells the space.
			err = register.Recall(story)
		}
		return u.Deferred, errors.Join(err, s.expectNoMore(story))
	}
	return nil, nil
}
