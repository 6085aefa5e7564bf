package replicate

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/preview"
	"harborline/internal/sync/protocol"
)

// A device shows a document as a host has previewed it until the heads are in its own index. It takes the host's
// word only for which versions are the heads, as it does for having been sent everything. Each head must be signed,
// entitled and supported by this device's own records. Nothing is written on a document until its history is here.

// previews are those that a space is being given.
type previews struct {
	space   *space
	byScope map[*history.Scope]*previewed
	// changed fires when something comes that a reader or a writer may be waiting for.
	changed broadcast
}

// previewed is one scope's.
type previewed struct {
	preview.Scope
	scope *history.Scope
	// host gave it, on the channel from. That is nil if the preview was read from the store.
	host   identity.DeviceID
	from   *channel
	stage  listStage
	copies shownCopies
	// doubted are the documents that cannot be shown until their history has come.
	doubted map[item.ResourceID]bool
	// unnamed are versions that have been stored live since it began, and that it has yet to name as heads.
	unnamed map[item.ID]bool
	// What has been asked for, and has yet to come.
	askedHistory map[item.ResourceID]bool
	askedAhead   map[item.ID]bool
	// lapsesAt is set while no host keeps it up to date. From then on nobody waits for what it lacks.
	lapsesAt time.Time
}

// listStage is how much of a preview's list has come.
type listStage uint8

const (
	listComing listStage = iota
	listComplete
	// listGivenUp did not fit in memory.
	listGivenUp
)

// of returns a scope's preview, or nil.
func (ps *previews) of(sc *history.Scope) *previewed {
	if p := ps.byScope[sc]; p != nil && sc.Held {
		return p
	}
	return nil
}

// item returns an item that is in a preview, or nil.
func (ps *previews) item(id item.ID) *item.Item {
	for sc, p := range ps.byScope {
		if it := p.Item(id); it != nil && sc.Held && !sc.Condemns(it) {
			return it
		}
	}
	return nil
}

// sentBy returns the preview of a scope that a channel is sending, or nil.
func (ps *previews) sentBy(c *channel, sc *history.Scope) *previewed {
	if p := ps.of(sc); p != nil && p.from == c && p.stage != listGivenUp && p.fed() {
		return p
	}
	return nil
}

// fed reports whether its host keeps it up to date.
func (p *previewed) fed() bool {
	return p.from != nil && !p.from.closed && p.from.mayPreview() && p.from.shares(p.scope.Main)
}

func (c *channel) mayPreview() bool { return c.host && !c.space.host && c.mode == protocol.Full }

// covers reports whether new versions in a scope come as changes to a preview, and so not as items.
func (ps *previews) covers(sc *history.Scope) bool { return ps.of(sc) != nil && ps.of(sc).fed() }

func (ps *previews) onPreview(c *channel, m *protocol.Preview) {
	set := c.compare.sharedSet(protocol.Set{Scope: m.Scope})
	if set == nil || !c.mayPreview() || m.Scope == ps.space.id.Public() {
		return
	}
	s, v := ps.space, &c.compare.sets[set.Slot]
	if m.First && (ps.of(set.In) == nil || ps.of(set.In).host == c.link.peer || c.theirs&protocol.Current != 0) { // A host that is behind would take texts back.
		ps.begin(c, set.In)
	}
	p := ps.sentBy(c, set.In)
	if p == nil {
		return
	}
	c.compare.progressed(protocol.Bulk)
	s.fresh.Receive(s.n.now)
	if p.AddPage(m.Documents) != nil {
		p.giveUp()
		return
	}
	for _, d := range m.Documents {
		p.judge(d)
	}
	switch {
	case m.First && m.Round != v.round:
		c.send(storedLane, &protocol.WantPreview{Scope: m.Scope, Round: v.round})
	case m.Complete && m.Round == v.round:
		p.stage = listComplete
		gone := p.Complete()
		for _, resource := range gone {
			p.copies.drop(resource)
		}
		p.announce(gone)
		c.compare.noteListed()
	}
	ps.changed.fire()
}

func (ps *previews) open(sc *history.Scope) *previewed {
	if ps.byScope[sc] == nil {
		collect.Put(&ps.byScope, sc, &previewed{scope: sc})
	}
	return ps.byScope[sc]
}

func (ps *previews) begin(c *channel, sc *history.Scope) {
	p := ps.open(sc)
	p.Begin()
	p.host, p.from, p.stage, p.askedHistory, p.askedAhead = c.link.peer, c, listComing, nil, nil
	sc.Fresh.Previewed = true
	if v := &c.compare.sets[sc.Main.Slot]; v.agreement != uncompared {
		v.agreement = doubted
	}
	ps.space.restep()
}

// restart follows a doubt about what a channel has sent. The list counts again only once the host has heard of that.
func (ps *previews) restart(c *channel, set *history.ItemSet) {
	v, p := &c.compare.sets[set.Slot], ps.of(set.In)
	begun := p != nil && p.from == c
	if set.Envelopes || !c.host || ps.space.host || !begun && v.until.IsZero() {
		return
	}
	if v.round++; begun && p.stage != listGivenUp {
		p.stage = listComing
		c.send(storedLane, &protocol.WantPreview{Scope: set.Scope, Round: v.round})
	}
}

// take keeps a verified item that has come ahead of its history.
func (ps *previews) take(c *channel, m *protocol.Item) error {
	s, it := ps.space, m.Item
	p := ps.sentBy(c, s.ByScope[it.Scope])
	switch {
	case p == nil || !it.Kind.OfDocument() || len(s.absent(slices.Clone(it.Heads))) > 0 || p.scope.Condemns(it):
		return nil
	case !s.entitled(it):
		return errNotEntitled
	}
	turnOf(p.scope.Main).extend(c, sizeOf(m))
	s.fresh.Receive(s.n.now)
	if m.Flags&protocol.Bulk == 0 {
		delete(p.askedAhead, it.ID)
		p.AddFetched(it, m.Payload)
		ps.changed.fire()
	} else if it.Kind == item.Version && p.AddHead(it, m.Payload) != nil {
		p.giveUp()
	}
	return nil
}

// judge decides whether a document can be shown as it was just described, and tells the observer.
func (p *previewed) judge(d protocol.Previewed) {
	s := spaceOf(p.scope.Space)
	delete(p.doubted, d.Resource)
	for _, id := range d.Heads {
		delete(p.unnamed, id)
	}
	if d.Whole {
		full := len(p.askedHistory) == maxAskedHistories
		if delete(p.askedHistory, d.Resource); full {
			p.askNextDoubted()
		}
	}
	if mayOmitHeads(d) {
		p.doubt(d.Resource)
	} else if !p.indexed(d) {
		for _, id := range d.Heads {
			if it := p.Item(id); it == nil || it.Resource != d.Resource || !p.supports(it) {
				p.doubt(d.Resource)
			} else if p.scope.EverReadable {
				s.n.emit(observe.Event{Kind: observe.ItemAdded, Space: s.id, Scope: it.Scope, Item: it, Resource: it.Resource, Early: true})
			}
		}
		if p.doubtIfAhead(d.Resource); !p.doubted[d.Resource] && !p.storeShown(d.Resource) {
			p.doubt(d.Resource)
		}
	}
	p.announce([]item.ResourceID{d.Resource})
	s.restep()
}

// supports reports whether a head is supported by its author or by a vouch. Nothing builds on a head.
// Only its history tells that of a merge.
func (p *previewed) supports(it *item.Item) bool {
	sc := p.scope
	if e := sc.Space.EntryOf(it); e != nil {
		return e.Supported
	}
	head := history.Entry{Scope: sc, Signer: sc.Signer(it), Kind: it.Kind}
	return it.Kind == item.Version && !it.Merged && (head.Speaks() || slices.ContainsFunc(sc.Erasures.Vouchers[it.ID], (*history.Entry).Speaks))
}

// doubtIfAhead deals with a document that has a head here of which the host may not have heard: this device's own, one from
// another device, or a live write. Only the history tells whether the previewed heads build on that, or would hide it.
// An own version that a host has sent back, after the store was lost, counts as a colleague's would.
func (p *previewed) doubtIfAhead(resource item.ResourceID) {
	held := p.scope.Space.Documents[resource]
	d, named := p.Document(resource)
	ahead := func(e *history.Entry) bool {
		return e.Own() && (!e.Returned || e.Direct) || p.fed() && (e.Direct || p.unnamed[e.ID]) && !slices.Contains(d.Heads, e.ID)
	}
	if named && held != nil && !p.indexed(d) && slices.ContainsFunc(held.Heads, ahead) {
		p.doubt(resource)
	}
}

func (p *previewed) doubt(resource item.ResourceID) {
	collect.Put(&p.doubted, resource, true)
	spaceOf(p.scope.Space).wakeIn(0)
	p.askHistory(resource)
	spaceOf(p.scope.Space).restep()
}

func (p *previewed) askNextDoubted() {
	for resource := range p.doubted {
		if !p.askedHistory[resource] {
			p.askHistory(resource)
			return
		}
	}
}

func (p *previewed) askHistory(resource item.ResourceID) {
	if !p.askedHistory[resource] && len(p.askedHistory) < maxAskedHistories && p.fed() {
		collect.Put(&p.askedHistory, resource, true)
		p.from.send(controlLane, &protocol.WantHistory{Resource: resource})
	}
}

// indexed reports whether the index has come as far as the heads, and so can speak for the document.
func (p *previewed) indexed(d protocol.Previewed) bool {
	s := spaceOf(p.scope.Space)
	return !mayOmitHeads(d) && !slices.ContainsFunc(d.Heads, func(id item.ID) bool {
		// Until the history has come the host describes each change, so a head that is in the archive is about to be replaced.
		return s.Items[id] == nil && (!d.Whole || s.Item(id) == nil)
	})
}

// mayOmitHeads reports whether a document may have more heads than a preview can name. Only its history brings the rest.
func mayOmitHeads(d protocol.Previewed) bool {
	return len(d.Heads) == protocol.MaxPreviewedHeads && !d.Whole
}

// lacksHistory reports whether some of a document has yet to come.
func (p *previewed) lacksHistory(resource item.ResourceID) bool {
	d, named := p.Document(resource)
	return named && (!d.Whole || !p.indexed(d))
}

// showsAll reports whether every document can be shown as the host has it.
func (p *previewed) showsAll() bool {
	maps.DeleteFunc(p.doubted, func(resource item.ResourceID, _ bool) bool {
		d, _ := p.Document(resource)
		return p.indexed(d)
	})
	return p.stage == listComplete && len(p.doubted) == 0
}

func (p *previewed) announce(resources []item.ResourceID) {
	s := spaceOf(p.scope.Space)
	for _, resource := range resources {
		s.n.emit(observe.Event{Kind: observe.DocumentChanged, Space: s.id, Scope: p.scope.ID, Resource: resource})
	}
}

// giveUp forgets all that was previewed.
func (p *previewed) giveUp() {
	s := spaceOf(p.scope.Space)
	if p.scope.Held {
		p.announce(p.Resources())
	}
	p.removeCopies()
	*p = previewed{scope: p.scope, host: p.host, from: p.from, stage: listGivenUp}
	s.previews.changed.fire()
	s.restep()
}

// noteChange follows a change in a document's heads, or an erasure, that no new version brought.
func (ps *previews) noteChange(d *history.Document) {
	if p := ps.byScope[d.Scope]; p != nil {
		p.erase(d)
	}
	for _, c := range ps.space.channels {
		if p := c.backlog.previewOf(d.Scope); p != nil {
			p.noteChange(d)
		}
	}
}

func (p *previewed) erase(held *history.Document) {
	d, named := p.Document(held.ID)
	if !named || !p.scope.HasOrders() {
		return
	}
	p.Erase(held.ID, p.scope.Condemns)
	if d.Whole && !p.lostHead(held.ID) { // The index was ahead, and has just lost heads that no host will name again.
		d.Heads = slices.DeleteFunc(slices.Clone(d.Heads), held.ErasedID)
		_ = p.AddPage([]protocol.Previewed{d}) // It only shrinks.
	}
	if slices.ContainsFunc(d.Heads, func(id item.ID) bool { return p.Item(id) == nil && p.scope.Space.Item(id) == nil }) {
		p.doubt(held.ID)
	}
}

// noteStored follows an item's entry into the index.
func (ps *previews) noteStored(e *history.Entry, live bool) {
	p := ps.of(e.Scope)
	if p == nil || e.Kind != item.Version {
		return
	}
	if d, _ := p.Document(e.Doc.ID); live && !slices.Contains(d.Heads, e.ID) {
		collect.Put(&p.unnamed, e.ID, true)
	}
	if live || e.Own() || e.Direct {
		p.doubtIfAhead(e.Doc.ID)
	}
}

func (ps *previews) tick() {
	if len(ps.byScope) == 0 {
		return
	}
	for _, sc := range ps.space.Scopes {
		if p := ps.byScope[sc]; p != nil && p.over() {
			p.end()
		}
	}
}

func (p *previewed) end() {
	p.giveUp()
	delete(spaceOf(p.scope.Space).previews.byScope, p.scope)
	p.scope.Fresh.Previewed = false
}

// over reports whether the history has come, or the preview is of no more use.
func (p *previewed) over() bool {
	s, slot := spaceOf(p.scope.Space), p.scope.Main.Slot
	anyHost := func(test func(*channel) bool) bool {
		return slices.ContainsFunc(s.channels, func(c *channel) bool { return c.mayPreview() && c.shares(p.scope.Main) && test(c) })
	}
	switch {
	case !p.scope.Held || s.host || s.graph.DeviceLevel(p.host, p.scope.ID) < authority.Hold:
		return true
	case anyHost(func(c *channel) bool {
		return c.compare.sets[slot].settled() && (c == p.from || c.theirs&protocol.Current != 0)
	}):
		return true
	case p.fed() && p.from.link.well() || anyHost(func(c *channel) bool { return c.compare.listing() }):
		p.lapsesAt = time.Time{}
		s.wakeIn(tickEvery)
	case p.lapsesAt.IsZero():
		p.lapsesAt = s.wakeIn(previewPatience)
	}
	if !s.due(p.lapsesAt) {
		return false
	}
	// It stays, or text that has been read would go back in time.
	for _, resource := range codec.SortIDs(slices.Collect(maps.Keys(p.doubted))) {
		if !p.lostHead(resource) {
			delete(p.doubted, resource)
			p.fallBack(resource)
			p.announce([]item.ResourceID{resource})
		}
	}
	s.previews.changed.fire()
	return !slices.ContainsFunc(p.Resources(), func(resource item.ResourceID) bool {
		d, _ := p.Document(resource)
		return !p.indexed(d)
	})
}

// lostHead reports whether a previewed head has been erased, or lost from the disk. The version before it may be far ahead of the index, so neither is shown.
func (p *previewed) lostHead(resource item.ResourceID) bool {
	d, _ := p.Document(resource)
	held := p.scope.Space.Documents[resource]
	return !p.erasedWhole(resource) && slices.ContainsFunc(d.Heads, func(head item.ID) bool {
		if held == nil || !held.ErasedID(head) {
			return head == unknownHead
		}
		before, _, _ := held.Lineage([]item.ID{head})
		return !d.Whole || len(p.scope.Space.Entries(before)) < len(before) // A stored copy counts as whole, whatever has come.
	})
}

func (p *previewed) erasedWhole(resource item.ResourceID) bool {
	held := p.scope.Space.Documents[resource]
	return p.scope.Condemned() || held != nil && len(held.Whole) > 0
}

// fallBack shows a document as it was last shown, or else leaves it to the index.
func (p *previewed) fallBack(resource item.ResourceID) {
	if !p.showStored(resource) {
		_ = p.AddPage([]protocol.Previewed{{Resource: resource, Whole: true}}) // It only shrinks.
	}
}

func (p *previewed) lapsed() bool { return spaceOf(p.scope.Space).n.reached(p.lapsesAt) }

// noteListed follows the end of a list, or of a comparison beside it. Once the other end has said where every
// document stands, and the observer has heard, questions can be answered.
func (cs *comparisons) noteListed() {
	c := cs.channel
	s := c.space
	reached := func(slot int) agreement {
		if cs.sets[slot].settled() {
			return announced
		} else if p := s.previews.sentBy(c, s.Sets[slot].In); p != nil && p.stage == listComplete {
			return listed
		}
		return doubted
	}
	for slot := range cs.sets {
		if cs.sets[slot].shared && reached(slot) == doubted {
			return
		}
	}
	cs.unannounced++
	s.n.emit(observe.Event{Kind: observe.InSync, Space: s.id, Device: c.link.peer, Handled: func() {
		if cs.unannounced--; cs.unannounced > 0 {
			return
		}
		for slot := range cs.sets {
			if v := &cs.sets[slot]; v.shared && reached(slot) != doubted {
				v.agreement = reached(slot)
			}
		}
		s.standing.step()
	}})
}
