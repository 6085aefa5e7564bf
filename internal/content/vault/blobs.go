package vault

import (
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// blobs is a goroutine-safe document.Source for one resource.
type blobs struct {
	s        *scope
	resource item.ResourceID
}

func (b blobs) Blob(ref *document.Ref) ([]byte, error) {
	if it, payload := b.s.v.recent.get(ref.Item); it != nil {
		return b.slice(it, payload, ref)
	}
	return b.s.v.node.Latest.Blob(b.s.Space, b.resource, item.Origin{Item: ref.Item, Index: ref.Index})
}

// slice never yields another resource's blob, whatever a manifest says.
func (b blobs) slice(it *item.Item, payload []byte, ref *document.Ref) ([]byte, error) {
	if it.Resource != b.resource || int(ref.Index) >= len(it.Blobs) {
		return nil, errForeignBlob
	}
	return payload[it.BlobOffset(int(ref.Index)):][:it.Blobs[ref.Index].Size], nil
}

// runs is a document.Source for one reader. When two blobs in a row are
// neighbours, it reads their whole item at once.
type runs struct {
	blobs
	lastItem  item.ID
	lastIndex uint16
	held      *item.Item
	payload   []byte
}

func (s *scope) runs(ver *version) *runs { return &runs{blobs: blobs{s, ver.item.Resource}} }

func (r *runs) Blob(ref *document.Ref) ([]byte, error) {
	if r.held == nil || r.held.ID != ref.Item {
		inRun := ref.Item == r.lastItem && ref.Index == r.lastIndex+1
		r.lastItem, r.lastIndex = ref.Item, ref.Index
		it, payload := r.s.v.recent.get(ref.Item)
		if it == nil && inRun {
			// On failure the one blob may still be sound.
			if loaded, all, err := r.s.v.node.Reader.Load(r.s.Space, ref.Item); err == nil && !loaded.Stub {
				it, payload = loaded, all
			}
		}
		if it == nil {
			return r.blobs.Blob(ref)
		}
		r.held, r.payload = it, payload
	}
	return r.slice(r.held, r.payload, ref)
}
