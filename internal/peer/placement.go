package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/mesh"
	"harborline/internal/note"
	"harborline/internal/replicate"
)

// findHosts asks the best-ranked community peers to host a space. It returns
// those that agree, which may be fewer than wanted, or none.
func (p *Peer) findHosts(ctx context.Context, space authority.SpaceID, owners []identity.PersonID, wanted int, exclude []identity.DeviceID) []identity.Card {
	if p.mesh.Status().Peers == 0 && len(p.home.Settings.Get().Peers) == 0 {
		return nil
	}
	ctx, cancel := p.bound(ctx, placementTimeout)
	defer cancel()
	cards, err := p.mesh.ProposeHosts(ctx, owners, space, wanted, exclude)
	if !errors.Is(err, mesh.ErrNoHosts) {
		p.logFailure("finding hosts", err)
	}
	return cards
}

// placement is how an owner's device keeps its spaces hosted. It adds hosts as
// audience and traffic grow, and replaces those that stay useless. It never
// dismisses a working host, so the hosts do not flap with the load.
type placement struct {
	peer     *Peer
	reviewed time.Time
	spaces   map[authority.SpaceID]placementHistory
}

// placementHistory is what the last review saw of a space.
type placementHistory struct {
	writes uint64
	// uselessSince has the hosts that were dead, unwilling or full at every review since then.
	uselessSince map[identity.DeviceID]time.Time
}

func newPlacement(p *Peer) *placement { return &placement{peer: p, reviewed: time.Now()} }

func (pl *placement) review(ctx context.Context) {
	p, now, before := pl.peer, time.Now(), pl.spaces
	elapsed := now.Sub(pl.reviewed)
	pl.reviewed, pl.spaces = now, map[authority.SpaceID]placementHistory{}
	// A device that is itself offline cannot tell a dead host from its own silence.
	if p.role != mesh.RoleDevice || !p.mesh.Status().Attached {
		return
	}
	for _, space := range p.node.Spaces() {
		if !p.placesHosts(space) || ctx.Err() != nil {
			continue
		}
		status, _ := p.node.SpaceStatus(space)
		last, seen := before[space]
		history := placementHistory{writes: status.Writes, uselessSince: map[identity.DeviceID]time.Time{}}
		var rate float64
		if seen {
			rate = float64(status.Writes-last.writes) / elapsed.Seconds()
		}
		var dead []identity.DeviceID
		for _, host := range status.Peers {
			if !host.Host || !p.isUseless(host) {
				continue
			}
			since, was := last.uselessSince[host.Device]
			if !was {
				since = now
			}
			if history.uselessSince[host.Device] = since; now.Sub(since) >= p.config.ReplaceAfter {
				dead = append(dead, host.Device)
			}
		}
		pl.spaces[space] = history
		if status.State != replicate.Behind {
			p.logFailure("placing a space", p.place(ctx, space, rate, dead))
		}
	}
}

// placesHosts reports whether this device is to choose a space's hosts.
func (p *Peer) placesHosts(space authority.SpaceID) bool {
	owner, _ := inGraph(p, space, func(g *authority.Graph) (bool, error) { return g.IsOwner(p.device.ID()), nil })
	// Until the name can be read, a note that says "by hand" may be unreadable too.
	if !owner || len(p.nameNote(rootOf(space)).Path) == 0 {
		return false
	}
	notes, err := readNotes[note.Placement](p, rootOf(space))
	byHand, _ := inGraph(p, space, func(g *authority.Graph) (bool, error) {
		for _, n := range notes {
			if person, _ := g.PersonOf(n.author); slices.Contains(g.Owners(), person) {
				return n.note.ByHand, nil
			}
		}
		return false, nil
	})
	return err == nil && !byHand
}

// isUseless reports whether a host refuses the space, is full, or is dead by
// the directory's account as well as by this device's.
func (p *Peer) isUseless(host replicate.PeerStatus) bool {
	if host.Declined || host.NoRoom {
		return true
	}
	return !host.Connected && !slices.ContainsFunc(p.mesh.Directory(), func(e mesh.Entry) bool { return e.Key == host.Device && !e.Down })
}

// place adds the hosts that a space lacks, and dismisses dead ones only as far
// as others have taken their place. A dismissed host keeps its copy until live
// holders confirm theirs, so even a wrong verdict loses nothing.
func (p *Peer) place(ctx context.Context, space authority.SpaceID, writesPerSecond float64, dead []identity.DeviceID) error {
	var (
		owners       []identity.PersonID
		hosts, tried []identity.DeviceID
		wanted       int
	)
	if err := p.node.Graph(space, func(g *authority.Graph) {
		owners, hosts, tried = g.Owners(), g.Hosts(), slices.Concat(g.Hosts(), g.FormerHosts())
		wanted = mesh.HostCount(len(g.Members())-len(hosts), writesPerSecond)
	}); err != nil {
		return err
	}
	working := len(hosts) - len(dead)
	if working < wanted {
		for _, card := range p.findHosts(ctx, space, owners, wanted-working, tried) {
			if err := p.change(space, func(g *authority.Graph) ([]*authority.Record, error) { return p.hostRecords(g, card) }); err != nil {
				return err
			}
			working++
			p.metrics.hostsAdded.Add(1)
		}
	}
	surplus := min(len(dead), max(0, working+len(dead)-wanted))
	for _, host := range dead[:surplus] {
		if err := p.change(space, func(g *authority.Graph) ([]*authority.Record, error) { return p.dismissal(g, host) }); err != nil {
			return err
		}
		p.metrics.hostsReplaced.Add(1)
		p.log.Info("replaced a host that stayed dead")
	}
	return nil
}
