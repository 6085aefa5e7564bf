package replicate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// A device can hold an item without its blobs. The item then counts in every comparison and listing,
// but is sent to nobody, and its document gets no receipt. Only a host sends an item so, and never to a host.

// holding is where an item's blobs are.
type holding uint8

const (
	// inline blobs are in the item's own entry in the store.
	inline holding = iota
	// bare is an item whose blobs are not here.
	bare
	// borrowed blobs are in an entry of their own. They can be dropped, until this node gives a receipt for their document.
	borrowed
)

// spaceBlobs is what a space knows of the blobs that are not inline.
type spaceBlobs struct {
	space *space
	// absent is the size of those that are not here.
	absent  int64
	pinned  map[item.ResourceID]bool
	orphans orphans
	// planAt is when to look for those that should be here, or zero.
	planAt time.Time
}

// docBlobs is what a document knows of its blobs.
type docBlobs struct {
	parts []*entry
	// size is that of them all, and absent that of those that are not here.
	size, absent int64
	// lastBorrowed is the latest entry of borrowed blobs. Those before pledgedAt may have a receipt resting on them.
	lastBorrowed, pledgedAt store.Ref
	// used orders the documents that have been read or changed since the start.
	used uint64
	// shunned is set if the budget has no room for the whole document.
	shunned bool
}

func (e *entry) bare() bool { return e.holding == bare }

func (e *entry) blobSize() int64 { return int64(e.size - e.rawSize) }

// refs returns the item's entries in the store.
func (e *entry) refs() []store.Ref {
	if e.apart != 0 {
		return []store.Ref{e.ref, e.apart}
	}
	return []store.Ref{e.ref}
}

// itemsWithBlobs returns the document's items in memory that pass a test, among those that have blobs.
func (d *document) itemsWithBlobs(test func(*entry) bool) (list []*entry) {
	for _, entries := range [][]*entry{d.blobs.parts, d.versions} {
		for _, e := range entries {
			if e.blobSize() > 0 && test(e) {
				list = append(list, e)
			}
		}
	}
	return list
}

// account is the part of account that concerns blobs. It returns the size of those that are not here.
func (sb *spaceBlobs) account(e *entry, sign int) (absent int) {
	if e.doc == nil {
		return 0
	}
	size := int64(sign) * e.blobSize()
	if e.doc.blobs.size += size; !e.bare() {
		return 0
	}
	sb.countAbsent(e.doc, size)
	return int(size)
}

func (sb *spaceBlobs) countAbsent(d *document, size int64) {
	d.blobs.absent += size
	sb.absent += size
	sb.space.n.Budget.absent += size
}

// droppable reports whether the item's blobs are borrowed, and no receipt rests on them.
func (e *entry) droppable() bool { return e.apart > e.doc.blobs.pledgedAt }

// hold says where an item's blobs now are, and discards the separate ones that it had.
func (e *entry) hold(how holding, apart store.Ref) {
	s := e.scope.s
	if e.apart != 0 && e.apart != apart {
		s.n.disk.discard(e.apart)
	}
	if e.apart = apart; apart != 0 {
		e.doc.blobs.lastBorrowed = max(e.doc.blobs.lastBorrowed, apart)
	}
	e.changed()
	s.account(e, -1)
	e.holding = how
	s.account(e, 1)
}

var errNotBare = fmt.Errorf("%w: it is said to come without its blobs, and has none or brings some", item.ErrMalformed)

// checkBlobs reports whether a message has the blobs that it should.
func checkBlobs(m *protocol.Item) error {
	switch {
	case m.Flags&protocol.Bare == 0:
		return m.Item.CheckPayload(m.Payload)
	case len(m.Payload) > 0 || len(m.Item.Blobs) == 0:
		return errNotBare
	}
	return nil
}

// borrow stores the blobs of a bare item.
func (sb *spaceBlobs) borrow(e *entry, m *protocol.Item, from *channel) error {
	s := sb.space
	n := s.n
	if len(n.disk.unwritten) > 0 || !s.room.fits(len(m.Payload)) {
		return ErrNoRoom
	}
	ref, err := n.disk.append(flat.AppendKey(meta(tagBlobs, s.id, 32), e.id), m.Payload)
	if err != nil {
		return err
	}
	e.hold(borrowed, ref)
	n.disk.lastRepair = ref
	n.audit(Audit{Kind: AuditItem, Space: s.id, Scope: e.scope.id, ID: e.id, Item: m.Item, Peer: from.link.peer, Ref: ref})
	e.announceBlobs()
	sb.came(e, from)
	s.asking.gains.note(e, from)
	n.Budget.grew()
	if (s.host || s.n.cfg.Community) && sb.absent == 0 {
		s.wakeChannels()
	}
	return nil
}

// restore follows the finding of an item's blobs on disk.
func (sb *spaceBlobs) restore(id item.ID, ref store.Ref) {
	s := sb.space
	e := s.item(id)
	if e == nil || e.holding == inline || e.apart > ref {
		s.n.disk.discard(ref)
		return
	}
	e.hold(borrowed, ref)
	s.n.audit(Audit{Kind: AuditItem, Space: s.id, Scope: e.scope.id, ID: e.id, Ref: ref})
}

// pledge readies a document for a receipt, and reports whether it can have one. The
// mark reaches the disk first, so that the blobs are not taken for borrowed after a restart.
func (d *document) pledge() bool {
	s := d.scope.s
	if d.blobs.absent > 0 {
		d.use() // If there is room for it, it gets a receipt when it is asked again.
		return false
	}
	if d.blobs.lastBorrowed > d.blobs.pledgedAt {
		ref, err := s.n.disk.append(flat.AppendKey(meta(tagPledged, s.id, 32), d.id))
		if err != nil {
			return false
		}
		s.n.disk.lastRepair, d.blobs.pledgedAt = ref, ref
	}
	return true
}

func (sb *spaceBlobs) restorePledge(id item.ResourceID, ref store.Ref) {
	if d := sb.space.documents[id]; d != nil {
		d.blobs.pledgedAt = ref
	}
}

// ErrNotHere reports blobs that this device does not hold, and cannot fetch just now.
var ErrNotHere = errors.New("its content is not on this device, and no peer that has it is in reach")

// errMoved reports blobs that were dropped or replaced while they were being read.
var errMoved = errors.New("the blobs have moved")

// borrows reports whether the blobs of a new item are stored apart from it, so that they can be dropped.
func (sb *spaceBlobs) borrows(from *channel) bool {
	return sb.space.n.Budget.light && !sb.space.host && from != nil && from.host
}

// kept follows the storing of an item. With lent set its blobs have come too, and are yet to be stored.
func (sb *spaceBlobs) kept(e *entry, m *protocol.Item, from *channel, lent, live bool) {
	if lent && sb.borrow(e, m, from) != nil {
		sb.want()
	}
	if e.kind == item.Version && (from == nil || live) {
		e.doc.use()
	}
	sb.space.n.Budget.grew()
	if m.Flags&protocol.Bare != 0 {
		sb.listed(e, live, m.Flags&protocol.Live != 0)
	}
	if live {
		e.announceLacking(true)
	}
}

// finished reports whether an item is not among the parts of a write that is under way, or was abandoned.
func (d *document) finished(e *entry) bool {
	kept := d.doubts.mendedBy
	return len(d.versions) > 0 && (e.seq <= d.versions[len(d.versions)-1].seq || e.kind == item.Salvage || kept != nil && e.seq <= kept.seq)
}

// needsBare reports whether the parts that were written with a version are here without their blobs.
func (sb *spaceBlobs) needsBare(it *item.Item) bool {
	return slices.ContainsFunc(sb.space.entries(it.Needs), func(e *entry) bool { return e.kind == item.Part && e.bare() })
}

// announceBlobs follows the arrival of an item's blobs, which may be the last that an early version waits for.
func (e *entry) announceBlobs() {
	d := e.doc
	versions := d.versions
	if at, _ := slices.BinarySearchFunc(versions, e, bySeq); d.blobs.absent > 0 { // The last blobs settle all that are left.
		versions = versions[at:min(at+1, len(versions))]
	}
	if e.archived {
		versions = append([]*entry{e}, versions...)
	}
	for _, version := range versions {
		if version.early && !version.bare() && !d.lacksPartsBefore(version) {
			version.early = false
			d.scope.s.n.emit(Event{Kind: BlobsAdded, Space: d.scope.s.id, Scope: d.scope.id, Resource: d.id, Version: version.id})
		}
	}
}

// lacksPartsBefore reports whether any is bare of the parts that came between a version and the one before it.
func (d *document) lacksPartsBefore(version *entry) bool {
	if slices.ContainsFunc(d.scope.s.entries(d.needs[version.id]), func(e *entry) bool { return e.kind == item.Part && e.bare() }) {
		return true // Another writer's version may have come between.
	}
	at, _ := slices.BinarySearchFunc(d.versions, version, bySeq)
	end, _ := slices.BinarySearchFunc(d.blobs.parts, version, bySeq)
	for _, part := range slices.Backward(d.blobs.parts[:end]) {
		if at > 0 && part.seq < d.versions[at-1].seq {
			break
		} else if part.bare() {
			return true
		}
	}
	return false
}
