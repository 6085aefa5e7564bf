package replicate

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/terms"
	"harborline/internal/sync/votes"
)

// lateRecords follows the records whose signers' rights were ended by a cut that had not seen them. Such a
// record is in force, since it may have been confirmed first, until the votes show that it was not. It is then void.
type lateRecords struct {
	space *space
	// list has the late records and the void ones.
	list []authority.RecordID
	// withheld are those in force that came here after the cut. This node does not vote for them.
	withheld []authority.RecordID
	// overruled are those that the votes have put back in force. Nobody's word makes one void again.
	overruled []authority.RecordID
	// undecided is set while the votes leave one open.
	undecided bool
	// holds are the hold grants in force among those.
	holds []*authority.Record
	// stale is set if the votes have to be counted again.
	stale bool
	// void has the records that the store or this node's user has called void, and that are yet to be added.
	void    map[authority.RecordID]bool
	canvass canvass
}

// recordStatus is what the store says about a late record.
type recordStatus uint8

const (
	inForce recordStatus = iota
	voteWithheld
	madeVoid
	// keptOut is never stored.
	keptOut
)

func (lr *lateRecords) store(id authority.RecordID, status recordStatus) {
	lr.space.n.disk.storeMark(append(flat.AppendKey(layout.Meta(layout.TagLate, lr.space.id, 33), id), byte(status)))
}

func (lr *lateRecords) restore(id authority.RecordID, status recordStatus) {
	collect.Put(&lr.void, id, status == madeVoid)
	if lr.withheld = collect.Remove(lr.withheld, id); status == voteWithheld {
		lr.withheld = append(lr.withheld, id)
	}
}

// resume follows the reading of the store. A crash can leave a mark without its record.
func (lr *lateRecords) resume() {
	g := lr.space.graph
	lr.void, lr.withheld = nil, slices.DeleteFunc(lr.withheld, func(id authority.RecordID) bool { return !g.Has(id) })
	lr.list = slices.Concat(g.Void(), g.LateSince(0), g.LapsedStarts())
	lr.judge()
}

// statusOf decides about a new record before it is added. It came on a channel, or with nil from the user or the store.
func (lr *lateRecords) statusOf(r *authority.Record, from *channel) recordStatus {
	s := lr.space
	switch {
	case s.graph == nil || !r.Voidable() || r.Space() != s.id || s.graph.Has(r.ID()):
		return inForce
	case lr.void[r.ID()], from != nil && from.votes.calledVoid(r.ID()):
		return madeVoid
	case !s.n.opening && (from != nil || r.Signer() != s.n.self) && lr.usurps(r):
		return madeVoid
	case s.n.opening || len(s.graph.Enders(r)) == 0:
		return inForce
	case lr.verdict(r) == votes.Void:
		return madeVoid
	case !s.witnessed: // The order in which a first copy comes says nothing.
		return inForce
	case from != nil && !lr.mustTake(from):
		lr.canvass.begin(s, r)
		return keptOut
	}
	return voteWithheld
}

// usurps reports whether a roster is a rival to one that came first, or is a first one that the hosts of the time did not sign.
// Former hosts, or a thief, can sign one at any time. Should this node have it the wrong way round, the present hosts' votes show that.
func (lr *lateRecords) usurps(r *authority.Record) bool {
	s := lr.space
	signedBy := func(hosts []identity.DeviceID) bool { return freshness.Voters{Steady: hosts}.Majority(r.Electors()) }
	first := r.Warrant() == authority.Elected && r.Roster().Number == 1 && s.graph.Roster().Number == 0
	return len(s.graph.RosterRivals(r)) > 0 || s.graph.Displaces(r) || first && !signedBy(s.graph.Hosts()) && !signedBy(s.voting.confirmedHosts())
}

// unsettled reports whether a request for other hosts is late, and has yet to be upheld or reviewed.
func (lr *lateRecords) unsettled(id authority.RecordID) bool {
	return lr.bars(id) || slices.ContainsFunc(lr.holds, func(r *authority.Record) bool { return r.ID() == id })
}

func (lr *lateRecords) verdict(r *authority.Record) votes.Verdict {
	s := lr.space
	return s.voting.book.Judge(s.graph, r, s.voting.electorate())
}

// mustTake reports whether an undecided record has to be taken from a peer. If it was confirmed, a host will bring it.
// But a member's work may build on it, so a host takes it from a member, and so does a device that has no host to wait for.
func (lr *lateRecords) mustTake(from *channel) bool {
	s := lr.space
	if from.knownHost() || s.pending.concerns(from.link.peer) && from.membership == authority.Former {
		return true
	}
	outsider := from.membership == authority.Former || from.membership == authority.Stranger && !from.opener
	return !outsider && (s.host || !s.knowsAHost())
}

// excuses reports whether a record that could not be added may only have to wait for a verdict. It may build on
// one that was kept out, or be an owner's by the changes of owners that count on the sender, which are not those that count here.
func (lr *lateRecords) excuses(r *authority.Record, refusal error, from *channel) bool {
	g, flow := lr.space.graph, &from.records
	onlyVoidHere := func(id authority.RecordID) bool {
		return g.Record(id).Kind() == authority.KindSuccession && !slices.Contains(from.votes.marked, id)
	}
	if flow.keptOut == nil && g != nil && errors.Is(refusal, authority.ErrMalformed) && (len(g.Charters()) > 1 || slices.ContainsFunc(g.Void(), onlyVoidHere)) {
		flow.keptOut = r
		lr.space.wakeIn(0)
	}
	return flow.keptOut != nil
}

// added follows the addition of a record that is withheld or void.
func (lr *lateRecords) added(id authority.RecordID, status recordStatus) {
	if lr.space.n.opening {
		return
	}
	delete(lr.void, id)
	if lr.list = append(lr.list, id); status == voteWithheld {
		lr.withheld = append(lr.withheld, id)
	}
	lr.store(id, status)
	lr.space.voting.recheck()
}

// follow looks for what the records from a position on have made late.
func (lr *lateRecords) follow(from int) {
	s := lr.space
	late := s.graph.LateSince(from)
	lr.reopen(slices.Concat(late, s.graph.LapsedStarts()))
	lr.decide()
	if dismissed := s.voting.past.dismissedBy(s.graph, late); len(dismissed) > 0 && !s.host {
		s.unchecked.add(dismissed)
	}
}

// reopen has the votes counted again for those of some records that are held.
func (lr *lateRecords) reopen(ids []authority.RecordID) {
	for _, id := range ids {
		if lr.space.graph.Has(id) && !slices.Contains(lr.list, id) {
			lr.list = append(lr.list, id)
		}
	}
}

// release stops withholding the records that pass a test.
func (lr *lateRecords) release(test func(authority.RecordID) bool) {
	lr.withheld = slices.DeleteFunc(lr.withheld, func(id authority.RecordID) bool {
		released := test(id)
		if released && !lr.space.graph.IsVoid(id) {
			lr.store(id, inForce)
		}
		return released
	})
	lr.space.voting.recheck()
}

// beforeNewHosts precedes the confirmation of a change of hosts. What the old ones leave undecided
// they may have confirmed, so the new ones must not be able to call it void.
func (lr *lateRecords) beforeNewHosts() { lr.release(func(authority.RecordID) bool { return true }) }

// bars reports whether this node must not help to confirm a record. One that takes nothing more, after an admin's review, is harmless.
func (lr *lateRecords) bars(id authority.RecordID) bool {
	return lr.opposes(id) || lr.space.graph.Disputed(id)
}

// opposes is bars, but for the need of a review.
func (lr *lateRecords) opposes(id authority.RecordID) bool {
	g := lr.space.graph
	r := g.Record(id)
	return g.IsVoid(id) || slices.Contains(lr.withheld, id) && (r.Kind() != authority.KindRevoke && r.Kind() != authority.KindRemove || len(g.Withdrawals(r)) > 0)
}

// doubtsHost reports whether a new host must wait for a verdict, though the record that adds it need not be late itself.
// Any may rest on a retired device's hosts. The hosts' own late appointment stops only its holder: the others may be its judges.
func (lr *lateRecords) doubtsHost(host identity.DeviceID) bool {
	person, _ := lr.space.graph.PersonOf(host)
	return slices.ContainsFunc(lr.holds, func(r *authority.Record) bool { return !r.ByHosts() || r.Person() == person })
}

func (lr *lateRecords) tick() {
	if s := lr.space; lr.undecided { // A peer may have given its word before this node had need of it.
		for _, c := range s.channels {
			if c.membership != authority.Stranger && len(c.votes.marked) > 0 {
				lr.takeWord(c, c.votes.marked)
			}
		}
	}
	if lr.canvass.tick(lr.space); lr.stale {
		lr.judge()
	}
}

// judge follows new votes, or new voters.
func (lr *lateRecords) judge() {
	s := lr.space
	for _, c := range s.channels { // Those that seemed upheld may have been so only by a thief's host.
		if c.membership == authority.Former {
			lr.reopen(slices.DeleteFunc(slices.Clone(c.votes.marked), s.graph.IsVoid))
		}
	}
	if lr.stale = false; lr.decide() {
		s.AfterRevocation(false) // It may have put cuts back in force.
	}
	s.putOff.follow()
	for _, c := range s.channels {
		if r := c.records.keptOut; r != nil && lr.verdict(r).Decided() {
			c.link.port.Close() // It sends the record again on a new connection.
		}
	}
}

// takeWord makes held records void on another peer's word. That is for a node that has no way to the votes
// or cannot yet tell whose count: one with its first copy, one that is out of the space, perhaps by those
// very records or by a void appointment, and one that cannot add the other's records because of them.
func (lr *lateRecords) takeWord(from *channel, ids []authority.RecordID) {
	s := lr.space
	isHost := from.knownHost() || slices.Contains(s.voting.confirmedHosts(), from.link.peer)
	if s.membership == authority.Former && from.knownHost() {
		s.pending.giveUpOn(ids, lr.overruled)
	}
	cutOff := s.membership != authority.Member || from.records.keptOut != nil
	var footing []authority.RecordID
	if !cutOff && !s.host && from.knownHost() {
		footing = lr.footingAmong(ids)
	}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id authority.RecordID) bool {
		believed := !s.witnessed && from.votes.mayExplain() || cutOff && isHost && (s.pending.find(id) != nil || slices.Contains(lr.list, id))
		r := s.graph.Record(id)
		if r == nil || !r.Voidable() || s.graph.IsVoid(id) || slices.Contains(lr.overruled, id) {
			return true
		}
		ownAppointment := isHost && r.ByHosts() && r.Person() == s.n.cfg.Device.Person()
		return !believed && !ownAppointment && !slices.Contains(footing, id) || lr.verdict(r) == votes.Upheld
	})
	if len(ids) > 0 && lr.revise(ids) {
		s.AfterRevocation(false)
		lr.judge()
	}
}

// footingAmong returns the undecided grants among some records, if this device would be no member without them.
// A host that has found them void takes it for a former member, and so sends it no votes.
func (lr *lateRecords) footingAmong(ids []authority.RecordID) []authority.RecordID {
	g := lr.space.graph
	grants := slices.DeleteFunc(slices.Clone(ids), func(id authority.RecordID) bool {
		return !slices.Contains(lr.list, id) || g.IsVoid(id) || !isGrant(g.Record(id))
	})
	if len(grants) == 0 {
		return nil
	}
	without, err := g.Revised(func(id authority.RecordID) bool { return g.IsVoid(id) || slices.Contains(grants, id) }, nil)
	if err != nil || without.Membership(lr.space.n.self) == authority.Member {
		return nil
	}
	return grants
}

// decide applies the verdicts, and reports whether that changed the graph.
func (lr *lateRecords) decide() (changed bool) {
	s := lr.space
	was := lr.undecided
	// A second round, since a record that is void makes no other late.
	for range 2 {
		if len(lr.list) == 0 {
			lr.undecided, lr.holds = false, nil
			break
		}
		flips := lr.count()
		if len(flips) == 0 || !lr.revise(flips) {
			break
		}
		changed = true
	}
	if lr.undecided && !was {
		s.wakeChannels()
	}
	return changed
}

// count returns the records that the votes make void, or put back in force.
func (lr *lateRecords) count() (flips []authority.RecordID) {
	s := lr.space
	g, electorate := s.graph, s.voting.electorate()
	var settled []authority.RecordID
	lr.undecided, lr.holds = false, nil
	lr.list = slices.DeleteFunc(lr.list, func(id authority.RecordID) bool {
		if !g.IsVoid(id) && len(g.Enders(g.Record(id))) == 0 && !g.Displaces(g.Record(id)) {
			settled = append(settled, id)
			return true
		}
		switch verdict := s.voting.book.Judge(g, g.Record(id), electorate); {
		case len(electorate.Unconfirmed) > 0 && !g.IsVoid(id) && g.Displaces(g.Record(id)): // Its own hosts would be the judges.
		case verdict == votes.Open:
			if lr.undecided = true; !g.IsVoid(id) && g.Record(id).Level() == authority.Hold && g.Live(id) {
				lr.holds = append(lr.holds, g.Record(id))
			}
		case g.IsVoid(id) != (verdict == votes.Void):
			flips = append(flips, id)
			fallthrough
		default:
			settled = append(settled, id)
		}
		return false
	})
	if isSettled := func(id authority.RecordID) bool { return slices.Contains(settled, id) }; slices.ContainsFunc(lr.withheld, isSettled) {
		lr.release(isSettled)
	}
	return flips
}

// revise changes to a graph in which some records are void that were not, or the reverse, and reports whether it could.
func (lr *lateRecords) revise(flips []authority.RecordID) bool {
	s := lr.space
	old := s.graph
	isVoid := func(id authority.RecordID) bool { return old.IsVoid(id) != slices.Contains(flips, id) }
	var past hostHistory
	changes, tightenings := map[authority.RecordID]freshness.Change{}, terms.Tightenings{}
	leasesBefore, lease := map[authority.RecordID]authority.LeaseSeconds{}, authority.DefaultLease
	revised, err := old.Revised(isVoid, func(g *authority.Graph, r *authority.Record) {
		if r.Kind() == authority.KindSetting {
			leasesBefore[r.ID()] = lease
		}
		if r.NeedsConfirming() {
			lease = g.Lease()
		}
		if change := past.note(g, r); !change.IsZero() {
			changes[r.ID()] = change
		}
		tightenings.Note(g, r)
	})
	if err != nil {
		s.n.cfg.Log.Error("a void record cannot be put back in force", "error", err)
		return false
	}
	s.graph, s.tightenings, s.voting.past = revised, tightenings, past
	for _, p := range s.pending.list {
		if p.leaseBefore != 0 { // The lease that it replaces may have been a void record's.
			p.leaseBefore = leasesBefore[p.id]
		}
	}
	for _, id := range flips {
		status := madeVoid
		if !revised.IsVoid(id) {
			status, lr.overruled = inForce, append(collect.Remove(lr.overruled, id), id)
			if revised.Record(id).NeedsConfirming() {
				s.pending.track(id, freshness.Change{})
			}
		}
		lr.store(id, status)
		s.n.audit(observe.Audit{Kind: observe.AuditRevised, Space: s.id, Record: revised.Record(id), Void: status == madeVoid})
	}
	lr.list = slices.Concat(revised.Void(), revised.LateSince(0), revised.LapsedStarts())
	s.n.disk.wantSync()
	lr.trackUncovered(old, changes)
	s.pending.revise(changes)
	s.voting.recheck()
	s.afterRevision()
	s.pending.takeRosters()
	return true
}

// trackUncovered makes pending the records that change the hosts now, and did not in the graph before a revision.
// Otherwise this node would tell others that they are confirmed, as it does of any change that it no longer waits for.
func (lr *lateRecords) trackUncovered(old *authority.Graph, changes map[authority.RecordID]freshness.Change) {
	if s, was := lr.space, old.Roster(); was.Number > 0 && was.ID() == s.graph.Roster().ID() && len(s.pending.voters().Changing) == 0 {
		return // They only lead to a roster that is confirmed.
	}
	var past hostHistory
	_, _ = old.Revised(old.IsVoid, func(g *authority.Graph, r *authority.Record) { // The same records, as they were accepted.
		if change := changes[r.ID()]; past.note(g, r).IsZero() && !change.IsZero() {
			lr.space.pending.track(r.ID(), change)
		}
	})
}

// afterRevision brings the space in line with a graph in which what was dead may be live.
func (s *space) afterRevision() {
	for _, l := range s.n.links {
		l.port.Recall()
	}
	for _, c := range s.channels {
		if c.records.keptOut != nil {
			c.link.port.Close()
		}
	}
	s.n.emit(observe.Event{Kind: observe.RecordsAdded, Space: s.id})
	s.n.emit(observe.Event{Kind: observe.FreshnessChanged, Space: s.id})
	s.expiries.dates.Forget()
	for i := range s.graph.Len() {
		s.expiries.note(s.graph.At(i))
	}
	s.reassess(fromPeer)
	s.ReviveSigners()
	s.Arrivals.PassOnRevoked() // What came after a void cut may be in time for the real one.
	s.Evidence.Reconsider()
	s.VouchForWhatIsSetAside()
	s.n.Writes.wakeAll()
	s.n.stepped.fire()
	s.wakeChannels()
}

// giveUpOn stops a former member waiting for cuts that a host calls void, and that its own last votes uphold.
// It is sent no later votes, and no host will confirm them. The cut that removed it is still waited for.
func (ps *pendingRecords) giveUpOn(void, upheld []authority.RecordID) {
	s := ps.space
	before := len(ps.list)
	ps.list = slices.DeleteFunc(ps.list, func(p *pending) bool {
		return !p.followedByAll() && slices.Contains(void, p.id) && slices.Contains(upheld, p.id) && !slices.Contains(s.graph.Removal(s.n.self), p.id)
	})
	if len(ps.list) < before {
		s.reroute()
	}
}
