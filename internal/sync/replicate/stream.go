package replicate

import (
	"errors"
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/carry"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// An author on a slow uplink sends a live version in pieces. Hosts and relays check each against the signed item and pass it
// on at once, so the upload and the copies of every hop overlap. The last piece goes as the whole item would have: only
// once the host has stored it. So nobody completes a version that the host refused.

// streams are the versions whose first pieces a host or a relay has passed on, the oldest first.
type streams struct {
	space *space
	list  []*stream
}

type stream struct {
	id item.ID
	// The feed and the takers have its blobs up to the index next.
	takers []*channel
	next   int
	// done is set once it is whole.
	done bool
}

// preparePiece checks a piece. Only the goroutine that reads the link calls it, so the assembler needs no lock.
func (l *Link) preparePiece(number protocol.Channel, p *protocol.Piece) (func() error, error) {
	if p.From == 0 {
		var isNew bool
		if err := l.finish(l.on(number, func(c *channel) error { isNew = c.intake.screen(headOf(p)); return nil })); err != nil {
			return nil, err
		}
		if !isNew {
			l.pieces.Ignore(p.ID)
		} else if err := p.Item.Verify(); err != nil {
			return nil, err
		} else {
			l.pieces.Begin(p.Item)
		}
	}
	switch next, whole, err := l.pieces.Add(p); {
	case errors.Is(err, carry.ErrLost):
		return l.on(number, func(c *channel) error { c.intake.askAfterLoss(p.ID); return nil }), nil
	case whole != nil:
		return l.on(number, func(c *channel) error { c.auditArrival(whole); return c.intake.onItem(whole) }), nil
	case err != nil || p.Item == nil || !l.n.cfg.Community:
		return nil, err
	default:
		return l.on(number, func(c *channel) error {
			if c.intake.screen(headOf(p)) {
				c.space.streams.passOn(p, next, c)
			}
			return nil
		}), nil
	}
}

func headOf(p *protocol.Piece) *protocol.Item { return &protocol.Item{Flags: p.Flags, Item: p.Item} }

// askAfterLoss asks for a version whose pieces could not be put together. Its sender takes it for delivered.
func (in *intake) askAfterLoss(id item.ID) {
	if s := in.channel.space; s != nil && s.graph != nil && !s.relaying && s.Item(id) == nil {
		in.channel.feed.supplier().want([]item.ID{id})
	}
}

func (ss *streams) find(id item.ID) int {
	return slices.IndexFunc(ss.list, func(st *stream) bool { return st.id == id })
}

// passOn queues a piece that is not the last for the peers that would be pushed its version. It ends before the blob at index next.
func (ss *streams) passOn(p *protocol.Piece, next int, from *channel) {
	s := ss.space
	if !s.relaying && s.ByScope[p.Item.Scope].Condemns(p.Item) { // It is taken only for its blobs, as a remnant.
		return
	}
	if p.From == 0 && ss.find(p.ID) < 0 && (s.relaying || s.host && !s.room.short() && from.shares(s.ByScope[p.Item.Scope].Main)) && s.entitled(p.Item) {
		takers := slices.DeleteFunc(slices.Clone(s.channels), func(c *channel) bool {
			return c.wayOf(headOf(p), from, true) != byPush || c.queue.length(liveLane) >= fewPieces
		})
		ss.list = append(ss.list[max(0, len(ss.list)+1-maxStreams):], &stream{id: p.ID, takers: takers})
	}
	i := ss.find(p.ID)
	if i < 0 || ss.list[i].next != p.From {
		return
	}
	passed := *p
	passed.Flags, ss.list[i].next = protocol.Live, next
	for _, c := range ss.list[i].takers {
		c.queue.pushPiece(nil, &passed)
	}
	s.feed.add(nil, &passed, protocol.Live, ss.list[i], from)
	head := headOf(p)
	for _, c := range s.channels {
		if !c.follower.marked() && c.wayOf(head, from, true) == byFeed {
			c.follower.extend()
		}
	}
	s.feed.trim()
}

// finish returns how to push a version that is now whole: in the pieces that a channel has yet to be queued, or with none as it is.
func (ss *streams) finish(m *protocol.Item, own bool) (*stream, func(*channel) []*protocol.Piece) {
	if own && goesByFeed(m) && !ss.space.n.uplink.Swift() {
		pieces := carry.Split(m)
		return nil, func(c *channel) []*protocol.Piece {
			if !c.host || c.link.writer.path.Near() || c.pushBack.asked() || c.queue.length(liveLane) >= fewPieces {
				return nil
			}
			return pieces
		}
	}
	var st *stream
	if i := ss.find(m.Item.ID); i >= 0 && m.Flags&protocol.Bare == 0 { // The rest may have come by a comparison.
		st = ss.list[i]
		st.done = true
		ss.list = slices.Delete(ss.list, i, i+1)
	}
	return st, func(c *channel) []*protocol.Piece {
		if st == nil || !slices.Contains(st.takers, c) {
			return nil
		}
		return []*protocol.Piece{carry.Last(m, st.next)}
	}
}

// pushPiece queues a piece. The last stands for its item, which has an entry unless this is a relay.
func (q *sendQueue) pushPiece(e *history.Entry, p *protocol.Piece) {
	if p.More {
		e = nil
	}
	q.add(liveLane, &outgoing{entry: e, message: p, flags: p.Flags, pushed: true, held: sizeOfPiece(p)})
}

func sizeOfPiece(p *protocol.Piece) int {
	if p.From == 0 {
		return len(p.Item.Raw) + len(p.Payload)
	}
	return len(p.ID) + len(p.Payload)
}

// notePiece follows the sending of an item, or of a piece of one.
func (q *sendQueue) notePiece(o *outgoing) {
	if p, ok := o.message.(*protocol.Piece); ok && !p.More {
		q.begun = collect.Remove(q.begun, p.ID)
	} else if ok && p.From == 0 {
		q.begun = append(q.begun[max(0, len(q.begun)+1-maxStreams):], p.ID)
	}
}

// lacksFirstPiece reports whether a queued piece would be of no use, since the first of its version was dropped.
func (q *sendQueue) lacksFirstPiece(o *outgoing) bool {
	p, ok := o.message.(*protocol.Piece)
	return ok && p.From > 0 && !slices.Contains(q.begun, p.ID)
}
