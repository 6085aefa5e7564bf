package replicate

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// A device whose spaces do not fit its budget is light. It holds every item, and the blobs of the documents that are
// pinned, in a kept scope or recent. It drops other blobs when it is over the budget:
//
//  1. never those of a document with a write of its own that is unsaved;
//  2. borrowed ones of other devices' writes at once, unless a write of its own, which may be made of them, is not yet on two hosts;
//  3. any others, on which a receipt or a saved write may rest, once two hosts or more say that they have them.

// Budget is a device's bound on the bytes that it holds.
type Budget struct {
	node *Node
	// limit is zero if there is none.
	limit int64
	// absent is the size of the blobs that are not here.
	absent int64
	light  bool
	// planAt is when to choose again what to hold, or zero, and planned when that was last done.
	planAt, planned time.Time
	// uses counts the uses of documents.
	uses uint64
	// spared were demanded a moment ago, and stay until they can have been read.
	spared      []*entry
	sparedUntil time.Time
	// leaving wait for the hosts' word.
	leaving map[*entry]bool
	// kept are the scopes whose documents are all held whole.
	kept map[keptScope]bool
}

type keptScope struct {
	space authority.SpaceID
	id    authority.ScopeID
}

// SetLimit changes the bytes that a device may hold before it keeps only some blobs. Zero is no bound.
func (b *Budget) SetLimit(limit int64) {
	b.node.lock()
	defer b.node.unlock()
	b.setLimit(limit)
}

func (b *Budget) setLimit(limit int64) {
	if b.limit != limit && !b.node.cfg.Community {
		b.limit = limit
		b.node.cfg.Store.LimitReserve(limit / reservedShare)
		b.grew()
	}
}

// grew follows a change in the budget, or in what counts against it.
func (b *Budget) grew() {
	if light := b.limit > 0 && b.node.bytes+b.absent > b.limit; light != b.light {
		b.light, b.leaving = light, nil
		for _, s := range b.node.order {
			for _, sc := range s.scopes {
				for _, d := range sc.documents {
					d.blobs.shunned = false
					d.announceEarly()
				}
			}
			s.blobs.replan()
			s.wakeChannels()
		}
	}
	b.planSoon()
}

// roomy reports whether the device has room for several hosts' unasked blobs. One without a limit has yet to learn of its disk.
func (b *Budget) roomy() bool { return b.limit-b.node.bytes-b.absent > 4*maxQuickBytes }

// announceEarly tells the observer of a document whose blobs it is no longer to wait for.
func (d *document) announceEarly() {
	some := false
	for _, e := range d.versions {
		some, e.early = some || e.early, false
	}
	if some {
		d.announceChange()
	}
}

func (b *Budget) planSoon() {
	if b.light {
		b.planAt = earlier(b.planAt, later(b.node.now, b.planned.Add(planGap)))
		b.node.wakeAt(b.planAt)
	}
}

func (b *Budget) spare(list []*entry, now time.Time) {
	b.spared = append(b.spared[max(0, len(b.spared)-2*readAheadParts):], list...)
	b.sparedUntil = now.Add(parkFor)
}

// use makes the document the most recent.
func (d *document) use() {
	n := d.scope.s.n
	if d.blobs.used == 0 || d.blobs.used != n.Budget.uses {
		n.Budget.uses++
		if d.blobs.used = n.Budget.uses; d.blobs.shunned {
			n.Budget.planSoon()
		}
	}
}

func (d *document) pinned() bool { return d.scope.s.blobs.pinned[d.id] }

// kept reports whether the document is held whole whatever the budget.
func (d *document) kept() bool {
	s := d.scope.s
	return d.pinned() || s.n.Budget.kept[keptScope{s.id, d.scope.id}]
}

// age counts the items that the scope has gained since the document last changed, by its author's word.
func (d *document) age() uint64 {
	total := uint64(d.scope.main.digest.Len())
	if len(d.versions) == 0 {
		return total
	}
	return total - min(total, d.versions[len(d.versions)-1].rank)
}

// byNeed puts first the documents that were used last, and then those that changed last.
func byNeed(a, b *document) int {
	return cmp.Or(cmp.Compare(b.blobs.used, a.blobs.used), cmp.Compare(a.age(), b.age()))
}

func (b *Budget) tick() {
	if b.node.reached(b.planAt) {
		b.plan()
	}
}

// planIfDue does not wait for a plan that is due.
func (b *Budget) planIfDue() {
	if !b.planAt.IsZero() {
		b.plan()
	}
}

// plan chooses the documents to hold whole, and drops blobs of the others if it must.
func (b *Budget) plan() {
	n := b.node
	if b.planAt, b.planned = (time.Time{}), n.now; !b.light {
		return
	}
	var docs []*document
	// room is what the listing and the pinned documents leave, and free what is not in use.
	room, free := b.limit-n.bytes, b.limit-n.bytes
	for _, s := range n.order {
		for _, sc := range s.scopes {
			for _, d := range sc.documents {
				switch blobs := &d.blobs; {
				case !sc.held || blobs.size == 0:
				case d.kept() || s.host || len(s.graph.Hosts()) == 0:
					room, free = room-blobs.absent, free-blobs.absent
					d.want(true)
				default:
					docs, room = append(docs, d), room+blobs.size-blobs.absent
				}
			}
		}
	}
	slices.SortStableFunc(docs, byNeed)
	var others []*document
	room -= room / onDemandShare
	for _, d := range docs {
		fits := d.blobs.size <= room
		if fits {
			room -= d.blobs.size
		} else {
			others = append(others, d)
		}
		if d.want(fits && d.blobs.absent <= max(free, 0)); !d.blobs.shunned {
			free -= d.blobs.absent
		}
	}
	if n.bytes > b.limit {
		b.evict(others, n.bytes-b.limit+b.limit/slackShare)
	}
}

func (d *document) want(wanted bool) {
	lacked := d.lacksBlobs()
	if d.blobs.shunned = !wanted; d.lacksBlobs() {
		d.scope.s.blobs.want()
	} else if lacked {
		d.scope.s.blobs.replan()
	}
}

// evict drops so many bytes of blobs, if it may, from the last of some documents.
func (b *Budget) evict(docs []*document, excess int64) {
	n := b.node
	if n.reached(b.sparedUntil) {
		b.spared = nil
	}
	b.leaving = nil
	var asks batches[*scope, item.ID]
	read := 0 // from the archive
	for _, d := range slices.Backward(docs) {
		if excess <= 0 {
			break
		}
		if d.blobs.absent == d.blobs.size || slices.ContainsFunc(d.versions, func(e *entry) bool { return !e.saved() }) { // Rule 1.
			continue
		}
		s := d.scope.s
		mayAsk := func() bool {
			return len(b.leaving) < confirmsPerRound && len(s.graph.Hosts()) > 1 && s.routes.primary.serves()
		}
		goes := func(e *entry) bool {
			return e.blobSize() > 0 && !e.bare() && !e.damaged && !slices.Contains(b.spared, e)
		}
		held, needed := d.itemsWithBlobs(goes), slices.ContainsFunc(d.versions, (*entry).restsOnThisDevice)
		if here, _ := d.archivedBlobs(); here > 0 && read < scanPage && (mayAsk() || d.blobs.lastBorrowed > d.blobs.pledgedAt) {
			held, read = append(held, slices.DeleteFunc(d.archived(), func(e *entry) bool { return !goes(e) })...), read+d.past.Items
		}
		slices.SortFunc(held, func(x, y *entry) int { return cmp.Compare(slices.Max(x.refs()), slices.Max(y.refs())) })
		for _, e := range held {
			switch {
			case excess <= 0:
			case e.droppable() && !e.own() && !needed: // Rule 2.
				e.dropBlobs()
				excess -= e.blobSize()
			case mayAsk() && d.finished(e): // Rule 3.
				put(&b.leaving, e, true)
				asks.add(e.scope, e.id)
				excess -= e.blobSize()
			}
		}
	}
	asks.each(func(sc *scope, ids []item.ID) {
		sc.s.routes.primary.receipts.ask(protocol.Confirm{Scope: sc.id, Relay: true, IDs: ids})
	})
	if len(docs) > 0 && n.bytes > b.limit {
		b.planAt = n.now.Add(retryEvery)
		n.wakeAt(b.planAt)
	}
}

// restsOnThisDevice reports whether a version is this device's own, and is not known to be on two hosts.
func (e *entry) restsOnThisDevice() bool {
	return e.own() && (e.copies < onMostHosts || len(e.scope.s.graph.Hosts()) < 2)
}

func (e *entry) dropBlobs() {
	s := e.scope.s
	e.hold(bare, 0)
	for _, c := range s.channels {
		c.receipts.withdraw(e.doc)
		c.delivery().withdrawBlobs(e)
	}
	s.n.audit(Audit{Kind: AuditEvicted, Space: s.id, Scope: e.scope.id, ID: e.id})
}

// confirmedElsewhere follows a receipt for an item that may be leaving.
func (c *channel) confirmedElsewhere(e *entry, copies protocol.Copies) {
	s := c.space
	const enough = protocol.OnMost | protocol.Twice // A host that answered while it was the only one is most hosts by itself.
	if !s.n.Budget.leaving[e] || !c.host || copies&enough != enough || len(s.graph.Hosts()) < 2 {
		return
	}
	delete(s.n.Budget.leaving, e)
	switch {
	case !e.mayLeave():
	case e.holding == inline:
		s.n.disk.remove(removal{strip: e.location()})
	default:
		e.dropBlobs()
	}
}

func (e *entry) mayLeave() bool {
	return !e.bare() && !e.erased && e.scope.held && e.doc.blobs.shunned && !e.doc.kept() &&
		!slices.ContainsFunc(e.doc.versions, func(v *entry) bool { return !v.saved() })
}

// strip replaces an item and its inline blobs with a bare copy. It returns the entry that is then to be erased.
func (b *Budget) strip(at location) []store.Ref {
	n := b.node
	it, _, err := n.Reader.read(at)
	n.lock()
	defer n.unlock()
	e := at.entry
	if err != nil || e.ref != at.ref || !e.mayLeave() {
		return nil
	}
	mark := stored{item: it, rawSize: e.rawSize, size: e.size}.meta()
	mark[0] = byte(tagStrippedItem)
	ref, err := n.disk.append(binary.BigEndian.AppendUint64(mark, uint64(at.ref)), it.Raw)
	if err != nil {
		return nil
	}
	e.ref, n.disk.lastRepair = ref, ref
	n.disk.wantSync()
	e.dropBlobs()
	n.audit(Audit{Kind: AuditListed, Space: it.Space, Scope: it.Scope, ID: it.ID, Item: it, Peer: n.self, Ref: ref})
	return []store.Ref{at.ref}
}

// stripped is a bare copy of an item. It is read back where the item first stood, because what follows speaks of it.
type stripped struct {
	stored
	place store.Ref
}

func (b *Budget) findStripped(skip store.Skip) (list []stripped, err error) {
	if b.node.cfg.Community {
		return nil, nil
	}
	err = b.node.cfg.Store.ReplayBut(skip, func(ref store.Ref, meta []byte) error {
		if r := flat.NewReader(meta); metaTag(r.Uint8()) == tagStrippedItem {
			st := readStored(&r, r.Key(), ref)
			st.holding = bare
			st, intact, err := b.node.withBody(st)
			if intact {
				list = append(list, stripped{st, store.Ref(r.Uint64())})
			}
			return err
		}
		return nil
	})
	slices.SortFunc(list, func(a, b stripped) int { return cmp.Compare(a.place, b.place) })
	return list, err
}

// Pin keeps a document on this device whatever the budget, with its history, or stops doing so.
func (b *Budget) Pin(space authority.SpaceID, resource item.ResourceID, pinned bool) error {
	n := b.node
	n.lock()
	defer n.unlock()
	d := n.openDocument(space, resource)
	if d == nil {
		return fmt.Errorf("document %w", ErrNotFound)
	}
	s := d.scope.s
	if _, err := n.disk.append(flat.AppendBool(flat.AppendKey(meta(tagPinned, space, 33), resource), pinned)); err != nil {
		return err
	}
	put(&s.blobs.pinned, resource, pinned)
	d.use()
	b.planSoon()
	s.blobs.replan()
	return nil
}

// KeepScope has every document of a scope held as if it were pinned, or no longer, until the node stops.
func (b *Budget) KeepScope(space authority.SpaceID, scope authority.ScopeID, kept bool) {
	n := b.node
	n.lock()
	defer n.unlock()
	if b.kept[keptScope{space, scope}] == kept {
		return
	}
	put(&b.kept, keptScope{space, scope}, kept)
	if b.planSoon(); n.spaces[space] != nil {
		n.spaces[space].blobs.replan()
	}
}

// BudgetStatus is how a device stands against its budget.
type BudgetStatus struct {
	// Limit is zero if there is none. Whole is what holding everything would take.
	Limit, Held, Whole int64
	Light              bool
}

// Status reports how this node stands against its budget.
func (b *Budget) Status() BudgetStatus {
	n := b.node
	n.lock()
	defer n.unlock()
	return BudgetStatus{b.limit, n.bytes, n.bytes + b.absent, b.light}
}
