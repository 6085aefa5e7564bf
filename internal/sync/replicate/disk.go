package replicate

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/store"
)

// disk tracks what the store has made durable, and who is waiting for it.
type disk struct {
	node          *Node
	last, durable store.Ref
	// wanted is how far a prompt commit has been asked for.
	wanted store.Ref
	// lastCut and lastRepair are the latest entries of those sorts. A roster or a pledge counts as a cut.
	lastCut, lastRepair store.Ref
	// checking are the spaces whose vote on a record waits for a commit.
	checking []*space
	unsynced int // bytes
	// err is why the last append or sync failed.
	err error
	// unwritten are records in force, and marks that go with them, which the store has not taken yet.
	unwritten []unwritten
	owed      []owedReceipt
	waiting   []syncWait
	marks     layout.LatestMarks
	removals  []history.Removal
	// unread are the scopes that are being proofread.
	unread []*history.Scope
	// unindexed is set when a segment has filled up, until Sweep has the store index it.
	unindexed bool
	// unanchored is set from a cut until the store has made sure that no copy from before it could
	// be put back unnoticed. That costs three syncs, so it waits for anchorAt.
	unanchored bool
	anchorAt   time.Time
	// sweepAt is when a sweep that failed may be tried again.
	sweepAt time.Time
	// noteAt is when to refresh the note in the machine's memory.
	noteAt time.Time

	commitNow await.Bell
	lazyAt    time.Time
}

// unwritten is a record, or else a mark.
type unwritten struct {
	record *authority.Record
	mark   []byte
}

// syncWait is something to do once an entry is durable.
type syncWait struct {
	ref  store.Ref
	then func()
}

// diskID changes when the store is lost or restored.
func (n *Node) diskID() uint64 {
	incarnation := n.cfg.Store.Incarnation()
	return binary.BigEndian.Uint64(incarnation[:])
}

// failing reports whether the store takes no items just now.
func (d *disk) failing() bool { return d.err != nil || len(d.unwritten) > 0 }

// lacksRecords reports whether a record is in force that the store has failed to take.
func (d *disk) lacksRecords() bool {
	return d.err != nil && d.lastCut > d.durable || len(d.unwritten) > 0
}

// noteDurable tells the machine's memory how far the store reaches. Nothing relies on the commit of a node that is opening.
func (d *disk) noteDurable() {
	if n := d.node; !n.opening {
		d.noteAt = n.now.Add(freshness.NoteEvery)
		n.proofs.Durable(uint64(d.durable), n.now)
	}
}

// refreshNote keeps the time in the note from falling behind.
func (d *disk) refreshNote() {
	if d.node.reached(d.noteAt) {
		d.noteDurable()
	}
}

func (d *disk) wantsAnchor(now time.Time) bool {
	return d.unanchored && d.lastCut <= d.durable && !now.Before(d.anchorAt)
}

func (d *disk) wantsSweep(now time.Time) bool {
	return (len(d.removals)+len(d.unread) > 0 || d.unindexed || d.wantsAnchor(now) || d.node.history.Archiver.Wanted()) && !now.Before(d.sweepAt)
}

// append buffers an entry. It is synced soon, or at once after wantSync.
func (d *disk) append(meta []byte, body ...[]byte) (store.Ref, error) {
	n := d.node
	if d.lazyAt.IsZero() {
		d.lazyAt = n.now.Add(lazySync + time.Duration(n.jitter.Int64N(int64(lazySync))))
	}
	ref, err := n.cfg.Store.Append(meta, body...)
	if errors.Is(err, store.ErrFull) && d.err == nil {
		d.wantSync() // It finds out when there is room again.
		d.err = fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	d.last = ref
	d.noteMark(meta, ref)
	d.unsynced += len(meta)
	for _, piece := range body {
		d.unsynced += len(piece)
	}
	if d.unsynced >= syncAtBytes {
		d.wantSync()
	}
	return ref, nil
}

// noteMark follows the writing of an entry, or the reading of it at the start.
func (d *disk) noteMark(meta []byte, ref store.Ref) {
	if spent := d.marks.Note(meta, ref); len(spent) > 0 {
		d.remove(history.Removal{Refs: spent})
	}
}

// dropMarks removes all those about a subject, which a full disk allows too.
func (d *disk) dropMarks(subject []byte) {
	for refs := range slices.Chunk(d.marks.Drop(subject), store.ErasableWhenFull) {
		d.remove(history.Removal{Refs: refs, Lost: true})
	}
}

// remember appends a mark whose loss would only cost a repeated question.
func (d *disk) remember(mark []byte) {
	if _, err := d.append(mark); err != nil {
		d.node.cfg.Log.Debug("a mark was not stored", "error", err)
	}
}

// storeMark appends a mark that no later record may be stored without, or keeps it for later if the disk is full.
func (d *disk) storeMark(mark []byte) {
	if len(d.unwritten) == 0 {
		if _, err := d.append(mark); err == nil {
			return
		}
	}
	d.unwritten = append(d.unwritten, unwritten{mark: mark})
}

// storeRecord appends a record, or keeps it for later if the disk is full.
func (s *space) storeRecord(r *authority.Record) store.Ref {
	n, d, tag := s.n, &s.n.disk, layout.TagRecord
	if p := s.pending.find(r.ID()); p != nil && p.trusted {
		tag = layout.TagTrustedRecord
	} else if p != nil {
		tag = layout.TagPendingRecord
	}
	if len(d.unwritten) == 0 {
		if ref, err := n.disk.append(layout.Meta(tag, s.id, 0), r.Bytes()); err == nil {
			if r.IsCut() || r.Kind() == authority.KindRoster {
				// Where there are hosts, a device serves only on their word, whatever it has forgotten.
				d.lastCut, d.unanchored = ref, d.unanchored || s.host || s.pending.voters().Len() == 0
				n.disk.wantSync()
			}
			s.pending.lastRecord = ref
			s.loader.noteStored(r, ref)
			return ref
		}
	}
	d.unwritten = append(d.unwritten, unwritten{record: r})
	return 0
}

// wantSync asks for a prompt commit of all that has been appended.
func (d *disk) wantSync() { d.wantSyncTo(d.last) }

// wantSyncTo asks for a prompt commit, unless the one under way turns out to cover ref.
func (d *disk) wantSyncTo(ref store.Ref) {
	d.wanted = max(d.wanted, ref)
	d.commitNow.Ring()
}

// afterSync asks for a prompt commit, and goes on once one has covered ref.
func (d *disk) afterSync(ref store.Ref, then func()) {
	d.waiting = append(d.waiting, syncWait{ref, then})
	d.wantSyncTo(ref)
}

// syncWithin asks for a commit that covers ref, unless one comes in time for another reason.
func (d *disk) syncWithin(wait time.Duration, ref store.Ref) {
	if wait == 0 {
		d.wantSyncTo(ref)
		return
	}
	d.lazyAt = pace.Earlier(d.lazyAt, d.node.now.Add(wait))
	d.node.wakeAt(d.lazyAt)
}

func (d *disk) tick() {
	d.node.history.Archiver.Tick()
	d.refreshNote()
	if d.node.reached(d.lazyAt) {
		d.lazyAt = time.Time{}
		d.wantSync()
	}
}

// CommitWanted reports, once, whether anything has asked for a Commit. It is for
// a caller that drives the node itself.
func (n *Node) CommitWanted() bool { return n.disk.commitNow.Take() }

// Commit makes everything so far durable, and sends the receipts that waited for
// it. Only one goroutine may call it.
func (n *Node) Commit() {
	d := &n.disk
	n.lock()
	bytes := d.unsynced
	d.lazyAt = time.Time{}
	n.unlock()

	ref, err := n.cfg.Store.Commit()

	n.lock()
	defer n.unlock()
	defer n.progress.fire()
	if err != nil && d.lastCut > d.durable || len(d.unwritten) > 0 {
		n.dropKeptLeases()
		n.proofs.DropAll()
	}
	if err == nil && n.closed && d.unanchored { // No sweep follows the last commit.
		d.unanchored = n.cfg.Store.Reanchor() != nil
	}
	if err != nil {
		if d.err == nil {
			n.cfg.Log.Error("the store cannot write", "error", err)
		}
		d.err = fmt.Errorf("%w: %w", ErrNoRoom, err)
		d.lazyAt = n.now.Add(diskRetry)
		n.wakeAt(d.lazyAt)
		for _, owed := range d.owed {
			owed.to.space.room.refuse(0)
		}
		for _, s := range d.checking {
			s.elections.afterSync()
		}
		return
	}
	d.err, d.durable = nil, max(d.durable, ref)
	d.noteDurable()
	d.unsynced -= bytes
	n.audit(observe.Audit{Kind: observe.AuditDurable, Ref: d.durable})
	n.disk.payReceipts()
	for ; len(d.waiting) > 0 && d.waiting[0].ref <= d.durable; d.waiting = d.waiting[1:] {
		d.waiting[0].then()
	}
	if d.unindexed = n.cfg.Store.Unindexed(); d.unindexed || d.wantsAnchor(n.now) || n.history.Archiver.Wanted() {
		n.wakeAt(n.now)
	}
	if d.wanted <= d.durable && d.unsynced < syncAtBytes { // The count can be too high, until the next commit.
		d.commitNow.Take() // What asked meanwhile is covered, and whatever else was appended can wait.
	}

	d.retryUnwritten()
	checking := d.checking
	d.checking = nil
	for _, s := range checking {
		s.voting.cast()
		s.pending.countVotes()
		s.elections.afterSync()
		for _, c := range s.channels {
			if len(c.checks.theirs) > 0 {
				c.wake()
			}
		}
	}
}

func (d *disk) retryUnwritten() {
	n, list := d.node, d.unwritten
	d.unwritten = nil
	for _, u := range list {
		if r := u.record; r == nil {
			d.storeMark(u.mark)
		} else if ref := n.spaces[r.Space()].storeRecord(r); ref != 0 {
			n.audit(observe.Audit{Kind: observe.AuditRecord, Space: r.Space(), Record: r, Void: n.spaces[r.Space()].graph.IsVoid(r.ID()), Ref: ref})
		}
	}
	if len(d.unwritten) < len(list) {
		d.wantSync()
	}
}

// Sync returns once everything that the node holds now is durable.
func (n *Node) Sync(ctx context.Context) error {
	return n.disk.syncTo(ctx, func() store.Ref { return n.disk.last })
}

// Seen returns once every cut that is in force is durable. Call it before
// reporting anything that depends on one.
func (n *Node) Seen(ctx context.Context) error {
	return n.disk.syncTo(ctx, func() store.Ref { return n.disk.lastCut })
}

func (d *disk) syncTo(ctx context.Context, target func() store.Ref) error {
	var ref store.Ref
	return d.node.wait(ctx, func() (*broadcast, error) {
		if ref == 0 && len(d.unwritten) == 0 {
			ref = target()
		}
		if len(d.unwritten) == 0 && d.durable >= ref {
			return nil, nil
		}
		d.wantSyncTo(ref)
		return &d.node.progress, d.err
	})
}

// Throttle holds bulk work back while the disk or the observer is behind, which
// keeps memory bounded however much there is to write.
func (n *Node) Throttle(ctx context.Context) error {
	return n.wait(ctx, func() (*broadcast, error) {
		if n.disk.unsynced < throttleAtBytes && n.events.bytes <= maxEventBytes {
			return nil, nil
		}
		return &n.progress, n.disk.err
	})
}

// discard removes an entry that a later one replaces.
func (d *disk) discard(ref store.Ref) { d.remove(history.Removal{Refs: []store.Ref{ref}}) }

func (d *disk) remove(e history.Removal) {
	d.removals = append(d.removals, e)
	d.node.wakeAt(d.node.now)
}

// Sweep does the store's slow work: it removes what the node has dropped, and writes indexes.
// Only one goroutine may call it.
func (n *Node) Sweep() {
	defer n.disk.retryIfRefusing()
	defer n.disk.proofread()
	n.lock()
	list, unindexed := n.disk.removals, n.disk.unindexed
	n.disk.removals, n.disk.unindexed, n.history.Archiver.Arrears.Sweeping = nil, false, true
	reanchor, release := n.disk.wantsAnchor(n.now), n.history.Archiver.Wanted() && n.history.Archiver.MustRelease()
	if reanchor {
		n.disk.unanchored, n.disk.anchorAt = false, n.now.Add(anchorEvery)
	}
	n.unlock()
	if reanchor {
		if err := n.cfg.Store.Reanchor(); err != nil {
			n.cfg.Log.Warn("could not mark the store against restores", "error", err)
			n.lock()
			n.disk.unanchored = true
			n.disk.wantSync() // The store may now refuse writes until a commit succeeds.
			n.unlock()
		}
	}
	if unindexed {
		n.cfg.Store.Index()
	}
	defer n.history.Archiver.Pay(n.history.Archiver.Grow())
	if len(list) == 0 && !release {
		return
	}
	for i := range list {
		e := &list[i]
		if e.Strip.Entry != nil {
			e.Refs, e.Strip = n.Budget.strip(e.Strip), history.Location{}
		}
	}
	// The cut, or the copy that replaces these, goes to disk first.
	durable, syncErr := n.cfg.Store.Sync()
	list, err := n.history.Archiver.Release(list, durable)
	if err == nil {
		err = n.disk.erase(list, syncErr)
	}

	n.lock()
	defer n.unlock()
	if err != nil {
		n.cfg.Log.Error("the store cannot erase", "error", err)
		n.disk.removals = append(n.disk.removals, list...)
		n.disk.sweepAt = n.now.Add(diskRetry)
		return
	}
	for _, e := range list {
		if e.Done != nil {
			e.Done()
		}
	}
}

// retryIfRefusing follows work that may have failed to flush the store. Only commits are tried again until there is room.
func (d *disk) retryIfRefusing() {
	n := d.node
	if !n.cfg.Store.Refusing() {
		return
	}
	n.lock()
	defer n.unlock()
	if d.err == nil {
		d.wantSync()
	}
}

// erase has the store remove entries. syncErr is why it could not first be synced, if it could not.
func (d *disk) erase(list []history.Removal, syncErr error) error {
	n := d.node
	var refs []store.Ref
	for _, e := range list {
		refs = append(refs, e.Refs...)
	}
	if syncErr != nil {
		d.removeDurable(list)
	}
	err := errors.Join(syncErr, n.cfg.Store.Erase(refs))
	if file := n.cfg.Archive; err == nil && file != nil {
		for _, ref := range refs {
			file.NoteAbsent(ref, ref)
		}
	}
	return err
}

// removeDurable makes room on a full disk, where an erasure could not otherwise begin: it has to write what is
// buffered first. It takes what lost scopes have on the disk already, in pieces whose intents need no room.
func (d *disk) removeDurable(list []history.Removal) {
	n := d.node
	n.lock()
	durable := d.durable
	n.unlock()
	for _, e := range list {
		end, _ := slices.BinarySearch(e.Refs, durable+1)
		for piece := range slices.Chunk(e.Refs[:end], store.ErasableWhenFull) {
			if !e.Lost || n.cfg.Store.Erase(piece) != nil {
				break
			}
		}
	}
}

func (d *disk) payReceipts() {
	d.owed = slices.DeleteFunc(d.owed, func(o owedReceipt) bool {
		if o.ref <= d.durable {
			o.pay()
		}
		return o.ref <= d.durable
	})
}

func (d *disk) sweepWanted() bool {
	n := d.node
	n.lock()
	defer n.unlock()
	return d.wantsSweep(n.now)
}

// wasLost reports whether the node has just started on an empty or restored store.
func (d *disk) wasLost() bool {
	n := d.node
	found := n.cfg.Store.Recovery()
	return (found.Created || found.Restored || found.Lost > 0) && n.now.Sub(n.born) < freshness.Patience
}

// noteRepair has every later receipt wait for an entry. That is an old one if it was stranded.
func (d *disk) noteRepair(ref store.Ref) { d.lastRepair = max(d.lastRepair, ref) }

// awaitArchiver follows the reading of an item of history from a connection.
func (n *Node) awaitArchiver(ctx context.Context, it *item.Item) {
	patience := n.history.Archiver.Owe(it)
	if patience <= 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = n.wait(ctx, func() (*broadcast, error) { // The connection goes on either way.
		if n.history.Archiver.Arrears.Until.IsZero() {
			return nil, nil
		}
		return &n.progress, nil
	})
}
