package replicate

import (
	"context"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// pendingRecords are the records that this node is waiting to see confirmed: durable on a
// majority of the hosts. It waits for the cuts that it made or that cost it a scope, for
// every change of hosts or of the lease, and on a host for the cuts that a device has asked about.
type pendingRecords struct {
	list  []*pending
	retry backoff
	// lastOwn is the latest record of this device's to have been confirmed, for a caller that asks a moment late.
	lastOwn   *pending
	overrides []protocol.Override
	// lastRecord is the space's latest record in the store.
	lastRecord store.Ref
}

type pending struct {
	id authority.RecordID
	// change is zero unless the record changed the hosts.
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

// awaitsOthersCut reports whether someone else's cut is pending.
func (s *space) awaitsOthersCut() bool {
	return slices.ContainsFunc(s.pending.list, func(p *pending) bool {
		r := s.graph.Record(p.id)
		return r.IsCut() && r.Signer() != s.n.self
	})
}

func (s *space) track(id authority.RecordID, change freshness.Change) *pending {
	p := s.pending.find(id)
	if p == nil {
		p = &pending{id: id, change: change}
		s.pending.list = append(s.pending.list, p)
		s.recheck()
	}
	return p
}

// trackLosses makes new cuts pending if they cost this node a scope.
func (s *space) trackLosses(added []*authority.Record) {
	if slices.ContainsFunc(s.scopes, func(sc *scope) bool { return sc.held && !s.holds(s.n.self, sc) }) {
		for _, r := range added {
			if r.IsCut() {
				s.track(r.ID(), freshness.Change{})
			}
		}
	}
}

func (s *space) ownPending() (records []*authority.Record) {
	for _, p := range s.pending.list {
		if r := s.graph.Record(p.id); r.Signer() == s.n.self || r.IsCut() && r.Signer() == (identity.DeviceID{}) && !p.relayed {
			records = append(records, r)
		}
	}
	return records
}

// voters returns the hosts among which a lease needs a majority.
func (s *space) voters() freshness.Voters { return s.votersOn(nil) }

// votersOn returns those among which a record needs one. They are the hosts as they were
// before it, since whoever has a later change of hosts has the record too.
func (s *space) votersOn(subject *pending) freshness.Voters {
	hosts := s.graph.Hosts()
	var unconfirmed []freshness.Change
	for _, p := range slices.Backward(s.pending.list) {
		switch {
		case p.change.IsZero():
		case subject != nil && s.graph.Covers([]authority.RecordID{p.id}, subject.id):
			hosts = p.change.Undo(hosts)
		default:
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
func (s *space) recheck() {
	if len(s.pending.list) > 0 {
		s.pending.retry.start(s, 0)
	}
}

func (s *space) tickPending() {
	ps := &s.pending
	if len(ps.list) == 0 {
		ps.retry = backoff{}
		return
	}
	if s.due(ps.retry.at) {
		ps.retry.again(s)
		ps.list = slices.DeleteFunc(ps.list, func(p *pending) bool {
			return p.relayed && !slices.ContainsFunc(s.channels, func(c *channel) bool { return c.checks.awaits(p.id) })
		})
		s.sendChecks()
		s.countVotes()
	}
}

// recordsDurable reports whether all the space's records are on disk, and otherwise asks for that.
func (s *space) recordsDurable() bool {
	d := &s.n.disk
	if len(d.unwritten) == 0 && s.pending.lastRecord <= d.durable {
		return true
	}
	if d.err == nil {
		s.n.wantSyncTo(s.pending.lastRecord)
	}
	if !slices.Contains(d.checking, s) {
		d.checking = append(d.checking, s)
	}
	return false
}

// countVotes confirms the records that enough hosts have, earliest first.
func (s *space) countVotes() {
	for i := 0; i < len(s.pending.list); i++ {
		if p := s.pending.list[i]; s.hasVotes(p) && !s.graph.Disputed(p.id) {
			s.confirm(p)
			i--
		}
	}
}

// mayVote reports whether this node's word that it has a record counts. A host that was
// removed before it ever caught up is no witness, and must still be able to let go.
func (s *space) mayVote() bool {
	return s.witnessed || s.membership == authority.Former || s.voters().Len() == 0
}

func (s *space) hasVotes(p *pending) bool {
	voters, kept := s.votersOn(p), p.keptBy()
	if voters.Len() == 0 {
		return !p.change.IsZero() || s.reachedDevices(p)
	}
	if voters.Has(s.n.self) && s.mayVote() && s.recordsDurable() {
		kept = append(slices.Clip(kept), s.n.self)
	}
	if !p.change.IsZero() {
		return voters.Prevails(kept)
	}
	return voters.Majority(kept)
}

// reachedDevices reports, for a space without hosts, whether every other member in reach has a record, and one does at least.
func (s *space) reachedDevices(p *pending) bool {
	isMember := func(id identity.DeviceID) bool { return s.graph.Membership(id) == authority.Member }
	lacks := func(c *channel) bool {
		return c.membership == authority.Member && c.link.well() && !slices.Contains(p.keptOn, c)
	}
	return s.others(nil) == 0 || slices.ContainsFunc(p.keptBy(), isMember) && !slices.ContainsFunc(s.channels, lacks)
}

func (s *space) confirm(p *pending) {
	p.heldBy = p.keptBy()
	p.confirmed, p.keptOn = true, nil
	s.pending.list = remove(s.pending.list, p)
	if s.graph.Record(p.id).Signer() == s.n.self {
		s.pending.lastOwn = p
	}
	if !p.relayed {
		s.n.remember(stateMark(tagConfirmed, s.id, []authority.RecordID{p.id}))
		s.n.emit(Event{Kind: FreshnessChanged, Space: s.id})
	}
	for _, c := range s.channels {
		c.checks.confirm(c, p.id)
	}
	s.n.stepped.fire()
	if p.followedByAll() {
		s.restep()
		s.reroute()
		s.stir()
	}
	s.wakeIn(0) // A lost scope may be waiting to be erased.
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
}

// AwaitConfirmed waits until records that this node added are confirmed. It stops
// waiting, with no error, when the context ends or no peer is in reach.
func (n *Node) AwaitConfirmed(ctx context.Context, id authority.SpaceID, records ...authority.RecordID) (Confirmation, error) {
	watched := map[authority.RecordID]*pending{}
	return n.awaitConfirmation(ctx, id, func(s *space) (out Confirmation, _ *broadcast, _ error) {
		out.Confirmed = true
		for _, record := range records {
			if watched[record] == nil {
				watched[record] = s.pending.find(record)
			}
			if last := s.pending.lastOwn; last != nil && last.id == record {
				watched[record] = last
			}
			if p := watched[record]; p != nil {
				out.Confirmed, out.HeldBy = out.Confirmed && p.confirmed, p.keptBy()
			}
		}
		return out, &n.stepped, nil
	})
}

// AwaitItemConfirmed is AwaitConfirmed for one of this node's items.
func (n *Node) AwaitItemConfirmed(ctx context.Context, id authority.SpaceID, version item.ID) (Confirmation, error) {
	var e *entry
	defer func() { _ = n.stopAwaiting(e) }() // Not being confirmed is no error.
	return n.awaitConfirmation(ctx, id, func(s *space) (Confirmation, *broadcast, error) {
		if e == nil {
			var err error
			if e, err = n.readable(id, version); err != nil {
				return Confirmation{}, nil, err
			}
			n.wantSyncTo(e.ref)
			s.outbox.retry.start(s, 0)
		}
		return Confirmation{Confirmed: s.itemConfirmed(e)}, n.awaiting(e), nil
	})
}

func (s *space) itemConfirmed(e *entry) bool {
	return e.confirmed || e.replicated || len(s.graph.Hosts()) == 0
}

func (n *Node) awaitConfirmation(ctx context.Context, id authority.SpaceID, look func(*space) (Confirmation, *broadcast, error)) (out Confirmation, err error) {
	_ = n.wait(ctx, func() (*broadcast, error) {
		var s *space
		var changed *broadcast
		if s, err = n.known(id); err == nil {
			s.catchUpSteps()
			s.countVotes()
			out, changed, err = look(s)
			out.Hosts = len(s.graph.Hosts())
		}
		if err != nil || out.Confirmed || !s.inReach() {
			return nil, nil
		}
		return changed, nil
	})
	return out, err
}

// inReach reports whether any peer of the space answers, or is being called for the first time.
func (s *space) inReach() bool {
	return slices.ContainsFunc(s.channels, func(c *channel) bool { return c.membership != authority.Stranger && c.link.well() }) ||
		s.routes.hopeful || s.fresh.Overall(s.n.now).State.InProgress()
}
