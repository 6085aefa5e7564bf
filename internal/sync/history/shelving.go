package history

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
)

// This file says what may be archived, and what its records hold.

// choice is the items of one update, while they are being chosen.
type choice struct {
	chosen map[*Entry]bool
	// quiet has the answers of document.quiet so far.
	quiet map[*Document]bool
	// work counts the looking.
	work int
}

func (c *choice) isQuiet(d *Document) bool {
	quiet, known := c.quiet[d]
	if !known {
		if d.Haunted() && !d.doubts.known {
			c.work += pace.HistoryPage
		}
		quiet = d.quiet()
		collect.Put(&c.quiet, d, quiet)
	}
	return quiet
}

// quiet reports whether erasures have nothing left to do in the document.
func (d *Document) quiet() bool {
	unfinished := func(o *Order) bool { return o.Stage != Destroyed }
	return len(d.Scope.Erasures.whole) == 0 && !slices.ContainsFunc(d.Orders, unfinished) && len(d.Doubted()) == 0
}

// rest keeps the document's versions in memory for a while, since an erasure may be about to want them.
func (d *Document) rest(perItem time.Duration) {
	n := d.Scope.Space.n
	d.restsUntil = max(d.restsUntil, n.process.Now().Sub(n.born)+perItem*time.Duration(cmp.Or(n.cfg.ArchiveBatch, archiveBatch)))
}

func (e *Entry) mayLeaveMemory() bool {
	sc := e.Scope
	needsReceipt := e.Own() && e.Kind != item.Erased && !e.Replicated()
	return !e.Archived && !e.Damaged && !e.Stub && !needsReceipt && (sc.Held || sc.Space.n.process.Opening()) && !sc.StaleSupport && !sc.Main.Digest.Crowded(e.Rank)
}

// group returns an item, in order with those that must go with it, if they can be archived once the chosen ones are.
func (c *choice) group(e *Entry) []*Entry {
	x := &e.Scope.Erasures
	switch {
	case c.chosen[e] || !e.mayLeaveMemory():
	case e.Kind == item.Version:
		if list := c.withParts(e); list != nil && c.isQuiet(e.Doc) {
			return list
		}
	case e.Kind == item.Salvage:
		if !e.Doc.speaksFor[e] && e.Doc.ghosts[e.ID] == nil && len(e.Doc.Versions) > 0 && c.isQuiet(e.Doc) {
			return []*Entry{e}
		}
	case e.Kind == item.Erasure:
		if o := x.Orders[e.ID]; o.Extent == item.Thinned && len(o.Kept) == 0 && c.isQuiet(o.Doc) {
			return o.withFellows()
		}
	case e.Kind == item.Erased:
		if x.onlyOfTombs(e, c.chosen) {
			return []*Entry{e}
		}
	}
	return nil
}

// withParts returns a version after its parts that are in memory.
func (c *choice) withParts(e *Entry) []*Entry {
	d := e.Doc
	if !e.builtOn || d.crossed(e) || e.Early && len(d.needs[e.ID]) > 0 || slices.ContainsFunc(e.Links, func(parent *Entry) bool { return !parent.Archived && !c.chosen[parent] }) {
		return nil
	}
	list, listed := []*Entry{e}, map[*Entry]bool{}
	for i := 0; i < len(list); i++ {
		if list[i].Damaged || list[i].Stub || d.ghosts[list[i].ID] != nil {
			return nil
		}
		for _, id := range d.needs[list[i].ID] {
			switch needed := e.Scope.Space.Items[id]; {
			case needed == nil || c.chosen[needed] || listed[needed]:
			case needed.Kind != item.Part:
				return nil
			default:
				list, listed[needed] = append(list, needed), true
			}
		}
	}
	slices.SortFunc(list, BySeq)
	return list
}

// unplaced reports whether a start would have to read tombs to place a version.
func (e *Entry) unplaced() bool {
	d := e.Doc
	return e.Kind == item.Version && d.tombs != nil && d.signedParents[e.ID] != nil && d.placementOf(e.ID) == nil && len(d.tombs.Placed) < maxPlacements
}

// shelfFor returns the shelf that an item belongs on. It makes one if need be.
func (a *Archiver) shelfFor(e *Entry) *Shelf {
	sc := e.Scope
	if sc.Past == nil {
		a.lastScope++
		sc.attach(archive.Scope{Number: a.lastScope, Space: sc.Space.id, ID: sc.ID})
	}
	summary, d := archive.Shelf{Scope: sc.Past.Number}, e.Doc
	switch e.Kind {
	case item.Erasure:
		summary.Holds, d = archive.Orders, sc.Erasures.Orders[e.ID].Doc
	case item.Erased:
		summary.Holds = archive.Reports
	}
	if sh := *sc.slot(summary.Holds, d); sh != nil {
		return sh
	}
	if a.lastShelf++; d != nil {
		summary.Resource = d.ID
	}
	summary.Number = a.lastShelf
	return sc.addShelf(summary, d)
}

// note puts a shelf in an update, with what a start needs to know of its document, which is quiet.
func (u *update) note(sh *Shelf) *archive.Change {
	c := u.change(sh.scope)
	if _, noted := c.Shelves[sh.Number]; noted {
		return c
	}
	summary := sh.Shelf
	if d := sh.doc; d != nil {
		for _, o := range d.Orders {
			summary.Seen = max(summary.Seen, o.Entry.Ref)
		}
		if sh.Holds == archive.Orders {
			summary.Placed = d.placements()
		}
	}
	c.Shelves[sh.Number] = summary
	return c
}

// add puts a group of items in an update.
func (a *Archiver) add(u *update, list []*Entry, chosen map[*Entry]bool) {
	sh := a.shelfFor(list[0])
	sc, d, c := sh.scope, sh.doc, u.note(sh)
	if len(c.Add) == cap(c.Add) { // Records are large, and append grows a long list in small steps.
		c.Add = slices.Grow(c.Add, min(4*len(c.Add), max(0, a.batch-u.weight)))
	}
	for _, e := range list {
		r := e.amendment()
		r.ID, r.Rank, r.Shelf, r.Signer, r.Kind, r.RawSize, r.Size = e.ID, e.Rank, sh.Number, sc.Past.number(e.Signer), e.Kind, e.RawSize, e.Size
		switch e.Kind {
		case item.Erasure:
			o := sc.Erasures.Orders[e.ID]
			e.shared = len(list) > 1
			r.State, r.Order, r.Needs, r.Extra, r.Mark = e.amendment().State, &o.Order, o.salvage, flat.AppendKeys(nil, o.heads), o.enactedAt
			u.weight += len(o.Targets) / ghostsPerItem
		case item.Erased:
			r.Needs, r.Names = sc.Erasures.reported[e], sc.Erasures.reported[e]
		default:
			r.Depth, r.Parents, r.Signed, r.Needs = e.depth, IDs(e.Links), d.signedParents[e.ID], d.needs[e.ID]
		}
		chosen[e], u.weight, c.Add = true, u.weight+1, append(c.Add, r)
		collect.Put(&u.added, c, append(u.added[c], e.Location()))
		u.touchBlock(sc, digest.BlockOf(e.Rank))
	}
	c.Scope.Signers = sc.Past.Signers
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
func (e *Entry) archive(r *archive.Record) {
	sc, d := e.Scope, e.Doc
	s := sc.Space
	s.mostItems = max(s.mostItems, len(s.Items))
	delete(s.Items, e.ID)
	switch e.Kind {
	case item.Erasure:
		sc.Erasures.Orders[e.ID].forget()
		sc.Past.entombed = true
	case item.Erased:
		sc.Erasures.forgetReport(e)
	default:
		d.forget(e)
	}
	e.Archived = true
	sc.Past.left, sc.Past.lastLeft = sc.Past.left+1, max(sc.Past.lastLeft, e.Seq)
	s.Archived++
	s.n.Archiver.loaded.add(e)
	if now := e.amendment(); e.Damaged || now.Ref != r.Ref || now.Apart != r.Apart || now.State != r.State || now.Bare != r.Bare {
		e.Changed()
	}
}
