// Package redacting takes some words out of a story, its history, its comments and all that was made from it.
//
// A survey finds the places by the words, and turns them into an intent that has only IDs and places. That is stored before
// the first change, so a crash loses nothing of it, and the words are never stored. Each text that has them gets a clean
// successor, and each version that has them is erased. From then on it is an erasure like any other: the hosts confirm
// it, and a device that was away makes its own edits again without what went.
package redacting

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/documents/erasing"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/people/guests"
	"harborline/internal/app/publishing"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service redacts.
type Service struct {
	Node    *replicate.Node
	Vault   *vault.Vault
	Table   Table
	Watches Watches
	// Due wakes [Service.Run].
	Due await.Bell

	Life       *lifetime.Lifetime
	Catalog    *catalog.Catalog
	Names      *naming.Resolver
	Finder     *locate.Finder
	Settler    resolve.Settler
	Publishing *publishing.Service
	Comments   *comments.Service
	Guests     *guests.Service
	Erasing    *erasing.Service
	Search     func(context.Context, schema.SearchRequest) (schema.SearchResult, error)
	// Identities returns the services of this person's everyday identity, and of those under which they meet sources.
	Identities func() []*Service

	// turn lets one redaction be carried out at a time.
	turn await.Locks[struct{}]
	// newLinks is set if a copy may have come since the last look for late work.
	newLinks atomic.Bool
	// newRemarks is set if a stand-in may have come since then.
	newRemarks atomic.Bool
	commenter  commenter
}

var errChanged = errors.New("it has changed")

// Redact lists the places that have some words or, given the yes to that list, clears them and waits until that is confirmed.
func (s *Service) Redact(ctx context.Context, req schema.RedactRequest) (schema.Redaction, error) {
	w, err := parseWords(req.Words)
	if err != nil {
		return schema.Redaction{}, err
	} else if !req.DryRun && req.Shown == "" {
		return schema.Redaction{}, schema.Errorf(schema.CodeInvalid, "nothing was changed: the request does not say which places were shown").
			WithHint("ask for a dry run first, and pass on its `shown`")
	}
	story, err := s.storyOf(req.Doc)
	if err != nil {
		return schema.Redaction{}, err
	}
	if req.DryRun {
		found, err := s.settledSurvey(ctx, story, w)
		if err != nil {
			return schema.Redaction{}, locate.About(req.Doc, err)
		}
		out := found.result(story, found.places, true)
		out.Shown, out.Similar = found.shown(), found.similar
		return out, nil
	}
	if err := s.turn.Lock(ctx, struct{}{}); err != nil {
		return schema.Redaction{}, err
	}
	found, done, err := s.carryOut(ctx, story, w, req.Shown)
	if s.turn.Unlock(struct{}{}); err != nil {
		return schema.Redaction{}, locate.About(req.Doc, err)
	}
	return found.report(story, done, req.Waiting)
}

// storyOf finds the document that a request is about. For a public copy, that is its original.
func (s *Service) storyOf(doc schema.Doc) (locate.Document, error) {
	at, err := s.Finder.Find(doc)
	if err != nil {
		return at, err
	} else if at.Scope.ID == at.Scope.Space.Public() {
		if link, found := s.Publishing.Publications().OriginalOf(at.Resource); found {
			at = locate.Document(link.Original)
		}
	}
	return at, s.Names.Require(at.Scope, authority.Write)
}

// settledSurvey first does what the peer would do soon anyway, so that each document is one text where it can be.
func (s *Service) settledSurvey(ctx context.Context, story locate.Document, w words) (*survey, error) {
	for {
		if s.inTouch(story.Scope) { // Where either fails, the survey meets the versions as they are.
			_, _ = s.Guests.TakeIn(ctx, story.Doc()), s.Settler.JoinDue(ctx, story.Doc())
		}
		if found, err := s.survey(ctx, story, w); !errors.Is(err, errChanged) {
			return found, err
		}
	}
}

// carryOut looks again, and clears the places if they are those that were shown.
func (s *Service) carryOut(ctx context.Context, story locate.Document, w words, shown string) (*survey, *work, error) {
	found, err := s.settledSurvey(ctx, story, w)
	if err != nil {
		return nil, nil, err
	} else if found.shown() != shown {
		return nil, nil, schema.Errorf(schema.CodeConflict, "nothing was changed: the places that have the words are no longer those that were shown").
			WithHint("look at them again")
	}
	intent, err := found.withPlaces(found.intent)
	if err != nil {
		return nil, nil, err
	}
	done := s.newWork()
	return found, done, done.begin(intent)
}

// report waits for the hosts, clears what came meanwhile, and looks once more. So it names all that still has the words, whatever the reason.
func (s *survey) report(story locate.Document, done *work, waiting schema.Waiting) (schema.Redaction, error) {
	progress, pending := done.confirm(s.ctx, waiting)
	var patience, quietFor time.Duration
	if pending == nil && !waiting.NoWait {
		patience = lateWorkWait
	}
	if s.isBeingWritten() {
		quietFor = lateWorkQuiet
	}
	p, begun := s.pursuit(covered{story: story, shown: s.intent.Shown, clean: map[item.ID]bool{}, open: true}), done.begun
	again, over, err := p.clear(s.ctx, done, patience, quietFor)
	if awaited := s.outOfTouch(); !over || len(awaited) > 0 {
		s.Life.Go(func(ctx context.Context) { p.goOn(ctx, awaited) })
	}
	if done.begun > begun {
		progress, pending = done.confirm(s.ctx, waiting)
	}
	places, left := s.places, err != nil
	if left {
		again.places = []place{{at: story, relation: schema.RelationStory, part: schema.PartUnread, count: 1}}
	}
	for _, p := range again.places {
		if p.fate != schema.FateStays {
			p.fate, p.why, left = schema.FateStays, whyLate, true
		}
		if !slices.ContainsFunc(places, p.isLike) {
			places = append(places, p)
		}
	}
	if progress.Confirmed = progress.Confirmed && !left; left && pending == nil && !waiting.NoWait {
		pending = errLeft()
	}
	out := s.result(story, places, false)
	out.Erasure = progress
	return out, pending
}

// confirm waits until the hosts have saved what was written, and carried out what was erased.
func (w *work) confirm(ctx context.Context, waiting schema.Waiting) (schema.Erasure, error) {
	patience := cmp.Or(time.Duration(waiting.Timeout), confirmWait)
	if waiting.NoWait {
		patience = 0
	}
	bounded, cancel := w.Life.Bound(ctx, patience)
	defer cancel()
	progress, erased, err := w.batch.Confirm(ctx, waiting)
	progress.Confirmed = progress.Confirmed || !erased
	for _, made := range w.written {
		if moves.IsAlone(w.Node, w.Catalog.Device.ID(), made.Scope) {
			continue
		}
		if state, _ := w.Node.Writes.Await(bounded, made.Scope.Space, made.Version, replicate.Saved); state < replicate.Saved {
			progress.Confirmed = false
		}
	}
	if err == nil && !progress.Confirmed && !waiting.NoWait {
		err = schema.Errorf(schema.CodeTimeout, "done on this device, but the clean text is not yet saved elsewhere").WithHint("keep this device online")
	}
	return progress, err
}

func (s *survey) result(story locate.Document, places []place, preview bool) schema.Redaction {
	out := schema.Redaction{Resource: story.Resource.String(), Places: append(s.describe(places, preview), s.others(preview)...)}
	out.Stale = len(s.outOfTouch()) > 0
	return out
}

// outOfTouch returns the scopes in which colleagues may have written more.
func (s *survey) outOfTouch() (scopes []vault.Scope) {
	for _, m := range s.family {
		if len(m.log) > 0 && !s.inTouch(m.Scope) && !moves.IsAlone(s.Node, s.Catalog.Device.ID(), m.Scope) {
			scopes = append(scopes, m.Scope)
		}
	}
	return scopes
}

// others lists the documents outside the family in which a search finds the words.
func (s *survey) others(preview bool) (list []schema.RedactionPlace) {
	found, err := s.Search(s.ctx, schema.SearchRequest{Query: s.words.query(), Limit: maxOthers, Wait: schema.Duration(searchWait)})
	unrelated := place{part: schema.PartAll, fate: schema.FateStays, why: whyUnrelated}
	seen := map[string]bool{}
	for _, m := range s.family {
		seen[m.Resource.String()] = true
	}
	for _, hit := range found.Hits {
		if !preview {
			hit.Path, hit.ScopePath = s.words.Blanked(hit.Path), s.words.Blanked(hit.ScopePath)
		}
		if !seen[hit.Resource] {
			seen[hit.Resource], list = true, append(list, schema.RedactionPlace{
				Scope: hit.Scope, ScopePath: hit.ScopePath, Resource: hit.Resource, Path: hit.Path,
				Relation: schema.RelationNone, Part: unrelated.part, Count: 1, Fate: unrelated.fate, Summary: unrelated.summary(nil),
			})
		}
	}
	left, unread := s.leftUnderOtherIdentities(preview)
	list = append(list, left...)
	if more := found.Total - len(found.Hits) + found.Unread + unread; more > 0 || err != nil {
		list = append(list, schema.RedactionPlace{
			Relation: schema.RelationNone, Part: schema.PartUnread, Count: max(1, more), Fate: schema.FateStays,
			Summary: "More documents may have the words, which were not made from this story. A search lists them.",
		})
	}
	return list
}
