package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/store"
)

// pendingRecords are the records that this node is waiting to see confirmed: durable on a
// majority of the hosts. It waits for the cuts that it made or that cost it a scope, for
// every change of hosts or of the lease, and on a host for the cuts that a device has asked about.
type pendingRecords struct {
	space *space
	list  []*pending
	retry pace.Backoff
	// lastOwn is the latest record of this device's to have been confirmed, for a caller that asks a moment late.
	lastOwn *pending
	// unmarked are confirmed records that the store still has as pending.
	unmarked []authority.RecordID
	// lastRecord is the space's latest record in the store.
	lastRecord store.Ref
	// knewHosts is set if the store has had the whole space before, so that what comes now is no first copy.
	knewHosts bool
}

type pending struct {
	id authority.RecordID
	// change is zero unless the record changed the hosts. A roster that the hosts before it signed is confirmed at once.
	// Any other change is from before the first roster, or puts one first roster in the place of another.
	change freshness.Change
	// leaseBefore is set if the record is a setting. A longer lease counts only once it is confirmed.
	leaseBefore authority.LeaseSeconds
	// trusted is set if it came from this node's user, or with this node's first copy of the space.
	// Any other may be the work of an owner's device that has been retired, unknown to this node.
	trusted bool
	// keptOn are the channels whose peers have said that it is durable with them.
	// A vote ends with its channel, since the disk may be replaced.
	keptOn []*channel
	// heldBy are those peers when it was confirmed.
	heldBy    []identity.DeviceID
	confirmed bool
	// relayed is set if only a device is waiting, so that it is not in the store.
	relayed bool
	// unheard are devices that a host says may go on serving those whom it cuts.
	unheard []identity.DeviceID
}

// followedByAll reports whether every peer keeps the record pending until it is confirmed.
func (p *pending) followedByAll() bool { return !p.change.IsZero() || p.leaseBefore != 0 }

func (p *pending) keptBy() (peers []identity.DeviceID) {
	if p.confirmed {
		return p.heldBy
	}
	for _, c := range p.keptOn {
		if !c.closed && c.link.well() {
			peers = append(peers, c.link.peer)
		}
	}
	return peers
}

// tracking says which of the records that are being added become pending.
type tracking uint8

const (
	trackNever tracking = iota
	trackHostChanges
	trackAlways
)

func (ps *pendingRecords) find(id authority.RecordID) *pending {
	if i := slices.IndexFunc(ps.list, func(p *pending) bool { return p.id == id }); i >= 0 {
		return ps.list[i]
	}
	return nil
}

// concerns reports whether a pending change adds or removes a host.
func (ps *pendingRecords) concerns(host identity.DeviceID) bool {
	return slices.ContainsFunc(ps.list, func(p *pending) bool {
		return slices.Contains(p.change.Added, host) || slices.Contains(p.change.Removed, host)
	})
}

// doubts reports whether a host's appointment is pending, and not trusted. Such a host counts as a device.
func (ps *pendingRecords) doubts(host identity.DeviceID) bool {
	return slices.ContainsFunc(ps.list, func(p *pending) bool { return !p.trusted && slices.Contains(p.change.Added, host) })
}

// doubtsHosts reports whether any change of hosts is pending, and not trusted.
func (ps *pendingRecords) doubtsHosts() bool {
	return slices.ContainsFunc(ps.list, func(p *pending) bool { return !p.trusted && !p.change.IsZero() })
}

// answerable returns the pending records that this node can hear more of. A former member hears only of
// its removal, and of the retirements that it brings of its person's other devices.
func (ps *pendingRecords) answerable() []*pending {
	s := ps.space
	if s.membership != authority.Former || len(ps.list) == 0 {
		return ps.list
	}
	removal := s.graph.Removal(s.n.self)
	return slices.DeleteFunc(slices.Clone(ps.list), func(p *pending) bool {
		return !s.graph.Covers(removal, p.id) && !s.graph.RetiresFromOutside(s.n.self, p.id)
	})
}

// awaitsOthersCut reports whether someone else's cut is pending, or in a space with hosts this device's own.
// Until they have answered, those who have taken its work may all be a thief's.
func (ps *pendingRecords) awaitsOthersCut() bool {
	return slices.ContainsFunc(ps.answerable(), func(p *pending) bool {
		r := ps.space.graph.Record(p.id)
		return r.IsCut() && (r.Signer() != ps.space.n.self || len(ps.space.graph.Hosts()) > 0)
	})
}

func (ps *pendingRecords) track(id authority.RecordID, change freshness.Change) *pending {
	p := ps.find(id)
	if p == nil {
		p = &pending{id: id, change: change}
		ps.list = append(ps.list, p)
		ps.recheck()
	}
	return p
}

// trackLosses makes new cuts pending if they cost this node a scope, or take the place of the cut that removed it.
func (ps *pendingRecords) trackLosses(added []*authority.Record) {
	s := ps.space
	lost := slices.ContainsFunc(s.Scopes, func(sc *history.Scope) bool { return sc.Held && !s.holds(s.n.self, sc) })
	removal := s.graph.Removal(s.n.self)
	for _, r := range added {
		if r.IsCut() && !s.graph.IsVoid(r.ID()) && (lost || slices.Contains(removal, r.ID())) {
			ps.track(r.ID(), freshness.Change{})
		}
	}
}

// cameWithFirstCopy reports whether a record is trusted, though this device did not make it.
func (ps *pendingRecords) cameWithFirstCopy(p *pending) bool {
	g := ps.space.graph
	return p.trusted && g.Maker(g.Record(p.id)) != ps.space.n.self
}

// heldUp reports whether a record must stay pending, whoever has it.
func (ps *pendingRecords) heldUp(p *pending) bool {
	return len(p.unheard) > 0 || ps.space.elections.asked && ps.space.membership == authority.Member && ps.space.graph.AwaitsRoster(p.id) ||
		!p.trusted && slices.ContainsFunc(p.change.Added, ps.space.late.doubtsHost) || ps.space.putOff.any() && ps.space.graph.Record(p.id).Kind() == authority.KindRetire
}

// isOwnCut reports whether this device made a record, and it changes neither the hosts nor the lease.
func (ps *pendingRecords) isOwnCut(p *pending) bool {
	r := ps.space.graph.Record(p.id)
	return !p.followedByAll() && (r.Signer() == ps.space.n.self || r.Signer() == (identity.DeviceID{}) && p.trusted)
}

// keepLatestOwn follows records from a peer. This device's own cuts come back after its store was lost, and
// only the latest need be waited for: a host that has a record has its past. A witness gets back only
// the few that had not reached its disk, and its user may be waiting for any of them.
func (ps *pendingRecords) keepLatestOwn(added []*authority.Record) {
	s := ps.space
	if s.witnessed {
		return
	}
	for _, r := range slices.Backward(added) {
		if r.IsCut() && r.Signer() == s.n.self && ps.find(r.ID()) != nil {
			ps.list = slices.DeleteFunc(ps.list, func(p *pending) bool {
				return p.id != r.ID() && ps.isOwnCut(p) && s.graph.Covers([]authority.RecordID{r.ID()}, p.id)
			})
			return
		}
	}
}

// revise follows a change in which records are void, with what each record now does to the hosts.
func (ps *pendingRecords) revise(changes map[authority.RecordID]freshness.Change) {
	ps.list = slices.DeleteFunc(ps.list, func(p *pending) bool { return ps.space.graph.IsVoid(p.id) })
	for _, p := range ps.list {
		p.change = changes[p.id]
	}
	ps.recheck()
}

func (ps *pendingRecords) own() (records []*authority.Record) {
	for _, p := range ps.list {
		if r := ps.space.graph.Record(p.id); r.Signer() == ps.space.n.self || r.IsCut() && r.Signer() == (identity.DeviceID{}) && !p.relayed {
			records = append(records, r)
		}
	}
	return records
}

// voters returns the hosts among which a lease needs a majority.
func (ps *pendingRecords) voters() freshness.Voters { return ps.votersOn(nil) }

// votersOn returns those among which a record needs one. They are the hosts as they were
// before it, since whoever has a later change of hosts has the record too.
func (ps *pendingRecords) votersOn(subject *pending) freshness.Voters {
	return ps.votersGiven(ps.changes(), subject)
}

// changes returns the pending changes of hosts. They are few, though there may be thousands of cuts.
func (ps *pendingRecords) changes() (list []*pending) {
	for _, p := range ps.list {
		if !p.change.IsZero() {
			list = append(list, p)
		}
	}
	return list
}

func (ps *pendingRecords) votersGiven(changes []*pending, subject *pending) freshness.Voters {
	s := ps.space
	hosts := s.graph.Hosts()
	var unconfirmed []freshness.Change
	for _, p := range slices.Backward(changes) {
		if subject != nil && s.graph.Covers([]authority.RecordID{p.id}, subject.id) {
			hosts = p.change.Undo(hosts)
		} else {
			unconfirmed = append(unconfirmed, p.change)
		}
	}
	voters := freshness.VotersOf(hosts, unconfirmed)
	if len(voters.Steady)%2 == 0 || len(voters.Changing) > 0 { // Or there can be no tie.
		voters.Senior = s.graph.Senior(voters.All())
	}
	return voters
}

// recheck follows a change that may let a pending record be confirmed.
func (ps *pendingRecords) recheck() {
	if len(ps.list) > 0 {
		ps.retry.Start(ps.space.wakeIn(0))
	}
}

func (ps *pendingRecords) tick() {
	s := ps.space
	if len(ps.list) == 0 {
		ps.retry = pace.Backoff{}
		return
	}
	if s.due(ps.retry.At) {
		ps.retry.Again(s.wakeIn)
		ps.list = slices.DeleteFunc(ps.list, func(p *pending) bool {
			return p.relayed && !slices.ContainsFunc(s.channels, func(c *channel) bool { return c.checks.awaits(p.id) })
		})
		ps.sendChecks()
		ps.countVotes()
	}
}

// recordsDurable reports whether all the space's records are on disk, and otherwise asks for that.
func (ps *pendingRecords) recordsDurable() bool {
	s := ps.space
	d := &s.n.disk
	if len(d.unwritten) == 0 && ps.lastRecord <= d.durable {
		return true
	}
	if d.err == nil {
		s.n.disk.wantSyncTo(ps.lastRecord)
	}
	if !slices.Contains(d.checking, s) {
		d.checking = append(d.checking, s)
	}
	return false
}

// countVotes confirms the records that enough hosts have, earliest first.
func (ps *pendingRecords) countVotes() {
	ps.takeRosters()
	changes := ps.changes()
	for i := 0; i < len(ps.list); i++ {
		if p := ps.list[i]; ps.hasVotes(p, ps.votersGiven(changes, p)) && !ps.heldUp(p) && !ps.space.late.bars(p.id) {
			ps.confirm(p)
			changes = collect.Remove(changes, p)
			i--
		}
	}
}

// takeRosters confirms every change of hosts, with nobody's word, if the rosters' signatures lead
// to the present hosts from those that this node knew, or from those that whoever let it in knew.
func (ps *pendingRecords) takeRosters() {
	s := ps.space
	if slices.ContainsFunc(ps.list, func(p *pending) bool { return !p.change.IsZero() }) {
		if s.graph.SignedOverBy(s.voting.confirmedHosts()) {
			ps.confirmChanges()
		} else if s.graph.AdmittedUnderRosters(s.n.cfg.Device.Person()) {
			s.fresh.SetBack() // Those that it knew may have been a thief's, so their lease ends.
			ps.confirmChanges()
		}
	}
	if len(ps.list) == 0 {
		return
	}
	// So is a request for a change that a roster has made. A former host will hear no more
	// of any other record either, and the hosts that follow it have all that it had.
	g := s.graph
	unseated := slices.DeleteFunc(g.Removal(s.n.self), func(id authority.RecordID) bool { return !g.RosterInForce(id) })
	for _, p := range slices.Clone(ps.list) {
		if !p.followedByAll() && (g.Covers(unseated, p.id) || g.MetByRoster(p.id)) && len(ps.voters().Changing) == 0 && ps.outlivesItsMaker(p) {
			ps.confirm(p)
		}
	}
}

// outlivesItsMaker reports whether this node knows of a disk that has a record, and stays in the space. A roster
// shows none, since a host whose disk is full may sign it. So a host that has resigned asks those that follow it.
func (ps *pendingRecords) outlivesItsMaker(p *pending) bool {
	s := ps.space
	if s.host {
		return ps.recordsDurable()
	}
	return s.membership != authority.Former || s.graph.Record(p.id).Signer() != s.n.self || len(s.graph.Hosts()) == 0
}

func (ps *pendingRecords) confirmChanges() {
	for _, p := range slices.Clone(ps.list) {
		if !p.change.IsZero() {
			ps.confirm(p)
		}
	}
}

// trust takes the records that are here to be all that were ever confirmed, and their hosts to be the voters.
func (ps *pendingRecords) trust() {
	s := ps.space
	s.fresh.Trust(s.n.now)
	ps.confirmChanges()
	s.standing.step()
}

// mayVote reports whether this node's word that it has a record counts. That of a host that has yet
// to prove itself does not: it may have forgotten a cut. Nor does that of one that may have signed its successors in.
func (ps *pendingRecords) mayVote() bool {
	return ps.space.fresh.Witness() && !ps.space.elections.choosing() || ps.voters().Len() == 0
}

func (ps *pendingRecords) hasVotes(p *pending, voters freshness.Voters) bool {
	kept := p.keptBy()
	if voters.Len() == 0 {
		return !p.change.IsZero() || ps.reachedDevices(p)
	}
	if p.change.IsZero() && ps.space.membership == authority.Former { // It hears of no later change of hosts, so only a host can count.
		return false
	}
	if ps.space.membership == authority.Former && slices.Contains(p.change.Removed, ps.space.n.self) { // Its vote is needed until those who stay have counted it.
		return false
	}
	if voters.Has(ps.space.n.self) && ps.mayVote() && ps.recordsDurable() {
		kept = append(slices.Clip(kept), ps.space.n.self)
	}
	return voters.Majority(kept)
}

// reachedDevices reports, for a space without hosts, whether every other member in reach has a record, and one does at least.
func (ps *pendingRecords) reachedDevices(p *pending) bool {
	s := ps.space
	isMember := func(id identity.DeviceID) bool { return s.graph.Membership(id) == authority.Member }
	lacks := func(c *channel) bool {
		return c.membership == authority.Member && c.link.well() && !slices.Contains(p.keptBy(), c.link.peer) // Two peers can have two channels.
	}
	return s.standing.others(nil) == 0 || slices.ContainsFunc(p.keptBy(), isMember) && !slices.ContainsFunc(s.channels, lacks)
}

func (ps *pendingRecords) confirm(p *pending) {
	s := ps.space
	if !p.change.IsZero() {
		s.late.beforeNewHosts()
	}
	p.heldBy = p.keptBy()
	p.confirmed, p.keptOn = true, nil
	if len(p.change.Added) > 0 {
		s.fresh.Outgrow(ps.votersOn(p))
	}
	ps.list = collect.Remove(ps.list, p)
	if s.graph.Record(p.id).Signer() == s.n.self {
		ps.lastOwn, s.Recounts.Confirmed = p, true
	}
	if !p.relayed {
		ps.markConfirmed(p)
		s.n.emit(observe.Event{Kind: observe.FreshnessChanged, Space: s.id})
	}
	for _, c := range s.channels {
		c.checks.confirm(c, p.id)
	}
	s.n.stepped.fire()
	if p.followedByAll() {
		s.late.stale = true // Other hosts decide now.
		s.restep()
		s.reroute()
		s.wakeChannels()
	}
	s.wakeIn(0) // A lost scope may be waiting to be erased.
}

// markConfirmed stores that a record is confirmed. For a new host that waits until this one has caught up:
// after a restart it then has the record confirmed again, and so knows that it must still meet the earlier hosts.
func (ps *pendingRecords) markConfirmed(p *pending) {
	if s := ps.space; len(p.change.Added) > 0 && s.fresh.Outgrown() {
		ps.unmarked = append(ps.unmarked, p.id)
	} else {
		s.n.disk.remember(layout.StateMark(layout.TagConfirmed, s.id, []authority.RecordID{p.id}))
	}
}

// markNewHosts follows a step of the space's freshness, and stores what markConfirmed held back.
func (ps *pendingRecords) markNewHosts() {
	if s := ps.space; len(ps.unmarked) > 0 && !s.fresh.Outgrown() {
		s.n.disk.remember(layout.StateMark(layout.TagConfirmed, s.id, ps.unmarked))
		ps.unmarked = nil
	}
}

// Confirmation is how far a record or an item has got.
type Confirmation struct {
	// Confirmed is set if it is durable on a majority of the hosts. Where there are none,
	// it is on every other device in reach, and on one at least.
	Confirmed bool
	// HeldBy are the other peers that have said so themselves.
	HeldBy []identity.DeviceID
	// Hosts counts the space's hosts.
	Hosts int
	// Void is set if it came after this device's own right had ended, and so has no effect.
	Void bool
	// Unheard are devices that keep it from being confirmed. They may go on serving those whom it
	// cuts, since they are not known to have heard that the space has hosts, or of its shorter lease.
	Unheard []identity.DeviceID
	// NeedsAdmin is set if they include the admins' devices, of which one has to get a retirement, since the only host could forget it.
	NeedsAdmin bool
}

func (s *space) itemConfirmed(e *history.Entry) bool {
	return e.Copies >= history.OnMostHosts || len(s.graph.Hosts()) == 0
}

// inReach reports whether any peer of the space answers, or is being called for the first time.
func (s *space) inReach() bool {
	return slices.ContainsFunc(s.channels, func(c *channel) bool { return c.membership != authority.Stranger && c.link.well() }) ||
		s.routes.hopeful || s.fresh.Overall(s.n.now).State.InProgress()
}

// sendChecks asks the voters, or every member where there are none. A host also
// asks owners, who know of a change of hosts that it does not know to be confirmed.
func (ps *pendingRecords) sendChecks() {
	voters := ps.voters()
	changing := len(voters.Changing) > 0
	for _, c := range ps.space.channels {
		if voters.Has(c.link.peer) || c.withSuccessor() || voters.Len() == 0 && c.membership == authority.Member || changing && ps.space.graph.IsOwner(c.link.peer) {
			c.checks.due = true
			c.wake()
		}
	}
}
