package hosting

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// FindHosts asks the best-ranked community peers to host a space. It returns
// those that agree, which may be fewer than wanted, or none.
func (s *Service) FindHosts(ctx context.Context, space authority.SpaceID, owners []identity.PersonID, wanted int, exclude []identity.DeviceID) []identity.Card {
	if s.Mesh.Status().Peers == 0 && len(s.Home.Settings.Get().Peers) == 0 {
		return nil
	}
	ctx, cancel := s.Life.Bound(ctx, placementTimeout)
	defer cancel()
	cards, err := s.Mesh.ProposeHosts(ctx, owners, space, wanted, exclude)
	if !errors.Is(err, mesh.ErrNoHosts) {
		s.Life.LogFailure("finding hosts", err)
	}
	return cards
}

// WantedHosts returns how many hosts a space of this device's should have.
func (s *Service) WantedHosts() int { return mesh.HostCount(s.Mesh.Status().Peers) }

// Review does what a space's hosts cannot do for themselves. An owner's device gives the space its first hosts and its policy.
func (s *Service) Review(ctx context.Context) {
	if !s.Mesh.Status().Attached { // it cannot tell a dead host from its own silence
		return
	}
	for _, space := range s.Node.Spaces() {
		known := s.dismissalsSoFar(space) // first, since the user may dismiss a host at any moment
		status, _ := s.Node.SpaceStatus(space)
		if s.Role == mesh.RoleDevice && status.State != replicate.Behind && ctx.Err() == nil && s.placesHosts(space) {
			s.Life.LogFailure("placing a space", s.tend(ctx, status, known))
			s.Life.LogFailure("granting relays", s.fillPool(ctx, space, known))
		}
	}
}

// placesHosts reports whether this device is to choose a space's hosts.
func (s *Service) placesHosts(space authority.SpaceID) bool {
	owner, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) { return g.IsOwner(s.Device.ID()) && !hostsDismissed(g), nil })
	// Until the name can be read, a note that says "by hand" may be unreadable too.
	if !owner || len(s.Catalog.NameNote(catalog.RootOf(space)).Path) == 0 {
		return false
	}
	notes, err := catalog.ReadNotes[note.Placement](s.Vault, catalog.RootOf(space))
	byHand, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) {
		inherited := false // a new owner's device does not undo a choice of the old one's
		for _, n := range notes {
			person, _ := g.PersonOf(n.Author)
			if slices.Contains(g.Owners(), person) {
				return n.Note.ByHand, nil
			}
			inherited = inherited || n.Note.ByHand && g.EverOwned(person)
		}
		return inherited || leftShort(g), nil // a dismissal can outrun its note
	})
	return err == nil && !byHand
}

// hostsDismissed reports whether someone has taken away a space's last host. Placement never does.
// The records alone show it, so a device that has missed the note does not undo it either.
func hostsDismissed(g *authority.Graph) bool {
	cut := lastHostCut(g)
	return len(g.Appointed()) == 0 && cut != nil && cut.Kind != authority.KindRetire // a retired device's hosts go by no one's choice
}

// leftShort reports whether an owner has dismissed a host with none in its place. Placement never does that either.
func leftShort(g *authority.Graph) bool {
	cut := lastHostCut(g)
	return len(g.Appointed()) < mesh.HostCount(0) && cut != nil && cut.Kind != authority.KindRetire && slices.Contains(g.Owners(), cut.By)
}

// lastHostCut returns the cut that last took a host away, or nil.
func lastHostCut(g *authority.Graph) (found *authority.Cut) {
	last := -1
	for _, grant := range records.HoldGrants(g, records.Dismissed(g)) {
		if cut := grant.EndedBy; cut != nil {
			if at, _ := g.Position(cut.ID); at > last {
				last, found = at, cut
			}
		}
	}
	return found
}

// dismissals counts a space's former hosts and relays. A choice that was made at one count is void at another.
type dismissals int

func dismissalsIn(g *authority.Graph) dismissals {
	return dismissals(len(g.FormerHosts()) + len(g.FormerRelays()))
}

func (s *Service) dismissalsSoFar(space authority.SpaceID) (n dismissals) {
	_ = s.Node.Graph(space, func(g *authority.Graph) { n = dismissalsIn(g) }) // whatever is done next reports a space that has gone
	return n
}

func (n dismissals) unchangedIn(g *authority.Graph) error {
	if dismissalsIn(g) != n {
		return schema.Errorf(schema.CodeConflict, "a host was dismissed during the search for another").WithHint("try again")
	}
	return nil
}

// tend gives a space the hosts and the policy that it needs to look after itself. It leaves alone a policy that an owner has withdrawn.
func (s *Service) tend(ctx context.Context, status replicate.SpaceStatus, known dismissals) error {
	var (
		hosts     int
		policy    authority.Policy
		hadPolicy bool
	)
	if err := s.Node.Graph(status.Space, func(g *authority.Graph) {
		hosts, policy, hadPolicy = len(g.Appointed()), g.Policy(), g.HadPolicy()
	}); err != nil || hadPolicy && !policy.InForce() || hosts > 0 && !status.Freshness.State.UpToDate() {
		return err
	}
	if !hadPolicy || hosts < authority.MinApprovals {
		chosen, err := s.chosenHosts(status.Space)
		if err != nil {
			return err
		}
		return s.place(ctx, status.Space, known, chosen)
	}
	return s.Ledger.Change(status.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		if policy = g.Policy(); !policy.InForce() || policy.Hosts >= s.WantedHosts() && (len(policy.Among) == 0 || s.hasSpare(g, policy)) {
			return nil, nil
		}
		return s.grantPolicy(g, policy.Replaceable)
	})
}

// triedIn returns the peers that are not picked for a space, since it has or has had them.
func triedIn(g *authority.Graph) []identity.DeviceID {
	return slices.Concat(g.Hosts(), g.Appointed(), g.FormerHosts(), g.FormerRelays())
}

// place adds the hosts that a space lacks, and lets the hosts replace those and the chosen ones.
func (s *Service) place(ctx context.Context, space authority.SpaceID, known dismissals, chosen []identity.DeviceID) error {
	var (
		owners       []identity.PersonID
		hosts, tried []identity.DeviceID
	)
	if err := s.Node.Graph(space, func(g *authority.Graph) {
		owners, hosts, tried = g.Owners(), g.Appointed(), triedIn(g)
	}); err != nil {
		return err
	}
	var changes []func(*authority.Graph) ([]*authority.Record, error)
	if lacking := s.WantedHosts() - len(hosts); lacking > 0 {
		for _, card := range s.FindHosts(ctx, space, owners, lacking, tried) {
			changes = append(changes, func(g *authority.Graph) ([]*authority.Record, error) { return s.HostRecords(g, card) })
			for _, chain := range card.Live() {
				chosen = append(chosen, chain.Device())
			}
		}
	}
	policy := func(g *authority.Graph) ([]*authority.Record, error) { return s.policyRecordsFor(g, chosen) }
	for _, change := range append(changes, policy) {
		if err := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
			if err := known.unchangedIn(g); err != nil {
				return nil, err
			}
			return change(g)
		}); err != nil {
			return err
		}
	}
	return nil
}
