package history

import (
	"math"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/store"
)

// An erasure cannot be undone, so holding a signed one is not enough. It comes into force when:
//
//  1. a live host reports that it has carried it out; or
//  2. this node is a host that can sign that report, a majority of the hosts have given it their records since the erasure came,
//     and it is still backed: by its signer, or by an admin who reports it carried out; or
//  3. the space has no hosts, it is backed, and the owners' devices agree, as consent.go says.
//
// Two majorities overlap, so under rule 2 an erasure that comes after its signer's revocation was confirmed
// does nothing, whenever it was signed. Nor does a host go first with a writer's that could harm what it has saved,
// or while it is being filled and cannot tell. Rules 2 and 3 do not apply to one that has met with a refusal,
// or that waits for another of its request, as joint.go says.
//
// The signer and every host that carried an erasure out can be removed before the rest hear of it. Unless erasure_late.go
// finds it in time, nobody may then adopt it, so a device that has carried it out lets it lapse when a host offers it a target:
// it takes back what the others have kept. Should a backer turn up after all, the rules apply again.

// Stage is how far an erasure has got on this node.
type Stage uint8

// The stages, in order.
const (
	// Proposed has no effect.
	Proposed Stage = iota
	// Linking destroys nothing, but lets versions be placed without those of its targets that are absent.
	// It is for an order that some peer may have acted on, even by hiding, and for one about items that are missing.
	Linking
	// Hidden is this device's own, before it is in force. Its targets are out of sight, and can come back.
	Hidden
	// Enacted is in force for good.
	Enacted
	// Sweeping has given its targets to the store to remove, and Destroyed has heard that they are gone.
	Sweeping
	Destroyed
)

// Order is a held Erasure.
type Order struct {
	item.Order
	Entry *Entry
	// Doc is nil for a whole scope.
	Doc     *Document
	heads   []authority.RecordID
	salvage []item.ID
	Stage   Stage
	came    time.Time
	// graceUntil is set while its targets stay, because this device has work to merge that builds on them.
	graceUntil time.Time
	// Took is when it took effect.
	Took time.Time
	// decidedBy is when the hosts will have acted on this device's order, if they are going to.
	decidedBy time.Time
	// unheard counts the events about it that the observer has yet to finish with.
	unheard int
	// told is set once one of those has come after its salvage, so that the observer could see what is still missing.
	told bool
	// overreached is set once this host, or owner's device, has seen that a writer may not erase this. It then owes a refusal.
	overreached bool
	// closed is set once it has been destroyed and reported.
	closed bool
	// reach is what has yet to be recalled for it. Until that has been, it stays proposed.
	reach reach
	// unsurveyed are the targets that reach does not cover yet.
	unsurveyed []item.Target
	// enactedAt is the store's mark that it is in force.
	enactedAt store.Ref
	old       oldReports
}

// Erasures is one scope's part in erasing.
type Erasures struct {
	// Orders are those in memory.
	Orders map[item.ID]*Order
	// Open are those that may have more to do, in the order that they came.
	Open []*Order
	// reports are the Erased items in memory, by the erasures that they name, and reported has those.
	reports  map[item.ID][]*Entry
	reported map[*Entry][]item.ID
	// refusals and consents are the devices that have signed one for each erasure.
	refusals map[item.ID][]identity.DeviceID
	consents map[item.ID][]consent
	// whole are the orders for the whole scope that are hidden or in force.
	whole []*Order
	// Limbo has the items that have left the index, and are still on disk.
	Limbo []*Entry
	// Vouchers are the vouches that name a version which is not here.
	Vouchers map[item.ID][]*Entry
	// doubted are the documents that may have a version in doubt.
	doubted []*Document
	// reviewedAt is the latest revocation when the open orders were chosen.
	reviewedAt authority.RecordID
	// unreviewed are the tombs that have yet to be looked at since that revocation, or since the start.
	unreviewed TombScan
	Retry      pace.Backoff
}

// index takes in a new item that is an Erasure or answers one.
func (x *Erasures) index(e *Entry, it *item.Item) {
	sc := e.Scope
	switch it.Kind {
	case item.Erasure:
		o := &Order{Entry: e, heads: it.Heads, salvage: it.Needs, came: sc.Space.n.process.Now()}
		if o.Order, _ = item.ParseOrder(it.Sealed); o.Extent != item.WholeScope { // Parse has checked it.
			o.Doc = sc.document(item.AnchorOf(sc.Space.id, sc.ID).Resource(o.Nonce))
			o.Doc.Orders = append(o.Doc.Orders, o)
		}
		collect.Put(&x.Orders, e.ID, o)
		x.Open = append(x.Open, o)
		o.noteLed()
		o.survey()
		o.gather()
		if o.Extent != item.Missing {
			sc.Space.effects.RenewWithHosts()
		}
	case item.Erased:
		for _, id := range it.Needs {
			collect.Put(&x.reports, id, append(x.reports[id], e))
		}
		collect.Put(&x.reported, e, it.Needs)
		sc.Space.n.Archiver.News++
		sc.Space.n.process.ErasureAdvanced()
	case item.Refusal:
		for _, id := range it.Needs {
			collect.Put(&x.refusals, id, append(x.refusals[id], it.Author))
		}
		sc.Space.n.process.ErasureAdvanced()
	case item.Consent:
		for _, id := range it.Needs {
			collect.Put(&x.consents, id, append(x.consents[id], consent{it.Author, it.AnsweredAt()}))
		}
	}
	x.Retry.Start(sc.Space.effects.WakeIn(0))
}

// signerHas reports whether an item's signer had a level in the past of some heads.
func (e *Entry) signerHas(level authority.Level, heads []authority.RecordID) bool {
	return e.Scope.Space.auth.Graph().Entitled(e.Signer.Device, e.Scope.ID, level, e.Signer.Grants, heads)
}

func (o *Order) byAdmin() bool { return o.Entry.signerHas(authority.Admin, o.heads) }

// reaches reports whether the order may destroy what a device wrote. Only an admin's reaches other people's work.
func (o *Order) reaches(author identity.DeviceID) bool {
	s := o.Entry.Scope.Space
	switch o.Extent {
	case item.WholeScope:
		return s.auth.Graph().OwnerAt(o.Entry.Signer.Device, o.heads)
	case item.WholeDocument:
		return o.byAdmin()
	}
	return s.auth.Graph().SamePerson(author, o.Entry.Signer.Device) || o.byAdmin()
}

// signerLive reports whether the order's signer still has the right that it used, or has no more need of it.
func (o *Order) signerLive() bool {
	return (o.signerHasRight() || o.agreedInTime()) && o.reaches(o.Entry.Signer.Device)
}

func (o *Order) signerHasRight() bool {
	return o.Entry.signerHas(authority.Write, o.Entry.Scope.Space.auth.Graph().Heads()) || o.rightInherited()
}

// rightInherited reports whether the signer has had that right all along, under new terms. No heir makes an owner.
func (o *Order) rightInherited() bool {
	sc, signer := o.Entry.Scope, o.Entry.Signer
	return o.Heritable && o.Extent != item.WholeScope && sc.Space.auth.Graph().HasKept(signer.Device, sc.ID, o.level(), signer.Grants)
}

// level returns the one that its signer used.
func (o *Order) level() authority.Level {
	if o.byAdmin() {
		return authority.Admin
	}
	return authority.Write
}

func (o *Order) reportedBy(who func(*Entry) bool) bool {
	return slices.ContainsFunc(o.Reports(), who)
}

func byLiveHost(report *Entry) bool {
	s, host := report.Scope.Space, report.Signer.Device
	return s.auth.Graph().IsHost(host) && !s.auth.Doubts(host) && report.signerHas(authority.Hold, s.auth.Graph().Heads())
}

func byHostEver(report *Entry) bool {
	g := report.Scope.Space.auth.Graph()
	return g.IsHost(report.Signer.Device) || slices.Contains(g.FormerHosts(), report.Signer.Device)
}

func byLiveAdmin(report *Entry) bool {
	return report.signerHas(authority.Admin, report.Scope.Space.auth.Graph().Heads())
}

// moment is when an item came. A start gives a new seq to what is in memory, and a repair a new entry in the store, so it has both.
type moment struct {
	seq uint64
	ref store.Ref
}

var afterAll = moment{math.MaxUint64, math.MaxUint64}

// or returns the earlier of the moment and an item's.
func (m moment) or(e *Entry) moment { return moment{min(m.seq, e.Seq), min(m.ref, e.Ref)} }

func (m moment) precedes(e *Entry) bool { return e.Seq > m.seq || e.Ref > m.ref }

// harm is what an order would do to the other versions here, as far as ciphertext shows.
type harm uint8

const (
	noHarm harm = iota
	// mendable lasts until a salvage has made some version whole.
	mendable
	// overreach is an order that names someone else's work or misplaces a target, or a writer's once someone else has written to the document.
	overreach
)

func (o *Order) harm() (worst harm) {
	if len(o.Targets) == 0 {
		return noHarm
	}
	s, d, admin := o.Entry.Scope.Space, o.Doc, o.byAdmin()
	targets, first := make(map[item.ID]bool, len(o.Targets)), afterAll
	fellows, _ := o.fellows()
	var spared []item.ID
	for _, fellow := range fellows {
		spared = append(spared, fellow.Spared...)
		for _, t := range fellow.Targets {
			if e := d.inMemory(t.ID); e != nil {
				if !o.reaches(e.Signer.Device) || !slices.Equal(t.Parents, d.parentsOf(e)) {
					return overreach
				}
				if targets[t.ID] = true; !o.dropsUnsent(e) {
					first = first.or(e)
				}
			}
		}
	}
	seenTo := func(id item.ID) bool { return d.doubts.whole[id] != 0 || slices.Contains(spared, id) }
	// What was done for a version also serves those that build on it, even once another order has taken that version.
	passed := map[item.ID]bool{}
	exposes := func(source item.ID) bool {
		for todo := []item.ID{source}; len(todo) > 0; todo = todo[1:] {
			if id := todo[0]; targets[id] {
				return true
			} else if !passed[id] && d.IsGhost(id) && !seenTo(id) {
				passed[id], todo = true, append(todo, d.ghost(id).parents...)
			}
		}
		return false
	}
	for _, e := range d.Versions {
		switch {
		case !first.precedes(e) || targets[e.ID]:
		case !admin && !s.auth.Graph().SamePerson(e.Signer.Device, o.Entry.Signer.Device):
			return overreach
		case !seenTo(e.ID) && slices.ContainsFunc(slices.Concat(d.parentsOf(e), d.needs[e.ID]), exposes):
			worst = mendable
		}
	}
	return worst
}

// dropsUnsent reports whether a target is an item that never left this device. Nobody has built on that, whatever has come since.
func (o *Order) dropsUnsent(e *Entry) bool {
	return e.Scope.Space.effects.Withheld(e) || o.Extent == item.Thinned && e.Scope.Space.Settles() && e.Own() && !e.Saved()
}

// harmless reports whether the order would leave every other version here readable.
func (o *Order) harmless() bool { return o.harm() == noHarm }

// mayGoFirst reports whether harm lets a host be the first. An admin's erasure waits only so long for a salvage, since its signer
// may never return. The host then keeps the blobs that a version in doubt may need, as remnant.go says.
func (o *Order) mayGoFirst() bool {
	harm := o.harm()
	return harm == noHarm || harm == mendable && o.Extent == item.Listed && o.byAdmin() && o.Entry.Scope.Space.n.process.Now().Sub(o.came) >= WritersSalvageWithin
}

// salvaged reports whether the blobs that must outlive the order's targets are here.
func (o *Order) salvaged() bool {
	return !slices.ContainsFunc(o.salvage, func(id item.ID) bool {
		return o.Entry.Scope.Space.Item(id) == nil && !o.Doc.ErasedID(id)
	})
}

// inForce applies the rules above.
func (o *Order) inForce() bool {
	s := o.Entry.Scope.Space
	if o.reportedBy(byLiveHost) { // 1
		return true
	}
	if head := o.head(); head != o && head.Stage >= Enacted {
		return true
	}
	adopted := o.reportedBy(byLiveAdmin)
	if !adopted && !o.signerLive() {
		return o.outlivesItsHosts() && o.salvaged()
	}
	begun := adopted || o.reportedBy(byHostEver)
	if !begun && (o.opposed() || !o.released() || len(o.Rest) > 0 && !o.arrived()) {
		return false
	}
	if o.leftToOwners() { // 3
		return o.agreedByOwners()
	}
	if !s.SignsAsHost() || !s.auth.Trust().Witness() || s.auth.Trust().Paused() {
		return false
	}
	heard := s.effects.HeardSince(o.came)
	return s.auth.Voters().Majority(heard) && o.salvaged() && (begun || (len(o.Targets) == 0 || s.filled()) && o.mayGoFirst()) // 2
}

// filled reports whether this host has fetched what the others can give it.
func (s *Space) filled() bool {
	return s.auth.Trust().Phase() > freshness.Gathering && s.auth.State() != freshness.Fetching
}

// passedOver reports whether the hosts have had this device's order for a while, and have not acted on it.
func (o *Order) passedOver() bool {
	s := o.Entry.Scope.Space
	onItsWay := func(e *Entry) bool { return !e.Saved() }
	switch {
	case len(o.Targets) == 0 || !o.released():
	case s.n.process.Reached(o.decidedBy):
		return true
	case o.leftToOwners():
	case s.auth.State() != freshness.Current || !o.Entry.Saved() || slices.ContainsFunc(s.Entries(o.salvage), onItsWay):
		o.decidedBy = time.Time{}
	case o.decidedBy.IsZero():
		o.decidedBy = s.n.process.Now().Add(hostsDecideWithin)
	}
	return false
}

// WithdrawHidden follows the loss of the scope, and with it of the right to erase.
func (sc *Scope) WithdrawHidden() {
	for _, o := range sc.Erasures.Open {
		if o.Stage == Hidden {
			o.withdraw()
		}
	}
}

// holdsUpItem reports whether an item waits for one of the order's targets. Its signer hides those, and may have the only copy.
// That is so even if the order can no longer come into force: another peer may have placed the item before it knew.
// It is so for the signer too, who may have lost the scope and be fetching it again.
func (o *Order) holdsUpItem() bool {
	s := o.Entry.Scope.Space
	return slices.ContainsFunc(o.Targets, func(t item.Target) bool { return s.effects.WaitsLongFor(t.ID) })
}

// advance takes an order as far as it can go without writing an item.
func (o *Order) advance() {
	s := o.Entry.Scope.Space
	if !o.gather() || o.awaitsRecall() {
		return
	}
	if o.Stage < Enacted && o.awaitsOwnWord() && !o.overreached && !o.byAdmin() {
		o.judgeReach()
	}
	if o.Stage == Proposed && (o.Extent == item.Missing || len(o.Targets) > 0 && (o.reportedBy(byHostEver) || o.holdsUpItem()) && !o.inForce()) && o.mark(layout.TagLinking) {
		o.take(Linking)
		o.Doc.Announce(observe.SalvageWanted, nil)
	}
	if o.Stage < Enacted && o.Extent != item.Missing {
		switch wanted := (o.Entry.Own() || o.hidesForOwners()) && !o.opposed() && o.signerLive() && (o.byAdmin() || o.hidesWithHead() || o.harmless()) && !o.passedOver() && !o.abandoned(); {
		case o.inForce():
			if o.mark(layout.TagEnacted) {
				o.take(Enacted)
				o.condemn()
				o.advanceLed()
			}
		case wanted && o.Stage < Hidden:
			o.take(Hidden)
			o.condemn()
			o.advanceLed()
		case !wanted && o.Stage == Hidden:
			o.withdraw()
			o.advanceLed()
		}
	}
	if s.effects.Due(o.graceUntil) && !s.effects.Withholds(o.Doc) || !o.graceUntil.IsZero() && o.ownWorkIsMerged() {
		o.graceUntil = time.Time{}
		o.condemn()
	} else if o.Stage == Enacted && !o.told && o.salvaged() {
		o.condemn()
	}
	if o.Stage == Enacted && o.graceUntil.IsZero() && o.unheard == 0 && o.told {
		o.destroy()
	}
}

// mark stores the stage that the order is about to take, and reports whether it could.
func (o *Order) mark(tag layout.Tag) bool {
	sc := o.Entry.Scope
	ref, err := sc.Space.n.disk.Append(flat.AppendKey(flat.AppendKey(layout.Meta(tag, sc.Space.id, 64), sc.ID), o.Entry.ID))
	if tag == layout.TagEnacted {
		o.enactedAt = ref
	}
	return err == nil
}

// take moves the order to a stage in which it has effect, and lets what waited for its targets go on without them.
func (o *Order) take(to Stage) {
	sc, was := o.Entry.Scope, o.Stage
	if o.Stage = to; was >= Hidden {
		return
	}
	switch o.Took = sc.Space.n.process.Now(); o.Extent {
	case item.WholeScope:
		sc.Erasures.whole = append(sc.Erasures.whole, o)
	case item.WholeDocument:
		o.Doc.Whole = append(o.Doc.Whole, o)
	default:
		o.Doc.doubts.reconsider()
		o.Doc.addGhosts(o)
	}
	if to != Linking && sc.Space.auth.Graph() != nil {
		o.beginGrace()
	}
	sc.Space.effects.PlaceStranded()
}

// backed reports whether anyone stands behind the order who could bring it into force on the other peers.
func (o *Order) backed() bool {
	return o.signerLive() || o.reportedBy(byLiveHost) || o.reportedBy(byLiveAdmin)
}

// MayLapse reports whether this is a device, and nobody backs the order. A host or an admin would back it by its own report.
func (o *Order) MayLapse() bool {
	sc := o.Entry.Scope
	s := sc.Space
	return o.Stage >= Enacted && o.Stage != Sweeping && !s.auth.Host() && s.auth.Graph().DeviceLevel(s.n.self, sc.ID) != authority.Admin && !o.backed()
}

// Lapse takes such an order out of force.
func (o *Order) Lapse() {
	sc := o.Entry.Scope
	s := sc.Space
	if !o.MayLapse() || !o.mark(layout.TagLinking) {
		return
	}
	s.n.process.Audit(observe.Audit{Kind: observe.AuditLapsed, Space: s.id, Scope: sc.ID, ID: o.Entry.ID})
	o.disarm()
	sc.Erasures.Open = append(collect.Remove(sc.Erasures.Open, o), o)
	sc.BringBack()
}

// disarm leaves an order no more than its ghosts.
func (o *Order) disarm() {
	x := &o.Entry.Scope.Erasures
	if o.Doc != nil && o.Stage >= Enacted {
		o.Doc.Thaw()
	}
	o.Stage, o.graceUntil, o.told, o.closed, x.whole = Linking, time.Time{}, false, false, collect.Remove(x.whole, o)
	if o.Doc != nil {
		o.Doc.Whole = collect.Remove(o.Doc.Whole, o)
		o.Doc.doubts.reconsider()
	}
}

// condemn takes the order's targets out of the index, and tells the observer, which may have blobs to salvage.
func (o *Order) condemn() {
	sc := o.Entry.Scope
	docs := slices.Clone(o.documents())
	if o.told = o.salvaged(); o.graceUntil.IsZero() {
		var uncovered []*Entry
		if o.Entry.Own() && o.Extent == item.Listed {
			if sc.StaleSupport { // A head may be a late edit, which is yet to be set aside.
				sc.RecountAndTell(sc.InTime())
			}
			uncovered = o.Doc.beforeErasedHeads()
		}
		sc.remove(docs)
		sc.vouch(slices.DeleteFunc(uncovered, func(e *Entry) bool { return e.Supported })) // A departed writer's text becomes current again.
		sc.vouchAgain(docs)
	}
	kind := observe.ItemsErased
	if o.Extent == item.Thinned {
		kind = observe.SalvageWanted
	}
	for _, d := range docs {
		o.unheard++
		d.Announce(kind, func() {
			o.unheard--
			sc.Erasures.Retry.Start(sc.Space.effects.WakeIn(0))
		})
	}
}

// beforeErasedHeads returns the versions that the erased heads were written on. It follows only first parents,
// since another may be a late edit that was declined. It leaves out work that the head had left to its judges.
func (d *Document) beforeErasedHeads() (list []*Entry) {
	for _, head := range d.Heads {
		id, seen := head.ID, map[item.ID]bool{}
		for d.ErasedID(id) && !seen[id] {
			var parents []item.ID
			if e := d.Find(id); e != nil {
				parents = d.parentsOf(e)
			} else if g := d.ghost(id); g != nil {
				parents = g.parents
			}
			if seen[id] = true; len(parents) > 0 {
				id = parents[0]
			}
		}
		if e := d.Find(id); e != nil && !seen[id] && !slices.Contains(list, e) && (!e.Unapproved() || head.knowledgeOf(e.Signer) != reserved) {
			list = append(list, e)
		}
	}
	return list
}

// Announce tells the observer of the document. handled, if set, runs once the observer has returned.
func (d *Document) Announce(kind observe.EventKind, handled func()) {
	s := d.Scope.Space
	s.effects.Changed(d)
	s.n.process.Emit(observe.Event{Kind: kind, Space: s.id, Scope: d.Scope.ID, Resource: d.ID, Handled: handled})
}

// withdraw undoes this device's own order, which will not come into force.
func (o *Order) withdraw() {
	sc := o.Entry.Scope
	o.mark(layout.TagLinking) // Versions may have been placed without targets that have yet to come. Without the mark it is only withdrawn again.
	o.disarm()
	sc.BringBack()
	for _, other := range sc.Erasures.Open {
		other.told = other.told && other.Doc != o.Doc
	}
	sc.Space.n.process.ErasureAdvanced()
}

// destroy has the store remove the targets, once none of them is a remnant.
func (o *Order) destroy() {
	sc := o.Entry.Scope
	if slices.ContainsFunc(sc.Erasures.Open, func(own *Order) bool { return own.Stage == Hidden && own.Doc == o.Doc }) {
		return // What that hides may come back, and need these blobs.
	}
	if len(o.Targets) > 0 && len(o.Doc.Remnants()) > 0 {
		if sc.Space.n.process.Reached(sc.Erasures.Retry.At) {
			o.Doc.seeToRemnants()
		}
		return
	}
	sc.Space.effects.WithdrawPreviews(o)
	var rest []store.Ref
	whole := o.Doc == nil && o.reaches(sc.Space.n.self)
	if whole {
		rest = sc.destroyRest()
	}
	job := sc.Release(observe.AuditDestroyed, func(e *Entry) bool {
		return slices.Contains(e.Doc.OrdersOn(e.ID), o) && o.reaches(e.Signer.Device)
	})
	if job.Refs, job.Lost = append(job.Refs, rest...), whole; whole { // It is done once the archive has given up the last of them.
		slices.Sort(job.Refs)
	}
	if o.Extent == item.Thinned && len(job.Refs) > 0 {
		o.Doc.rest(restAfterThinning)
	}
	o.Stage, job.secret = Sweeping, o.Extent != item.Thinned
	job.Done = func() {
		o.Stage = Destroyed
		sc.Erasures.Retry.Start(sc.Space.effects.WakeIn(0))
		sc.Space.n.process.ErasureAdvanced()
	}
	sc.Space.n.disk.Remove(job)
}

// Release takes some items out of limbo, and returns the job that removes them from the store.
func (sc *Scope) Release(as observe.AuditKind, doomed func(*Entry) bool) (job Removal) {
	s := sc.Space
	sc.Erasures.Limbo = slices.DeleteFunc(sc.Erasures.Limbo, func(e *Entry) bool {
		if !doomed(e) {
			return false
		}
		job.Refs = append(job.Refs, e.Refs()...)
		e.Doc.forget(e)
		s.n.process.Audit(observe.Audit{Kind: as, Space: s.id, Scope: sc.ID, ID: e.ID})
		return true
	})
	s.effects.WithdrawDestroyed()
	return job
}

// owesReport reports whether this node should say that it has carried the order out. A host's word is what
// other peers act on. An admin's stands in for a signer and hosts that are gone. The rest tell who is done.
func (o *Order) owesReport() bool {
	sc := o.Entry.Scope
	s := sc.Space
	if o.reportedBy(func(e *Entry) bool { return e.Own() && e.signerHas(authority.Hold, s.auth.Graph().Heads()) }) {
		return false
	}
	if s.judges() || o.Extent != item.Thinned && s.reportsErasures() {
		return true
	}
	return s.auth.Graph().DeviceLevel(s.n.self, sc.ID) == authority.Admin && !o.reportedBy(byLiveHost) && !o.signerLive() && !o.reportedBy(byLiveAdmin)
}

// reportsErasures reports whether the space is small enough for every device to hold every other's report.
func (s *Space) reportsErasures() bool {
	return s.auth.Graph().CountMembers(maxReportingDevices+1) <= maxReportingDevices
}

// answer signs reports or refusals of some erasures.
func (sc *Scope) answer(kind item.Kind, date []byte, erasures []item.ID) error {
	level := authority.Hold
	if sc.Space.auth.Graph().DeviceLevel(sc.Space.n.self, sc.ID) == authority.Admin {
		level = authority.Admin
	}
	for batch := range slices.Chunk(erasures, item.MaxLinks) {
		if err := sc.sign(level, item.Body{Kind: kind, Needs: batch, Sealed: date}); err != nil {
			return err
		}
	}
	return nil
}

// advanceErasures follows anything that may have brought an erasure into force.
func (sc *Scope) advanceErasures() {
	if open := sc.Erasures.Open; len(open) > 0 {
		if last := open[len(open)-1]; last.Entry.Own() && last.Stage == Proposed && len(last.Rest) > 0 { // Its fellows can then go by it.
			last.advance()
		}
	}
	for i := 0; i < len(sc.Erasures.Open); i++ {
		sc.Erasures.Open[i].advance()
	}
}

// TickErasures advances the open orders, and signs the answers that this node owes.
func (sc *Scope) TickErasures() {
	s, x := sc.Space, &sc.Erasures
	if !sc.HasOrders() || !sc.Held {
		return
	}
	if x.reviewedAt != s.auth.LastRevocation() { // A revocation can leave one without a backer.
		x.reviewedAt, x.Open = s.auth.LastRevocation(), nil
		for _, e := range sc.KeysAndNotes {
			if o := x.Orders[e.ID]; o != nil {
				x.Open, o.closed = append(x.Open, o), false
			}
		}
		sc.reviewTombsSoon()
	} else if !s.effects.Due(x.Retry.At) {
		return
	}
	sc.advanceErasures()
	sc.answerOwed(item.Refusal, nil, (*Order).owesRefusal)
	sc.answerOwed(item.Consent, s.answerDate(), (*Order).owesConsent)
	sc.answerOwed(item.Consent, nil, (*Order).owesRelease)
	var done []item.ID
	for _, o := range x.Open {
		if o.Stage == Destroyed && o.owesReport() {
			done = append(done, o.Entry.ID)
		}
	}
	reported := sc.answer(item.Erased, s.answerDate(), done) == nil
	reviewed := sc.reviewTombs()
	x.Open = slices.DeleteFunc(x.Open, func(o *Order) bool {
		if o.closed = o.Stage == Destroyed && reported; o.closed {
			s.n.Archiver.News += o.freed()
		}
		return o.closed || o.Extent == item.Missing && o.Stage == Linking
	})
	x.doubted = slices.DeleteFunc(x.doubted, func(d *Document) bool { return len(d.Doubted()) == 0 || sc.VouchLevel() != authority.Write })
	for _, d := range x.doubted {
		d.Announce(observe.SalvageWanted, nil)
	}
	waitsForHosts := func(o *Order) bool {
		return s.auth.Host() && o.Stage < Hidden && s.n.process.Now().Sub(o.came) < pace.RetryEvery
	}
	switch x.Retry = (pace.Backoff{Wait: x.Retry.Wait}); {
	case reviewed && len(x.unreviewed.Docs) > 0 || slices.ContainsFunc(x.Open, func(o *Order) bool { return o.reach != noReach }):
		x.Retry.Start(s.effects.WakeIn(pace.PageEvery))
	case slices.ContainsFunc(x.Open, waitsForHosts):
		x.Retry.Start(s.effects.WakeIn(pace.ReportEvery))
	case len(x.Open)+len(x.doubted) > 0 || !reviewed:
		x.Retry.Again(s.effects.WakeIn)
	}
	for _, o := range x.Open { // A grace ends on time, however far the retries have backed off.
		if o.graceUntil.After(s.n.process.Now()) && o.graceUntil.Before(x.Retry.At) {
			x.Retry.At = s.effects.WakeIn(o.graceUntil.Sub(s.n.process.Now()))
		}
	}
}

// ResumeErasures finishes, at the start, those that were in force and hides this device's own again.
func (s *Space) ResumeErasures() {
	for _, sc := range s.Scopes {
		for _, o := range sc.Erasures.Open {
			o.told = o.Stage == Enacted && !sc.holdsTargetsOf(o) && (o.Doc == nil || len(o.Doc.Doubted()) == 0)
			if o.Stage == Enacted && !o.told {
				if s.Settles() && sc.holdsTargetsOf(o) {
					o.beginGrace()
				}
				o.condemn()
			}
		}
		sc.advanceErasures()
		sc.resumeTombs()
	}
}

func (sc *Scope) holdsTargetsOf(o *Order) bool {
	switch o.Extent {
	case item.WholeScope:
		return slices.ContainsFunc(sc.Entries, func(e *Entry) bool { return e.Doc != nil })
	case item.WholeDocument:
		return len(o.Doc.Versions)+len(o.Doc.Blobs.Parts) > 0
	}
	return slices.ContainsFunc(o.Targets, func(t item.Target) bool { return sc.Space.Items[t.ID] != nil })
}
