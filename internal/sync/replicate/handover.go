package replicate

import (
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// handOver gets a lost scope into safe hands before it is erased. The cut must be confirmed too,
// which one that a removed person made is not until an admin agrees. A receipt covers
// a version's ancestors, so the usual case costs one ID for each document.
//
// An item is safe once two live holders have it. One of them must be a host, if none is known to have it:
// this node hears of no more removals, so the devices that it takes for live may not be.
// A dismissed host also waits until most of the hosts have it,
// and gives them what belongs to no document too, which no device may have fetched yet.
type handOver struct {
	// tips are the items that are not safe yet: the latest versions, and a dismissed host's other items.
	tips []*entry
	// byHost is set if this node lost the scope as a host.
	byHost bool
	// first is the first holder to have confirmed an item, and known what all the receipts for it have shown.
	first map[*entry]identity.DeviceID
	known map[*entry]protocol.Copies
	// holders have given those receipts, and hosted are the items for which one was a host.
	holders []identity.DeviceID
	hosted  map[*entry]bool
	// short has, by document, the hosts that need its erased items.
	short map[*document][]identity.DeviceID
	// inDoubtOn has those of them that have confirmed an item all the same.
	inDoubtOn map[*entry][]identity.DeviceID
	// named is set once this node has made receipts for what it held, and asked once the tips have been offered.
	named, asked bool
	retry        backoff
}

func (sc *scope) setHeld(held bool) {
	if sc.held == held {
		return
	}
	s := sc.s
	sc.held, sc.handOver, sc.keys = held, nil, wantedKeys{}
	if held {
		if sc.staleSupport {
			s.recounts.at = s.wakeIn(recountAfter)
		}
		if len(sc.erasures.limbo) > 0 { // What was kept out of the hand-over would otherwise be fetched a second time.
			sc.bringBack()
		}
		for _, d := range sc.documents { // Let back in before the erasure.
			d.announceChange()
		}
		s.blobs.replan()
		return
	}
	sc.withdrawHidden()
	s.n.Writes.wakeAll()
	sc.exporting++
	sc.startHandOver()
	s.outbox.duties.add(s, &duty{
		event:  Event{Kind: ScopeLost, Space: s.id, Scope: sc.id},
		needed: func() bool { return !sc.held },
		done:   func() { sc.exporting--; s.wakeIn(0) },
	})
}

func (sc *scope) startHandOver() {
	sc.handOver = &handOver{byHost: sc.s.dismissed()}
	sc.handOver.tips = sc.handOver.owed(sc)
	sc.handOver.retry.start(sc.s, 0)
}

// tips returns the intact versions that no intact version builds on, and the saved ones that an erasure names.
// A holder may pass over those, so that its receipt does not cover them, though the erasure never comes into force.
func (sc *scope) tips() []*entry {
	sc.recall(slices.DeleteFunc(slices.Clone(sc.documents), func(d *document) bool {
		return d.blobs.absent == 0 && d.damaged == 0 && !slices.ContainsFunc(d.versions, (*entry).beyondHandOver)
	}))
	var tips []*entry
	for _, d := range sc.documents {
		built, named := map[*entry]bool{}, d.namedByOrders()
		for _, e := range slices.Backward(d.versions) {
			if e.beyondHandOver() {
				continue
			}
			if !built[e] || named[e.id] && e.saved() {
				tips = append(tips, e)
			}
			for _, parent := range e.links {
				built[parent] = true
			}
		}
	}
	return tips
}

func (d *document) namedByOrders() (named map[item.ID]bool) {
	for _, o := range d.orders {
		for _, t := range o.Targets {
			put(&named, t.ID, true)
		}
	}
	return named
}

// beyondHandOver reports whether no holder could take a version. One that is unsaved has been exported.
func (e *entry) beyondHandOver() bool {
	return e.damaged || e.erased && !e.isRemnant() || e.bare()
}

// confirmed counts a receipt that came after the scope was lost.
func (h *handOver) confirmed(e *entry, by *channel, copies protocol.Copies) {
	if h == nil || !h.asked {
		return
	}
	if !slices.Contains(h.holders, by.link.peer) {
		h.holders = append(h.holders, by.link.peer)
	}
	if by.knownHost() {
		put(&h.hosted, e, true)
	}
	first, seen := h.first[e]
	if !seen {
		put(&h.first, e, by.link.peer)
	}
	if seen && first != by.link.peer {
		copies |= protocol.Twice
	}
	if by.host && slices.Contains(h.short[e.doc], by.link.peer) { // Hosts do not confirm to each other what is in doubt, so none can speak for most.
		put(&h.inDoubtOn, e, append(remove(h.inDoubtOn[e], by.link.peer), by.link.peer))
		if 2*len(h.inDoubtOn[e]) > len(by.space.graph.Hosts()) {
			copies |= protocol.OnMost
		}
	}
	if put(&h.known, e, h.known[e]|copies); h.safe(e) {
		e.scope.s.wakeIn(0)
	}
}

func (h *handOver) safe(e *entry) bool {
	wanted := protocol.Twice
	switch {
	case e.doc == nil: // Only hosts take all of these, and another member can give a key again.
		wanted = protocol.OnMost
	case h.byHost:
		wanted |= protocol.OnMost
	}
	return h.known[e]&wanted == wanted && !h.awaitsHost(e)
}

// awaitsHost reports whether an item may be on devices alone, in a space that has hosts.
func (h *handOver) awaitsHost(e *entry) bool {
	return !h.byHost && !h.hosted[e] && (e.direct || e.own() && e.copies < onMostHosts) && len(e.scope.s.graph.Hosts()) > 0
}

// done reports whether nothing is left that anyone could take.
func (h *handOver) done(sc *scope) bool {
	return len(h.tips) == 0 || !slices.ContainsFunc(h.tips, func(e *entry) bool { return e.kind != item.Envelope }) &&
		!slices.ContainsFunc(sc.s.channels, func(c *channel) bool { return c.host && c.link.well() })
}

// besidesDocuments returns the keys, notes, vouches and erasures that a dismissed host hands over.
// Thinnings are left out, since without one the hosts only keep more.
func (sc *scope) besidesDocuments() []*entry {
	x := &sc.erasures
	return slices.DeleteFunc(slices.Clone(sc.keysAndNotes), func(e *entry) bool {
		return e.beyondHandOver() || e.kind == item.Erasure && x.onlyThinnings(e.id) || e.kind == item.Erased && x.onlyThinnings(x.reported[e]...)
	})
}

// dismissed reports whether this node was a host, and is none now.
func (s *space) dismissed() bool { return slices.Contains(s.graph.FormerHosts(), s.n.self) }

func (c *channel) withFormerHost() bool {
	return slices.Contains(c.space.graph.FormerHosts(), c.link.peer)
}

// signsAsHost reports whether this node is a host whose dismissal has not been asked for. Any other has no grant to sign a vouch, a verdict or a report by.
func (s *space) signsAsHost() bool { return s.host && slices.Contains(s.graph.Appointed(), s.n.self) }

// needed reports whether this dismissed host has yet to hand over what it holds, or to have its vote counted.
func (s *space) needed() bool {
	return s.graph != nil && !s.host && s.dismissed() &&
		(s.pending.concerns(s.n.self) || slices.ContainsFunc(s.scopes, func(sc *scope) bool { return sc.handOver != nil }))
}

// leaving returns the dismissed hosts that are in reach, and have not said that they hold nothing more.
func (s *space) leaving() (hosts []identity.DeviceID) {
	for _, c := range s.channels {
		if c.membership == authority.Former && c.link.well() && c.theirs&(protocol.Emptied|protocol.Declined) == 0 && c.theirs != 0 && c.withFormerHost() {
			hosts = append(hosts, c.link.peer)
		}
	}
	return hosts
}

func (sc *scope) tickHandOver() {
	s, h := sc.s, sc.handOver
	if h == nil {
		return
	}
	if slices.ContainsFunc(h.holders, func(holder identity.DeviceID) bool { return !s.holds(holder, sc) }) {
		sc.startHandOver() // Its word counts for nothing now. A removed owner may have appointed it.
		h = sc.handOver
	}
	if slices.ContainsFunc(h.tips, (*entry).beyondHandOver) {
		h.tips = h.owed(sc)
	}
	h.tips = slices.DeleteFunc(h.tips, h.safe)
	if h.done(sc) {
		if sc.exporting == 0 && !s.pending.awaitsOthersCut() {
			sc.erase()
		}
		return
	}
	if !s.due(h.retry.at) {
		return
	}
	h.retry.again(s)
	tips, rest := ids(h.tips[:min(len(h.tips), confirmsPerRound)]), ids(sc.unconfirmed())
	holders, needsHost := 0, slices.ContainsFunc(h.tips, h.awaitsHost)
	for _, c := range s.channels {
		if (holders < 2 || h.byHost || h.isShort(c.link.peer) || needsHost && c.knownHost()) && c.usable() && s.holds(c.link.peer, sc) {
			if h.asked = true; c.knownHost() || s.fresh.Serves(s.n.now) { // The gate lets nothing through to any other.
				holders++
			}
			for batch := range slices.Chunk(rest, protocol.MaxIDs) {
				c.receipts.ask(protocol.Confirm{Scope: sc.id, IDs: batch})
			}
			for batch := range slices.Chunk(tips, protocol.MaxIDs) {
				c.receipts.ask(protocol.Confirm{Scope: sc.id, Relay: true, IDs: batch})
			}
		}
	}
	if len(h.tips) > len(tips) || len(rest) == confirmsPerRound {
		h.retry.start(s, retryEvery)
	}
}

// unconfirmed returns what the tips that nobody had may need, in order, so that
// a holder can ask for all that it lacks at once.
func (sc *scope) unconfirmed() (list []*entry) {
	h := sc.handOver
	lacked := map[*document]bool{}
	for _, e := range h.tips {
		if _, seen := h.first[e]; h.asked && !seen && e.doc != nil {
			lacked[e.doc] = true
		}
	}
	sc.recall(slices.DeleteFunc(slices.Clone(sc.documents), func(d *document) bool { return !lacked[d] }))
	if len(lacked) == 0 {
		return nil
	}
	offer := func(e *entry) {
		if _, seen := h.first[e]; !seen && !e.damaged && !e.bare() && len(list) < confirmsPerRound {
			list = append(list, e)
		}
	}
	for _, e := range sc.erasuresOf(lacked) {
		offer(e)
	}
	for _, e := range sc.entries {
		if e.kind == item.Epoch || lacked[e.doc] {
			offer(e)
		}
	}
	return list
}

// erasuresOf returns the orders that have taken items from some documents here, and the hosts' reports of them.
// A holder that has never heard of those would wait for the items, and place nothing that builds on them.
func (sc *scope) erasuresOf(docs map[*document]bool) (list []*entry) {
	reports := map[*entry]bool{}
	for _, d := range sc.documents {
		for _, o := range d.orders {
			if !docs[d] || len(o.Targets) == 0 || o.stage < enacted && o.stage != linking {
				continue
			}
			list = append(list, o.entry)
			for _, report := range o.reports() {
				if byHostEver(report) && !reports[report] {
					list, reports[report] = append(list, report), true
				}
			}
		}
	}
	return list
}

// erase drops a scope that is still lost. A new grant starts it from nothing.
func (sc *scope) erase() {
	s, n := sc.s, sc.s.n
	var refs []store.Ref
	for _, e := range sc.forgetPast() {
		refs = append(refs, e.refs()...)
	}
	for _, e := range sc.entries {
		refs = append(refs, e.refs()...)
		e.erased = true
		delete(s.items, e.id)
		s.account(e, -1)
	}
	for _, e := range sc.erasures.limbo {
		refs = append(refs, e.refs()...)
	}
	for _, d := range sc.documents {
		delete(s.documents, d.id)
	}
	maps.DeleteFunc(s.envelopes, func(a address, _ []*entry) bool { return a.epoch.scope == sc })
	maps.DeleteFunc(s.stranded, func(_ item.ID, list []stored) bool {
		if list[0].item.Scope != sc.id {
			return false
		}
		for _, st := range list {
			refs = append(refs, st.ref)
		}
		return true
	})
	s.delivery().withdrawScope(sc) // It would be sent after a new grant.
	slices.Sort(refs)
	sc.contents, sc.handOver = contents{}, nil
	sc.main.digest, sc.sealed.digest = digest.Set{}, digest.Set{}
	n.audit(Audit{Kind: AuditErased, Space: s.id, Scope: sc.id})
	n.disk.remove(removal{refs: refs, lost: true, done: func() { n.emit(Event{Kind: ScopeErased, Space: s.id, Scope: sc.id}) }})
	n.Budget.grew()
	s.reroute()
	s.wakeChannels()
}
