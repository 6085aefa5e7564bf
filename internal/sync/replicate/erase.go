package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Errors about erasing.
var (
	ErrErased   = errors.New("it has been erased")
	ErrNotAlone = errors.New("someone else has written to the document, so only an admin can erase this")
)

// Eraser answers the questions that erasing raises. An erasure itself is an item, and is published like any other.
type Eraser struct {
	node *Node
	// leaders are the orders that lead others, in all spaces.
	leaders map[ledOrder]*order
}

// Outline returns an order for some of a document's items. It spares the versions that build on
// them now and those in doubt, so the caller looks at what those need afterwards.
func (er *Eraser) Outline(space authority.SpaceID, resource item.ResourceID, targets []item.ID) (item.Order, error) {
	n := er.node
	n.lock()
	defer n.unlock()
	n.recallFor(space, resource, targets)
	d := n.anyDocument(space, resource)
	if d == nil {
		return item.Order{}, fmt.Errorf("document %w", ErrNotFound)
	}
	d.extentOf(targets...).recallSome([]*document{d}, math.MaxInt)
	s, listed := d.scope.s, make(map[item.ID]bool, len(targets))
	order := item.Order{Extent: item.Listed}
	for _, e := range slices.SortedFunc(slices.Values(s.entries(targets)), bySeq) {
		if e.doc == d {
			listed[e.id], order.Targets = true, append(order.Targets, item.Target{ID: e.id, Parents: d.parentsOf(e)})
		}
	}
	for _, e := range d.versions {
		if !listed[e.id] && (e.inDoubt() || slices.ContainsFunc(slices.AppendSeq(d.sourcesOf(e), d.partsOf(e)), func(id item.ID) bool { return listed[id] })) {
			order.Spared = append(order.Spared, e.id)
		}
	}
	return order, nil
}

// MayErase reports why this device's order would not come into force, if that is known.
func (er *Eraser) MayErase(stamp item.Stamp, asked item.Order) error {
	n := er.node
	n.lock()
	defer n.unlock()
	sc := n.openScope(stamp.Space, stamp.Scope)
	if sc == nil {
		return ErrForbidden
	}
	o := order{Order: asked, heads: stamp.Heads, entry: &entry{scope: sc, signer: &signer{device: n.self, grants: stamp.Grants}},
		doc: sc.s.documents[item.AnchorOf(stamp.Space, stamp.Scope).Resource(asked.Nonce)]}
	switch {
	case !o.signerLive() || o.doc == nil && len(asked.Targets) > 0:
		return ErrForbidden
	case len(asked.Targets) == 0:
		if o.doc != nil {
			n.recallInPages(allContent, o.documents())
		}
		return nil
	}
	d := []*document{o.doc}
	if o.doc.extentOf(targetIDs(asked.Targets)...).recallSome(d, math.MaxInt); !o.byAdmin() && !o.harmless() {
		return ErrNotAlone
	}
	return nil
}

// Carriers lists the parts and the salvage of a document, in the order that they came.
func (er *Eraser) Carriers(space authority.SpaceID, resource item.ResourceID) []item.ID {
	n := er.node
	n.lock()
	defer n.unlock()
	for {
		d := n.anyDocument(space, resource)
		if d == nil {
			return nil
		}
		sh, list := d.past, slices.Clone(d.blobs.parts)
		if sh == nil || sh.Items == sh.Versions {
			return ids(list)
		}
		summary, cuts := sh.Shelf, sh.cuts
		n.unlock()
		old, err := n.archiver.file.Carriers(&summary)
		n.lock()
		if n.archiver.check(err); err != nil || d.past == sh && sh.cuts == cuts { // Otherwise its records may have gone meanwhile.
			for _, tip := range old {
				list = append(list, &entry{id: tip.ID, seq: tip.Seq})
			}
			return ids(slices.SortedFunc(slices.Values(list), bySeq))
		}
	}
}

// LooseParts are the parts of one document by one device that no version here was written with, and its salvage once the document is erased.
type LooseParts struct {
	Resource item.ResourceID
	Author   identity.DeviceID
	// IDs are in the order that they came.
	IDs []item.ID
}

// LooseParts returns those of a scope. They are of a write that is under way, was abandoned, or has been erased.
func (er *Eraser) LooseParts(space authority.SpaceID, scope authority.ScopeID) (list []LooseParts) {
	n := er.node
	n.lock()
	defer n.unlock()
	sc := n.openScope(space, scope)
	if sc == nil {
		return nil
	}
	for _, d := range sc.documents {
		if len(d.blobs.parts) == 0 {
			continue
		}
		finished, first := map[item.ID]bool{}, len(list)
		for _, e := range d.versions {
			for part := range d.partsOf(e) {
				finished[part] = true
			}
		}
		gone := len(d.versions) == 0 && d.erasedOneByOne() && !slices.ContainsFunc(d.orders, func(o *order) bool { return o.stage == hidden })
		for _, e := range d.blobs.parts {
			if e.kind != item.Part && !gone || finished[e.id] {
				continue
			}
			i := slices.IndexFunc(list[first:], func(l LooseParts) bool { return l.Author == e.signer.device })
			if i < 0 {
				i, list = len(list)-first, append(list, LooseParts{Resource: d.id, Author: e.signer.device})
			}
			list[first+i].IDs = append(list[first+i].IDs, e.id)
		}
	}
	return list
}

// Unclaimed is a document of which a writer has erased versions. Their blobs may lie in items that only an admin can erase.
type Unclaimed struct {
	Resource item.ResourceID
	// Erasure is the latest such order, and Kept are the parts that any order has left in place.
	Erasure item.ID
	Kept    []item.ID
}

// Unclaimed returns those of a scope in which no erasure is under way.
func (er *Eraser) Unclaimed(space authority.SpaceID, scope authority.ScopeID) (list []Unclaimed) {
	n := er.node
	n.lock()
	defer n.unlock()
	sc := n.openScope(space, scope)
	if sc == nil {
		return nil
	}
	for _, d := range sc.documents {
		u, busy := Unclaimed{Resource: d.id}, false
		for _, o := range d.orders {
			if o.Extent == item.Listed && o.stage == destroyed && !o.byAdmin() {
				u.Erasure = o.entry.id
			}
			u.Kept, busy = append(u.Kept, o.Kept...), busy || o.stage >= hidden && o.stage < destroyed
		}
		if u.Erasure != (item.ID{}) && !busy && len(d.doubted()) == 0 {
			list = append(list, u)
		}
	}
	return list
}

// anyDocument is openDocument for one that may have no version.
func (n *Node) anyDocument(space authority.SpaceID, resource item.ResourceID) *document {
	if s := n.spaces[space]; s != nil && s.documents[resource] != nil && s.documents[resource].scope.open() {
		return s.documents[resource]
	}
	return nil
}

// Peril is what an erasure that has yet to be carried out here means for the rest of a document.
type Peril struct {
	// Doomed are the items that will go, and Versions those that may use their blobs and are not in doubt.
	Doomed   map[item.ID]bool
	Versions []item.ID
	// Doubted are the versions that may lack blobs, until a salvage says that they are whole.
	Doubted []item.ID
}

// Peril returns that for one document.
func (er *Eraser) Peril(space authority.SpaceID, resource item.ResourceID) (p Peril) {
	n := er.node
	n.lock()
	defer n.unlock()
	d := n.openDocument(space, resource)
	if d == nil {
		return p
	}
	first := afterAll
	for id := range d.ghosts {
		if e := d.inMemory(id); e != nil && slices.ContainsFunc(d.ordersOn(id), func(o *order) bool { return o.told && o.reaches(e.signer.device) }) {
			put(&p.Doomed, id, true)
			first = first.or(e)
		}
	}
	for _, e := range d.versions {
		if !p.Doomed[e.id] && first.precedes(e) && !e.inDoubt() {
			p.Versions = append(p.Versions, e.id)
		}
	}
	if !d.keepsErased() { // Those may yet be dropped, and their salvage would keep erased bytes for nothing.
		p.Doubted = ids(d.doubted())
	}
	return p
}

// levelFor returns the level that an item's author needs.
func (s *space) levelFor(it *item.Item) authority.Level {
	if it.Kind == item.Salvage && !s.graph.IsHost(it.Author) && !slices.Contains(s.graph.FormerHosts(), it.Author) {
		return authority.Write
	}
	return it.Level()
}

// Salvagers returns the authors of the copies of a blob that are not being erased.
func (er *Eraser) Salvagers(space authority.SpaceID, resource item.ResourceID, blob item.Origin) (authors []identity.DeviceID) {
	n := er.node
	n.lock()
	defer n.unlock()
	if d := n.openDocument(space, resource); d != nil {
		for _, p := range d.copiesOf(blob) {
			if !d.condemns(p.carrier.id, p.carrier.signer.device) {
				authors = append(authors, p.carrier.signer.device)
			}
		}
	}
	return authors
}

// FindBlob fails unless a held item accounts for a blob. It reads and fetches nothing.
func (er *Eraser) FindBlob(space authority.SpaceID, resource item.ResourceID, blob item.Origin) error {
	_, _, _, err := er.node.Reader.locateBlob(space, resource, blob.Item, int(blob.Index))
	return err
}

// WasErased reports whether nothing of a resource is left because of an erasure, or with the zero resource of a scope.
func (er *Eraser) WasErased(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID) bool {
	n := er.node
	n.lock()
	defer n.unlock()
	sc := n.openScope(space, scope)
	if sc == nil {
		return false
	}
	d := sc.s.documents[resource]
	return len(sc.erasures.whole) > 0 || d != nil && d.scope == sc && len(d.versions) == 0 && (len(d.whole) > 0 || d.erasedOneByOne())
}

// ErasedWhole reports whether the erasure of a resource also covers versions that have yet to arrive.
func (er *Eraser) ErasedWhole(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID) bool {
	n := er.node
	n.lock()
	defer n.unlock()
	sc := n.openScope(space, scope)
	if sc == nil {
		return false
	}
	d := sc.s.documents[resource]
	return len(sc.erasures.whole) > 0 || d != nil && d.scope == sc && len(d.whole) > 0
}

// erasedOneByOne reports whether versions were erased, and the orders name none before or after those that is left. An order can come ahead of such a one.
func (d *document) erasedOneByOne() (erased bool) {
	left := func(id item.ID) bool { return d.ghost(id) == nil && d.find(id) == nil }
	for _, o := range d.orders {
		if o.Extent != item.Listed || o.stage < hidden {
			continue
		}
		if slices.ContainsFunc(o.Spared, left) || slices.ContainsFunc(o.Targets, func(t item.Target) bool { return slices.ContainsFunc(t.Parents, left) }) {
			return false
		}
		erased = true
	}
	return erased
}

// Fate is what erasures have done to a version.
type Fate uint8

// The fates.
const (
	// Untouched is also that of a version which is unknown.
	Untouched Fate = iota
	Thinned
	Erased
)

// Fate returns a version's, and if it is gone its nearest ancestor that is here, or zero.
func (er *Eraser) Fate(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID, version item.ID) (fate Fate, ancestor item.ID) {
	n := er.node
	n.lock()
	defer n.unlock()
	sc := n.openScope(space, scope)
	if sc == nil || !sc.hasOrders() || sc.s.item(version) != nil {
		return Untouched, ancestor
	}
	d := cmp.Or(sc.s.documents[resource], &document{scope: sc})
	for _, o := range d.ordersOn(version) {
		if fate = max(fate, Thinned); o.Extent != item.Thinned {
			fate = Erased
		}
	}
	nearest, _, _ := d.lineage([]item.ID{version})
	if held := sc.s.entries(nearest); len(held) > 0 {
		ancestor = held[0].id
	}
	return fate, ancestor
}

// buildsOnErased reports whether a new version of this device's takes its content from an erased one.
func (sc *scope) buildsOnErased(it *item.Item) bool {
	d := sc.s.documents[it.Resource]
	return it.Kind == item.Version && d != nil && slices.ContainsFunc(slices.Concat(it.Parents[:min(1, len(it.Parents))], it.Needs), d.isGhost)
}

// noteForErasures follows the arrival of a new item.
func (sc *scope) noteForErasures(e *entry) {
	if !sc.hasOrders() {
		return
	}
	if d := e.doc; e.kind == item.Version {
		if d.ghosts[e.id] != nil {
			sc.recountSome([]*document{d})
		}
		if e.inDoubt() {
			d.announce(SalvageWanted, nil)
		}
	}
	if e.mends() {
		sc.s.n.disk.lastRepair = e.ref
	}
	if e.mends() && !e.own() && len(e.doc.doubted()) > 0 { // It may make a version whole.
		clear(e.doc.doubts.short)
		e.doc.announce(SalvageWanted, nil)
	} else if e.mends() && e.kind == item.Part {
		e.doc.announceChange()
	}
	if e.kind != item.Part && len(sc.erasures.open) > 0 && (e.kind != item.Version || !e.own() && !sc.s.host) {
		sc.advanceErasures()
	}
}

// withBody reads, at the start, those items of which the index needs more than their meta.
func (n *Node) withBody(st stored) (_ stored, intact bool, _ error) {
	if st.item.Kind != item.Erasure && st.item.Kind != item.Salvage && st.item.Kind != item.Verdict && st.item.Kind != item.Consent && !st.mayBeRemark() {
		return st, true, nil
	}
	raw, err := n.cfg.Store.ReadAt(st.ref, 0, int(st.rawSize))
	if err != nil && !errors.Is(err, store.ErrCorrupt) {
		return st, false, err
	}
	if it, err := item.Parse(raw); err == nil && it.ID == st.item.ID {
		st.item = it
		return st, true, nil
	}
	n.disk.discard(st.ref)
	return st, false, nil
}

// mayBeRemark goes by the meta, which lacks the nonce.
func (st stored) mayBeRemark() bool {
	it := st.item
	return it.Kind == item.Version && st.size == st.rawSize && len(it.Parents)+len(it.Needs) == 0 && it.Epoch != item.ID{}
}

// restoreStage reads the mark of an erasure that is in force, or only links.
func (s *space) restoreStage(tag metaTag, ref store.Ref, scope authority.ScopeID, id item.ID) {
	sc := s.scope(scope)
	if tag == tagLinking && sc.past != nil {
		for _, r := range s.n.archiver.search(id) {
			if sh := s.n.archiver.shelves[r.Shelf]; sh.has(&r) && r.ID == id && r.Kind == item.Erasure && r.Mark < ref { // It has lapsed.
				sh.doc.thaw()
			}
		}
	}
	o := sc.erasures.orders[id]
	if o != nil && tag == tagLinking && o.Extent == item.Thinned {
		o.decidedBy = s.n.now // Nobody signs a refusal of a thinning, so only the mark says that its author has withdrawn it.
	}
	switch {
	case o == nil || ref < o.enactedAt:
	case tag == tagEnacted:
		o.enactedAt = ref
		o.take(enacted)
		s.n.archiver.news += len(o.Targets) / ghostsPerItem
	case o.stage == proposed && len(o.Targets) > 0:
		o.take(linking)
	default:
		o.disarm()
	}
}

// Progress is how far an erasure has got.
type Progress struct {
	Erasure item.ID
	Scope   authority.ScopeID
	// Resource is zero for a whole scope.
	Resource item.ResourceID
	// Confirmed is set once a majority of the hosts have carried it out, and this node. Where there
	// are none, every other device in reach has, and one at least.
	Confirmed bool
	// Refused is set if every host has refused it, which is final.
	Refused bool
	// Disputed is set if this device has given it up, or a host has refused it, and another host may still carry it out.
	Disputed bool
	// Done and Waiting are the other devices that hold the scope, by whether they have said that it is gone.
	Done, Waiting []identity.DeviceID
	// KeptFor are versions that build on what was erased and cannot be read. Every peer keeps some of its bytes for them.
	KeptFor []item.ID
	// HostsOnly is set if the space is too large for devices to report.
	HostsOnly bool
	Hosts     int
}

func (o *order) progress() Progress {
	sc := o.entry.scope
	s := sc.s
	p := Progress{Erasure: o.entry.id, Scope: sc.id, Refused: o.refused(), HostsOnly: !s.reportsErasures(), Hosts: len(s.graph.Hosts())}
	p.KeptFor, p.Disputed = o.keptFor(), !p.Refused && o.dormant() && (o.entry.own() || o.opposed())
	if o.doc != nil {
		p.Resource = o.doc.id
	}
	done := map[identity.DeviceID]bool{}
	for _, report := range o.reports() {
		done[report.signer.device] = true
	}
	for _, device := range s.graph.Members() {
		switch {
		case device == s.n.self || !s.holds(device, sc) || s.graph.IsRelay(device) || p.HostsOnly && !s.graph.IsHost(device):
		case done[device]:
			p.Done = append(p.Done, device)
		default:
			p.Waiting = append(p.Waiting, device)
		}
	}
	lags := func(c *channel) bool { return c.link.well() && slices.Contains(p.Waiting, c.link.peer) }
	if voters := s.pending.voters(); voters.Len() > 0 {
		p.Confirmed = voters.Majority(append(slices.Clip(p.Done), s.n.self))
	} else {
		p.Confirmed = len(p.Waiting) == 0 || len(p.Done) > 0 && !slices.ContainsFunc(s.channels, lags)
	}
	p.Confirmed = p.Confirmed && o.stage == destroyed
	return p
}

// Erasures reports on those of a space's erasures that this device's person made, but for thinning.
func (er *Eraser) Erasures(space authority.SpaceID) (list []Progress) {
	n := er.node
	n.lock()
	defer n.unlock()
	s, err := n.known(space)
	if err != nil {
		return nil
	}
	for _, sc := range s.scopes {
		var own []*entry
		for _, o := range sc.erasures.orders {
			if sc.held && o.Extent != item.Thinned && o.Extent != item.Missing && s.graph.SamePerson(o.entry.signer.device, n.self) {
				own = append(own, o.entry)
			}
		}
		for _, e := range slices.SortedFunc(slices.Values(own), bySeq) {
			list = append(list, sc.erasures.orders[e.id].progress())
		}
	}
	return list
}

// AwaitErasure waits until an erasure has got far enough. It stops waiting, with no
// error, when the context ends, no peer is in reach or the erasure is refused.
func (er *Eraser) AwaitErasure(ctx context.Context, space authority.SpaceID, scope authority.ScopeID, id item.ID, enough func(Progress) bool) (p Progress, _ error) {
	n := er.node
	err := fmt.Errorf("erasure %w", ErrNotFound)
	_ = n.wait(ctx, func() (*broadcast, error) {
		sc := n.openScope(space, scope)
		if sc == nil || sc.erasures.orders[id] == nil {
			return nil, nil
		}
		sc.s.standing.stepIfDue()
		o := sc.erasures.orders[id]
		p, err = o.progress(), nil
		if enough(p) || p.Refused || !sc.s.inReach() && (o.stage <= hidden || o.stage == destroyed) {
			return nil, nil
		}
		return &n.stepped, nil
	})
	return p, err
}
