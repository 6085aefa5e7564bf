package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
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
	tips []*history.Entry
	// byHost is set if this node lost the scope as a host.
	byHost bool
	// first is the first holder to have confirmed an item, and known what all the receipts for it have shown.
	first map[*history.Entry]identity.DeviceID
	known map[*history.Entry]protocol.Copies
	// holders have given those receipts, and hosted are the items for which one was a host.
	holders []identity.DeviceID
	hosted  map[*history.Entry]bool
	// short has, by document, the hosts that need its erased items.
	short map[*history.Document][]identity.DeviceID
	// inDoubtOn has those of them that have confirmed an item all the same.
	inDoubtOn map[*history.Entry][]identity.DeviceID
	// named is set once this node has made receipts for what it held, and asked once the tips have been offered.
	named, asked bool
	retry        pace.Backoff
}

func setHeld(sc *history.Scope, held bool) {
	if sc.Held == held {
		return
	}
	s := spaceOf(sc.Space)
	sc.Held, workOf(sc).handOver, workOf(sc).keys = held, nil, wantedKeys{}
	if held {
		if sc.StaleSupport {
			s.Recounts.At = s.wakeIn(history.RecountAfter)
		}
		if len(sc.Erasures.Limbo) > 0 { // What was kept out of the hand-over would otherwise be fetched a second time.
			sc.BringBack()
		}
		for _, d := range sc.Documents { // Let back in before the erasure.
			d.AnnounceChange()
		}
		s.backfill.replan()
		return
	}
	sc.WithdrawHidden()
	s.n.Writes.wakeAll()
	sc.Exporting++
	startHandOver(sc)
	s.outbox.duties.add(s, &duty{
		event:  observe.Event{Kind: observe.ScopeLost, Space: s.id, Scope: sc.ID},
		needed: func() bool { return !sc.Held },
		done:   func() { sc.Exporting--; s.wakeIn(0) },
	})
}

func startHandOver(sc *history.Scope) {
	workOf(sc).handOver = &handOver{byHost: sc.Space.Dismissed()}
	workOf(sc).handOver.tips = workOf(sc).handOver.owed(sc)
	workOf(sc).handOver.retry.Start(spaceOf(sc.Space).wakeIn(0))
}

// confirmed counts a receipt that came after the scope was lost.
func (h *handOver) confirmed(e *history.Entry, by *channel, copies protocol.Copies) {
	if h == nil || !h.asked {
		return
	}
	if !slices.Contains(h.holders, by.link.peer) {
		h.holders = append(h.holders, by.link.peer)
	}
	if by.knownHost() {
		collect.Put(&h.hosted, e, true)
	}
	first, seen := h.first[e]
	if !seen {
		collect.Put(&h.first, e, by.link.peer)
	}
	if seen && first != by.link.peer {
		copies |= protocol.Twice
	}
	if by.host && slices.Contains(h.short[e.Doc], by.link.peer) { // Hosts do not confirm to each other what is in doubt, so none can speak for most.
		collect.Put(&h.inDoubtOn, e, append(collect.Remove(h.inDoubtOn[e], by.link.peer), by.link.peer))
		if 2*len(h.inDoubtOn[e]) > len(by.space.graph.Hosts()) {
			copies |= protocol.OnMost
		}
	}
	if collect.Put(&h.known, e, h.known[e]|copies); h.safe(e) {
		spaceOf(e.Scope.Space).wakeIn(0)
	}
}

func (h *handOver) safe(e *history.Entry) bool {
	wanted := protocol.Twice
	switch {
	case e.Doc == nil: // Only hosts take all of these, and another member can give a key again.
		wanted = protocol.OnMost
	case h.byHost:
		wanted |= protocol.OnMost
	}
	return h.known[e]&wanted == wanted && !h.awaitsHost(e)
}

// awaitsHost reports whether an item may be on devices alone, in a space that has hosts.
func (h *handOver) awaitsHost(e *history.Entry) bool {
	return !h.byHost && !h.hosted[e] && (e.Direct || e.Own() && e.Copies < history.OnMostHosts) && len(spaceOf(e.Scope.Space).graph.Hosts()) > 0
}

// done reports whether nothing is left that anyone could take.
func (h *handOver) done(sc *history.Scope) bool {
	return len(h.tips) == 0 || !slices.ContainsFunc(h.tips, func(e *history.Entry) bool { return e.Kind != item.Envelope }) &&
		!slices.ContainsFunc(spaceOf(sc.Space).channels, func(c *channel) bool { return c.host && c.link.well() })
}

func (c *channel) withFormerHost() bool {
	return slices.Contains(c.space.graph.FormerHosts(), c.link.peer)
}

// needed reports whether this dismissed host has yet to hand over what it holds, or to have its vote counted.
func (s *space) needed() bool {
	return s.graph != nil && !s.host && s.Dismissed() &&
		(s.pending.concerns(s.n.self) || slices.ContainsFunc(s.Scopes, func(sc *history.Scope) bool { return workOf(sc).handOver != nil }))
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

func tickHandOver(sc *history.Scope) {
	s, h := spaceOf(sc.Space), workOf(sc).handOver
	if h == nil {
		return
	}
	if slices.ContainsFunc(h.holders, func(holder identity.DeviceID) bool { return !s.holds(holder, sc) }) {
		startHandOver(sc) // Its word counts for nothing now. A removed owner may have appointed it.
		h = workOf(sc).handOver
	}
	if slices.ContainsFunc(h.tips, (*history.Entry).BeyondHandOver) {
		h.tips = h.owed(sc)
	}
	h.tips = slices.DeleteFunc(h.tips, h.safe)
	if h.done(sc) {
		if sc.Exporting == 0 && !s.pending.awaitsOthersCut() {
			workOf(sc).handOver = nil
			sc.Erase()
		}
		return
	}
	if !s.due(h.retry.At) {
		return
	}
	h.retry.Again(s.wakeIn)
	tips, rest := history.IDs(h.tips[:min(len(h.tips), confirmsPerRound)]), history.IDs(unconfirmedIn(sc))
	holders, needsHost := 0, slices.ContainsFunc(h.tips, h.awaitsHost)
	for _, c := range s.channels {
		if (holders < 2 || h.byHost || h.isShort(c.link.peer) || needsHost && c.knownHost()) && c.usable() && s.holds(c.link.peer, sc) {
			if h.asked = true; c.knownHost() || s.fresh.Serves(s.n.now) { // The gate lets nothing through to any other.
				holders++
			}
			for batch := range slices.Chunk(rest, protocol.MaxIDs) {
				c.receipts.ask(protocol.Confirm{Scope: sc.ID, IDs: batch})
			}
			for batch := range slices.Chunk(tips, protocol.MaxIDs) {
				c.receipts.ask(protocol.Confirm{Scope: sc.ID, Relay: true, IDs: batch})
			}
		}
	}
	if len(h.tips) > len(tips) || len(rest) == confirmsPerRound {
		h.retry.Start(s.wakeIn(pace.RetryEvery))
	}
}

// unconfirmedIn returns what the tips that nobody had may need, in order, so that
// a holder can ask for all that it lacks at once.
func unconfirmedIn(sc *history.Scope) (list []*history.Entry) {
	h := workOf(sc).handOver
	lacked := map[*history.Document]bool{}
	for _, e := range h.tips {
		if _, seen := h.first[e]; h.asked && !seen && e.Doc != nil {
			lacked[e.Doc] = true
		}
	}
	sc.Recall(slices.DeleteFunc(slices.Clone(sc.Documents), func(d *history.Document) bool { return !lacked[d] }))
	if len(lacked) == 0 {
		return nil
	}
	offer := func(e *history.Entry) {
		if _, seen := h.first[e]; !seen && !e.Damaged && !e.Bare() && len(list) < confirmsPerRound {
			list = append(list, e)
		}
	}
	for _, e := range sc.ErasuresOf(lacked) {
		offer(e)
	}
	for _, e := range sc.Entries {
		if e.Kind == item.Epoch || lacked[e.Doc] {
			offer(e)
		}
	}
	return list
}

// beginsHandOver reports, once, that a scope is being handed over.
func (s *space) beginsHandOver(sc *history.Scope) bool {
	h := workOf(sc).handOver
	if h == nil || h.named {
		return false
	}
	h.named = true
	return true
}
