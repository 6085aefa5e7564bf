package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// haste is how soon some blobs are needed.
type haste uint8

const (
	// live blobs are those of a write that a busy host has just passed on bare.
	live haste = iota
	routine
	hasteCount
)

// backfill fetches the blobs that this node should hold. It asks one peer for each, and keeps only a short
// queue at any peer. So each crosses the network once, and the hosts with the most room send the most.
type backfill struct {
	space *space
	// queues are yet to be asked for, in order of need.
	queues [hasteCount][]*entry
	// stale is set if there may be bare items that are neither queued nor asked for.
	stale bool
	// starved is set from when every host is slow and more is waiting, until all has come.
	starved bool
	asked   map[*entry]request
	sources []*source
	// cameAt is when blobs that were asked for last came.
	cameAt time.Time
	// lookAt is when to look over them, or zero.
	lookAt time.Time
}

type request struct {
	of    *source
	haste haste
	at    time.Time
}

// source is a peer that blobs are asked of.
type source struct {
	supply
	// window is the bytes that it may owe at each haste, and owes what it does.
	window int
	owes   [hasteCount]int
	// lacks are what it has refused since refusedAt. One that let a request lapse is left alone until restUntil.
	lacks                map[*entry]bool
	refusedAt, restUntil time.Time
}

func (src *source) idle() bool { return src.owes == [hasteCount]int{} }

func (src *source) prompt() bool { return !src.idle() && src.window >= firstPull }

// offers reports whether it is worth asking for an item's blobs.
func (src *source) offers(e *entry) bool {
	return !src.lacks[e] && src.from.shares(e.set()) && !src.from.link.n.now.Before(src.restUntil)
}

// pace widens the window while blobs come promptly, which doubles it in a round trip, and otherwise narrows it.
func (src *source) pace(r request, size int) {
	l := src.from.link
	if l.n.now.Sub(r.at) > pullTime+2*l.liveness.distance() {
		src.window = max(src.window-size/2, minPull)
	} else if 2*src.owes[r.haste] >= src.window {
		src.window = min(src.window+size, maxPull)
	}
}

func (b *backfill) lookSoon() {
	if b.stale = true; b.space.blobs.absent > 0 {
		b.lookAt = earlier(b.lookAt, b.space.wakeIn(compareSoon))
	}
}

// lookNow follows the end of a listing, which the blobs may have been waiting for.
func (b *backfill) lookNow() {
	if !b.lookAt.IsZero() {
		b.lookAt = b.space.wakeIn(0)
	}
}

// forget drops the plan. What has been asked for is still expected.
func (b *backfill) forget() { b.queues = [hasteCount][]*entry{} }

// expect follows the arrival of an item without its blobs.
func (b *backfill) expect(e *entry, flags protocol.ItemFlags) {
	if flags&protocol.Live != 0 && len(b.queues[live]) < maxQueuedLive {
		b.queues[live] = append(b.queues[live], e)
		b.ask(live)
	}
	b.lookSoon()
}

// askedOf returns the peer that has been asked for an item's blobs, or nil.
func (b *backfill) askedOf(e *entry) *channel {
	if r, asked := b.asked[e]; asked {
		return r.of.from
	}
	return nil
}

func (b *backfill) came(e *entry) {
	r, asked := b.asked[e]
	if !asked {
		return
	}
	r.of.since, b.cameAt = b.space.n.now, b.space.n.now
	r.of.pace(r, int(e.size))
	if b.close(e); 4*r.of.owes[r.haste] <= 3*r.of.window {
		b.ask(r.haste)
	}
}

// close ends a request.
func (b *backfill) close(e *entry) {
	r := b.asked[e]
	r.of.owes[r.haste] -= int(e.size)
	delete(b.asked, e)
}

// takeBack puts requests that will not be answered at the front again.
func (b *backfill) takeBack(list []*entry) {
	var again [hasteCount][]*entry
	for _, e := range list {
		h := b.asked[e].haste
		again[h] = append(again[h], e)
		b.close(e)
	}
	for h := range hasteCount {
		b.queues[h] = slices.Insert(b.queues[h], 0, again[h]...)
	}
}

func (b *backfill) onNoBlobs(c *channel, m *protocol.NoBlobs) {
	for _, e := range b.space.entries(m.IDs) {
		if b.askedOf(e) != c {
			continue
		}
		src := b.asked[e].of
		if len(src.lacks) == 0 {
			src.refusedAt = b.space.n.now
		}
		put(&src.lacks, e, true)
		b.takeBack([]*entry{e})
	}
	b.ask(live)
	b.ask(routine)
}

func (b *backfill) tick() {
	s := b.space
	if !s.due(b.lookAt) {
		return
	}
	if s.blobs.absent == 0 {
		b.setStarved(false)
		*b = backfill{space: s}
		return
	}
	for _, src := range b.sources {
		b.inspect(src)
	}
	b.sources = slices.DeleteFunc(b.sources, func(src *source) bool { return src.from.closed })
	suppliers := s.blobs.suppliers()
	switch {
	case len(suppliers) == 0 || s.room.short():
		b.lookAt = s.wakeIn(retryEvery)
		return
	case suppliers[0].compare.listing():
		b.lookAt = s.wakeIn(compareSoon)
		return
	case b.stale && len(b.queues[routine]) < backlogPage:
		b.queues[routine], b.stale = s.blobs.missing(b.queues[routine])
	}
	b.ask(live)
	b.ask(routine)
	if len(b.asked) == 0 {
		b.setStarved(false)
	} else if len(b.queues[live])+len(b.queues[routine]) > 0 && !slices.ContainsFunc(b.sources, (*source).prompt) && !suppliers[0].feed.usesRelay() {
		b.setStarved(true)
	}
	if b.lookAt = (time.Time{}); len(b.asked) > 0 {
		b.lookAt = s.wakeIn(pullLook)
	} else if b.stale {
		b.lookAt = s.wakeIn(retryEvery)
	}
}

// setStarved has routing reach more hosts, or let them go.
func (b *backfill) setStarved(starved bool) {
	if b.starved != starved {
		b.starved = starved
		b.space.reroute()
	}
}

// inspect gives up on a peer that sends nothing, and after a while forgets what it refused.
func (b *backfill) inspect(src *source) {
	now := b.space.n.now
	if now.Sub(src.refusedAt) >= retryEvery {
		src.lacks = nil
	}
	switch gone := src.from.closed || !src.from.link.well(); {
	case src.idle(), !gone && now.Before(src.checkAt):
	case !src.from.closed && src.owes[live] == 0 && b.othersFillLink(src):
		src.since = later(src.since, b.cameAt)
		src.lookLater(turnPatience)
	case !src.lapsed(turnPatience) || src.from.compare.listing():
		src.lookLater(turnPatience)
	default:
		var owed []*entry
		for e, r := range b.asked {
			if r.of == src {
				owed = append(owed, e)
			}
		}
		slices.SortFunc(owed, bySeq)
		b.takeBack(owed)
		src.window, src.restUntil = minPull, now.Add(turnPatience)
	}
}

// othersFillLink reports whether blobs keep coming from other peers. What a silent one has sent may then
// be queued behind them on this node's own link, and asking elsewhere would bring it twice and no sooner.
func (b *backfill) othersFillLink(src *source) bool {
	waited := b.space.n.now.Sub(b.cameAt)
	return waited < turnPatience || waited < parkFor && slices.ContainsFunc(b.sources, func(other *source) bool { return other != src && !other.idle() })
}

// usable returns the sources in the order to try them. The primary is the last of the hosts, since it has the live writes to send.
func (b *backfill) usable() (hosts, devices []*source) {
	for _, c := range b.space.blobs.suppliers() {
		i := slices.IndexFunc(b.sources, func(src *source) bool { return src.from == c })
		if i < 0 {
			i, b.sources = len(b.sources), append(b.sources, &source{supply: supply{from: c}, window: firstPull})
		}
		if c.host {
			hosts = append(hosts, b.sources[i])
		} else {
			devices = append(devices, b.sources[i])
		}
	}
	if len(hosts) > 0 && hosts[0].from == b.space.routes.primary {
		hosts = append(hosts[1:], hosts[0])
	}
	return hosts, devices
}

// ask fills the sources' windows from the front of one queue.
func (b *backfill) ask(h haste) {
	s := b.space
	if len(b.queues[h]) == 0 || s.room.short() {
		return
	}
	hosts, devices := b.usable()
	var asks batches[*channel, item.ID]
	for ; len(b.queues[h]) > 0 && len(b.asked) < backlogPage; b.queues[h] = b.queues[h][1:] {
		e := b.queues[h][0]
		if !b.needs(e) {
			continue
		}
		offers := func(src *source) bool { return src.offers(e) }
		among := hosts
		if last := len(hosts) - 1; last >= 0 && hosts[last].from.feed.usesRelay() && offers(hosts[last]) {
			among = hosts[last:] // The other hosts have no relay to send it by, and no uplink to spare.
		} else if !slices.ContainsFunc(hosts, offers) {
			among = devices
		}
		hasRoom := func(src *source) bool { return src.owes[h] < src.window }
		if i := slices.IndexFunc(among, func(src *source) bool { return offers(src) && hasRoom(src) }); i >= 0 {
			b.open(e, among[i], h)
			asks.add(among[i].from, e.id)
		} else if len(among) > 0 && !slices.ContainsFunc(among, hasRoom) {
			break
		} else {
			b.stale = true // It must not hold up what others can send. It is found again.
		}
	}
	var awaited uint64
	if h == live {
		awaited = b.liveBytes()
	}
	asks.each(func(c *channel, ids []item.ID) { c.send(controlLane, &protocol.WantBlobs{Live: awaited, IDs: ids}) })
	if len(b.asked) > 0 || b.stale {
		b.lookAt = earlier(b.lookAt, s.wakeIn(pullLook))
	}
}

// needs reports whether an item's blobs are still to be asked for.
func (b *backfill) needs(e *entry) bool {
	if !e.bare() || e.erased || e.doc == nil || !e.doc.lacksBlobs() || b.askedOf(e) != nil {
		return false
	}
	demanded := slices.Contains(b.space.blobs.demands.list, e)
	b.stale = b.stale || demanded // A reader may give up.
	return !demanded
}

func (b *backfill) open(e *entry, src *source, h haste) {
	if src.idle() {
		src.start(src.from, turnPatience)
	}
	src.owes[h] += int(e.size)
	put(&b.asked, e, request{src, h, b.space.n.now})
}

// liveBytes returns the size of the live writes whose blobs have yet to come.
func (b *backfill) liveBytes() (bytes uint64) {
	for _, src := range b.sources {
		bytes += uint64(src.owes[live])
	}
	for _, e := range b.queues[live] {
		bytes += uint64(e.size)
	}
	return bytes
}
