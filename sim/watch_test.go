package sim

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// The bounds that the README promises.
const (
	exposureBound  = 60 * time.Second
	stalenessBound = 10 * time.Second
)

// watch holds a space's peers, at every moment, to the two promises that involve time.
type watch struct {
	*space
	// cuts are those that have been made, and confirmedAt has the ones that their authors call confirmed.
	cuts                []cutMade
	madeAt, confirmedAt map[authority.RecordID]time.Time
	// onMostHostsAt has those that most hosts were seen to vote for before that.
	onMostHostsAt map[authority.RecordID]time.Time
	// durableSince says since when each host has had each write on its disk.
	durableSince map[*peer]map[item.ID]time.Time
	// upsets is each host's count of them when it was last asked for every write.
	upsets     map[*peer]int
	hostsSince map[*peer]hostsKnown
}

// hostsKnown is who the hosts are by one peer's records, and since when.
type hostsKnown struct {
	hosts []identity.DeviceID
	since time.Time
}

type cutMade struct {
	id authority.RecordID
	by *peer
}

func (s *space) watch() {
	wa := &watch{space: s, onMostHostsAt: map[authority.RecordID]time.Time{}, confirmedAt: map[authority.RecordID]time.Time{}, durableSince: map[*peer]map[item.ID]time.Time{},
		hostsSince: map[*peer]hostsKnown{}, upsets: map[*peer]int{}}
	wa.madeAt = map[authority.RecordID]time.Time{}
	s.watched, s.w.onSend = wa, wa.checkExposure
	var look func()
	look = func() {
		wa.noteConfirmed()
		wa.noteDurable()
		wa.checkAnswers()
		s.w.after(500*time.Millisecond, look)
	}
	look()
}

// noteOnMostHosts finds the cuts that most hosts have voted for, while the hosts agree on who they are.
func (wa *watch) noteOnMostHosts() {
	for cut := range wa.madeAt {
		if !wa.onMostHostsAt[cut].IsZero() || !wa.confirmedAt[cut].IsZero() {
			continue
		}
		for _, p := range wa.w.peers {
			if g := p.graphs[wa.id]; g != nil && g.IsHost(p.id) && g.Has(cut) && !g.IsVoid(cut) && wa.votedByMost(g, cut) {
				wa.onMostHostsAt[cut] = wa.w.now
			}
		}
	}
}

func (wa *watch) votedByMost(g *authority.Graph, cut authority.RecordID) bool {
	then := g.HostingAt(cut)
	silent := slices.DeleteFunc(slices.Clone(then.Hosts), func(host identity.DeviceID) bool { return len(wa.w.byID[host].past.votes.FirstFor(g, cut)) > 0 })
	return !then.Changed && 2*len(silent) < len(then.Hosts)
}

func (wa *watch) noteConfirmed() {
	wa.noteOnMostHosts()
	wa.cuts = slices.DeleteFunc(wa.cuts, func(c cutMade) bool {
		if !c.by.running() || c.by.graphs[wa.id] == nil || !c.by.graphs[wa.id].Has(c.id) {
			return false
		}
		st, _ := c.by.node.SpaceStatus(wa.id)
		c.by.settle()
		if slices.ContainsFunc(st.Pending, func(r *authority.Record) bool { return r.ID() == c.id }) {
			return false
		}
		if c.by.disks == 0 && !c.by.graphs[wa.id].IsVoid(c.id) { // On another disk it may have fetched its own cut like anyone's.
			wa.confirmedAt[c.id] = wa.w.now
		}
		return true
	})
}

// checkExposure requires a peer that sends content to a device to hold every cut that was confirmed a minute ago.
func (wa *watch) checkExposure(from, to *peer, m protocol.Message) {
	if !wa.w.disclosureOf(m).content {
		return
	}
	g := from.graphs[wa.id]
	for id, at := range wa.confirmedAt {
		if age := wa.w.now.Sub(at); age >= exposureBound && !g.Has(id) && !wa.isHost(to) && !from.hostile {
			wa.w.t.Fatalf("at %v: %s sent %s a %s without the cut %.6s, confirmed %v ago", wa.w.now.Sub(epoch), from, to, describe(m), id, age)
		}
	}
}

// isHost reports whether the space's owner has ever appointed a peer. An upload to one needs no lease.
func (wa *watch) isHost(p *peer) bool { return slices.Contains(wa.appointed, p) }

func (wa *watch) noteDurable() {
	for _, p := range wa.w.peers {
		if !p.community || p.node == nil {
			continue
		}
		if wa.durableSince[p] == nil {
			wa.durableSince[p] = map[item.ID]time.Time{}
		}
		// A peer that drops an item and reports nothing still counts as having it, which only asks more of the others.
		since, upset := wa.durableSince[p], wa.upsets[p] != p.upsets
		for _, wr := range wa.writes {
			id := wr.entry.Version
			_, had := since[id]
			if ref := p.stored[id]; ref == 0 || ref > p.durable || (upset || !had) && !p.has(wa.id, id) {
				delete(since, id)
			} else if !had {
				since[id] = wa.w.now
			}
		}
		if wa.upsets[p] = p.upsets; p.paused { // It was not asked.
			wa.upsets[p] = 0
		}
	}
}

// has reports whether a peer holds an item, without waking it.
func (p *peer) has(space authority.SpaceID, id item.ID) bool {
	if p.paused {
		return true
	}
	_, err := p.node.Reader.Item(space, id)
	return err == nil
}

// checkAnswers requires a peer that calls a scope current to have what a majority of its hosts had ten seconds ago.
func (wa *watch) checkAnswers() {
	for _, p := range wa.w.peers {
		g := p.graphs[wa.id]
		if !p.running() || p.hostile || g == nil || g.Membership(p.id) != authority.Member || g.IsRelay(p.id) { // A relay answers no questions.
			continue
		}
		if !slices.Equal(wa.hostsSince[p].hosts, g.Hosts()) {
			wa.hostsSince[p] = hostsKnown{g.Hosts(), wa.w.now}
		}
		if wa.w.now.Sub(wa.hostsSince[p].since) < stalenessBound { // These were not the hosts then.
			continue
		}
		wa.checkAccessAnswers(p, g)
		for _, wr := range wa.writes {
			scope, id := wr.entry.Scope.ID, wr.entry.Version
			if p.stored[id] != 0 || p.listed[id] || !g.HasScope(scope) || !mayHold(g, p.id, scope) {
				continue
			}
			switch {
			case !wa.onMajority(g, id) || wa.erasedOn(p, wr):
			case p.node.Freshness(wa.id, scope).State.Current():
				wa.w.t.Fatalf("at %v: %s calls %.6s current without %.6s", wa.w.now.Sub(epoch), p, scope, id)
			case p.node.SpaceFreshness(wa.id).State == freshness.Current: // That is what status shows.
				wa.w.t.Fatalf("at %v: %s says that it is in sync without %.6s", wa.w.now.Sub(epoch), p, id)
			}
		}
		p.settle()
	}
}

// checkAccessAnswers requires a member that calls its records current to have every cut that was confirmed ten seconds ago.
func (wa *watch) checkAccessAnswers(p *peer, g *authority.Graph) {
	removed := func(by *peer) bool {
		return by.graphs[wa.id] != nil && by.graphs[wa.id].Membership(p.id) == authority.Former
	}
	for id, at := range wa.confirmedAt {
		if wa.w.now.Sub(at) > stalenessBound && !g.Has(id) && !slices.ContainsFunc(wa.w.peers, removed) && p.node.RecordFreshness(wa.id).State.UpToDate() {
			wa.w.t.Fatalf("at %v: %s calls its records current without the cut %.6s, confirmed %v ago", wa.w.now.Sub(epoch), p, id, wa.w.now.Sub(at))
		}
	}
}
