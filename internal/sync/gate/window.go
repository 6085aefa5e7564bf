package gate

import (
	"errors"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// ErrNotPublic is the only refusal that a Window gives, whatever the reason.
var ErrNotPublic = errors.New("there is no such public document")

// Holdings is all that a peer holds, private or not.
type Holdings interface {
	// WithView calls look with the view of one public document, under the lock that guards the graphs.
	WithView(resource item.ResourceID, look func(View))
	// WithHosted calls look with the view of each space that the peer hosts, under the same lock.
	WithHosted(look func(View))
	// Public returns the wanted documents of those spaces' public scopes.
	Public(wanted func(item.ResourceID) bool) []item.ResourceID
	Item(space authority.SpaceID, id item.ID) (*item.Item, error)
	// Carrier returns the item that has a blob of a resource now, and the blob's index in it.
	Carrier(space authority.SpaceID, resource item.ResourceID, blob item.Origin) (*item.Item, int, error)
	// Erased reports whether an ID is that of an erased version of the same document as another.
	Erased(of *item.Item, id item.ID) bool
	// Blob reads the blob at an index of an item.
	Blob(of *item.Item, index int) ([]byte, error)
}

// Window is what an outsider may see of a peer. It owns the Holdings, and returns nothing
// from them but through Decide. So code that is given only a Window cannot leak.
type Window struct{ holdings Holdings }

// NewWindow takes over a peer's holdings.
func NewWindow(h Holdings) Window { return Window{h} }

// Shown is a version of a public document that a Window has let out. It is for one goroutine.
type Shown struct {
	window  Window
	version *item.Item
	// carrier is the item that the last blob came from.
	carrier *item.Item
}

// Latest returns the concurrent latest versions of a public document, or none if an outsider may not have them.
func (w Window) Latest(resource item.ResourceID) (shown []*Shown) {
	var (
		space authority.SpaceID
		heads []item.ID
	)
	w.holdings.WithView(resource, func(v View) {
		if v.Graph != nil {
			space, heads = v.Graph.Space(), v.Latest
		}
	})
	for _, head := range heads {
		version, err := w.holdings.Item(space, head)
		if err != nil {
			return nil
		}
		if s := (&Shown{w, version, version}); s.allowed() {
			shown = append(shown, s)
		}
	}
	return shown
}

// allowed decides whether the version, and the blobs of the carrier, may go out now.
func (s *Shown) allowed() (ok bool) {
	m := &protocol.Public{Version: s.version, Blobs: []protocol.Carried{{By: s.carrier}}}
	s.window.holdings.WithView(s.version.Resource, func(v View) { ok = Decide(identity.DeviceID{}, v, m) == Send })
	return ok
}

// Proof returns what an outsider is told of the version: see [item.Item.Proof].
func (s *Shown) Proof() []byte { return s.version.Proof() }

// Blob returns the blob at an index of an item of the same document, if it has the given hash.
// It fails from the moment that the version is replaced or withdrawn.
func (s *Shown) Blob(carrier item.ID, index int, hash item.BlobID) (protocol.Carried, error) {
	if s.carrier.ID != carrier {
		it, at, err := s.window.holdings.Carrier(s.version.Space, s.version.Resource, item.Origin{Item: carrier, Index: uint16(index)})
		if err != nil {
			return protocol.Carried{}, ErrNotPublic
		}
		s.carrier, index = it, at
	}
	if index >= len(s.carrier.Blobs) || s.carrier.Blobs[index].ID != hash || !s.allowed() {
		return protocol.Carried{}, ErrNotPublic
	}
	data, err := s.window.holdings.Blob(s.carrier, index)
	return protocol.Carried{By: s.carrier, Data: data}, err
}

// SameDocument reports whether an ID is that of an item of the version's document, even an erased one.
func (s *Shown) SameDocument(id item.ID) bool {
	v := s.version
	it, err := s.window.holdings.Item(v.Space, id)
	return err == nil && it.Resource == v.Resource || s.window.holdings.Erased(v, id)
}

// Answer returns the message that carries the version and some of its blobs. A Port decides about it again.
func (s *Shown) Answer(request uint32, blobs []protocol.Carried) *protocol.Public {
	return &protocol.Public{Request: request, Version: s.version, Blobs: blobs}
}
