// Package retention frees the room that history need not keep: the superseded saves of a spell of
// typing, the parts of abandoned writes, and old versions if an owner has set a limit.
package retention

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

const (
	// The first sweep is firstSweepAfter the start, and the others sweepEvery apart.
	firstSweepAfter = time.Minute
	sweepEvery      = 5 * time.Minute
	// lookBack is how many versions from before the start are looked at again, while a document has more to thin.
	lookBack = 1024
	// maxKeepDays bounds an owner's limit.
	maxKeepDays = 36500
	day         = 24 * time.Hour
)

// Service applies retention on one device.
type Service struct {
	Node  *replicate.Node
	Vault *vault.Vault

	Life     *lifetime.Lifetime
	Catalog  *catalog.Catalog
	Names    *naming.Resolver
	Comments *comments.Service

	// setting is held while a new limit is numbered and written.
	setting sync.Mutex
	// settled has how each document stood when a sweep last left nothing to do in it. A sweep holds sweeping.
	sweeping sync.Mutex
	settled  map[item.ResourceID]standing
	parts    vault.PartCollector
}

// standing is what a sweep's verdict on a document rests on.
type standing struct {
	head     item.ID
	versions int
	// limit is the owner's, and today is set only with one.
	limit time.Duration
	today time.Time
}

// Run sweeps until the context ends.
func (s *Service) Run(ctx context.Context) {
	for wait := firstSweepAfter; await.Sleep(ctx, wait) == nil; wait = sweepEvery {
		s.Life.LogFailure("thinning history", s.Sweep(ctx, time.Now()))
	}
}

// Sweep thins what is due in the scopes that this device may write to and has a current copy of.
func (s *Service) Sweep(ctx context.Context, now time.Time) (failed error) {
	s.sweeping.Lock()
	defer s.sweeping.Unlock()
	settled := map[item.ResourceID]standing{}
	for _, space := range s.Node.Spaces() {
		policy := vault.Retention{Now: now, Before: s.Comments.Outlast}
		if s.Catalog.Owns(space) {
			limit, err := s.limit(space)
			policy.KeepFor, failed = time.Duration(limit.Days)*day, errors.Join(failed, err)
		}
		for _, id := range s.Catalog.ReadableScopes(space) {
			in := vault.Scope{Space: space, ID: id}
			if level, _ := s.Catalog.LevelIn(in); level >= authority.Write && ctx.Err() == nil && s.Node.Freshness(space, id).State.Current() {
				failed = errors.Join(failed, s.sweep(ctx, in, policy, settled))
			}
		}
	}
	s.settled = settled
	return failed
}

func (s *Service) sweep(ctx context.Context, in vault.Scope, policy vault.Retention, settled map[item.ResourceID]standing) error {
	failed := s.parts.Collect(ctx, s.Vault, in, policy.Now)
	for _, doc := range s.Node.Reader.Documents(in.Space, in.ID) {
		if len(doc.Heads) == doc.Versions-doc.SetAside && s.Vault.IsMargin(in, doc) {
			if err := s.Vault.EraseOrphanedMargin(ctx, in, doc.Resource); !errors.Is(err, replicate.ErrNotAlone) {
				failed = errors.Join(failed, err)
			}
			continue
		}
		if len(doc.Heads) == 0 || doc.Partial || doc.Versions == 1 || doc.Versions <= vault.LeastThinned && policy.KeepFor == 0 {
			continue
		}
		now := standing{head: doc.Heads[0], versions: doc.Versions, limit: policy.KeepFor}
		if policy.KeepFor > 0 {
			now.today = policy.Now.Truncate(day)
		}
		more := false
		if s.settled[doc.Resource] != now {
			var err error
			policy.Settled = s.settled[doc.Resource].versions
			_, more, err = s.Vault.Thin(ctx, in, doc.Resource, policy)
			// What cannot be read here, or is for an admin to thin, is no failure.
			if !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, vault.ErrNoKey) && !errors.Is(err, replicate.ErrNotAlone) {
				failed, more = errors.Join(failed, err), more || err != nil
			}
		}
		if !more {
			settled[doc.Resource] = now
		} else {
			settled[doc.Resource] = standing{versions: cmp.Or(policy.Settled, max(1, doc.Versions-lookBack))} // With no head, it is looked at again.
		}
	}
	return failed
}
