package preview

import (
	"harborline/internal/base/codec"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// exported is one document with its heads, as a device stores it.
type exported struct {
	_                  struct{} `cbor:",toarray"`
	Resource           item.ResourceID
	Heads              []item.ID
	Versions, SetAside uint32
	// Items has each head that the preview held, and Blobs what came with it.
	Items, Blobs [][]byte
}

// Export encodes a document that has been named.
func (s *Scope) Export(resource item.ResourceID) []byte {
	d := s.documents[resource]
	x := exported{Resource: resource, Heads: d.Heads, Versions: d.Versions, SetAside: d.SetAside}
	if len(d.Disputed) > 0 { // Its heads alone would pass for its text.
		x.Heads = nil
	}
	for _, id := range x.Heads {
		if h, known := s.find(id); known {
			x.Items, x.Blobs = append(x.Items, h.raw), append(x.Blobs, h.blobs)
		}
	}
	return codec.Marshal(x)
}

// Import puts back what [Scope.Export] gave. No more of the document is expected, so it counts as whole.
func (s *Scope) Import(data []byte) error {
	var x exported
	if err := codec.Unmarshal(data, &x); err != nil {
		return err
	}
	for i, raw := range x.Items[:min(len(x.Items), len(x.Blobs))] {
		it, err := item.Parse(raw)
		if err == nil {
			err = s.AddHead(it, x.Blobs[i])
		}
		if err != nil {
			return err
		}
	}
	return s.AddPage([]protocol.Previewed{{Resource: x.Resource, Heads: x.Heads, Versions: x.Versions, SetAside: x.SetAside, Whole: true}})
}
