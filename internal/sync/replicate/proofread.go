package replicate

import (
	"errors"
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/history"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// A peer that hands a scope over erases its copy on the strength of receipts, and a disk does not say when it has lost a sector.
// So where that copy may be the last good one, a holder reads all of its own before it answers.

// proofreading is how far a scope's copy has been read for that.
type proofreading struct {
	// through is how many records the space had when the last finished reading began, and begun the same for the one under way, or zero.
	through, begun int
	// next is the seq to go on from.
	next   uint64
	askers []*heldQuestions
	// damaged is what the readings have found. Some may have been repaired since.
	damaged []*history.Entry
}

// heldQuestions are one channel's questions about a scope that it hands over.
type heldQuestions struct {
	channel *channel
	// records is how many the space had at the first. A reading that began with those began after the scope was lost.
	records int
	list    []*protocol.Confirm
}

func (pr *proofreading) questionsOf(c *channel) *heldQuestions {
	if i := slices.IndexFunc(pr.askers, func(q *heldQuestions) bool { return q.channel == c }); i >= 0 {
		return pr.askers[i]
	}
	pr.askers = append(pr.askers, &heldQuestions{channel: c, records: c.space.recordCount()})
	return pr.askers[len(pr.askers)-1]
}

// forget follows the end of a channel, or of its hand-over.
func (pr *proofreading) forget(c *channel) {
	pr.askers = slices.DeleteFunc(pr.askers, func(q *heldQuestions) bool { return q.channel == c })
}

// holdsBack reports whether a question must wait for a reading, and then keeps it. Otherwise it asks for what the reading found damaged.
func (rs *receipts) holdsBack(sc *history.Scope, m *protocol.Confirm) bool {
	c, pr := rs.channel, &workOf(sc).proofreading
	s := c.space
	if c.shares(sc.Main) || len(s.graph.Hosts()) > 1 && !c.withFormerHost() {
		return false
	}
	held := pr.questionsOf(c)
	if pr.through >= held.records {
		pr.damaged = slices.DeleteFunc(pr.damaged, func(e *history.Entry) bool { return !e.Damaged || e.Erased })
		if len(pr.damaged) > 0 && m.Relay && !s.room.short() {
			c.want(history.IDs(pr.damaged[:min(len(pr.damaged), protocol.MaxIDs)]))
		}
		return false
	}
	if len(held.list) < confirmsPerRound/protocol.MaxIDs { // The rest are asked again.
		held.list = append(held.list, m)
	}
	d := &s.n.disk
	if !slices.Contains(d.unread, sc) {
		d.unread = append(d.unread, sc)
		s.n.wakeAt(s.n.now)
	}
	return true
}

// proofread reads the next page of the scope whose turn it is. It is part of a sweep.
func (d *disk) proofread() {
	n := d.node
	sc, page, next := d.nextUnread()
	if sc == nil {
		return
	}
	var damaged []*history.Entry
	var failure error
	for _, at := range page {
		if _, err := n.verify(at); errors.Is(err, ErrDamaged) {
			damaged = append(damaged, at.Entry)
		} else if err != nil && !errors.Is(err, ErrNotFound) {
			failure = err
		}
	}
	n.lock()
	defer n.unlock()
	pr := &workOf(sc).proofreading
	pr.damaged, d.unread = append(pr.damaged, damaged...), append(collect.Remove(d.unread, sc), sc)
	if failure != nil { // The page is read again.
		d.sweepAt = n.now.Add(pace.RetryEvery)
	} else if pr.next = next; next == 0 {
		d.unread = collect.Remove(d.unread, sc)
		finishProofreading(sc)
	}
}

// nextUnread returns that scope or nil, the page, and the seq that follows it or zero.
func (d *disk) nextUnread() (sc *history.Scope, page []history.Location, next uint64) {
	d.node.lock()
	defer d.node.unlock()
	if len(d.unread) == 0 {
		return nil, nil, 0
	}
	sc = d.unread[0]
	pr := &workOf(sc).proofreading
	if pr.begun == 0 {
		pr.begun = spaceOf(sc.Space).recordCount()
	}
	entries, next := sc.EntriesFrom(pr.next, history.EverySeq)
	size := 0
	for _, e := range entries {
		if size >= proofreadBytes {
			return sc, page, e.Seq
		} else if !e.Erased && !e.Bare() && !e.Dispensable() {
			page, size = append(page, e.Location()), size+int(e.Size)
		}
	}
	return sc, page, next
}

func finishProofreading(sc *history.Scope) {
	pr := &workOf(sc).proofreading
	pr.through, pr.begun = pr.begun, 0
	for _, held := range pr.askers {
		list := held.list
		held.list = nil
		for _, m := range list {
			held.channel.receipts.onConfirm(m)
		}
	}
}
