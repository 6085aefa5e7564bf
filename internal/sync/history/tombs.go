package history

import (
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
)

// An order that thinned a document is spent once it has been carried out and reported. It then goes to the
// archive with its ghosts, as a tomb, and its reports follow. Of a tomb:
//
//  1. no target is held, in the index or in limbo;
//  2. no ghost is in memory, so orders that share one are archived and recalled together.
//
// An erasure that a person asked for stays in memory, since previews and its author ask for those at once.

// tomb is an archived order that has been read.
type tomb struct {
	*Order
	ghosts map[item.ID]*ghost
	// shared is set if another order may have some of the ghosts too.
	shared bool
}

// openTombs are those that were read last, the latest first. Placing a version goes through one ghost after another.
type openTombs []*tomb

// ghost returns what is known of an item that an erasure lists, or nil. It may read the archive.
func (d *Document) ghost(id item.ID) *ghost {
	if g := d.ghosts[id]; g != nil || d.tombs == nil || d.Scope.Space.Items[id] != nil {
		return g
	}
	a := &d.Scope.Space.n.Archiver
	for _, t := range a.tombs {
		if g := t.ghosts[id]; g != nil && t.Doc == d && !t.shared {
			return g
		}
	}
	if a.loaded.get(id) != nil {
		return nil
	}
	var found *ghost
	for _, r := range d.tombs.naming(id) {
		if g := d.openTomb(&r).ghosts[id]; found == nil {
			found = g
		} else if g != nil {
			found = &ghost{parents: found.parents, by: slices.Concat(found.by, g.by)}
		}
	}
	return found
}

// Haunted reports whether the document has any ghost.
func (d *Document) Haunted() bool { return len(d.ghosts) > 0 || d.tombs != nil }

// HasOrders reports whether the scope holds any erasure.
func (sc *Scope) HasOrders() bool {
	return len(sc.Erasures.Orders) > 0 || sc.Past != nil && sc.Past.entombed
}

func (d *Document) openTomb(r *archive.Record) *tomb {
	n := d.Scope.Space.n
	a := &n.Archiver
	for _, t := range a.tombs {
		if t.Entry.ID == r.ID {
			return t
		}
	}
	t := &tomb{Order: d.orderFrom(d.Scope.Load([]archive.Record{*r}, nil)[0], r), shared: r.State&stateShared != 0}
	all, by := make([]ghost, len(t.Targets)), []*Order{t.Order}
	t.ghosts = make(map[item.ID]*ghost, len(all))
	for i, target := range slices.Backward(t.Targets) {
		all[i] = ghost{parents: target.Parents, by: by}
		t.ghosts[target.ID] = &all[i]
	}
	d.tombs.read = true
	a.tombs = append(openTombs{t}, a.tombs[:min(len(a.tombs), maxOpenTombs-1)]...)
	return t
}

func (d *Document) orderFrom(e *Entry, r *archive.Record) *Order {
	a, extra := &d.Scope.Space.n.Archiver, flat.NewReader(r.Extra)
	asked, err := a.file.Order(d.Scope.Past.Number, r.Seq)
	a.Check(err)
	return &Order{Order: asked, Entry: e, Doc: d, heads: flat.Keys[authority.RecordID](&extra), salvage: r.Needs,
		Stage: Destroyed, enactedAt: r.Mark, told: true, closed: true, reach: noReach}
}

// exhume puts a recalled order and its ghosts back.
func (d *Document) exhume(e *Entry, r *archive.Record) {
	n, x, o := d.Scope.Space.n, &d.Scope.Erasures, d.orderFrom(e, r)
	collect.Put(&x.Orders, e.ID, o)
	d.Orders, n.Archiver.tombs = append(d.Orders, o), nil
	d.addGhosts(o)
	d.doubts.reconsider()
	if n.process.Opening() { // A target may turn up in the store.
		o.Stage, o.closed, x.Open = Enacted, false, append(x.Open, o)
	}
}

// forget lets go of a thinning that is being archived or destroyed, and of the ghosts that only it has.
func (o *Order) forget() {
	d, sc := o.Doc, o.Entry.Scope
	for _, t := range o.Targets {
		if g := d.ghosts[t.ID]; g != nil {
			if g.by = collect.Remove(slices.Clone(g.by), o); len(g.by) == 0 && g.held == nil {
				delete(d.ghosts, t.ID)
			}
		}
	}
	if len(d.ghosts) == 0 {
		d.ghosts = nil
	}
	delete(sc.Erasures.Orders, o.Entry.ID)
	d.Orders, sc.Erasures.Open = collect.Remove(d.Orders, o), collect.Remove(sc.Erasures.Open, o)
}

// freed estimates how many items may be archived now that the order is closed.
func (o *Order) freed() int {
	switch {
	case o.Extent == item.Thinned:
		return 1 + len(o.Targets)/ghostsPerItem
	case o.Doc != nil:
		return len(o.Doc.Versions)
	}
	return 0
}

// NoteReplicated follows the word that every host has one of this device's items, which may be an order that waited for that.
func (x *Erasures) NoteReplicated(e *Entry) {
	if o := x.Orders[e.ID]; o != nil && o.closed {
		e.Scope.Space.n.Archiver.News += o.freed()
	}
}

// withFellows returns an order and all that share ghosts with it, if they are spent.
func (o *Order) withFellows() (list []*Entry) {
	sc, orders := o.Entry.Scope, []*Order{o}
	for i := 0; i < len(orders); i++ {
		o := orders[i]
		if o.Extent != item.Thinned || !o.closed || !o.Entry.mayLeaveMemory() {
			return nil
		}
		for _, t := range o.Targets {
			g := o.Doc.ghosts[t.ID]
			if g == nil || g.held != nil || sc.Space.Items[t.ID] != nil {
				return nil
			}
			for _, other := range g.by {
				if !slices.Contains(orders, other) {
					orders = append(orders, other)
				}
			}
		}
		list = append(list, o.Entry)
	}
	slices.SortFunc(list, BySeq)
	return list
}

// placements returns where the versions in memory are that pass over ghosts, so that a start need not read the tombs.
func (d *Document) placements() (list []archive.Placement) {
	for _, e := range slices.Backward(d.Versions) {
		if d.signedParents[e.ID] != nil && len(list) < maxPlacements {
			list = append(list, archive.Placement{ID: e.ID, Depth: e.depth, Parents: IDs(e.Links)})
		}
	}
	return list
}

func (d *Document) placementOf(id item.ID) *archive.Placement {
	if d.tombs != nil {
		if i := slices.IndexFunc(d.tombs.Placed, func(p archive.Placement) bool { return p.ID == id }); i >= 0 {
			return &d.tombs.Placed[i]
		}
	}
	return nil
}

// placed returns, during a start, where a version was if that still holds.
func (d *Document) placed(id item.ID) *archive.Placement {
	if s := d.Scope.Space; s.n.process.Opening() {
		if p := d.placementOf(id); p != nil && len(s.Entries(p.Parents)) == len(p.Parents) {
			return p
		}
	}
	return nil
}

// oldReports are the archived reports of an order, as of a state of their shelf.
type oldReports struct {
	list []*Entry
	asOf int
}

// Reports returns the Erased items that name the order.
func (o *Order) Reports() []*Entry {
	sc := o.Entry.Scope
	if sc.Past != nil && sc.Past.reports != nil && o.old.asOf != sc.Past.reports.changes {
		naming := slices.DeleteFunc(sc.Past.reports.naming(o.Entry.ID), func(r archive.Record) bool { return !slices.Contains(r.Needs, o.Entry.ID) })
		o.old = oldReports{sc.Load(naming, nil), sc.Past.reports.changes}
	}
	if len(o.old.list) == 0 {
		return sc.Erasures.reports[o.Entry.ID]
	}
	return slices.Concat(o.old.list, sc.Erasures.reports[o.Entry.ID])
}

// onlyOfTombs reports whether all the orders that a report names are archived, once some others are.
func (x *Erasures) onlyOfTombs(report *Entry, chosen map[*Entry]bool) bool {
	return !slices.ContainsFunc(x.reported[report], func(id item.ID) bool {
		e := report.Scope.Space.Item(id)
		return e == nil || !e.Archived && !chosen[e]
	})
}

// forgetReport lets go of one that now has a record.
func (x *Erasures) forgetReport(report *Entry) {
	for _, id := range x.reported[report] {
		if x.reports[id] = collect.Remove(x.reports[id], report); len(x.reports[id]) == 0 {
			delete(x.reports, id)
		}
	}
	delete(x.reported, report)
}

// TombScan goes through the tombs of some documents, each one's latest first. The zero value has finished.
type TombScan struct {
	Docs []*Document
	// below is how many of the first document's are left, at most.
	below int
}

// ScanTombs begins a scan.
func ScanTombs(docs []*Document) TombScan { return TombScan{docs, math.MaxInt} }

// Next returns a page of orders. They have no targets, and are good only for asking who has reported them.
func (x *TombScan) Next() (page []*Order) {
	for work := 0; len(x.Docs) > 0 && work < pace.ScanPage && len(page) < tombsPerPage; work++ {
		d := x.Docs[0]
		if d.tombs == nil || min(x.below, d.tombs.Items) == 0 {
			*x = ScanTombs(x.Docs[1:])
			continue
		}
		a, top := &d.Scope.Space.n.Archiver, min(x.below, d.tombs.Items)
		lines, err := a.file.History(d.tombs.Number, uint32(top-1), tombsPerPage)
		a.Check(err)
		for _, e := range d.Scope.Load(a.file.Records(d.tombs.Scope, archive.Seqs(lines))) {
			page = append(page, &Order{Order: item.Order{Extent: item.Thinned}, Entry: e, Doc: d, Stage: Destroyed})
		}
		x.below = max(0, top-tombsPerPage)
	}
	return page
}

// resumeTombs ends a start. A version that had to be placed through tombs may be in doubt. Where none had, and no order
// has come since they were placed, the document is as free of doubt as it was then.
func (sc *Scope) resumeTombs() {
	if sc.Past == nil || !sc.Past.entombed {
		return
	}
	for _, d := range sc.Documents {
		switch {
		case d.tombs == nil:
		case d.tombs.read || len(d.Orders) > 0:
			d.judgeAll()
		default:
			d.doubts.known = true
		}
	}
	sc.reviewTombsSoon()
}

// reviewTombsSoon follows a revocation or a start. Only a host or an admin reports a thinning.
func (sc *Scope) reviewTombsSoon() {
	if s := sc.Space; sc.Past != nil && sc.Past.entombed && (s.auth.Host() || s.auth.Graph().DeviceLevel(s.n.self, sc.ID) == authority.Admin) {
		sc.Erasures.unreviewed = ScanTombs(sc.Documents)
		sc.Erasures.Retry.Start(s.effects.WakeIn(0))
	}
}

// reviewTombs reports a page of those that have come to need this node's word, and returns whether it could.
func (sc *Scope) reviewTombs() bool {
	x := &sc.Erasures
	was := x.unreviewed
	var owed []item.ID
	for _, o := range x.unreviewed.Next() {
		if o.owesReport() {
			owed = append(owed, o.Entry.ID)
		}
	}
	if sc.answer(item.Erased, nil, owed) != nil {
		x.unreviewed = was
		return false
	}
	return true
}

// CopiesOf returns the salvaged copies of a blob, the first to have come first.
func (d *Document) CopiesOf(blob item.Origin) (list []BlobAt) {
	for _, r := range d.SalvageOf(blob.Item) {
		if i := slices.Index(carrierOf(&r).Origins(), blob); i >= 0 {
			list = append(list, BlobAt{d.Scope.Load([]archive.Record{r}, nil)[0], i})
		}
	}
	list = append(list, d.Salvaged[blob]...)
	slices.SortStableFunc(list, func(a, b BlobAt) int { return BySeq(a.Carrier, b.Carrier) })
	return list
}

// SalvageOf returns the records of the archived salvage that may have blobs of an item.
func (d *Document) SalvageOf(id item.ID) []archive.Record {
	return slices.DeleteFunc(d.Past.naming(id), func(r archive.Record) bool { return r.Kind != item.Salvage })
}
