package history

import (
	"cmp"
	"iter"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
)

// An erased item leaves the index and the digest altogether. A ghost stays, so that
// the versions which name it can be placed: they are linked to its nearest ancestors that are here.

// ghost is what is known of an item that an erasure lists.
type ghost struct {
	parents []item.ID
	by      []*Order
	// held is the item, while it is in limbo.
	held *Entry
}

// remains is what erasures have left of a document.
type remains struct {
	// ghosts and Orders are those in memory. The method ghost finds the archived ones too.
	ghosts map[item.ID]*ghost
	Orders []*Order
	// Whole are the orders for all of it that are hidden or in force.
	Whole []*Order
	// signedParents are those of the versions whose links pass over a ghost, and needs has what items need besides.
	signedParents, needs map[item.ID][]item.ID
	// Salvaged finds the copies of erased items' blobs that are in memory, and speaksFor has the salvage that names versions.
	Salvaged  map[item.Origin][]BlobAt
	speaksFor map[*Entry]bool
	// Copies has, for an erased item, the salvage that has all its blobs.
	Copies map[item.ID][]*Entry
	doubts doubts
}

// BlobAt is one blob of a held item.
type BlobAt struct {
	Carrier *Entry
	Index   int
}

// IsErased is for filtering lists.
func IsErased(e *Entry) bool { return e.Erased }

// ByRef orders items as they are in the store.
func ByRef(a, b layout.Stored) int { return cmp.Compare(a.Ref, b.Ref) }

// Find returns one of the document's items that is on disk, in the index or in limbo.
func (d *Document) Find(id item.ID) *Entry {
	if e := d.inMemory(id); e != nil || d.Past == nil || d.ghosts[id] != nil {
		return e
	} else if e := d.Scope.Space.Item(id); e != nil && e.Doc == d {
		return e
	}
	return nil
}

// inMemory is find for an item that is not archived, as the target of an order is not once that has been gathered.
func (d *Document) inMemory(id item.ID) *Entry {
	if e := d.Scope.Space.Items[id]; e != nil && e.Doc == d {
		return e
	} else if g := d.ghosts[id]; g != nil {
		return g.held
	}
	return nil
}

// OrdersOn returns the orders, hidden or in force, that name an item or all around it.
func (d *Document) OrdersOn(id item.ID) []*Order {
	orders := slices.Concat(d.Scope.Erasures.whole, d.Whole)
	if g := d.ghost(id); g != nil {
		orders = append(orders, g.by...)
	}
	return slices.DeleteFunc(orders, func(o *Order) bool { return o.Stage == Linking })
}

// ErasedID reports whether an order that is hidden or in force names an item. The document may be nil.
func (d *Document) ErasedID(id item.ID) bool { return d == nil || len(d.OrdersOn(id)) > 0 }

// condemns reports whether an item by some author is to be destroyed.
func (d *Document) condemns(id item.ID, author identity.DeviceID) bool {
	return slices.ContainsFunc(d.OrdersOn(id), func(o *Order) bool { return o.reaches(author) })
}

// Condemns reports whether an item, which need not be held, has been erased.
func (sc *Scope) Condemns(it *item.Item) bool {
	if !it.Kind.OfDocument() || !sc.HasOrders() {
		return sc.Condemned() && sc.Erasures.isOfThinning(it)
	}
	return cmp.Or(sc.Space.Documents[it.Resource], &Document{Scope: sc}).condemns(it.ID, it.Author)
}

// addGhosts notes an order's targets. Any writer can have an order link, so one that destroys has the last word on their parents.
// Among those that only link, all the parents count, in whichever order they came.
func (d *Document) addGhosts(o *Order) {
	alone, corrected := []*Order{o}, false
	for _, t := range o.Targets {
		g := d.ghosts[t.ID]
		if g == nil {
			collect.Put(&d.ghosts, t.ID, &ghost{parents: t.Parents, by: alone})
			continue
		}
		if g.held == nil && !slices.Equal(g.parents, t.Parents) && len(collect.Remove(d.OrdersOn(t.ID), o)) == 0 {
			if o.Stage == Linking {
				t.Parents = codec.SortIDs(slices.Concat(g.parents, t.Parents))
			}
			g.parents, corrected = t.Parents, true
		}
		if !slices.Contains(g.by, o) {
			g.by = append(slices.Clip(g.by), o)
		}
	}
	if corrected {
		if d.relink(); d.Scope.Space.auth.Graph() != nil {
			d.Scope.recountSome([]*Document{d})
		}
	}
}

// IsGhost reports whether an item is passed over, being erased and not in the index.
func (d *Document) IsGhost(id item.ID) bool {
	if d == nil {
		return false
	}
	g := d.ghost(id)
	return g != nil && len(g.by) > 0 && d.Scope.Space.Items[id] == nil
}

// wasDestroyed reports whether an item is passed over on the word of an order that is in force.
func (d *Document) wasDestroyed(id item.ID) bool {
	return d.IsGhost(id) && slices.ContainsFunc(d.ghost(id).by, func(o *Order) bool { return o.Stage >= Enacted })
}

// parentsOf returns the parents that a version was signed with.
func (d *Document) parentsOf(e *Entry) []item.ID {
	if signed := d.signedParents[e.ID]; signed != nil {
		return signed
	}
	return IDs(e.Links)
}

// Lineage follows parents through ghosts. It returns the nearest ancestors that are not ghosts, in
// the order of the parents, and for each the length of the longest way to it.
func (d *Document) Lineage(parents []item.ID) (nearest []item.ID, steps map[item.ID]uint32, toRoot uint32) {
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
		if seen[id] = true; d.IsGhost(id) {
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
func (s *Space) withoutGhosts(it *item.Item) (parents, needs []item.ID) {
	sc, d := s.ByScope[it.Scope], s.Documents[it.Resource]
	switch {
	case it.Kind == item.Erasure || it.Kind == item.Verdict || it.Kind.Answers():
		return nil, nil
	case it.Kind == item.Salvage:
		return slices.DeleteFunc(slices.Clone(it.Parents), d.IsGhost), nil
	case it.Kind == item.Vouch && sc != nil && (sc.HasOrders() || sc.Fresh.Previewed): // It may name a version that is gone with no trace, or yet to come.
		return nil, IDs(s.Entries(it.Needs))
	case d == nil || !d.Haunted():
		return it.Parents, it.Needs
	}
	if p := d.placed(it.ID); p != nil {
		parents = p.Parents
	} else {
		parents, _, _ = d.Lineage(it.Parents)
	}
	// A part that is parked here, and that no order takes, is about to be placed. Its version would seem whole without it.
	return parents, slices.DeleteFunc(slices.Clone(it.Needs), func(id item.ID) bool { return d.IsGhost(id) && (!s.effects.IsParked(id) || d.ErasedID(id)) })
}

// link ties a version to its nearest ancestors in the index. Its depth counts the ghosts between.
func (d *Document) link(e *Entry, parents []item.ID) {
	s := d.Scope.Space
	if p := d.placed(e.ID); p != nil {
		collect.Put(&d.signedParents, e.ID, parents)
		e.Links, e.depth = s.Entries(p.Parents), p.Depth
		return
	}
	if !slices.ContainsFunc(parents, d.IsGhost) {
		e.Links = s.Entries(parents)
		delete(d.signedParents, e.ID)
		return
	}
	collect.Put(&d.signedParents, e.ID, parents)
	nearest, steps, toRoot := d.Lineage(parents)
	if e.Links, e.depth = nil, toRoot; d.tombs != nil && d.placementOf(e.ID) == nil { // A round spares the next start this walk.
		s.n.Archiver.News += len(steps) / ghostsPerItem
	}
	for _, parent := range s.Entries(nearest) {
		if parent.Doc == d && parent.Kind == item.Version && parent != e {
			e.Links, e.depth = append(e.Links, parent), max(e.depth, parent.depth+steps[parent.ID])
		}
	}
}

// noteNeeds remembers what an item needs: the part before it, or the version that it restores.
func (d *Document) noteNeeds(e *Entry, needs []item.ID) {
	if len(needs) > 0 {
		collect.Put(&d.needs, e.ID, needs)
	}
}

// sourcesOf returns the items whose blobs a version may use, as far as it names them.
func (d *Document) sourcesOf(e *Entry) []item.ID {
	return slices.Concat(d.signedParents[e.ID], IDs(e.Links), d.needs[e.ID])
}

// namedBy returns the items that a version was signed with, and any erased one among the parts that were written for it.
func (d *Document) namedBy(e *Entry) []item.ID {
	named := slices.Concat(d.parentsOf(e), d.needs[e.ID])
	for part := range d.partsOf(e) {
		if len(d.takersOf(part)) > 0 {
			named = append(named, part)
		}
	}
	return named
}

// partsOf yields the parts that were written for an item, the last first. It ends with any that is not here.
func (d *Document) partsOf(e *Entry) iter.Seq[item.ID] {
	return func(yield func(item.ID) bool) {
		for needs := d.needs[e.ID]; len(needs) > 0; needs = d.needs[needs[0]] {
			if part := d.Find(needs[0]); part != nil && part.Kind != item.Part || !yield(needs[0]) {
				return
			}
		}
	}
}

// addCarrier takes in a part or a salvage.
func (d *Document) addCarrier(e *Entry, it *item.Item) {
	if it.Kind == item.Part {
		d.noteNeeds(e, it.Needs)
		d.partCame(e)
		return
	}
	for i, origin := range it.Origins() {
		collect.Put(&d.Salvaged, origin, append(d.Salvaged[origin], BlobAt{e, i}))
	}
	if len(it.Needs) > 0 || it.Blind() {
		collect.Put(&d.speaksFor, e, true)
	}
	d.doubts.reconsider()
	if it.Blind() {
		collect.Put(&d.Copies, it.Copied(), append(d.Copies[it.Copied()], e))
		return
	}
	for _, id := range it.Needs {
		if d.doubts.whole[id] == 0 {
			collect.Put(&d.doubts.whole, id, e.Ref)
		}
	}
}

// forget drops the last of an item that is being destroyed or archived.
func (d *Document) forget(e *Entry) {
	delete(d.signedParents, e.ID)
	delete(d.needs, e.ID)
	if g := d.ghosts[e.ID]; g != nil && len(g.by) == 0 {
		delete(d.ghosts, e.ID)
	} else if g != nil {
		g.held = nil
	}
	if e.Links = nil; e.Kind != item.Salvage {
		return
	}
	delete(d.speaksFor, e)
	for origin, places := range d.Salvaged {
		if d.Salvaged[origin] = slices.DeleteFunc(places, func(p BlobAt) bool { return p.Carrier == e }); len(d.Salvaged[origin]) == 0 {
			delete(d.Salvaged, origin)
		}
	}
}

// remove moves the condemned items of some documents from the index to limbo.
func (sc *Scope) remove(docs []*Document) {
	sc.RemoveIf(docs, func(e *Entry) bool {
		return slices.ContainsFunc(e.Doc.OrdersOn(e.ID), func(o *Order) bool { return o.graceUntil.IsZero() && o.reaches(e.Signer.Device) })
	})
}

// RemoveIf moves the items of some documents that pass a test from the index to limbo.
func (sc *Scope) RemoveIf(docs []*Document, unwanted func(*Entry) bool) {
	s, wanted := sc.Space, make(map[*Document]bool, len(docs))
	for _, d := range docs {
		wanted[d] = true
	}
	sc.Entries = slices.DeleteFunc(sc.Entries, func(e *Entry) bool {
		d := e.Doc
		if !wanted[d] || !unwanted(e) {
			return false
		}
		if d.ghosts[e.ID] == nil {
			collect.Put(&d.ghosts, e.ID, &ghost{})
		}
		d.ghosts[e.ID].held, d.ghosts[e.ID].parents = e, d.parentsOf(e)
		e.leave()
		sc.Erasures.Limbo = append(sc.Erasures.Limbo, e)
		return true
	})
	s.effects.WithdrawCondemned(sc)
	for _, d := range docs {
		d.Versions, d.Blobs.Parts = slices.DeleteFunc(d.Versions, IsErased), slices.DeleteFunc(d.Blobs.Parts, IsErased)
		for _, e := range d.Versions {
			if slices.ContainsFunc(e.Links, IsErased) {
				d.link(e, d.parentsOf(e))
			}
		}
		d.doubts.reconsider()
	}
	sc.recountSome(docs)
	s.n.process.ItemsRemoved()
	s.effects.ReplanBlobs()
	s.effects.WakeChannels()
}

// leave takes an entry out of everything that finds or counts it, but for its scope's and its document's lists.
func (e *Entry) leave() {
	s := e.Scope.Space
	e.SetDamaged(false)
	e.Set().Digest.Remove(e.Rank, e.ID)
	delete(s.Items, e.ID)
	s.account(e, -1)
	e.Erased = true
	s.n.process.StateChanged(e)
}

// BringBack returns to the index the items in limbo that are no longer condemned.
func (sc *Scope) BringBack() {
	s := sc.Space
	var docs []*Document
	unshared := map[*Document]bool{}
	for _, e := range sc.Erasures.Limbo {
		so, seen := unshared[e.Doc]
		unshared[e.Doc] = (so || !seen) && len(e.Doc.Versions) == 0 && !e.Saved()
	}
	sc.Erasures.Limbo = slices.DeleteFunc(sc.Erasures.Limbo, func(e *Entry) bool {
		d := e.Doc
		// A lost scope is handed over, which must not spread a document that never left this device.
		if d.condemns(e.ID, e.Signer.Device) || !sc.Held && unshared[d] {
			return false
		}
		e.Erased, d.ghosts[e.ID].held, s.Items[e.ID] = false, nil, e
		e.Damaged = false // The next read finds that again, and counts it.
		e.Set().Digest.Add(e.Rank, e.ID)
		s.account(e, 1)
		if sc.Entries = append(sc.Entries, e); e.Kind == item.Version {
			d.Versions = append(d.Versions, e)
		} else {
			d.Blobs.Parts = append(d.Blobs.Parts, e)
		}
		if e.Own() {
			s.effects.BroughtBack(e)
		}
		docs = append(collect.Remove(docs, d), d)
		return true
	})
	slices.SortFunc(sc.Entries, BySeq)
	for _, d := range docs {
		slices.SortFunc(d.Versions, BySeq)
		slices.SortFunc(d.Blobs.Parts, BySeq)
		d.doubts.reconsider()
		d.relink()
	}
	sc.recountSome(docs)
	s.effects.Doubt(sc) // It is not current until it has what it turned away meanwhile.
	s.effects.ReplanBlobs()
}

// relink follows the return of a version that others had passed over.
func (d *Document) relink() {
	for _, e := range d.Versions {
		if d.signedParents[e.ID] != nil || slices.ContainsFunc(e.Links, IsErased) {
			d.link(e, d.parentsOf(e))
		}
	}
}

// recountSome works out the support of some documents afresh, and tells of those whose heads changed.
func (sc *Scope) recountSome(docs []*Document) {
	former := make(map[*Document][]*Entry, len(docs))
	for _, d := range docs {
		former[d] = d.Heads
	}
	sc.supportAfresh(former)
	for again := false; sc.RecallUnsupported(docs, again); again = true {
		sc.supportAfresh(former)
	}
	for _, d := range docs {
		if !slices.Equal(d.Heads, former[d]) && len(d.Versions) > 0 {
			d.AnnounceChange()
		}
	}
}

func (sc *Scope) supportAfresh(docs map[*Document][]*Entry) {
	for d := range docs {
		d.dropSupport()
	}
	for _, e := range sc.Entries {
		if e.Kind == item.Vouch {
			e.Links = slices.DeleteFunc(e.Links, func(version *Entry) bool {
				if version.Erased && version.Doc.Find(version.ID) != nil {
					collect.Put(&sc.Erasures.Vouchers, version.ID, append(sc.Erasures.Vouchers[version.ID], e))
				}
				return version.Erased
			})
		} else if _, wanted := docs[e.Doc]; !wanted {
			continue
		}
		e.claimVouches()
		e.GiveSupport()
	}
	sc.holdOver()
}

// awaitVouched remembers which of a vouch's versions are not here.
func (e *Entry) awaitVouched(named []item.ID) {
	x := &e.Scope.Erasures
	for _, id := range named {
		if e.Scope.Space.Item(id) == nil {
			collect.Put(&x.Vouchers, id, append(x.Vouchers[id], e))
		}
	}
}

// claimVouches gives a version the support of the vouches that came before it.
func (e *Entry) claimVouches() {
	x := &e.Scope.Erasures
	if e.Kind != item.Version || x.Vouchers[e.ID] == nil {
		return
	}
	for _, vouch := range x.Vouchers[e.ID] {
		if vouch.Links = append(vouch.Links, e); e.Scope.Space.auth.Graph() != nil {
			vouch.GiveSupport()
		}
	}
	delete(x.Vouchers, e.ID)
}
