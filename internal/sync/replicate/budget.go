package replicate

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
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
	light bool
	// planAt is when to choose again what to hold, or zero, and planned when that was last done.
	planAt, planned time.Time
	// uses counts the uses of documents.
	uses uint64
	// spared were demanded a moment ago, and stay until they can have been read.
	spared      []*history.Entry
	sparedUntil time.Time
	// leaving wait for the hosts' word.
	leaving map[*history.Entry]bool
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
	if light := b.limit > 0 && b.node.history.Bytes+b.node.history.Absent > b.limit; light != b.light {
		b.light, b.leaving = light, nil
		for _, s := range b.node.order {
			for _, sc := range s.Scopes {
				for _, d := range sc.Documents {
					d.Blobs.Shunned = false
					d.AnnounceEarly()
				}
			}
			s.backfill.replan()
			s.wakeChannels()
		}
	}
	b.planSoon()
}

// roomy reports whether the device has room for several hosts' unasked blobs. One without a limit has yet to learn of its disk.
func (b *Budget) roomy() bool {
	return b.limit-b.node.history.Bytes-b.node.history.Absent > 4*maxQuickBytes
}

func (b *Budget) planSoon() {
	if b.light {
		b.planAt = pace.Earlier(b.planAt, pace.Later(b.node.now, b.planned.Add(planGap)))
		b.node.wakeAt(b.planAt)
	}
}

func (b *Budget) spare(list []*history.Entry, now time.Time) {
	b.spared = append(b.spared[max(0, len(b.spared)-2*history.ReadAheadParts):], list...)
	b.sparedUntil = now.Add(parkFor)
}

// useDocument makes the document the most recent.
func useDocument(d *history.Document) {
	n := spaceOf(d.Scope.Space).n
	if d.Blobs.Used == 0 || d.Blobs.Used != n.Budget.uses {
		n.Budget.uses++
		if d.Blobs.Used = n.Budget.uses; d.Blobs.Shunned {
			n.Budget.planSoon()
		}
	}
}

// isKept reports whether the document is held whole whatever the budget.
func isKept(d *history.Document) bool {
	s := spaceOf(d.Scope.Space)
	return d.Pinned() || s.n.Budget.kept[keptScope{s.id, d.Scope.ID}]
}

// byNeed puts first the documents that were used last, and then those that changed last.
func byNeed(a, b *history.Document) int {
	return cmp.Or(cmp.Compare(b.Blobs.Used, a.Blobs.Used), cmp.Compare(a.Age(), b.Age()))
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
	var docs []*history.Document
	// room is what the listing and the pinned documents leave, and free what is not in use.
	room, free := b.limit-n.history.Bytes, b.limit-n.history.Bytes
	for _, s := range n.order {
		for _, sc := range s.Scopes {
			for _, d := range sc.Documents {
				switch blobs := &d.Blobs; {
				case !sc.Held || blobs.Size == 0:
				case isKept(d) || s.host || len(s.graph.Hosts()) == 0:
					room, free = room-blobs.Absent, free-blobs.Absent
					wantDocument(d, true)
				default:
					docs, room = append(docs, d), room+blobs.Size-blobs.Absent
				}
			}
		}
	}
	slices.SortStableFunc(docs, byNeed)
	var others []*history.Document
	room -= room / onDemandShare
	for _, d := range docs {
		fits := d.Blobs.Size <= room
		if fits {
			room -= d.Blobs.Size
		} else {
			others = append(others, d)
		}
		if wantDocument(d, fits && d.Blobs.Absent <= max(free, 0)); !d.Blobs.Shunned {
			free -= d.Blobs.Absent
		}
	}
	if n.history.Bytes > b.limit {
		b.evict(others, n.history.Bytes-b.limit+b.limit/slackShare)
	}
}

func wantDocument(d *history.Document, wanted bool) {
	lacked := d.LacksBlobs()
	if d.Blobs.Shunned = !wanted; d.LacksBlobs() {
		spaceOf(d.Scope.Space).backfill.want()
	} else if lacked {
		spaceOf(d.Scope.Space).backfill.replan()
	}
}

// evict drops so many bytes of blobs, if it may, from the last of some documents.
func (b *Budget) evict(docs []*history.Document, excess int64) {
	n := b.node
	if n.reached(b.sparedUntil) {
		b.spared = nil
	}
	b.leaving = nil
	var asks pace.Batches[*history.Scope, item.ID]
	read := 0 // from the archive
	for _, d := range slices.Backward(docs) {
		if excess <= 0 {
			break
		}
		if d.Blobs.Absent == d.Blobs.Size || slices.ContainsFunc(d.Versions, func(e *history.Entry) bool { return !e.Saved() }) { // Rule 1.
			continue
		}
		s := spaceOf(d.Scope.Space)
		mayAsk := func() bool {
			return len(b.leaving) < confirmsPerRound && len(s.graph.Hosts()) > 1 && s.routes.primary.serves()
		}
		goes := func(e *history.Entry) bool {
			return e.BlobSize() > 0 && !e.Bare() && !e.Damaged && !slices.Contains(b.spared, e)
		}
		held, needed := d.ItemsWithBlobs(goes), slices.ContainsFunc(d.Versions, (*history.Entry).RestsOnThisDevice)
		if here, _ := d.ArchivedBlobs(); here > 0 && read < pace.ScanPage && (mayAsk() || d.Blobs.LastBorrowed > d.Blobs.PledgedAt) {
			held, read = append(held, slices.DeleteFunc(d.Archived(), func(e *history.Entry) bool { return !goes(e) })...), read+d.Past.Items
		}
		slices.SortFunc(held, func(x, y *history.Entry) int { return cmp.Compare(slices.Max(x.Refs()), slices.Max(y.Refs())) })
		for _, e := range held {
			switch {
			case excess <= 0:
			case e.Droppable() && !e.Own() && !needed: // Rule 2.
				dropBlobs(e)
				excess -= e.BlobSize()
			case mayAsk() && d.Finished(e): // Rule 3.
				collect.Put(&b.leaving, e, true)
				asks.Add(e.Scope, e.ID)
				excess -= e.BlobSize()
			}
		}
	}
	asks.Each(func(sc *history.Scope, ids []item.ID) {
		spaceOf(sc.Space).routes.primary.receipts.ask(protocol.Confirm{Scope: sc.ID, Relay: true, IDs: ids})
	})
	if len(docs) > 0 && n.history.Bytes > b.limit {
		b.planAt = n.now.Add(pace.RetryEvery)
		n.wakeAt(b.planAt)
	}
}

func dropBlobs(e *history.Entry) {
	s := spaceOf(e.Scope.Space)
	e.Hold(layout.Bare, 0)
	for _, c := range s.channels {
		c.receipts.withdraw(e.Doc)
		c.delivery().withdrawBlobs(e)
	}
	s.n.audit(observe.Audit{Kind: observe.AuditEvicted, Space: s.id, Scope: e.Scope.ID, ID: e.ID})
}

// confirmedElsewhere follows a receipt for an item that may be leaving.
func (c *channel) confirmedElsewhere(e *history.Entry, copies protocol.Copies) {
	s := c.space
	const enough = protocol.OnMost | protocol.Twice // A host that answered while it was the only one is most hosts by itself.
	if !s.n.Budget.leaving[e] || !c.host || copies&enough != enough || len(s.graph.Hosts()) < 2 {
		return
	}
	delete(s.n.Budget.leaving, e)
	switch {
	case !mayLeave(e):
	case e.Holding == layout.Inline:
		s.n.disk.remove(history.Removal{Strip: e.Location()})
	default:
		dropBlobs(e)
	}
}

func mayLeave(e *history.Entry) bool {
	return !e.Bare() && !e.Erased && e.Scope.Held && e.Doc.Blobs.Shunned && !isKept(e.Doc) &&
		!slices.ContainsFunc(e.Doc.Versions, func(v *history.Entry) bool { return !v.Saved() })
}

// strip replaces an item and its inline blobs with a bare copy. It returns the entry that is then to be erased.
func (b *Budget) strip(at history.Location) []store.Ref {
	n := b.node
	it, _, err := n.Reader.read(at)
	n.lock()
	defer n.unlock()
	e := at.Entry
	if err != nil || e.Ref != at.Ref || !mayLeave(e) {
		return nil
	}
	mark := layout.Stored{Item: it, RawSize: e.RawSize, Size: e.Size}.Meta()
	mark[0] = byte(layout.TagStrippedItem)
	ref, err := n.disk.append(binary.BigEndian.AppendUint64(mark, uint64(at.Ref)), it.Raw)
	if err != nil {
		return nil
	}
	e.Ref, n.disk.lastRepair = ref, ref
	n.disk.wantSync()
	dropBlobs(e)
	n.audit(observe.Audit{Kind: observe.AuditListed, Space: it.Space, Scope: it.Scope, ID: it.ID, Item: it, Peer: n.self, Ref: ref})
	return []store.Ref{at.Ref}
}

// stripped is a bare copy of an item. It is read back where the item first stood, because what follows speaks of it.
type stripped struct {
	layout.Stored
	place store.Ref
}

func (b *Budget) findStripped(skip store.Skip) (list []stripped, err error) {
	if b.node.cfg.Community {
		return nil, nil
	}
	err = b.node.cfg.Store.ReplayBut(skip, func(ref store.Ref, meta []byte) error {
		if r := flat.NewReader(meta); layout.Tag(r.Uint8()) == layout.TagStrippedItem {
			st := layout.ReadStored(&r, r.Key(), ref)
			st.Holding = layout.Bare
			st, intact, err := b.node.history.WithBody(st)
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
	d := n.history.OpenDocument(space, resource)
	if d == nil {
		return fmt.Errorf("document %w", ErrNotFound)
	}
	s := spaceOf(d.Scope.Space)
	if _, err := n.disk.append(flat.AppendBool(flat.AppendKey(layout.Meta(layout.TagPinned, space, 33), resource), pinned)); err != nil {
		return err
	}
	collect.Put(&s.Blobs.Pinned, resource, pinned)
	useDocument(d)
	b.planSoon()
	s.backfill.replan()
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
	collect.Put(&b.kept, keptScope{space, scope}, kept)
	if b.planSoon(); n.spaces[space] != nil {
		n.spaces[space].backfill.replan()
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
	return BudgetStatus{b.limit, n.history.Bytes, n.history.Bytes + b.node.history.Absent, b.light}
}
