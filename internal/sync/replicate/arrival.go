package replicate

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// arrivals remembers which items were here before a cut was confirmed.
//
// A lease brings every cut that was confirmed before it began. So an item that was here by then is in time for
// any cut that comes later, and no clock is needed. The few that are newer have a date, for evidence.go to judge.
type arrivals struct {
	space *space
	// leased is the last entry of the store that was there when a lease began.
	leased store.Ref
	atCut  map[authority.RecordID]cutArrival
	// recent are the arrivals since, in order.
	recent []arrival
	// keptDates are those that a start has read from entries of their own.
	keptDates []arrival
	// applying counts the batches of records that are being put into force. A lease that begins meanwhile
	// is too late for their cuts, so no date is forgotten until those have been passed on.
	applying int
}

// cutArrival is how far the store had got when a cut came, and how far a lease had followed it.
type cutArrival struct {
	had, leased store.Ref
	// at is what this node's clock read. It outlasts a restart on an owner's device, on the one that made the cut,
	// and without hosts on any, since it may become an owner's.
	at time.Time
	// own is set if this device made the cut.
	own bool
	// stored is set once this has an entry of its own in the store.
	stored bool
}

// arrival is when a version or a vouch came. One with no ID only says how far the store had got.
type arrival struct {
	id  item.ID
	ref store.Ref
	// now is the node's time, and clock its clock's.
	now, clock time.Time
	date       clocks.Date
	// restored is set if it is from before the start.
	restored bool
	// datedBack is set if its date was worked out later, and so is not in the store.
	datedBack bool
	// passedOn is set once it is evidence. One that has no date yet is passed on again when it gets one.
	passedOn bool
	// underCut is set if its signer had been cut by then. The date is of use only if that cut turns out void.
	underCut bool
	// kept is the entry that has it while its version is archived, or zero.
	kept store.Ref
}

// The first byte of what follows an item's meta part.
const (
	undated byte = iota
	dated
	// datedDirect is for what a device got from another device.
	datedDirect
	// offered is for this node's own version, if a peer that could save it was in reach.
	offered
	// datedUnderCut is for a version that a host got after a cut of its signer.
	datedUnderCut
)

// sentBack is added to that byte for this node's own item, if it came from another peer.
const sentBack byte = 0x80

// append stores an item, with its arrival if this node may have to vouch for it. That is so for what came through
// a host too, which may have had no room for it, or be dismissed before it has passed it on.
func (as *arrivals) append(st *stored, payload []byte, from *channel) (err error) {
	s, it := as.space, st.item
	n := s.n
	st.direct = from != nil && !s.host && !from.host && !from.delivery().fromCarrier()
	var origin byte
	if st.returned = from != nil && it.Author == n.self; st.returned {
		origin = sentBack
	}
	sc := s.byScope[it.Scope]
	if (it.Kind == item.Version || it.Kind == item.Vouch) && !sc.signer(it).live && !sc.signer(it).cutsStored {
		sc.signer(it).cutsStored = true
		for _, cut := range sc.firstCuts(sc.signer(it)) {
			as.storeCut(cut)
		}
	}
	underCut := s.host && it.Kind == item.Version && !sc.signer(it).live
	if it.Kind != item.Version && it.Kind != item.Vouch || s.items[it.ID] != nil || !sc.signer(it).live && !underCut ||
		!s.host && !st.direct && (from == nil || sc.vouchLevel() == authority.None) {
		how := undated
		if from == nil && it.Kind == item.Version && it.Author == n.self && slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.well() }) {
			how, st.counted = offered, true
		}
		st.ref, err = n.disk.append(append(st.meta(), how|origin), it.Raw, payload)
		return err
	}
	as.settle()
	a, how := arrival{id: it.ID, now: n.now, clock: n.clock(), date: s.date(n.clock())}, dated
	if st.counted = !underCut; underCut {
		how, a.underCut = datedUnderCut, true
	} else if st.direct {
		how = datedDirect
	}
	b := binary.BigEndian.AppendUint64(append(st.meta(), how|origin), uint64(as.leased))
	b = a.date.AppendTo(binary.BigEndian.AppendUint64(b, uint64(a.clock.UnixNano())))
	if st.ref, err = n.disk.append(b, it.Raw, payload); err == nil {
		a.ref = st.ref
		if as.recent = append(as.recent, a); s.hostless() {
			s.markMoment(grownBy, nil)
		}
	}
	return err
}

func (s *space) leaseBegan() (time.Time, bool) { return s.fresh.LeaseBegan(s.n.now) }

// settle forgets the arrivals that a lease has followed.
func (as *arrivals) settle() {
	if as.applying > 0 {
		return
	}
	n := as.space.n
	began, held := as.space.leaseBegan()
	for held && len(as.recent) > 0 && !as.recent[0].now.After(began) {
		as.dropDate(as.recent[0])
		as.leased, as.recent = as.recent[0].ref, as.recent[1:]
	}
	switch {
	case len(as.recent) > 0:
	case held && began.Equal(n.now) || as.leased >= n.disk.last:
		as.leased, as.recent = max(as.leased, n.disk.last), nil
	default:
		as.recent = []arrival{{ref: n.disk.last, now: n.now}}
	}
}

// noteRecord follows a record. local is set if it did not come from a peer.
func (as *arrivals) noteRecord(r *authority.Record, had, leased store.Ref, local bool) {
	if !r.IsCut() || as.atCut[r.ID()].stored {
		return
	}
	s := as.space
	came := cutArrival{had: had, leased: leased, own: local && s.standsBehind(r)}
	if !s.n.opening {
		if came.at = s.n.clock(); came.own && len(s.graph.Hosts()) == 0 {
			s.markMoment(madeAt, flat.AppendKey(nil, r.ID()))
		}
	}
	if put(&as.atCut, r.ID(), came); !s.n.opening && !s.n.cfg.Community && (came.own || s.graph.IsOwner(s.n.self) || len(s.graph.Hosts()) == 0) {
		as.storeCut(r.ID())
	}
}

// storeCut stores when a cut first came, once some version here has missed it. A record's own place
// in the store is not enough: one that is damaged and fetched again lies after the edits that it cut.
func (as *arrivals) storeCut(cut authority.RecordID) {
	s, came := as.space, as.atCut[cut]
	if came.stored {
		return
	}
	came.stored = true
	put(&as.atCut, cut, came)
	b := binary.BigEndian.AppendUint64(flat.AppendKey(meta(tagCutCame, s.id, 49), cut), uint64(came.had))
	if b = flat.AppendBool(binary.BigEndian.AppendUint64(b, uint64(came.leased)), came.own); !came.at.IsZero() {
		b = binary.BigEndian.AppendUint64(b, uint64(came.at.UnixNano()))
	}
	s.n.disk.storeMark(b)
}

// restoreCut reads that at the start.
func (as *arrivals) restoreCut(r *flat.Reader) {
	cut, came := r.Key(), cutArrival{had: store.Ref(r.Uint64()), leased: store.Ref(r.Uint64()), own: r.Bool(), stored: true}
	if r.Len() > 0 {
		came.at = time.Unix(0, int64(r.Uint64()))
	}
	put(&as.atCut, cut, came)
}

// passOnCutOff makes evidence of the dates whose signers have been cut, and of those that this node hands over.
func (as *arrivals) passOnCutOff() {
	s, deadlinesOf := as.space, deadlines()
	for i, a := range as.recent {
		if a.id == (item.ID{}) {
			continue
		}
		e := s.item(a.id)
		if e == nil || e.signer.live && !e.leavesWithHolder() || a.underCut && !e.signer.live && (len(deadlinesOf(e)) == 0 || !cameBefore(e, deadlinesOf(e))) {
			continue
		}
		if e.kind == item.Version && !e.signer.live {
			put(&e.doc.unleased, e.signer, e.id)
		}
		for _, d := range deadlinesOf(e) {
			if a.ref <= d.own.had {
				a.date.Before = d.cut
			}
		}
		if !a.date.IsZero() || (a.restored || a.date.Before != (authority.RecordID{})) && !a.passedOn {
			s.evidence.addOwn(a, e)
			as.recent[i].passedOn = true
		}
		if !a.date.IsZero() {
			as.recent[i].id, as.recent[i].date = item.ID{}, clocks.Date{}
		}
	}
}

// dateBack dates what came while a device had compared its clock with no host's. It follows a comparison, or the device's becoming a host.
func (as *arrivals) dateBack() {
	s, some := as.space, false
	for i, a := range as.recent {
		if a.id != (item.ID{}) && a.date.IsZero() && !a.restored {
			as.recent[i].date, as.recent[i].datedBack, some = s.date(a.clock), true, true
			as.recent[i].date.Witness = false // It was no host then.
		}
	}
	if some {
		as.passOnCutOff()
		s.evidence.reconsider()
	}
}

// storedArrivals is what a start has read so far about a space's arrivals.
type storedArrivals struct {
	// leasedAt has the value of leased at each record, and kept counts the recent arrivals that a record follows.
	leasedAt map[store.Ref]store.Ref
	kept     int
	// came is the last tagArrival, and unleased is set from an item that came without a lease until a tagLeased.
	came     byte
	unleased bool
}

// The bits of a tagArrival.
const (
	cameWithoutLease byte = 1 << iota
	cameDirect
)

// readItem reads what follows an item's meta part.
func (found *storedArrivals) readItem(as *arrivals, r *flat.Reader, st *stored) {
	if r.Len() == 0 { // It was stored before items had dates, when a lease at its arrival was enough.
		st.direct, found.unleased = found.came&cameDirect != 0, found.unleased || found.came&cameWithoutLease != 0
		if !found.unleased {
			as.leased = st.ref
		}
		return
	}
	how := r.Uint8()
	st.returned, how = how&sentBack != 0, how&^sentBack
	if st.direct, st.counted = how == datedDirect, how != undated && how != datedUnderCut; how == undated || how == offered {
		return
	}
	as.leased = max(as.leased, store.Ref(r.Uint64()))
	end := found.kept
	for end < len(as.recent) && as.recent[end].ref <= as.leased {
		end++
	}
	a := arrival{id: st.item.ID, ref: st.ref, now: as.space.n.now, restored: true, underCut: how == datedUnderCut, clock: time.Unix(0, int64(r.Uint64())), date: clocks.ReadDate(r)}
	as.recent = append(slices.Delete(as.recent, found.kept, end), a)
}

// readLeased follows a tagLeased.
func (found *storedArrivals) readLeased(as *arrivals, ref store.Ref) {
	as.leased, found.unleased = ref, false
}

// readRecord follows a record, which may turn out to be a cut.
func (found *storedArrivals) readRecord(as *arrivals, ref store.Ref) {
	put(&found.leasedAt, ref, as.leased)
	found.kept = len(as.recent)
}

// resume follows the reading of the store, when it is known who has been cut.
func (as *arrivals) resume() {
	as.space.resumeMoments()
	as.resumeDates()
	as.passOnCutOff()
	as.recent = slices.Clone(slices.DeleteFunc(as.recent, func(a arrival) bool {
		if a.ref <= as.leased {
			as.dropDate(a)
		}
		return a.ref <= as.leased
	}))
}
