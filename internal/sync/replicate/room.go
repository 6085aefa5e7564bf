package replicate

import "time"

// room is set while a space takes no items, because the disk or a quota is full.
// Its peers are told, and send nothing until there is room again.
type room struct {
	space *space
	// checkAt is when to look again.
	checkAt time.Time
	// wanted is the size of the largest item that was refused.
	wanted int
}

func (r *room) short() bool { return !r.checkAt.IsZero() }

// fits reports whether the quotas and the disk leave room for an item.
func (r *room) fits(size int) bool {
	s := r.space
	cfg, more := &s.n.cfg, int64(size)
	return (cfg.Quota == 0 || s.n.bytes+more <= cfg.Quota) && (cfg.SpaceQuota == 0 || s.bytes+more <= cfg.SpaceQuota) && s.n.leavesHeadroom(more)
}

// A community peer leaves headroom bytes of its disk free, or one part in headroomShare of what it could use if that is less.
// A store that has failed to write takes nothing more, so it could not take the erasure that would make room.
const (
	headroom      = 8 << 20
	headroomShare = 32
)

// leavesHeadroom reports whether so many more bytes would.
func (n *Node) leavesHeadroom(more int64) bool {
	if !n.cfg.Community || n.cfg.Free == nil {
		return true
	}
	free, known := n.cfg.Free()
	if !known {
		return true
	}
	spare := free - min(headroom, (n.bytes+free)/headroomShare)
	n.cfg.Store.LimitReserve(max(spare/4, leastReserved)) // What the store has reserved does not show as free.
	return int64(n.disk.unsynced)+more <= spare
}

// leastReserved takes an erasure and its reports, should another program fill the disk.
const leastReserved = 256 << 10

// refuse tells the space's peers that there is no room here for an item of some size.
func (r *room) refuse(size int) {
	s := r.space
	if !r.short() {
		r.checkAt = s.wakeIn(diskRetry)
		s.wakeChannels()
	}
	r.wanted = max(r.wanted, size)
	s.restep()
}

func (r *room) tick() {
	s := r.space
	if !s.due(r.checkAt) {
		return
	}
	if d := &s.n.disk; d.err != nil || len(d.unwritten) > 0 || !r.fits(r.wanted) {
		r.checkAt = s.wakeIn(diskRetry)
		return
	}
	*r = room{space: s}
	for _, sc := range s.scopes {
		sc.fresh.Refused = false
	}
	for _, c := range s.channels {
		c.compare.restartAll()
	}
	s.restep()
	s.wakeChannels()
}

// SetQuota changes the bounds on the bytes held in all and for one space. Zero is no bound.
func (n *Node) SetQuota(total, perSpace int64) {
	n.lock()
	defer n.unlock()
	n.cfg.Quota, n.cfg.SpaceQuota = total, perSpace
}
