package sim

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// This file says, from what really happened, whether the order of a write and a removal can be known.
// It follows the list in docs/reference/lease.md.

// boot is one start of a peer's process, with how far its clock was set ahead.
type boot struct {
	at   time.Time
	skew time.Duration
}

// saver is the peer that gave a write its first receipt, as it was then.
type saver struct {
	*peer
	at time.Time
	// wiped is set if it had lost a disk.
	wiped bool
	// heads are those of its records.
	heads []authority.RecordID
	// compared is when it had last compared its clock with each of the hosts that it knew.
	compared map[identity.DeviceID]time.Time
}

func (p *peer) noteCompared(with *peer, m *protocol.Renewed) {
	if m.Clock != 0 {
		p.compared[with.id] = p.w.now
	}
}

func (p *peer) asSaver(g *authority.Graph) saver {
	compared := maps.Clone(p.compared)
	maps.DeleteFunc(compared, func(host identity.DeviceID, _ time.Time) bool { return !g.IsHost(host) })
	return saver{p, p.w.now, p.disks > 0, slices.Clone(g.Heads()), compared}
}

// knewAll reports whether it was a host, and had compared its clock with each of some others.
func (s saver) knewAll(hosts []identity.DeviceID) bool {
	return s.community && !slices.ContainsFunc(hosts, func(host identity.DeviceID) bool { return host != s.id && s.compared[host].IsZero() })
}

// startedBetween reports whether a peer has started in some span of time.
func (p *peer) startedBetween(from, to time.Time) bool {
	return slices.ContainsFunc(p.boots, func(b boot) bool { return !b.at.Before(from) && !b.at.After(to) })
}

// resets returns by how much a peer's clock was set each time, from some moment on.
func (p *peer) resets(from time.Time) (jumps []time.Duration) {
	for i, b := range p.boots[1:] {
		if jump := b.skew - p.boots[i].skew; jump != 0 && !b.at.Before(from) {
			jumps = append(jumps, jump)
		}
	}
	return jumps
}

// knownBefore reports whether the peers can know that a write was saved before a cut.
func (r *schedule) knownBefore(wr *write, cut authority.RecordID) bool {
	s := r.w.savers[wr.entry.Version]
	hosts := r.owner.graphs[r.id].HostingAt(cut).Hosts
	if s.peer == nil { // It was saved only after its author's process or disk was gone.
		return false
	}
	reset, told := r.resetClockAmong(wr, hosts)
	return told && r.saverRemains(wr) && r.dateSurvives(wr, hosts) && r.enoughHostsRemember(cut, s, reset) &&
		wr.savedAt.Add(r.margin(s, hosts)).Before(r.watched.madeAt[cut])
}

// saverRemains reports whether the peer that saved a write may still speak for it. One that has been removed could backdate anything.
func (r *schedule) saverRemains(wr *write) bool {
	truth, s := r.owner.graphs[r.id], r.w.savers[wr.entry.Version]
	return (s.community || truth.DeviceLevel(s.id, wr.entry.Scope.ID) >= authority.Write) &&
		!slices.ContainsFunc(truth.GrantsTo(authority.Audience{Person: s.device.Person()}), func(g authority.Grant) bool {
			return g.EndedBy != nil && (s.community || g.Level >= authority.Write && !truth.Covers(s.heads, g.EndedBy.ID))
		})
}

// dateSurvives reports whether some peer still has a date for a write that says enough.
func (r *schedule) dateSurvives(wr *write, hosts []identity.DeviceID) bool {
	const lazySync = 20 * time.Second
	s := r.w.savers[wr.entry.Version]
	if !s.community && len(s.compared) == 0 { // Only that process knows when it was.
		return !s.startedBetween(s.at, r.w.now)
	}
	authorLostIt := wr.author.disks > 0 || wr.author.startedBetween(s.at, s.at.Add(lazySync)) || wr.author.everFilled
	return !authorLostIt || s.disks == 0 && (!s.community || s.knewAll(hosts))
}

// resetClockAmong returns the peer whose clock was reset after it had gone into a write's date, if there is one. It reports
// false if nobody can tell by how much: that takes a single reset, more than drift explains, and a date by every host's clock.
func (r *schedule) resetClockAmong(wr *write, hosts []identity.DeviceID) (reset *peer, told bool) {
	s := r.w.savers[wr.entry.Version]
	for _, p := range r.w.peers {
		from := earliest(s.at, s.compared[p.id])
		if jumps := p.resets(from); len(jumps) > 0 && (slices.Contains(hosts, p.id) || !s.knewAll(hosts) && (p == s.peer || p == wr.author)) {
			return p, len(jumps) == 1 && jumps[0].Abs() > 2*time.Minute && s.knewAll(hosts)
		}
	}
	return nil, true
}

// enoughHostsRemember reports whether so many hosts of a cut's time can say when they got it that the rest could not have confirmed it.
func (r *schedule) enoughHostsRemember(cut authority.RecordID, s saver, reset *peer) bool {
	truth := r.owner.graphs[r.id]
	then := truth.HostingAt(cut)
	hosts := then.Hosts
	sure := func(host identity.DeviceID) bool {
		p := r.w.byID[host]
		return truth.IsHost(host) && p.disks == 0 && p.joinedAt.Add(time.Second).Before(r.watched.madeAt[cut])
	}
	allHeard := reset == nil && slices.ContainsFunc(hosts, sure) && !slices.ContainsFunc(hosts, func(host identity.DeviceID) bool { return !truth.IsHost(host) })
	some := slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool {
		return (host != s.id || s.wiped) && (r.w.byID[host] == reset || !sure(host) && !allHeard)
	})
	rest := len(hosts) - len(some)
	some = slices.DeleteFunc(some, func(host identity.DeviceID) bool { return slices.Contains(then.Unseen, host) })
	if rest > 0 && len(some) == rest {
		return !then.Changed || slices.Contains(some, truth.Senior(hosts))
	}
	return len(some) > rest
}

// margin is how near to a removal a write may be and still go to review: a round trip with a lost
// packet, what the clocks can have drifted unseen, and the doubt about those that were compared only later.
func (r *schedule) margin(s saver, hosts []identity.DeviceID) time.Duration {
	var fastest, slowest float64
	var ahead, behind time.Duration
	for _, p := range r.w.peers {
		fastest, slowest = max(fastest, p.drift), min(slowest, p.drift)
		if slices.Contains(hosts, p.id) {
			ahead, behind = max(ahead, p.skew), min(behind, p.skew)
		}
	}
	drift := func(d time.Duration) time.Duration { return time.Duration((fastest - slowest) * float64(d)) }
	isGone := func(host identity.DeviceID) bool { return !r.owner.graphs[r.id].IsHost(host) }
	gone, roundTrip := slices.ContainsFunc(hosts, isGone), 2*r.w.net.delay+250*time.Millisecond
	var unseen time.Duration
	for host, at := range s.compared {
		unseen, gone = max(unseen, drift(s.at.Sub(at))), gone || isGone(host)
	}
	margin := roundTrip + unseen
	later, disagreement := r.w.now.Sub(s.at), min(ahead-behind, 2*year)+drift(r.w.now.Sub(epoch))
	switch {
	case s.knewAll(hosts): // The second comparison must agree.
		return margin + drift(later)
	case !s.community && len(s.compared) == 0:
		margin += later / 15
	}
	if gone { // Its clock can no longer be compared.
		return margin + disagreement
	}
	return margin + min(disagreement, later/15+drift(later))
}
