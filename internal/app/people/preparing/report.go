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
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
)

// report is what a device said of itself. It is true only of the records that the device held then.
type report = catalog.Authored[note.Ready]

// unheardOf reports whether a device is given one of some scopes directly, and knew so at none of its reports.
// To count those that it has through a group would show who is in that group.
func unheardOf(g *authority.Graph, device identity.DeviceID, person identity.PersonID, scopes []authority.ScopeID, reports []report) bool {
	return slices.ContainsFunc(scopes, func(id authority.ScopeID) bool {
		knew := func(r report) bool { return g.HadLevel(device, id, authority.Read, r.Heads) }
		return len(reports) > 0 && g.DeviceLevel(device, id) >= authority.Read && !slices.ContainsFunc(reports, knew) && visible.GivenDirectly(g, person, id)
	})
}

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
	scopes, own := s.Catalog.ReadableScopes(status.Space), s.Self.Device
	for _, id := range scopes {
		in := vault.Scope{Space: status.Space, ID: id}
		direct, _ := catalog.InGraph(s.Node, in.Space, func(g *authority.Graph) (bool, error) {
			return visible.GivenDirectly(g, own.Person(), id), nil
		})
		if !direct || s.Catalog.IsDiscreet(in) || len(s.Catalog.NameNote(in).Path) == 0 {
			continue
		}
		notes, err := catalog.ReadNotes[note.Ready](s.Vault, in)
		if vault.Unknown(err) {
			return err
		}
		now := s.reportOn(in, status)
		stands, _ := catalog.InGraph(s.Node, in.Space, func(g *authority.Graph) (bool, error) {
			return slices.ContainsFunc(notes, func(r report) bool {
				return r.Author == own.ID() && standsFor(r.Note, now) && g.KnewLease(r.Heads) && !unheardOf(g, own.ID(), own.Person(), scopes, []report{r})
			}), nil
		})
		if stands {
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
