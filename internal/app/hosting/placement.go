package hosting

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/catalog"
	"harborline/internal/app/links"
	"harborline/internal/app/note"
	"harborline/internal/app/records"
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

// placement is how an owner's device keeps its spaces hosted. It adds hosts as
// audience and traffic grow, and replaces those that stay useless. It never
// dismisses a working host, so the hosts do not flap with the load.
type placement struct {
	hosting  *Service
	reviewed time.Time
	spaces   map[authority.SpaceID]placementHistory
	// probed has the hosts probed in this review: true for those that did not answer.
	probed map[identity.DeviceID]bool
}

// placementHistory is what the last review saw of a space.
type placementHistory struct {
	writes uint64
	bytes  int64
	// growth is in bytes a second since the review before.
	growth float64
	// uselessFor says for how long a host has been dead, unwilling or full at every review.
	uselessFor map[identity.DeviceID]time.Duration
}

// NewPlacement returns a placement that has seen nothing yet.
func NewPlacement(s *Service) *placement { return &placement{hosting: s, reviewed: time.Now()} }

func (pl *placement) Review(ctx context.Context) {
	s, now, before := pl.hosting, time.Now(), pl.spaces
	elapsed := now.Sub(pl.reviewed)
	pl.reviewed, pl.spaces, pl.probed = now, map[authority.SpaceID]placementHistory{}, map[identity.DeviceID]bool{}
	// A device that is itself offline cannot tell a dead host from its own silence.
	if s.Role != mesh.RoleDevice || !s.Mesh.Status().Attached {
		return
	}
	for _, space := range s.Node.Spaces() {
		known := s.dismissalsSoFar(space) // first, since the user may dismiss a host at any moment
		if !s.placesHosts(space) || ctx.Err() != nil {
			continue
		}
		status, _ := s.Node.SpaceStatus(space)
		last, seen := before[space]
		history := placementHistory{writes: status.Writes, bytes: status.Bytes, uselessFor: map[identity.DeviceID]time.Duration{}}
		var traffic mesh.Traffic
		if seen {
			history.growth = float64(status.Bytes-last.bytes) / elapsed.Seconds()
			// Growth counts only if it lasts, because one import should not add hosts for good.
			traffic = mesh.Traffic{Writes: float64(status.Writes-last.writes) / elapsed.Seconds(), Bytes: min(history.growth, last.growth)}
		}
		var dead []identity.DeviceID
		for _, host := range status.Peers {
			if !host.Host || !pl.isUseless(ctx, host) {
				continue
			}
			lasted, again := last.uselessFor[host.Device]
			if again { // time asleep, which may have stretched the interval, is no evidence
				lasted += min(elapsed, 2*s.ReviewEvery)
			}
			history.uselessFor[host.Device] = lasted
			// The directory's account lets a laptop that is open only briefly replace a host too.
			if again && max(lasted, s.downFor(host.Device)) >= s.ReplaceAfter {
				dead = append(dead, host.Device)
			}
		}
		pl.spaces[space] = history
		if status.State != replicate.Behind {
			s.Life.LogFailure("placing a space", s.place(ctx, space, known, traffic, dead))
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
	return len(g.Hosts()) == 0 && cut != nil && cut.Kind != authority.KindRetire // a retired device's hosts go by no one's choice
}

// leftShort reports whether an owner has dismissed a host with none in its place. Placement never does that either.
func leftShort(g *authority.Graph) bool {
	cut := lastHostCut(g)
	return len(g.Hosts()) < mesh.HostCount(0, mesh.Traffic{}) && cut != nil && cut.Kind != authority.KindRetire && slices.Contains(g.Owners(), cut.By)
}

// lastHostCut returns the cut that last took a host away, or nil.
func lastHostCut(g *authority.Graph) (found *authority.Cut) {
	last := -1
	for _, grant := range records.HoldGrants(g, g.FormerHosts()) {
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

// isUseless reports whether a host refuses the space, is full, or is dead. A
// device connects to only some of the hosts, so it probes one that it has cause to doubt.
func (pl *placement) isUseless(ctx context.Context, host replicate.PeerStatus) bool {
	s := pl.hosting
	if host.Declined || host.NoRoom {
		return true
	}
	if host.Connected || s.Reach.SeemsUp()(links.Host{Key: host.Device}) {
		return false
	}
	if _, probed := pl.probed[host.Device]; !probed {
		ctx, cancel := s.Life.Bound(ctx, placementTimeout)
		defer cancel()
		address, listed := s.Mesh.Address(host.Device)
		err := mesh.ErrNoAddress
		if listed {
			_, err = s.Mesh.HostCard(ctx, mesh.Seed{Key: host.Device, Address: address})
		}
		s.Reach.NoteAnswer(host.Device, err)
		pl.probed[host.Device] = err != nil
	}
	return pl.probed[host.Device]
}

// downFor returns how long the directory has had a peer as down.
func (s *Service) downFor(device identity.DeviceID) time.Duration {
	for _, entry := range s.Mesh.Directory() {
		if entry.Key == device {
			return entry.DownFor
		}
	}
	return 0
}

// place adds the hosts that a space lacks, and dismisses dead ones only as far
// as others have taken their place. A dismissed host keeps its copy until live
// holders confirm theirs, so even a wrong verdict loses nothing.
func (s *Service) place(ctx context.Context, space authority.SpaceID, known dismissals, traffic mesh.Traffic, dead []identity.DeviceID) error {
	var (
		owners       []identity.PersonID
		hosts, tried []identity.DeviceID
		wanted       int
	)
	if err := s.Node.Graph(space, func(g *authority.Graph) {
		owners, hosts, tried = g.Owners(), g.Hosts(), slices.Concat(g.Hosts(), g.FormerHosts(), g.FormerRelays())
		wanted = mesh.HostCount(audience(g), traffic)
	}); err != nil {
		return err
	}
	working := len(hosts) - len(dead)
	if working < wanted {
		for _, card := range s.FindHosts(ctx, space, owners, wanted-working, tried) {
			if err := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
				if err := known.unchangedIn(g); err != nil {
					return nil, err
				}
				return s.HostRecords(g, card)
			}); err != nil {
				return err
			}
			working++
			s.Counters.HostsAdded.Add(1)
		}
	}
	surplus := min(len(dead), max(0, working+len(dead)-wanted))
	for _, host := range dead[:surplus] {
		if err := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) { return s.dismissal(g, host) }); err != nil {
			return err
		}
		s.Counters.HostsReplaced.Add(1)
		s.Log.Info("replaced a host that stayed dead")
	}
	return nil
}
