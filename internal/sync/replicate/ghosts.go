package replicate

import (
	"cmp"
	"iter"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// An erased item leaves the index and the digest altogether. A ghost stays, so that
// the versions which name it can be placed: they are linked to its nearest ancestors that are here.

// ghost is what is known of an item that an erasure lists.
type ghost struct {
	parents []item.ID
	by      []*order
	// held is the item, while it is in limbo.
	held *entry
}

// remains is what erasures have left of a document.
type remains struct {
	// ghosts and orders are those in memory. The method ghost finds the archived ones too.
	ghosts map[item.ID]*ghost
	orders []*order
	// whole are the orders for all of it that are hidden or in force.
	whole []*order
	// signedParents are those of the versions whose links pass over a ghost, and needs has what items need besides.
	signedParents, needs map[item.ID][]item.ID
	// salvaged finds the copies of erased items' blobs that are in memory, and speaksFor has the salvage that names versions.
	salvaged  map[item.Origin][]blobAt
	speaksFor map[*entry]bool
	// copies has, for an erased item, the salvage that has all its blobs.
	copies map[item.ID][]*entry
	doubts doubts
}

// blobAt is one blob of a held item.
type blobAt struct {
	carrier *entry
	index   int
}

func isErased(e *entry) bool { return e.erased }

func byRef(a, b stored) int { return cmp.Compare(a.ref, b.ref) }

// find returns one of the document's items that is on disk, in the index or in limbo.
func (d *document) find(id item.ID) *entry {
	if e := d.inMemory(id); e != nil || d.past == nil || d.ghosts[id] != nil {
		return e
	} else if e := d.scope.s.item(id); e != nil && e.doc == d {
		return e
	}
	return nil
}

// inMemory is find for an item that is not archived, as the target of an order is not once that has been gathered.
func (d *document) inMemory(id item.ID) *entry {
	if e := d.scope.s.items[id]; e != nil && e.doc == d {
		return e
	} else if g := d.ghosts[id]; g != nil {
		return g.held
	}
	return nil
}

// ordersOn returns the orders, hidden or in force, that name an item or all around it.
func (d *document) ordersOn(id item.ID) []*order {
	orders := slices.Concat(d.scope.erasures.whole, d.whole)
	if g := d.ghost(id); g != nil {
		orders = append(orders, g.by...)
	}
	return slices.DeleteFunc(orders, func(o *order) bool { return o.stage == linking })
}

func (d *document) erasedID(id item.ID) bool { return d == nil || len(d.ordersOn(id)) > 0 }

// condemns reports whether an item by some author is to be destroyed.
func (d *document) condemns(id item.ID, author identity.DeviceID) bool {
	return slices.ContainsFunc(d.ordersOn(id), func(o *order) bool { return o.reaches(author) })
}

// condemns reports whether an item, which need not be held, has been erased.
func (sc *scope) condemns(it *item.Item) bool {
	if !it.Kind.OfDocument() || !sc.hasOrders() {
		return sc.condemned() && sc.erasures.isOfThinning(it)
	}
	return cmp.Or(sc.s.documents[it.Resource], &document{scope: sc}).condemns(it.ID, it.Author)
}

// addGhosts notes an order's targets. Any writer can have an order link, so one that destroys has the last word on their parents.
// Among those that only link, all the parents count, in whichever order they came.
func (d *document) addGhosts(o *order) {
	alone, corrected := []*order{o}, false
	for _, t := range o.Targets {
		g := d.ghosts[t.ID]
		if g == nil {
			put(&d.ghosts, t.ID, &ghost{parents: t.Parents, by: alone})
			continue
		}
		if g.held == nil && !slices.Equal(g.parents, t.Parents) && len(remove(d.ordersOn(t.ID), o)) == 0 {
			if o.stage == linking {
				t.Parents = codec.SortIDs(slices.Concat(g.parents, t.Parents))
			}
			g.parents, corrected = t.Parents, true
		}
		if !slices.Contains(g.by, o) {
			g.by = append(slices.Clip(g.by), o)
		}
	}
	if corrected {
		if d.relink(); d.scope.s.graph != nil {
			d.scope.recountSome([]*document{d})
		}
	}
}

// isGhost reports whether an item is passed over, being erased and not in the index.
func (d *document) isGhost(id item.ID) bool {
	if d == nil {
		return false
	}
	g := d.ghost(id)
	return g != nil && len(g.by) > 0 && d.scope.s.items[id] == nil
}

// wasDestroyed reports whether an item is passed over on the word of an order that is in force.
func (d *document) wasDestroyed(id item.ID) bool {
	return d.isGhost(id) && slices.ContainsFunc(d.ghost(id).by, func(o *order) bool { return o.stage >= enacted })
}

// parentsOf returns the parents that a version was signed with.
func (d *document) parentsOf(e *entry) []item.ID {
	if signed := d.signedParents[e.id]; signed != nil {
		return signed
	}
	return ids(e.links)
}

// lineage follows parents through ghosts. It returns the nearest ancestors that are not ghosts, in
// the order of the parents, and for each the length of the longest way to it.
func (d *document) lineage(parents []item.ID) (nearest []item.ID, steps map[item.ID]uint32, toRoot uint32) {
	type visit struct {
		item.Target
		next int
	}
	var finished []item.Target
	seen := map[item.ID]bool{}
	for stack := []visit{{Target: item.Target{Parents: parents}}}; len(stack) > 0; {
		top := &stack[len(stack)-1]
		if top.next == len(top.Parents) {
			finished, stack = append(finished, top.Target), stack[:len(stack)-1]
			continue
		}
		id := top.Parents[top.next]
		if top.next++; seen[id] {
			continue
		}
		if seen[id] = true; d.isGhost(id) {
			stack = append(stack, visit{Target: item.Target{ID: id, Parents: d.ghost(id).parents}})
		} else {
			nearest = append(nearest, id)
		}
	}
	steps = make(map[item.ID]uint32, len(seen))
	slices.Reverse(finished)
	for _, passed := range finished {
		toRoot = max(toRoot, steps[passed.ID])
		for _, parent := range passed.Parents {
			steps[parent] = max(steps[parent], steps[passed.ID]+1)
		}
	}
	return nearest, steps, toRoot
}

// withoutGhosts returns what an item needs of the parents and other items that it names.
func (s *space) withoutGhosts(it *item.Item) (parents, needs []item.ID) {
	sc, d := s.byScope[it.Scope], s.documents[it.Resource]
	switch {
	case it.Kind == item.Erasure || it.Kind == item.Verdict || it.Kind.Answers():
		return nil, nil
	case it.Kind == item.Salvage:
		return slices.DeleteFunc(slices.Clone(it.Parents), d.isGhost), nil
	case it.Kind == item.Vouch && sc != nil && (sc.hasOrders() || sc.fresh.Previewed): // It may name a version that is gone with no trace, or yet to come.
		return nil, ids(s.entries(it.Needs))
	case d == nil || !d.haunted():
		return it.Parents, it.Needs
	}
	if p := d.placed(it.ID); p != nil {
		parents = p.Parents
	} else {
		parents, _, _ = d.lineage(it.Parents)
	}
	// A part that is parked here, and that no order takes, is about to be placed. Its version would seem whole without it.
	return parents, slices.DeleteFunc(slices.Clone(it.Needs), func(id item.ID) bool { return d.isGhost(id) && (s.parked.byID[id] == nil || d.erasedID(id)) })
}

// link ties a version to its nearest ancestors in the index. Its depth counts the ghosts between.
func (d *document) link(e *entry, parents []item.ID) {
	s := d.scope.s
	if p := d.placed(e.id); p != nil {
		put(&d.signedParents, e.id, parents)
		e.links, e.depth = s.entries(p.Parents), p.Depth
		return
	}
	if !slices.ContainsFunc(parents, d.isGhost) {
		e.links = s.entries(parents)
		delete(d.signedParents, e.id)
		return
	}
	put(&d.signedParents, e.id, parents)
	nearest, steps, toRoot := d.lineage(parents)
	if e.links, e.depth = nil, toRoot; d.tombs != nil && d.placementOf(e.id) == nil { // A round spares the next start this walk.
		s.n.archiver.news += len(steps) / ghostsPerItem
	}
	for _, parent := range s.entries(nearest) {
		if parent.doc == d && parent.kind == item.Version && parent != e {
			e.links, e.depth = append(e.links, parent), max(e.depth, parent.depth+steps[parent.id])
		}
	}
}

// noteNeeds remembers what an item needs: the part before it, or the version that it restores.
func (d *document) noteNeeds(e *entry, needs []item.ID) {
	if len(needs) > 0 {
		put(&d.needs, e.id, needs)
	}
}

// sourcesOf returns the items whose blobs a version may use, as far as it names them.
func (d *document) sourcesOf(e *entry) []item.ID {
	return slices.Concat(d.signedParents[e.id], ids(e.links), d.needs[e.id])
}

// namedBy returns the items that a version was signed with, and any erased one among the parts that were written for it.
func (d *document) namedBy(e *entry) []item.ID {
	named := slices.Concat(d.parentsOf(e), d.needs[e.id])
	for part := range d.partsOf(e) {
		if len(d.takersOf(part)) > 0 {
			named = append(named, part)
		}
	}
	return named
}

// partsOf yields the parts that were written for an item, the last first. It ends with any that is not here.
func (d *document) partsOf(e *entry) iter.Seq[item.ID] {
	return func(yield func(item.ID) bool) {
		for needs := d.needs[e.id]; len(needs) > 0; needs = d.needs[needs[0]] {
			if part := d.find(needs[0]); part != nil && part.kind != item.Part || !yield(needs[0]) {
				return
			}
		}
	}
}

// addCarrier takes in a part or a salvage.
func (d *document) addCarrier(e *entry, it *item.Item) {
	if it.Kind == item.Part {
		d.noteNeeds(e, it.Needs)
		d.partCame(e)
		return
	}
	for i, origin := range it.Origins() {
		put(&d.salvaged, origin, append(d.salvaged[origin], blobAt{e, i}))
	}
	if len(it.Needs) > 0 || it.Blind() {
		put(&d.speaksFor, e, true)
	}
	d.doubts.reconsider()
	if it.Blind() {
		put(&d.copies, it.Copied(), append(d.copies[it.Copied()], e))
		return
	}
	for _, id := range it.Needs {
		if d.doubts.whole[id] == 0 {
			put(&d.doubts.whole, id, e.ref)
		}
	}
}

// forget drops the last of an item that is being destroyed or archived.
func (d *document) forget(e *entry) {
	delete(d.signedParents, e.id)
	delete(d.needs, e.id)
	if g := d.ghosts[e.id]; g != nil && len(g.by) == 0 {
		delete(d.ghosts, e.id)
	} else if g != nil {
		g.held = nil
	}
	if e.links = nil; e.kind != item.Salvage {
		return
	}
	delete(d.speaksFor, e)
	for origin, places := range d.salvaged {
		if d.salvaged[origin] = slices.DeleteFunc(places, func(p blobAt) bool { return p.carrier == e }); len(d.salvaged[origin]) == 0 {
			delete(d.salvaged, origin)
		}
	}
}

// remove moves the condemned items of some documents from the index to limbo.
func (sc *scope) remove(docs []*document) {
	sc.removeIf(docs, func(e *entry) bool {
		return slices.ContainsFunc(e.doc.ordersOn(e.id), func(o *order) bool { return o.graceUntil.IsZero() && o.reaches(e.signer.device) })
	})
}

func (sc *scope) removeIf(docs []*document, unwanted func(*entry) bool) {
	s, wanted := sc.s, make(map[*document]bool, len(docs))
	for _, d := range docs {
		wanted[d] = true
	}
	sc.entries = slices.DeleteFunc(sc.entries, func(e *entry) bool {
		d := e.doc
		if !wanted[d] || !unwanted(e) {
			return false
		}
		if d.ghosts[e.id] == nil {
			put(&d.ghosts, e.id, &ghost{})
		}
		d.ghosts[e.id].held, d.ghosts[e.id].parents = e, d.parentsOf(e)
		e.leave()
		sc.erasures.limbo = append(sc.erasures.limbo, e)
		return true
	})
	s.delivery().withdrawCondemned(sc)
	for _, d := range docs {
		d.versions, d.blobs.parts = slices.DeleteFunc(d.versions, isErased), slices.DeleteFunc(d.blobs.parts, isErased)
		for _, e := range d.versions {
			if slices.ContainsFunc(e.links, isErased) {
				d.link(e, d.parentsOf(e))
			}
		}
		d.doubts.reconsider()
	}
	sc.recountSome(docs)
	s.n.fetches.changed.fire()
	s.blobs.replan()
	s.wakeChannels()
}

// leave takes an entry out of everything that finds or counts it, but for its scope's and its document's lists.
func (e *entry) leave() {
	s := e.scope.s
	e.setDamaged(false)
	e.set().digest.Remove(e.rank, e.id)
	delete(s.items, e.id)
	s.account(e, -1)
	e.erased = true
	s.n.Writes.awaited[e].fire()
}

// bringBack returns to the index the items in limbo that are no longer condemned.
func (sc *scope) bringBack() {
	s := sc.s
	var docs []*document
	unshared := map[*document]bool{}
	for _, e := range sc.erasures.limbo {
		so, seen := unshared[e.doc]
		unshared[e.doc] = (so || !seen) && len(e.doc.versions) == 0 && !e.saved()
	}
	sc.erasures.limbo = slices.DeleteFunc(sc.erasures.limbo, func(e *entry) bool {
		d := e.doc
		// A lost scope is handed over, which must not spread a document that never left this device.
		if d.condemns(e.id, e.signer.device) || !sc.held && unshared[d] {
			return false
		}
		e.erased, d.ghosts[e.id].held, s.items[e.id] = false, nil, e
		e.damaged = false // The next read finds that again, and counts it.
		e.set().digest.Add(e.rank, e.id)
		s.account(e, 1)
		if sc.entries = append(sc.entries, e); e.kind == item.Version {
			d.versions = append(d.versions, e)
		} else {
			d.blobs.parts = append(d.blobs.parts, e)
		}
		if e.own() {
			s.outbox.list = remove(s.outbox.list, e)
			s.outbox.track(e)
		}
		docs = append(remove(docs, d), d)
		return true
	})
	slices.SortFunc(sc.entries, bySeq)
	for _, d := range docs {
		slices.SortFunc(d.versions, bySeq)
		slices.SortFunc(d.blobs.parts, bySeq)
		d.doubts.reconsider()
		d.relink()
	}
	sc.recountSome(docs)
	s.delivery().doubt(sc) // It is not current until it has what it turned away meanwhile.
	s.blobs.replan()
}

// relink follows the return of a version that others had passed over.
func (d *document) relink() {
	for _, e := range d.versions {
		if d.signedParents[e.id] != nil || slices.ContainsFunc(e.links, isErased) {
			d.link(e, d.parentsOf(e))
		}
	}
}

// recountSome works out the support of some documents afresh, and tells of those whose heads changed.
func (sc *scope) recountSome(docs []*document) {
	former := make(map[*document][]*entry, len(docs))
	for _, d := range docs {
		former[d] = d.heads
	}
	sc.supportAfresh(former)
	for again := false; sc.recallUnsupported(docs, again); again = true {
		sc.supportAfresh(former)
	}
	for _, d := range docs {
		if !slices.Equal(d.heads, former[d]) && len(d.versions) > 0 {
			d.announceChange()
		}
	}
}

func (sc *scope) supportAfresh(docs map[*document][]*entry) {
	for d := range docs {
		d.dropSupport()
	}
	for _, e := range sc.entries {
		if e.kind == item.Vouch {
			e.links = slices.DeleteFunc(e.links, func(version *entry) bool {
				if version.erased && version.doc.find(version.id) != nil {
					put(&sc.erasures.vouchers, version.id, append(sc.erasures.vouchers[version.id], e))
				}
				return version.erased
			})
		} else if _, wanted := docs[e.doc]; !wanted {
			continue
		}
		e.claimVouches()
		e.giveSupport()
	}
	sc.holdOver()
}

// awaitVouched remembers which of a vouch's versions are not here.
func (e *entry) awaitVouched(named []item.ID) {
	x := &e.scope.erasures
	for _, id := range named {
		if e.scope.s.item(id) == nil {
			put(&x.vouchers, id, append(x.vouchers[id], e))
		}
	}
}

// claimVouches gives a version the support of the vouches that came before it.
func (e *entry) claimVouches() {
	x := &e.scope.erasures
	if e.kind != item.Version || x.vouchers[e.id] == nil {
		return
	}
	for _, vouch := range x.vouchers[e.id] {
		if vouch.links = append(vouch.links, e); e.scope.s.graph != nil {
			vouch.giveSupport()
		}
	}
	delete(x.vouchers, e.id)
}
