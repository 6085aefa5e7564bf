package alias

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Terms say how far an alias is kept apart from its reporter. They only ever gain.
type Terms struct {
	// Proxied is set once any device has run the alias behind a proxy.
	Proxied bool `cbor:"1,keyasint,omitempty" json:"proxied,omitempty"`
	// Shared are the hosts that the reporter was told of when she made the space, since they might come to know her everyday key.
	Shared []identity.DeviceID `cbor:"2,keyasint,omitempty" json:"shared,omitempty"`
	// Guarded are the hosts and relays that met the alias while they had nothing to do with her everyday key. It never dials them.
	Guarded []identity.DeviceID `cbor:"3,keyasint,omitempty" json:"guarded,omitempty"`
	// Met are the hosts that were close to her everyday key already when an alias of an earlier release got its first terms.
	Met []identity.DeviceID `cbor:"4,keyasint,omitempty" json:"met,omitempty"`
}

// Strict reports whether the reporter relies on no host's knowing both of her identities. One who has
// used a proxy connects without it only after she has agreed to show the hosts her address.
func (t Terms) Strict() bool {
	return len(t.Guarded) > 0 && len(t.Shared)+len(t.Met) == 0 && !t.Proxied
}

// Merge returns all that either says.
func (t Terms) Merge(other Terms) Terms {
	return Terms{
		Proxied: t.Proxied || other.Proxied,
		Shared:  codec.SortIDs(slices.Concat(t.Shared, other.Shared)),
		Guarded: codec.SortIDs(slices.Concat(t.Guarded, other.Guarded)),
		Met:     codec.SortIDs(slices.Concat(t.Met, other.Met)),
	}
}

// Equal reports whether two say the same.
func (t Terms) Equal(other Terms) bool {
	return t.Proxied == other.Proxied && slices.Equal(t.Shared, other.Shared) && slices.Equal(t.Guarded, other.Guarded) && slices.Equal(t.Met, other.Met)
}
