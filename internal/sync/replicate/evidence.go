package replicate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
	"harborline/internal/sync/votes"
)

// evidence is the dated receipts that show a write to be older than its author's removal, though the peer
// that saved it was cut off then, or has since lost its disk. A device keeps those for its own writes. After a
// cut it shows them to the hosts, which set them against the votes for that cut and give each a verdict.
type evidence struct {
	space *space
	list  []*datedReceipt
	// bySignature has the first of each in the list.
	bySignature map[[64]byte]*datedReceipt
	// added counts those that have come since the list was last pruned.
	added int
	// before has what this node has judged to be so.
	before map[precedence]bool
	// votesAtStart has the serial up to which the store had each voter's votes.
	votesAtStart map[identity.DeviceID]uint64
	// askedAt is set while there is something to show or to judge. A host judges under a lease that began later,
	// so that it knows of every cut that matters, and has just compared its clock.
	askedAt time.Time
	runKeys runKeys
	// witnessed are the versions for which witness.go has made a receipt.
	witnessed map[item.ID]bool
}

// precedence says that an item is from before a cut was confirmed.
type precedence struct {
	item item.ID
	cut  authority.RecordID
}

type datedReceipt struct {
	*protocol.Dated
	signer identity.DeviceID
	ref    store.Ref
	// at is the date by this node's clock, on the word of whoever brought it. That clock may have been reset, so a host goes
	// by claimed, the same moment by the monotonic clock. It is zero after a restart, and a sleep only makes it seem later.
	at, claimed time.Time
	// testimony is set on a witness's word, in a space without hosts. It is said again after a restart.
	testimony *testimony
	// ruleBy is set once a judge has put off its verdict for want of votes.
	ruleBy time.Time
	// due is set once an author of its items is known to be cut, and shownOn are the channels that have had it since.
	due     bool
	shownOn []*channel
	// spare is set if it is this device's own, for what came through a host. Every writer has such, so it is shown only if the hosts do not vouch by themselves.
	spare bool
}

// onDated keeps a receipt that is the first for one of this node's versions. It is verified only if it is ever shown.
func (ev *evidence) onDated(c *channel, m *protocol.Dated) {
	s := ev.space
	if slices.ContainsFunc(m.IDs, func(id item.ID) bool { e := s.items[id]; return e != nil && e.own() && !e.saved() && e.signer.live }) &&
		ev.withinRation(c, m) {
		ev.keep(&datedReceipt{Dated: m, signer: c.link.peer, at: s.n.clock()})
	}
}

// withinRation counts a receipt against its sender's ration of records, since any member can sign them without end.
func (ev *evidence) withinRation(c *channel, m *protocol.Dated) bool {
	person, _ := ev.space.graph.PersonOf(c.link.peer)
	return c.host || ev.space.rations.spend(person, usualRecordBytes+len(m.IDs)*len(item.ID{}))
}

// prepareEvidence verifies a receipt that a device shows. A bad one is no fault of the sender's, which may have been given it so.
func (l *Link) prepareEvidence(number protocol.Channel, m *protocol.Evidence) func() error {
	byDevice := m.Dated.Verify(m.Signer)
	return l.on(number, func(c *channel) error {
		s := c.space
		if m.Signer != c.link.peer { // Nothing signs that.
			m.Witnessed = nil
		}
		if c.membership != authority.Stranger && s.hearsEvidence() && s.graph.Membership(m.Signer) != authority.Stranger &&
			(byDevice || s.evidence.runKeys.signed(m.Signer, m.Dated)) && s.evidence.withinRation(c, m.Dated) {
			s.evidence.take(m)
		}
		return nil
	})
}

func (ev *evidence) take(m *protocol.Evidence) {
	n := ev.space.n
	r := &datedReceipt{Dated: m.Dated, signer: m.Signer, at: n.clock().Add(-m.Age), claimed: n.now.Add(-m.Age), due: true}
	if m.Witnessed != nil {
		r.testimony = &testimony{*m.Witnessed, ev.space.moment()}
	}
	if old := ev.bySignature[r.Signature]; old != nil {
		if !r.Date.IsZero() {
			old.at, old.claimed = r.at, r.claimed
		}
		old.testimony, old.due = cmp.Or(r.testimony, old.testimony), old.due || r.testimony != nil
		r = old
	} else if r.IDs = ev.worthKeeping(r); len(r.IDs) > 0 {
		ev.keep(r)
		n.disk.lastRepair = max(n.disk.lastRepair, r.ref) // The sender may erase its copy once its items are confirmed.
		n.disk.wantSync()
	}
	ev.consider(r)
}

// worthKeeping returns a receipt's items. One with no date can name all that a former host held, so it loses those that need nobody's word here.
func (ev *evidence) worthKeeping(r *datedReceipt) []item.ID {
	s := ev.space
	return slices.DeleteFunc(slices.Clone(r.IDs), func(id item.ID) bool {
		e := s.item(id)
		return r.Date.IsZero() && r.testimony == nil && e != nil && e.supported && !e.scope.staleSupport && e.ref <= s.arrivals.leased
	})
}

func (ev *evidence) add(r *datedReceipt) {
	if ev.list = append(ev.list, r); ev.bySignature[r.Signature] == nil {
		put(&ev.bySignature, r.Signature, r)
	}
}

// leavesWithHolder reports whether this node has lost the scope of someone else's item, and may be the peer that saved it.
func (e *entry) leavesWithHolder() bool {
	return !e.scope.held && !e.own() && (e.direct || e.scope.s.dismissed())
}

// nameWhatIsHandedOver makes receipts with no date for the versions that counted here in the scopes that are lost.
// This node may never hear that their authors have been cut, and they would otherwise look like work that nobody had saved.
// It reports whether a hand-over has begun since the last call.
func (ev *evidence) nameWhatIsHandedOver() (begun bool) {
	s := ev.space
	for _, sc := range s.scopes {
		if sc.handOver == nil || sc.handOver.named {
			continue
		}
		sc.handOver.named, begun = true, true
		for _, r := range ev.list { // The dates go too, even if the items have been erased by the time that a host is reached.
			r.spare = r.spare && !slices.ContainsFunc(s.entries(r.IDs), (*entry).leavesWithHolder)
		}
		var list []item.ID
		for _, e := range sc.entries {
			if e.kind == item.Version && (e.supported && (e.direct || !e.builtOn) || e.awaitsVerdict()) && e.leavesWithHolder() {
				list = append(list, e.id)
			}
		}
		for batch := range slices.Chunk(list, protocol.MaxIDs) {
			ev.add(&datedReceipt{Dated: protocol.SignDated(s.n.cfg.Device, clocks.Date{}, batch), signer: s.n.self, at: s.n.clock(), due: true})
		}
	}
	return begun
}

// addOwn takes the date at which this node got an item whose signer has been cut.
func (ev *evidence) addOwn(a arrival, e *entry) {
	s := ev.space
	r := &datedReceipt{Dated: &protocol.Dated{Date: a.date, IDs: []item.ID{a.id}}, signer: s.n.self, at: a.clock, due: true, spare: !e.direct && e.scope.held}
	if !s.host {
		r.Dated = protocol.SignDated(s.n.cfg.Device, a.date, r.IDs)
	} else if !a.restored {
		r.claimed = a.now
	}
	if a.datedBack {
		ev.keep(r)
	} else {
		ev.add(r)
	}
}

func (ev *evidence) keep(r *datedReceipt) {
	s := ev.space
	if ev.added++; ev.added >= pruneReceiptsEvery {
		ev.prune()
	}
	b := binary.BigEndian.AppendUint64(flat.AppendKey(meta(tagDatedReceipt, s.id, 256), r.signer), uint64(r.at.UnixNano()))
	r.ref, _ = s.n.disk.append(r.AppendTo(b)) // On a full disk it lasts as long as the process.
	ev.add(r)
}

// restore reads one at the start.
func (ev *evidence) restore(r *flat.Reader, ref store.Ref) {
	ev.add(&datedReceipt{ref: ref, signer: r.Key(), at: time.Unix(0, int64(r.Uint64())), Dated: protocol.ReadDated(r)})
}

// prune drops the receipts that are of no more use, and then the oldest stored ones if there are too many.
func (ev *evidence) prune() {
	s := ev.space
	ev.added = 0
	ev.drop(func(r *datedReceipt) bool {
		return (!r.due || !s.judges()) && !slices.ContainsFunc(r.IDs, func(id item.ID) bool {
			e := s.items[id]
			if e == nil {
				return false
			} else if !e.signer.live {
				return !e.supported || e.unapproved() || e.scope.staleSupport || e.scope.heldOver || !e.scope.held
			}
			return !e.replicated() || len(s.graph.Hosts()) == 1 // The only host may lose its disk.
		})
	})
	excess := -maxDatedReceipts
	for _, r := range ev.list {
		if r.ref != 0 {
			excess++
		}
	}
	ev.drop(func(r *datedReceipt) bool {
		if r.ref != 0 {
			excess--
		}
		return r.ref != 0 && excess >= 0
	})
}

func (ev *evidence) drop(unwanted func(*datedReceipt) bool) {
	var refs []store.Ref
	ev.list = slices.DeleteFunc(ev.list, func(r *datedReceipt) bool {
		gone := unwanted(r)
		if gone && ev.bySignature[r.Signature] == r {
			delete(ev.bySignature, r.Signature)
		}
		if gone && r.ref != 0 {
			refs = append(refs, r.ref)
		}
		return gone
	})
	if len(refs) > 0 {
		ev.space.n.disk.remove(removal{refs: refs})
	}
}

// resume follows a start.
func (ev *evidence) resume() {
	book := &ev.space.voting.book
	for _, voter := range book.Voters() {
		put(&ev.votesAtStart, voter, book.Through(voter))
	}
	ev.nameWhatMayBeSaved()
	ev.afterCut()
	ev.prune()
}

// nameWhatMayBeSaved makes receipts with no date for this device's versions whose real receipts a crash may have taken.
func (ev *evidence) nameWhatMayBeSaved() {
	s := ev.space
	unsure := slices.DeleteFunc(slices.Clone(s.outbox.list), func(e *entry) bool {
		return e.kind != item.Version || !e.own() || !s.outbox.offered(e) || e.saved() || !e.signer.live
	})
	for batch := range slices.Chunk(ids(unsure), protocol.MaxIDs) {
		r := &datedReceipt{Dated: protocol.SignDated(s.n.cfg.Device, clocks.Date{}, batch), signer: s.n.self, at: s.n.clock()}
		if ev.bySignature[r.Signature] == nil {
			ev.keep(r)
		}
	}
}

// afterCut follows the cutting of some signers.
func (ev *evidence) afterCut() {
	s := ev.space
	for _, r := range ev.list {
		r.due = r.due || slices.ContainsFunc(r.IDs, func(id item.ID) bool {
			e := s.item(id)
			return e == nil && s.host || e != nil && !e.signer.live
		})
	}
	ev.reconsider()
}

// reconsider follows anything that may let a receipt be shown or judged.
func (ev *evidence) reconsider() { ev.consider(ev.list...) }

// consider follows a change that bears only on some receipts.
func (ev *evidence) consider(receipts ...*datedReceipt) {
	s := ev.space
	signs := sync.OnceValue(s.signsAsHost)
	if ev.askedAt.IsZero() && !slices.ContainsFunc(receipts, func(r *datedReceipt) bool { return r.due && (!signs() || len(ev.undecided(r)) > 0) }) {
		return
	}
	if s.wakeIn(0); ev.askedAt.IsZero() {
		ev.askedAt = s.n.now
	}
	for _, c := range s.channels {
		if s.host && c.host {
			c.lease.renewSoon()
		}
	}
}

// unsettled returns a receipt's items that are here, and whose fate it may yet change.
func (ev *evidence) unsettled(r *datedReceipt) []*entry {
	return slices.DeleteFunc(ev.space.entries(r.IDs), func(e *entry) bool {
		return e.signer.live || !slices.ContainsFunc(e.unproven(), r.mayChange)
	})
}

// undecided returns those of them that this node does not know to be in time.
func (ev *evidence) undecided(r *datedReceipt) []*entry {
	return slices.DeleteFunc(ev.unsettled(r), func(e *entry) bool { return e.scope.inTime()(e) })
}

func (ev *evidence) afterRenewal() {
	if !ev.askedAt.IsZero() {
		ev.space.wakeIn(0)
	}
}

// tick comes before the hand-overs', so a judge has the receipts before it is asked to confirm the items.
func (ev *evidence) tick() {
	s := ev.space
	if ev.nameWhatIsHandedOver() {
		s.arrivals.passOnCutOff()
		ev.afterCut()
	}
	switch began, held := s.leaseBegan(); {
	case ev.askedAt.IsZero():
	case !s.host && s.hearsEvidence():
		ev.judge(nil)
		ev.show()
	case !s.signsAsHost():
		ev.askedAt = time.Time{}
		ev.show()
	case held && !began.Before(ev.askedAt):
		if offsets, all := s.offsets(ev.askedAt); all {
			ev.judge(offsets)
		}
	}
}

// show sends the judges the receipts that are due, ahead of any hand-over.
func (ev *evidence) show() {
	s := ev.space
	for _, c := range s.channels {
		judges := c.host || s.hostless() && s.graph.IsOwner(c.link.peer)
		for _, r := range ev.list {
			if !r.due || slices.Contains(r.shownOn, c) || !judges && !slices.Contains(ev.removers(r), c.link.peer) || r.spare && len(ev.unsettled(r)) == 0 {
				continue
			} else if c.progress().crowded() {
				ev.askedAt = s.wakeIn(retryEvery)
				break
			}
			r.shownOn = append(slices.DeleteFunc(r.shownOn, func(old *channel) bool { return old.closed }), c)
			for _, m := range ev.toShow(r) {
				c.send(storedLane, &protocol.Evidence{Signer: r.signer, Age: r.age(s.n), Dated: m, Witnessed: s.testify(r)})
			}
		}
	}
}

// age returns how long ago a receipt's date was, if it has one.
func (r *datedReceipt) age(n *Node) time.Duration {
	if r.Date.IsZero() {
		return 0
	}
	return n.clock().Sub(r.at)
}

// toShow returns a receipt as it is sent. A judge takes its date and its age for two clocks, but in one that this node gave as a host
// they are the same clock. If that may have been reset since, only the readings of the other hosts' clocks stay in the date.
func (ev *evidence) toShow(r *datedReceipt) []*protocol.Dated {
	n, date := ev.space.n, r.Date
	if r.signer != n.self || date.IsZero() || date.Readings[0].Host != clocks.HostOf(n.self) {
		return []*protocol.Dated{r.Dated}
	}
	if date.Readings[0].Run != n.clockRun() {
		date.Readings, date.Witness = date.Readings[1:], false
	}
	return ev.space.withRunKeysCopy(protocol.SignDated(n.cfg.Device, date, r.IDs))
}

// ballotOn returns the hosts' votes for a cut.
func (s *space) ballotOn(cut authority.RecordID) clocks.Ballot {
	g := s.graph
	then := g.HostingAt(cut)
	b := clocks.Ballot{Hosts: clocksOf(then.Hosts), Unseen: clocksOf(then.Unseen), Elected: then.Elected}
	sure := s.voting.book.SurelyFirstWith(g, cut)
	for _, v := range s.firstVotes(cut, then.Hosts) {
		if !slices.Contains(sure, v) {
			b.Unsure = append(b.Unsure, clocks.HostOf(v.Voter))
		}
		b.Votes = append(b.Votes, clocks.Vote{Host: clocks.HostOf(v.Voter), At: v.At, Run: v.Run})
	}
	if then.Changed {
		b.Senior = clocks.HostOf(g.Senior(then.Hosts))
	}
	return b
}

func clocksOf(hosts []identity.DeviceID) (list []clocks.Host) {
	for _, host := range hosts {
		list = append(list, clocks.HostOf(host))
	}
	return list
}

// firstVotes returns the votes that date a cut, by the hosts of its time. One that is new, or has lost its disk, cannot show that its vote was its first.
// It counts all the same once all their votes are here: not all that had the cut lose their disks, so one would show an earlier vote.
func (s *space) firstVotes(cut authority.RecordID, hosts []identity.DeviceID) []*votes.Vote {
	book := &s.voting.book
	byOther := func(v *votes.Vote) bool { return !slices.Contains(hosts, v.Voter) }
	sure, all := slices.DeleteFunc(book.SurelyFirstWith(s.graph, cut), byOther), slices.DeleteFunc(book.FirstWith(s.graph, cut), byOther)
	unheard := func(host identity.DeviceID) bool {
		return !slices.ContainsFunc(all, func(v *votes.Vote) bool { return v.Voter == host && book.HasAllBefore(v) })
	}
	if len(sure) == 0 || slices.ContainsFunc(hosts, unheard) {
		return sure
	}
	return all
}

// believes reports whether a device's dates count against a cut in the scope: whether it could vouch there itself.
// A host that has been dismissed since the cut may not have been asked about that, even if it is a host again.
func (sc *scope) believes(device identity.DeviceID, cut authority.RecordID) bool {
	g := sc.s.graph
	return g.DeviceLevel(device, sc.id) >= authority.Write || g.IsHost(device) && len(sc.s.voting.past.dismissalsSince(g, device, cut)) == 0
}
