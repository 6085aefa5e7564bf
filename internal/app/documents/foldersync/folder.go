// Package foldersync keeps directories in step with scopes.
//
// A folder's index records, for each file, the version that the file last
// equalled. A file that differs from its record becomes a child of that version,
// and a document that has moved on from it replaces the file. So the folder never
// compares the two sides or picks between them: concurrent edits become
// concurrent versions, which any writer's folder then joins in the same way.
//
// Three rules keep work from being lost:
//
//  1. A file is replaced or removed only just after it was read, and found to
//     equal a version that the document's history holds.
//  2. A document is deleted only if its file is known to be absent from a folder
//     whose marker is present. An error shows nothing.
//  3. The index says nothing that the disk could still undo.
package foldersync

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/osfile"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// folder syncs one directory, from one goroutine. Others use only its inbox,
// its status, what is incoming or half sent, and its index under the lock.
type folder struct {
	*Manager
	setting
	location string
	scope    vault.Scope
	index    *index
	inbox    inbox
	locks    locks
	status   atomic.Pointer[schema.Folder]
	// shown has, by key, the question about each held file that the user was last given.
	shown sync.Map
	// halfSent has the new documents that are yet to get the version of [folder.saveAgain].
	halfSent sync.Map
	// incoming is nil until the first pass has ended.
	incoming atomic.Pointer[incoming]

	ctx  context.Context
	stop context.CancelFunc
	done chan struct{}
	// reading is [folder.readAhead], which begins when the folder has first caught up.
	reading  sync.WaitGroup
	readOnce sync.Once

	// disk is open during a pass.
	disk     *disk
	unsynced unsynced
	level    authority.Level
	// standing is how far this device's copy of the scope could be trusted when the pass began.
	standing freshness.Report
	// restore is set while a backup is being put back.
	restore *restore
	// replaced are the documents whose files it has lately replaced or removed, and erased is what it knows of those that were erased.
	replaced latest
	erased   []erasedText
	// toOutline are the records of files that went in this pass, before their outlines could be taken.
	toOutline []*record
	shapes    revival.Reader
	// originals is good for one batch of uploads.
	originals func() movedFrom
	// justGone are the files whose deletions it has lately dealt with.
	justGone []goneFile
	// copied are the documents that another folder has just made copies of.
	copied []item.ResourceID
	// scrubbed is set while the index is known to have no name or sum of an erased document.
	scrubbed bool
	// left is set once the files of a lost scope have been removed.
	left bool
	// view is nil while the folder is paused or its scope is lost.
	*view

	// next is when the next pass is due, and more is set if that is at once.
	next time.Time
	more bool
}

// view is what a folder knows of its two sides. It can be rebuilt from them.
type view struct {
	watcher *watcher
	scanned time.Time
	changes map[key]*change
	// backlog has the next changes in line, while no other has been noticed. It spares going through them all.
	backlog []key
	// missing has the time since which each known file has been absent.
	missing map[key]time.Time
	// toCheck are the vanished files whose successors have yet to be looked at.
	toCheck set[item.ResourceID]
	// asked is since when the other folders must have looked for the files that are leaving.
	asked time.Time
	// unanswered is set while some have not.
	unanswered bool
	// stirred is when a known file last went missing, or was rewritten with nothing new.
	stirred time.Time
	// gaveWay has the files that a restore had made old.
	gaveWay map[string]time.Time
	// withdrawn has the files whose deletion took a public copy down.
	withdrawn map[string]time.Time
	// past is loaded while there are strays.
	past *revival.Past
	// shuffled is set if files may have been renamed. Those that are moving wait until that is sure.
	shuffled bool
	moving   set[key]
	spells   map[key]*spell
	skipped  map[key]skipped
	allowed  set[key]

	catalog *catalog
	// queued are the documents whose files may be out of date. The stuck ones
	// could not be placed, and the unread ones could not be read.
	queued        set[item.ResourceID]
	stuck, unread map[item.ResourceID]error
	conflicts     map[item.ResourceID]*conflict
	// written are the documents that this pass has changed.
	written []item.ResourceID
	// caughtUp is set once the folder has been informed of the scope's
	// documents. Until then a file may be one of them if it has no record, or
	// changed before the view was opened: a crash can come between a download and its record.
	caughtUp bool
	opened   time.Time

	// transfer is the large file in hand. staged is a large download that
	// waits to be placed, and spared the temporary name that scans leave to it.
	transfer *transfer
	staged   *download
	spared   string

	retrying bool
	retryAt  time.Time
	backoff  time.Duration
	inUseAt  time.Time
}

func (f *folder) run() {
	defer close(f.done)
	defer f.reading.Wait()
	defer f.dropView()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-f.inbox.wake:
		case <-timer.C:
		}
		began := time.Now()
		f.next, f.more = began.Add(rescanEvery), false
		err := f.pass()
		if err != nil {
			// What was noticed on the way to a failure is not to be trusted.
			f.dropView()
			f.next, f.more = time.Now().Add(pausedRetry), false
		}
		f.publishIncoming(began)
		if f.publish(err); f.more {
			f.next = time.Now()
		}
		timer.Reset(time.Until(f.next))
		if err != nil {
			_ = await.Sleep(f.ctx, minRetry) // mail would only repeat the failure sooner
		}
	}
}

func (f *folder) wakeAt(t time.Time) {
	if t.After(time.Now()) {
		f.next = await.Earliest(f.next, t)
	} else {
		f.next = await.Earliest(f.next, time.Now().Add(gather))
	}
}

func (f *folder) hint(name string) { f.inbox.post(func(m *mail) { m.hint(name) }) }

func (f *folder) queue(resource item.ResourceID) { f.queued.add(resource) }

var errNoSpace = errors.New("the scope has not come back to this device yet; `harborline status` shows how its space stands")

// pass does one round of work. An error pauses the folder.
func (f *folder) pass() (err error) {
	f.working()
	f.watchReads()
	f.node().Budget.KeepScope(f.scope.Space, f.scope.ID, true)
	m := f.inbox.take()
	for _, call := range m.calls {
		call()
	}
	if f.disk, err = f.openDisk(f.ctx); err != nil {
		return fmt.Errorf("cannot open the folder; syncing resumes when it is back: %w", osfile.Cause(err))
	}
	defer f.disk.close()
	if _, err := f.isOriginal(); err != nil {
		return err
	}
	level, lost := f.access()
	// Of a scope that is not held, the report speaks only of the records. So it is asked for after the level.
	f.standing = f.node().Freshness(f.scope.Space, f.scope.ID)
	if err := f.noteLevel(level, lost); err != nil {
		return err
	}
	switch {
	case lost && f.left:
		return nil
	case lost:
		f.dropView()
		f.view, f.level = f.emptyView(), level
		err := f.leave()
		f.view, f.left = nil, err == nil
		return err
	case level < authority.Read:
		return errNoSpace
	}
	if f.left = false; f.view == nil {
		f.openView(&m)
	}
	if level != f.level {
		f.level, m.retry = level, true
		f.unpark()
	}
	return f.sync(m)
}

func (f *folder) sync(m mail) error {
	f.collect()
	f.readWritten()
	f.retry(&m)
	f.refresh(keys(m.news))
	early := !f.caughtUp
	if early {
		f.checkCaughtUp()
	}
	f.watchReads() // What could not be read so far is listed as such, and holds up no other file.
	if early {
		f.findAdded(&m)
	}
	every := rescanEvery
	if f.watcher.blind {
		every = pollEvery
	}
	if time.Since(f.scanned) >= every || f.watcher.outgrown(len(f.index.records[tracked])) {
		m.hint(top)
	}
	first := f.scanned.IsZero()
	if f.survey(m.hints); first {
		if err := errors.Join(f.doubtUncovered(), f.askAboutVanished()); err != nil {
			return err
		}
	}
	f.wakeAt(f.scanned.Add(every))
	f.findRenamings()

	if f.restore != nil {
		if over, err := f.endRestore(); !over || err != nil {
			return err
		}
	}
	for _, step := range []func() error{f.followMoves, f.push, f.pushDeletions, f.endLeaving} {
		if err := step(); err != nil || f.restore != nil {
			return err
		}
	}
	f.checkSuccessors()
	f.readWritten()
	f.resolveConflicts()
	f.readWritten()
	if err := f.pull(); err != nil {
		return err
	}
	f.outlineVersions()
	f.planRetry()
	if f.more && len(f.index.pending) <= maxBatch && len(f.queued) > 0 {
		return f.ctx.Err() // the next batch of downloads syncs anyway
	}
	if err := f.flush(nil); err != nil {
		return err
	}
	if err := f.scrub(); err != nil {
		return err
	}
	return f.closeGap()
}

// readWritten brings the catalog up to date with this pass's own writes, ahead of their events.
func (f *folder) readWritten() {
	f.refresh(f.written)
	f.written = nil
}

// access returns this device's level, and whether it has lost the scope. A
// graph that is still arriving, as after a wipe, proves no loss.
func (f *folder) access() (level authority.Level, lost bool) {
	former := false
	_ = f.node().Graph(f.scope.Space, func(g *authority.Graph) { // an unknown space gives no level
		level = g.DeviceLevel(f.device(), f.scope.ID)
		lost = level < authority.Read && g.EverHeld(f.device(), f.scope.ID)
		former = g.Membership(f.device()) == authority.Former
	})
	return level, lost && (f.left || former || !f.node().RecordFreshness(f.scope.Space).State.InProgress())
}

// isInformed reports whether the scope's documents are here, or as many as can be
// had. A store that was lost or put back may lack any of them until a peer has said otherwise.
func (f *folder) isInformed() bool {
	state := f.standing.State
	return state.Current() || !state.InProgress() && state != freshness.Full && state != freshness.Listed && !f.standing.Unproven && !f.standing.HistoryToCome
}

func (f *folder) emptyView() *view {
	return &view{
		changes: map[key]*change{}, missing: map[key]time.Time{}, skipped: map[key]skipped{}, allowed: set[key]{},
		gaveWay: map[string]time.Time{}, withdrawn: map[string]time.Time{}, spells: map[key]*spell{}, toCheck: set[item.ResourceID]{},
		catalog: newCatalog(f.Naming), queued: set[item.ResourceID]{}, conflicts: map[item.ResourceID]*conflict{},
		stuck: map[item.ResourceID]error{}, unread: map[item.ResourceID]error{}, opened: time.Now(),
	}
}

// openView starts afresh from both sides.
func (f *folder) openView(m *mail) {
	f.view = f.emptyView()
	f.watcher = newWatcher(f.location, &f.inbox, &f.locks)
	for _, doc := range f.node().Reader.Documents(f.scope.Space, f.scope.ID) {
		m.tell(doc.Resource)
	}
	for resource, r := range f.index.byResource {
		if ignored(r.Name) {
			f.index.forget(r) // an earlier release synced it
		}
		m.tell(resource)
	}
	for _, r := range f.index.records[vanished] {
		f.toCheck.add(r.Resource)
	}
}

func (f *folder) dropView() {
	if f.view != nil && f.watcher != nil {
		f.abandon()
		f.watcher.close()
	}
	f.view = nil
}

func (f *folder) checkCaughtUp() {
	if !f.isInformed() || len(f.unread) > 0 && f.vault().AwaitsKey(f.scope) {
		f.wakeAt(time.Now().Add(minRetry))
		return
	}
	f.caughtUp = true
	f.readOnce.Do(func() { f.reading.Go(f.readAhead) })
	// The Node is ahead of its events.
	for _, doc := range f.node().Reader.Documents(f.scope.Space, f.scope.ID) {
		if known := f.catalog.docs[doc.Resource]; known == nil || len(doc.Heads) != 1 || doc.Heads[0] != known.version {
			f.written = append(f.written, doc.Resource)
		}
	}
	f.readWritten()
}
