package preparing

import (
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/visible"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/sync/replicate"
)

// Report tells colleagues, in the background, what this device has of a prepared space. It does nothing in any other.
func (s *Service) Report(space authority.SpaceID) {
	if t, err := s.termsOf(space); err != nil || !t.hosted || !t.prepared() || t.large || !s.Self.IsEveryday() {
		return
	}
	if _, running := s.reporting.LoadOrStore(space, true); running {
		return
	}
	s.Life.Go(func(ctx context.Context) {
		defer s.reporting.Delete(space)
		for began := time.Now(); await.Sleep(ctx, time.Second) == nil && time.Since(began) < reportWait; {
			if !s.Node.SpaceFreshness(space).State.UpToDate() {
				continue
			}
			if status := s.standing(space); status != nil {
				s.Life.LogFailure("reporting what this device has", s.write(status))
				return
			}
		}
	})
}

// standing returns a space's status if the hosts have just renewed its lease at the present length, and nothing is still arriving.
func (s *Service) standing(space authority.SpaceID) *replicate.SpaceStatus {
	status, _ := s.Node.SpaceStatus(space)
	if status.State != replicate.Synced || !status.Serving || status.ToCome > 0 ||
		slices.ContainsFunc(status.Pending, func(r *authority.Record) bool { return r.Lease() != 0 }) {
		return nil
	}
	return &status
}

func (s *Service) reportOn(in vault.Scope, status *replicate.SpaceStatus) note.Ready {
	return note.Ready{Lease: uint64(status.Lease), At: time.Now().Unix(), NoKeys: s.Vault.Locked(in) > 0, NoContent: status.Absent > 0}
}

// write speaks only in the scopes where the device has introduced itself. To speak in one that was given to a group would show who is in that group.
func (s *Service) write(status *replicate.SpaceStatus) error {
	for _, id := range s.Catalog.ReadableScopes(status.Space) {
		in := vault.Scope{Space: status.Space, ID: id}
		direct, _ := catalog.InGraph(s.Node, in.Space, func(g *authority.Graph) (bool, error) {
			return visible.GivenDirectly(g, s.Self.Device.Person(), id), nil
		})
		if !direct || s.Catalog.IsDiscreet(in) || len(s.Catalog.NameNote(in).Path) == 0 {
			continue
		}
		notes, err := catalog.ReadNotes[note.Ready](s.Vault, in)
		if vault.Unknown(err) {
			return err
		}
		now := s.reportOn(in, status)
		if slices.ContainsFunc(notes, func(n catalog.Authored[note.Ready]) bool {
			return n.Author == s.Self.Device.ID() && standsFor(n.Note, now)
		}) {
			continue
		}
		if err := s.Catalog.WriteNote(in, now); err != nil {
			return err
		}
	}
	return nil
}

// standsFor reports whether an earlier report says the same, and is recent enough.
func standsFor(old, now note.Ready) bool {
	age := now.At - old.At
	old.At = now.At
	return old == now && age >= 0 && (now.Lease == uint64(authority.NoLease) || uint64(age) < now.Lease/reportsPerLease)
}
