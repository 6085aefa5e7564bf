package replicate

import (
	"math"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// An erasure cannot be undone, so holding a signed one is not enough. It comes into force when:
//
//  1. a live host reports that it has carried it out; or
//  2. this node is a host that can sign that report, a majority of the hosts have given it their records since the erasure came,
//     and it is still backed: by its signer, or by an admin who reports it carried out; or
//  3. the space has no hosts, it is backed, and the owners' devices agree, as consent.go says.
//
// Two majorities overlap, so under rule 2 an erasure that comes after its signer's cut was confirmed
// does nothing, whenever it was signed. Nor does a host go first with a writer's that could harm what it has saved,
// or while it is being filled and cannot tell. Rules 2 and 3 do not apply to one that has met with a refusal,
// or that waits for another of its request, as joint.go says.
//
// The signer and every host that carried an erasure out can be removed before the rest hear of it. Unless erasure_late.go
// finds it in time, nobody may then adopt it, so a device that has carried it out lets it lapse when a host offers it a target:
// it takes back what the others have kept. Should a backer turn up after all, the rules apply again.

// stage is how far an erasure has got on this node.
type stage uint8

const (
	// proposed has no effect.
	proposed stage = iota
	// linking destroys nothing, but lets versions be placed without those of its targets that are absent.
	// It is for an order that some peer may have acted on, even by hiding, and for one about items that are missing.
	linking
	// hidden is this device's own, before it is in force. Its targets are out of sight, and can come back.
	hidden
	// enacted is in force for good.
	enacted
	// sweeping has given its targets to the store to remove, and destroyed has heard that they are gone.
	sweeping
	destroyed
)

// order is a held Erasure.
type order struct {
	item.Order
	entry *entry
	// doc is nil for a whole scope.
	doc     *document
	heads   []authority.RecordID
	salvage []item.ID
	stage   stage
	came    time.Time
	// graceUntil is set while its targets stay, because this device has work to merge that builds on them.
	graceUntil time.Time
	// took is when it took effect.
	took time.Time
	// decidedBy is when the hosts will have acted on this device's order, if they are going to.
	decidedBy time.Time
	// unheard counts the events about it that the observer has yet to finish with.
	unheard int
	// told is set once one of those has come after its salvage, so that the observer could see what is still missing.
	told bool
	// overreached is set once this host has seen that a writer may not erase this. It then owes a refusal.
	overreached bool
	// closed is set once it has been destroyed and reported.
	closed bool
	// reach is what has yet to be recalled for it. Until that has been, it stays proposed.
	reach reach
	// enactedAt is the store's mark that it is in force.
	enactedAt store.Ref
	old       oldReports
}

// erasures is one scope's part in erasing.
type erasures struct {
	// orders are those in memory.
	orders map[item.ID]*order
	// open are those that may have more to do, in the order that they came.
	open []*order
	// reports are the Erased items in memory, by the erasures that they name, and reported has those.
	reports  map[item.ID][]*entry
	reported map[*entry][]item.ID
	// refusals and consents are the devices that have signed one for each erasure.
	refusals map[item.ID][]identity.DeviceID
	consents map[item.ID][]consent
	// whole are the orders for the whole scope that are hidden or in force.
	whole []*order
	// limbo has the items that have left the index, and are still on disk.
	limbo []*entry
	// vouchers are the vouches that name a version which is not here.
	vouchers map[item.ID][]*entry
	// doubted are the documents that may have a version in doubt.
	doubted []*document
	// reviewedAt is the latest cut when the open orders were chosen.
	reviewedAt authority.RecordID
	// unreviewed are the tombs that have yet to be looked at since that cut, or since the start.
	unreviewed tombScan
	retry      backoff
}

// index takes in a new item that is an Erasure or answers one.
func (x *erasures) index(e *entry, it *item.Item) {
	sc := e.scope
	switch it.Kind {
	case item.Erasure:
		o := &order{entry: e, heads: it.Heads, salvage: it.Needs, came: sc.s.n.now}
		if o.Order, _ = item.ParseOrder(it.Sealed); o.Extent != item.WholeScope { // Parse has checked it.
			o.doc = sc.document(item.AnchorOf(sc.s.id, sc.id).Resource(o.Nonce))
			o.doc.orders = append(o.doc.orders, o)
		}
		put(&x.orders, e.id, o)
		x.open = append(x.open, o)
		o.noteLed()
		o.survey()
		o.gather()
		for _, c := range sc.s.channels {
			if sc.s.host && c.host && o.Extent != item.Missing {
				c.lease.renewSoon()
			}
		}
	case item.Erased:
		for _, id := range it.Needs {
			put(&x.reports, id, append(x.reports[id], e))
		}
		put(&x.reported, e, it.Needs)
		sc.s.n.archiver.news++
		sc.s.n.stepped.fire()
	case item.Refusal:
		for _, id := range it.Needs {
			put(&x.refusals, id, append(x.refusals[id], it.Author))
		}
		sc.s.n.stepped.fire()
	case item.Consent:
		for _, id := range it.Needs {
			put(&x.consents, id, append(x.consents[id], consent{it.Author, it.AnsweredAt()}))
		}
	}
	x.retry.start(sc.s, 0)
}

// signerHas reports whether an item's signer had a level in the past of some heads.
func (e *entry) signerHas(level authority.Level, heads []authority.RecordID) bool {
	return e.scope.s.graph.Entitled(e.signer.device, e.scope.id, level, e.signer.grants, heads)
}

func (o *order) byAdmin() bool { return o.entry.signerHas(authority.Admin, o.heads) }

// reaches reports whether the order may destroy what a device wrote. Only an admin's reaches other people's work.
func (o *order) reaches(author identity.DeviceID) bool {
	s := o.entry.scope.s
	switch o.Extent {
	case item.WholeScope:
		return s.graph.OwnerAt(o.entry.signer.device, o.heads)
	case item.WholeDocument:
		return o.byAdmin()
	}
	return s.graph.SamePerson(author, o.entry.signer.device) || o.byAdmin()
}

// signerLive reports whether the order's signer still has the right that it used, or has no more need of it.
func (o *order) signerLive() bool {
	return (o.signerHasRight() || o.agreedInTime()) && o.reaches(o.entry.signer.device)
}

func (o *order) signerHasRight() bool {
	return o.entry.signerHas(authority.Write, o.entry.scope.s.graph.Heads()) || o.rightInherited()
}

// rightInherited reports whether the signer has had that right all along, under new terms. No heir makes an owner.
func (o *order) rightInherited() bool {
	sc, signer := o.entry.scope, o.entry.signer
	return o.Heritable && o.Extent != item.WholeScope && sc.s.graph.HasKept(signer.device, sc.id, o.level(), signer.grants)
}

// level returns the one that its signer used.
func (o *order) level() authority.Level {
	if o.byAdmin() {
		return authority.Admin
	}
	return authority.Write
}

func (o *order) reportedBy(who func(*entry) bool) bool {
	return slices.ContainsFunc(o.reports(), who)
}

func byLiveHost(report *entry) bool {
	s, host := report.scope.s, report.signer.device
	return s.graph.IsHost(host) && !s.pending.doubts(host) && report.signerHas(authority.Hold, s.graph.Heads())
}

func byHostEver(report *entry) bool {
	g := report.scope.s.graph
	return g.IsHost(report.signer.device) || slices.Contains(g.FormerHosts(), report.signer.device)
}

func byLiveAdmin(report *entry) bool {
	return report.signerHas(authority.Admin, report.scope.s.graph.Heads())
}

// moment is when an item came. A start gives a new seq to what is in memory, and a repair a new entry in the store, so it has both.
type moment struct {
	seq uint64
	ref store.Ref
}

var afterAll = moment{math.MaxUint64, math.MaxUint64}

// or returns the earlier of the moment and an item's.
func (m moment) or(e *entry) moment { return moment{min(m.seq, e.seq), min(m.ref, e.ref)} }

func (m moment) precedes(e *entry) bool { return e.seq > m.seq || e.ref > m.ref }

// harm is what an order would do to the other versions here, as far as ciphertext shows.
type harm uint8

const (
	noHarm harm = iota
	// mendable lasts until a salvage has made some version whole.
	mendable
	// overreach is an order that names someone else's work or misplaces a target, or a writer's once someone else has written to the document.
	overreach
)

func (o *order) harm() (worst harm) {
	if len(o.Targets) == 0 {
		return noHarm
	}
	s, d, admin := o.entry.scope.s, o.doc, o.byAdmin()
	targets, first := make(map[item.ID]bool, len(o.Targets)), afterAll
	fellows, _ := o.fellows()
	var spared []item.ID
	for _, fellow := range fellows {
		spared = append(spared, fellow.Spared...)
		for _, t := range fellow.Targets {
			if e := d.inMemory(t.ID); e != nil {
				if !o.reaches(e.signer.device) || !slices.Equal(t.Parents, d.parentsOf(e)) {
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
			} else if !passed[id] && d.isGhost(id) && !seenTo(id) {
				passed[id], todo = true, append(todo, d.ghost(id).parents...)
			}
		}
		return false
	}
	for _, e := range d.versions {
		switch {
		case !first.precedes(e) || targets[e.id]:
		case !admin && !s.graph.SamePerson(e.signer.device, o.entry.signer.device):
			return overreach
		case !seenTo(e.id) && slices.ContainsFunc(slices.Concat(d.parentsOf(e), d.needs[e.id]), exposes):
			worst = mendable
		}
	}
	return worst
}

// dropsUnsent reports whether a target is an item that never left this device. Nobody has built on that, whatever has come since.
func (o *order) dropsUnsent(e *entry) bool {
	return e.withheld() || o.Extent == item.Thinned && e.scope.s.settles() && e.own() && !e.saved()
}

// harmless reports whether the order would leave every other version here readable.
func (o *order) harmless() bool { return o.harm() == noHarm }

// mayGoFirst reports whether harm lets a host be the first. An admin's erasure waits only so long for a salvage, since its signer
// may never return. The host then keeps the blobs that a version in doubt may need, as remnant.go says.
func (o *order) mayGoFirst() bool {
	harm := o.harm()
	return harm == noHarm || harm == mendable && o.Extent == item.Listed && o.byAdmin() && o.entry.scope.s.n.now.Sub(o.came) >= writersSalvageWithin
}

// salvaged reports whether the blobs that must outlive the order's targets are here.
func (o *order) salvaged() bool {
	return !slices.ContainsFunc(o.salvage, func(id item.ID) bool {
		return o.entry.scope.s.item(id) == nil && !o.doc.erasedID(id)
	})
}

// inForce applies the rules above.
func (o *order) inForce() bool {
	s := o.entry.scope.s
	if o.reportedBy(byLiveHost) { // 1
		return true
	}
	if head := o.head(); head != o && head.stage >= enacted {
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
	if !s.signsAsHost() || !s.fresh.Witness() || s.fresh.Paused() {
		return false
	}
	heard := []identity.DeviceID{s.n.self}
	for _, c := range s.channels {
		if !c.lease.gave.Before(o.came) && c.answered() {
			heard = append(heard, c.link.peer)
		}
	}
	return s.pending.voters().Majority(heard) && o.salvaged() && (begun || (len(o.Targets) == 0 || s.filled()) && o.mayGoFirst()) // 2
}

// filled reports whether this host has fetched what the others can give it.
func (s *space) filled() bool {
	return s.fresh.Phase() > freshness.Gathering && s.standing.told.state != freshness.Fetching
}

// passedOver reports whether the hosts have had this device's order for a while, and have not acted on it.
func (o *order) passedOver() bool {
	s := o.entry.scope.s
	onItsWay := func(e *entry) bool { return !e.saved() }
	switch {
	case len(o.Targets) == 0 || !o.released():
	case s.n.reached(o.decidedBy):
		return true
	case o.leftToOwners():
	case s.standing.told.state != freshness.Current || !o.entry.saved() || slices.ContainsFunc(s.entries(o.salvage), onItsWay):
		o.decidedBy = time.Time{}
	case o.decidedBy.IsZero():
		o.decidedBy = s.n.now.Add(hostsDecideWithin)
	}
	return false
}

// withdrawHidden follows the loss of the scope, and with it of the right to erase.
func (sc *scope) withdrawHidden() {
	for _, o := range sc.erasures.open {
		if o.stage == hidden {
			o.withdraw()
		}
	}
}

// holdsUpItem reports whether an item waits for one of the order's targets. Its signer hides those, and may have the only copy.
// That is so even if the order can no longer come into force: another peer may have placed the item before it knew.
// It is so for the signer too, who may have lost the scope and be fetching it again.
func (o *order) holdsUpItem() bool {
	parked := &o.entry.scope.s.parked
	return slices.ContainsFunc(o.Targets, func(t item.Target) bool { return parked.waitsLongFor(t.ID) })
}

// advance takes an order as far as it can go without writing an item.
func (o *order) advance() {
	s := o.entry.scope.s
	if !o.gather() {
		return
	}
	if o.stage < enacted && s.host && !o.overreached && !o.byAdmin() {
		o.overreached = o.Extent == item.Listed && o.harm() == overreach
	}
	if o.stage == proposed && (o.Extent == item.Missing || len(o.Targets) > 0 && (o.reportedBy(byHostEver) || o.holdsUpItem()) && !o.inForce()) && o.mark(tagLinking) {
		o.take(linking)
		o.doc.announce(SalvageWanted, nil)
	}
	if o.stage < enacted && o.Extent != item.Missing {
		switch wanted := (o.entry.own() || o.hidesForOwners()) && !o.opposed() && o.signerLive() && (o.byAdmin() || o.harmless()) && !o.passedOver() && !o.abandoned(); {
		case o.inForce():
			if o.mark(tagEnacted) {
				o.take(enacted)
				o.condemn()
				o.advanceLed()
			}
		case wanted && o.stage < hidden:
			o.take(hidden)
			o.condemn()
			o.advanceLed()
		case !wanted && o.stage == hidden:
			o.withdraw()
			o.advanceLed()
		}
	}
	if s.due(o.graceUntil) || !o.graceUntil.IsZero() && o.ownWorkIsMerged() {
		o.graceUntil = time.Time{}
		o.condemn()
	} else if o.stage == enacted && !o.told && o.salvaged() {
		o.condemn()
	}
	if o.stage == enacted && o.graceUntil.IsZero() && o.unheard == 0 && o.told {
		o.destroy()
	}
}

// mark stores the stage that the order is about to take, and reports whether it could.
func (o *order) mark(tag metaTag) bool {
	sc := o.entry.scope
	ref, err := sc.s.n.disk.append(flat.AppendKey(flat.AppendKey(meta(tag, sc.s.id, 64), sc.id), o.entry.id))
	if tag == tagEnacted {
		o.enactedAt = ref
	}
	return err == nil
}

// take moves the order to a stage in which it has effect, and lets what waited for its targets go on without them.
func (o *order) take(to stage) {
	sc, was := o.entry.scope, o.stage
	if o.stage = to; was >= hidden {
		return
	}
	switch o.took = sc.s.n.now; o.Extent {
	case item.WholeScope:
		sc.erasures.whole = append(sc.erasures.whole, o)
	case item.WholeDocument:
		o.doc.whole = append(o.doc.whole, o)
	default:
		o.doc.doubts.reconsider()
		o.doc.addGhosts(o)
	}
	if to != linking && sc.s.graph != nil {
		o.beginGrace()
	}
	sc.s.placeStranded()
}

// backed reports whether anyone stands behind the order who could bring it into force on the other peers.
func (o *order) backed() bool {
	return o.signerLive() || o.reportedBy(byLiveHost) || o.reportedBy(byLiveAdmin)
}

// mayLapse reports whether this is a device, and nobody backs the order. A host or an admin would back it by its own report.
func (o *order) mayLapse() bool {
	sc := o.entry.scope
	s := sc.s
	return o.stage >= enacted && o.stage != sweeping && !s.host && s.graph.DeviceLevel(s.n.self, sc.id) != authority.Admin && !o.backed()
}

// lapse takes such an order out of force.
func (o *order) lapse() {
	sc := o.entry.scope
	s := sc.s
	if !o.mayLapse() || !o.mark(tagLinking) {
		return
	}
	s.n.audit(Audit{Kind: AuditLapsed, Space: s.id, Scope: sc.id, ID: o.entry.id})
	o.disarm()
	sc.erasures.open = append(remove(sc.erasures.open, o), o)
	sc.bringBack()
}

// disarm leaves an order no more than its ghosts.
func (o *order) disarm() {
	x := &o.entry.scope.erasures
	if o.doc != nil && o.stage >= enacted {
		o.doc.thaw()
	}
	o.stage, o.graceUntil, o.told, o.closed, x.whole = linking, time.Time{}, false, false, remove(x.whole, o)
	if o.doc != nil {
		o.doc.whole = remove(o.doc.whole, o)
		o.doc.doubts.reconsider()
	}
}

// condemn takes the order's targets out of the index, and tells the observer, which may have blobs to salvage.
func (o *order) condemn() {
	sc := o.entry.scope
	docs := slices.Clone(o.documents())
	if o.told = o.salvaged(); o.graceUntil.IsZero() {
		var uncovered []*entry
		if o.entry.own() && o.Extent == item.Listed {
			if sc.staleSupport { // A head may be a late edit, which is yet to be set aside.
				sc.recountAndTell(sc.inTime())
			}
			uncovered = o.doc.beforeErasedHeads()
		}
		sc.remove(docs)
		sc.vouch(slices.DeleteFunc(uncovered, func(e *entry) bool { return e.supported })) // A departed writer's text becomes current again.
		sc.vouchAgain(docs)
	}
	kind := ItemsErased
	if o.Extent == item.Thinned {
		kind = SalvageWanted
	}
	for _, d := range docs {
		o.unheard++
		d.announce(kind, func() {
			o.unheard--
			sc.erasures.retry.start(sc.s, 0)
		})
	}
}

// beforeErasedHeads returns the versions that the erased heads were written on. It follows only first parents,
// since another may be a late edit that was declined. It leaves out work that the head had left to its judges.
func (d *document) beforeErasedHeads() (list []*entry) {
	for _, head := range d.heads {
		id, seen := head.id, map[item.ID]bool{}
		for d.erasedID(id) && !seen[id] {
			var parents []item.ID
			if e := d.find(id); e != nil {
				parents = d.parentsOf(e)
			} else if g := d.ghost(id); g != nil {
				parents = g.parents
			}
			if seen[id] = true; len(parents) > 0 {
				id = parents[0]
			}
		}
		if e := d.find(id); e != nil && !seen[id] && !slices.Contains(list, e) && (!e.unapproved() || head.knowledgeOf(e.signer) != reserved) {
			list = append(list, e)
		}
	}
	return list
}

func (d *document) announce(kind EventKind, handled func()) {
	s := d.scope.s
	s.previews.noteChange(d)
	s.n.emit(Event{Kind: kind, Space: s.id, Scope: d.scope.id, Resource: d.id, handled: handled})
}

// withdraw undoes this device's own order, which will not come into force.
func (o *order) withdraw() {
	sc := o.entry.scope
	o.mark(tagLinking) // Versions may have been placed without targets that have yet to come. Without the mark it is only withdrawn again.
	o.disarm()
	sc.bringBack()
	for _, other := range sc.erasures.open {
		other.told = other.told && other.doc != o.doc
	}
	sc.s.n.stepped.fire()
}

// destroy has the store remove the targets, once none of them is a remnant.
func (o *order) destroy() {
	sc := o.entry.scope
	if slices.ContainsFunc(sc.erasures.open, func(own *order) bool { return own.stage == hidden && own.doc == o.doc }) {
		return // What that hides may come back, and need these blobs.
	}
	if len(o.Targets) > 0 && len(o.doc.remnants()) > 0 {
		if sc.s.n.reached(sc.erasures.retry.at) {
			o.doc.seeToRemnants()
		}
		return
	}
	sc.s.previews.removeErased(o)
	var rest []store.Ref
	whole := o.doc == nil && o.reaches(sc.s.n.self)
	if whole {
		rest = sc.destroyRest()
	}
	job := sc.release(AuditDestroyed, func(e *entry) bool {
		return slices.Contains(e.doc.ordersOn(e.id), o) && o.reaches(e.signer.device)
	})
	if job.refs, job.lost = append(job.refs, rest...), whole; whole { // It is done once the archive has given up the last of them.
		slices.Sort(job.refs)
	}
	if o.Extent == item.Thinned && len(job.refs) > 0 {
		o.doc.rest(restAfterThinning)
	}
	o.stage, job.secret = sweeping, o.Extent != item.Thinned
	job.done = func() {
		o.stage = destroyed
		sc.erasures.retry.start(sc.s, 0)
		sc.s.n.stepped.fire()
	}
	sc.s.n.disk.remove(job)
}

// release takes some items out of limbo, and returns the job that removes them from the store.
func (sc *scope) release(as AuditKind, doomed func(*entry) bool) (job removal) {
	s := sc.s
	sc.erasures.limbo = slices.DeleteFunc(sc.erasures.limbo, func(e *entry) bool {
		if !doomed(e) {
			return false
		}
		job.refs = append(job.refs, e.refs()...)
		e.doc.forget(e)
		s.n.audit(Audit{Kind: as, Space: s.id, Scope: sc.id, ID: e.id})
		return true
	})
	s.delivery().withdrawDestroyed()
	return job
}

// owesReport reports whether this node should say that it has carried the order out. A host's word is what
// other peers act on. An admin's stands in for a signer and hosts that are gone. The rest tell who is done.
func (o *order) owesReport() bool {
	sc := o.entry.scope
	s := sc.s
	if o.reportedBy(func(e *entry) bool { return e.own() && e.signerHas(authority.Hold, s.graph.Heads()) }) {
		return false
	}
	if s.judges() || o.Extent != item.Thinned && s.reportsErasures() {
		return true
	}
	return s.graph.DeviceLevel(s.n.self, sc.id) == authority.Admin && !o.reportedBy(byLiveHost) && !o.signerLive() && !o.reportedBy(byLiveAdmin)
}

// reportsErasures reports whether the space is small enough for every device to hold every other's report.
func (s *space) reportsErasures() bool {
	return s.graph.CountMembers(maxReportingDevices+1) <= maxReportingDevices
}

// answer signs reports or refusals of some erasures.
func (sc *scope) answer(kind item.Kind, date []byte, erasures []item.ID) error {
	level := authority.Hold
	if sc.s.graph.DeviceLevel(sc.s.n.self, sc.id) == authority.Admin {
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
func (sc *scope) advanceErasures() {
	for i := 0; i < len(sc.erasures.open); i++ {
		sc.erasures.open[i].advance()
	}
}

func (sc *scope) tickErasures() {
	s, x := sc.s, &sc.erasures
	if !sc.hasOrders() || !sc.held {
		return
	}
	if x.reviewedAt != s.lastCut { // A cut can leave one without a backer.
		x.reviewedAt, x.open = s.lastCut, nil
		for _, e := range sc.keysAndNotes {
			if o := x.orders[e.id]; o != nil {
				x.open, o.closed = append(x.open, o), false
			}
		}
		sc.reviewTombsSoon()
	} else if !s.due(x.retry.at) {
		return
	}
	sc.advanceErasures()
	sc.answerOwed(item.Refusal, nil, (*order).owesRefusal)
	sc.answerOwed(item.Consent, s.answerDate(), (*order).owesConsent)
	sc.answerOwed(item.Consent, nil, (*order).owesRelease)
	var done []item.ID
	for _, o := range x.open {
		if o.stage == destroyed && o.owesReport() {
			done = append(done, o.entry.id)
		}
	}
	reported := sc.answer(item.Erased, s.answerDate(), done) == nil
	reviewed := sc.reviewTombs()
	x.open = slices.DeleteFunc(x.open, func(o *order) bool {
		if o.closed = o.stage == destroyed && reported; o.closed {
			s.n.archiver.news += o.freed()
		}
		return o.closed || o.Extent == item.Missing && o.stage == linking
	})
	x.doubted = slices.DeleteFunc(x.doubted, func(d *document) bool { return len(d.doubted()) == 0 || sc.vouchLevel() != authority.Write })
	for _, d := range x.doubted {
		d.announce(SalvageWanted, nil)
	}
	waitsForHosts := func(o *order) bool { return s.host && o.stage < hidden && s.n.now.Sub(o.came) < retryEvery }
	switch x.retry = (backoff{wait: x.retry.wait}); {
	case reviewed && len(x.unreviewed.docs) > 0 || slices.ContainsFunc(x.open, func(o *order) bool { return o.reach != noReach }):
		x.retry.start(s, pageEvery)
	case slices.ContainsFunc(x.open, waitsForHosts):
		x.retry.start(s, reportEvery)
	case len(x.open)+len(x.doubted) > 0 || !reviewed:
		x.retry.again(s)
	}
	for _, o := range x.open { // A grace ends on time, however far the retries have backed off.
		if o.graceUntil.After(s.n.now) && o.graceUntil.Before(x.retry.at) {
			x.retry.at = s.wakeIn(o.graceUntil.Sub(s.n.now))
		}
	}
}

// resumeErasures finishes, at the start, those that were in force and hides this device's own again.
func (s *space) resumeErasures() {
	for _, sc := range s.scopes {
		for _, o := range sc.erasures.open {
			o.told = o.stage == enacted && !sc.holdsTargetsOf(o) && (o.doc == nil || len(o.doc.doubted()) == 0)
			if o.stage == enacted && !o.told {
				if s.settles() && sc.holdsTargetsOf(o) {
					o.beginGrace()
				}
				o.condemn()
			}
		}
		sc.advanceErasures()
		sc.resumeTombs()
	}
}

func (sc *scope) holdsTargetsOf(o *order) bool {
	switch o.Extent {
	case item.WholeScope:
		return slices.ContainsFunc(sc.entries, func(e *entry) bool { return e.doc != nil })
	case item.WholeDocument:
		return len(o.doc.versions)+len(o.doc.blobs.parts) > 0
	}
	return slices.ContainsFunc(o.Targets, func(t item.Target) bool { return sc.s.items[t.ID] != nil })
}
