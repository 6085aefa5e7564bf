package replicate

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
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
	// borrowed blobs are in an entry of their own. No receipt rests on them, so they can be dropped.
	borrowed
	// pledged blobs were borrowed until this node gave a receipt for their document.
	pledged
)

// spaceBlobs is what a space knows of the blobs that are not inline.
type spaceBlobs struct {
	// apart has the store's entries for those that are borrowed or pledged.
	apart map[*entry]store.Ref
	// absent is the size of those that are not here.
	absent   int64
	pinned   map[item.ResourceID]bool
	backfill backfill
	demands  demands
	// failures counts the times that demands were given up.
	failures uint64
}

// docBlobs is what a document knows of its blobs.
type docBlobs struct {
	parts []*entry
	// size is that of them all, and absent that of those that are not here.
	size, absent int64
	borrowed     int
	// used orders the documents that have been read or changed since the start.
	used uint64
	// shunned is set if the budget has no room for the whole document.
	shunned bool
}

func (e *entry) bare() bool { return e.holding == bare }

func (e *entry) blobSize() int64 { return int64(e.size - e.rawSize) }

// refs returns the item's entries in the store.
func (e *entry) refs() []store.Ref {
	if apart := e.scope.s.blobs.apart[e]; apart != 0 {
		return []store.Ref{e.ref, apart}
	}
	return []store.Ref{e.ref}
}

// carriers returns the document's items that pass a test, among those that have blobs.
func (d *document) carriers(test func(*entry) bool) (list []*entry) {
	for _, entries := range [][]*entry{d.blobs.parts, d.versions} {
		for _, e := range entries {
			if e.blobSize() > 0 && test(e) {
				list = append(list, e)
			}
		}
	}
	return list
}

// accountBlobs is the part of account that concerns blobs. It returns the size of those that are not here.
func (s *space) accountBlobs(e *entry, sign int) (absent int) {
	if e.doc == nil {
		return 0
	}
	size, b := int64(sign)*e.blobSize(), &e.doc.blobs
	b.size += size
	switch e.holding {
	case bare:
		b.absent, s.blobs.absent, s.n.budget.absent = b.absent+size, s.blobs.absent+size, s.n.budget.absent+size
		return int(size)
	case borrowed:
		b.borrowed += sign
	case inline, pledged:
	}
	return 0
}

// hold says where an item's blobs now are, and discards the separate ones that it had.
func (e *entry) hold(how holding, apart store.Ref) {
	s := e.scope.s
	if old := s.blobs.apart[e]; old != 0 && old != apart {
		s.n.discard(old)
		delete(s.blobs.apart, e)
	}
	if apart != 0 {
		put(&s.blobs.apart, e, apart)
	}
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

// screenBare is screen for an item that comes without its blobs. Its entry may be nil.
func (c *channel) screenBare(m *protocol.Item, e *entry) bool {
	m.Flags = m.Flags&protocol.Follows | protocol.Bare | protocol.Bulk | protocol.Repair
	switch {
	case !c.host || c.space.host, e != nil && e.damaged && !e.bare():
		c.want([]item.ID{m.Item.ID})
		return false
	case e != nil && !e.damaged:
		c.expectBlobs(e, m.Flags)
		return false
	}
	return true
}

// awaitsBlobs reports whether an item is here, and lacks only its blobs.
func (c *channel) awaitsBlobs(id item.ID) bool {
	e := c.space.items[id]
	return e != nil && e.bare() && !e.damaged
}

// onBlobs takes the blobs of an item that is here. The ID covers their hashes, so the signature plays no part.
func (c *channel) onBlobs(m *protocol.Item) error {
	if !c.screen(m) || !c.awaitsBlobs(m.Item.ID) {
		return nil
	}
	s := c.space
	e := s.items[m.Item.ID]
	if s.borrow(e, m, c) != nil {
		s.refuse(len(m.Payload))
		return nil //nolint:nilerr // The standing says NoRoom, and the connection is still good.
	}
	s.n.stats.BlobsReceived += uint64(len(m.Item.Blobs))
	if m.Flags&protocol.WantReceipt != 0 {
		c.acknowledge(e)
	}
	for _, other := range s.channels {
		if other != c { // It may have compared while this node had nothing to send.
			other.compareLater(e.shelf(), retryEvery)
		}
	}
	return nil
}

// borrow stores the blobs of a bare item.
func (s *space) borrow(e *entry, m *protocol.Item, from *channel) error {
	n := s.n
	if len(n.disk.unwritten) > 0 || !s.fits(len(m.Payload)) {
		return ErrNoRoom
	}
	ref, err := n.append(flat.AppendKey(meta(tagBlobs, s.id, 32), e.id), m.Payload)
	if err != nil {
		return err
	}
	e.hold(borrowed, ref)
	n.disk.lastRepair = ref
	n.audit(Audit{Kind: AuditItem, Space: s.id, Scope: e.scope.id, ID: e.id, Item: m.Item, Peer: from.link.peer, Ref: ref})
	e.announceBlobs()
	s.blobsCame(e)
	n.grew()
	if s.host && s.blobs.absent == 0 {
		s.stir()
	}
	return nil
}

// restoreBlobs follows the finding of an item's blobs on disk.
func (s *space) restoreBlobs(id item.ID, ref store.Ref) {
	e := s.items[id]
	if e == nil || e.holding == inline {
		s.n.discard(ref)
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
	if d.blobs.borrowed > 0 {
		ref, err := s.n.append(flat.AppendKey(meta(tagPledged, s.id, 32), d.id))
		if err != nil {
			return false
		}
		s.n.disk.lastRepair = ref
		s.restorePledge(d.id)
	}
	return true
}

func (s *space) restorePledge(id item.ResourceID) {
	if d := s.documents[id]; d != nil {
		for _, e := range d.carriers(func(e *entry) bool { return e.holding == borrowed }) {
			e.hold(pledged, s.blobs.apart[e])
		}
	}
}

// Bare reports whether an item is here without its blobs.
func (n *Node) Bare(space authority.SpaceID, id item.ID) bool {
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, id)
	return err == nil && e.bare()
}

// ErrNotHere reports blobs that this device does not hold, and cannot fetch just now.
var ErrNotHere = errors.New("its content is not on this device, and no peer that has it is in reach")

// errMoved reports blobs that were dropped or replaced while they were being read.
var errMoved = errors.New("the blobs have moved")

// borrows reports whether the blobs of a new item are stored apart from it, so that they can be dropped.
func (s *space) borrows(from *channel) bool {
	return s.n.budget.light && !s.host && from != nil && from.host
}

// kept follows the storing of an item. With lent set its blobs have come too, and are yet to be stored.
func (s *space) kept(e *entry, m *protocol.Item, from *channel, lent bool) {
	if lent && s.borrow(e, m, from) != nil {
		s.wantBlobs()
	}
	if e.kind == item.Version && (from == nil || m.Flags&protocol.Live != 0) {
		e.doc.use()
	}
	s.n.grew()
}

// finished reports whether an item is not among the parts of a write that is under way, or was abandoned.
func (d *document) finished(e *entry) bool {
	return len(d.versions) > 0 && (e.seq <= d.versions[len(d.versions)-1].seq || e.kind == item.Salvage)
}

// askWhole follows a bare item with a bad signature. A host's checksum covers the
// blobs too, so it finds such damage on its disk only when it reads the whole.
func (c *channel) askWhole(id item.ID) error {
	c.want([]item.ID{id})
	return nil
}

// needsBare reports whether the parts that were written with a version are here without their blobs.
func (s *space) needsBare(it *item.Item) bool {
	return slices.ContainsFunc(s.entries(it.Needs), func(e *entry) bool { return e.kind == item.Part && e.bare() })
}

// announceBlobs follows the arrival of an item's blobs, which may be the last that an early version waits for.
func (e *entry) announceBlobs() {
	d := e.doc
	versions := d.versions
	if at, _ := slices.BinarySearchFunc(versions, e, bySeq); d.blobs.absent > 0 { // The last blobs settle all that are left.
		versions = versions[at:min(at+1, len(versions))]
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

// Early reports whether a version's BlobsAdded is yet to come.
func (n *Node) Early(space authority.SpaceID, id item.ID) bool {
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, id)
	return err == nil && e.early
}
