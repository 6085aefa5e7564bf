package vault

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// HoldsPublic reports whether this device is given a space's public scope.
func (v *Vault) HoldsPublic(space authority.SpaceID) (holds bool) {
	_ = v.node.Graph(space, func(g *authority.Graph) { holds = gate.Holds(g, v.me, space.Public()) }) // An unknown space gives nothing.
	return holds
}

// ErrStub is a public version that this device has not been given. Like one with no key it stays in the history, so that an erasure can name it.
var ErrStub error = stubError{}

type stubError struct{}

func (stubError) Error() string { return ErrWithheld.Error() }
func (stubError) Unwrap() error { return ErrNoKey }

// IsStub reports whether this device has only the stub of a public version.
func (v *Vault) IsStub(in Scope, version item.ID) bool {
	it, err := v.node.Reader.Item(in.Space, version)
	return err == nil && it.Stub
}

// hasWholeHead reports whether a head of a public document is no stub. Those that are have then lost to it.
func (s *scope) hasWholeHead(doc replicate.Document) bool {
	return slices.ContainsFunc(doc.Heads, func(head item.ID) bool { return !s.v.IsStub(s.Scope, head) })
}

// An admin without history is not given replaced public versions, and a current one may keep some of their blobs.
// So an admin who has those copies them into a salvage, which the gate does let through.

// supplyEditionsSoon has that done in the background.
func (v *Vault) supplyEditionsSoon(space authority.SpaceID) {
	if s, err := v.scope(Scope{space, space.Public()}); err == nil && s.isAdmin(v.me) {
		s.later(func(o *owed) { o.editions = true })
	}
}

// supplyEditions does it for all of a space's public documents. A device that is behind waits, since the copies may be on their way.
func (v *Vault) supplyEditions(space authority.SpaceID) (failed error) {
	s, err := v.scope(Scope{space, space.Public()})
	if err != nil || !s.isAdmin(v.me) || v.node.Freshness(space, s.ID).State.InProgress() {
		return nil //nolint:nilerr // Only a holder of the scope can.
	}
	docs := v.node.Reader.Documents(space, s.ID)
	if len(docs) == 0 {
		return nil
	}
	admins := s.adminsWithoutHistory()
	for i := 0; i < len(docs) && len(admins) > 0; i++ {
		for _, head := range docs[i].Heads {
			failed = errors.Join(failed, s.supplyEdition(docs[i].Resource, head, admins))
		}
	}
	return failed
}

func (s *scope) supplyEdition(resource item.ResourceID, head item.ID, to []identity.DeviceID) error {
	borrowed, _ := s.borrowedBy(resource, head) // What this device cannot read is left to another.
	if !slices.ContainsFunc(to, func(device identity.DeviceID) bool {
		return s.v.node.Reader.Withheld(s.Space, resource, borrowed, device)
	}) ||
		s.v.node.Reader.Withheld(s.Space, resource, borrowed, s.v.me) {
		return nil
	}
	return (&rescuer{salvager: salvager{s: s, resource: resource}, copied: map[item.Origin]bool{}}).makeWhole(head)
}

func (s *scope) adminsWithoutHistory() (devices []identity.DeviceID) {
	root := s.Space.Root()
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { // An unknown space has none.
		for _, reader := range g.Readers(root) {
			if device := reader.Device(); g.DeviceLevel(device, root) == authority.Admin && !g.MayOpen(device, root, g.Heads(), true) {
				devices = append(devices, device)
			}
		}
	})
	return devices
}
