package replicate

import (
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Items are recalled to memory from the top of their shelf. Whatever an item builds on was archived before it, so
// that leaves the rest of the shelf sound, and an erasure of recent work costs nothing for the history behind it.

// extent is how much of a shelf is wanted in memory: all above so many items, and all that came since an entry of the store.
type extent struct {
	keep  int
	since store.Ref
}

var (
	nothing    = extent{math.MaxInt, math.MaxUint64}
	everything = extent{}
)

func (x extent) union(y extent) extent { return extent{min(x.keep, y.keep), min(x.since, y.since)} }

func (x extent) reaches(summary *archive.Shelf) bool {
	return summary.Items > x.keep || summary.Items > 0 && summary.Newest >= x.since
}

// cut is a recall that the archive has yet to hear of.
type cut struct {
	shelf       *shelf
	keep, items int
	// blocks are those of the digest that lose members.
	blocks map[uint64]bool
}

// recall brings some of a shelf, which may be nil, back to memory. It stops
// at about a limit, and returns how many items came and whether that was all.
func (sh *shelf) recall(x extent, limit int) (count int, done bool) {
	if sh == nil || !x.reaches(&sh.Shelf) {
		return 0, true
	}
	sc := sh.scope
	a, left := &sc.s.n.archiver, sh.Shelf
	var records []archive.Record
	for left.Items > 0 {
		top, err := a.file.Records(sh.Scope, []uint64{left.Top})
		if err == nil && len(top) == 0 {
			err = archive.ErrDamaged
		}
		if a.check(err); err != nil {
			return 0, true
		}
		// Parts go with the version above them, and orders with those that may share their ghosts.
		attached := len(records) > 0 && (top[0].Kind == item.Part || top[0].State&records[len(records)-1].State&stateShared != 0)
		if !attached && (!x.reaches(&left) || len(records) >= limit) {
			break
		}
		left.Pop(&top[0])
		records = append(records, top[0])
	}
	slices.SortFunc(records, recordsBySeq)
	sh.unarchive(records)
	sh.Shelf = left
	sh.cutBack(records)
	return len(records), !x.reaches(&left)
}

// cutBack has the archive lose all that is above the shelf's summary, and so also what is being added just now.
func (sh *shelf) cutBack(recalled []archive.Record) {
	a := &sh.scope.s.n.archiver
	c := cut{shelf: sh, keep: sh.Items, items: len(recalled)}
	for i := range recalled {
		put(&c.blocks, digest.BlockOf(recalled[i].Rank), true)
	}
	a.cuts, a.news = append(a.cuts, c), a.news+len(recalled)
	sh.unwritten, sh.changes, sh.cuts = sh.unwritten+1, sh.changes+1, sh.cuts+1
	if sh.Items == 0 {
		sh.retire()
	}
	if sh.doc != nil {
		sh.doc.rest(restAfterRecall)
	}
	a.node.wakeAt(a.node.now)
}

// unarchive puts the entries of some records, which are in order, back in the index.
func (sh *shelf) unarchive(records []archive.Record) {
	sc, d := sh.scope, sh.doc
	s := sc.s
	sc.tidy()
	list := sc.load(records, nil)
	var versions, carriers []*entry
	for i, e := range list {
		r := &records[i]
		s.n.archiver.loaded.remove(e.id)
		delete(s.n.archiver.kept, e)
		put(&s.items, e.id, e)
		e.archived = false
		sc.main.digest.Recall(r.Member())
		switch e.kind {
		case item.Version:
			if e.links, versions = s.entries(r.Parents), append(versions, e); r.Signed != nil {
				put(&d.signedParents, e.id, r.Signed)
			}
			d.noteNeeds(e, r.Needs)
		case item.Erasure:
			d.exhume(e, r)
		default:
			carriers = append(carriers, e)
			d.addCarrier(e, carrierOf(r))
		}
	}
	if sh.Holds == archive.Orders {
		sc.keysAndNotes = mergedBySeq(sc.keysAndNotes, list)
	}
	sc.entries, d.versions, d.blobs.parts = mergedBySeq(sc.entries, list), mergedBySeq(d.versions, versions), mergedBySeq(d.blobs.parts, carriers)
	s.archived, sc.hashes = s.archived-len(list), nil
}

// carrierOf returns what the index needs of a part or a salvage.
func carrierOf(r *archive.Record) *item.Item {
	return &item.Item{ID: r.ID, Body: item.Body{Kind: r.Kind, Needs: r.Needs, Sealed: r.Extra, Blobs: make([]item.Blob, len(r.Extra)/item.OriginSize)}}
}

// mergedBySeq adds some entries to a list. Both are in order.
func mergedBySeq(list, more []*entry) []*entry {
	end := len(list)
	list = append(list, more...)
	for i, e := range slices.Backward(more) {
		at, _ := slices.BinarySearchFunc(list[:end], e, bySeq)
		copy(list[at+i+1:], list[at:end])
		list[at+i], end = e, at
	}
	return list
}

// recall brings back all of a document's versions and parts.
func (d *document) recall() { d.past.recall(everything, math.MaxInt) }

// recall does so for some of the scope's documents.
func (sc *scope) recall(docs []*document) {
	for _, d := range docs {
		d.recall()
	}
}

// thaw follows the finding that an item which was destroyed may come back. Nothing archived can then be relied on to pass over it.
func (d *document) thaw() {
	for _, sh := range []*shelf{d.past, d.tombs} {
		if count, _ := sh.recall(everything, math.MaxInt); sh != nil && count == 0 {
			sh.cutBack(nil)
		}
	}
}

// recallUnsupported follows a recount of some documents. It recalls the archived versions on which no supported one builds any more,
// and reports whether there were any. Those may have no support of their own, so it recalls all of a document that it is asked about again.
func (sc *scope) recallUnsupported(docs []*document, again bool) (some bool) {
	for _, d := range docs {
		if d.past == nil || d.scope.condemned() {
			continue
		}
		built := map[item.ID]bool{}
		for _, e := range d.versions {
			for _, parent := range e.links {
				if e.upholdsParents() && parent.archived {
					built[parent.id] = true
				}
			}
		}
		wanted := nothing
		for _, tip := range d.past.Frontier {
			if built[tip.ID] {
				continue
			} else if wanted = wanted.union(d.extentOf(tip.ID).content); again {
				wanted = everything
			}
		}
		count, _ := d.past.recall(wanted, math.MaxInt)
		some = some || count > 0
	}
	return some || !sc.condemned() && sc.recallRuledOut(docs)
}

// reach is what must be in memory before an order can be judged or carried out.
type reach struct{ content, tombs extent }

var (
	noReach    = reach{nothing, nothing}
	allContent = reach{everything, nothing}
)

// extentOf returns the reach of an order for some items: all that came after the first of them.
func (d *document) extentOf(targets ...item.ID) reach {
	x := noReach
	if d.past == nil && d.tombs == nil {
		return x
	}
	for _, id := range targets {
		if e := d.inMemory(id); e != nil {
			x.content.since = min(x.content.since, e.ref)
		} else if d.ghosts[id] != nil { // What was placed past it may be in doubt now.
			x.content = everything
		} else {
			for _, r := range d.past.naming(id) {
				if r.ID == id {
					x.content = x.content.union(extent{r.Place, r.Ref})
				}
			}
			for _, r := range d.tombs.naming(id) {
				x.content, x.tombs.keep = everything, min(x.tombs.keep, r.Place)
			}
		}
	}
	return x
}

// survey works out a new order's reach. A start need not, if the document was archived with the order carried out.
func (o *order) survey() {
	switch d := o.doc; {
	case d == nil: // It needs nothing of what it destroys.
		o.reach = noReach
	case len(o.Targets) == 0:
		o.reach = allContent
	case d.past != nil && d.past.Seen >= o.entry.ref || d.tombs != nil && d.tombs.Seen >= o.entry.ref:
		o.reach = noReach
	default:
		o.reach = d.extentOf(targetIDs(o.Targets)...)
	}
}

func targetIDs(targets []item.Target) []item.ID {
	list := make([]item.ID, len(targets))
	for i, t := range targets {
		list[i] = t.ID
	}
	return list
}

// documents returns those that the order is for.
func (o *order) documents() []*document {
	if o.doc != nil {
		return []*document{o.doc}
	}
	return o.entry.scope.documents
}

// recallSome brings back up to so many items of some documents, and reports whether all of the reach is now in memory.
func (x reach) recallSome(docs []*document, limit int) bool {
	for _, d := range docs {
		orders, done := d.tombs.recall(x.tombs, max(1, limit/historyPage))
		if !done {
			return false
		}
		items, done := d.past.recall(x.content, limit)
		if limit -= orders + items; !done || limit <= 0 {
			return false
		}
	}
	return true
}

// gather recalls a page of what an order needs in memory, and reports whether that is all there.
// This device's own cannot wait, and has had it recalled before it was signed.
func (o *order) gather() bool {
	n := o.entry.scope.s.n
	if limit := n.archiver.recallPage(); o.reach != noReach {
		if n.opening || o.entry.own() {
			limit = math.MaxInt
		}
		if o.reach.recallSome(o.documents(), limit) {
			o.reach = noReach
		}
	}
	return o.reach == noReach
}

// recallFor brings back what an order would reach, and lets others have the lock after each page. It is called with the lock held.
func (n *Node) recallFor(space authority.SpaceID, resource item.ResourceID, targets []item.ID) {
	for page := range slices.Chunk(targets, historyPage) {
		if d := n.anyDocument(space, resource); d != nil {
			n.recallInPages(d.extentOf(page...), []*document{d})
		}
		n.unlock()
		n.lock()
	}
}

func (n *Node) recallInPages(x reach, docs []*document) {
	for len(docs) > 0 && !n.closed {
		if x.recallSome(docs[:1], n.archiver.recallPage()) {
			docs = docs[1:]
		}
		n.unlock()
		n.lock()
	}
}

func (a *archiver) recallPage() int { return min(a.batch, historyPage) }
