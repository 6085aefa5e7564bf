package vault

import (
	"errors"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// heldBlobs is a document.Source that fetches nothing, and remembers the item that it lacked.
type heldBlobs struct {
	blobs
	absent item.ID
}

func (h *heldBlobs) Blob(ref *document.Ref) ([]byte, error) {
	data, err := h.s.v.node.Reader.HeldBlob(h.s.Space, h.resource, ref.Item, int(ref.Index))
	if errors.Is(err, replicate.ErrNotHere) {
		h.absent = ref.Item
	}
	return data, err
}

// firstAbsent returns the first item that a version needs for its content and whose blobs are not here, or zero.
func (s *scope) firstAbsent(ver *version) item.ID {
	src := &heldBlobs{blobs: blobs{s, ver.item.Resource}}
	var last item.ID
	_ = ver.EachRef(src, func(ref *document.Ref) error { // Any other failure is for the reader to meet.
		if ref.Item != last && s.v.node.Reader.Bare(s.Space, ref.Item) {
			src.absent = ref.Item
			return replicate.ErrNotHere
		}
		last = ref.Item
		return nil
	})
	return src.absent
}

// hurry names the items that a version reads from, as far as its pages are here to say.
func (s *scope) hurry(lacking replicate.Event) {
	if ver, err := s.version(lacking.Resource, lacking.Version); err == nil { // Any failure is for a reader to meet.
		_ = ver.EachLevel(&heldBlobs{blobs: blobs{s, lacking.Resource}}, func(items []item.ID) { s.v.node.Reader.Hurry(lacking, items) })
	}
}

// beginFetch starts to fetch what a version lacks, so that a reader who cannot have it hears so before the first byte.
func (s *scope) beginFetch(ver *version) error {
	node := s.v.node
	if doc, _ := node.Latest.Document(s.Space, ver.item.Resource); !doc.Partial {
		return nil
	}
	err := ver.EachLevel(blobs{s, ver.item.Resource}, func(items []item.ID) { node.Latest.Prefetch(s.Space, ver.item.Resource, items) })
	if errors.Is(err, replicate.ErrNotHere) { // Any other failure is for the reader to meet.
		return err
	}
	absent := s.firstAbsent(ver)
	if absent == (item.ID{}) {
		return nil
	}
	node.Reader.Prefetch(s.Space, []item.ID{absent})
	return node.Reader.AwaitBlobs(s.Space, absent)
}

// AvailableOffline reports whether all the content of a listed version is on this device.
func (v *Vault) AvailableOffline(entry Entry) bool {
	if IsInterim(entry.Version) {
		return true
	} else if !entry.Partial && !IsConflictName(entry.Path) || entry.Previewed {
		return !entry.Partial
	}
	s, ver, _, err := v.pickContent(entry.Scope, entry.Resource, entry.Version)
	return err == nil && s.firstAbsent(ver) == item.ID{} && s.holdsSalvaged(ver)
}

// holdsSalvaged reports whether the blobs are here that a version has from erased items. Only a read tells which salvage has one.
func (s *scope) holdsSalvaged(ver *version) bool {
	eraser, src := &s.v.node.Eraser, &heldBlobs{blobs: blobs{s, ver.item.Resource}}
	if eraser.Any(s.Space, s.ID) {
		var last item.ID
		_ = ver.EachRef(src, func(ref *document.Ref) (err error) { // Any other failure is for the reader to meet.
			if ref.Item != last {
				if fate, _ := eraser.Fate(s.Space, s.ID, ver.item.Resource, ref.Item); fate != replicate.Untouched {
					_, err = src.Blob(ref)
				}
			}
			last = ref.Item
			return err
		})
	}
	return src.absent == item.ID{}
}
