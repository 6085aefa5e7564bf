// Package search finds documents by their words and names.
//
// Its index begins with the first search, and is kept on the disk from then on, in sealed batches of some thousands of documents.
// A stored row counts only while its version is current, so nothing else has to be stored, and no crash can make it wrong.
// After an erasure, each batch with a row that no longer counts is written again without it.
package search

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/documents/search/sealeddir"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/vault"
	"harborline/internal/content/wordindex"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Library is the documents of one identity.
type Library struct {
	Node    *replicate.Node
	Vault   *vault.Vault
	Arrival *awaitsync.Waiter
	Catalog *catalog.Catalog
	Finder  *locate.Finder
	Index   *sealeddir.Dir
}

// Service searches the documents of a person's identities as one.
type Service struct {
	Life      *lifetime.Lifetime
	Libraries func() []Library

	changes        changes
	findingScanner sync.Once
	// mu guards the rest. Nothing that delivers a write waits for it.
	mu         sync.Mutex
	collection collection
	// loaders, parsers and redoers count the goroutines that work on each queue.
	loaders, parsers, redoers int
}

// Search answers with a page of the documents in a scope and the groups inside it, or with the zero scope everywhere.
func (s *Service) Search(ctx context.Context, req schema.SearchRequest, within vault.Scope) (schema.SearchResult, error) {
	q, err := parseQuestion(req)
	if err != nil {
		return schema.SearchResult{}, err
	}
	out := schema.SearchResult{Hits: []schema.Hit{}, Skipped: map[schema.SkipReason]int{}, LeftOut: []schema.Unsearched{}}
	if len(q.query) == 0 && !q.skipped {
		return out, nil
	}
	waiting, stop := s.Life.Bound(ctx, cmp.Or(time.Duration(req.Wait), defaultWait))
	defer stop()
	s.findScanner()
	s.begin()
	q.scopes, out.LeftOut = s.searchable(waiting, within)
	for _, library := range s.Libraries() {
		told, stop := s.Life.Bound(ctx, defaultWait)
		library.Node.AwaitObserver(told)
		stop()
	}
	for answered := false; !answered && ctx.Err() == nil; answered = s.answer(q, &out) {
		if err := s.update(q.scopes); err != nil {
			return out, err
		}
		s.Life.WaitWhile(waiting, func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.startReaders() // More may have changed.
			return slices.ContainsFunc(q.scopes, func(in vault.Scope) bool { return s.collection.unreadIn(in) > 0 })
		})
	}
	out.LeftOut = append(out.LeftOut, s.withDamage(q.scopes)...)
	slices.SortFunc(out.LeftOut, func(a, b schema.Unsearched) int { return cmp.Compare(a.ScopePath, b.ScopePath) })
	return out, ctx.Err()
}

func (l Library) unsearched(in vault.Scope, reason string) schema.Unsearched {
	return schema.Unsearched{Scope: apitypes.ID(in.ID), ScopePath: l.Catalog.ScopePath(in), Reason: reason}
}

// withDamage describes those of some scopes in which damage keeps a document from being searched.
func (s *Service) withDamage(scopes []vault.Scope) (leftOut []schema.Unsearched) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, in := range scopes {
		if sh := s.collection.shelves[in]; sh != nil && len(sh.damaged) > 0 {
			leftOut = append(leftOut, sh.library.unsearched(in, "the latest versions of some documents are damaged"))
		}
	}
	return leftOut
}

// readable returns the private scopes that this device may read now.
func readableIn(libraries []Library) map[vault.Scope]Library {
	scopes := map[vault.Scope]Library{}
	for _, library := range libraries {
		for _, space := range library.Node.Spaces() {
			for _, id := range library.Catalog.ReadableScopes(space) {
				if in := (vault.Scope{Space: space, ID: id}); !library.Catalog.Deleted(in) && !library.Catalog.Hidden(in) {
					scopes[in] = library
				}
			}
		}
	}
	return scopes
}

// searchable returns the scopes to search. One that is catching up is waited for, and then left out, so that it holds up no other.
func (s *Service) searchable(waiting context.Context, within vault.Scope) (scopes []vault.Scope, leftOut []schema.Unsearched) {
	leftOut = []schema.Unsearched{}
	until, _ := waiting.Deadline()
	for in, library := range readableIn(s.Libraries()) {
		if within != (vault.Scope{}) && (in.Space != within.Space || !slices.Contains(library.Catalog.Lineage(in), within.ID)) {
			continue
		}
		var reason string
		if library.Node.Parked(in.Space) {
			reason = replicate.ErrParked.Error()
		} else if report := library.Arrival.AwaitReport(in, until, awaitsync.Settled); report.State <= freshness.Fetching {
			reason = awaitsync.Reason(report)
		} else {
			s.Life.WaitWhile(waiting, func() bool { return library.Vault.AwaitsKey(in) })
			if scopes = append(scopes, in); library.Vault.Locked(in) > 0 {
				reason = "the latest versions of some documents wait for their key"
			}
		}
		if reason != "" {
			leftOut = append(leftOut, library.unsearched(in, reason))
		}
	}
	return scopes, leftOut
}

// refresh returns the scopes that may be read. The lock is held.
func (s *Service) refresh() map[vault.Scope]Library {
	libraries := s.Libraries()
	readable := readableIn(libraries)
	s.collection.refresh(libraries, readable, s.changes.take())
	return readable
}

// update brings the collection in step with the vaults, takes in the scopes that it lacks, and has what is unread read.
func (s *Service) update(scopes []vault.Scope) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.startReaders()
	readable := s.refresh()
	s.collection.queueDue()
	for _, in := range scopes {
		if library, ok := readable[in]; ok {
			if err := s.collection.open(in, library); err != nil {
				return err
			}
		}
	}
	return nil
}

// answer fills in a page. It reports false if a hit turned out to have gone, and has been noted as changed, or if a batch was lost.
func (s *Service) answer(q question, out *schema.SearchResult) (sound bool) {
	s.mu.Lock()
	page, err := s.collection.match(q, out)
	s.mu.Unlock()
	s.Life.LogFailure("reading the search index", err)
	out.Hits, sound = out.Hits[:0], err == nil
	for _, found := range page {
		if hit, ok := describeHit(found, q.query.wanted()); ok {
			out.Hits = append(out.Hits, hit)
		} else {
			s.changes.note(found.shelf.scope, found.Resource)
			sound = false
		}
	}
	return sound
}

// describeHit asks the vault, which has the last word on whether a document is still there to be read.
func describeHit(doc shown, terms []wordindex.Term) (hit schema.Hit, ok bool) {
	library, in := doc.shelf.library, doc.shelf.scope
	entry, ok := doc.shelf.current(doc.Resource)
	if !ok {
		return hit, false
	}
	if !doc.alone || entry.Path != doc.Path {
		entry.Path = library.Vault.NameOf(entry) // which changes with no new version, as a namesake comes or goes
	}
	if path := entry.Path; entry.Version != doc.Version { // It has been saved since, and the hit is the version that was searched.
		var err error
		if entry, err = library.Vault.Stat(in, doc.Resource, doc.Version); err != nil || doc.message > 0 { // A message may be elsewhere in the new version.
			return hit, false
		}
		entry.Path = path
	}
	hit = schema.Hit{
		Document: library.Finder.DescribeDocument(entry, library.Catalog.AuthorsIn(in.Space)), ScopePath: library.Catalog.ScopePath(in),
		Snippet: []schema.Span{},
	}
	if doc.Gap != nil {
		hit.Skipped, hit.SkippedPart = doc.Gap.Reason, doc.Gap.Part
	}
	if doc.message > 0 {
		hit.Message = doc.kept.Message
	}
	for _, span := range wordindex.Snippet(doc.wording(doc.kept), terms) {
		hit.Snippet = append(hit.Snippet, schema.Span(span))
	}
	return hit, true
}
