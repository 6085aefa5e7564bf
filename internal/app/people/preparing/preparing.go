// Package preparing makes a space ready for a time without its hosts, and says which of its devices are.
package preparing

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/people/access"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service prepares one identity's spaces.
type Service struct {
	Node  *replicate.Node
	Vault *vault.Vault

	Life    *lifetime.Lifetime
	Self    *self.Self
	Catalog *catalog.Catalog
	Names   *naming.Resolver
	Access  *access.Service

	// reporting has the spaces whose report is being written.
	reporting sync.Map
}

// terms is what a space's records say about a shutdown.
type terms struct {
	lease         authority.LeaseSeconds
	hosted, large bool
	heads         []authority.RecordID
}

func (s *Service) termsOf(space authority.SpaceID) (terms, error) {
	return catalog.InGraph(s.Node, space, func(g *authority.Graph) (terms, error) {
		t := terms{lease: g.Lease(), hosted: len(g.Hosts()) > 0, heads: slices.Clone(g.Heads())}
		most := maxReporting + len(g.Hosts()) + len(g.Relays())
		t.large = t.prepared() && g.CountMembers(most+1) > most
		return t, nil
	})
}

// length is zero if the lease has no end.
func (t terms) length() time.Duration {
	if t.lease == authority.NoLease || !t.hosted {
		return 0
	}
	return time.Duration(t.lease) * time.Second
}

func (t terms) prepared() bool { return t.length() == 0 || t.length() >= day }

// Prepare sets the lease, and waits until that is confirmed.
func (s *Service) Prepare(ctx context.Context, req schema.PrepareRequest) (schema.Readiness, error) {
	space, err := s.Names.Space(req.Space)
	if err != nil {
		return schema.Readiness{}, err
	}
	length := time.Duration(cmp.Or(req.Days, schema.DefaultOfflineDays)) * day
	switch t, err := s.termsOf(space); {
	case err != nil:
		return schema.Readiness{}, err
	case req.Days < 0 || req.Days > schema.MaxOfflineDays || req.Off && req.Days != 0:
		return schema.Readiness{}, schema.Errorf(schema.CodeInvalid, "a space cannot be prepared for %d days", req.Days).
			WithHint("give 1 to %d days, or turn it off and give none", schema.MaxOfflineDays)
	case !t.hosted:
		return schema.Readiness{}, schema.Errorf(schema.CodeInvalid, "the lease was not set: this space has no hosts, so its devices already sync whenever they meet").
			WithHint("prepare it once it has a host")
	case req.Off:
		length = time.Duration(authority.DefaultLease) * time.Second
	case !s.Self.IsEveryday() || s.Catalog.KnownForSource(space):
		return schema.Readiness{}, schema.Errorf(schema.CodeForbidden, "a source's space syncs only through its hosts, so it cannot be prepared").
			WithHint("copy what you will need to another space")
	case !req.AcceptCost:
		return schema.Readiness{}, schema.Errorf(schema.CodeInvalid, "nothing was changed: a removal could take as long as the lease, and that has not been accepted").
			WithHint("set accept_cost")
	}
	lease, pending := s.Access.SetLease(ctx, schema.LeaseRequest{Space: space.String(), Length: schema.Duration(length), Waiting: req.Waiting})
	if pending != nil && schema.CodeOf(pending) != schema.CodeTimeout {
		return schema.Readiness{}, pending
	}
	out, err := s.readiness(space)
	s.Life.LogFailure("listing who is ready", err) // The change stands.
	out.Confirmation = lease.Confirmation
	return out, pending
}

// Readiness says whether a space is prepared, and what its devices lack.
func (s *Service) Readiness(name string) (schema.Readiness, error) {
	space, err := s.Names.Space(name)
	if err != nil {
		return schema.Readiness{}, err
	}
	return s.readiness(space)
}

func (s *Service) readiness(space authority.SpaceID) (schema.Readiness, error) {
	t, err := s.termsOf(space)
	out := schema.Readiness{Prepared: t.prepared(), LeaseSeconds: int(t.length() / time.Second), Devices: []schema.DeviceReadiness{}, TooLarge: t.large}
	if err != nil || !t.prepared() || !t.hosted {
		return out, err
	}
	own, status := s.Self.Device.ID(), s.standing(space)
	reports := map[identity.DeviceID][]report{}
	scopes := s.Catalog.ReadableScopes(space)
	for _, id := range scopes {
		in := vault.Scope{Space: space, ID: id}
		notes, err := catalog.ReadNotes[note.Ready](s.Vault, in)
		if vault.Unknown(err) {
			return out, err
		}
		for _, n := range notes {
			if n.Author != own || status == nil {
				reports[n.Author] = append(reports[n.Author], n)
			}
		}
		if status != nil {
			reports[own] = append(reports[own], report{Note: s.reportOn(in, status), Heads: t.heads})
		}
	}
	names := s.Names.In(space)
	for device, person := range s.listed(space, t) {
		described, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) (schema.DeviceReadiness, error) {
			current := slices.DeleteFunc(reports[device], func(r report) bool { return !g.KnewLease(r.Heads) })
			return judge(current, unheardOf(g, device, person, scopes, current), t, time.Now()), nil
		})
		if err != nil {
			return out, err
		}
		described.Device, described.Name, described.This = device.String(), names[person.String()], device == own
		out.Devices = append(out.Devices, described)
	}
	slices.SortFunc(out.Devices, func(a, b schema.DeviceReadiness) int {
		return cmp.Or(cmp.Compare(len(b.Lacks), len(a.Lacks)), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Device, b.Device))
	})
	return out, nil
}

// listed returns the devices that share a scope with this one, and that its user may be shown.
func (s *Service) listed(space authority.SpaceID, t terms) map[identity.DeviceID]identity.PersonID {
	devices := map[identity.DeviceID]identity.PersonID{s.Self.Device.ID(): s.Self.Device.Person()}
	if t.large {
		return devices
	}
	scopes := s.Catalog.ReadableScopes(space)
	_ = s.Node.Graph(space, func(g *authority.Graph) { // A space that has gone has none.
		view := s.Catalog.ViewOf(g)
		for _, scope := range scopes {
			for _, reader := range g.Readers(scope) {
				if _, seen := devices[reader.Device()]; !seen && view.Shows(g, reader.Person()) {
					devices[reader.Device()] = reader.Person()
				}
			}
		}
	})
	return devices
}

// judge sums up a device's reports, one from each scope. Those about another lease, or that are older than it is long, say nothing.
// It lacks keys too if it has been let into a scope since.
func judge(reports []report, letInSince bool, t terms, now time.Time) schema.DeviceReadiness {
	var heard, noKeys, noContent bool
	out := schema.DeviceReadiness{Lacks: []schema.Lack{}}
	for _, one := range reports {
		r := one.Note
		until := time.Unix(min(max(r.At, 0), now.Unix()), 0).Add(t.length())
		if r.Lease != uint64(t.lease) || t.length() > 0 && !until.After(now) {
			continue
		}
		heard, noKeys, noContent = true, noKeys || r.NoKeys, noContent || r.NoContent
		if t.length() > 0 && until.After(out.Until) {
			out.Until = until
		}
	}
	if !heard {
		out.Lacks = append(out.Lacks, schema.LacksLease)
	}
	if noKeys || heard && letInSince {
		out.Lacks = append(out.Lacks, schema.LacksKeys)
	}
	if noContent {
		out.Lacks = append(out.Lacks, schema.LacksContent)
	}
	return out
}
