package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/votes"
)

// hearing sets the dated receipts that a judge holds against the hosts' votes, at one moment.
type hearing struct {
	space       *space
	present     clocks.Present
	deadlinesOf func(*entry) []deadline
	ballots     map[authority.RecordID]clocks.Ballot
	// proven are the scopes in which something has turned out to be older than a cut.
	proven []*scope
	// needless are the receipts that have been heard for good, and get no verdict.
	needless map[*datedReceipt]bool
}

// outcome is what one receipt shows of one item, unless that turns out to be in time.
type outcome struct {
	receipt *datedReceipt
	entry   *entry
	// late is set if it is dated after a cut, and open if another vote or comparison may yet show that it came first.
	late, open bool
	// early is set if a host has yet to be heard.
	early bool
}

// judge vouches for the items that were in time, and signs a verdict on the rest. An open dispute is heard again under each lease, until this node stops.
func (ev *evidence) judge(offsets map[clocks.Host]clocks.Offset) {
	s, asked := ev.space, ev.askedAt
	ev.askedAt = time.Time{}
	h := hearing{space: s, present: clocks.Present{Now: s.n.clock(), Offsets: offsets, Parted: s.parted()}, deadlinesOf: deadlines()}
	var dated, undated []outcome
	for _, r := range ev.list {
		for _, e := range ev.undecided(r) {
			if r.Date.IsZero() {
				undated = append(undated, h.weigh(r, e))
			} else {
				dated = append(dated, h.weigh(r, e))
			}
		}
	}
	for _, sc := range h.proven {
		sc.recountAndTell(sc.inTime())
	}
	if h.adjourns(dated) {
		ev.askedAt = asked
		return
	}
	signed := h.rule(dated) && (len(undated) == 0 || s.filled() && h.rule(undated)) // Vouches are fetched last.
	ev.drop(func(r *datedReceipt) bool { return h.needless[r] })
	if !signed || s.host && slices.ContainsFunc(slices.Concat(dated, undated), func(o outcome) bool { return o.open }) {
		ev.askedAt = s.n.now.Add(1)
	}
}

// votesWithin leaves most of the time that other peers wait for a verdict.
const votesWithin = verdictWithin / 4

// adjourns reports whether to wait for votes that are on their way. One may show an item to be late, which would not end a dispute.
func (h *hearing) adjourns(outcomes []outcome) (waits bool) {
	n := h.space.n
	for _, o := range outcomes {
		if o.late || !o.early {
			continue
		} else if o.receipt.ruleBy.IsZero() {
			o.receipt.ruleBy = n.now.Add(votesWithin)
		}
		if n.now.Before(o.receipt.ruleBy) {
			h.space.wakeIn(o.receipt.ruleBy.Sub(n.now))
			waits = true
		}
	}
	return waits
}

// awaitsVote reports whether a ballot lacks the vote of a host whose clock has just been compared, or the comparison with one that is still a host.
// A judge can have its lease from newer hosts alone.
func (h *hearing) awaitsVote(b clocks.Ballot) bool {
	return slices.ContainsFunc(b.Hosts, func(host clocks.Host) bool {
		if _, inReach := h.present.Offsets[host]; !inReach {
			return slices.Contains(clocksOf(h.space.graph.Hosts()), host)
		}
		return !slices.ContainsFunc(b.Votes, func(v clocks.Vote) bool { return v.Host == host })
	})
}

// votedAlone reports whether this process, as the only host, cast the first vote for a cut. The order in its store then needs no clock.
// It judges only once it has heard from every admin's device, and the remover's gives back a vote that a rollback took.
func (h *hearing) votedAlone(b clocks.Ballot) bool {
	n := h.space.n
	return len(b.Hosts) == 1 && len(b.Unsure) == 0 &&
		slices.ContainsFunc(b.Votes, func(v clocks.Vote) bool { return v.Host == clocks.HostOf(n.self) && v.Run == n.clockRun() })
}

func (h *hearing) weigh(r *datedReceipt, e *entry) outcome {
	s, out, held := h.space, outcome{receipt: r, entry: e}, clocks.Held{Date: r.Date}
	held.Date.Witness = r.Date.Witness && s.graph.IsHost(r.signer)
	held.Borrowed = !r.Date.IsZero() && r.Date.Readings[0].Host != clocks.HostOf(r.signer)
	if !r.claimed.IsZero() {
		held.Claimed = h.present.Now.Add(r.claimed.Sub(s.n.now))
	}
	for _, d := range h.deadlinesOf(e) {
		if d.metBy(e) {
			continue
		} else if _, known := h.ballots[d.cut]; !known {
			put(&h.ballots, d.cut, s.ballotOn(d.cut))
		}
		order := clocks.Before
		switch {
		case e.ref <= d.had && h.votedAlone(h.ballots[d.cut]), r.signer != e.signer.device && e.scope.witnessedBefore(r, d):
		case !e.scope.believes(r.signer, d.cut) && !s.believesReplaced(r, d):
			order = clocks.NotBefore
		case r.Date.Before != d.cut || s.graph.Record(d.cut).Signer() != r.signer:
			order = h.present.Judge(held, h.ballots[d.cut])
		}
		if s.pending.doubts(r.signer) { // Its appointment may yet be confirmed.
			order = min(order, clocks.Open)
		}
		if order == clocks.Before {
			put(&s.evidence.before, precedence{e.id, d.cut}, true)
			h.proven = append(remove(h.proven, e.scope), e.scope)
		} else {
			out.late, out.open = out.late || h.present.After(held, h.ballots[d.cut]), out.open || order == clocks.Open
			out.early = out.early || h.awaitsVote(h.ballots[d.cut])
		}
	}
	return out
}

// rule signs the verdicts that some outcomes call for, one for each run of them that says the same. It reports whether it could.
func (h *hearing) rule(outcomes []outcome) bool {
	var versions []*entry
	for i, o := range outcomes {
		sc := o.entry.scope
		if o.repeats() {
			put(&h.needless, o.receipt, !o.open)
		} else if !sc.inTime()(o.entry) {
			versions = append(versions, slices.DeleteFunc(o.entry.unproven(), func(e *entry) bool { return len(o.receipt.verdictsOn(e)) > 0 })...)
		}
		if next := outcomes[min(i+1, len(outcomes)-1)]; i+1 < len(outcomes) && next.receipt == o.receipt && next.late == o.late && next.entry.scope == sc {
			continue
		}
		if !sc.rule(item.Finding{Disputed: !o.late, Holder: o.receipt.signer, Date: o.receipt.Date.ID()}, versions) {
			return false
		}
		versions = nil
	}
	return true
}

// verdictCopies is how many of a version's verdicts, times the devices that must store each, are enough.
const verdictCopies = 256

func (e *entry) hasVerdictsEnough() bool {
	return len(e.scope.verdicts.on[e.id])*len(e.scope.s.graph.Members()) >= verdictCopies
}

// repeats reports whether a device's receipt only says what enough verdicts do. Every writer who was sent a late version
// has a receipt for it, so a verdict for each would cost the square of a space's size.
func (o outcome) repeats() bool {
	sc, versions := o.entry.scope, o.entry.unproven()
	return len(o.receipt.IDs) == 1 && len(versions) > 0 && !sc.s.graph.IsHost(o.receipt.signer) && !sc.inTime()(o.entry) &&
		!slices.ContainsFunc(versions, func(e *entry) bool { return !e.hasVerdictsEnough() || !o.late && !e.ruledDisputed() })
}

// verdictsOn returns those that the receipt has had for a version. One with no date adds nothing to any other word of its signer.
func (r *datedReceipt) verdictsOn(version *entry) []verdict {
	return slices.DeleteFunc(slices.Clone(version.scope.verdicts.on[version.id]), func(v verdict) bool {
		return v.Holder != r.signer || !r.Date.IsZero() && !r.hasDate(v.Date)
	})
}

// hasDate reports whether an ID names the receipt's date, whole or as its signer shows it after a restart.
func (r *datedReceipt) hasDate(id [32]byte) bool {
	readings := r.Date.Readings
	return id == r.Date.ID() || len(readings) > 1 && readings[0].Host == clocks.HostOf(r.signer) && id == clocks.Date{Readings: readings[1:]}.ID()
}

// mayChange reports whether the receipt has yet to have a final verdict for a version.
// A restart alone changes nothing, so a dispute from before it is heard again only on a new vote, or on a witness's word.
func (r *datedReceipt) mayChange(version *entry) bool {
	return r.testimony != nil || !slices.ContainsFunc(r.verdictsOn(version), func(v verdict) bool { return !v.Disputed || v.restored && !version.hasNewVote() })
}

// hasNewVote reports whether a host's first vote for a cut of an item's signer has come since the start.
func (e *entry) hasNewVote() bool {
	s := e.scope.s
	return slices.ContainsFunc(e.scope.firstCuts(e.signer), func(cut authority.RecordID) bool {
		return slices.ContainsFunc(s.voting.book.FirstWith(s.graph, cut), func(v *votes.Vote) bool { return v.Serial > s.evidence.votesAtStart[v.Voter] })
	})
}
