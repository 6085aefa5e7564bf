package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/votes"
)

// tightenings are the records that gave a space its first hosts, or a shorter lease. A device that has not heard
// of one serves by the old terms, and no lease can stop it. So each device that was there before
// says in a vote that it has heard, and until then the removal of anyone whom it knows is not called confirmed.
type tightenings struct {
	space *space
	list  []tightening
	// hosted and lease are the terms after the latest record.
	hosted bool
	lease  authority.LeaseSeconds
	// settings are those whose signers are still owners.
	settings []*authority.Record
	// bearing are all settings, and the cuts of their signers. Any of them
	// may be a tightening to a host that had the records in another order.
	bearing []tightening
}

type tightening struct {
	id authority.RecordID
	// by is the device that made it.
	by identity.DeviceID
	// before is how long a device may serve that has not heard.
	before authority.LeaseSeconds
	// firstHosts is set if the space had none before it.
	firstHosts bool
}

// note follows the addition of a record to a graph.
func (ts *tightenings) note(g *authority.Graph, r *authority.Record) {
	if ts.hosted && !r.NeedsConfirming() && r.Kind() != authority.KindRoster {
		return
	}
	before, firstHosts := ts.lease, !ts.hosted
	if firstHosts {
		before = authority.NoLease
	}
	ts.hosted, ts.lease = len(g.Hosts()) > 0, g.Lease()
	ts.noteBearing(g, r)
	if !ts.hosted || ts.lease >= before {
		return
	}
	ts.list = append(ts.list, tightening{id: r.ID(), by: makerOf(g, r), before: before, firstHosts: firstHosts})
}

// noteBearing follows a setting, or a cut of one's signer. A setting that is overruled as it comes
// may be in force on a device that lacks what overrules it, so each such record is a tightening too.
func (ts *tightenings) noteBearing(g *authority.Graph, r *authority.Record) {
	had := len(ts.settings)
	ts.settings = slices.DeleteFunc(ts.settings, func(s *authority.Record) bool { return !g.IsOwner(s.Signer()) })
	sets := r.Kind() == authority.KindSetting && !g.IsVoid(r.ID())
	if sets || len(ts.settings) < had {
		ts.bearing = append(ts.bearing, tightening{id: r.ID(), by: r.Signer()})
	}
	if !sets {
		return
	}
	if ts.hosted && ts.lease < r.Lease() {
		overruling := slices.Clone(g.Enders(r))
		for _, rival := range ts.bearing {
			if s := g.Record(rival.id); s.Kind() == authority.KindSetting && s.Lease() < r.Lease() && !g.Covers([]authority.RecordID{r.ID()}, rival.id) {
				overruling = append(overruling, rival.id)
			}
		}
		for _, id := range overruling {
			ts.list = append(ts.list, tightening{id: id, by: g.Record(id).Signer(), before: r.Lease()})
		}
	}
	ts.settings = append(ts.settings, r)
}

// inForce returns those of which a device must have heard. Of rival first hosts each peer
// has noted the ones that it had first, so the roster that has won stands for them all.
func (ts *tightenings) inForce() []tightening {
	g := ts.space.graph
	founds := func(t tightening) bool { return t.firstHosts && g.Record(t.id).Warrant() != authority.Recovered }
	for _, r := range slices.Backward(g.RostersSince(nil)) {
		if r.Warrant() == authority.Founded && slices.ContainsFunc(ts.list, founds) {
			return append(slices.DeleteFunc(slices.Clone(ts.list), founds), tightening{id: r.ID(), by: r.Signer(), before: authority.NoLease, firstHosts: true})
		}
	}
	return ts.list
}

func (ts *tightenings) heard(t tightening, device identity.DeviceID, vote *votes.Vote) bool {
	return device == t.by || vote != nil && vote.Covers(ts.space.graph, t.id)
}

// owesWord reports whether this node has yet to say that it has heard of one, or of its removal under a lease that may be shortened. own is its latest vote, or nil.
func (ts *tightenings) owesWord(own *votes.Vote) bool {
	s := ts.space
	if s.membership == authority.Former && len(ts.bearing) > 0 {
		return !ts.knowsOfRemoval(s.n.self, own)
	}
	return slices.ContainsFunc(slices.Concat(ts.inForce(), ts.bearing), func(t tightening) bool {
		return !ts.heard(t, s.n.self, own) && s.graph.MayBeUnaware(s.n.self, t.id)
	})
}

// unheard returns the devices that may still serve those whom a cut removed, as far as this host knows.
func (ts *tightenings) unheard(cut authority.RecordID) (devices []identity.DeviceID) {
	s := ts.space
	g := s.graph
	for _, t := range ts.inForce() {
		if !g.EndsOlder(cut, t.id) || ts.outlasted(t.id, t.before) {
			continue
		}
		unaware := slices.DeleteFunc(slices.Clone(g.Members()), func(device identity.DeviceID) bool {
			return !g.MayBeUnaware(device, t.id) && (t.firstHosts || device == s.n.self || !g.IsHost(device))
		})
		for _, device := range append(unaware, ts.lingering(t, cut)...) {
			if !ts.heard(t, device, s.voting.book.Latest(device)) && !slices.Contains(devices, device) {
				devices = append(devices, device)
			}
		}
	}
	return devices
}

// outlasted reports whether every lease of some length has ended that began before a record was confirmed.
func (ts *tightenings) outlasted(id authority.RecordID, lease authority.LeaseSeconds) bool {
	s := ts.space
	at, confirmed := s.voting.book.ConfirmedAt(s.graph, id, len(s.graph.Hosts()))
	return lease != authority.NoLease && confirmed && s.n.now.Sub(at) > time.Duration(lease)*time.Second
}

// lingering returns the former hosts and members that may still hold an old lease, not knowing that they are out. It leaves out those that
// a person has given up so as not to wait for them, and all where that lease has no end, since nothing could then end the wait.
func (ts *tightenings) lingering(t tightening, cut authority.RecordID) []identity.DeviceID {
	if t.before == authority.NoLease {
		return nil
	}
	s := ts.space
	g := s.graph
	hosts, abandoned := g.FormerHosts(), g.AbandonedHosts()
	return slices.DeleteFunc(g.FormerServers(), func(device identity.DeviceID) bool {
		removal := g.Removal(device)
		givenUp := slices.Contains(abandoned, device) || !slices.Contains(hosts, device) && g.Covers(removal, t.id)
		return givenUp || slices.Contains(removal, cut) || ts.knowsOfRemoval(device, s.voting.book.Latest(device)) ||
			!slices.ContainsFunc(removal, func(id authority.RecordID) bool { return !ts.outlasted(id, t.before) })
	})
}

func (ts *tightenings) knowsOfRemoval(device identity.DeviceID, vote *votes.Vote) bool {
	g := ts.space.graph
	return vote != nil && !slices.ContainsFunc(g.Removal(device), func(id authority.RecordID) bool { return !vote.Covers(g, id) })
}
