package replicate

import (
	"maps"
	"slices"

	"harborline/internal/identity"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// handOver gets a lost scope into safe hands before it is erased. The cut must be confirmed too,
// which one that a removed person made is not until an admin agrees. A receipt covers
// a version's ancestors, so the usual case costs one ID for each document.
type handOver struct {
	// tips are the latest versions that two live holders have not confirmed yet.
	tips []*entry
	// first is the one holder that has confirmed an item, and safe marks those with two.
	first map[*entry]identity.DeviceID
	safe  map[*entry]bool
	// short has, by document, the hosts that need its erased items.
	short map[*document][]identity.DeviceID
	// asked is set once the tips have been offered.
	asked bool
	retry backoff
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
	sc.handOver = &handOver{tips: sc.tips()}
	sc.handOver.retry.start(s, 0)
	s.n.emit(Event{Kind: ScopeLost, Space: s.id, Scope: sc.id, handled: func() {
		sc.exporting--
		s.wakeIn(0)
	}})
}

// tips returns the intact versions that no intact version builds on.
func (sc *scope) tips() []*entry {
	sc.recall(slices.DeleteFunc(slices.Clone(sc.documents), func(d *document) bool {
		return d.blobs.absent == 0 && d.damaged == 0 && !slices.ContainsFunc(d.versions, (*entry).beyondHandOver)
	}))
	var tips []*entry
	for _, d := range sc.documents {
		built := map[*entry]bool{}
		for _, e := range slices.Backward(d.versions) {
			if e.beyondHandOver() {
				continue
			}
			if !built[e] {
				tips = append(tips, e)
			}
			for _, parent := range e.links {
				built[parent] = true
			}
		}
	}
	return tips
}

// beyondHandOver reports whether no holder could take a version. One that is unsaved has been exported.
func (e *entry) beyondHandOver() bool {
	return e.damaged || e.erased && !e.isRemnant() || e.bare() || e.scope.s.review.refused && e.own() && !e.saved()
}

// confirmed counts a receipt that came after the scope was lost.
func (h *handOver) confirmed(e *entry, by *channel, copies protocol.Copies) {
	if h == nil || !h.asked {
		return
	}
	first, seen := h.first[e]
	if !seen {
		put(&h.first, e, by.link.peer)
	}
	if copies&protocol.Twice != 0 || (seen && first != by.link.peer && e.scope.s.holds(first, e.scope)) {
		put(&h.safe, e, true)
		e.scope.s.wakeIn(0)
	}
}

func (sc *scope) tickHandOver() {
	s, h := sc.s, sc.handOver
	if h == nil {
		return
	}
	if slices.ContainsFunc(h.tips, (*entry).beyondHandOver) {
		h.tips = h.owed(sc)
	}
	h.tips = slices.DeleteFunc(h.tips, func(e *entry) bool { return h.safe[e] })
	if len(h.tips) == 0 {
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
	holders := 0
	for _, c := range s.channels {
		if (holders < 2 || h.isShort(c.link.peer)) && c.usable() && s.holds(c.link.peer, sc) {
			holders++
			h.asked = true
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
		if _, seen := h.first[e]; h.asked && !seen {
			lacked[e.doc] = true
		}
	}
	sc.recall(slices.DeleteFunc(slices.Clone(sc.documents), func(d *document) bool { return !lacked[d] }))
	for _, e := range sc.entries {
		if len(lacked) == 0 || len(list) == confirmsPerRound {
			break
		}
		if _, seen := h.first[e]; !seen && !e.damaged && !e.bare() && (e.kind == item.Epoch || lacked[e.doc]) {
			list = append(list, e)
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
	slices.Sort(refs)
	sc.contents, sc.handOver = contents{}, nil
	sc.main.digest, sc.sealed.digest = digest.Set{}, digest.Set{}
	n.audit(Audit{Kind: AuditErased, Space: s.id, Scope: sc.id})
	n.disk.remove(removal{refs: refs, lost: true, done: func() { n.emit(Event{Kind: ScopeErased, Space: s.id, Scope: sc.id}) }})
	n.Budget.grew()
	s.reroute()
	s.wakeChannels()
}
