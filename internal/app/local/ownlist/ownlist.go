// Package ownlist writes the person's self-sealed list, which their home peers keep.
package ownlist

import (
	"strings"

	"harborline/internal/app/local/lifetime"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// List is how a person's devices tell each other of spaces, contacts and aliases.
type List struct {
	Mesh *mesh.Mesh
	Role mesh.Role

	Life *lifetime.Lifetime
}

// The person's self-sealed list, which their home peers keep, has an entry for
// each space and each contact. It is how a new or wiped device finds them.
const (
	SpaceEntry   = "space"
	ContactEntry = "contact"
	// ShownEntry is for a community peer that has been shown the key of one of the devices.
	ShownEntry = "shown"
	// GuardedEntry is for one that has seen an alias at the person's address, and is never shown that key. It outlasts the alias.
	GuardedEntry = "guarded"
	// AliasEntry and AliasKeyEntry bring aliases to the person's other devices.
	AliasEntry    = "alias"
	AliasKeyEntry = "alias-key"
	// AliasTermsEntry sorts before AliasEntry, so that no device hears of an alias without its terms.
	AliasTermsEntry = "alias-terms"
)

// Key returns the name of an entry.
func Key(kind string, id [32]byte) string { return kind + "/" + codec.FormatID(id) }

// ListedSpace returns the space that an entry is for, if it is for one.
func ListedSpace(key string) (authority.SpaceID, bool) {
	id, isSpace := strings.CutPrefix(key, SpaceEntry+"/")
	space, err := authority.ParseSpaceID(id)
	return space, isSpace && err == nil
}

// Guarded returns the peers that have a [GuardedEntry].
func Guarded(m *mesh.Mesh) []identity.DeviceID { return peersWith(m, GuardedEntry) }

// Shown returns those that have a [ShownEntry].
func Shown(m *mesh.Mesh) []identity.DeviceID { return peersWith(m, ShownEntry) }

func peersWith(m *mesh.Mesh, kind string) (peers []identity.DeviceID) {
	for key := range m.List() {
		id, ofKind := strings.CutPrefix(key, kind+"/")
		if peer, err := identity.ParseDeviceID(id); ofKind && err == nil {
			peers = append(peers, peer)
		}
	}
	return peers
}

// Publish sets an entry of the list, or deletes it if value is nil.
func (l *List) Publish(kind string, id [32]byte, value any) {
	if l.Role == mesh.RoleCommunity {
		return
	}
	key := Key(kind, id)
	if value == nil {
		l.Mesh.Delete(key)
		return
	}
	l.Life.LogFailure("updating the list", l.Mesh.Set(key, codec.Marshal(value)))
}
