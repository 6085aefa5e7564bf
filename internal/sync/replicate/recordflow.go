package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// recordFlow is how far the two ends of a channel have got with the space's records.
// After one exchange of heads, each pushes every record that it adds.
type recordFlow struct {
	// heard is set once the other end has announced its heads.
	heard bool
	// announce is set while this end owes its own.
	announce bool
	// heldBack is set once a record from the other end has been kept out of the graph.
	heldBack bool
	// far is set if this node is far behind the other end, and has yet to tell it so.
	far bool
	// known are records that the other end holds, with their past.
	known []authority.RecordID
	// missing are the heads that it announced and that are not here yet.
	missing []authority.RecordID
	// Still to be sent are the records at the positions in backlog, and from next on.
	backlog []int
	next    int
	// removal is what the other end may know of, if it is a former member.
	removal []authority.RecordID
}

func (c *channel) recordsSent() bool {
	return len(c.records.backlog) == 0 && c.records.next == c.space.recordCount() && !c.records.announce
}

func (c *channel) reassessRecords(membership authority.Membership) {
	f, g := &c.records, c.space.graph
	c.setStrange(c.strange && membership == authority.Stranger)
	if f.heldBack && membership == authority.Member {
		c.link.port.Close() // A member's graph must become this one's, so it sends them again.
	}
	var removal []authority.RecordID
	if membership == authority.Former {
		removal = g.Removal(c.link.peer)
	}
	if membership != c.membership || !slices.Equal(removal, f.removal) {
		// Records were withheld from it that it may have now.
		if f.heard && c.membership != authority.Member {
			c.replan(0)
		}
		c.membership, f.removal, f.announce = membership, slices.Clone(removal), true
	}
	if len(f.missing) > 0 {
		if f.missing = c.space.absent(f.missing); len(f.missing) == 0 {
			c.broughtAll()
			c.replan(f.next) // Much of what arrived meanwhile is in the past of its heads.
			c.pruneBacklog()
			c.afterAgreeing()
		}
	}
}

// replan works out afresh which records the other end lacks, from a position on.
func (c *channel) replan(from int) {
	f, s := &c.records, c.space
	f.next = s.recordCount()
	if from == 0 {
		f.backlog = nil
	}
	if s.graph != nil {
		lacks := s.graph.Missing(f.known)
		i, _ := slices.BinarySearch(lacks, from)
		f.backlog = append(f.backlog, lacks[i:]...)
	}
}

// pruneBacklog drops the records that the other end is now known to hold.
func (c *channel) pruneBacklog() {
	f, g := &c.records, c.space.graph
	if len(f.backlog) == 0 || g == nil {
		return
	}
	lacks := g.Missing(f.known)
	f.backlog = slices.DeleteFunc(f.backlog, func(i int) bool {
		_, found := slices.BinarySearch(lacks, i)
		return !found
	})
}

// sendHeads announces what the other end may know this node to hold.
func (c *channel) sendHeads() {
	c.records.announce, c.ours = false, c.standing()
	m := &protocol.Heads{Standing: c.ours &^ protocol.Declined, Ask: !c.records.heard}
	c.ours = m.Standing
	if c.membership != authority.Stranger {
		g := c.space.graph
		if m.Heads = c.records.removal; c.membership == authority.Member {
			m.Heads = g.Heads()
		}
		// Too many can only be a member's doing. The rest are still pushed, as records that the other end seems to lack.
		m.Heads = m.Heads[:min(len(m.Heads), item.MaxHeads)]
		m.Landmarks = landmarks(g, m.Heads)
	}
	c.put(m)
	if len(c.records.missing) > 0 {
		c.awaitAnswer()
	}
}

// landmarks picks records from the past of some heads, each twice as far back as the last.
func landmarks(g *authority.Graph, heads []authority.RecordID) (list []authority.RecordID) {
	last := 0
	for _, head := range heads {
		at, _ := g.Position(head)
		last = max(last, at)
	}
	whole := slices.Equal(heads, g.Heads()) // It saves a walk for each, which a tangled graph makes slow.
	for back := 1; back <= last; back *= 2 {
		if id := g.At(last - back).ID(); whole || g.Covers(heads, id) {
			list = append(list, id)
		}
	}
	return list
}

func (c *channel) onHeads(m *protocol.Heads) {
	f, s := &c.records, c.space
	first := !f.heard
	f.heard, f.announce = true, f.announce || m.Ask
	if c.strange && len(m.Heads)+len(m.Landmarks) > maxStrangeHeads {
		f.heard, m.Heads, m.Landmarks = false, nil, nil // It is asked again if it turns out to be known.
	}
	if f.known, f.missing = slices.Concat(m.Heads, m.Landmarks), m.Heads; c.withRelay() {
		f.missing = nil
	}
	c.onStanding(m.Standing)
	c.wake()
	if c.strange {
		return
	}
	if f.missing = s.absent(f.missing); len(f.missing) > 0 && (c.opener || c.host) {
		s.fresh.Expect(s.n.now)
	}
	if first {
		if c.opener {
			c.link.observeRoundTrip(s.n.now.Sub(c.opened))
			f.far = len(s.absent(m.Landmarks)) >= farBehind
		}
		c.replan(0)
		for _, sh := range s.shelves[:len(c.views)] {
			c.restartCompare(sh)
		}
	} else {
		c.pruneBacklog() // It may have said little at first, taking this node for a stranger.
	}
	c.afterHearing()
}

func (c *channel) afterHearing() {
	s := c.space
	if c.opener || c.host {
		s.reroute()
		s.askAgain()
	}
	s.updatePause()
	if c.matters() {
		s.step()
	}
	if c.answered() {
		c.afterAgreeing()
	}
	c.wake()
	s.n.fetches.changed.fire()
}

// afterAgreeing follows the arrival of all the records that the other end announced.
func (c *channel) afterAgreeing() {
	c.renewSoon()
	c.space.recheck()
	c.offerForReview()
}

// leftToHosts reports whether the other end is a new host or relay that lacks many records, which
// another host can give it. If every member sent them too, it would be swamped.
func (c *channel) leftToHosts() bool {
	s := c.space
	return len(c.records.backlog) > manyRecords && (c.host || c.withRelay()) && c.theirs&protocol.Witness == 0 && !s.host && !s.graph.IsOwner(s.n.self) &&
		slices.ContainsFunc(s.channels, func(other *channel) bool { return other.host && other.usable() && other.theirs&protocol.Witness != 0 })
}

// sendRecords sends one frame of records, and reports whether more could follow.
func (c *channel) sendRecords() bool {
	f, s := &c.records, c.space
	if !f.heard || s == nil || s.graph == nil {
		return false
	}
	if c.membership == authority.Stranger || s.relaying {
		f.backlog, f.next = nil, s.recordCount()
		return false
	}
	if c.leftToHosts() || s.awaitsRun() {
		return false
	}
	var list []*authority.Record
	// While its own records are awaited, new ones are held back: it may have them all.
	more := func() bool { return len(f.backlog) > 0 || (f.next < s.recordCount() && len(f.missing) == 0) }
	for size := 0; more() && len(list) < recordsPerFrame && size < batchBytes; {
		var r *authority.Record
		if len(f.backlog) > 0 {
			r, f.backlog = s.graph.At(f.backlog[0]), f.backlog[1:]
		} else {
			r = s.graph.At(f.next)
			f.next++
		}
		if c.membership == authority.Member || s.graph.Covers(f.removal, r.ID()) {
			list, size = append(list, r), size+len(r.Bytes())
		}
	}
	if len(list) > 0 {
		c.put(&protocol.Records{List: list})
	}
	if more() {
		return true
	}
	f.backlog = nil
	if len(list) > 0 && len(f.missing) == 0 {
		f.known = append(f.known, f.removal...)
	}
	return false
}

// unknown filters, in place, the records that the channel's space does not have yet.
func (c *channel) unknown(raws [][]byte, ids []authority.RecordID) [][]byte {
	if c.declined || c.withRelay() || (c.introduced && c.space == nil && !c.link.n.cfg.Community) {
		return nil
	}
	var g *authority.Graph
	if c.space != nil {
		g = c.space.graph
	} else if c.offer != nil {
		g = c.offer.graph
	}
	if g == nil {
		return raws
	}
	kept := raws[:0]
	for i, raw := range raws {
		if !g.Has(ids[i]) {
			kept = append(kept, raw)
		}
	}
	return kept
}

func (c *channel) onRecords(records []*authority.Record) error {
	records, err := c.introduce(records)
	if len(records) == 0 {
		return err
	}
	s := c.space
	if s == nil {
		return c.consider(records)
	}
	if !c.mayBring(records) {
		return errOverBudget
	}
	if c.offer != nil { // Another peer's offer was adopted while this one was under way.
		records = slices.Concat(allRecords(c.offer.graph), records)
		c.dropOffer()
	}
	// A host that is leaving still votes, and may bring a cut that was confirmed before its signer was removed.
	outsider := c.membership == authority.Former && !s.pending.concerns(c.link.peer) || c.membership == authority.Stranger && !c.opener
	if s.witnessed && s.graph != nil && outsider {
		return c.applyFromOutsider(records)
	}
	return s.apply(records, c)
}
