package replicate

import (
	"harborline/internal/sync/heartbeat"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// heart sends and takes a link's Progress messages. Package heartbeat says when, and what they show.
type heart struct {
	link     *Link
	sender   heartbeat.Sender
	listener heartbeat.Listener
	news     heartbeat.News[sharedSet, *history.Entry]
	// wanted is set while a beat is to go whether or not anything else does.
	wanted bool
}

// sharedSet is one set on one channel.
type sharedSet struct {
	channel *channel
	set     *history.ItemSet
}

func (ss sharedSet) live() bool { return !ss.channel.closed && ss.channel.shares(ss.set) }

func (h *heart) tick() {
	now := h.link.n.now
	if h.sender.Due(now) || h.news.Due(now) || h.news.Owes() && !h.sender.Beating(now) {
		h.beatNow()
	}
}

func (h *heart) beatNow() {
	h.wanted = true
	h.link.pumpNow.Ring()
}

// collect adds a beat to the write that is being made, if it is time for one.
func (h *heart) collect() {
	l := h.link
	now := l.n.now
	leaving := l.port.Pending() > 0 || len(l.writer.laden) > 0 || l.liveness.pingWanted
	if !h.wanted && (!leaving || !h.sender.Rides(now) && !h.news.Rides(now)) {
		return
	}
	h.wanted = false
	m := &protocol.Progress{Since: protocol.NoBeat}
	if since, beating := h.sender.Beat(now); beating {
		m.Since = protocol.ElapsedOf(since)
	}
	names, namedAt := h.news.TakeNames()
	var named pace.Batches[sharedSet, item.ID]
	for _, name := range names {
		if name.Set.live() && !name.Item.Erased {
			named.Add(name.Set, name.Item.ID)
		}
	}
	named.Each(func(ss sharedSet, ids []item.ID) {
		m.Notes = append(m.Notes, protocol.Note{Channel: ss.channel.number, Set: ss.set.Set, IDs: ids})
	})
	for _, ss := range h.news.TakeSums(now) {
		if ss.live() && ss.channel.compare.sumWillDo(ss.set) {
			m.Notes = append(m.Notes, protocol.Note{Channel: ss.channel.number, Set: ss.set.Set, Sum: ss.set.Digest.Sum()})
		}
	}
	for _, note := range l.port.OfferProgress(m) { // The channel's own messages wait until the gate lets them go.
		c := l.channels[note.Channel]
		if len(note.IDs) > 0 {
			c.hints.sendLate(&protocol.Hint{Scope: note.Set.Scope, IDs: note.IDs}, namedAt)
		} else if set := c.compare.sharedSet(note.Set); set != nil {
			c.compare.book(set, 0)
		}
	}
}

func (h *heart) onProgress(m *protocol.Progress) {
	l := h.link
	if trip, counts := h.listener.Hear(l.n.now, m.Since.Duration()); counts {
		l.liveness.onBeat(trip)
	}
	for _, note := range m.Notes {
		switch c := l.channels[note.Channel]; {
		case c == nil || !c.heedsContent():
		case len(note.IDs) > 0:
			c.space.asking.onHint(c, &protocol.Hint{Scope: note.Set.Scope, IDs: note.IDs})
		default:
			c.compare.onSum(note)
		}
	}
}

// expectSum follows a change of a set. Pushes should have kept the two ends equal, and their sums will show it.
func (cs *comparisons) expectSum(set *history.ItemSet) {
	if c := cs.channel; c.opener && c.shares(set) {
		if with := c.feed.supplier(); with.mode == protocol.Full {
			with.link.heart.news.Changed(c.link.n.now, sharedSet{with, set})
		}
	}
}

// sumWillDo reports whether equal sums would show all that a comparison does. Otherwise it books one.
func (cs *comparisons) sumWillDo(set *history.ItemSet) bool {
	c, v := cs.channel, &cs.sets[set.Slot]
	if c.mode != protocol.Full {
		return false
	}
	if c.opener && (!v.settled() || v.bulk != noBulk || c.lag.reasons != 0 || !cs.answerable()) {
		cs.book(set, 0)
		return false
	}
	return true
}

// onSum leaves it to the side that opened the channel to act on a difference, since that one knows what is on its way to it.
func (cs *comparisons) onSum(note protocol.Note) {
	c, set := cs.channel, cs.sharedSet(note.Set)
	if set == nil {
		return
	}
	same := set.Digest.Sum() == note.Sum
	if same && cs.settled() {
		cs.lastSync = c.link.n.now
	}
	if !c.opener {
		c.link.heart.news.Owe(sharedSet{c, set})
	} else if !same {
		cs.book(set, 0)
	}
}
