package vault

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// salvager copies blobs out of a document's items that are being erased.
type salvager struct {
	s        *scope
	resource item.ResourceID
	nonce    [32]byte

	batch     document.Batch
	origins   []byte
	published []item.ID
}

// keep adds blobs to the salvage.
func (x *salvager) keep(blobs []item.Origin) error {
	for _, origin := range blobs {
		data, err := x.s.v.node.Reader.Blob(x.s.Space, x.resource, origin.Item, int(origin.Index))
		if err == nil && (len(x.batch.Payload)+len(data) > item.MaxPayload || len(x.batch.Blobs) == item.MaxBlobs) {
			err = x.flush(nil)
		}
		if err != nil {
			return err
		}
		x.batch.Blobs = append(x.batch.Blobs, item.Blob{ID: item.HashBlob(data), Size: uint32(len(data))})
		x.batch.Payload, x.origins = append(x.batch.Payload, data...), origin.Append(x.origins)
	}
	return nil
}

// flush publishes what has been added, and says that some versions now have all their blobs.
func (x *salvager) flush(spared []item.ID) error {
	if len(x.batch.Blobs)+len(spared) == 0 {
		return nil
	}
	it, err := x.s.publish(item.Salvage, x.batch.Payload, len(x.batch.Payload) > item.TargetPayload, func(body *item.Body) (err error) {
		body.Nonce, body.Blobs, body.Sealed, body.Needs = x.nonce, x.batch.Blobs, x.origins, spared
		body.Stamp, err = x.s.fullStamp()
		return err
	})
	if err == nil {
		x.batch, x.origins, x.published = document.Batch{}, nil, append(x.published, it.ID)
	}
	return err
}

// itemsErased forgets what was read of erased items, and saves what others need of them.
// It reports whether this device may read them.
func (v *Vault) itemsErased(in Scope, resource item.ResourceID) bool {
	v.recent.drop(in)
	v.report("keep what saved versions may need of erased ones", v.newScope(in).salvageBlind(resource))
	v.report("finish the salvage of a hand-over", v.newScope(in).finishBlind(resource))
	s, err := v.scope(in)
	if err != nil {
		return false
	}
	s.touch(resource)
	if v.level(in, v.me) >= authority.Write {
		v.report("keep what later versions need of erased ones", s.rescue(resource))
	}
	return true
}

// rescue salvages what an eraser left out, because it had not seen a version or because it lied.
// Each person sees to their own versions and to those that the eraser had not seen, and an admin to all.
func (s *scope) rescue(resource item.ResourceID) error {
	node, admin := s.v.node, s.isAdmin(s.v.me)
	peril := node.Eraser.Peril(s.Space, resource)
	if len(peril.Versions) == 0 {
		return nil
	}
	safe := map[item.ID]bool{}
	for _, id := range slices.Concat(revisionIDs(node.Reader.History(s.Space, resource)), node.Eraser.Carriers(s.Space, resource)) {
		safe[id] = !peril.Doomed[id]
	}
	x, seen, copied := salvager{s: s, resource: resource}, map[item.Origin]bool{}, map[item.Origin]bool{}
	var spared []item.ID
	for _, id := range peril.Versions {
		it, err := s.item(item.Version, id)
		if err != nil || !admin && !s.samePerson(it.Author, s.v.me) && !slices.Contains(peril.Exposed, id) {
			continue
		}
		x.nonce = it.Nonce
		// While the original is here, a copy that another writer made and could erase again will not do.
		lasts := func(origin item.Origin) bool {
			return slices.ContainsFunc(node.Eraser.Salvagers(s.Space, resource, origin), func(by identity.DeviceID) bool {
				return !peril.Doomed[origin.Item] || s.samePerson(by, it.Author) || s.isAdmin(by)
			})
		}
		// An eraser who has not seen it may be followed by others, so an exposed version gets a copy of all that it borrows.
		exposed := slices.Contains(peril.Exposed, id)
		ver, err := s.version(resource, id)
		if err == nil {
			var failed error
			err = ver.EachBlob(blobs{s, resource}, func(ref *document.Ref) bool {
				origin := item.Origin{Item: ref.Item, Index: ref.Index}
				if copied[origin] || seen[origin] && !exposed {
					return exposed
				}
				var err error
				if exposed && ref.Item != id || !safe[ref.Item] && !lasts(origin) {
					err = x.keep([]item.Origin{origin})
					copied[origin] = err == nil
				}
				seen[origin], failed = err == nil, errors.Join(failed, err)
				return true
			})
			if err = errors.Join(err, failed); err != nil {
				clear(seen) // A page that was passed may be the one that is short.
			}
		}
		if errors.Is(err, replicate.ErrNoRoom) {
			return err
		}
		// In the end its author gives up what nobody has, or its later versions would never be saved.
		// It never gives up a saved one: the peer that saved it has the blobs, however long it is away.
		lost := it.Author == s.v.me && peril.Overdue && node.Writes.State(s.Space, id) < replicate.Saved
		if exposed && (err == nil || lost || errors.Is(err, document.ErrInvalid)) {
			spared = append(spared, id)
		}
	}
	return x.finish(spared)
}

func (x *salvager) finish(spared []item.ID) error {
	for batch := range slices.Chunk(spared, item.MaxLinks) {
		if err := x.flush(batch); err != nil {
			return err
		}
	}
	return x.flush(nil)
}

// salvageBlind is a host's last resort for a saved version that no writer has seen to: it keeps every blob
// that is being erased. The keys of those that only erased versions had are gone, and an admin's device trims them.
func (s *scope) salvageBlind(resource item.ResourceID) error {
	versions, doomed, err := s.v.node.Eraser.Stranded(s.Space, resource)
	if err != nil || len(versions) == 0 {
		return err
	}
	first, err := s.anyItem(versions[0])
	if err != nil {
		return err
	}
	x := salvager{s: s, resource: resource, nonce: first.Nonce}
	for _, it := range doomed {
		if err := x.keep(it.Origins()); err != nil && !errors.Is(err, replicate.ErrNotFound) {
			return err
		}
	}
	return x.finish(versions)
}

// finishBlind lets admins trim what a host salvaged from a hand-over, once writers have found the versions whole.
func (s *scope) finishBlind(resource item.ResourceID) error {
	node := s.v.node
	if s.v.level(s.Scope, s.v.me) >= authority.Write || len(node.Eraser.Peril(s.Space, resource).Exposed) > 0 {
		return nil
	}
	var last *item.Item
	var spared []item.ID
	for _, id := range node.Eraser.Carriers(s.Space, resource) {
		if it, err := node.Reader.Item(s.Space, id); err == nil && it.Kind == item.Salvage {
			if spared = append(spared, it.Needs...); it.Author == s.v.me {
				last = it
			}
		}
	}
	if last == nil || len(last.Needs) > 0 {
		return nil
	}
	x := salvager{s: s, resource: resource, nonce: last.Nonce}
	return x.finish(spared)
}

// trim erases what hosts have salvaged of a document and no version uses. It waits until all the versions
// that they did it for are here, and can be read.
func (v *Vault) trim(in Scope, resource item.ResourceID) error {
	var blind []*item.Item
	finished := map[identity.DeviceID]bool{}
	for _, id := range v.node.Eraser.Carriers(in.Space, resource) {
		if it, err := v.node.Reader.Item(in.Space, id); err == nil && it.Kind == item.Salvage && v.level(in, it.Author) < authority.Write {
			blind, finished[it.Author] = append(blind, it), len(it.Needs) > 0
		}
	}
	if len(blind) == 0 || slices.ContainsFunc(blind, func(it *item.Item) bool { return !finished[it.Author] || v.awaitsAny(in, resource, it.Needs) }) {
		return nil
	}
	_, err := v.erasing(context.Background(), in, resource, func(x *eraser) error {
		for _, r := range x.history {
			if err := x.s.collectBlobs(resource, r.ID, x.used); err != nil && !errors.Is(err, document.ErrInvalid) {
				return err
			}
		}
		var spent []item.ID
		for _, it := range blind {
			if slices.ContainsFunc(it.Origins(), func(o item.Origin) bool { return !x.used[o] }) {
				spent = append(spent, it.ID)
			}
		}
		return x.erase(item.Thinned, nil, spent)
	})
	return err
}

// awaitsAny reports whether any of some versions is neither here nor erased.
func (v *Vault) awaitsAny(in Scope, resource item.ResourceID, versions []item.ID) bool {
	return slices.ContainsFunc(versions, func(id item.ID) bool {
		fate, _ := v.node.Eraser.Fate(in.Space, in.ID, resource, id)
		_, err := v.node.Reader.Item(in.Space, id)
		return err != nil && fate == replicate.Untouched
	})
}

// noteSalvage has an admin's device look at a host's salvage, and again at each later item of its document.
func (s *scope) noteSalvage(it *item.Item) {
	_, known := s.untrimmed.Load(it.Resource)
	if known || it.Kind == item.Salvage && s.isAdmin(s.v.me) && s.v.level(s.Scope, it.Author) < authority.Write {
		s.untrimmed.Store(it.Resource, nil)
		s.later(func(o *owed) { o.trim = append(o.trim, it.Resource) })
	}
}

func (s *scope) samePerson(a, b identity.DeviceID) (same bool) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { same = g.SamePerson(a, b) })
	return same
}
