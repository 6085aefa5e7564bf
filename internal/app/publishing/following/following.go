// Package following keeps copies of other people's public documents.
package following

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/links"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/connect"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Service follows public documents.
type Service struct {
	Dialer connect.Dialer
	Home   *home.Home
	Mesh   *mesh.Mesh

	Life *lifetime.Lifetime

	// started is set once the table is loaded. The list may bring news before that.
	started    atomic.Bool
	kept       kept
	refreshing await.Locks[item.ResourceID]
	visits     visits
}

// kept is the public documents that this peer keeps copies of.
type kept struct {
	table home.Table[item.ResourceID, followed]
	// watchers has a value for each document that a goroutine keeps current.
	watchers sync.Map
	// stale has a *staleness for each document that the last attempt, if there was one, did not bring up to date.
	stale sync.Map
	// damaged has a value for each document whose copy has failed its check.
	damaged sync.Map
}

// followed is the latest version that was verified.
type followed struct {
	Link      links.Public `json:"link"`
	Version   item.ID      `json:"version"`
	Digest    string       `json:"digest"`
	Path      string       `json:"path"`
	Size      int64        `json:"size"`
	Time      time.Time    `json:"time"`
	Withdrawn bool         `json:"withdrawn,omitempty"`
	// Sum is the SHA-256 of the copy. Releases up to 0.6.0 kept none, so such a copy is fetched once more.
	Sum string `json:"sum,omitempty"`
	// Private is set if it was followed behind a proxy. It is never listed, since the person's other devices would show the hosts their addresses.
	Private bool `json:"private,omitempty"`
	trust
}

// given returns the link without the hosts that a search has found, which another device must not take for the user's.
func (f followed) given() links.Public {
	hosts := slices.DeleteFunc(slices.Clone(f.Link.Hosts), func(h links.Host) bool { return len(f.Named) > 0 && !slices.Contains(f.Named, h.Key) })
	return links.Public{Resource: f.Link.Resource, Hosts: hosts}
}

// Start loads what is followed, and keeps it current until the peer stops.
func (s *Service) Start() (err error) {
	if s.kept.table, err = home.LoadTable[item.ResourceID, followed](s.Home, "following.json"); err != nil {
		return err
	}
	var current []string
	for _, f := range s.kept.table.Get() {
		current = append(current, f.copyName())
	}
	s.copies().Prune(current)
	for resource := range s.kept.table.Get() {
		s.markStale(resource)
		s.keepCurrent(resource)
	}
	s.reconcile()
	s.started.Store(true)
	return nil
}

// Follow fetches a public document now, and keeps the copy current from then on.
func (s *Service) Follow(ctx context.Context, req schema.FollowRequest) (schema.Followed, error) {
	link, err := s.resolvePublic(req.Link)
	if err != nil {
		return schema.Followed{}, err
	}
	if _, known := s.kept.table.Lookup(link.Resource); !known {
		if err := s.checkRoom(); err != nil {
			return schema.Followed{}, err
		}
	}
	f, err := s.refresh(ctx, link, true)
	if err != nil {
		return schema.Followed{}, err
	}
	s.keepCurrent(link.Resource)
	s.Life.LogFailure("listing a followed link", s.share(f))
	return s.describeFollowed(f), nil
}

// resolvePublic reads a link, or the start of a followed document's ID.
func (s *Service) resolvePublic(text string) (links.Public, error) {
	all := s.kept.table.Get()
	switch found := input.WithPrefix(codec.SortIDs(slices.Collect(maps.Keys(all))), text); len(found) {
	case 0:
		return links.ParsePublic(text)
	case 1:
		return all[found[0]].Link, nil
	default:
		return links.Public{}, input.Ambiguous("followed documents", text, found)
	}
}

func (s *Service) describeFollowed(f followed) schema.Followed {
	_, stale := s.kept.stale.Load(f.Link.Resource)
	return schema.Followed{
		Link: f.Link.String(), Resource: f.Link.Resource.String(), Version: f.Version.String(),
		Path: f.Path, Size: f.Size, Time: f.Time, Withdrawn: f.Withdrawn, Stale: stale,
	}
}

// List lists the followed documents, by name.
func (s *Service) List() []schema.Followed {
	list := []schema.Followed{}
	for _, f := range s.kept.table.Get() {
		list = append(list, s.describeFollowed(f))
	}
	slices.SortFunc(list, func(a, b schema.Followed) int {
		return cmp.Or(strings.Compare(a.Path, b.Path), strings.Compare(a.Resource, b.Resource))
	})
	return list
}

func errNotFollowed() error {
	return schema.Errorf(schema.CodeNotFound, "this peer does not follow that document").WithHint("`harborline follow list` shows what it follows")
}

// Unfollow forgets a followed document and deletes its copy, on all the person's devices.
func (s *Service) Unfollow(ctx context.Context, req schema.FollowRequest) error {
	link, err := s.resolvePublic(req.Link)
	if err != nil {
		return err
	}
	return s.drop(ctx, link.Resource)
}

func (s *Service) drop(ctx context.Context, resource item.ResourceID) error {
	unlock, err := s.lockFollowed(ctx, resource)
	if err != nil {
		return err
	}
	defer unlock()
	f, ok := s.kept.table.Lookup(resource)
	_, listed := s.listed(resource)
	s.Mesh.Delete(listKey(resource))
	s.Mesh.SaveProfile() // Or after a crash the list would bring it back.
	if !ok && listed {
		return nil
	} else if !ok {
		return errNotFollowed()
	}
	s.kept.stale.Delete(resource)
	return errors.Join(s.kept.table.Delete(resource), s.copies().Remove(f.copyName()))
}

func (s *Service) lockFollowed(ctx context.Context, resource item.ResourceID) (unlock func(), err error) {
	if err := s.refreshing.Lock(ctx, resource); err != nil {
		return nil, err
	}
	return func() { s.refreshing.Unlock(resource) }, nil
}

// keepCurrent asks for news of a document until it is no longer followed:
// soon after a change, and ever less often while there is none.
func (s *Service) keepCurrent(resource item.ResourceID) {
	if _, running := s.kept.watchers.LoadOrStore(resource, true); running {
		return
	}
	s.Life.Go(func(ctx context.Context) {
		for pause := minFollowPause; ; pause = min(2*pause, maxFollowPause) {
			if await.Sleep(ctx, pause/2+rand.N(pause/2)) != nil {
				return
			}
			old, ok := s.wanted(resource)
			if !ok {
				s.kept.watchers.Delete(resource)
				if _, again := s.wanted(resource); again {
					s.keepCurrent(resource)
				}
				return
			}
			if now, err := s.refresh(ctx, old.Link, false); err == nil && now.Digest != old.Digest {
				pause = minFollowPause / 2
			}
		}
	})
}
