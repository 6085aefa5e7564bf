package vault

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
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
		body.Parents = x.published[max(0, len(x.published)-1):] // So that nobody has its word without the blobs.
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
	defer func() {
		v.report("keep what versions may need of erased ones", v.node.Eraser.CopyRemnants(in.Space, resource))
	}()
	s, err := v.scope(in)
	if err != nil {
		return false
	}
	s.touch(resource)
	s.trimAgain(resource)
	if v.level(in, v.me) >= authority.Write {
		v.report("keep what later versions need of erased ones", s.rescue(resource))
		return true
	}
	for _, id := range v.node.Eraser.Peril(in.Space, resource).Doubted {
		_, err := s.borrowedBy(resource, id)
		v.node.Eraser.Examined(in.Space, id, err)
	}
	return true
}

// rescue salvages what an eraser left out, because it had not seen a version or because it lied.
func (s *scope) rescue(resource item.ResourceID) error {
	peril := s.v.node.Eraser.Peril(s.Space, resource)
	x := &rescuer{salvager: salvager{s: s, resource: resource}, copied: map[item.Origin]bool{}}
	for _, id := range peril.Doubted {
		if !s.v.node.Eraser.InDoubt(s.Space, id) { // It was only for what it builds on.
			continue
		}
		err := x.makeWhole(id)
		if s.v.node.Eraser.Examined(s.Space, id, err); errors.Is(err, replicate.ErrNoRoom) {
			return err
		}
	}
	if len(peril.Versions) == 0 {
		return nil
	}
	return x.checkEraser(peril)
}

// rescuer salvages for versions that stay.
type rescuer struct {
	salvager
	copied map[item.Origin]bool
}

func (x *rescuer) keepOnce(origin item.Origin) (err error) {
	if !x.copied[origin] {
		err = x.keep([]item.Origin{origin})
		x.copied[origin] = err == nil
	}
	return err
}

// makeWhole copies all that a version in doubt borrows, since more erasers may follow who have not seen it, and
// then says that it is whole. If a blob is not to be had, it copies none.
func (x *rescuer) makeWhole(id item.ID) error {
	s := x.s
	it, err := s.item(item.Version, id)
	if err != nil {
		return err
	}
	x.nonce = it.Nonce
	borrowed, err := s.borrowedBy(x.resource, id)
	if errors.Is(err, document.ErrInvalid) && it.Author != s.v.me {
		return x.flush([]item.ID{id}) // No blob would make it readable.
	} else if err != nil {
		return err
	}
	for _, origin := range borrowed { // A light device fetches them all before it stores any.
		if _, err := s.v.node.Reader.Blob(s.Space, x.resource, origin.Item, int(origin.Index)); err != nil {
			return err
		}
	}
	for _, origin := range borrowed {
		if err := x.keepOnce(origin); err != nil {
			return err
		}
	}
	return x.flush([]item.ID{id})
}

// borrowedBy returns the blobs that a version uses of other items. It fails if a held item does not account for each.
func (s *scope) borrowedBy(resource item.ResourceID, id item.ID) ([]item.Origin, error) {
	used := map[item.Origin]bool{}
	if err := s.collectBlobs(resource, id, used); err != nil {
		return nil, err
	}
	maps.DeleteFunc(used, func(origin item.Origin, _ bool) bool { return origin.Item == id })
	borrowed := slices.SortedFunc(maps.Keys(used), func(a, b item.Origin) int {
		return cmp.Or(codec.CompareIDs(a.Item, b.Item), cmp.Compare(a.Index, b.Index))
	})
	for _, origin := range borrowed {
		if err := s.v.node.Eraser.FindBlob(s.Space, resource, origin); err != nil {
			return nil, err
		}
	}
	return borrowed, nil
}

// checkWhole fails for a version that an erasure has left short of blobs. What remains of it is erased text, so none is given out.
func (s *scope) checkWhole(ver *version) (err error) {
	if s.v.node.Eraser.InDoubt(s.Space, ver.item.ID) {
		_, err = s.borrowedBy(ver.item.Resource, ver.item.ID)
	}
	return err
}

// checkEraser copies what an eraser said that it had seen to, and had not. Each person does so for their own versions, and an admin for all.
func (x *rescuer) checkEraser(peril replicate.Peril) error {
	s, node := x.s, x.s.v.node
	admin, safe, seen := s.isAdmin(s.v.me), map[item.ID]bool{}, map[item.Origin]bool{}
	for _, id := range slices.Concat(revisionIDs(node.Reader.History(s.Space, x.resource)), node.Eraser.Carriers(s.Space, x.resource)) {
		safe[id] = !peril.Doomed[id]
	}
	for _, id := range peril.Versions {
		ver, err := s.version(x.resource, id)
		if err != nil || !admin && !s.samePerson(ver.item.Author, s.v.me) {
			continue
		}
		x.nonce = ver.item.Nonce
		// While the original is here, a copy that another writer made and could erase again will not do.
		lasts := func(origin item.Origin) bool {
			return slices.ContainsFunc(node.Eraser.Salvagers(s.Space, x.resource, origin), func(by identity.DeviceID) bool {
				return !peril.Doomed[origin.Item] || s.samePerson(by, ver.item.Author) || s.isAdmin(by)
			})
		}
		var failed error
		err = ver.EachBlob(blobs{s, x.resource}, func(ref *document.Ref) bool {
			origin := item.Origin{Item: ref.Item, Index: ref.Index}
			if seen[origin] {
				return false
			}
			if seen[origin] = true; !safe[ref.Item] && !lasts(origin) {
				failed = errors.Join(failed, x.keepOnce(origin))
			}
			return true
		})
		if err = errors.Join(err, failed); errors.Is(err, replicate.ErrNoRoom) {
			return err
		} else if err != nil {
			clear(seen) // A page that was passed may be the one that is short.
		}
	}
	return x.flush(nil)
}

func (x *salvager) finish(spared []item.ID) error {
	for batch := range slices.Chunk(spared, item.MaxLinks) {
		if err := x.flush(batch); err != nil {
			return err
		}
	}
	return x.flush(nil)
}

// trim erases what was salvaged blind of a document and no version uses. It waits until all the versions
// that it was kept for are here, and none is in doubt.
func (v *Vault) trim(in Scope, resource item.ResourceID) error {
	var blind []*item.Item
	for _, id := range v.node.Eraser.Carriers(in.Space, resource) {
		if it, err := v.node.Reader.Item(in.Space, id); err == nil && it.Blind() {
			blind = append(blind, it)
		}
	}
	if len(blind) == 0 || len(v.node.Eraser.Peril(in.Space, resource).Doubted) > 0 ||
		slices.ContainsFunc(blind, func(it *item.Item) bool { return v.awaitsAny(in, resource, it.Needs) }) {
		return nil
	}
	_, err := v.erasing(context.Background(), in, resource, func(x *eraser) error {
		if err := x.collectUsed(); err != nil {
			return err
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

// noteSalvage has an admin's device look at a blind salvage, and again at each later item of its document.
func (s *scope) noteSalvage(it *item.Item) {
	if it.Blind() && s.isAdmin(s.v.me) {
		s.untrimmed.Store(it.Resource, nil)
	}
	s.trimAgain(it.Resource)
}

func (s *scope) trimAgain(resource item.ResourceID) {
	if _, known := s.untrimmed.Load(resource); known {
		s.later(func(o *owed) { o.trim = append(o.trim, resource) })
	}
}

func (s *scope) samePerson(a, b identity.DeviceID) (same bool) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { same = g.SamePerson(a, b) })
	return same
}
