package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/store"
)

// Errors about erasing.
var (
	ErrErased   = errors.New("it has been erased")
	ErrNotAlone = errors.New("someone else has written to the document, so only an admin can erase this")
)

// Outline returns an order for some of a document's items. It spares the versions that build on
// them now and those in doubt, so the caller looks at what those need afterwards.
func (er *Eraser) Outline(space authority.SpaceID, resource item.ResourceID, targets []item.ID) (item.Order, error) {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	n.recallFor(space, resource, targets)
	d := n.AnyDocument(space, resource)
	if d == nil {
		return item.Order{}, fmt.Errorf("document %w", ErrNotFound)
	}
	d.extentOf(targets...).recallSome([]*Document{d}, math.MaxInt)
	s, listed := d.Scope.Space, make(map[item.ID]bool, len(targets))
	order := item.Order{Extent: item.Listed}
	for _, e := range slices.SortedFunc(slices.Values(s.Entries(targets)), BySeq) {
		if e.Doc == d {
			listed[e.ID], order.Targets = true, append(order.Targets, item.Target{ID: e.ID, Parents: d.parentsOf(e)})
		}
	}
	for _, e := range d.Versions {
		if !listed[e.ID] && (e.InDoubt() || slices.ContainsFunc(slices.AppendSeq(d.sourcesOf(e), d.partsOf(e)), func(id item.ID) bool { return listed[id] })) {
			order.Spared = append(order.Spared, e.ID)
		}
	}
	return order, nil
}

// MayErase reports why this device's order would not come into force, if that is known.
func (er *Eraser) MayErase(stamp item.Stamp, asked item.Order) error {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(stamp.Space, stamp.Scope)
	if sc == nil {
		return ErrForbidden
	}
	o := Order{Order: asked, heads: stamp.Heads, Entry: &Entry{Scope: sc, Signer: &Signer{Device: n.self, Grants: stamp.Grants}},
		Doc: sc.Space.Documents[item.AnchorOf(stamp.Space, stamp.Scope).Resource(asked.Nonce)]}
	switch {
	case !o.signerLive() || o.Doc == nil && len(asked.Targets) > 0:
		return ErrForbidden
	case len(asked.Targets) == 0:
		if o.Doc != nil {
			n.recallInPages(allContent, o.documents())
		}
		return nil
	}
	d := []*Document{o.Doc}
	if o.Doc.extentOf(TargetIDs(asked.Targets)...).recallSome(d, math.MaxInt); !o.byAdmin() && !o.harmless() {
		return ErrNotAlone
	}
	return nil
}

// Carriers lists the parts and the salvage of a document, in the order that they came.
func (er *Eraser) Carriers(space authority.SpaceID, resource item.ResourceID) []item.ID {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	for {
		d := n.AnyDocument(space, resource)
		if d == nil {
			return nil
		}
		sh, list := d.Past, slices.Clone(d.Blobs.Parts)
		if sh == nil || sh.Items == sh.Versions {
			return IDs(list)
		}
		summary, truncations := sh.Shelf, sh.truncations
		n.process.Unlock()
		old, err := n.Archiver.file.Carriers(&summary)
		n.process.Lock()
		if n.Archiver.Check(err); err != nil || d.Past == sh && sh.truncations == truncations { // Otherwise its records may have gone meanwhile.
			for _, tip := range old {
				list = append(list, &Entry{ID: tip.ID, Seq: tip.Seq})
			}
			return IDs(slices.SortedFunc(slices.Values(list), BySeq))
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
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil {
		return nil
	}
	for _, d := range sc.Documents {
		if len(d.Blobs.Parts) == 0 {
			continue
		}
		finished, first := map[item.ID]bool{}, len(list)
		for _, e := range d.Versions {
			for part := range d.partsOf(e) {
				finished[part] = true
			}
		}
		gone := len(d.Versions) == 0 && d.erasedOneByOne() && !slices.ContainsFunc(d.Orders, func(o *Order) bool { return o.Stage == Hidden })
		for _, e := range d.Blobs.Parts {
			if e.Kind != item.Part && !gone || finished[e.ID] {
				continue
			}
			i := slices.IndexFunc(list[first:], func(l LooseParts) bool { return l.Author == e.Signer.Device })
			if i < 0 {
				i, list = len(list)-first, append(list, LooseParts{Resource: d.ID, Author: e.Signer.Device})
			}
			list[first+i].IDs = append(list[first+i].IDs, e.ID)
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
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil {
		return nil
	}
	for _, d := range sc.Documents {
		u, busy := Unclaimed{Resource: d.ID}, false
		for _, o := range d.Orders {
			if o.Extent == item.Listed && o.Stage == Destroyed && !o.byAdmin() {
				u.Erasure = o.Entry.ID
			}
			u.Kept, busy = append(u.Kept, o.Kept...), busy || o.Stage >= Hidden && o.Stage < Destroyed
		}
		if u.Erasure != (item.ID{}) && !busy && len(d.Doubted()) == 0 {
			list = append(list, u)
		}
	}
	return list
}

// AnyDocument is OpenDocument for one that may have no version.
func (n *Node) AnyDocument(space authority.SpaceID, resource item.ResourceID) *Document {
	if s := n.spaces[space]; s != nil && s.Documents[resource] != nil && s.Documents[resource].Scope.open() {
		return s.Documents[resource]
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
	n.process.Lock()
	defer n.process.Unlock()
	d := n.OpenDocument(space, resource)
	if d == nil {
		return p
	}
	first := afterAll
	for id := range d.ghosts {
		if e := d.inMemory(id); e != nil && slices.ContainsFunc(d.OrdersOn(id), func(o *Order) bool { return o.told && o.reaches(e.Signer.Device) }) {
			collect.Put(&p.Doomed, id, true)
			first = first.or(e)
		}
	}
	for _, e := range d.Versions {
		if !p.Doomed[e.ID] && first.precedes(e) && !e.InDoubt() {
			p.Versions = append(p.Versions, e.ID)
		}
	}
	if !d.KeepsErased() { // Those may yet be dropped, and their salvage would keep erased bytes for nothing.
		p.Doubted = IDs(d.Doubted())
	}
	return p
}

// LevelFor returns the level that an item's author needs.
func (s *Space) LevelFor(it *item.Item) authority.Level {
	if it.Kind == item.Salvage && !s.auth.Graph().IsHost(it.Author) && !slices.Contains(s.auth.Graph().FormerHosts(), it.Author) {
		return authority.Write
	}
	return it.Level()
}

// Salvagers returns the authors of the copies of a blob that are not being erased.
func (er *Eraser) Salvagers(space authority.SpaceID, resource item.ResourceID, blob item.Origin) (authors []identity.DeviceID) {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	if d := n.OpenDocument(space, resource); d != nil {
		for _, p := range d.CopiesOf(blob) {
			if !d.condemns(p.Carrier.ID, p.Carrier.Signer.Device) {
				authors = append(authors, p.Carrier.Signer.Device)
			}
		}
	}
	return authors
}

// WasErased reports whether nothing of a resource is left because of an erasure, or with the zero resource of a scope.
func (er *Eraser) WasErased(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil {
		return false
	}
	d := sc.Space.Documents[resource]
	return len(sc.Erasures.whole) > 0 || d != nil && d.Scope == sc && len(d.Versions) == 0 && (len(d.Whole) > 0 || d.erasedOneByOne())
}

// ErasedWhole reports whether the erasure of a resource also covers versions that have yet to arrive.
func (er *Eraser) ErasedWhole(space authority.SpaceID, scope authority.ScopeID, resource item.ResourceID) bool {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil {
		return false
	}
	d := sc.Space.Documents[resource]
	return len(sc.Erasures.whole) > 0 || d != nil && d.Scope == sc && len(d.Whole) > 0
}

// erasedOneByOne reports whether versions were erased, and the orders name none before or after those that is left. An order can come ahead of such a one.
func (d *Document) erasedOneByOne() (erased bool) {
	left := func(id item.ID) bool { return d.ghost(id) == nil && d.Find(id) == nil }
	for _, o := range d.Orders {
		if o.Extent != item.Listed || o.Stage < Hidden {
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
	n.process.Lock()
	defer n.process.Unlock()
	sc := n.OpenScope(space, scope)
	if sc == nil || !sc.HasOrders() || sc.Space.Item(version) != nil {
		return Untouched, ancestor
	}
	d := cmp.Or(sc.Space.Documents[resource], &Document{Scope: sc})
	for _, o := range d.OrdersOn(version) {
		if fate = max(fate, Thinned); o.Extent != item.Thinned {
			fate = Erased
		}
	}
	nearest, _, _ := d.Lineage([]item.ID{version})
	if held := sc.Space.Entries(nearest); len(held) > 0 {
		ancestor = held[0].ID
	}
	return fate, ancestor
}

// BuildsOnErased reports whether a new version of this device's takes its content from an erased one.
func (sc *Scope) BuildsOnErased(it *item.Item) bool {
	d := sc.Space.Documents[it.Resource]
	return it.Kind == item.Version && d != nil && slices.ContainsFunc(slices.Concat(it.Parents[:min(1, len(it.Parents))], it.Needs), d.IsGhost)
}

// NoteForErasures follows the arrival of a new item.
func (sc *Scope) NoteForErasures(e *Entry) {
	if !sc.HasOrders() {
		return
	}
	if d := e.Doc; e.Kind == item.Version {
		if d.ghosts[e.ID] != nil {
			sc.recountSome([]*Document{d})
		}
		if e.InDoubt() {
			d.Announce(observe.SalvageWanted, nil)
		}
	}
	if e.mends() {
		sc.Space.n.disk.NoteRepair(e.Ref)
	}
	if e.mends() && !e.Own() && len(e.Doc.Doubted()) > 0 { // It may make a version whole.
		clear(e.Doc.doubts.short)
		e.Doc.Announce(observe.SalvageWanted, nil)
	} else if e.mends() && e.Kind == item.Part {
		e.Doc.AnnounceChange()
	}
	if e.Kind != item.Part && len(sc.Erasures.Open) > 0 && (e.Kind != item.Version || !e.Own() && !sc.Space.auth.Host()) {
		sc.advanceErasures()
	}
}

// WithBody reads, at the start, those items of which the index needs more than their meta.
func (n *Node) WithBody(st layout.Stored) (_ layout.Stored, intact bool, _ error) {
	if st.Item.Kind != item.Erasure && st.Item.Kind != item.Salvage && st.Item.Kind != item.Verdict && st.Item.Kind != item.Consent && !st.MayBeRemark() {
		return st, true, nil
	}
	raw, err := n.cfg.Store.ReadAt(st.Ref, 0, int(st.RawSize))
	if err != nil && !errors.Is(err, store.ErrCorrupt) {
		return st, false, err
	}
	if it, err := item.Parse(raw); err == nil && it.ID == st.Item.ID {
		st.Item = it
		return st, true, nil
	}
	n.disk.Discard(st.Ref)
	return st, false, nil
}

// RestoreStage reads the mark of an erasure that is in force, or only links.
func (s *Space) RestoreStage(tag layout.Tag, ref store.Ref, scope authority.ScopeID, id item.ID) {
	sc := s.Scope(scope)
	if tag == layout.TagLinking && sc.Past != nil {
		for _, r := range s.n.Archiver.search(id) {
			if sh := s.n.Archiver.shelves[r.Shelf]; sh.has(&r) && r.ID == id && r.Kind == item.Erasure && r.Mark < ref { // It has lapsed.
				sh.doc.Thaw()
			}
		}
	}
	o := sc.Erasures.Orders[id]
	if o != nil && tag == layout.TagLinking && o.Extent == item.Thinned {
		o.decidedBy = s.n.process.Now() // Nobody signs a refusal of a thinning, so only the mark says that its author has withdrawn it.
	}
	switch {
	case o == nil || ref < o.enactedAt:
	case tag == layout.TagEnacted:
		o.enactedAt = ref
		o.take(Enacted)
		s.n.Archiver.News += len(o.Targets) / ghostsPerItem
	case o.Stage == Proposed && len(o.Targets) > 0:
		o.take(Linking)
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

// Progress reports how far the erasure has got.
func (o *Order) Progress() Progress {
	sc := o.Entry.Scope
	s := sc.Space
	p := Progress{Erasure: o.Entry.ID, Scope: sc.ID, Refused: o.refused(), HostsOnly: !s.reportsErasures(), Hosts: len(s.auth.Graph().Hosts())}
	p.KeptFor, p.Disputed = o.keptFor(), !p.Refused && o.dormant() && (o.Entry.Own() || o.opposed())
	if o.Doc != nil {
		p.Resource = o.Doc.ID
	}
	done := map[identity.DeviceID]bool{}
	for _, report := range o.Reports() {
		done[report.Signer.Device] = true
	}
	for _, device := range s.auth.Graph().Members() {
		switch {
		case device == s.n.self || !s.auth.Holds(device, sc) || s.auth.Graph().IsRelay(device) || p.HostsOnly && !s.auth.Graph().IsHost(device):
		case done[device]:
			p.Done = append(p.Done, device)
		default:
			p.Waiting = append(p.Waiting, device)
		}
	}
	if voters := s.auth.Voters(); voters.Len() > 0 {
		p.Confirmed = voters.Majority(append(slices.Clip(p.Done), s.n.self))
	} else {
		p.Confirmed = len(p.Waiting) == 0 || len(p.Done) > 0 && !s.effects.ReachesAnyOf(p.Waiting)
	}
	p.Confirmed = p.Confirmed && o.Stage == Destroyed
	return p
}

// Erasures reports on those of a space's erasures that this device's person made, but for thinning.
func (er *Eraser) Erasures(space authority.SpaceID) (list []Progress) {
	n := er.node
	n.process.Lock()
	defer n.process.Unlock()
	if n.process.CheckKnown(space) != nil {
		return nil
	}
	s := n.spaces[space]
	for _, sc := range s.Scopes {
		var own []*Entry
		for _, o := range sc.Erasures.Orders {
			if sc.Held && o.Extent != item.Thinned && o.Extent != item.Missing && s.auth.Graph().SamePerson(o.Entry.Signer.Device, n.self) {
				own = append(own, o.Entry)
			}
		}
		for _, e := range slices.SortedFunc(slices.Values(own), BySeq) {
			list = append(list, sc.Erasures.Orders[e.ID].Progress())
		}
	}
	return list
}
