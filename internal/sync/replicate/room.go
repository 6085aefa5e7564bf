package replicate

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// room is set while a space takes no items, because the disk or a quota is full, or the operator refuses one of its owners.
// Its peers are told, and send nothing until there is room again.
type room struct {
	space *space
	// checkAt is when to look again.
	checkAt time.Time
	// wanted is the size of the largest item that was refused.
	wanted int
	// overdrawnFrom is what the space held when an erasure first took more than fits, or zero.
	overdrawnFrom int64
	// unwelcome is set while the operator refuses the space or one of its owners. Nothing fits then, and no public copy is served.
	unwelcome bool
}

func (r *room) short() bool { return !r.checkAt.IsZero() }

// fits reports whether the quotas and the disk leave room for an item.
func (r *room) fits(size int) bool {
	s := r.space
	cfg, more := &s.n.cfg, int64(size)
	return !r.unwelcome && (cfg.Quota == 0 || s.n.history.Bytes+more <= cfg.Quota) && (cfg.SpaceQuota == 0 || s.Bytes+more <= cfg.SpaceQuota) && s.n.leavesHeadroom(more, false)
}

// takes is fits for a given item. An erasure makes room, but a host must first store its salvage, and the versions that this is for.
// For those the space may grow by headroom bytes past any quota.
func (r *room) takes(m *protocol.Item, from *channel) bool {
	s, it, more := r.space, m.Item, int64(sizeOf(m))
	if it.Kind.Essential() {
		return true
	} else if r.fits(sizeOf(m)) {
		r.overdrawnFrom = 0
		return true
	}
	isSalvage := func(of *item.Item) bool { return of.Kind == item.Salvage && !of.Blind() && of.Resource == it.Resource }
	awaits := func(pi *parkedItem) bool { return !pi.Gone() && isSalvage(pi.Message.Item) }
	if from == nil || !s.host || !isSalvage(it) && !slices.ContainsFunc(s.parked.lot.All(), awaits) {
		return false
	}
	r.overdrawnFrom = cmp.Or(r.overdrawnFrom, s.Bytes)
	return s.Bytes+more <= r.overdrawnFrom+headroom && s.n.leavesHeadroom(more, true)
}

// goesToFull reports whether an item is sent to a peer that has no room.
func (o *outgoing) goesToFull(c *channel) bool {
	e := o.entry
	mayNeed := func(x *history.Order) bool {
		return x.Extent == item.Listed && (x.Stage == history.Hidden || slices.Contains(x.Spared, e.ID))
	}
	return e != nil && (e.Kind.Essential() || c.host && e.Doc != nil && (e.Kind == item.Salvage || slices.ContainsFunc(e.Doc.Orders, mayNeed)))
}

// A community peer leaves headroom bytes of its disk free, or one part in headroomShare of what it could use if that is less.
// A store that has failed to write takes nothing more, so it could not take the erasure that would make room.
const (
	headroom      = 8 << 20
	headroomShare = 32
)

// leavesHeadroom reports whether so many more bytes would, or with an overdraft a quarter of it.
func (n *Node) leavesHeadroom(more int64, overdraws bool) bool {
	if !n.cfg.Community || n.cfg.Free == nil {
		return true
	}
	free, known := n.cfg.Free()
	if !known {
		return true
	}
	spare := free - min(headroom, (n.history.Bytes+free)/headroomShare)
	n.cfg.Store.LimitReserve(max(spare/4, leastReserved)) // What the store has reserved does not show as free.
	if overdraws {
		spare += (free - spare) * 3 / 4
	}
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
	for _, sc := range s.Scopes {
		sc.Fresh.Refused = false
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

var errUnwelcome = errors.New("this peer's operator refuses the space or one of its owners, so it takes no writes and serves no public copies")

// SetRefused changes the people whose spaces are unwelcome on this community peer. It returns once that is in force.
func (n *Node) SetRefused(owners []identity.PersonID) {
	n.lock()
	defer n.unlock()
	n.cfg.Refused = owners
	for _, s := range n.spaces {
		s.room.reassess()
	}
}

// SetDropped changes the single spaces and public documents that are unwelcome. It returns once that is in force.
func (n *Node) SetDropped(ids map[[32]byte]bool) {
	n.lock()
	defer n.unlock()
	n.cfg.Dropped = ids
	for _, s := range n.spaces {
		s.room.reassess()
	}
}

// reassess follows a change of the space's owners, or of what is refused.
func (r *room) reassess() {
	s, refused := r.space, r.space.n.cfg.Refused
	r.unwelcome = s.n.cfg.Dropped[s.id] || len(refused) > 0 && s.n.cfg.Community && s.graph != nil &&
		slices.ContainsFunc(s.graph.Owners(), func(owner identity.PersonID) bool { return slices.Contains(refused, owner) })
	if r.unwelcome && !r.short() {
		r.refuse(0)
	}
}
