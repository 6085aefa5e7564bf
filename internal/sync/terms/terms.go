// Package terms follows the records that tighten the terms on which a space is served, and says which devices have yet to hear of them.
package terms

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/votes"
)

// Tightenings are the records that gave a space its first hosts, or a shorter lease. A device that has not heard
// of one serves by the old terms, and no lease can stop it. So each device that was there before
// says in a vote that it has heard, and until then the removal of anyone whom it knows is not called confirmed.
type Tightenings struct {
	list []tightening
	// hosted and lease are the terms after the latest record.
	hosted bool
	lease  authority.LeaseSeconds
	// settings are those whose signers are still owners.
	settings []*authority.Record
	// bearing are all settings, and the revocations of their signers. Any of them
	// may be a tightening to a host that had the records in another order.
	bearing []tightening
	// retire is the latest retirement, or zero.
	retire authority.RecordID
}

// RelayLease is the longest that a relay serves by.
const RelayLease = authority.DefaultLease

type tightening struct {
	id authority.RecordID
	// by is the device that made it.
	by identity.DeviceID
	// before is how long a device may serve that has not heard.
	before authority.LeaseSeconds
	// firstHosts is set if the space had none before it.
	firstHosts bool
}

// Note follows the addition of a record to a graph.
func (ts *Tightenings) Note(g *authority.Graph, r *authority.Record) {
	if ts.hosted && !r.NeedsConfirming() && r.Kind() != authority.KindRoster {
		return
	}
	if r.Kind() == authority.KindRetire {
		ts.retire = r.ID()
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
	ts.list = append(ts.list, tightening{id: r.ID(), by: g.Maker(r), before: before, firstHosts: firstHosts})
}

// noteBearing follows a setting, or a revocation of one's signer. A setting that is overruled as it comes
// may be in force on a device that lacks what overrules it, so each such record is a tightening too.
func (ts *Tightenings) noteBearing(g *authority.Graph, r *authority.Record) {
	had := len(ts.settings)
	ts.settings = slices.DeleteFunc(ts.settings, func(s *authority.Record) bool { return !g.IsOwner(s.Signer()) })
	sets := r.Lease() != 0 && !g.IsVoid(r.ID())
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

// View is a space as one node has it at one moment.
type View struct {
	Tightenings *Tightenings
	Graph       *authority.Graph
	Votes       *votes.Book
	Self        identity.DeviceID
	Membership  authority.Membership
	Now         time.Time
}

// inForce returns those of which a device must have heard. Of rival first hosts each peer
// has noted the ones that it had first, so the roster that has won stands for them all.
func (v View) inForce() []tightening {
	g := v.Graph
	founds := func(t tightening) bool { return t.firstHosts && g.Record(t.id).Warrant() != authority.Recovered }
	for _, r := range slices.Backward(g.RostersSince(nil)) {
		if r.Warrant() == authority.Founded && slices.ContainsFunc(v.Tightenings.list, founds) {
			return append(slices.DeleteFunc(slices.Clone(v.Tightenings.list), founds), tightening{id: r.ID(), by: r.Signer(), before: authority.NoLease, firstHosts: true})
		}
	}
	return v.Tightenings.list
}

func (v View) heard(t tightening, device identity.DeviceID, vote *votes.Vote) bool {
	return device == t.by || vote != nil && vote.Covers(v.Graph, t.id)
}

// OwesWord reports whether this node has yet to say that it has heard of one, or of its removal under a lease that may be shortened. own is its latest vote, or nil.
func (v View) OwesWord(own *votes.Vote) bool {
	if v.Membership == authority.Former && len(v.Tightenings.bearing) > 0 {
		return !v.knowsOfRemoval(v.Self, own)
	}
	if g := v.Graph; v.Tightenings.retire != (authority.RecordID{}) && len(g.Hosts()) == 1 && slices.Contains(g.Admins(), v.Self) && (own == nil || !own.Covers(g, v.Tightenings.retire)) {
		return true
	}
	return slices.ContainsFunc(slices.Concat(v.inForce(), v.Tightenings.bearing), func(t tightening) bool {
		return !v.heard(t, v.Self, own) && v.Graph.MayBeUnaware(v.Self, t.id)
	})
}

// Unheard returns the devices that may still serve those whom a revocation removed, as far as this host knows.
func (v View) Unheard(revocation authority.RecordID) (devices []identity.DeviceID) {
	g := v.Graph
	for _, t := range v.inForce() {
		if !g.EndsOlder(revocation, t.id) || v.outlasted(t.id, t.before) {
			continue
		}
		unaware := slices.DeleteFunc(slices.Clone(g.Members()), func(device identity.DeviceID) bool {
			return !g.MayBeUnaware(device, t.id) && (t.firstHosts || device == v.Self || !g.IsHost(device))
		})
		if !t.firstHosts && g.Lease() < RelayLease && !v.outlasted(t.id, RelayLease) {
			unaware = append(unaware, g.Relays()...)
		}
		for _, device := range append(unaware, v.lingering(t, revocation)...) {
			if !v.heard(t, device, v.Votes.Latest(device)) && !slices.Contains(devices, device) {
				devices = append(devices, device)
			}
		}
	}
	return devices
}

// NeedsAdmin reports whether a revocation is a retirement that the only host could forget. If that is put back, it waits for those who may let others in, and the maker is not one.
func (v View) NeedsAdmin(revocation authority.RecordID, maker identity.DeviceID) bool {
	g := v.Graph
	return len(g.Hosts()) == 1 && g.Record(revocation).Kind() == authority.KindRetire && !slices.Contains(g.Sharers(), maker)
}

// AwaitedAdmins returns the admins' devices, until one of them has voted that it has such a revocation.
func (v View) AwaitedAdmins(revocation authority.RecordID, maker identity.DeviceID) []identity.DeviceID {
	has := func(device identity.DeviceID) bool {
		return v.heard(tightening{id: revocation}, device, v.Votes.Latest(device))
	}
	if !v.NeedsAdmin(revocation, maker) || slices.ContainsFunc(v.Graph.Admins(), has) {
		return nil
	}
	return v.Graph.Admins()
}

// outlasted reports whether every lease of some length has ended that began before a record was confirmed.
func (v View) outlasted(id authority.RecordID, lease authority.LeaseSeconds) bool {
	at, confirmed := v.Votes.ConfirmedAt(v.Graph, id, len(v.Graph.Hosts()))
	return lease != authority.NoLease && confirmed && v.Now.Sub(at) > time.Duration(lease)*time.Second
}

// lingering returns the former hosts and members that may still hold an old lease, not knowing that they are out. It leaves out those that
// a person has given up so as not to wait for them. Where that lease has no end it returns only hosts, since only those can be given up.
func (v View) lingering(t tightening, revocation authority.RecordID) []identity.DeviceID {
	if t.firstHosts {
		return nil
	} else if t.before == authority.NoLease {
		return v.unleasedHosts(t, revocation)
	}
	g := v.Graph
	hosts, abandoned := g.FormerHosts(), g.AbandonedHosts()
	return slices.DeleteFunc(g.FormerServers(), func(device identity.DeviceID) bool {
		removal := g.Removal(device)
		givenUp := slices.Contains(abandoned, device) || !slices.Contains(hosts, device) && g.Covers(removal, t.id)
		return givenUp || slices.Contains(removal, revocation) || v.knowsOfRemoval(device, v.Votes.Latest(device)) ||
			!slices.ContainsFunc(removal, func(id authority.RecordID) bool { return !v.outlasted(id, t.before) })
	})
}

func (v View) unleasedHosts(t tightening, revocation authority.RecordID) []identity.DeviceID {
	g := v.Graph
	return slices.DeleteFunc(slices.Clone(g.FormerHosts()), func(host identity.DeviceID) bool {
		return !g.AppointedBefore(host, t.id) || slices.Contains(g.Removal(host), revocation) || v.knowsOfRemoval(host, v.Votes.Latest(host)) ||
			!slices.ContainsFunc(v.Tightenings.bearing, func(setting tightening) bool { return g.MayServeWithoutEnd(host, setting.id) })
	})
}

func (v View) knowsOfRemoval(device identity.DeviceID, vote *votes.Vote) bool {
	g := v.Graph
	return vote != nil && !slices.ContainsFunc(g.Removal(device), func(id authority.RecordID) bool { return !vote.Covers(g, id) })
}
