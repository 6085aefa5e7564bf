package history

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/votes"
)

// hearing sets the dated receipts that a judge holds against the hosts' votes, at one moment.
type hearing struct {
	space       *Space
	present     clocks.Present
	deadlinesOf func(*Entry) []Deadline
	ballots     map[authority.RecordID]clocks.Ballot
	chains      map[revocationInScope]clocks.Chains
	// witnessed has, for each item, the receipts by hosts that are witnesses.
	witnessed map[item.ID][]*DatedReceipt
	// doubted are the words of witnesses that no chain bears out.
	doubted []*DatedReceipt
	// proven are the scopes in which something has turned out to be older than a revocation.
	proven []*Scope
	// needless are the receipts that have been heard for good, and get no verdict.
	needless map[*DatedReceipt]bool
}

// outcome is what one receipt shows of one item, unless that turns out to be in time.
type outcome struct {
	receipt *DatedReceipt
	entry   *Entry
	// late is set if it is dated after a revocation, and open if another vote or comparison may yet show that it came first.
	late, open bool
	// forGood is set if it would be late at any later hearing too.
	forGood bool
	// early is set if a host has yet to be heard.
	early bool
	// split is set if only a minority of the hosts had a revocation first.
	split bool
}

// judge vouches for the items that were in time, and signs a verdict on the rest. An open dispute is heard again under each lease, until this node stops.
func (ev *Evidence) judge(offsets map[clocks.Host]clocks.Offset) {
	s, asked := ev.Space, ev.AskedAt
	ev.AskedAt = time.Time{}
	h := hearing{space: s, present: clocks.Present{Now: s.n.process.Clock(), Offsets: offsets, Parted: s.auth.Parted()}, deadlinesOf: Deadlines()}
	h.noteWitnesses()
	var dated, undated []outcome
	for _, r := range ev.List {
		for _, e := range ev.undecided(r) {
			if r.Date.IsZero() {
				undated = append(undated, h.weigh(r, e))
			} else {
				dated = append(dated, h.weigh(r, e))
			}
		}
	}
	h.countWitnesses()
	s.askAbout(h.doubted)
	for _, sc := range h.proven {
		sc.RecountAndTell(sc.InTime())
	}
	if ev.called {
		s.effects.ShowEvidence(ev)
	}
	if h.adjourns(dated) {
		ev.AskedAt = asked
		return
	}
	signed := h.rule(dated) && (len(undated) == 0 || s.filled() && h.rule(undated)) // Vouches are fetched last.
	ev.drop(func(r *DatedReceipt) bool { return h.needless[r] })
	if !signed || s.auth.Host() && slices.ContainsFunc(slices.Concat(dated, undated), func(o outcome) bool { return o.open }) {
		ev.AskedAt = s.n.process.Now().Add(1)
	}
}

// votesWithin leaves most of the time that other peers wait for a verdict.
const votesWithin = verdictWithin / 4

// adjourns reports whether to wait for votes that are on their way. One may show an item to be late, which would not end a dispute.
// Where the hosts are split, it waits for their witnesses.
func (h *hearing) adjourns(outcomes []outcome) (waits bool) {
	n := h.space.n
	for _, o := range outcomes {
		if !o.split && (o.late || !o.early) || o.split && o.entry.Scope.InTime()(o.entry) {
			continue
		} else if o.receipt.ruleBy.IsZero() {
			o.receipt.ruleBy = n.process.Now().Add(votesWithin)
		}
		if n.process.Now().Before(o.receipt.ruleBy) {
			h.space.effects.WakeIn(o.receipt.ruleBy.Sub(n.process.Now()))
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
			return slices.Contains(clocksOf(h.space.auth.Graph().Hosts()), host)
		}
		return !slices.ContainsFunc(b.Votes, func(v clocks.Vote) bool { return v.Host == host })
	})
}

// votedAlone reports whether this process, as the only host, cast the first vote for a revocation. The order in its store then needs no clock.
// It judges only once it has heard from every admin's device, and the remover's gives back a vote that a rollback took.
func (h *hearing) votedAlone(b clocks.Ballot) bool {
	n := h.space.n
	return len(b.Hosts) == 1 && len(b.Unsure) == 0 &&
		slices.ContainsFunc(b.Votes, func(v clocks.Vote) bool { return v.Host == clocks.HostOf(n.self) && v.Run == n.process.ClockRun() })
}

func (h *hearing) held(r *DatedReceipt) clocks.Held {
	held := clocks.Held{Date: r.Date, Borrowed: !r.Date.IsZero() && r.Date.Readings[0].Host != clocks.HostOf(r.Signer)}
	if held.Date.Witness = h.space.Evidence.isWitness(r); !r.claimed.IsZero() {
		held.Claimed = h.present.Now.Add(r.claimed.Sub(h.space.n.process.Now()))
	}
	return held
}

func (h *hearing) ballotOn(revocation authority.RecordID) clocks.Ballot {
	if _, known := h.ballots[revocation]; !known {
		collect.Put(&h.ballots, revocation, h.space.ballotOn(revocation))
	}
	return h.ballots[revocation]
}

// prove notes that an item is older than a revocation.
func (h *hearing) prove(e *Entry, d Deadline) {
	collect.Put(&h.space.Evidence.before, precedence{e.ID, d.Revocation}, true)
	h.proven = append(collect.Remove(h.proven, e.Scope), e.Scope)
}

func (h *hearing) weigh(r *DatedReceipt, e *Entry) outcome {
	s, out, held := h.space, outcome{receipt: r, entry: e}, h.held(r)
	for _, d := range h.deadlinesOf(e) {
		if d.metBy(e) {
			continue
		}
		order, ballot := clocks.Before, h.ballotOn(d.Revocation)
		switch {
		case e.Ref <= d.Had && h.votedAlone(ballot), r.Signer != e.Signer.Device && h.witnessedBefore(e.Scope, r, d):
		case !e.Scope.believes(r.Signer, d.Revocation) && !s.auth.BelievesReplaced(r, d):
			order = clocks.NotBefore
		case r.Date.Before != d.Revocation || s.auth.Graph().Record(d.Revocation).Signer() != r.Signer:
			held.Others = h.witnessesOf(e, d.Revocation)
			order = h.present.Judge(held, ballot)
		}
		if s.auth.Doubts(r.Signer) { // Its appointment may yet be confirmed.
			order = min(order, clocks.Open)
		}
		if order == clocks.Before {
			h.prove(e, d)
		} else {
			out.late, out.open = out.late || h.present.After(held, ballot), out.open || order == clocks.Open
			out.forGood = out.forGood || clocks.AfterForGood(held.Date, ballot)
			out.split = out.split || h.present.Split(held, ballot)
			out.early = out.early || h.awaitsVote(ballot)
		}
	}
	return out
}

// rule signs the verdicts that some outcomes call for, one for each run of them that says the same. It reports whether it could.
func (h *hearing) rule(outcomes []outcome) bool {
	var versions []*Entry
	var narrowly []outcome
	for i, o := range outcomes {
		sc := o.entry.Scope
		if repeats := o.repeats(); repeats && o.late && (!o.forGood || o.entry.RuledDisputed()) { // Its holder may have disputed it for want of this.
			narrowly = append(narrowly, o)
		} else if repeats {
			collect.Put(&h.needless, o.receipt, !o.open)
		} else if !sc.InTime()(o.entry) {
			versions = append(versions, slices.DeleteFunc(o.entry.unproven(), func(e *Entry) bool { return len(o.receipt.verdictsOn(e)) > 0 })...)
		}
		if next := outcomes[min(i+1, len(outcomes)-1)]; i+1 < len(outcomes) && next.receipt == o.receipt && next.late == o.late && next.entry.Scope == sc {
			continue
		}
		if !sc.Rule(item.Finding{Disputed: !o.late, Holder: o.receipt.Signer, Date: o.receipt.Date.ID()}, versions) {
			return false
		}
		versions = nil
	}
	return ruleTogether(narrowly)
}

// ruleTogether signs one verdict on each item for all the receipts that repeat others, and are late only by comparisons
// which a restart would take away. Without a verdict they would be heard again, and disputed.
func ruleTogether(outcomes []outcome) bool {
	for len(outcomes) > 0 {
		e := outcomes[0].entry
		var rest []outcome
		var findings [][]byte
		for _, o := range outcomes {
			if o.entry == e && len(findings) < item.MaxFindings {
				findings = append(findings, item.Finding{Holder: o.receipt.Signer, Date: o.receipt.Date.ID()}.Encode())
			} else {
				rest = append(rest, o)
			}
		}
		if outcomes = rest; !e.Scope.signFor(e.unproven(), authority.Hold, item.Body{Kind: item.Verdict, Sealed: slices.Concat(findings...)}) {
			return false
		}
	}
	return true
}

// verdictCopies is how many of a version's verdicts, times the devices that must store each, are enough.
const verdictCopies = 256

func (e *Entry) hasVerdictsEnough() bool {
	return len(e.Scope.verdicts.on[e.ID])*len(e.Scope.Space.auth.Graph().Members()) >= verdictCopies
}

func (e *Entry) disputedForGood() bool {
	return e.RuledDisputed() && slices.ContainsFunc(e.disputes(), func(v verdict) bool { return !v.Provisional() })
}

// repeats reports whether a device's receipt only says what enough verdicts do. Every writer who was sent a late version
// has a receipt for it, so a verdict for each would cost the square of a space's size.
func (o outcome) repeats() bool {
	sc, versions := o.entry.Scope, o.entry.unproven()
	return len(o.receipt.IDs) == 1 && len(versions) > 0 && !sc.Space.auth.Graph().IsHost(o.receipt.Signer) && !sc.InTime()(o.entry) &&
		!slices.ContainsFunc(versions, func(e *Entry) bool { return !e.hasVerdictsEnough() || !o.late && !e.disputedForGood() })
}

// verdictsOn returns those that the receipt has had for a version. One with no date adds nothing to any other word of its signer.
func (r *DatedReceipt) verdictsOn(version *Entry) []verdict {
	return slices.DeleteFunc(slices.Clone(version.Scope.verdicts.on[version.ID]), func(v verdict) bool {
		return v.Holder != r.Signer || !r.Date.IsZero() && !r.hasDate(v.Date)
	})
}

// hasDate reports whether an ID names the receipt's date, whole or as its signer shows it after a restart.
func (r *DatedReceipt) hasDate(id [32]byte) bool {
	readings := r.Date.Readings
	return id == r.Date.ID() || len(readings) > 1 && readings[0].Host == clocks.HostOf(r.Signer) && id == clocks.Date{Readings: readings[1:]}.ID()
}

// mayChange reports whether the receipt has yet to have a final verdict for a version.
// A restart alone changes nothing, so a dispute from before it is heard again only on a new vote, or on a witness's word.
func (r *DatedReceipt) mayChange(version *Entry) bool {
	return r.testimony != nil || !slices.ContainsFunc(r.verdictsOn(version), func(v verdict) bool { return !v.Disputed || v.restored && !version.hasNewVote() })
}

// hasNewVote reports whether a host's first vote for a revocation of an item's signer has come since the start.
func (e *Entry) hasNewVote() bool {
	s := e.Scope.Space
	return slices.ContainsFunc(e.Scope.firstRevocations(e.Signer), func(revocation authority.RecordID) bool {
		return slices.ContainsFunc(s.auth.Votes().FirstWith(s.auth.Graph(), revocation), func(v *votes.Vote) bool { return v.Serial > s.Evidence.votesAtStart[v.Voter] })
	})
}
