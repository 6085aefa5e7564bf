package foldersync

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

var (
	errReadOnly = errors.New("not sent: this device may only read the scope")
	errNotTaken = errors.New("not sent")
	// errLater puts a file off until its change is due again.
	errLater = errors.New("not yet")
)

// upload is one changed file on its way to becoming a version.
type upload struct {
	task
	key    key
	change *change
	snapshot
	dir fileID
	// open is set if a program has it open for writing, and growing if it is taken as far as it has got.
	open, growing bool
	// was is the file's record, and renamed is set if its document is to have a new name.
	was     *record
	renamed bool
	// excerptOf is what its record is to say, if it has new content.
	excerptOf item.ID
	// cameBack is set if it has just come back from another folder.
	cameBack bool
	// madeFrom is set if its record's version has been thinned away, to the nearest ancestor that is left.
	madeFrom item.ID
	// undoes is set if it has gone back to an earlier version, and undid is what its record is to say of that.
	undoes bool
	undid  *undone
	// doubtful is set if it may have been made from a version before its record's.
	doubtful bool
	// suspects are the documents that the held files which it was made from would bring something back from.
	suspects []item.ResourceID
	// forerunners are the documents whose former files have outlines that its shape matches. With tooMany, they are not all.
	forerunners []*forerunner
	tooMany     bool
	shape       revival.Matcher
	// uncompared is one of the documents whose former files it cannot be shown unrelated to, and doubts is a checksum of them all.
	uncompared *forerunner
	doubts     uint64
	// unread are the documents that have lost words which could not be read. If the user has allowed the file, answered is their sum.
	unread   []*forerunner
	answered uint64
	// asked is set if it would bring something back itself, and back is what its hold is to say of that.
	asked *revival.Question
	back  *reversal
	// dropped is set if it is sent though it lacks what someone else has added, to the version that has that.
	dropped item.ID
	// from are the other scopes that its content comes from.
	from []vault.Scope
	// original is the document there that it is the file of, if any.
	original original
	// heldOf is that of a held file which it was made from, and wasHeldAs are its holds under other names.
	heldOf    item.ResourceID
	wasHeldAs []*record
	// gone are the files that a new one may come from, and replaces is the closest of this scope that it is like.
	gone     goneFiles
	replaces *record
	// seed fixes the ID of a new document.
	seed [32]byte
	// rival is a document that has the name of a new file.
	rival *listed
	// resource and version are what the file turns out to be, and wrote is set if that is new.
	resource item.ResourceID
	version  item.ID
	wrote    *vault.Entry
}

// push turns a batch of the changes that are due into versions.
func (f *folder) push() error {
	batch := f.dueUploads()
	if len(batch) == 0 {
		return nil
	}
	f.originals = sync.OnceValue(f.findOriginals)
	f.awaitSiblings(batch)
	each(f.disk, batch, false, f.take)
	f.takeBackDragged(batch)
	for _, u := range batch {
		if u.err == nil && !f.caughtUp && u.stamp.Modified < f.opened.UnixNano() && (u.sum != u.was.Sum || u.renamed || u.was.Outdated || u.was.Sending != sum{}) {
			u.change.differs, u.err = true, errLater
		}
	}
	await.Range(len(batch), workers, func(i int) {
		if u := batch[i]; u.err == nil {
			f.recognise(u)
		}
	})
	// What was read is the user's work only if no backup has been put back meanwhile.
	f.screen(batch)
	if original, err := f.isOriginal(); !original {
		return err
	}
	if err := f.partFromDragged(batch); err != nil {
		return err
	}
	f.judgeStrays(batch)
	refusal := f.CheckNew(f.scope)
	for _, u := range batch {
		if u.err == nil && !u.isVersion() && f.level < authority.Write {
			u.err, u.change.renamedOnly = errReadOnly, u.renamed && !u.needsContent()
		} else if u.err == nil && !u.isVersion() && refusal != nil && (u.was == nil || u.was.Resource != vault.GuestCopyOf(f.scope) && u.needsContent()) {
			u.err = fmt.Errorf("%w: %s", errNotTaken, refusal.Error())
		}
	}
	f.findReplaced(batch)
	f.holdBack(batch)
	overlooked := vault.Overlooked(f.ctx) // A large file is written in a later round.
	for _, u := range batch {
		u.err = cmp.Or(u.err, overlooked)
		if u.doubtful && (u.err == nil || errors.Is(u.err, errReadOnly)) {
			u.err = errDoubtful
		}
	}
	f.freeNames(batch)
	if err := f.intendToSend(batch); err != nil {
		return err
	}
	batch = slices.DeleteFunc(batch, func(u *upload) bool {
		large := u.err == nil && isLarge(u.stamp.Size) && u.needsContent()
		if large && f.transfer == nil {
			f.sendLarge(*u)
		}
		return large
	})
	bulk := len(batch) >= bulkFrom
	each(f.disk, batch, false, func(u *upload, in dir, base string) error { return f.send(u, in, base, bulk) })
	for _, u := range batch {
		f.pushed(u)
	}
	return nil
}

// take reads an upload's file, provided that it is whole.
func (f *folder) take(u *upload, in dir, base string) (err error) {
	switch c := u.change; {
	case c.read != nil:
		if u.snapshot = *c.read; !u.growing {
			err = in.unchanged(base, u.stamp)
		}
	case u.isOnlyMoved():
		u.snapshot, u.dir = snapshot{stamp: u.was.Stamp, sum: u.was.Sum, id: u.was.File, head: u.was.Head}, u.was.Dir
		return nil
	default:
		if u.snapshot, err = in.snapshot(base, reading{keep: true, growing: u.growing}); err == nil && u.stamp != c.stamp &&
			(!u.growing || u.stamp.Inode != c.stamp.Inode) {
			err = errChanged
		}
	}
	switch u.dir = in.id(); {
	case isBusy(err), err == nil && u.was == nil && mayBeRsyncs(base) && in.inUse(base), err == nil && (u.was == nil || u.was.Sum != u.sum) && in.isDatabase(base) && in.hasLiveJournal(base):
		return errInUse
	case err == nil && f.isCutShort(u, in, base):
		return errCutShort
	}
	return err
}

// isOnlyMoved reports whether a file needs no reading, since only a directory above it was renamed.
func (u *upload) isOnlyMoved() bool {
	return u.was != nil && u.was.Moved && !u.was.Fresh && u.was.Stamp == u.change.stamp
}

// dueUploads picks a batch, with edits before new files.
func (f *folder) dueUploads() []*upload {
	b := batcher[key]{batches: batchesAhead}
	now, candidates := time.Now(), maps.Keys(f.changes)
	partial := len(f.backlog) > 0
	if partial {
		candidates = slices.Values(f.backlog)
	}
	for k := range candidates {
		c := f.changes[k]
		if c == nil || c.err != nil || f.moving.has(k) {
			continue
		}
		was := f.index.at(k)
		class, size := edit, c.stamp.Size
		if was == nil {
			class = addition
		} else if was.Moved && was.Stamp == c.stamp && !was.Fresh {
			size = 0
		}
		switch {
		case size > schema.MaxDocumentBytes:
			c.err = schema.CheckDocumentSize(size)
		case !f.caughtUp && (was == nil || c.differs):
		case c.due.After(now):
			f.wakeAt(c.due)
		case !isLarge(size):
			b.offer(rank{class, c.name}, size, k)
		case f.transfer != nil:
		case c.read != nil:
			b.offer(rank{ready, c.name}, 0, k)
		default:
			b.offer(rank{waiting, c.name}, 0, k)
		}
	}
	due, more := b.take()
	f.backlog, more = b.rest(len(due)), more || partial
	batch := make([]*upload, len(due))
	for i, k := range due {
		c, was := f.changes[k], f.index.at(k)
		batch[i] = &upload{task: task{name: c.name}, key: k, change: c, was: was, renamed: was != nil && (was.Moved || f.Naming.respelled(was.Name, c.name))}
	}
	f.pace(batch)
	var unread *upload
	inHand := false
	batch = slices.DeleteFunc(batch, func(u *upload) bool {
		u.growing, inHand = u.change.overdue, inHand || u.change.read != nil
		later := u.err == nil && isLarge(u.change.stamp.Size) && u.change.read == nil && !u.isOnlyMoved()
		if later && unread == nil {
			unread = u
		}
		return later
	})
	if f.more = f.more || more || unread != nil && inHand; unread != nil && !inHand { // the one that has been read goes first
		f.readLarge(unread)
	}
	return batch
}

func (u *upload) isVersion() bool { return u.version != item.ID{} }

func (u *upload) parent() item.ID { return cmp.Or(u.madeFrom, u.was.Version) }

func (u *upload) needsContent() bool { return !u.isVersion() && (u.was == nil || u.was.Sum != u.sum) }

// send writes a file as a version. Its only parent is the version that the file
// was made from, so whatever has come since stays concurrent, and is not lost.
func (f *folder) send(u *upload, in dir, base string, bulk bool) (err error) {
	if u.isVersion() {
		return nil
	} else if err := in.disk.step(OpSend, u.name); err != nil {
		return err
	}
	w := vault.Write{Time: time.Unix(0, u.stamp.Modified), Bulk: bulk, Seed: u.seed, MayDuplicate: true}
	if u.was == nil || u.was.Stamp.Executable != u.stamp.Executable {
		w.Mode = modeOf(u.stamp.Executable)
	}
	switch {
	case u.was != nil:
		if w.Resource, w.Parents = u.was.Resource, []item.ID{u.parent()}; u.renamed {
			w.Path = u.name
		}
	case u.rival != nil:
		w.New, w.Path = true, conflictName(u.name, u.sum)
	default:
		w.New, w.Path = true, u.name
	}
	if w.New && u.original.record != nil { // Whoever erases it may not see the other folder's scope, and must be told of it.
		w.Action = document.MovedHere
	}
	if w.New && u.wasEditedOnItsWay() {
		resource := item.AnchorOf(f.scope.Space, f.scope.ID).Resource(u.seed)
		f.halfSent.Store(resource, nil)
		defer f.halfSent.Delete(resource)
	}

	var entry vault.Entry
	switch now, replaced := f.replacement(u); {
	case replaced:
		return f.amendReplacement(in.disk.ctx, u, w, now)
	case !u.needsContent():
		entry, err = f.vault().Amend(in.disk.ctx, f.scope, w)
	case u.data != nil:
		entry, err = f.vault().Put(in.disk.ctx, f.scope, w, bytes.NewReader(u.data))
	default:
		err = in.stream(base, u.stamp, u.growing, func(content io.Reader) (err error) {
			// A recorder also updates its file's header, so this reading may differ from the first.
			hash := sha256.New()
			if u.growing {
				content = io.TeeReader(content, hash)
			}
			if entry, err = f.vault().Put(in.disk.ctx, f.scope, w, content); err == nil && u.growing {
				u.sum = sum(hash.Sum(nil))
			}
			return err
		})
	}
	if err == nil && w.New && u.wasEditedOnItsWay() {
		entry = f.saveAgain(in.disk.ctx, entry)
	}
	entry.Blobs = nil
	u.resource, u.version, u.wrote = entry.Resource, entry.Version, &entry
	return err
}

// replacement returns the document's current version, if a file has no new text and the text that it has is known to be replaced or deleted.
func (f *folder) replacement(u *upload) (now vault.Entry, replaced bool) {
	if u.needsContent() {
		return now, false
	} else if doc, _ := f.node().Latest.Document(f.scope.Space, u.was.Resource); slices.Equal(doc.Heads, []item.ID{u.parent()}) {
		return now, false // That spares reading it.
	}
	now, err := f.vault().Stat(f.scope, u.was.Resource, item.ID{}) // Sending reports a failure.
	return now, err == nil && !now.Locked && now.Action != document.MovedAway && !slices.Contains(now.Heads, u.parent()) &&
		ancestry.Of(&f.node().Reader, f.scope.Space, now.Resource).Includes(now.Heads, []item.ID{u.parent()})
}

// amendReplacement gives the file's new name or mode to the current version, so that the old text is not written again
// for those who were let in since. The file stays the version that it was, and is brought up to date like any other.
func (f *folder) amendReplacement(ctx context.Context, u *upload, w vault.Write, now vault.Entry) error {
	u.resource, u.version = u.was.Resource, u.was.Version
	if w.Path != "" {
		before, err := f.vault().Stat(f.scope, u.resource, u.parent()) // One that is gone has no path.
		if vault.Unknown(err) {
			return err
		}
		w.Path = resolve.MergePaths(before.Path, w.Path, now.Path)
	}
	if now.Deleted || cmp.Or(w.Path, now.Path) == now.Path && cmp.Or(w.Mode, now.Mode) == now.Mode {
		return nil
	}
	w.Parents, w.Time = []item.ID{now.Version}, now.Time
	entry, err := f.vault().Amend(ctx, f.scope, w)
	u.wrote = &entry
	return err
}

// stream reads a file again, provided that it is still as it was.
func (in dir) stream(base string, was stamp, growing bool, use func(io.Reader) error) error {
	file, err := in.read(base, growing)
	if err != nil {
		return err
	}
	defer file.close()
	now := file.stamp
	if file.stamp = was; !file.accepts(now) {
		return errChanged
	}
	return use(file)
}

func modeOf(executable bool) fs.FileMode {
	if executable {
		return 0o755
	}
	return 0o644
}

// pushed records the outcome of an upload.
func (f *folder) pushed(u *upload) {
	if r := f.index.records[adding][u.key]; r != nil && u.seed != [32]byte{} {
		f.index.forget(r)
	}
	switch {
	case errors.Is(u.err, errSuperseded):
		if u.err = f.dropSuperseded(u); u.err == nil {
			f.settled(u.key)
			return
		}
	case errors.Is(u.err, errDoubtful):
		// It stays as a conflict copy, and the document's own text comes back.
		f.index.doubt(u.was)
		if u.err = cmp.Or(f.flush(nil), f.setAside(u.name)); u.err == nil {
			u.err = errChanged
		}
	case errors.Is(u.err, vault.ErrMoved) && u.was != nil:
		f.holdMoved(u)
	case errors.Is(u.err, errMadeFromErased):
		f.holdOld(u)
	case errors.Is(u.err, errCutShort) && u.was == nil:
		f.hold(u, heldError{reason: newCutShort})
	case errors.Is(u.err, errCutShort) && u.was.Cut != u.sum:
		cut := *u.was
		cut.Cut = u.sum
		f.index.put(cut)
	}
	switch {
	case errors.Is(u.err, errLater):
		f.wakeAt(u.change.due)
		return
	case errors.Is(u.err, errChanged) || absent(u.err):
		u.change.torn()
		f.hint(u.name)
		return
	case u.err != nil:
		f.settled(u.key)
		u.change.err, f.changes[u.key] = u.err, u.change
		return
	}
	r := record{Name: u.name, Resource: u.resource, Version: u.version, Sum: u.sum, Head: u.head, Stamp: u.stamp, File: u.id, Dir: u.dir, Fresh: u.fresh, Doubts: u.doubts, Unread: u.answered, Dropped: u.dropped, ExcerptOf: u.excerptOf}
	if r.Undid = cmp.Or(u.undid, u.undidBefore()); u.was != nil {
		r.Anchor = u.was.Anchor
	}
	if u.undidBefore() != nil && u.was.Asked == sentBeforeMarker {
		r.Asked = u.was.Asked
	}
	f.inherit(&r, u.was, u.wrote != nil && (u.was == nil || u.was.Sum != u.sum))
	f.inheritFromBeforeMove(&r, u)
	if u.was != nil && u.was.Doubted && u.wrote == nil && u.was.Sum != u.sum && u.was.Placing != u.sum {
		f.gaveWay[u.name] = time.Now()
	}
	if u.was != nil && u.was.Sum != u.sum {
		f.toOutline = append(f.toOutline, u.was)
	}
	if u.growing {
		f.hint(u.name)
	}
	if u.was == nil || u.was.Sum != u.sum || u.renamed && !u.was.Moved {
		// The user's own save may not be durable yet either.
		f.unsynced[u.name] = u.name
		f.unsynced.entry(u.name)
	}
	f.endPassage(u)
	f.release(u.key, u.wrote != nil)
	delete(f.allowed, u.key)
	f.track(r)
	f.settled(u.key)
	if u.wrote != nil {
		f.written = append(f.written, u.resource)
		f.paced(u)
		f.announce(u)
	}
	if u.dropped != (item.ID{}) {
		f.OnHold(f.scope)
	}
}

// track puts a file's record in the index, with its anchor brought up to date.
func (f *folder) track(r record) {
	old := f.index.byResource[r.Resource]
	if old != nil && old.Name == r.Name && old.Sum == r.Sum && old.Placing == (sum{}) {
		r.Generation = old.Generation
	}
	if f.isSaved(r.Version) {
		r.Anchor = r.Version
	}
	if old == nil || *old != r {
		f.index.put(r)
	}
}
