package vault

import (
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
		data, err := x.s.v.node.Blob(x.s.Space, x.resource, origin.Item, int(origin.Index))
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
	it, err := x.s.publish(item.Salvage, x.batch.Payload, len(x.batch.Payload) > item.TargetPayload, func(body *item.Body) error {
		body.Nonce, body.Blobs, body.Sealed, body.Needs = x.nonce, x.batch.Blobs, x.origins, spared
		return nil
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
// Each person sees to their own versions, and an admin to everyone's.
func (s *scope) rescue(resource item.ResourceID) error {
	node, admin := s.v.node, s.isAdmin(s.v.me)
	peril := node.Peril(s.Space, resource)
	if len(peril.Versions) == 0 {
		return nil
	}
	safe := map[item.ID]bool{}
	for _, id := range slices.Concat(revisionIDs(node.History(s.Space, resource)), node.Carriers(s.Space, resource)) {
		safe[id] = !peril.Doomed[id]
	}
	x, kept := salvager{s: s, resource: resource}, map[item.Origin]bool{}
	var spared []item.ID
	for _, id := range peril.Versions {
		it, err := s.item(item.Version, id)
		if err != nil || !admin && !s.samePerson(it.Author, s.v.me) {
			continue
		}
		x.nonce = it.Nonce
		// While the original is here, a copy that another writer made and could erase again will not do.
		lasts := func(origin item.Origin) bool {
			return slices.ContainsFunc(node.Salvagers(s.Space, resource, origin), func(by identity.DeviceID) bool {
				return !peril.Doomed[origin.Item] || s.samePerson(by, it.Author) || s.isAdmin(by)
			})
		}
		ver, err := s.version(resource, id)
		if err == nil {
			var failed error
			err = ver.EachBlob(blobs{s, resource}, func(ref *document.Ref) bool {
				origin := item.Origin{Item: ref.Item, Index: ref.Index}
				if kept[origin] {
					return false
				}
				var err error
				if !safe[ref.Item] && !lasts(origin) {
					err = x.keep([]item.Origin{origin})
				}
				kept[origin], failed = err == nil, errors.Join(failed, err)
				return true
			})
			if err = errors.Join(err, failed); err != nil {
				clear(kept) // A page that was passed may be the one that is short.
			}
		}
		if errors.Is(err, replicate.ErrNoRoom) {
			return err
		}
		if slices.Contains(peril.Exposed, id) && (err == nil || it.Author == s.v.me || errors.Is(err, document.ErrInvalid)) {
			spared = append(spared, id)
		}
	}
	for batch := range slices.Chunk(spared, item.MaxLinks) {
		if err := x.flush(batch); err != nil {
			return err
		}
	}
	return x.flush(nil)
}

func (s *scope) samePerson(a, b identity.DeviceID) (same bool) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { same = g.SamePerson(a, b) })
	return same
}
