package devices

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/ownlist"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// A lost device may have been the only one to know of a space or a source, and has to be locked out there too.
// So a retirement is unfinished until that device's list has been read from the home peers.

// salvageEntry is the kind of entry in the person's list that says whether a retired device's list has been read.
const (
	salvageEntry = "salvage"
	salvageDue   = "due"
	salvageDone  = "done"
	// salvageSkipped is for a list that takes the recovery key, where no retirement waits for it. A recovery has most often read it.
	salvageSkipped = "skipped"
)

func salvageKey(lost identity.DeviceID) string { return ownlist.Key(salvageEntry, lost) }

// leadsToASpace leaves out contacts, for one, since a contact's grants are followed unasked.
func leadsToASpace(key string) bool {
	kind, _, _ := strings.Cut(key, "/")
	return slices.Contains([]string{
		ownlist.SpaceEntry, ownlist.AliasEntry, ownlist.AliasKeyEntry, ownlist.AliasTermsEntry, ownlist.ShownEntry, ownlist.GuardedEntry,
	}, kind)
}

func (s *Service) hasNetwork() bool {
	return s.Mesh.Status().Peers+len(s.Home.Settings.Get().Peers) > 0
}

// planSalvage notes that a device is about to be retired.
func (s *Service) planSalvage(lost identity.Chain) {
	if key := salvageKey(lost.Device()); s.hasNetwork() && !lost.IsConfined() && string(s.Mesh.Get(key)) != salvageDone {
		s.Life.LogFailure("updating the list", s.Mesh.Set(key, []byte(salvageDue)))
		s.Mesh.SaveProfile()
	}
}

// OwesSalvage reports whether a retired device may be in spaces that this one has not heard of.
func (s *Service) OwesSalvage(lost identity.DeviceID) bool {
	return string(s.Mesh.Get(salvageKey(lost))) == salvageDue
}

// Salvage reads the lists of retired devices, as far as that is still to do and can be done now. The recovery key may be nil.
func (s *Service) Salvage(ctx context.Context, recovery *identity.Recovery) {
	for _, notice := range s.Self.Card().Retirements {
		key := salvageKey(notice.Device())
		unplanned := s.Mesh.Get(key) == nil && notice.Names(s.Device.ID()) && !notice.Chain().IsConfined() // as by an earlier release
		if !unplanned && !s.OwesSalvage(notice.Device()) {
			continue
		}
		switch err := s.Mesh.Salvage(ctx, notice.Device(), recovery, leadsToASpace); {
		case err == nil:
			s.Life.LogFailure("updating the list", s.Mesh.Set(key, []byte(salvageDone)))
		case errors.Is(err, mesh.ErrListSealed) && s.Mesh.Get(key) == nil:
			s.Life.LogFailure("updating the list", s.Mesh.Set(key, []byte(salvageSkipped)))
		}
	}
	if recovery != nil {
		s.seekUnseenHosts(ctx, recovery)
	}
}

// KeepSalvaging finishes the retirements that were made with no home peer in reach. It returns when ctx ends.
func (s *Service) KeepSalvaging(ctx context.Context, every time.Duration) {
	for s.Salvage(ctx, nil); await.Sleep(ctx, every) == nil; {
		s.Salvage(ctx, nil)
	}
}
