package replicate

import (
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/item"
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
	*order
	ghosts map[item.ID]*ghost
	// shared is set if another order may have some of the ghosts too.
	shared bool
}

// openTombs are those that were read last, the latest first. Placing a version goes through one ghost after another.
type openTombs []*tomb

// ghost returns what is known of an item that an erasure lists, or nil. It may read the archive.
func (d *document) ghost(id item.ID) *ghost {
	if g := d.ghosts[id]; g != nil || d.tombs == nil || d.scope.s.items[id] != nil {
		return g
	}
	a := &d.scope.s.n.archiver
	for _, t := range a.tombs {
		if g := t.ghosts[id]; g != nil && t.doc == d && !t.shared {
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

// haunted reports whether the document has any ghost.
func (d *document) haunted() bool { return len(d.ghosts) > 0 || d.tombs != nil }

// hasOrders reports whether the scope holds any erasure.
func (sc *scope) hasOrders() bool {
	return len(sc.erasures.orders) > 0 || sc.past != nil && sc.past.entombed
}

func (d *document) openTomb(r *archive.Record) *tomb {
	n := d.scope.s.n
	a := &n.archiver
	for _, t := range a.tombs {
		if t.entry.id == r.ID {
			return t
		}
	}
	t := &tomb{order: d.orderFrom(d.scope.load([]archive.Record{*r}, nil)[0], r), shared: r.State&stateShared != 0}
	all, by := make([]ghost, len(t.Targets)), []*order{t.order}
	t.ghosts = make(map[item.ID]*ghost, len(all))
	for i, target := range slices.Backward(t.Targets) {
		all[i] = ghost{parents: target.Parents, by: by}
		t.ghosts[target.ID] = &all[i]
	}
	d.tombs.read = true
	a.tombs = append(openTombs{t}, a.tombs[:min(len(a.tombs), maxOpenTombs-1)]...)
	return t
}

func (d *document) orderFrom(e *entry, r *archive.Record) *order {
	a, extra := &d.scope.s.n.archiver, flat.NewReader(r.Extra)
	asked, err := a.file.Order(d.scope.past.Number, r.Seq)
	a.check(err)
	return &order{Order: asked, entry: e, doc: d, heads: flat.Keys[authority.RecordID](&extra), salvage: r.Needs,
		stage: destroyed, enactedAt: r.Mark, told: true, closed: true, reach: noReach}
}

// exhume puts a recalled order and its ghosts back.
func (d *document) exhume(e *entry, r *archive.Record) {
	n, x, o := d.scope.s.n, &d.scope.erasures, d.orderFrom(e, r)
	put(&x.orders, e.id, o)
	d.orders, n.archiver.tombs = append(d.orders, o), nil
	d.addGhosts(o)
	d.doubts.reconsider()
	if n.opening { // A target may turn up in the store.
		o.stage, o.closed, x.open = enacted, false, append(x.open, o)
	}
}

// forget lets go of a thinning that is being archived or destroyed, and of the ghosts that only it has.
func (o *order) forget() {
	d, sc := o.doc, o.entry.scope
	for _, t := range o.Targets {
		if g := d.ghosts[t.ID]; g != nil {
			if g.by = remove(slices.Clone(g.by), o); len(g.by) == 0 && g.held == nil {
				delete(d.ghosts, t.ID)
			}
		}
	}
	if len(d.ghosts) == 0 {
		d.ghosts = nil
	}
	delete(sc.erasures.orders, o.entry.id)
	d.orders, sc.erasures.open = remove(d.orders, o), remove(sc.erasures.open, o)
}

// freed estimates how many items may be archived now that the order is closed.
func (o *order) freed() int {
	switch {
	case o.Extent == item.Thinned:
		return 1 + len(o.Targets)/ghostsPerItem
	case o.doc != nil:
		return len(o.doc.versions)
	}
	return 0
}

// noteReplicated follows the word that every host has one of this device's items, which may be an order that waited for that.
func (x *erasures) noteReplicated(e *entry) {
	if o := x.orders[e.id]; o != nil && o.closed {
		e.scope.s.n.archiver.news += o.freed()
	}
}

// withFellows returns an order and all that share ghosts with it, if they are spent.
func (o *order) withFellows() (list []*entry) {
	sc, orders := o.entry.scope, []*order{o}
	for i := 0; i < len(orders); i++ {
		o := orders[i]
		if o.Extent != item.Thinned || !o.closed || !o.entry.mayLeaveMemory() {
			return nil
		}
		for _, t := range o.Targets {
			g := o.doc.ghosts[t.ID]
			if g == nil || g.held != nil || sc.s.items[t.ID] != nil {
				return nil
			}
			for _, other := range g.by {
				if !slices.Contains(orders, other) {
					orders = append(orders, other)
				}
			}
		}
		list = append(list, o.entry)
	}
	slices.SortFunc(list, bySeq)
	return list
}

// placements returns where the versions in memory are that pass over ghosts, so that a start need not read the tombs.
func (d *document) placements() (list []archive.Placement) {
	for _, e := range slices.Backward(d.versions) {
		if d.signedParents[e.id] != nil && len(list) < maxPlacements {
			list = append(list, archive.Placement{ID: e.id, Depth: e.depth, Parents: ids(e.links)})
		}
	}
	return list
}

func (d *document) placementOf(id item.ID) *archive.Placement {
	if d.tombs != nil {
		if i := slices.IndexFunc(d.tombs.Placed, func(p archive.Placement) bool { return p.ID == id }); i >= 0 {
			return &d.tombs.Placed[i]
		}
	}
	return nil
}

// placed returns, during a start, where a version was if that still holds.
func (d *document) placed(id item.ID) *archive.Placement {
	if s := d.scope.s; s.n.opening {
		if p := d.placementOf(id); p != nil && len(s.entries(p.Parents)) == len(p.Parents) {
			return p
		}
	}
	return nil
}

// oldReports are the archived reports of an order, as of a state of their shelf.
type oldReports struct {
	list []*entry
	asOf int
}

// reports returns the Erased items that name the order.
func (o *order) reports() []*entry {
	sc := o.entry.scope
	if sc.past != nil && sc.past.reports != nil && o.old.asOf != sc.past.reports.changes {
		naming := slices.DeleteFunc(sc.past.reports.naming(o.entry.id), func(r archive.Record) bool { return !slices.Contains(r.Needs, o.entry.id) })
		o.old = oldReports{sc.load(naming, nil), sc.past.reports.changes}
	}
	if len(o.old.list) == 0 {
		return sc.erasures.reports[o.entry.id]
	}
	return slices.Concat(o.old.list, sc.erasures.reports[o.entry.id])
}

// onlyOfTombs reports whether all the orders that a report names are archived, once some others are.
func (x *erasures) onlyOfTombs(report *entry, chosen map[*entry]bool) bool {
	return !slices.ContainsFunc(x.reported[report], func(id item.ID) bool {
		e := report.scope.s.item(id)
		return e == nil || !e.archived && !chosen[e]
	})
}

// forgetReport lets go of one that now has a record.
func (x *erasures) forgetReport(report *entry) {
	for _, id := range x.reported[report] {
		if x.reports[id] = remove(x.reports[id], report); len(x.reports[id]) == 0 {
			delete(x.reports, id)
		}
	}
	delete(x.reported, report)
}

// tombScan goes through the tombs of some documents, each one's latest first. The zero value has finished.
type tombScan struct {
	docs []*document
	// below is how many of the first document's are left, at most.
	below int
}

func scanTombs(docs []*document) tombScan { return tombScan{docs, math.MaxInt} }

// next returns a page of orders. They have no targets, and are good only for asking who has reported them.
func (x *tombScan) next() (page []*order) {
	for work := 0; len(x.docs) > 0 && work < scanPage && len(page) < tombsPerPage; work++ {
		d := x.docs[0]
		if d.tombs == nil || min(x.below, d.tombs.Items) == 0 {
			*x = scanTombs(x.docs[1:])
			continue
		}
		a, top := &d.scope.s.n.archiver, min(x.below, d.tombs.Items)
		lines, err := a.file.History(d.tombs.Number, uint32(top-1), tombsPerPage)
		a.check(err)
		for _, e := range d.scope.load(a.file.Records(d.tombs.Scope, archive.Seqs(lines))) {
			page = append(page, &order{Order: item.Order{Extent: item.Thinned}, entry: e, doc: d, stage: destroyed})
		}
		x.below = max(0, top-tombsPerPage)
	}
	return page
}

// resumeTombs ends a start. A version that had to be placed through tombs may be in doubt. Where none had, and no order
// has come since they were placed, the document is as free of doubt as it was then.
func (sc *scope) resumeTombs() {
	if sc.past == nil || !sc.past.entombed {
		return
	}
	for _, d := range sc.documents {
		switch {
		case d.tombs == nil:
		case d.tombs.read || len(d.orders) > 0:
			d.judgeAll()
		default:
			d.doubts.known = true
		}
	}
	sc.reviewTombsSoon()
}

// reviewTombsSoon follows a cut or a start. Only a host or an admin reports a thinning.
func (sc *scope) reviewTombsSoon() {
	if s := sc.s; sc.past != nil && sc.past.entombed && (s.host || s.graph.DeviceLevel(s.n.self, sc.id) == authority.Admin) {
		sc.erasures.unreviewed = scanTombs(sc.documents)
		sc.erasures.retry.start(s, 0)
	}
}

// reviewTombs reports a page of those that have come to need this node's word, and returns whether it could.
func (sc *scope) reviewTombs() bool {
	x := &sc.erasures
	was := x.unreviewed
	var owed []item.ID
	for _, o := range x.unreviewed.next() {
		if o.owesReport() {
			owed = append(owed, o.entry.id)
		}
	}
	if sc.answer(item.Erased, nil, owed) != nil {
		x.unreviewed = was
		return false
	}
	return true
}

// copiesOf returns the salvaged copies of a blob, the first to have come first.
func (d *document) copiesOf(blob item.Origin) (list []blobAt) {
	for _, r := range d.salvageOf(blob.Item) {
		if i := slices.Index(carrierOf(&r).Origins(), blob); i >= 0 {
			list = append(list, blobAt{d.scope.load([]archive.Record{r}, nil)[0], i})
		}
	}
	list = append(list, d.salvaged[blob]...)
	slices.SortStableFunc(list, func(a, b blobAt) int { return bySeq(a.carrier, b.carrier) })
	return list
}

// salvageOf returns the records of the archived salvage that may have blobs of an item.
func (d *document) salvageOf(id item.ID) []archive.Record {
	return slices.DeleteFunc(d.past.naming(id), func(r archive.Record) bool { return r.Kind != item.Salvage })
}
