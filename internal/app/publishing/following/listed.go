package following

import (
	"context"
	"strings"

	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/base/codec"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// ListEntry is the kind of entry in the person's list that has a followed link, so that all their devices follow it.
const ListEntry = "follow"

func listKey(resource item.ResourceID) string { return ownlist.Key(ListEntry, resource) }

func (s *Service) proxied() bool { return s.Home.Settings.Get().Proxy != "" }

// share lists a link, unless it is private. A device behind a proxy lists none.
func (s *Service) share(f followed) error {
	if settings := s.Home.Settings.Get(); settings.Community || settings.Source || s.proxied() || f.Private {
		return nil
	}
	return s.Mesh.Set(listKey(f.Link.Resource), codec.Marshal(f.given()))
}

// checkRoom refuses one more link where it could crowd the person's spaces out of the list.
func (s *Service) checkRoom() error {
	if len(s.kept.table.Get()) >= maxFollowed || listedBytes(s.Mesh.List()) >= maxListedBytes {
		return schema.Errorf(schema.CodeTooLarge, "this peer follows %d documents already", len(s.kept.table.Get())).
			WithHint("drop some with `harborline follow stop`")
	}
	return ownlist.CheckRoomForMinor(s.Mesh)
}

func listedBytes(list map[string][]byte) (size int) {
	for key, value := range list {
		if strings.HasPrefix(key, ListEntry+"/") {
			size += len(key) + len(value)
		}
	}
	return size
}

// reconcile lists what only this device follows, and follows what only the list has.
func (s *Service) reconcile() {
	list := s.Mesh.List()
	size := listedBytes(list)
	for resource, f := range s.kept.table.Get() {
		switch key := listKey(resource); {
		case list[key] != nil || f.Private:
		case s.proxied(): // An earlier release did not note how it was followed.
			f.Private = true
			s.Life.LogFailure("keeping a followed link private", s.kept.table.Put(resource, f))
		case size < maxListedBytes:
			size += len(key) + len(codec.Marshal(f.given()))
			s.Life.LogFailure("listing a followed link", s.share(f))
		}
	}
	for key := range list {
		if id, isFollow := strings.CutPrefix(key, ListEntry+"/"); isFollow {
			s.Life.LogFailure("following a listed link", s.Learn(id))
		}
	}
}

// Learn applies an entry that another of the person's devices has set or deleted.
func (s *Service) Learn(id string) error {
	resource, err := item.ParseResourceID(id)
	if err != nil {
		return err
	}
	s.Life.Go(func(ctx context.Context) {
		s.Life.Poll(ctx, maxFollowPause, s.started.Load)
		switch _, listed := s.listed(resource); {
		case !s.started.Load():
		case listed:
			s.keepCurrent(resource)
		default:
			if err := s.drop(ctx, resource); schema.CodeOf(err) != schema.CodeNotFound {
				s.Life.LogFailure("ending a follow", err)
			}
		}
	})
	return nil
}

// listed returns the link that the person's list has for a document.
func (s *Service) listed(resource item.ResourceID) (link links.Public, found bool) {
	err := codec.Unmarshal(s.Mesh.List()[listKey(resource)], &link)
	return link, err == nil && link.Resource == resource && links.Link{Hosts: link.Hosts}.Check() == nil
}

// wanted returns what is kept of a document, or only its link if it is listed and has yet to be fetched.
func (s *Service) wanted(resource item.ResourceID) (f followed, found bool) {
	if f, found = s.kept.table.Lookup(resource); !found {
		f.Link, found = s.listed(resource)
	}
	return f, found
}
