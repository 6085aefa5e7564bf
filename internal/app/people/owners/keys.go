package owners

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// An owner who is out can give no key. So a leaving owner's device hands all its keys over as soon as the change
// has every approval, and before it takes effect. A proposal says what is lost if that device takes no part.

// leaves reports whether a change removes this device's person from the owners.
func (s *Service) leaves(g *authority.Graph, p proposal) bool {
	return g.IsOwner(s.Device.ID()) && !slices.Contains(p.record.Owners(), s.Device.Person())
}

// handOverAndEnact puts into force a proposal of this device's that has every approval.
func (s *Service) handOverAndEnact(ctx context.Context, p proposal, offline bool, w schema.Waiting) (schema.OwnerChange, error) {
	succession, err := catalog.InGraph(s.Node, p.record.Space(), func(g *authority.Graph) ([]*authority.Record, error) {
		if g.Enacted(p.record) != nil || !s.leaves(g, p) {
			return nil, nil
		}
		return s.sign(g, p, offline) // Signing it again gives the same bytes.
	})
	if err == nil && succession != nil {
		err = s.handOver(ctx, p, succession[0].Enactment(), offline, time.Duration(w.Timeout))
	}
	if err != nil {
		return schema.OwnerChange{}, err
	}
	return s.enact(ctx, p, offline, w)
}

// handOver gives the keys, if this device's person leaves. Unless offline is set, it waits until they are saved.
// The signature last is the one that this device adds to the change, and must not be let out before.
func (s *Service) handOver(ctx context.Context, p proposal, last authority.Enactment, offline bool, timeout time.Duration) error {
	space, leaves, hosted := p.record.Space(), false, false
	_ = s.Node.Graph(space, func(g *authority.Graph) { leaves, hosted = s.leaves(g, p), len(g.Hosts()) > 0 })
	if !leaves {
		return nil
	}
	accepted := func() bool { return s.hasAnyCome(space, p.record.Owners()) }
	if s.Life.Poll(ctx, min(cmp.Or(timeout, arrivalPatience), arrivalPatience), accepted); !accepted() {
		return schema.Errorf(schema.CodeUnavailable, "nothing was changed: your successor has not accepted the space yet, so nobody might be left with it").
			WithHint("have them accept its notice or join by its link, and try again")
	}
	online := func() bool { return hosted || s.reachesAny(space, p.record.Owners()) }
	if s.Life.Poll(ctx, min(cmp.Or(timeout, arrivalPatience), arrivalPatience), online); !online() {
		return schema.Errorf(schema.CodeUnavailable, "nothing was changed: your keys have to reach your successor first, and this space has no host to keep them").
			WithHint("try again when your successor is online")
	}
	bequests, err := s.Vault.Bequeath(space, p.record.Owners(), last)
	bounded, cancel := s.Life.Bound(ctx, cmp.Or(timeout, schema.DefaultTimeout))
	defer cancel()
	wanted := replicate.Saved
	if offline && hosted {
		wanted = replicate.Local
	}
	for i := 0; err == nil && i < len(bequests); i++ {
		_, err = s.Node.Writes.Await(bounded, space, bequests[i], wanted)
	}
	if err != nil {
		return schema.Errorf(schema.CodeUnavailable, "nothing was changed: your keys have to reach your successor first, and are not saved yet: %s", apitypes.Error(err).Message).
			WithHint("try again when `harborline status` shows the space in sync; in a space without hosts, your successor has to be online")
	}
	return nil
}

// arrivalPatience is how long a hand-over waits for a successor who has only just been let in.
const arrivalPatience = 10 * time.Second

// reachesAny reports whether a device of one of some people is connected, or none need be, since no key is closed to anyone.
func (s *Service) reachesAny(space authority.SpaceID, people []identity.PersonID) (some bool) {
	status, _ := s.Node.SpaceStatus(space)
	_ = s.Node.Graph(space, func(g *authority.Graph) { // Without the space, nobody is.
		some = !slices.ContainsFunc(g.Scopes(), func(scope authority.ScopeID) bool { return len(g.LatestHorizons(scope)) > 0 }) ||
			slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool {
				person, _ := g.PersonOf(p.Device)
				return p.Connected && slices.Contains(people, person)
			})
	})
	return some
}

func (s *Service) hasAnyCome(space authority.SpaceID, people []identity.PersonID) (some bool) {
	introduced := s.Catalog.MembersOf(space)
	_ = s.Node.Graph(space, func(g *authority.Graph) { // Without the space, nobody has.
		some = slices.ContainsFunc(people, func(person identity.PersonID) bool { return catalog.HasCome(g, introduced, person) })
	})
	return some
}

// describeLosses fills in what nobody could open once some owners are out.
func (s *Service) describeLosses(g *authority.Graph, p proposal, removed []identity.PersonID, out *schema.OwnerChange) {
	space, view := g.Space(), s.Catalog.ViewOf(g)
	handsOver := s.leaves(g, p) && (p.record.Signer() == s.Device.ID() || !slices.ContainsFunc(g.Charters(), func(c authority.Charter) bool {
		return c.Deciders().Lacks(append(without(p.approvers(), s.Device.Person()), s.Device.Person())) > 0
	}))
	for _, scope := range g.Scopes() {
		if scope == space.Public() || g.LeftoverGroup(scope) {
			continue
		}
		staying := slices.DeleteFunc(slices.Clone(g.Readers(scope)), func(reader identity.Chain) bool { return slices.Contains(removed, reader.Person()) })
		opensAll := func(reader identity.Chain) bool {
			return handsOver && slices.Contains(p.record.Owners(), reader.Person()) ||
				g.MayOpen(reader.Device(), scope, []authority.RecordID{authority.RecordID(space)}, false)
		}
		switch {
		case slices.ContainsFunc(staying, opensAll):
		case view.Closed(scope):
			out.StrandedUnseen = true
		case len(staying) == 0:
			out.Stranded = append(out.Stranded, scope.String())
		default:
			out.StrandedPast = append(out.StrandedPast, scope.String())
		}
	}
}
