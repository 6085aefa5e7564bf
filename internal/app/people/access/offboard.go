package access

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Offboard revokes a person from each of some spaces at once, so that one whose hosts are away delays no other.
// If any revocation is not yet confirmed, or they may have access that this device is not shown, the result comes with an error of [schema.CodeTimeout].
//
// It then calls suspend, which returns a test for the spaces in which a suspension has left the person no grant.
func (s *Service) Offboard(ctx context.Context, spaces []authority.SpaceID, person identity.PersonID, req schema.OffboardRequest, suspend func() func(authority.SpaceID) bool) (schema.Offboarded, error) {
	if err := cmp.Or(input.CheckWaiting(req.Waiting), s.checkLeaver(spaces, person)); err != nil {
		return schema.Offboarded{}, err
	}
	type outcome struct {
		part   schema.OffboardedSpace
		unseen bool
		err    error
	}
	outcomes := make([]outcome, len(spaces))
	await.Range(len(spaces), len(spaces), func(i int) {
		o := &outcomes[i]
		o.part, o.unseen, o.err = s.Holder(spaces[i]).offboardFrom(ctx, spaces[i], person, req)
	})
	var pending, unheard []string
	out := schema.Offboarded{Person: person.String(), Name: s.Names.In(catalog.AnySpace)[person.String()], Spaces: []schema.OffboardedSpace{}, Unseen: []string{}}
	suspendedFrom := suspend()
	for i, space := range spaces {
		part, unseen, err := outcomes[i].part, outcomes[i].unseen, outcomes[i].err
		if suspendedFrom(space) {
			unseen, part.Remaining = false, slices.DeleteFunc(part.Remaining, func(r schema.Route) bool { return !r.Owner })
		}
		if schema.CodeOf(err) == schema.CodeTimeout || part.Confirmation != nil && !part.Confirmation.Confirmed && part.Confirmation.Hosts > 0 && !req.NoWait {
			pending = append(pending, part.Name)
		}
		if part.Failure != "" && s.Holder(space).MayLackGrants(space, person) != nil && !req.DryRun {
			unheard = append(unheard, part.Name)
		}
		if unseen {
			out.Unseen = append(out.Unseen, part.Name)
		}
		left := len(part.Remaining) > 0 || part.Trustee || part.Failure != ""
		if left || part.Record != "" || len(part.Changes) > 0 {
			out.Spaces, out.Left, out.Name = append(out.Spaces, part), out.Left || left, cmp.Or(out.Name, part.Names[out.Person])
		}
	}
	slices.Sort(out.Unseen)
	slices.SortFunc(out.Spaces, func(a, b schema.OffboardedSpace) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space))
	})
	if slices.Sort(pending); len(pending) > 0 {
		return out, schema.Errorf(schema.CodeTimeout, "done on this device, but not yet confirmed in: %s", input.Clip(strings.Join(pending, ", "))).
			WithHint("other peers go on as before until they have it; keep this device online, and `harborline status` shows it as pending until then")
	}
	if slices.Sort(unheard); len(unheard) > 0 {
		return out, schema.Errorf(schema.CodeTimeout, "this device may not know of all their access in: %s", input.Clip(strings.Join(unheard, ", "))).
			WithHint("run it again once `harborline status` shows those in sync; one without hosts needs the devices of its admins online")
	}
	if len(out.Unseen) > 0 && !req.DryRun && !out.Left {
		return out, schema.Errorf(schema.CodeTimeout, "they may still be in a closed group of: %s", input.Clip(strings.Join(out.Unseen, ", "))).
			WithHint("only an admin of those spaces can tell, so ask one to run `harborline offboard` too")
	}
	return out, nil
}

// offboardFrom also reports whether the space has groups whose members this device is not shown.
func (s *Service) offboardFrom(ctx context.Context, space authority.SpaceID, person identity.PersonID, req schema.OffboardRequest) (out schema.OffboardedSpace, unseen bool, err error) {
	out.Space, out.Name = space.String(), s.Catalog.ScopePath(catalog.RootOf(space))
	// A grant that is still on its way here would be missed. But what is here is cut in any case.
	_, behind := s.Arrival.AwaitRecords(catalog.RootOf(space), time.Now())
	var known bool
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		known, unseen = g.Knows(person), slices.ContainsFunc(g.Scopes(), s.Catalog.ViewOf(g).Closed)
		out.Trustee = slices.ContainsFunc(g.Charters(), func(c authority.Charter) bool { return slices.Contains(c.Trustees.People, person) })
	})
	if known {
		out.Revocation, err = s.Revoke(ctx, schema.RevokeRequest{
			Who: person.String(), Scope: out.Space, KeepInvitees: req.KeepInvitees, DryRun: req.DryRun, Expect: req.Expect[out.Space], Waiting: req.Waiting,
		})
	}
	switch schema.CodeOf(err) {
	case schema.CodeNotFound, schema.CodeStillHasAccess, schema.CodeTimeout:
	default:
		behind = cmp.Or(err, behind)
	}
	if out.Record == "" && len(out.Changes) == 0 { // A cut would be pending, which says as much.
		behind = cmp.Or(behind, s.MayLackGrants(space, person))
	}
	if behind != nil {
		out.Failure = apitypes.Error(behind).Message
	}
	return out, unseen, err
}

// MayLackGrants says why a person may have a grant in a space that this device has not heard of, or returns nil.
// Hosts speak for a space. Without any, only the devices that can let people in do, each for itself.
func (s *Service) MayLackGrants(space authority.SpaceID, person identity.PersonID) error {
	const unheard = "%s, so they may have access there that this device has not heard of"
	if s.isBehindHosts(space) {
		return schema.Errorf(schema.CodeUnavailable, unheard, "its hosts have not answered")
	}
	var sharers []identity.DeviceID
	_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has gone has none.
		if len(g.Hosts()) == 0 {
			sharers = slices.DeleteFunc(g.Sharers(), func(device identity.DeviceID) bool {
				owner, _ := g.PersonOf(device)
				return device == s.Device.ID() || owner == person
			})
		}
	})
	if len(sharers) == 0 {
		return nil
	}
	status, _ := s.Node.SpaceStatus(space)
	if !s.Node.RecordFreshness(space).State.Current() || slices.ContainsFunc(sharers, func(device identity.DeviceID) bool {
		return !slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool { return p.Device == device && p.Connected })
	}) {
		return schema.Errorf(schema.CodeUnavailable, unheard, "it has no hosts, and a device that can let people in has not answered")
	}
	return nil
}

// isBehindHosts reports whether a space has hosts, and this device has not caught up with them.
func (s *Service) isBehindHosts(space authority.SpaceID) bool {
	hosted, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) { return len(g.Hosts()) > 0, nil })
	return hosted && !s.Node.RecordFreshness(space).State.Current()
}

// ResolveAmong reads a contact, a card or an ID, or else a name or the start of an ID that fits one member of the spaces.
func (s *Service) ResolveAmong(spaces []authority.SpaceID, who string) (identity.PersonID, error) {
	card, err := s.Contacts.Resolve(who)
	if schema.CodeOf(err) == schema.CodeNotFound {
		var found []identity.PersonID
		for _, space := range spaces {
			switch person, refusal := s.Holder(space).Names.Member(space, who); {
			case refusal == nil:
				found = append(found, person)
			case schema.CodeOf(refusal) == schema.CodeAmbiguous:
				return identity.PersonID{}, refusal
			}
		}
		if found = codec.SortIDs(found); len(found) > 1 {
			return identity.PersonID{}, input.Ambiguous("people", who, found)
		} else if len(found) == 1 {
			card, err = identity.Card{Person: found[0]}, nil
		}
	}
	return card.Person, err
}

// checkLeaver refuses this person, and a host.
func (s *Service) checkLeaver(spaces []authority.SpaceID, person identity.PersonID) error {
	for _, space := range spaces {
		holder := s.Holder(space)
		if person == holder.Device.Person() {
			return schema.Errorf(schema.CodeInvalid, "that is you").WithHint("to leave a space, run `harborline revoke me SPACE`")
		}
		if hosts, _ := catalog.InGraph(holder.Node, space, func(g *authority.Graph) (bool, error) {
			return slices.ContainsFunc(g.Devices(person), func(c identity.Chain) bool { return g.IsHost(c.Device()) }), nil
		}); hosts {
			return schema.Errorf(schema.CodeInvalid, "that is a host of one of your spaces").WithHint("dismiss it with `harborline host remove`")
		}
	}
	return nil
}
