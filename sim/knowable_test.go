package sim

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/votes"
)

// This file says, from what really happened, whether the order of a write and a removal can be known.
// A saved write for which it can must be part of its document. Any other must be that or disputed.

// boot is one start of a peer's process, with how far its clock was set ahead.
type boot struct {
	at   time.Time
	skew time.Duration
}

// saver is a peer that stored a write, as it was then.
type saver struct {
	*peer
	at time.Time
	// hosting is set if it was a host, writing if it could write there, and disksThen counts the disks that it had lost.
	hosting, writing bool
	disksThen        int
	// witness is set if it had lost no disk and knew that. A new host does not, until it has the word of the others.
	witness bool
	// leaving is set if it was a host whose dismissal had been asked for.
	leaving bool
	// heads are those of its records.
	heads []authority.RecordID
	// compared is when it had last compared its clock with each of the hosts that it knew, and runs in which of their runs.
	compared map[identity.DeviceID]time.Time
	runs     map[identity.DeviceID]clocks.Run
	// watches are that process's comparisons, with those that it went on to make.
	watches map[*peer]*clockWatch
}

// history is what a peer has seen and said that bears on the order of a write and a cut.
type history struct {
	took map[item.ID]saver
	runs map[identity.DeviceID]clocks.Run
	// run is the latest of its own that it has named, and votes are those of its own that it has sent.
	run   clocks.Run
	votes votes.Book
	// witness is set once it has said that it is one.
	witness bool
	// watches has what its present process has seen of each host's clock, in that host's latest run.
	watches map[*peer]*clockWatch
	// heardSince has its watchedSince as of each verdict that it has given as a host.
	heardSince map[testimony]time.Time
	// renewedBefore says, for each cut, when each host had last answered it before that came.
	renewedBefore map[authority.RecordID]map[identity.DeviceID]time.Time
}

// testimony is one peer's word for one version.
type testimony struct {
	holder  identity.DeviceID
	version item.ID
}

// clockWatch is one process's comparisons with one run of a host.
type clockWatch struct {
	run clocks.Run
	// answered is the last question that the host has answered, and since when an answer is known to have arrived.
	answered uint8
	since    time.Time
	answers  int
}

func newHistory() history {
	return history{took: map[item.ID]saver{}, runs: map[identity.DeviceID]clocks.Run{}, heardSince: map[testimony]time.Time{},
		renewedBefore: map[authority.RecordID]map[identity.DeviceID]time.Time{}}
}

func (p *peer) noteCompared(with *peer, m *protocol.Renewed) {
	if m.Clock == 0 {
		return
	}
	p.compared[with.id], p.past.runs[with.id], with.past.run = p.w.now, m.Run, m.Run
	if watch := p.past.watches[with]; watch == nil || watch.run != m.Run {
		p.past.watches[with] = &clockWatch{run: m.Run}
	}
	p.past.watches[with].answered = m.Ask
	p.past.watches[with].answers++
}

// noteAsked follows a question about the time. It shows that the answer to the one before has come.
func (p *peer) noteAsked(host *peer, m *protocol.Renew) {
	if watch := p.past.watches[host]; watch != nil && watch.since.IsZero() && m.Ask == watch.answered+1 {
		watch.since = p.w.now
	}
}

func (p *peer) noteStanding(m protocol.Message) {
	var said protocol.Standing
	switch m := m.(type) {
	case *protocol.Open:
		said = m.Standing
	case *protocol.Heads:
		said = m.Standing
	case *protocol.Update:
		said = m.Standing
	}
	p.past.witness = p.past.witness || said&protocol.Witness != 0
}

func (p *peer) noteVotes(m *protocol.Votes) {
	for _, v := range m.List {
		if voter := p.w.byID[v.Voter]; voter != nil {
			voter.past.votes.Add(v, true)
		}
	}
}

func (p *peer) noteHistory(a replicate.Audit) {
	switch g := p.graphs[a.Space]; {
	case !p.w.scheduled || g == nil:
	case a.Kind == replicate.AuditRecord && a.Record.IsCut() && !p.everHeld[a.Record.ID()]:
		p.past.renewedBefore[a.Record.ID()] = maps.Clone(p.compared)
	case a.Kind == replicate.AuditItem && a.Item != nil && a.Item.Kind == item.Verdict && a.Item.Author == p.id && g.IsHost(p.id):
		findings, _ := item.ParseFindings(a.Item.Sealed) // It has just been signed.
		for _, version := range a.Item.Needs {
			for _, finding := range findings {
				word := testimony{finding.Holder, version}
				p.past.heardSince[word] = earliest(p.past.heardSince[word], p.watchedSince(g))
			}
		}
	case a.Kind == replicate.AuditItem:
		compared := maps.Clone(p.compared)
		maps.DeleteFunc(compared, func(host identity.DeviceID, _ time.Time) bool { return !g.IsHost(host) })
		p.past.took[a.ID] = saver{p, p.w.now, g.IsHost(p.id), g.DeviceLevel(p.id, a.Scope) >= authority.Write, p.disks, p.disks == 0 && p.past.witness,
			g.IsHost(p.id) && !slices.Contains(g.Appointed(), p.id), slices.Clone(g.Heads()), compared, maps.Clone(p.past.runs), maps.Clone(p.past.watches)}
	}
}

// knewAll reports whether it was a host, and had compared its clock with each of some others.
func (s saver) knewAll(hosts []identity.DeviceID) bool { return s.community && s.comparedAll(hosts) }

func (s saver) comparedAll(hosts []identity.DeviceID) bool {
	return !slices.ContainsFunc(hosts, func(host identity.DeviceID) bool { return host != s.id && s.compared[host].IsZero() })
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

// knownBefore reports whether the peers can know that a write was saved before a cut: on the word
// of the peer that saved it, of any host or writer that had it, or of whoever made the cut.
func (r *schedule) knownBefore(wr *write, cut authority.RecordID) bool {
	truth, made := r.owner.graphs[r.id], r.watched.madeAt[cut]
	hosts := truth.HostingAt(cut).Hosts
	return r.removerHad(wr, cut) || slices.ContainsFunc(r.w.peers, func(p *peer) bool {
		s, took := p.past.took[wr.entry.Version]
		first := p == r.w.savers[wr.entry.Version].peer
		switch {
		case !took || !s.at.Before(made) || p == wr.author:
			return false
		case !first && !s.hosting && !s.writing || !r.saverRemains(wr, s):
			return false
		case r.leaseFollowed(s, cut, hosts):
			return true
		}
		reset, told := r.resetClockAmong(wr, s, hosts)
		return told && r.dateSurvives(wr, s, first, hosts) && r.enoughHostsRemember(cut, s, reset) && s.at.Add(r.margin(s, hosts, r.unwatched(wr, s, made))).Before(made)
	})
}

// removerHad reports whether a cut's maker had a write by then, has lost nothing, and may still speak for it.
func (r *schedule) removerHad(wr *write, cut authority.RecordID) bool {
	p := r.w.byID[r.owner.graphs[r.id].Record(cut).Signer()]
	if p == nil || p == wr.author {
		return false
	}
	s, took := p.past.took[wr.entry.Version]
	return took && s.at.Before(r.watched.madeAt[cut]) && p.disks == 0 && !p.everFilled && (p == r.owner || r.saverRemains(wr, s))
}

// leaseFollowed reports whether a host that has forgotten nothing heard from all the others, well after it had a write and before it had the cut.
func (r *schedule) leaseFollowed(s saver, cut authority.RecordID, hosts []identity.DeviceID) bool {
	return s.hosting && s.disks == 0 && !s.everFilled && slices.Contains(hosts, s.id) && !slices.ContainsFunc(hosts, func(host identity.DeviceID) bool {
		at := s.past.renewedBefore[cut][host]
		return host != s.id && (r.w.byID[host].disks > 0 || at.Before(s.at.Add(15*time.Second)) || at.After(r.watched.madeAt[cut]))
	})
}

// saverRemains reports whether a peer that had a write may still speak for it. One that has been removed could backdate anything.
func (r *schedule) saverRemains(wr *write, s saver) bool {
	truth := r.owner.graphs[r.id]
	return (s.community && truth.IsHost(s.id) && !s.leaving || truth.DeviceLevel(s.id, wr.entry.Scope.ID) >= authority.Write) &&
		!slices.ContainsFunc(truth.GrantsTo(authority.Audience{Person: s.device.Person()}), func(g authority.Grant) bool {
			return g.EndedBy != nil && (s.community || g.Level >= authority.Write) && !truth.Covers(s.heads, g.EndedBy.ID)
		})
}

// dateSurvives reports whether some peer still has a date for a write that says enough. Its author has only that of the first receipt.
func (r *schedule) dateSurvives(wr *write, s saver, first bool, hosts []identity.DeviceID) bool {
	const lazySync = 20 * time.Second
	restarted := s.startedBetween(s.at, r.w.now)
	if !s.community && len(s.compared) == 0 { // Only that process knows when it was.
		return !restarted
	}
	authorLostIt := !first || wr.author.disks > 0 || wr.author.startedBetween(s.at, wr.savedAt.Add(lazySync)) || wr.author.everFilled
	return !authorLostIt || s.disks == s.disksThen && s.has(r.id, wr.entry.Version) && (!s.community || s.knewAll(hosts) || !restarted)
}

// resetClockAmong returns the peer whose clock was reset after it had gone into a write's date, if there is one. It reports
// false if nobody can tell by how much: that takes a single reset, more than drift explains, and a date by every host's clock.
func (r *schedule) resetClockAmong(wr *write, s saver, hosts []identity.DeviceID) (reset *peer, told bool) {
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
		p := r.w.byID[host] // The first vote of a new host looks like that of one which confirmed the cut and then lost its disk.
		cast := p.past.votes.After(votes.Mark{Voter: host})
		return truth.IsHost(host) && p.disks == 0 && len(cast) > 0 && !cast[0].Covers(truth, cut)
	}
	allHeard := reset == nil && slices.ContainsFunc(hosts, sure) && !slices.ContainsFunc(hosts, func(host identity.DeviceID) bool { return !truth.IsHost(host) })
	some := slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool {
		return (host != s.id || !s.witness) && (r.w.byID[host] == reset || !sure(host) && !allHeard)
	})
	voters := slices.DeleteFunc(slices.Clone(some), func(host identity.DeviceID) bool { return host == s.id && s.witness })
	if len(voters) == 1 && !r.clockSeen(r.w.byID[voters[0]], cut, s) {
		some = slices.DeleteFunc(some, func(host identity.DeviceID) bool { return host == voters[0] })
	}
	rest := len(hosts) - len(some)
	some = slices.DeleteFunc(some, func(host identity.DeviceID) bool { return slices.Contains(then.Unseen, host) })
	if rest > 0 && len(some) == rest {
		return !then.Changed || slices.Contains(some, truth.Senior(hosts))
	}
	return len(some) > rest
}

// clockSeen reports whether a host voted for a cut in a run in which the saver had compared its clock, or in its last.
func (r *schedule) clockSeen(host *peer, cut authority.RecordID, s saver) bool {
	return !slices.ContainsFunc(host.past.votes.FirstFor(r.owner.graphs[r.id], cut), func(v *votes.Vote) bool {
		return v.Run != host.past.run && (s.compared[host.id].IsZero() || v.Run != s.runs[host.id])
	})
}

// margin is how near to a removal a write may be and still be disputed: a round trip with a lost
// packet, what the clocks can have drifted unseen, and the doubt about those that were compared only later.
func (r *schedule) margin(s saver, hosts []identity.DeviceID, unwatched time.Duration) time.Duration {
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
		// Nothing shows the drift of a device's process that compared its clock only once, as package clocks has a test to show.
		if watch := s.watches[r.w.byID[host]]; !s.community && watch != nil && watch.answers == 1 && s.startedBetween(s.at, r.w.now) {
			unseen = max(unseen, s.at.Sub(at)/15)
		}
	}
	margin := roundTrip + unseen
	later, disagreement := r.w.now.Sub(s.at), min(ahead-behind, 2*year)+drift(r.w.now.Sub(epoch))
	switch {
	case s.knewAll(hosts): // The second comparison must agree.
		return margin + drift(later)
	case !s.community && len(s.compared) == 0:
		margin += later / 15
	}
	if !s.comparedAll(hosts) {
		disagreement += unwatched / 15
	}
	if gone { // Its clock can no longer be compared.
		return margin + disagreement
	}
	return margin + min(disagreement, later/15+drift(later))
}

// watchedSince returns since when this process has compared its clock with the present runs of all the other hosts. It is zero if it has not, or there are none.
func (p *peer) watchedSince(g *authority.Graph) (since time.Time) {
	for _, id := range g.Hosts() {
		host := p.w.byID[id]
		switch watch := p.past.watches[host]; {
		case host == p:
		case watch == nil || watch.since.IsZero() || watch.run != host.past.run:
			return time.Time{}
		case watch.since.After(since):
			since = watch.since
		}
	}
	return since
}

// unwatched returns for how long after some moment the clocks went uncompared, as far as any judge of a saver's word for a write could know.
// Clocks that agreed all that while look just like clocks that drifted together, as package clocks has a test to show.
// A start forgets all comparisons, so the judges are the processes that gave a verdict, and those that are running now.
func (r *schedule) unwatched(wr *write, s saver, from time.Time) time.Duration {
	truth, since := r.owner.graphs[r.id], r.w.now
	for _, p := range r.w.peers {
		if since = earliest(since, p.past.heardSince[testimony{s.id, wr.entry.Version}]); truth.IsHost(p.id) {
			since = earliest(since, p.watchedSince(truth))
		}
	}
	return max(0, since.Sub(from))
}
