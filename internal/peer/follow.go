package peer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/sync/item"
)

// following is the public documents that this peer keeps copies of.
type following struct {
	table home.Table[item.ResourceID, followed]
	// watchers has a value for each document that a goroutine keeps current.
	watchers sync.Map
	// stale holds, as keys, the documents that no host confirmed at the last attempt.
	stale sync.Map
}

// followed is the latest version that was verified. Its Serial is what keeps a host from turning the clock back.
type followed struct {
	Link      publicLink `json:"link"`
	Version   item.ID    `json:"version"`
	Digest    string     `json:"digest"`
	Serial    uint64     `json:"serial"`
	Path      string     `json:"path"`
	Size      int64      `json:"size"`
	Time      time.Time  `json:"time"`
	Withdrawn bool       `json:"withdrawn,omitempty"`
}

func (p *Peer) startFollowing() (err error) {
	if p.following.table, err = home.LoadTable[item.ResourceID, followed](p.home, "following.json"); err != nil {
		return err
	}
	var current []string
	for _, f := range p.following.table.Get() {
		current = append(current, f.copyName())
	}
	p.copies().Prune(current)
	for resource := range p.following.table.Get() {
		p.keepCurrent(resource)
	}
	return nil
}

// FollowPublic fetches a public document now, and keeps the copy current from then on.
func (p *Peer) FollowPublic(ctx context.Context, req client.FollowRequest) (client.Followed, error) {
	link, err := p.resolvePublic(req.Link)
	if err != nil {
		return client.Followed{}, err
	}
	if _, known := p.following.table.Lookup(link.Resource); !known && len(p.following.table.Get()) >= maxFollowed {
		return client.Followed{}, client.Errorf(client.CodeTooLarge, "this peer follows %d documents already", maxFollowed).
			WithHint("drop some with `harborline follow stop`")
	}
	f, err := p.refresh(ctx, link, true)
	if err != nil {
		return client.Followed{}, err
	}
	p.keepCurrent(link.Resource)
	return p.describeFollowed(f), nil
}

// resolvePublic reads a link, or the start of a followed document's ID.
func (p *Peer) resolvePublic(text string) (publicLink, error) {
	all := p.following.table.Get()
	switch found := withPrefix(codec.SortIDs(slices.Collect(maps.Keys(all))), text); len(found) {
	case 0:
		return parsePublicLink(text)
	case 1:
		return all[found[0]].Link, nil
	default:
		return publicLink{}, ambiguous("followed documents", text, found)
	}
}

func (p *Peer) describeFollowed(f followed) client.Followed {
	_, stale := p.following.stale.Load(f.Link.Resource)
	return client.Followed{
		Link: f.Link.String(), Resource: f.Link.Resource.String(), Version: f.Version.String(),
		Path: f.Path, Size: f.Size, Time: f.Time, Withdrawn: f.Withdrawn, Stale: stale,
	}
}

// Following lists the followed documents, by name.
func (p *Peer) Following() []client.Followed {
	list := []client.Followed{}
	for _, f := range p.following.table.Get() {
		list = append(list, p.describeFollowed(f))
	}
	slices.SortFunc(list, func(a, b client.Followed) int {
		return cmp.Or(strings.Compare(a.Path, b.Path), strings.Compare(a.Resource, b.Resource))
	})
	return list
}

func errNotFollowed() error {
	return client.Errorf(client.CodeNotFound, "this peer does not follow that document").WithHint("`harborline follow list` shows what it follows")
}

// Unfollow forgets a followed document and deletes its copy.
func (p *Peer) Unfollow(ctx context.Context, req client.FollowRequest) error {
	link, err := p.resolvePublic(req.Link)
	if err != nil {
		return err
	}
	unlock, err := p.lockFollowed(ctx, link.Resource)
	if err != nil {
		return err
	}
	defer unlock()
	f, ok := p.following.table.Lookup(link.Resource)
	if !ok {
		return errNotFollowed()
	}
	p.following.stale.Delete(link.Resource)
	return errors.Join(p.following.table.Delete(link.Resource), p.copies().Remove(f.copyName()))
}

func (p *Peer) lockFollowed(ctx context.Context, resource item.ResourceID) (unlock func(), err error) {
	return p.lockDocument(ctx, documentKey{name: resource.String()})
}

// FollowedContent is the copy of a followed document. The caller closes it.
type FollowedContent struct {
	Content
	Close func() error
}

// GetFollowed opens the copy of a followed document.
func (p *Peer) GetFollowed(text string) (*FollowedContent, error) {
	link, err := p.resolvePublic(text)
	if err != nil {
		return nil, errNotFollowed()
	}
	for {
		f, ok := p.following.table.Lookup(link.Resource)
		if !ok {
			return nil, errNotFollowed()
		}
		if f.Withdrawn {
			return nil, client.Errorf(client.CodeNotFound, "its publisher has withdrawn %q", f.Path).
				WithHint("it comes back if they publish it again; `harborline follow stop` forgets it")
		}
		file, err := p.copies().Open(f.copyName())
		if err == nil {
			return &FollowedContent{Content{file, link.Resource.String(), f.Version.String(), f.Size}, file.Close}, nil
		}
		if now, _ := p.following.table.Lookup(link.Resource); now.Digest == f.Digest { // otherwise an update has just replaced it
			return nil, client.Errorf(client.CodeUnavailable, "the copy of %q is missing", f.Path).WithHint("follow it again while a host is in reach")
		}
	}
}

// keepCurrent asks for news of a document until it is no longer followed:
// soon after a change, and ever less often while there is none.
func (p *Peer) keepCurrent(resource item.ResourceID) {
	if _, running := p.following.watchers.LoadOrStore(resource, true); running {
		return
	}
	p.Go(func(ctx context.Context) {
		for pause := minFollowPause; ; pause = min(2*pause, maxFollowPause) {
			if await.Sleep(ctx, pause/2+rand.N(pause/2)) != nil {
				return
			}
			old, ok := p.following.table.Lookup(resource)
			if !ok {
				p.following.watchers.Delete(resource)
				if _, again := p.following.table.Lookup(resource); again {
					p.keepCurrent(resource)
				}
				return
			}
			if now, err := p.refresh(ctx, old.Link, false); err == nil && now.Digest != old.Digest {
				pause = minFollowPause / 2
			}
		}
	})
}
