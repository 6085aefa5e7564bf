package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// recordFlow is how far the two ends of a channel have got with the space's records.
// After one exchange of heads, each pushes every record that it adds. But a host offers a long run by its heads,
// and sends what the heads that come back do not cover. A device answers one host at a time, and a host at once.
type recordFlow struct {
	channel *channel
	// heard is set once the other end has announced its heads.
	heard bool
	// announce is set while this end owes its own.
	announce bool
	// offered is set while the records from next on wait for the other end's answer.
	offered bool
	// ask is set while the other end's heads are wanted anew. Only they show which void grants a former member may be told of.
	ask bool
	// announced is how many records this end had when it last sent its heads.
	announced int
	// keptOut is the first late record from the other end that was not taken, for want of a verdict. Nor is what builds on it.
	keptOut *authority.Record
	// unreadable is set once the other end has sent a record whose form this version does not know.
	unreadable bool
	// far is set if this node is far behind the other end, and has yet to tell it so.
	far bool
	// known are records that the other end holds, with their past.
	known []authority.RecordID
	// missing are the heads that it announced and that are not here yet.
	missing []authority.RecordID
	// beforeGrants are its heads without the long run of grants that it announced, if it did.
	beforeGrants []authority.RecordID
	// Still to be sent are the records at the positions in backlog, and from next on.
	backlog []int
	next    int
	// removal is what the other end may know of, if it is a former member.
	removal []authority.RecordID
}

func (f *recordFlow) allSent() bool {
	return len(f.backlog) == 0 && f.next == f.channel.space.recordCount() && !f.announce
}

// firstUnsent returns the position of the first record that has yet to be sent.
func (f *recordFlow) firstUnsent() int {
	if len(f.backlog) > 0 {
		return f.backlog[0]
	}
	return f.next
}

// onlyGrantsDiffer reports whether a long run of grants is under way, and neither end lacks any other record of the other's.
func (f *recordFlow) onlyGrantsDiffer() bool {
	s := f.channel.space
	switch {
	case !f.heard || s.graph == nil:
		return false
	case len(f.missing) > 0:
		if len(f.beforeGrants) == 0 || s.lacksAny(f.beforeGrants) {
			return false
		}
	case !f.offered && len(f.backlog) == 0:
		return false
	}
	ours := s.graph.BeforeGrants()
	return f.firstUnsent() >= ours.Len || ours.Heads != nil && s.graph.CoversAll(f.known, ours.Heads)
}

// yieldsTo reports whether an item that the gate would let out goes ahead of the records that are owed.
// One that cites them is of no use without them.
func (f *recordFlow) yieldsTo(it *item.Item) bool {
	return it != nil && !slices.ContainsFunc(it.Heads, func(head authority.RecordID) bool {
		at, _ := f.channel.space.graph.Position(head)
		return at >= f.firstUnsent()
	})
}

// backed leaves out of a standing the new claims that rest on records which the other end has yet to hear of.
// It would take them to speak of the records that it has.
func (f *recordFlow) backed(st protocol.Standing) protocol.Standing {
	c := f.channel
	if c.membership != authority.Member || c.opener && !f.heard || f.allSent() || f.announced == c.space.recordCount() {
		return st
	}
	if st&protocol.Ready != 0 && c.ours&(protocol.Ready|protocol.RecordsLate) != protocol.Ready {
		st |= protocol.RecordsLate
	}
	return c.ours&protocol.Choosing | st&^((protocol.Witness|protocol.Parting)&^c.ours)
}

func (f *recordFlow) reassess(membership authority.Membership) {
	c := f.channel
	g := c.space.graph
	c.admission.setStrange(c.admission.strange() && membership == authority.Stranger)
	if f.keptOut != nil && (g.Has(f.keptOut.ID()) || c.membership != membership) {
		c.link.port.Close() // It sends the rest again on a new connection.
	}
	var removal []authority.RecordID
	if membership == authority.Former {
		removal = g.Removal(c.link.peer)
	}
	if membership != c.membership || !slices.Equal(removal, f.removal) {
		// Records were withheld from it that it may have now.
		if f.heard && c.membership != authority.Member {
			f.replan(0)
		}
		f.ask = c.space.host && c.membership == authority.Member && membership == authority.Former && slices.ContainsFunc(g.Void(), func(id authority.RecordID) bool {
			return isGrant(g.Record(id)) && !g.Covers(f.known, id)
		})
		c.membership, f.removal, f.announce, f.offered = membership, slices.Clone(removal), true, false
	}
	if len(f.missing) > 0 {
		if f.missing = c.space.absent(f.missing); len(f.missing) == 0 {
			f.broughtAll()
			f.replan(f.next) // Much of what arrived meanwhile is in the past of its heads.
			f.pruneBacklog()
			f.afterAgreeing()
		}
	}
}

// offerIfMany holds a long run of new records back until the other end has said what it lacks.
func (f *recordFlow) offerIfMany() {
	if s := f.channel.space; s != nil && f.worthOffering(s.recordCount()-f.next) && f.pushes() {
		f.offered, f.announce = true, true
	}
}

// worthOffering reports whether to ask the other end before sending it so many records.
func (f *recordFlow) worthOffering(count int) bool {
	c := f.channel
	return count > recordsPerFrame && f.heard && (c.space.host || c.withRelay()) && c.membership == authority.Member
}

// pushes reports whether new records may go. They are held back while the other end's are awaited: it may have them all.
func (f *recordFlow) pushes() bool {
	return len(f.missing) == 0 && !f.offered && !f.channel.space.secondHand.withheldFrom(f.channel)
}

// skip follows a record that the other end has sent, though it was here already.
func (f *recordFlow) skip(id authority.RecordID) {
	if c := f.channel; c.membership == authority.Member && f.heard && f.next < c.space.recordCount() && c.space.graph.At(f.next).ID() == id {
		f.next++
		c.wake()
	}
}

// takeAnswer plans to send what the other end lacks of an offer. If many more have come since, those are offered in their turn.
func (f *recordFlow) takeAnswer() {
	from := max(f.next, f.announced)
	f.replan(f.next)
	i, _ := slices.BinarySearch(f.backlog, from)
	if f.offered = f.worthOffering(len(f.backlog) - i); f.offered {
		f.backlog, f.next, f.announce = f.backlog[:i], from, true
	}
}

// replan works out afresh which records the other end lacks, from a position on.
func (f *recordFlow) replan(from int) {
	s := f.channel.space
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
func (f *recordFlow) pruneBacklog() {
	g := f.channel.space.graph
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
func (f *recordFlow) sendHeads() {
	c := f.channel
	f.announce, c.ours = false, c.standing()
	m := &protocol.Heads{Standing: c.ours &^ protocol.Declined, Ask: !f.heard || f.offered || f.ask}
	c.ours, f.ask = m.Standing, false
	if c.membership != authority.Stranger {
		g := c.space.graph
		if m.Heads = f.removal; c.membership == authority.Member {
			m.Heads, f.announced = g.Heads(), g.Len()
			if before := g.BeforeGrants(); g.Len()-before.Len > recordsPerFrame {
				m.BeforeGrants = before.Heads
			}
		}
		// Too many can only be a member's doing. The rest are still pushed, as records that the other end seems to lack.
		m.Heads = m.Heads[:min(len(m.Heads), item.MaxHeads)]
		if m.Landmarks = landmarks(g, m.Heads); c.parked() { // It says what it need not be sent, and promises nothing.
			m.Heads, m.BeforeGrants, m.Landmarks = nil, nil, slices.Concat(m.Heads[:min(len(m.Heads), protocol.MaxLandmarks-len(m.Landmarks))], m.Landmarks)
		}
	}
	c.put(m)
	if len(f.missing) > 0 {
		c.compare.awaitAnswer()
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

func (f *recordFlow) onHeads(m *protocol.Heads) {
	c := f.channel
	s := c.space
	first := !f.heard
	f.heard, f.announce = true, f.announce || m.Ask
	if c.admission.strange() && len(m.Heads)+len(m.Landmarks)+len(m.BeforeGrants) > maxStrangeHeads {
		f.heard, m.Heads, m.Landmarks, m.BeforeGrants = false, nil, nil, nil // It is asked again if it turns out to be known.
	}
	f.beforeGrants = m.BeforeGrants
	if f.known, f.missing = slices.Concat(m.Heads, m.Landmarks, m.BeforeGrants), m.Heads; c.withRelay() {
		f.missing = nil
	}
	c.onStanding(m.Standing)
	c.wake()
	if c.admission.strange() {
		return
	}
	if f.missing = s.absent(f.missing); len(f.missing) > 0 && (c.opener || c.host) {
		s.fresh.Expect(s.n.now)
	}
	if c.opener && (first || m.Ask && c.host && !s.host) {
		lacked := len(s.absent(m.Landmarks))
		if f.far = lacked >= farBehind; lacked >= veryFarBehind && c.host {
			s.recordTurn.chooseSource()
		}
	}
	if f.offered {
		f.takeAnswer()
	}
	if first {
		if c.opener {
			c.link.liveness.observeRoundTrip(s.n.now.Sub(c.opened))
		}
		f.replan(0)
		for _, set := range s.Sets[:len(c.compare.sets)] {
			c.compare.restart(set)
		}
	} else {
		f.pruneBacklog() // It may have said little at first, taking this node for a stranger.
	}
	c.votes.heardHeads = true
	f.afterHearing()
}

func (f *recordFlow) afterHearing() {
	c := f.channel
	s := c.space
	if c.opener || c.host {
		s.reroute()
		s.askAgain()
	}
	s.standing.updatePause()
	if c.matters() {
		s.standing.step()
	}
	if c.answered() {
		f.afterAgreeing()
	}
	c.wake()
	s.n.fetches.changed.fire()
}

// afterAgreeing follows the arrival of all the records that the other end announced.
func (f *recordFlow) afterAgreeing() {
	c := f.channel
	c.lease.renewSoon()
	c.space.pending.recheck()
	c.space.review.share(c)
	c.space.late.canvass.ask(c)
}

// leftToHosts reports whether the other end is a new host, or a relay, that lacks many records, which
// another host can give it. If every member sent them too, it would be swamped.
func (f *recordFlow) leftToHosts() bool {
	c := f.channel
	s := c.space
	return len(f.backlog) > manyRecords && (c.host && c.theirs&protocol.Witness == 0 || c.withRelay()) && !s.host && !s.graph.IsOwner(s.n.self) &&
		slices.ContainsFunc(s.channels, func(other *channel) bool { return other.host && other.usable() && other.theirs&protocol.Witness != 0 })
}

// sendFrame sends one frame of records, and reports whether more could follow.
func (f *recordFlow) sendFrame() bool {
	c := f.channel
	s := c.space
	if !f.heard || s == nil || s.graph == nil {
		return false
	}
	if c.membership == authority.Stranger || s.relaying {
		f.backlog, f.next = nil, s.recordCount()
		return false
	}
	if f.leftToHosts() || s.recordTurn.awaitsRun() {
		return false
	}
	var list []*authority.Record
	more := func() bool { return len(f.backlog) > 0 || f.next < s.recordCount() && f.pushes() }
	for size := 0; more() && len(list) < recordsPerFrame && size < batchBytes; {
		var r *authority.Record
		if len(f.backlog) > 0 {
			r, f.backlog = s.graph.At(f.backlog[0]), f.backlog[1:]
		} else {
			r = s.graph.At(f.next)
			f.next++
		}
		if (c.membership == authority.Member || s.graph.Covers(f.removal, r.ID())) && !s.outdated.withholds(s, r) {
			list, size = append(list, r), size+len(r.Bytes())
		}
	}
	if len(list) > 0 {
		c.votes.mark(list)
		c.put(&protocol.Records{List: list})
	}
	if more() {
		return true
	}
	f.backlog = nil
	c.lag.inspectRecords()
	if len(list) > 0 && c.standing() != c.ours {
		c.markReady() // A claim may have waited for these.
	}
	if len(list) > 0 && len(f.missing) == 0 {
		f.known = append(f.known, f.removal...)
	}
	return false
}

// unknown filters, in place, the records that the channel's space does not have yet.
func (f *recordFlow) unknown(raws [][]byte, ids []authority.RecordID) [][]byte {
	c := f.channel
	if c.admission.declined || c.withRelay() || (c.admission.stage == introduced && c.space == nil && !c.link.n.cfg.Community) {
		return nil
	}
	var g *authority.Graph
	if c.space != nil {
		g = c.space.graph
	} else if c.admission.offer != nil {
		g = c.admission.offer.graph
	}
	if g == nil {
		return raws
	}
	kept := raws[:0]
	for i, raw := range raws {
		if !g.Has(ids[i]) {
			kept = append(kept, raw)
		} else {
			f.skip(ids[i])
		}
	}
	return kept
}

func (f *recordFlow) onRecords(records []*authority.Record) error {
	c := f.channel
	records, err := c.admission.introduce(records)
	if len(records) == 0 {
		return err
	}
	s := c.space
	if s == nil {
		return c.admission.consider(records)
	}
	if !c.space.rations.mayBring(c, records) {
		return errOverBudget
	}
	if c.admission.offer != nil { // Another peer's offer was adopted while this one was under way.
		records = slices.Concat(allRecords(c.admission.offer.graph), records)
		c.admission.dropOffer()
	}
	for _, r := range records { // Another peer may have brought it while it was being verified.
		f.skip(r.ID())
	}
	defer s.secondHand.note(c, s.recordCount())
	return s.apply(records, c)
}

// onUnreadable counts records as announced and missing for as long as the channel lasts. So the other end gives this node no lease
// in this space and is never in step with it there, while the link goes on serving their other spaces.
func (f *recordFlow) onUnreadable(ids []authority.RecordID) {
	c := f.channel
	if len(ids) == 0 || f.unreadable || c.space == nil {
		return
	}
	f.unreadable, f.missing = true, slices.Concat(f.missing, ids)
	c.space.standing.updatePause()
	c.restep()
	c.space.reroute()
}

// owesMany reports whether the records that could go now are more than one frame holds.
func (f *recordFlow) owesMany() bool {
	c := f.channel
	if !f.heard || c.admission.strange() || c.space == nil || c.space.graph == nil {
		return false
	}
	owed := len(f.backlog)
	if f.pushes() {
		owed += c.space.recordCount() - f.next
	}
	return owed > recordsPerFrame && !f.leftToHosts() && !c.space.recordTurn.awaitsRun()
}

// took follows new records from the other end.
func (f *recordFlow) took(bytes int) {
	c := f.channel
	s, t := c.space, &c.space.recordTurn
	c.link.broughtRecords = true
	if !s.witnessed && bytes >= longRunBytes && len(f.missing) > 0 {
		if t.arrivingUntil = s.wakeIn(turnPatience); t.holder == nil {
			t.take(c)
		} else if t.holder == c {
			t.lapses = 0 // Busy hosts may be left many times in one long run.
		}
	}
	t.extend(c, bytes)
}

// broughtAll follows the arrival of all the records that the other end announced.
func (f *recordFlow) broughtAll() {
	c := f.channel
	t := &c.space.recordTurn
	if t.holder == c && !t.arrivingUntil.IsZero() {
		t.arrivingUntil = c.space.wakeIn(0)
	}
	t.end(c)
	f.announce = f.announce || c.space.relaying && !c.host // A reader may have left them to the hosts.
}

// waitsToAnnounce reports whether the other end would answer this node's heads with a long run of records.
func (f *recordFlow) waitsToAnnounce() bool {
	c := f.channel
	return f.far && len(f.missing) > 0 || c.space != nil && !c.admission.strange() && c.space.recordTurn.awaitsRun()
}

// mayAnnounce reports whether to send this node's heads now. The other end answers
// them with every record that is missing here.
func (f *recordFlow) mayAnnounce() bool {
	c := f.channel
	if f.waitsToAnnounce() {
		if c.space.recordTurn.keepsWaiting(c) {
			return false
		}
		c.space.recordTurn.takeOver(c)
	}
	f.far = false
	return true
}

// tickAnnounce looks again at heads that were held back.
func (f *recordFlow) tickAnnounce() {
	c := f.channel
	if f.announce && (f.far || c.space.recordTurn.awaitsRun()) && !c.space.recordTurn.keepsWaiting(c) {
		c.wake()
	}
}
