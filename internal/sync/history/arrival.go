package history

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/store"
)

// Arrivals remembers which items were here before a revocation was confirmed.
//
// A lease brings every revocation that was confirmed before it began. So an item that was here by then is in time for
// any revocation that comes later, and no clock is needed. The few that are newer have a date, for evidence.go to judge.
type Arrivals struct {
	space *Space
	// Leased is the last entry of the store that was there when a lease began.
	Leased       store.Ref
	AtRevocation map[authority.RecordID]RevocationArrival
	// recent are the arrivals since, in order.
	recent []arrival
	// keptDates are those that a start has read from entries of their own.
	keptDates []arrival
	// Applying counts the batches of records that are being put into force. A lease that begins meanwhile
	// is too late for their revocations, so no date is forgotten until those have been passed on.
	Applying int
}

// RevocationArrival is how far the store had got when a revocation came, and how far a lease had followed it.
type RevocationArrival struct {
	Had, leased store.Ref
	// at is what this node's clock read. It outlasts a restart on an owner's device, on the one that made the revocation,
	// and without hosts on any, since it may become an owner's.
	at time.Time
	// Own is set if this device made the revocation.
	Own bool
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
	// afterRevocation is set if its signer had been revoked by then. The date is of use only if that revocation turns out void.
	afterRevocation bool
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
	// datedAfterRevocation is for a version that a host got after a revocation of its signer.
	datedAfterRevocation
)

// sentBack is added to that byte for this node's own item, if it came from another peer.
const sentBack byte = 0x80

// Append stores an item, with its arrival if this node may have to vouch for it. That is so for what came through
// a host too, which may have had no room for it, or be dismissed before it has passed it on.
func (as *Arrivals) Append(st *layout.Stored, payload []byte, received bool) (err error) {
	s, it := as.space, st.Item
	n := s.n
	var origin byte
	if st.Returned = received && it.Author == n.self; st.Returned {
		origin = sentBack
	}
	sc := s.ByScope[it.Scope]
	if (it.Kind == item.Version || it.Kind == item.Vouch) && !sc.Signer(it).Live && !sc.Signer(it).revocationsStored {
		sc.Signer(it).revocationsStored = true
		for _, revocation := range sc.firstRevocations(sc.Signer(it)) {
			as.storeRevocation(revocation)
		}
	}
	afterRevocation := s.auth.Host() && it.Kind == item.Version && !sc.Signer(it).Live
	if it.Kind != item.Version && it.Kind != item.Vouch || s.Items[it.ID] != nil || !sc.Signer(it).Live && !afterRevocation ||
		!s.auth.Host() && !st.Direct && (!received || sc.VouchLevel() == authority.None) {
		how := undated
		if !received && it.Kind == item.Version && it.Author == n.self && s.effects.ReachesAnyone() {
			how, st.Counted = offered, true
		}
		st.Ref, err = n.disk.Append(append(st.Meta(), how|origin), it.Raw, payload)
		return err
	}
	as.Settle()
	a, how := arrival{id: it.ID, now: n.process.Now(), clock: n.process.Clock(), date: s.auth.Date(n.process.Clock())}, dated
	if st.Counted = !afterRevocation; afterRevocation {
		how, a.afterRevocation = datedAfterRevocation, true
	} else if st.Direct {
		how = datedDirect
	}
	b := binary.BigEndian.AppendUint64(append(st.Meta(), how|origin), uint64(as.Leased))
	b = a.date.AppendTo(binary.BigEndian.AppendUint64(b, uint64(a.clock.UnixNano())))
	if st.Ref, err = n.disk.Append(b, it.Raw, payload); err == nil {
		a.ref = st.Ref
		if as.recent = append(as.recent, a); s.Hostless() {
			s.MarkMoment(GrownBy, nil)
		}
	}
	return err
}

// LeaseBegan returns when the lease began, and whether one is held.
func (s *Space) LeaseBegan() (time.Time, bool) { return s.auth.Trust().LeaseBegan(s.n.process.Now()) }

// Settle forgets the arrivals that a lease has followed.
func (as *Arrivals) Settle() {
	if as.Applying > 0 {
		return
	}
	n := as.space.n
	began, held := as.space.LeaseBegan()
	for held && len(as.recent) > 0 && !as.recent[0].now.After(began) {
		as.dropDate(as.recent[0])
		as.Leased, as.recent = as.recent[0].ref, as.recent[1:]
	}
	switch {
	case len(as.recent) > 0:
	case held && began.Equal(n.process.Now()) || as.Leased >= n.disk.Last():
		as.Leased, as.recent = max(as.Leased, n.disk.Last()), nil
	default:
		as.recent = []arrival{{ref: n.disk.Last(), now: n.process.Now()}}
	}
}

// NoteRecord follows a record. local is set if it did not come from a peer.
func (as *Arrivals) NoteRecord(r *authority.Record, had, leased store.Ref, local bool) {
	if !r.IsCut() || as.AtRevocation[r.ID()].stored {
		return
	}
	s := as.space
	came := RevocationArrival{Had: had, leased: leased, Own: local && s.StandsBehind(r)}
	if !s.n.process.Opening() {
		if came.at = s.n.process.Clock(); came.Own && len(s.auth.Graph().Hosts()) == 0 {
			s.MarkMoment(MadeAt, flat.AppendKey(nil, r.ID()))
		}
	}
	if collect.Put(&as.AtRevocation, r.ID(), came); !s.n.process.Opening() && !s.n.cfg.Community && (came.Own || s.auth.Graph().IsOwner(s.n.self) || len(s.auth.Graph().Hosts()) == 0) {
		as.storeRevocation(r.ID())
	}
}

// storeRevocation stores when a revocation first came, once some version here has missed it. A record's own place
// in the store is not enough: one that is damaged and fetched again lies after the edits that it revoked.
func (as *Arrivals) storeRevocation(revocation authority.RecordID) {
	s, came := as.space, as.AtRevocation[revocation]
	if came.stored {
		return
	}
	came.stored = true
	collect.Put(&as.AtRevocation, revocation, came)
	b := binary.BigEndian.AppendUint64(flat.AppendKey(layout.Meta(layout.TagRevocationCame, s.id, 49), revocation), uint64(came.Had))
	if b = flat.AppendBool(binary.BigEndian.AppendUint64(b, uint64(came.leased)), came.Own); !came.at.IsZero() {
		b = binary.BigEndian.AppendUint64(b, uint64(came.at.UnixNano()))
	}
	s.n.disk.StoreMark(b)
}

// RestoreRevocation reads that at the start.
func (as *Arrivals) RestoreRevocation(r *flat.Reader) {
	revocation, came := r.Key(), RevocationArrival{Had: store.Ref(r.Uint64()), leased: store.Ref(r.Uint64()), Own: r.Bool(), stored: true}
	if r.Len() > 0 {
		came.at = time.Unix(0, int64(r.Uint64()))
	}
	collect.Put(&as.AtRevocation, revocation, came)
}

// PassOnRevoked makes evidence of the dates whose signers have been revoked, and of those that this node hands over.
func (as *Arrivals) PassOnRevoked() {
	s, deadlinesOf := as.space, Deadlines()
	for i, a := range as.recent {
		if a.id == (item.ID{}) {
			continue
		}
		e := s.Item(a.id)
		if e == nil || e.Signer.Live && !e.leavesWithHolder() || a.afterRevocation && !e.Signer.Live && (len(deadlinesOf(e)) == 0 || !CameBefore(e, deadlinesOf(e))) {
			continue
		}
		if e.Kind == item.Version && !e.Signer.Live {
			collect.Put(&e.Doc.unleased, e.Signer, e.ID)
		}
		for _, d := range deadlinesOf(e) {
			if a.ref <= d.own.had {
				a.date.Before = d.Revocation
			}
		}
		if !a.date.IsZero() || (a.restored || a.date.Before != (authority.RecordID{})) && !a.passedOn {
			s.Evidence.addOwn(a, e)
			as.recent[i].passedOn = true
		}
		if !a.date.IsZero() {
			as.recent[i].id, as.recent[i].date = item.ID{}, clocks.Date{}
		}
	}
}

// DateBack dates what came while a device had compared its clock with no host's. It follows a comparison, or the device's becoming a host.
func (as *Arrivals) DateBack() {
	s, some := as.space, false
	for i, a := range as.recent {
		if a.id != (item.ID{}) && a.date.IsZero() && !a.restored {
			as.recent[i].date, as.recent[i].datedBack, some = s.auth.Date(a.clock), true, true
			as.recent[i].date.Witness = false // It was no host then.
		}
	}
	if some {
		as.PassOnRevoked()
		s.Evidence.Reconsider()
	}
}

// StoredArrivals is what a start has read so far about a space's arrivals.
type StoredArrivals struct {
	// LeasedAt has the value of leased at each record, and kept counts the recent arrivals that a record follows.
	LeasedAt map[store.Ref]store.Ref
	kept     int
	// Came is the last TagArrival, and unleased is set from an item that came without a lease until a TagLeased.
	Came     byte
	unleased bool
}

// The bits of a TagArrival.
const (
	cameWithoutLease byte = 1 << iota
	cameDirect
)

// ReadItem reads what follows an item's meta part.
func (found *StoredArrivals) ReadItem(as *Arrivals, r *flat.Reader, st *layout.Stored) {
	if r.Len() == 0 { // It was stored before items had dates, when a lease at its arrival was enough.
		st.Direct, found.unleased = found.Came&cameDirect != 0, found.unleased || found.Came&cameWithoutLease != 0
		if !found.unleased {
			as.Leased = st.Ref
		}
		return
	}
	how := r.Uint8()
	st.Returned, how = how&sentBack != 0, how&^sentBack
	if st.Direct, st.Counted = how == datedDirect, how != undated && how != datedAfterRevocation; how == undated || how == offered {
		return
	}
	as.Leased = max(as.Leased, store.Ref(r.Uint64()))
	end := found.kept
	for end < len(as.recent) && as.recent[end].ref <= as.Leased {
		end++
	}
	a := arrival{id: st.Item.ID, ref: st.Ref, now: as.space.n.process.Now(), restored: true, afterRevocation: how == datedAfterRevocation, clock: time.Unix(0, int64(r.Uint64())), date: clocks.ReadDate(r)}
	as.recent = append(slices.Delete(as.recent, found.kept, end), a)
}

// ReadLeased follows a TagLeased.
func (found *StoredArrivals) ReadLeased(as *Arrivals, ref store.Ref) {
	as.Leased, found.unleased = ref, false
}

// ReadRecord follows a record, which may turn out to be a revocation.
func (found *StoredArrivals) ReadRecord(as *Arrivals, ref store.Ref) {
	collect.Put(&found.LeasedAt, ref, as.Leased)
	found.kept = len(as.recent)
}

// resume follows the reading of the store, when it is known who has been revoked.
func (as *Arrivals) resume() {
	as.space.resumeMoments()
	as.resumeDates()
	as.PassOnRevoked()
	as.recent = slices.Clone(slices.DeleteFunc(as.recent, func(a arrival) bool {
		if a.ref <= as.Leased {
			as.dropDate(a)
		}
		return a.ref <= as.Leased
	}))
}
