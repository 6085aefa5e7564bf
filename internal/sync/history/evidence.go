package history

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
	"harborline/internal/sync/votes"
)

// Evidence is the dated receipts that show a write to be older than its author's removal, though the peer
// that saved it was disconnected then, or has since lost its disk. A device keeps those for its own writes. After a
// revocation it shows them to the hosts, which set them against the votes for that revocation and give each a verdict.
type Evidence struct {
	Space *Space
	List  []*DatedReceipt
	// bySignature has the first of each in the list.
	bySignature map[[64]byte]*DatedReceipt
	// added counts those that have come since the list was last pruned.
	added int
	// before has what this node has judged to be so.
	before map[precedence]bool
	// votesAtStart has the serial up to which the store had each voter's votes.
	votesAtStart map[identity.DeviceID]uint64
	// AskedAt is set while there is something to show or to judge. A host judges under a lease that began later,
	// so that it knows of every revocation that matters, and has just compared its clock.
	AskedAt time.Time
	// called is set while some receipt is for the other hosts, and recalled if one of those may have come in reach.
	called, recalled bool
	// Witnessed are the versions for which witness.go has made a receipt.
	Witnessed map[item.ID]bool
}

// precedence says that an item is from before a revocation was confirmed.
type precedence struct {
	item       item.ID
	revocation authority.RecordID
}

// Connection is a way to one other peer.
type Connection interface{ Closed() bool }

// DatedReceipt is a peer's signed word on when it had some items.
type DatedReceipt struct {
	*protocol.Dated
	Signer identity.DeviceID
	ref    store.Ref
	// At is the date by this node's clock, on the word of whoever brought it. That clock may have been reset, so a host goes
	// by claimed, the same moment by the monotonic clock. It is zero after a restart, and a sleep only makes it seem later.
	At, claimed time.Time
	// testimony is set on a witness's word, in a space without hosts. It is said again after a restart.
	testimony *testimony
	// askedAbout is set once the other writers have been asked for meetings that may bear that word out.
	askedAbout bool
	// forFellows is set on a host's own, once the other hosts need it as a witness's word.
	forFellows bool
	// counted has the items for which this process has counted it as one.
	counted map[item.ID]bool
	// ruleBy is set once a judge has put off its verdict for want of votes.
	ruleBy time.Time
	// Due is set once an author of its items is known to be revoked, and ShownOn are the channels that have had it since.
	Due     bool
	ShownOn []Connection
	// Spare is set if it is this device's own, for what came through a host. Every writer has such, so it is shown only if the hosts do not vouch by themselves.
	Spare bool
}

// Take keeps a verified receipt that a device has shown.
func (ev *Evidence) Take(m *protocol.Evidence) {
	n := ev.Space.n
	r := &DatedReceipt{Dated: m.Dated, Signer: m.Signer, At: n.process.Clock().Add(-m.Age), claimed: n.process.Now().Add(-m.Age), Due: true}
	if m.Witnessed != nil {
		r.testimony = &testimony{*m.Witnessed, ev.Space.Moment()}
	}
	if old := ev.bySignature[r.Signature]; old != nil {
		if !r.Date.IsZero() {
			old.At, old.claimed = r.At, r.claimed
		}
		old.testimony, old.Due = cmp.Or(r.testimony, old.testimony), old.Due || r.testimony != nil
		r = old
	} else if r.IDs = ev.worthKeeping(r); len(r.IDs) > 0 {
		ev.Keep(r)
		n.disk.NoteRepair(r.ref) // The sender may erase its copy once its items are confirmed.
		n.disk.WantSync()
	}
	ev.consider(r)
}

// worthKeeping returns a receipt's items. One with no date can name all that a former host held, so it loses those that need nobody's word here.
func (ev *Evidence) worthKeeping(r *DatedReceipt) []item.ID {
	s := ev.Space
	return slices.DeleteFunc(slices.Clone(r.IDs), func(id item.ID) bool {
		e := s.Item(id)
		return r.Date.IsZero() && r.testimony == nil && e != nil && e.Supported && !e.Scope.StaleSupport && e.Ref <= s.Arrivals.Leased
	})
}

func (ev *Evidence) add(r *DatedReceipt) {
	if ev.List = append(ev.List, r); ev.bySignature[r.Signature] == nil {
		collect.Put(&ev.bySignature, r.Signature, r)
	}
}

// leavesWithHolder reports whether this node has lost the scope of someone else's item, and may be the peer that saved it.
func (e *Entry) leavesWithHolder() bool {
	return !e.Scope.Held && !e.Own() && (e.Direct || e.Scope.Space.Dismissed())
}

// nameWhatIsHandedOver makes receipts with no date for the versions that counted here in the scopes that are lost.
// This node may never hear that their authors have been revoked, and they would otherwise look like work that nobody had saved.
// It reports whether a hand-over has begun since the last call.
func (ev *Evidence) nameWhatIsHandedOver() (begun bool) {
	s := ev.Space
	for _, sc := range s.Scopes {
		if !s.effects.BeginsHandOver(sc) {
			continue
		}
		begun = true
		for _, r := range ev.List { // The dates go too, even if the items have been erased by the time that a host is reached.
			r.Spare = r.Spare && !slices.ContainsFunc(s.Entries(r.IDs), (*Entry).leavesWithHolder)
		}
		var list []item.ID
		for _, e := range sc.Entries {
			if e.Kind == item.Version && (e.Supported && (e.Direct || !e.builtOn) || e.awaitsVerdict()) && e.leavesWithHolder() {
				list = append(list, e.ID)
			}
		}
		for batch := range slices.Chunk(list, protocol.MaxIDs) {
			ev.add(&DatedReceipt{Dated: protocol.SignDated(s.n.cfg.Device, clocks.Date{}, batch), Signer: s.n.self, At: s.n.process.Clock(), Due: true})
		}
	}
	return begun
}

// addOwn takes the date at which this node got an item whose signer has been revoked.
func (ev *Evidence) addOwn(a arrival, e *Entry) {
	s := ev.Space
	r := &DatedReceipt{Dated: &protocol.Dated{Date: a.date, IDs: []item.ID{a.id}}, Signer: s.n.self, At: a.clock, Due: true, Spare: !e.Direct && e.Scope.Held}
	if !s.auth.Host() {
		r.Dated = protocol.SignDated(s.n.cfg.Device, a.date, r.IDs)
	} else if !a.restored {
		r.claimed = a.now
	}
	if a.datedBack {
		ev.Keep(r)
	} else {
		ev.add(r)
	}
}

// Keep stores a receipt, and adds it.
func (ev *Evidence) Keep(r *DatedReceipt) {
	s := ev.Space
	if ev.added++; ev.added >= pruneReceiptsEvery {
		ev.prune()
	}
	b := binary.BigEndian.AppendUint64(flat.AppendKey(layout.Meta(layout.TagDatedReceipt, s.id, 256), r.Signer), uint64(r.At.UnixNano()))
	r.ref, _ = s.n.disk.Append(r.AppendTo(b)) // On a full disk it lasts as long as the process.
	ev.add(r)
}

// Restore reads one at the start.
func (ev *Evidence) Restore(r *flat.Reader, ref store.Ref) {
	ev.add(&DatedReceipt{ref: ref, Signer: r.Key(), At: time.Unix(0, int64(r.Uint64())), Dated: protocol.ReadDated(r)})
}

// prune drops the receipts that are of no more use, and then the oldest stored ones if there are too many.
func (ev *Evidence) prune() {
	s := ev.Space
	ev.added = 0
	ev.drop(func(r *DatedReceipt) bool {
		return (!r.Due || !s.judges()) && !slices.ContainsFunc(r.IDs, func(id item.ID) bool {
			e := s.Items[id]
			if e == nil {
				return false
			} else if !e.Signer.Live {
				return !e.Supported || e.Unapproved() || e.Scope.StaleSupport || e.Scope.heldOver || !e.Scope.Held
			}
			return !e.Replicated() || len(s.auth.Graph().Hosts()) == 1 // The only host may lose its disk.
		})
	})
	excess := -maxDatedReceipts
	for _, r := range ev.List {
		if r.ref != 0 {
			excess++
		}
	}
	ev.drop(func(r *DatedReceipt) bool {
		if r.ref != 0 {
			excess--
		}
		return r.ref != 0 && excess >= 0
	})
}

func (ev *Evidence) drop(unwanted func(*DatedReceipt) bool) {
	var refs []store.Ref
	ev.List = slices.DeleteFunc(ev.List, func(r *DatedReceipt) bool {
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
		ev.Space.n.disk.Remove(Removal{Refs: refs})
	}
}

// resume follows a start.
func (ev *Evidence) resume() {
	book := ev.Space.auth.Votes()
	for _, voter := range book.Voters() {
		collect.Put(&ev.votesAtStart, voter, book.Through(voter))
	}
	ev.nameWhatMayBeSaved()
	ev.afterRevocation()
	ev.prune()
}

// nameWhatMayBeSaved makes receipts with no date for this device's versions whose real receipts a crash may have taken.
func (ev *Evidence) nameWhatMayBeSaved() {
	s := ev.Space
	unsure := s.effects.MaybeSaved()
	for batch := range slices.Chunk(IDs(unsure), protocol.MaxIDs) {
		r := &DatedReceipt{Dated: protocol.SignDated(s.n.cfg.Device, clocks.Date{}, batch), Signer: s.n.self, At: s.n.process.Clock()}
		if ev.bySignature[r.Signature] == nil {
			ev.Keep(r)
		}
	}
}

// afterRevocation follows the revoking of some signers.
func (ev *Evidence) afterRevocation() {
	s := ev.Space
	for _, r := range ev.List {
		r.Due = r.Due || slices.ContainsFunc(r.IDs, func(id item.ID) bool {
			e := s.Item(id)
			return e == nil && s.auth.Host() || e != nil && !e.Signer.Live
		})
	}
	ev.Reconsider()
}

// Reconsider follows anything that may let a receipt be shown or judged.
func (ev *Evidence) Reconsider() {
	if ev.recalled = ev.called; ev.recalled {
		ev.Space.effects.WakeIn(0)
	}
	ev.consider(ev.List...)
}

// consider follows a change that bears only on some receipts.
func (ev *Evidence) consider(receipts ...*DatedReceipt) {
	s := ev.Space
	signs := sync.OnceValue(s.SignsAsHost)
	if ev.AskedAt.IsZero() && !slices.ContainsFunc(receipts, func(r *DatedReceipt) bool {
		return r.Due && (!signs() || len(ev.undecided(r)) > 0 || ev.isUncounted(r))
	}) {
		return
	}
	if s.effects.WakeIn(0); ev.AskedAt.IsZero() {
		ev.AskedAt = s.n.process.Now()
	}
	s.effects.RenewWithHosts()
}

// Unsettled returns a receipt's items that are here, and whose fate it may yet change.
func (ev *Evidence) Unsettled(r *DatedReceipt) []*Entry {
	return slices.DeleteFunc(ev.Space.Entries(r.IDs), func(e *Entry) bool {
		return e.Signer.Live || !slices.ContainsFunc(e.unproven(), r.mayChange)
	})
}

// undecided returns those of them that this node does not know to be in time.
func (ev *Evidence) undecided(r *DatedReceipt) []*Entry {
	return slices.DeleteFunc(ev.Unsettled(r), func(e *Entry) bool { return e.Scope.InTime()(e) })
}

// AfterRenewal follows one of the lease, which a hearing may have been waiting for.
func (ev *Evidence) AfterRenewal() {
	if !ev.AskedAt.IsZero() {
		ev.Space.effects.WakeIn(0)
	}
}

// Tick comes before the hand-overs', so a judge has the receipts before it is asked to confirm the items.
func (ev *Evidence) Tick() {
	s := ev.Space
	if ev.nameWhatIsHandedOver() {
		s.Arrivals.PassOnRevoked()
		ev.afterRevocation()
	}
	if ev.recalled {
		ev.showFellows()
	}
	switch began, held := s.LeaseBegan(); {
	case ev.AskedAt.IsZero():
	case !s.auth.Host() && s.HearsEvidence():
		ev.judge(nil)
		ev.Space.effects.ShowEvidence(ev)
	case !s.SignsAsHost():
		ev.AskedAt = time.Time{}
		ev.Space.effects.ShowEvidence(ev)
	case held && !began.Before(ev.AskedAt):
		if offsets, all := s.auth.Offsets(ev.AskedAt); all {
			ev.judge(offsets)
		}
	}
}

// Shows reports whether this node shows a receipt to the judges. One that is a judge itself hears all but those that take several witnesses.
func (ev *Evidence) Shows(r *DatedReceipt) bool {
	return r.forFellows || r.Due && !ev.Space.SignsAsHost()
}

// Age returns how long ago a receipt's date was, if it has one. A witness that has restarted claims none, since its clock may have been reset.
func (r *DatedReceipt) Age(n *Node) time.Duration {
	if r.Date.IsZero() || r.forFellows && r.Date.Readings[0].Run != n.process.ClockRun() {
		return 0
	}
	return n.process.Clock().Sub(r.At)
}

// ballotOn returns the hosts' votes for a revocation.
func (s *Space) ballotOn(revocation authority.RecordID) clocks.Ballot {
	g := s.auth.Graph()
	then := g.HostingAt(revocation)
	b := clocks.Ballot{Hosts: clocksOf(then.Hosts), Unseen: clocksOf(then.Unseen), Elected: then.Elected}
	sure := s.auth.Votes().SurelyFirstWith(g, revocation)
	for _, v := range s.firstVotes(revocation, then.Hosts) {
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

// firstVotes returns the votes that date a revocation, by the hosts of its time. One that is new, or has lost its disk, cannot show that its vote was its first.
// It counts all the same once all their votes are here: not all that had the revocation lose their disks, so one would show an earlier vote.
func (s *Space) firstVotes(revocation authority.RecordID, hosts []identity.DeviceID) []*votes.Vote {
	book := s.auth.Votes()
	byOther := func(v *votes.Vote) bool { return !slices.Contains(hosts, v.Voter) }
	sure, all := slices.DeleteFunc(book.SurelyFirstWith(s.auth.Graph(), revocation), byOther), slices.DeleteFunc(book.FirstWith(s.auth.Graph(), revocation), byOther)
	unheard := func(host identity.DeviceID) bool {
		return !slices.ContainsFunc(all, func(v *votes.Vote) bool { return v.Voter == host && book.HasAllBefore(v) })
	}
	if len(sure) == 0 || slices.ContainsFunc(hosts, unheard) {
		return sure
	}
	return all
}

// believes reports whether a device's dates count against a revocation in the scope: whether it could vouch there itself.
// A host that has been dismissed since the revocation may not have been asked about that, even if it is a host again.
func (sc *Scope) believes(device identity.DeviceID, revocation authority.RecordID) bool {
	g := sc.Space.auth.Graph()
	return g.DeviceLevel(device, sc.ID) >= authority.Write || g.IsHost(device) && !sc.Space.auth.WasDismissedSince(device, revocation)
}
