package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
)

// This file says what may be archived, and what its records hold.

// choice is the items of one update, while they are being chosen.
type choice struct {
	chosen map[*entry]bool
	// quiet has the answers of document.quiet so far.
	quiet map[*document]bool
	// work counts the looking.
	work int
}

func (c *choice) isQuiet(d *document) bool {
	quiet, known := c.quiet[d]
	if !known {
		if d.haunted() && !d.doubts.known {
			c.work += historyPage
		}
		quiet = d.quiet()
		put(&c.quiet, d, quiet)
	}
	return quiet
}

// quiet reports whether erasures have nothing left to do in the document.
func (d *document) quiet() bool {
	unfinished := func(o *order) bool { return o.stage != destroyed }
	return len(d.scope.erasures.whole) == 0 && !slices.ContainsFunc(d.orders, unfinished) && len(d.doubted()) == 0
}

// rest keeps the document's versions in memory for a while, since an erasure may be about to want them.
func (d *document) rest(perItem time.Duration) {
	n := d.scope.s.n
	d.restsUntil = max(d.restsUntil, n.now.Sub(n.born)+perItem*time.Duration(cmp.Or(n.cfg.ArchiveBatch, archiveBatch)))
}

func (e *entry) mayLeaveMemory() bool {
	sc := e.scope
	needsReceipt := e.own() && e.kind != item.Erased && !e.replicated()
	return !e.archived && !e.damaged && !e.stub && !needsReceipt && (sc.held || sc.s.n.opening) && !sc.staleSupport && !sc.main.digest.Crowded(e.rank)
}

// group returns an item, in order with those that must go with it, if they can be archived once the chosen ones are.
func (c *choice) group(e *entry) []*entry {
	x := &e.scope.erasures
	switch {
	case c.chosen[e] || !e.mayLeaveMemory():
	case e.kind == item.Version:
		if list := c.withParts(e); list != nil && c.isQuiet(e.doc) {
			return list
		}
	case e.kind == item.Salvage:
		if !e.doc.speaksFor[e] && e.doc.ghosts[e.id] == nil && len(e.doc.versions) > 0 && c.isQuiet(e.doc) {
			return []*entry{e}
		}
	case e.kind == item.Erasure:
		if o := x.orders[e.id]; o.Extent == item.Thinned && len(o.Kept) == 0 && c.isQuiet(o.doc) {
			return o.withFellows()
		}
	case e.kind == item.Erased:
		if x.onlyOfTombs(e, c.chosen) {
			return []*entry{e}
		}
	}
	return nil
}

// withParts returns a version after its parts that are in memory.
func (c *choice) withParts(e *entry) []*entry {
	d := e.doc
	if !e.builtOn || d.crossed(e) || e.early && len(d.needs[e.id]) > 0 || slices.ContainsFunc(e.links, func(parent *entry) bool { return !parent.archived && !c.chosen[parent] }) {
		return nil
	}
	list, listed := []*entry{e}, map[*entry]bool{}
	for i := 0; i < len(list); i++ {
		if list[i].damaged || list[i].stub || d.ghosts[list[i].id] != nil {
			return nil
		}
		for _, id := range d.needs[list[i].id] {
			switch needed := e.scope.s.items[id]; {
			case needed == nil || c.chosen[needed] || listed[needed]:
			case needed.kind != item.Part:
				return nil
			default:
				list, listed[needed] = append(list, needed), true
			}
		}
	}
	slices.SortFunc(list, bySeq)
	return list
}

// unplaced reports whether a start would have to read tombs to place a version.
func (e *entry) unplaced() bool {
	d := e.doc
	return e.kind == item.Version && d.tombs != nil && d.signedParents[e.id] != nil && d.placementOf(e.id) == nil && len(d.tombs.Placed) < maxPlacements
}

// shelfFor returns the shelf that an item belongs on. It makes one if need be.
func (a *archiver) shelfFor(e *entry) *shelf {
	sc := e.scope
	if sc.past == nil {
		a.lastScope++
		sc.attach(archive.Scope{Number: a.lastScope, Space: sc.s.id, ID: sc.id})
	}
	summary, d := archive.Shelf{Scope: sc.past.Number}, e.doc
	switch e.kind {
	case item.Erasure:
		summary.Holds, d = archive.Orders, sc.erasures.orders[e.id].doc
	case item.Erased:
		summary.Holds = archive.Reports
	}
	if sh := *sc.slot(summary.Holds, d); sh != nil {
		return sh
	}
	if a.lastShelf++; d != nil {
		summary.Resource = d.id
	}
	summary.Number = a.lastShelf
	return sc.addShelf(summary, d)
}

// note puts a shelf in an update, with what a start needs to know of its document, which is quiet.
func (u *update) note(sh *shelf) *archive.Change {
	c := u.change(sh.scope)
	if _, noted := c.Shelves[sh.Number]; noted {
		return c
	}
	summary := sh.Shelf
	if d := sh.doc; d != nil {
		for _, o := range d.orders {
			summary.Seen = max(summary.Seen, o.entry.ref)
		}
		if sh.Holds == archive.Orders {
			summary.Placed = d.placements()
		}
	}
	c.Shelves[sh.Number] = summary
	return c
}

// add puts a group of items in an update.
func (a *archiver) add(u *update, list []*entry, chosen map[*entry]bool) {
	sh := a.shelfFor(list[0])
	sc, d, c := sh.scope, sh.doc, u.note(sh)
	if len(c.Add) == cap(c.Add) { // Records are large, and append grows a long list in small steps.
		c.Add = slices.Grow(c.Add, min(4*len(c.Add), max(0, a.batch-u.weight)))
	}
	for _, e := range list {
		r := e.amendment()
		r.ID, r.Rank, r.Shelf, r.Signer, r.Kind, r.RawSize, r.Size = e.id, e.rank, sh.Number, sc.past.number(e.signer), e.kind, e.rawSize, e.size
		switch e.kind {
		case item.Erasure:
			o := sc.erasures.orders[e.id]
			e.shared = len(list) > 1
			r.State, r.Order, r.Needs, r.Extra, r.Mark = e.amendment().State, &o.Order, o.salvage, flat.AppendKeys(nil, o.heads), o.enactedAt
			u.weight += len(o.Targets) / ghostsPerItem
		case item.Erased:
			r.Needs, r.Names = sc.erasures.reported[e], sc.erasures.reported[e]
		default:
			r.Depth, r.Parents, r.Signed, r.Needs = e.depth, ids(e.links), d.signedParents[e.id], d.needs[e.id]
		}
		chosen[e], u.weight, c.Add = true, u.weight+1, append(c.Add, r)
		put(&u.added, c, append(u.added[c], e.location()))
		u.touchBlock(sc, digest.BlockOf(e.rank))
	}
	c.Scope.Signers = sc.past.Signers
}

// describeBlobs gives a new record what finding its item's blobs needs.
func describeBlobs(r *archive.Record, it *item.Item) {
	for _, blob := range it.Blobs {
		r.Blobs = append(r.Blobs, blob.ID)
	}
	if it.Kind == item.Salvage {
		r.Extra = it.Sealed
		for _, origin := range it.Origins() {
			r.Names = append(r.Names, origin.Item)
		}
		r.Names = slices.Compact(r.Names)
	}
}

// archive lets go of an entry that now has a record.
func (e *entry) archive(r *archive.Record) {
	sc, d := e.scope, e.doc
	s := sc.s
	s.mostItems = max(s.mostItems, len(s.items))
	delete(s.items, e.id)
	switch e.kind {
	case item.Erasure:
		sc.erasures.orders[e.id].forget()
		sc.past.entombed = true
	case item.Erased:
		sc.erasures.forgetReport(e)
	default:
		d.forget(e)
	}
	e.archived = true
	sc.past.left, sc.past.lastLeft = sc.past.left+1, max(sc.past.lastLeft, e.seq)
	s.archived++
	s.n.archiver.loaded.add(e)
	if now := e.amendment(); e.damaged || now.Ref != r.Ref || now.Apart != r.Apart || now.State != r.State || now.Bare != r.Bare {
		e.changed()
	}
}
