package replicate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/wants"
)

// This file says which blobs of bare items are wanted, and how urgently.

func (e *entry) wanted() wants.Blobs {
	return wants.Blobs{ID: e.id, Scope: e.scope.id, Size: int(e.size)}
}

// want follows anything that may have left the space without blobs that it should hold.
func (sb *spaceBlobs) want() { sb.planIn(compareSoon) }

func (sb *spaceBlobs) planIn(d time.Duration) {
	if sb.absent > 0 {
		sb.planAt = earlier(sb.planAt, sb.space.wakeIn(d))
	}
}

// planNow follows the end of a listing, which the plan may have been waiting for.
func (sb *spaceBlobs) planNow() {
	if !sb.planAt.IsZero() {
		sb.planIn(0)
	}
}

// replan follows a change in which blobs the space should hold.
func (sb *spaceBlobs) replan() {
	sb.space.asking.table.Forget()
	sb.want()
}

// tick adds the backlog to the table, once the primary has said what exists.
func (sb *spaceBlobs) tick() {
	s := sb.space
	if !s.due(sb.planAt) {
		return
	}
	sb.planAt = time.Time{}
	switch primary := s.routes.primary; {
	case sb.absent == 0:
	case s.room.short() || !slices.ContainsFunc(s.channels, (*channel).suppliesBlobs):
		sb.planIn(retryEvery)
	case primary != nil && primary.compare.listing() || s.asking.table.Planned() >= backlogPage:
		sb.planIn(compareSoon)
	default:
		sb.announceNewest()
		list, more := sb.missing()
		if s.asking.table.Plan(s.n.now, list); more {
			sb.planIn(planGap)
		}
	}
}

// announceNewest has the observer look at the latest of the versions that have their own blobs, and may lack others.
func (sb *spaceBlobs) announceNewest() {
	var heads []*entry
	for _, sc := range sb.space.scopes {
		for _, d := range sc.documents {
			if d.lacksBlobs() && len(d.heads) > 0 && !d.heads[0].bare() {
				heads = append(heads, d.heads[0])
			}
		}
	}
	slices.SortStableFunc(heads, func(a, b *entry) int { return cmp.Compare(a.age(), b.age()) })
	for _, e := range heads[:min(len(heads), newestDocuments)] {
		e.announceLacking(false)
	}
}

// listed follows the arrival of an item without its blobs. With coming set, those follow unasked.
func (sb *spaceBlobs) listed(e *entry, live, coming bool) {
	if s, blobs := sb.space, e.wanted(); coming && e.bare() && !e.erased && e.doc.lacksBlobs() {
		blobs.Coming = true
		s.asking.table.Want(s.n.now, blobs, wants.Live)
	}
	if !live && !sb.space.routes.missedInFailover(e) || !sb.hurry([]*entry{e}, wants.Live) {
		sb.want()
	}
}

// hurry wants the blobs that a new version needs, and reports whether this device is to hold any of them.
func (sb *spaceBlobs) hurry(list []*entry, urgency wants.Urgency) (some bool) {
	s := sb.space
	for _, e := range list {
		if e.bare() && !e.erased && e.doc.lacksBlobs() {
			s.asking.table.Want(s.n.now, e.wanted(), urgency)
			some = true
		}
	}
	s.wakeAt(s.asking.table.Next())
	return some
}

// demand asks for blobs that a reader waits for.
func (sb *spaceBlobs) demand(list []*entry) {
	s := sb.space
	list = slices.DeleteFunc(list, func(e *entry) bool { return !e.bare() || !e.scope.held || e.demanded() })
	if len(list) == 0 {
		return
	}
	s.n.Budget.spare(list, s.n.now)
	for _, e := range list {
		s.asking.table.Want(s.n.now, e.wanted(), wants.Read)
	}
	s.asking.tick()
}

func (e *entry) demanded() bool { return e.scope.s.asking.table.Urgency(e.id) == wants.Read }

// came follows the arrival of an item's blobs on a channel.
func (sb *spaceBlobs) came(e *entry, from *channel) {
	s := sb.space
	if e.bare() {
		return
	}
	if from != nil && from.neighbourly() {
		s.n.stats.BytesBorrowed += uint64(e.size)
	}
	lapsed := s.asking.table.Lapsed(e.id)
	urgency, asked := s.asking.table.Came(s.n.now, e.id)
	for _, c := range lapsed {
		if c != from && c != asked {
			c.skip(e.scope, []item.ID{e.id})
		}
	}
	if asked != nil && (from == nil || asked != from && asked != from.feed.supplier()) {
		asked.skip(e.scope, []item.ID{e.id})
	}
	if usual := s.routes.liveSource(); usual != nil && usual != from && usual != asked && (s.asking.trailing || s.routes.primary.isBehind()) {
		usual.skip(e.scope, []item.ID{e.id}) // Its feed may have yet to get there.
	}
	if urgency == wants.Read {
		s.n.fetches.changed.fire()
	}
	if d := e.doc; d != nil && len(d.heads) > 0 && (urgency != wants.Backlog || d.heads[0] == e) { // They may say where the rest of it is.
		d.heads[0].announceLacking(urgency >= wants.Live)
	}
	s.wakeAt(s.asking.table.Next())
}

// cameAnew follows the storing of an item that was not here. Its blobs may have been wanted before its scope was lost.
func (sb *spaceBlobs) cameAnew(e *entry, from *channel) {
	if sb.space.asking.table.WantsBlobs(e.id) {
		sb.came(e, from)
	}
}

// announceLacking has the observer find the blobs that a version keeps of earlier ones. Which they are is sealed.
func (e *entry) announceLacking(live bool) {
	if s := e.scope.s; e.kind == item.Version && e.depth > 0 && e.doc.lacksBlobs() && e.scope.everReadable {
		s.n.emit(Event{Kind: BlobsLacking, Space: s.id, Scope: e.scope.id, Resource: e.doc.id, Version: e.id, Live: live})
	}
}

// Hurry answers BlobsLacking with some items that the version reads from. Those that this device is to hold go ahead of its history.
func (rd *Reader) Hurry(lacking Event, list []item.ID) {
	n := rd.node
	n.lock()
	defer n.unlock()
	urgency := wants.Current
	if lacking.Live {
		urgency = wants.Live
	}
	if s := n.spaces[lacking.Space]; s != nil {
		s.blobs.hurry(s.entries(list), urgency)
	}
}

func (sb *spaceBlobs) onNoBlobs(c *channel, m *protocol.NoBlobs) {
	s := sb.space
	s.asking.table.Refused(s.n.now, c, m.IDs)
	s.wakeAt(s.asking.table.Next())
}

// missing returns the bare items whose blobs should be here: those of current versions first, and the newest first.
// Of archived ones it has the next few pages, and more is set if there are any.
func (sb *spaceBlobs) missing() (blobs []wants.Blobs, more bool) {
	var list []*entry
	sb.space.n.Budget.planIfDue()
	for _, sc := range sb.space.scopes {
		for _, d := range sc.documents {
			if d.lacksBlobs() {
				list = append(list, d.itemsWithBlobs((*entry).bare)...)
			}
		}
	}
	for _, sc := range sb.space.scopes {
		if sc.past != nil && len(list) < 2*backlogPage {
			old, some := sc.bareArchived()
			list, more = append(list, old...), more || some
		}
	}
	slices.SortFunc(list, func(a, b *entry) int {
		return cmp.Or(a.lateness()-b.lateness(), cmp.Compare(a.age(), b.age()), bySeq(a, b))
	})
	if len(sb.space.asking.neighbours.called) > 0 {
		scatter(list, sb.space.n.self)
	}
	for _, e := range list {
		blobs = append(blobs, e.wanted())
	}
	return blobs, more
}

// scatter gives a device its own order of the documents, within stretches of a backlog that grow fourfold.
// Neighbours that lack the same then fetch different things, and have something for each other.
func scatter(list []*entry, self identity.DeviceID) {
	const inOrder = 16
	place := func(e *entry) uint64 {
		return (binary.BigEndian.Uint64(e.doc.id[:]) ^ binary.BigEndian.Uint64(self[:])) * (binary.BigEndian.Uint64(self[8:]) | 1)
	}
	for from := inOrder; from < len(list); from *= 4 {
		slices.SortStableFunc(list[from:min(4*from, len(list))], func(a, b *entry) int {
			return cmp.Or(a.lateness()-b.lateness(), cmp.Compare(place(a), place(b)))
		})
	}
}

// age counts the items that the scope has gained since a write, by its author's word. A part is as old as its version.
func (e *entry) age() uint64 {
	if e.kind != item.Version && !e.archived {
		if at, _ := slices.BinarySearchFunc(e.doc.versions, e, bySeq); at < len(e.doc.versions) {
			e = e.doc.versions[at]
		}
	}
	total := uint64(e.scope.main.digest.Len())
	return total - min(total, e.rank)
}

// lacksBlobs reports whether some of the document's blobs should be here and are not.
func (d *document) lacksBlobs() bool { return d.blobs.absent > 0 && d.scope.held && !d.blobs.shunned }

// lateness is 0 for blobs that were written with a current version, and 1 for history.
// Which older blobs a version reuses is sealed, so the observer names those.
func (e *entry) lateness() int {
	if v := e.doc.versions; !e.archived && (len(v) < 2 || e.seq > v[len(v)-2].seq || slices.Contains(e.doc.heads, e)) {
		return 0
	}
	return 1
}

// readAhead returns an item, and the parts that were written after it for the same version.
func (e *entry) readAhead() []*entry {
	list, d := []*entry{e}, e.doc
	if e.kind != item.Part {
		return list
	} else if e.archived {
		page, _ := e.scope.entriesFrom(e.seq+1, span{e.seq + 1, e.seq + readAheadParts - 1})
		for _, next := range page {
			if next.seq >= e.seq+readAheadParts || next.doc == d && next.kind != item.Part {
				break
			} else if next.doc == d {
				list = append(list, next)
			}
		}
		return list
	}
	at, _ := slices.BinarySearchFunc(d.blobs.parts, e, bySeq)
	version, _ := slices.BinarySearchFunc(d.versions, e, bySeq)
	for _, part := range d.blobs.parts[at+1 : min(at+readAheadParts, len(d.blobs.parts))] {
		if version == len(d.versions) || part.seq < d.versions[version].seq {
			list = append(list, part)
		}
	}
	return list
}
