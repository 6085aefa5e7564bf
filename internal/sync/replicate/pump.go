package replicate

import (
	"time"

	"harborline/internal/sync/gate"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// PumpWanted reports, once, whether anything has asked for a Pump. It is for a caller that drives the node itself.
func (l *Link) PumpWanted() bool { return l.pumpNow.Take() }

// Pump writes one batch of what is waiting, and reports whether to call it again.
// Only one goroutine may call it.
func (l *Link) Pump() (more bool, err error) {
	n := l.n
	n.lock()
	if l.closed {
		n.unlock()
		return false, ErrClosed
	}
	w := write{class: uplink.Small}
	more = l.collect(&w)
	n.unlock()

	if err := l.port.Flush(); err != nil {
		return false, err
	}
	if len(w.loads) > 0 {
		err = l.load(w.loads)
	}
	return more && err == nil, err
}

// write is what one Pump collects.
type write struct {
	// class is that of its least urgent content.
	class uplink.Class
	items []*entry
	// mark is set if a Ping should follow it, to learn when it has arrived.
	mark bool
	// loads must be read from disk before the link can go on.
	loads []load
}

// collect offers the link's waiting messages in order of priority, and reports whether more could follow at once.
func (l *Link) collect(w *write) (more bool) {
	for _, m := range l.control {
		l.port.Offer(0, m)
	}
	for _, number := range l.closing {
		l.port.Offer(number, &protocol.Close{})
	}
	l.control, l.closing, l.flushAt = nil, nil, time.Time{}

	ready := l.ready
	l.ready = nil
	for i, c := range ready {
		if l.port.Pending() >= batchBytes {
			l.ready = append(ready[i:], l.ready...)
			break
		}
		if c.queued = false; !c.closed {
			c.collectUrgent()
		}
	}
	l.collectRenewal()
	l.collectAnswers()
	l.collectPublic()

	result := l.takeTurn(w)
	for result == written && w.class <= uplink.Small && !w.mark && l.port.Pending() < uplink.SmallWrite {
		result = l.takeTurn(w)
	}
	l.finishWrite(w)
	return len(l.ready) > 0 || result != mustWait && len(l.laden) > 0
}

// collectUrgent offers all that needs no turn.
func (c *channel) collectUrgent() {
	if c.greeting {
		if c.greet(); c.closed {
			return
		}
	}
	if c.opener && c.mode != c.sentMode {
		c.sentMode = c.mode
		c.put(&protocol.SetMode{Mode: c.mode})
	}
	if c.records.announce && c.mayAnnounce() {
		c.sendHeads()
	}
	if !c.owesManyRecords() && c.sendRecords() {
		c.markReady()
	}
	if c.space != nil && len(c.space.routes.guests) > 0 {
		c.link.n.fetches.changed.fire() // A Fetch waits for the heads and records to have gone out.
	}
	if st := c.standing(); st != c.ours {
		c.ours = st
		c.put(&protocol.Update{Standing: st})
	}
	c.collectChecks()
	c.advance()
}

// finishWrite tells the scheduler of the write, and ends it with a Ping if anything wants one.
func (l *Link) finishWrite(w *write) {
	n, bytes := l.n, l.port.Pending()
	ping := l.pingWanted
	if l.paced() {
		// The first write measures the path, before there is any queue on it.
		ping = ping || w.mark || bytes > 0 && l.path.Sent() == 0 || len(l.laden) > 0 && l.path.Stuck()
	}
	if bytes > 0 || ping {
		l.sentAt, l.pingWanted = n.now, false
		if l.paced() {
			ping = n.uplink.Wrote(n.now, &l.path, bytes, w.class, ping)
		} else {
			n.uplink.Spend(n.now, &l.path, bytes, ping)
		}
	}
	if ping {
		l.port.Offer(0, &protocol.Ping{})
		for _, e := range w.items {
			l.flying = append(l.flying, flown{e, l.path.Sent()})
		}
	}
	n.awaitUplink()
}

// awaitUplink asks for a tick when the next turn is due.
func (n *Node) awaitUplink() {
	if at := n.uplink.Next(); !at.IsZero() {
		n.wakeAt(at)
	}
}

// load reads items from disk, outside the lock. One that cannot be read is marked damaged, and so skipped.
func (l *Link) load(loads []load) error {
	messages := make([]*protocol.Item, len(loads))
	for i, ld := range loads {
		if it, payload, err := l.n.read(ld.at); err == nil {
			messages[i] = &protocol.Item{Flags: ld.slot.flags, Item: it, Payload: payload}
		} else if exhausted(err) {
			return err // Ending the connection frees a descriptor.
		}
	}
	l.n.lock()
	defer l.n.unlock()
	for i, ld := range loads {
		if messages[i] != nil {
			ld.slot.message = messages[i]
		}
	}
	return nil
}

func (l *Link) collectAnswers() {
	for _, a := range l.answers {
		if a.channel.closed || l.port.Offer(0, a.blob) != gate.Send {
			l.port.Offer(0, &protocol.Absent{Request: a.blob.Request})
		}
	}
	l.answers = nil
}
