package following

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"harborline/internal/app/local/links"
	"harborline/internal/app/publishing/readpublic"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
)

// The cooperative's gateway reads a document from its hosts for each request, and keeps no copy. So a withdrawal holds at once,
// and an address that is only the document's ID outlasts any change of hosts.

// Visit is a public document, open on a connection to one of its hosts until the context of [Service.Visit] ends.
type Visit struct {
	io.ReadSeeker
	Path    string
	Version item.ID
}

// sighting is who served a document, and when they were sought.
type sighting struct {
	hosts []links.Host
	// holders are those of the hosts that had it when a search last found any.
	holders []links.Host
	trust
	searched time.Time
	// unsure is set if a holder did not answer that search, or with none known, any community peer.
	unsure bool
}

// visits remembers where documents are. A search asks every community peer, and any stranger can cause one.
// So searches are rationed, and each is for all the documents that have been asked for since the last.
type visits struct {
	once     sync.Once
	known    *lru.Cache[item.ResourceID, sighting]
	searches *rate.Limiter

	mu   sync.Mutex
	next *sharedSearch // nil if no request waits for one
}

// sharedSearch has its answers once done is closed.
type sharedSearch struct {
	prefixes []gate.Prefix
	answers  mesh.Fingerprints
	silent   []mesh.Entry
	done     chan struct{}
}

// Visit opens anyone's public document by its ID alone. It fails with the code not_found if it is withdrawn,
// or if every peer that might serve it has said that it does not.
func (s *Service) Visit(ctx context.Context, resource item.ResourceID) (Visit, error) {
	s.visits.once.Do(func() {
		s.visits.known, _ = lru.New[item.ResourceID, sighting](maxSightings) // fails only for a size below 1
		s.visits.searches = rate.NewLimiter(visitSearches, visitSearchBurst)
	})
	seen, _ := s.visits.known.Get(resource)
	visit, err := s.visitAt(ctx, resource, seen)
	if err != nil && time.Since(seen.searched) > visitSearchPause {
		seen = s.seek(resource)
		visit, err = s.visitAt(ctx, resource, seen)
	}
	if err == nil && visit.ReadSeeker == nil {
		err = readpublic.ErrAbsent
	} else if errors.Is(err, readpublic.ErrAbsent) && seen.unsure {
		err = errSomeSilent
	}
	if err != nil {
		return visit, explainFollow(err)
	}
	return visit, nil
}

var errSomeSilent = errors.New("some community peers did not answer")

// seek remembers nothing of a document that nobody has served, so made-up IDs displace no real one.
func (s *Service) seek(resource item.ResourceID) sighting {
	search := s.searchFor(gate.Prefix(resource[:]))
	old, _ := s.visits.known.Get(resource)
	holders := s.hostsIn(search.answers, resource)
	hosts := joinHosts(holders, old.hosts)
	if len(holders) == 0 {
		holders = old.holders
	}
	unsure := slices.ContainsFunc(search.silent, func(e mesh.Entry) bool { return len(holders) == 0 || slices.Contains(keysOf(holders), e.Key) })
	now := sighting{hosts, holders, old.trust, time.Now(), unsure}
	if len(now.hosts) > 0 {
		s.visits.known.Add(resource, now)
	}
	return now
}

// searchFor joins the next search, and waits for it even if the visitor has gone. The gateway's connections thus bound its size.
func (s *Service) searchFor(prefix gate.Prefix) *sharedSearch {
	v := &s.visits
	v.mu.Lock()
	leads := v.next == nil
	if leads {
		v.next = &sharedSearch{done: make(chan struct{})}
	}
	search := v.next
	search.prefixes = append(search.prefixes, prefix)
	v.mu.Unlock()
	if leads {
		_ = v.searches.Wait(s.Life.Ctx) // What follows ends with the peer too.
		v.mu.Lock()
		v.next = nil
		v.mu.Unlock()
		ctx, cancel := s.Life.Bound(s.Life.Ctx, publicProofWait)
		defer cancel()
		search.answers = s.Mesh.AskForPublic(ctx, search.prefixes...)
		search.silent = slices.DeleteFunc(slices.Clone(s.Mesh.Directory()), func(e mesh.Entry) bool {
			_, answered := search.answers[e.Key]
			return answered
		})
		close(search.done)
	}
	<-search.done
	return search
}

// visitAt returns no reader for a document that has been withdrawn.
func (s *Service) visitAt(ctx context.Context, resource item.ResourceID, seen sighting) (Visit, error) {
	if len(seen.hosts) == 0 {
		return Visit{}, readpublic.ErrAbsent
	}
	offers, err := s.agreedOffers(ctx, links.Public{Resource: resource, Hosts: seen.hosts}, followed{trust: seen.trust})
	if len(offers) == 0 {
		return Visit{}, err
	}
	next, isNew := seen.after(offers)
	if !isNew {
		return Visit{}, readpublic.ErrAbsent
	}
	seen.trust = next
	s.visits.known.Add(resource, seen)
	if offers[0].edition.Deleted {
		return Visit{}, nil
	}
	return Visit{offers[0], offers[0].edition.Path, offers[0].edition.ID}, nil
}
