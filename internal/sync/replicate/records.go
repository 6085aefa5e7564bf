package replicate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/observe"
)

// Graph calls f with a space's records. It holds the node's lock meanwhile, so f
// must be quick and must not call the node or keep the graph.
func (n *Node) Graph(id authority.SpaceID, f func(*authority.Graph)) error {
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err == nil {
		f(s.graph)
	}
	return err
}

// AddRecords applies verified records, given in any order and of any spaces, and
// passes them on. It applies all that it can, and reports the first that it cannot.
func (n *Node) AddRecords(records []*authority.Record) error { return n.addRecords(records, true) }

// ImportRecords is AddRecords for records that may be old. A space whose first record
// this device signed is not taken to have been made just now. Those that are new and
// that it is told are void are added so, until the hosts' votes say otherwise.
func (n *Node) ImportRecords(records []*authority.Record, void ...authority.RecordID) error {
	return n.addRecords(records, false, void...)
}

func (n *Node) addRecords(records []*authority.Record, justMade bool, void ...authority.RecordID) error {
	records = inCausalOrder(records)
	var implied map[authority.RecordID]bool
	if !justMade {
		implied = beforeLaterCuts(records, void)
	}
	var first error
	for len(records) > 0 {
		// A run at a time, so that a large import does not hold the lock for long.
		id, run := records[0].Space(), 1
		for run < min(len(records), 1024) && records[run].Space() == id {
			run++
		}
		if err := n.addLocal(id, records[:run], justMade, void, implied); first == nil {
			first = err
		}
		records = records[run:]
	}
	return first
}

// beforeLaterCuts returns what is in the past of those of some records, in causal order, that are cuts and are not void.
// A host that has a record has its past, so there is no need to wait for each of those to be confirmed.
func beforeLaterCuts(records []*authority.Record, void []authority.RecordID) map[authority.RecordID]bool {
	before := make(map[authority.RecordID]bool, len(records))
	for _, r := range slices.Backward(records) {
		if before[r.ID()] || r.IsCut() && !slices.Contains(void, r.ID()) {
			for _, id := range r.Past() {
				before[id] = true
			}
		}
	}
	return before
}

func (n *Node) addLocal(id authority.SpaceID, records []*authority.Record, justMade bool, void []authority.RecordID, implied map[authority.RecordID]bool) error {
	n.lock()
	defer n.unlock()
	genesis := isGenesis(records[0])
	if n.spaces[id] == nil && !genesis {
		return fmt.Errorf("%w: the space's first record is not among them", authority.ErrMissingPast)
	}
	s := n.space(id)
	created := justMade && s.graph == nil && genesis && records[0].Signer() == n.self && len(s.routes.seeds) == 0
	hostless := justMade && s.graph != nil && s.witnessed && s.pending.voters().Len() == 0
	if created {
		s.standing.make()
	}
	for _, id := range void {
		collect.Put(&s.late.void, id, true)
	}
	err := s.applyExcept(records, nil, implied)
	s.late.void = nil
	if s.graph != nil && (created || hostless && len(s.graph.Hosts()) > 0) {
		s.elections.found()
		s.pending.trust() // With no host before these, no cut can have been confirmed.
	}
	// A grant's keys go to the primary alone and bring no receipt, so only a test shows that they are stuck there.
	if primary := s.routes.primary; primary != nil && slices.ContainsFunc(records, isGrant) {
		primary.link.liveness.suspect()
	}
	return err
}

func isGrant(r *authority.Record) bool { return r.Kind() == authority.KindGrant }

func isGenesis(r *authority.Record) bool { return r.ID() == authority.RecordID(r.Space()) }

// inCausalOrder sorts records so that each follows those of its past that are among them.
func inCausalOrder(records []*authority.Record) []*authority.Record {
	if len(records) < 2 {
		return records
	}
	unplaced := make(map[authority.RecordID]*authority.Record, len(records))
	for _, r := range records {
		unplaced[r.ID()] = r
	}
	type visit struct {
		record *authority.Record
		past   []authority.RecordID
	}
	var sorted []*authority.Record
	var stack []visit
	enter := func(id authority.RecordID) {
		if r := unplaced[id]; r != nil {
			delete(unplaced, id)
			stack = append(stack, visit{r, r.Past()})
		}
	}
	for _, r := range records {
		for enter(r.ID()); len(stack) > 0; {
			if top := &stack[len(stack)-1]; len(top.past) > 0 {
				id := top.past[0]
				top.past = top.past[1:]
				enter(id)
			} else {
				sorted, stack = append(sorted, top.record), stack[:len(stack)-1]
			}
		}
	}
	return sorted
}

// grow adds records to a graph, which is nil before its genesis. It returns those
// that were new, and the first refusal.
func grow(g **authority.Graph, space authority.SpaceID, records []*authority.Record, void bool) (added []*authority.Record, first error) {
	for _, r := range records {
		var err error
		switch {
		case r.Space() != space:
			err = fmt.Errorf("%w: it belongs to another space", authority.ErrMalformed)
		case *g != nil && void:
			err = (*g).AddVoid(r)
		case *g != nil:
			err = (*g).Add(r)
		case isGenesis(r):
			*g, err = authority.New(r)
		default:
			err = authority.ErrMissingPast
		}
		if err == nil {
			added = append(added, r)
		} else if first == nil && !errors.Is(err, authority.ErrDuplicate) {
			first = fmt.Errorf("record %.16s: %w", r.ID(), err)
		}
	}
	return added, first
}

// extend adds records to the space's graph, and does nothing about them. They came on a channel, or with nil did not.
func (s *space) extend(records []*authority.Record, from *channel, track func(*authority.Record) tracking) (added []*authority.Record, err error) {
	for i, r := range records {
		if s.outdated.keepsOut(s, r, from) {
			if from == nil {
				err = cmp.Or(err, ErrParked)
			}
			continue
		}
		how, status := track(r), s.late.statusOf(r, from)
		if status == keptOut {
			from.records.keptOut = cmp.Or(from.records.keptOut, r)
			continue
		}
		var lease authority.LeaseSeconds
		if r.Lease() != 0 && s.graph != nil && how != trackNever {
			how, lease = trackAlways, s.graph.Lease()
		}
		one, refusal := grow(&s.graph, s.id, records[i:i+1], status == madeVoid)
		if from != nil && refusal != nil && (s.late.excuses(r, refusal, from) || from.records.unreadable && errors.Is(refusal, authority.ErrMissingPast)) {
			continue
		}
		if err = cmp.Or(err, refusal); len(one) == 0 {
			continue
		}
		added = append(added, r)
		change := s.voting.note(r)
		s.tightenings.Note(s.graph, r)
		s.routes.rollCall.note(s, r)
		if status != inForce {
			s.late.added(r.ID(), status)
		}
		if status != madeVoid && (how == trackAlways || how == trackHostChanges && !change.IsZero()) {
			s.pending.track(r.ID(), change).leaseBefore = lease
		}
	}
	if errors.Is(err, authority.ErrUnknownRules) {
		s.problem = err
	}
	s.n.history.Bytes += int64(sizeOfRecords(added))
	for _, r := range added {
		if s.expiries.note(r); r.IsCut() {
			s.lastCut = r.ID()
		}
	}
	return added, err
}

func (s *space) hostsIf(wanted bool) []identity.DeviceID {
	if !wanted || s.graph == nil {
		return nil
	}
	return s.graph.Hosts()
}

// apply puts records into force. They came on a channel, or with nil from this node's user.
func (s *space) apply(records []*authority.Record, from *channel) error {
	return s.applyExcept(records, from, nil)
}

// applyExcept is apply, but does not wait for the implied cuts to be confirmed.
func (s *space) applyExcept(records []*authority.Record, from *channel, implied map[authority.RecordID]bool) error {
	if s.loader.lost != nil {
		if err := s.loader.takeLost(records); s.loader.lost != nil || from != nil { // A peer sends the rest again.
			return err
		}
	}
	n, lastCut := s.n, s.lastCut
	caughtUp := from != nil && from.records.next == s.recordCount()
	s.Arrivals.Settle()
	s.Arrivals.Applying++
	defer func() { s.Arrivals.Applying-- }()
	tracked, hosts := len(s.pending.list), s.hostsIf(true)
	var was authority.Prefix
	if s.graph != nil {
		was = s.graph.SoFar()
	}
	added, err := s.extend(records, from, func(r *authority.Record) tracking {
		if r.IsCut() && !implied[r.ID()] && (from == nil || r.Signer() == n.self) { // Its own can come back, if it left before it was on the disk.
			return trackAlways
		}
		if from == nil && implied == nil && r.Appoints() && !r.ByHosts() && len(s.graph.Roster().Hosts) > 0 { // It is pending until a roster meets it.
			return trackAlways
		}
		return trackHostChanges
	})
	if len(added) == 0 {
		return err
	}
	s.freshRun.note(s, was)
	for _, p := range s.pending.list[tracked:] {
		p.trusted = from == nil || !s.witnessed && !s.pending.knewHosts && s.graph.Record(p.id).Kind() != authority.KindRoster
	}
	if from != nil && len(s.pending.list) > tracked {
		s.pending.keepLatestOwn(added)
	}
	newHosts := freshness.Changed(hosts, s.graph.Hosts()).Added
	if s.lastCut != lastCut {
		s.pending.trackLosses(added)
	}
	for _, r := range added {
		s.Arrivals.NoteRecord(r, n.disk.last, s.Arrivals.Leased, from == nil && !implied[r.ID()])
	}
	if from != nil {
		from.records.took(sizeOfRecords(added))
		if len(from.records.missing) > 0 {
			s.fresh.Receive(n.now)
		}
	}
	if caughtUp {
		from.records.next = s.recordCount() // No need to send them back.
	}
	// Any record can take access away: a device record may pass through a retired key.
	for _, c := range s.channels {
		c.link.port.Recall()
	}
	revoker := from == nil && !s.host && slices.ContainsFunc(added, func(r *authority.Record) bool { return r.IsCut() && s.StandsBehind(r) })
	if s.lastCut != lastCut {
		for _, l := range n.links { // A write outlives its channel.
			l.port.Recall()
		}
		s.KeepViews(revoker)
	}
	for _, r := range added {
		n.audit(observe.Audit{Kind: observe.AuditRecord, Space: s.id, Record: r, Void: s.graph.IsVoid(r.ID()), Ref: s.storeRecord(r)})
	}
	s.late.follow(s.graph.Len() - len(added))
	s.reportRecords(added)
	if from != nil {
		s.reassess(fromPeer)
	} else {
		s.reassess(fromUser)
	}
	s.pending.takeRosters()
	if s.lastCut != lastCut {
		s.AfterRevocation(revoker)
	}
	if len(newHosts) > 0 {
		s.ReviveSigners()
	}
	s.loader.afterRecords()
	s.enrolStrangers()
	s.overtakers.recordsCame(s)
	s.putOff.follow()
	return err
}

// mergeHeads joins a flood of heads, which every new item would otherwise have to cite.
func (s *space) mergeHeads() error {
	for len(s.graph.Heads()) > maxStampedHeads {
		r, err := s.graph.Merge(s.n.cfg.Device.Chain())
		if err == nil {
			err = s.apply([]*authority.Record{r}, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *space) lacksAny(ids []authority.RecordID) bool {
	return slices.ContainsFunc(ids, func(id authority.RecordID) bool { return !s.graph.Has(id) })
}

func (s *space) recordCount() int {
	if s.graph == nil {
		return 0
	}
	return s.graph.Len()
}

// origin is where a change of the graph came from.
type origin uint8

const (
	fromDisk origin = iota
	fromUser
	fromPeer
)

// reassess brings everything that depends on the graph in line with it.
func (s *space) reassess(origin origin) {
	g, self := s.graph, s.n.self
	was, hosted := s.membership, s.host
	if s.relaying && !g.IsRelay(self) {
		s.relay.resign()
	}
	s.membership, s.host, s.relaying = g.Membership(self), gate.IsHost(g, self), g.IsRelay(self)
	s.outdated.follow(s)
	s.elections.reassess()
	s.cardChecked = s.cardChecked && s.membership == authority.Member
	if s.membership == authority.Former && was == authority.Member {
		s.routes.lingerUntil = s.n.now.Add(lingerAfterRemoval)
	}
	for _, id := range g.Scopes() {
		s.Scope(id)
	}
	for _, sc := range s.Scopes {
		held := s.holds(self, sc)
		if held && !sc.Held && origin == fromPeer {
			sc.Fresh = freshness.Scope{Granted: s.n.now}
			s.fresh.Expect(s.n.now)
		} else if held && !sc.Held && origin == fromUser && g.Record(recordScope(sc)).Signer() == self {
			sc.Fresh = freshness.Scope{Made: s.n.now}
		}
		sc.EverReadable = sc.EverReadable || g.DeviceLevel(self, sc.ID) >= authority.Read
		setHeld(sc, held)
	}
	for _, c := range s.channels {
		betweenHosts := hosted && c.host
		if c.reassess(); s.host && c.host && !betweenHosts && c.records.heard { // Each may now need the other's word for its lease.
			c.lease.renewSoon()
		}
	}
	s.room.reassess()
	s.routes.members = nil
	s.reroute()
	s.standing.updatePause()
	if origin != fromDisk {
		s.standing.step()
		if s.host && !hosted {
			s.Arrivals.DateBack()
		}
	}
}

// recordScope returns the record that made the scope.
func recordScope(sc *history.Scope) authority.RecordID {
	if sc.ID == spaceOf(sc.Space).id.Public() {
		return authority.RecordID(spaceOf(sc.Space).id)
	}
	return authority.RecordID(sc.ID)
}

// passOnRetirements comes before a space takes an item. Where no lease is needed, this device vouches for all that it had before a cut
// came into its records. So a retirement that was made before the space came must be there first. It reports whether it added records.
func (s *space) passOnRetirements() bool {
	if s.cardChecked || s.membership != authority.Member || s.n.cfg.OwnCard == nil {
		return false
	}
	s.cardChecked = true
	card, before := s.n.cfg.OwnCard(), s.graph.Len()
	isNew := func(notice identity.Retirement) bool { return !s.graph.Retired(notice.Chain()) }
	if len(s.graph.Hosts()) > 0 && s.graph.Lease() != authority.NoLease || !slices.ContainsFunc(card.Retirements, isNew) {
		return false
	}
	records, err := s.graph.Admit(card) // With the person's other devices, since those decide whether readers are believed.
	if err == nil {
		err = s.apply(records, nil)
	}
	if err != nil {
		s.n.cfg.Log.Warn("could not pass on a retirement", "error", err)
	}
	return s.graph.Len() > before
}

// enrolStrangers admits connected devices whose chains show that they act for a member.
// A relay leaves that to the hosts, since nobody would take the record from it.
func (s *space) enrolStrangers() {
	n := s.n
	for i := 0; i < len(s.channels) && !s.relaying; i++ {
		c := s.channels[i]
		if c.membership != authority.Stranger || c.link.chain == (identity.Chain{}) || s.membership != authority.Member {
			continue
		}
		if n.cfg.Retired != nil && n.cfg.Retired(c.link.chain) {
			continue
		}
		if r, ok := s.graph.Enrol(c.link.chain); ok && s.rations.spend(c.link.chain.Person(), len(r.Bytes())) {
			if err := s.apply([]*authority.Record{r}, nil); err != nil {
				n.cfg.Log.Warn("could not enrol a device", "error", err)
			}
		}
	}
}
