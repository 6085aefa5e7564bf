package replicate

import (
	"iter"
	"math"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/carry"
	shared "harborline/internal/sync/feed"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// A host or a relay puts each new version of a space into one feed, and those who follow it are cursors in that.
// They are sent it in order, however late. A reader that has a carrier is sent marks instead, which name the versions.

// spaceFeed is the versions that some follower has yet to be sent.
type spaceFeed struct {
	shared.Feed[*fed]
	space *space
	// repairs counts those that have gone in since repairsFrom.
	repairs     int
	repairsFrom time.Time
	// lastLive is the serial of the latest entry that is of a new write.
	lastLive uint64
}

// fedRepair are the flags of a listing in a feed that is not of a new write.
const fedRepair = protocol.Repair | protocol.Bare

// fed is a version in a feed, or an early piece of one.
type fed struct {
	// Each follower's queue gets a copy of outgoing.
	outgoing
	scope *history.Scope
	// author has it already, and so has the other end of the link that it came on. A later link may be of a run that has lost its disk.
	author identity.DeviceID
	cameOn *Link
	// stream is set if the version has come in pieces. They have had so many blobs, with this one.
	stream *stream
	blobs  int
}

// add appends a message, which has no entry on a relay or if it is an early piece.
func (sf *spaceFeed) add(e *history.Entry, m protocol.Message, flags protocol.ItemFlags, st *stream, from *channel) {
	s := sf.space
	s.n.queuedItems++
	f := &fed{outgoing: outgoing{message: m, entry: e, flags: flags, pushed: true, listable: true, queuedAt: s.n.now, serial: s.n.queuedItems}, stream: st}
	if f.scope, f.author = s.ByScope[f.item().Scope], f.item().Author; from != nil {
		f.cameOn = from.link
	}
	if st != nil {
		f.blobs = st.next
	}
	if flags&protocol.Live != 0 {
		sf.lastLive = f.serial
	}
	sf.Append(f, f.size())
}

// trim follows the extending of the cursors. A host reads from its disk what it no longer keeps in memory.
func (sf *spaceFeed) trim() {
	if sf.space.relaying {
		sf.Trim(maxFeedEntries, maxRelayFeedBytes)
		return
	}
	sf.Trim(maxFeedEntries, math.MaxInt64)
	for f := range sf.Older(maxHostFeedBytes) {
		if f.message == nil && f.entry != nil {
			break
		}
		f.message = nil
	}
}

func (sf *spaceFeed) withdraw(unwanted func(*outgoing) bool) {
	for f := range sf.All() {
		if !f.withdrawn() && unwanted(&f.outgoing) {
			f.message, f.entry = nil, nil
		}
	}
}

func (f *fed) withdrawn() bool { return f.message == nil && f.entry == nil }

// takes reports whether a new item goes into the feed. What a comparison has brought does, if it is not much:
// the followers lack it too, and live writes build on it.
func (sf *spaceFeed) takes(m *protocol.Item) bool {
	s := sf.space
	switch {
	case !m.Item.Kind.Carried() || !s.host && !s.relaying:
		return false
	case s.relaying || goesByFeed(m):
		return true
	case m.Flags&protocol.Bare != 0, m.Flags&(protocol.Bulk|protocol.Repair) == protocol.Bulk:
		return false
	case s.n.now.Sub(sf.repairsFrom) >= fedRepairsEvery:
		sf.repairs, sf.repairsFrom = 0, s.n.now
	}
	sf.repairs++
	return sf.repairs <= maxFedRepairs
}

// repairing reports whether the followers have lately been given a backlog to fetch.
func (sf *spaceFeed) repairing() bool {
	return sf.repairs > fewRepairs && sf.space.n.now.Sub(sf.repairsFrom) < 2*fedRepairsEvery
}

// follower is one channel's place in its space's feed.
type follower struct {
	channel *channel
	cursor  shared.Cursor
	// pieces counts the blobs that have been queued of each version that is under way.
	pieces map[*stream]int
	// uncarried is the serial of the last entry that came while it had no carrier.
	uncarried uint64
	had       shared.Had
	// markAt is when to send the next mark, or zero.
	markAt time.Time
}

// carried reports whether the other end is a reader that gets its versions from a carrier.
func (fl *follower) carried() bool {
	fd := &fl.channel.feed
	return fd.isReader() && fd.feeding.using != nobody
}

// marked reports whether the next entry is only to be named. A carrier starts with what is new,
// so a reader that has just got one is still sent the older entries, unless they are late.
func (fl *follower) marked() bool {
	if !fl.carried() {
		return false
	}
	s := fl.channel.space
	f, owed := s.feed.Peek(fl.cursor)
	return !owed || f.serial > fl.uncarried || s.n.now.Sub(f.queuedAt) >= followerLate
}

// extend owes the other end the feed's latest entry.
func (fl *follower) extend() {
	if c := fl.channel; c.link.liveness.outOfReach() && c.feed.takesFeed() { // It has turned to another source.
		c.queue.dropPushes()
		return
	}
	if fl.recover(); !fl.carried() {
		fl.uncarried = fl.channel.link.n.queuedItems
	}
	fl.channel.space.feed.Extend(&fl.cursor)
	fl.wake()
}

// wake follows a new entry, or a change of the reader's carrier.
func (fl *follower) wake() {
	c := fl.channel
	if fl.cursor.Idle() {
		return
	}
	if !fl.marked() {
		c.wake()
	}
	if fl.markAt.IsZero() && fl.carried() {
		fl.markAt = c.space.wakeIn(markEvery)
	}
}

func (fl *follower) stop() {
	if s := fl.channel.space; s != nil {
		s.feed.Stop(&fl.cursor)
	}
	fl.pieces = nil
}

// recover gives up on a follower that the feed has left behind. It finds what it has missed by comparing, or by its host's marks.
func (fl *follower) recover() {
	if c := fl.channel; c.space.feed.Lost(fl.cursor) {
		c.queue.giveUp()
	}
}

// next returns the oldest entry that the other end is owed, or nil.
func (fl *follower) next() *fed {
	c := fl.channel
	if fl.cursor.Idle() {
		return nil
	}
	for fl.recover(); ; c.space.feed.Pass(&fl.cursor) {
		if f, owed := c.space.feed.Peek(fl.cursor); !owed || fl.concerns(f) {
			return f
		}
	}
}

// coming yields the entries that the other end has yet to be sent.
func (fl *follower) coming() iter.Seq[*fed] {
	if fl.marked() {
		return func(func(*fed) bool) {}
	}
	return func(yield func(*fed) bool) {
		for f := range fl.channel.space.feed.Owed(fl.cursor) {
			if f.serial > fl.uncarried && fl.carried() || !f.unfinished() && fl.concerns(f) && !yield(f) {
				return
			}
		}
	}
}

// concerns reports whether an entry is for the other end.
func (fl *follower) concerns(f *fed) bool {
	c := fl.channel
	peer := c.link.peer
	return !f.withdrawn() && !fl.had.Has(f.id()) && c.link != f.cameOn && (peer != f.author || f.flags&protocol.Live == 0 || c.feed.isReader()) &&
		(c.shares(f.scope.Main) || c.withRelay() || c.space.holds(peer, f.scope))
}

// owedSince returns when the oldest entry that is owed was added, or zero.
func (fl *follower) owedSince() time.Time {
	if f := fl.next(); f != nil {
		return f.queuedAt
	}
	return time.Time{}
}

// behind reports whether a reader is far behind, by its cursor or by its own word.
func (fl *follower) behind() bool {
	c, since := fl.channel, fl.owedSince()
	return c.theirs&protocol.Overloaded != 0 || !since.IsZero() && c.link.n.now.Sub(since) >= freshness.LagAfter
}

// refill puts one turn's worth into the live lane, if that is empty. Once the follower is late, the items that it has asked for go first: the feed
// builds on those, and need never end. Its backlog and its blobs do not, or a feed that is a moment late would wait for them all. A relay needs no parents, and its readers would ask for what it was not sent.
// Repairs pass a large write only for the sake of a live one behind them.
func (fl *follower) refill() {
	c := fl.channel
	q := &c.queue
	if len(q.lanes[liveLane]) > 0 || fl.cursor.Idle() || fl.marked() {
		return
	}
	first := q.head(storedLane) // Small messages do not wait for the feed.
	asked := first != nil && !first.backfill
	for bytes := 0; bytes < uplink.SmallWrite; c.space.feed.Pass(&fl.cursor) {
		f := fl.next()
		if f == nil || fl.marked() || len(q.lanes[largeLane]) >= maxQueuedLive || len(q.lanes[largeLane]) > 0 && f.serial > c.space.feed.lastLive ||
			c.link.n.now.Sub(f.queuedAt) >= followerLate && (len(q.lanes[largeLane]) > 0 && c.link.n.now.Sub(f.queuedAt) < shared.LongestWait || !c.withRelay() && asked) {
			return
		}
		bytes += fl.queue(f)
	}
}

// queue queues an entry in the form that suits the other end, and returns the bytes that this has added to the live lane.
func (fl *follower) queue(f *fed) (bytes int) {
	c := fl.channel
	q, o := &c.queue, f.outgoing
	whole, _ := o.message.(*protocol.Item)
	piece, _ := o.message.(*protocol.Piece)
	switch sent := fl.pieces[f.stream]; {
	case piece != nil && (piece.From != sent || f.stream.done || fl.tooLateForPieces(f)): // The rest goes in one.
		return 0
	case piece != nil:
		if len(fl.pieces) > maxStreams {
			clear(fl.pieces)
		}
		collect.Put(&fl.pieces, f.stream, f.blobs)
	case sent > 0:
		if delete(fl.pieces, f.stream); whole != nil {
			o.message = carry.Last(whole, sent)
		}
	case fl.tooLateForBlobs(f) && o.size() > listingBytes && (c.mayList(&o) || c.space.relaying):
		o.flags = fedRepair
		fallthrough
	case o.flags&protocol.Repair != 0 && c.mayList(&o) && o.entry.Size > listingBytes && (c.feed.takesFeed() || !o.small() || q.uplinkFull() || c.space.feed.repairing()):
		if c.list(&o); whole != nil {
			o.message = &protocol.Item{Flags: o.flags, Item: whole.Item}
		}
	}
	if o.small() && (c.feed.takesFeed() || c.feed.isReader() && q.uplinkFull()) {
		fl.listLarge()
	}
	if q.add(liveLane, &o); o.lane == liveLane {
		return o.size()
	} else if c.space.feed.repairing() { // The other end should know not to fill its link with the backlog.
		fl.listLarge()
	}
	return 0
}

// tooLateForPieces reports whether early pieces would save no time. They would leave several versions
// half sent, and all of that is lost if the reader changes its source.
func (fl *follower) tooLateForPieces(f *fed) bool {
	c := fl.channel
	return c.space.brake.On() || c.lag.reasons&lagQueued != 0 || c.link.n.now.Sub(f.queuedAt) >= freshness.LagAfter
}

// tooLateForBlobs reports whether the next entry is to go as a listing. The other end fetches its blobs as a backlog, the newest first.
func (fl *follower) tooLateForBlobs(f *fed) bool {
	return shared.TooLate(fl.channel.link.n.now.Sub(f.queuedAt), fl.channel.space.feed.Behind(fl.cursor))
}

// listLarge sends ahead, without their blobs, the large versions that are queued. Small ones that pass them may build on them.
func (fl *follower) listLarge() {
	c := fl.channel
	var listings []*outgoing
	for _, large := range c.queue.lanes[largeLane] {
		if it := large.item(); it != nil && !large.listed {
			if large.listed = true; !large.unfinished() {
				o := &outgoing{entry: large.entry, flags: protocol.Live, pushed: true, listed: true, queuedAt: large.queuedAt, serial: large.serial}
				if len(it.Blobs) > 0 {
					c.list(o)
				}
				o.message, listings = &protocol.Item{Flags: o.flags, Item: it}, append(listings, o)
			}
		}
	}
	for _, o := range listings {
		c.queue.add(liveLane, o)
	}
}

// tick sends the mark that is due.
func (fl *follower) tick() {
	c := fl.channel
	s := c.space
	if fl.had.Forget(s.n.now); !s.due(fl.markAt) {
		return
	}
	var marks pace.Batches[*history.Scope, item.ID]
	for f := fl.next(); f != nil && fl.marked() && !c.progress().crowded(); f = fl.next() {
		switch {
		case f.entry == nil:
		case c.backlog.previewOf(f.scope) != nil: // It heeds no marks during a preview.
			fl.queue(f)
		default:
			marks.Add(f.scope, f.entry.ID)
		}
		s.feed.Pass(&fl.cursor)
	}
	marks.Each(func(sc *history.Scope, ids []item.ID) { c.send(liveLane, &protocol.Hint{Scope: sc.ID, IDs: ids}) })
	fl.markAt = time.Time{}
	fl.wake()
}
