package devices

import (
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// To keep a space off a device is to retire the device in that space alone. The record has no
// notice, so nobody can carry it into another space, and it keeps every grant that the device made.

// Resolve reads the name or the ID of one of this person's devices.
func (s *Service) Resolve(device string) (identity.Chain, error) {
	if err := s.Self.CheckManagesDevices(); err != nil {
		return identity.Chain{}, err
	}
	return s.resolveDevice(device)
}

// IsKeptOff reports whether a space is kept off a device of this person's, or off one that linked it.
func (s *Service) IsKeptOff(space authority.SpaceID, device identity.Chain) bool {
	return s.Catalog.IsKeptOff(space, device)
}

// Exclusion is the keys that are to lose a space.
type Exclusion struct {
	Space authority.SpaceID
	Keys  []identity.Chain
	// Recovery returns the person's secret. It is asked only if this device may not retire one of the keys.
	Recovery func() (*identity.Recovery, error)
}

// Excluded returns this person's live devices in the space that stand at or below the keys.
func (s *Service) Excluded(x Exclusion) ([]identity.Chain, error) {
	return catalog.InGraph(s.Node, x.Space, func(g *authority.Graph) ([]identity.Chain, error) {
		return slices.DeleteFunc(g.Devices(s.Device.Person()), func(chain identity.Chain) bool {
			return !slices.ContainsFunc(x.Keys, func(key identity.Chain) bool { return chain.Contains(key.Device()) })
		}), nil
	})
}

// Exclude cuts the keys from the space, and waits for its hosts to confirm that.
func (s *Service) Exclude(ctx context.Context, x Exclusion, w schema.Waiting) (schema.Confirmation, error) {
	if err := input.CheckWaiting(w); err != nil {
		return schema.Confirmation{}, err
	}
	signers := make([]authority.Signer, len(x.Keys))
	for i, key := range x.Keys {
		var err error
		if s.Device.Chain().Contains(key.Device()) {
			err = s.checkNothingUnsaved(x.Space)
		}
		if signers[i] = s.Device; err == nil && !key.Answers(s.Device.ID()) {
			signers[i], err = x.Recovery()
		}
		if err != nil {
			return schema.Confirmation{}, err
		}
	}
	if !s.hasCurrentRecords(x.Space) {
		return schema.Confirmation{}, schema.Errorf(schema.CodeUnavailable, "the space is not in sync, so its hosts would go on serving the device").
			WithHint("go online, and wait until `harborline status` says in sync")
	}
	for _, key := range x.Keys {
		s.takeOverLease(x.Space, key.Device())
	}
	var cuts []*authority.Record
	err := s.Ledger.Change(x.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		for i, key := range x.Keys {
			if !g.Excluded(key.Device()) { // Even one that is retired, or its holder would be given another.
				cut, err := g.Exclude(signers[i], key)
				if err != nil {
					return nil, err
				}
				cuts = append(cuts, cut)
			}
		}
		return cuts, nil
	})
	if apitypes.Failed(err) {
		return schema.Confirmation{}, err
	}
	return s.Ledger.ConfirmRecords(ctx, catalog.RootOf(x.Space), w, append(cuts, s.Ledger.PendingIn(x.Space)...)...)
}

// ExcludeAhead durably keeps a space off a key that is not in use yet. The key is enrolled too,
// so that it is a former member from the start, and can bring the hosts these records and later retirements.
func (s *Service) ExcludeAhead(space authority.SpaceID, recovery *identity.Recovery, key *identity.Device) error {
	return s.Ledger.ChangeDurably(s.Life.Ctx, space, func(g *authority.Graph) ([]*authority.Record, error) {
		enrolment, err := g.Admit(key.Card())
		if err != nil {
			return nil, err
		}
		cut, err := g.Exclude(recovery, key.Chain())
		return append(enrolment, cut), err
	})
}

// checkNothingUnsaved refuses to cut this device while it has work that it would then export, and so keep.
func (s *Service) checkNothingUnsaved(space authority.SpaceID) error {
	if status, _ := s.Node.SpaceStatus(space); status.Unsaved > 0 {
		return schema.Errorf(schema.CodeConflict, "this device has work in the space that no other peer has yet").
			WithHint("stay online until `harborline status` shows nothing unsaved")
	}
	return nil
}
