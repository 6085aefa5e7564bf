package history

import (
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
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

// truncation is a recall that the archive has yet to hear of.
type truncation struct {
	shelf       *Shelf
	keep, items int
	// blocks are those of the digest that lose members.
	blocks map[uint64]bool
}

// recall brings some of a shelf, which may be nil, back to memory. It stops
// at about a limit, and returns how many items came and whether that was all.
func (sh *Shelf) recall(x extent, limit int) (count int, done bool) {
	if sh == nil || !x.reaches(&sh.Shelf) {
		return 0, true
	}
	sc := sh.scope
	a, left := &sc.Space.n.Archiver, sh.Shelf
	var records []archive.Record
	for left.Items > 0 {
		top, err := a.file.Records(sh.Scope, []uint64{left.Top})
		if err == nil && len(top) == 0 {
			err = archive.ErrDamaged
		}
		if a.Check(err); err != nil {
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
	sh.truncate(records)
	return len(records), !x.reaches(&left)
}

// truncate has the archive lose all that is above the shelf's summary, and so also what is being added just now.
func (sh *Shelf) truncate(recalled []archive.Record) {
	a := &sh.scope.Space.n.Archiver
	c := truncation{shelf: sh, keep: sh.Items, items: len(recalled)}
	for i := range recalled {
		collect.Put(&c.blocks, digest.BlockOf(recalled[i].Rank), true)
	}
	a.truncations, a.News = append(a.truncations, c), a.News+len(recalled)
	sh.unwritten, sh.changes, sh.truncations = sh.unwritten+1, sh.changes+1, sh.truncations+1
	if sh.Items == 0 {
		sh.retire()
	}
	if sh.doc != nil {
		sh.doc.rest(restAfterRecall)
	}
	a.node.process.WakeAt(a.node.process.Now())
}

// unarchive puts the entries of some records, which are in order, back in the index.
func (sh *Shelf) unarchive(records []archive.Record) {
	sc, d := sh.scope, sh.doc
	s := sc.Space
	sc.tidy()
	list := sc.Load(records, nil)
	var versions, carriers []*Entry
	for i, e := range list {
		r := &records[i]
		s.n.Archiver.loaded.remove(e.ID)
		delete(s.n.Archiver.kept, e)
		collect.Put(&s.Items, e.ID, e)
		e.Archived = false
		sc.Main.Digest.Recall(r.Member())
		switch e.Kind {
		case item.Version:
			if e.Links, versions = s.Entries(r.Parents), append(versions, e); r.Signed != nil {
				collect.Put(&d.signedParents, e.ID, r.Signed)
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
		sc.KeysAndNotes = mergedBySeq(sc.KeysAndNotes, list)
	}
	sc.Entries, d.Versions, d.Blobs.Parts = mergedBySeq(sc.Entries, list), mergedBySeq(d.Versions, versions), mergedBySeq(d.Blobs.Parts, carriers)
	s.Archived, sc.Hashes = s.Archived-len(list), nil
}

// carrierOf returns what the index needs of a part or a salvage.
func carrierOf(r *archive.Record) *item.Item {
	return &item.Item{ID: r.ID, Body: item.Body{Kind: r.Kind, Needs: r.Needs, Sealed: r.Extra, Blobs: make([]item.Blob, len(r.Extra)/item.OriginSize)}}
}

// mergedBySeq adds some entries to a list. Both are in order.
func mergedBySeq(list, more []*Entry) []*Entry {
	end := len(list)
	list = append(list, more...)
	for i, e := range slices.Backward(more) {
		at, _ := slices.BinarySearchFunc(list[:end], e, BySeq)
		copy(list[at+i+1:], list[at:end])
		list[at+i], end = e, at
	}
	return list
}

// Recall brings back all of a document's versions and parts.
func (d *Document) Recall() { d.Past.recall(everything, math.MaxInt) }

// Recall does so for some of the scope's documents.
func (sc *Scope) Recall(docs []*Document) {
	for _, d := range docs {
		d.Recall()
	}
}

// Thaw follows the finding that an item which was destroyed may come back. Nothing archived can then be relied on to pass over it.
func (d *Document) Thaw() {
	for _, sh := range []*Shelf{d.Past, d.tombs} {
		if count, _ := sh.recall(everything, math.MaxInt); sh != nil && count == 0 {
			sh.truncate(nil)
		}
	}
}

// RecallUnsupported follows a recount of some documents. It recalls the archived versions on which no supported one builds any more,
// and reports whether there were any. Those may have no support of their own, so it recalls all of a document that it is asked about again.
func (sc *Scope) RecallUnsupported(docs []*Document, again bool) (some bool) {
	for _, d := range docs {
		if d.Past == nil || d.Scope.Condemned() {
			continue
		}
		built := map[item.ID]bool{}
		for _, e := range d.Versions {
			for _, parent := range e.Links {
				if e.upholdsParents() && parent.Archived {
					built[parent.ID] = true
				}
			}
		}
		wanted := nothing
		for _, tip := range d.Past.Frontier {
			if built[tip.ID] {
				continue
			} else if wanted = wanted.union(d.extentOf(tip.ID).content); again {
				wanted = everything
			}
		}
		count, _ := d.Past.recall(wanted, math.MaxInt)
		some = some || count > 0
	}
	return some || !sc.Condemned() && sc.recallRuledOut(docs)
}

// reach is what must be in memory before an order can be judged or carried out.
type reach struct{ content, tombs extent }

var (
	noReach    = reach{nothing, nothing}
	allContent = reach{everything, nothing}
)

// extentOf returns the reach of an order for some items: all that came after the first of them.
func (d *Document) extentOf(targets ...item.ID) reach {
	x := noReach
	if d.Past == nil && d.tombs == nil {
		return x
	}
	for _, id := range targets {
		if e := d.inMemory(id); e != nil {
			x.content.since = min(x.content.since, e.Ref)
		} else if d.ghosts[id] != nil { // What was placed past it may be in doubt now.
			x.content = everything
		} else {
			for _, r := range d.Past.naming(id) {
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
func (o *Order) survey() {
	switch d := o.Doc; {
	case d == nil: // It needs nothing of what it destroys.
		o.reach = noReach
	case len(o.Targets) == 0:
		o.reach = allContent
	case d.Past != nil && d.Past.Seen >= o.Entry.Ref || d.tombs != nil && d.tombs.Seen >= o.Entry.Ref:
		o.reach = noReach
	default: // The oldest come first. Once they are recalled, the others need no search of the archive.
		page := min(len(o.Targets), pace.HistoryPage)
		o.reach, o.unsurveyed = d.extentOf(TargetIDs(o.Targets[:page])...), o.Targets[page:]
	}
}

// TargetIDs returns those of an order's targets.
func TargetIDs(targets []item.Target) []item.ID {
	list := make([]item.ID, len(targets))
	for i, t := range targets {
		list[i] = t.ID
	}
	return list
}

// documents returns those that the order is for.
func (o *Order) documents() []*Document {
	if o.Doc != nil {
		return []*Document{o.Doc}
	}
	return o.Entry.Scope.Documents
}

// recallSome brings back up to so many items of some documents, and reports whether all of the reach is now in memory.
func (x reach) recallSome(docs []*Document, limit int) bool {
	for _, d := range docs {
		orders, done := d.tombs.recall(x.tombs, max(1, limit/pace.HistoryPage))
		if !done {
			return false
		}
		items, done := d.Past.recall(x.content, limit)
		if limit -= orders + items; !done || limit <= 0 {
			return false
		}
	}
	return true
}

// gather recalls a page of what an order needs in memory, and reports whether that is all there.
// This device's own cannot wait, and has had it recalled before it was signed.
func (o *Order) gather() bool {
	n := o.Entry.Scope.Space.n
	limit := n.Archiver.recallPage()
	if n.process.Opening() || o.Entry.Own() {
		limit = math.MaxInt
	}
	for o.reach == noReach || o.reach.recallSome(o.documents(), limit) {
		if o.reach = noReach; len(o.unsurveyed) == 0 {
			return true
		}
		o.reach, o.unsurveyed = o.Doc.extentOf(TargetIDs(o.unsurveyed)...), nil
	}
	return false
}

// recallFor brings back what an order would reach, and lets others have the lock after each page. It is called with the lock held.
func (n *Node) recallFor(space authority.SpaceID, resource item.ResourceID, targets []item.ID) {
	for page := range slices.Chunk(targets, pace.HistoryPage) {
		if d := n.AnyDocument(space, resource); d != nil {
			n.recallInPages(d.extentOf(page...), []*Document{d})
		}
		n.process.Unlock()
		n.process.Lock()
	}
}

func (n *Node) recallInPages(x reach, docs []*Document) {
	for len(docs) > 0 && !n.process.Closed() {
		if x.recallSome(docs[:1], n.Archiver.recallPage()) {
			docs = docs[1:]
		}
		n.process.Unlock()
		n.process.Lock()
	}
}

func (a *Archiver) recallPage() int { return min(a.batch, pace.HistoryPage) }
