package replicate

import (
	"time"

	"harborline/internal/sync/gate"
	"harborline/internal/sync/protocol"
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
	loads := l.collect()
	if l.port.Pending() > 0 {
		l.sentAt = n.now
	}
	more = len(l.ready) > 0
	n.unlock()

	if err := l.port.Flush(); err != nil {
		return false, err
	}
	if len(loads) > 0 {
		err = l.load(loads)
	}
	return more && err == nil, err
}

// load is an item to read from disk for a queued message.
type load struct {
	slot *outgoing
	at   location
}

// collect offers the link's waiting messages in order of priority. It returns
// the items that must be read from disk before their lanes can go on.
func (l *Link) collect() (loads []load) {
	for _, m := range l.control {
		l.port.Offer(0, gate.View{}, m)
	}
	for _, number := range l.closing {
		l.port.Offer(number, gate.View{}, &protocol.Close{})
	}
	l.control, l.closing, l.flushAt = nil, nil, time.Time{}

	ready := l.ready
	l.ready = nil
	var served []*channel
	bulkTaken := false
	for i, c := range ready {
		if l.port.Pending() >= batchBytes {
			l.ready = append(l.ready, ready[i:]...)
			break
		}
		if c.closed {
			continue
		}
		busy := c.collectUrgent(&loads)
		switch {
		case len(c.lanes[bulkLane]) == 0 || c.closed:
		case bulkTaken: // One channel's bulk to a batch, and this one keeps its place.
			l.ready = append(l.ready, c)
			continue
		default:
			before := l.port.Pending() + len(loads)
			busy = c.drain(bulkLane, &loads) || busy
			bulkTaken = l.port.Pending()+len(loads) > before
		}
		if c.queued = busy; busy {
			served = append(served, c)
		}
	}
	l.ready = append(l.ready, served...)
	l.collectRenewal()
	l.collectAnswers()
	l.collectPublic()
	return loads
}

// collectUrgent offers everything but bulk, and reports whether some is left that could go.
func (c *channel) collectUrgent(loads *[]load) (busy bool) {
	if c.greeting {
		if c.greet(); c.closed {
			return false
		}
	}
	if c.opener && c.mode != c.sentMode {
		c.sentMode = c.mode
		c.put(&protocol.SetMode{Mode: c.mode})
	}
	if c.records.announce && c.mayAnnounce() {
		c.sendHeads()
	}
	busy = c.sendRecords()
	if c.space != nil && len(c.space.routes.guests) > 0 {
		c.link.n.fetches.changed.fire() // A Fetch waits for the heads and records to have gone out.
	}
	if st := c.standing(); st != c.ours {
		c.ours = st
		c.put(&protocol.Update{Standing: st})
	}
	c.collectChecks()
	for lane := controlLane; lane < bulkLane; lane++ {
		busy = c.drain(lane, loads) || busy
	}
	return busy
}

// drain offers a lane's messages in order, and reports whether some are left that could go.
func (c *channel) drain(lane laneID, loads *[]load) bool {
	l, queue := c.link, c.lanes[lane]
	if len(queue) == 0 || (lane != controlLane && !c.takesContent()) {
		return false
	}
	view, limit := c.view(), l.port.Pending()+batchBytes
	for len(c.lanes[lane]) > 0 {
		queue = c.lanes[lane]
		o := queue[0]
		switch {
		case l.port.Pending() >= limit:
			return true
		case o.message == nil && !o.entry.damaged && !o.entry.erased:
			if verdict := view.Content(l.peer, o.entry.scope.id); verdict == gate.Wait && o.flags&protocol.Live == 0 {
				return false
			} else if verdict != gate.Drop {
				*loads = planLoads(*loads, queue)
				return true
			}
		case o.message != nil:
			verdict := l.port.Offer(c.number, view, o.message)
			if verdict == gate.Wait {
				return false
			}
			if m, ok := o.message.(*protocol.Item); ok && verdict == gate.Send {
				l.n.stats.ItemsSent++
				l.n.stats.BlobsSent += uint64(len(m.Item.Blobs))
			}
		}
		l.heldBytes -= o.held
		queue[0], c.lanes[lane] = nil, queue[1:]
	}
	c.lanes[lane] = nil
	return false
}

// planLoads picks about a batch of items from the front of a lane.
func planLoads(loads []load, queue []*outgoing) []load {
	size := 0
	for _, o := range queue {
		if o.entry == nil {
			continue
		}
		if o.message == nil && !o.entry.damaged && !o.entry.erased {
			loads = append(loads, load{o, o.entry.location()})
		}
		if size += int(o.entry.size); size >= batchBytes {
			break
		}
	}
	return loads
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
		if a.channel.closed || l.port.Offer(0, a.channel.view(), a.blob) != gate.Send {
			l.port.Offer(0, gate.View{}, &protocol.Absent{Request: a.blob.Request})
		}
	}
	l.answers = nil
}
