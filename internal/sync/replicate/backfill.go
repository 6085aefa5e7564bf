package replicate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/wants"
)

// backfill says which blobs of bare items are wanted, and how urgently.
type backfill struct {
	space *space
	// planAt is when to look for those that should be here, or zero.
	planAt time.Time
}

func wantedBlobs(e *history.Entry) wants.Blobs {
	return wants.Blobs{ID: e.ID, Scope: e.Scope.ID, Size: int(e.Size)}
}

// want follows anything that may have left the space without blobs that it should hold.
func (bf *backfill) want() { bf.planIn(pace.CompareSoon) }

func (bf *backfill) planIn(d time.Duration) {
	if bf.space.Blobs.Absent > 0 {
		bf.planAt = pace.Earlier(bf.planAt, bf.space.wakeIn(d))
	}
}

// planNow follows the end of a listing, which the plan may have been waiting for.
func (bf *backfill) planNow() {
	if !bf.planAt.IsZero() {
		bf.planIn(0)
	}
}

// replan follows a change in which blobs the space should hold.
func (bf *backfill) replan() {
	bf.space.asking.table.Forget()
	bf.want()
}

// tick adds the backlog to the table, once the primary has said what exists.
func (bf *backfill) tick() {
	s := bf.space
	if !s.due(bf.planAt) {
		return
	}
	bf.planAt = time.Time{}
	switch primary := s.routes.primary; {
	case bf.space.Blobs.Absent == 0:
	case s.room.short() || !slices.ContainsFunc(s.channels, (*channel).suppliesBlobs):
		bf.planIn(pace.RetryEvery)
	case primary != nil && primary.compare.listing() || s.asking.table.Planned() >= pace.BacklogPage:
		bf.planIn(pace.CompareSoon)
	default:
		bf.announceNewest()
		list, more := bf.missing()
		if s.asking.table.Plan(s.n.now, list); more {
			bf.planIn(planGap)
		}
	}
}

// announceNewest has the observer look at the latest of the versions that have their own blobs, and may lack others.
func (bf *backfill) announceNewest() {
	var heads []*history.Entry
	for _, sc := range bf.space.Scopes {
		for _, d := range sc.Documents {
			if d.LacksBlobs() && len(d.Heads) > 0 && !d.Heads[0].Bare() {
				heads = append(heads, d.Heads[0])
			}
		}
	}
	slices.SortStableFunc(heads, func(a, b *history.Entry) int { return cmp.Compare(a.Age(), b.Age()) })
	for _, e := range heads[:min(len(heads), newestDocuments)] {
		e.AnnounceLacking(false)
	}
}

// listed follows the arrival of an item without its blobs. With coming set, those follow unasked.
func (bf *backfill) listed(e *history.Entry, live, coming bool) {
	if s, blobs := bf.space, wantedBlobs(e); coming && e.Bare() && !e.Erased && e.Doc.LacksBlobs() {
		blobs.Coming = true
		s.asking.table.Want(s.n.now, blobs, wants.Live)
	}
	// A new write may have been missed. But to a device that has only just come, all are backlog.
	if s := bf.space; !live && (!s.n.recent.Has(s.n.now, e.ID) || s.fresh.Phase() != freshness.Running) && !s.routes.missedInFailover(e) || !bf.hurry([]*history.Entry{e}, wants.Live) {
		bf.want()
	}
}

// hurry wants the blobs that a new version needs, and reports whether this device is to hold any of them.
func (bf *backfill) hurry(list []*history.Entry, urgency wants.Urgency) (some bool) {
	s := bf.space
	for _, e := range list {
		if e.Bare() && !e.Erased && e.Doc.LacksBlobs() {
			s.asking.table.Want(s.n.now, wantedBlobs(e), urgency)
			some = true
		}
	}
	s.wakeAt(s.asking.table.Next())
	return some
}

// demand asks for blobs that a reader waits for.
func (bf *backfill) demand(list []*history.Entry) {
	s := bf.space
	list = slices.DeleteFunc(list, func(e *history.Entry) bool { return !e.Bare() || !e.Scope.Held || isDemanded(e) })
	if len(list) == 0 {
		return
	}
	s.n.Budget.spare(list, s.n.now)
	for _, e := range list {
		s.asking.table.Want(s.n.now, wantedBlobs(e), wants.Read)
	}
	s.asking.tick()
}

func isDemanded(e *history.Entry) bool {
	return spaceOf(e.Scope.Space).asking.table.Urgency(e.ID) == wants.Read
}

// came follows the arrival of an item's blobs on a channel.
func (bf *backfill) came(e *history.Entry, from *channel) {
	s := bf.space
	if e.Bare() {
		return
	}
	if from != nil && from.neighbourly() {
		s.n.stats.BytesBorrowed += uint64(e.Size)
	}
	lapsed := s.asking.table.Lapsed(e.ID)
	urgency, asked := s.asking.table.Came(s.n.now, e.ID)
	for _, c := range lapsed {
		if c != from && c != asked {
			c.skip(e.Scope, []item.ID{e.ID})
		}
	}
	if asked != nil && (from == nil || asked != from && asked != from.feed.supplier()) {
		asked.skip(e.Scope, []item.ID{e.ID})
	}
	if usual := s.routes.liveSource(); usual != nil && usual != from && usual != asked && (s.asking.trailing || s.routes.primary.isBehind()) {
		usual.skip(e.Scope, []item.ID{e.ID}) // Its feed may have yet to get there.
	}
	if urgency == wants.Read {
		s.n.fetches.changed.fire()
	}
	if d := e.Doc; d != nil && len(d.Heads) > 0 && (urgency != wants.Backlog || d.Heads[0] == e) { // They may say where the rest of it is.
		d.Heads[0].AnnounceLacking(urgency >= wants.Live)
	}
	s.wakeAt(s.asking.table.Next())
}

// cameAnew follows the storing of an item that was not here. Its blobs may have been wanted before its scope was lost.
func (bf *backfill) cameAnew(e *history.Entry, from *channel) {
	if bf.space.asking.table.WantsBlobs(e.ID) {
		bf.came(e, from)
	}
}

// Hurry answers BlobsLacking with some items that the version reads from. Those that this device is to hold go ahead of its history.
func (rd *Reader) Hurry(lacking observe.Event, list []item.ID) {
	n := rd.node
	n.lock()
	defer n.unlock()
	urgency := wants.Current
	if lacking.Live {
		urgency = wants.Live
	}
	if s := n.spaces[lacking.Space]; s != nil {
		s.backfill.hurry(s.Entries(list), urgency)
	}
}

func (bf *backfill) onNoBlobs(c *channel, m *protocol.NoBlobs) {
	s := bf.space
	for _, e := range s.Entries(m.IDs) {
		if c.mayOrphan(e) {
			s.Blobs.Orphans.Refused(e)
		}
	}
	s.asking.table.Refused(s.n.now, c, m.IDs)
	s.wakeAt(s.asking.table.Next())
}

// missing returns the bare items whose blobs should be here: those of current versions first, and the newest first.
// Of archived ones it has the next few pages, and more is set if there are any.
func (bf *backfill) missing() (blobs []wants.Blobs, more bool) {
	var list []*history.Entry
	bf.space.n.Budget.planIfDue()
	for _, sc := range bf.space.Scopes {
		for _, d := range sc.Documents {
			if d.LacksBlobs() {
				list = append(list, d.ItemsWithBlobs((*history.Entry).Bare)...)
			}
		}
	}
	for _, sc := range bf.space.Scopes {
		if sc.Past != nil && len(list) < 2*pace.BacklogPage {
			old, some := sc.BareArchived()
			list, more = append(list, old...), more || some
		}
	}
	slices.SortFunc(list, func(a, b *history.Entry) int {
		return cmp.Or(a.Lateness()-b.Lateness(), cmp.Compare(a.Age(), b.Age()), history.BySeq(a, b))
	})
	if len(bf.space.asking.neighbours.called) > 0 {
		scatter(list, bf.space.n.self)
	}
	for _, e := range list {
		blobs = append(blobs, wantedBlobs(e))
	}
	return blobs, more
}

// scatter gives a device its own order of the documents, within stretches of a backlog that grow fourfold.
// Neighbours that lack the same then fetch different things, and have something for each other.
func scatter(list []*history.Entry, self identity.DeviceID) {
	const inOrder = 16
	place := func(e *history.Entry) uint64 {
		return (binary.BigEndian.Uint64(e.Doc.ID[:]) ^ binary.BigEndian.Uint64(self[:])) * (binary.BigEndian.Uint64(self[8:]) | 1)
	}
	for from := inOrder; from < len(list); from *= 4 {
		slices.SortStableFunc(list[from:min(4*from, len(list))], func(a, b *history.Entry) int {
			return cmp.Or(a.Lateness()-b.Lateness(), cmp.Compare(place(a), place(b)))
		})
	}
}

// borrow stores the blobs of a bare item.
func (bf *backfill) borrow(e *history.Entry, m *protocol.Item, from *channel) error {
	s := bf.space
	n := s.n
	if len(n.disk.unwritten) > 0 || !s.room.fits(len(m.Payload)) {
		return ErrNoRoom
	}
	ref, err := n.disk.append(flat.AppendKey(layout.Meta(layout.TagBlobs, s.id, 32), e.ID), m.Payload)
	if err != nil {
		return err
	}
	e.Hold(layout.Borrowed, ref)
	n.disk.lastRepair = ref
	n.audit(observe.Audit{Kind: observe.AuditItem, Space: s.id, Scope: e.Scope.ID, ID: e.ID, Item: m.Item, Peer: from.link.peer, Ref: ref})
	e.AnnounceBlobs()
	bf.came(e, from)
	s.asking.gains.note(e, from)
	n.Budget.grew()
	if (s.host || s.n.cfg.Community) && s.Blobs.Absent == 0 {
		s.wakeChannels()
	}
	return nil
}

// borrows reports whether the blobs of a new item are stored apart from it, so that they can be dropped.
func (bf *backfill) borrows(from *channel) bool {
	return bf.space.n.Budget.light && !bf.space.host && from != nil && from.host
}

// kept follows the storing of an item. With lent set its blobs have come too, and are yet to be stored.
func (bf *backfill) kept(e *history.Entry, m *protocol.Item, from *channel, lent, live bool) {
	if lent && bf.borrow(e, m, from) != nil {
		bf.want()
	}
	if e.Kind == item.Version && (from == nil || live) {
		useDocument(e.Doc)
	}
	bf.space.n.Budget.grew()
	if m.Flags&protocol.Bare != 0 {
		bf.listed(e, live, m.Flags&protocol.Live != 0)
	}
	if live {
		e.AnnounceLacking(true)
	}
}
