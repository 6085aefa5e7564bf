package folder

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/await"
	"harborline/internal/item"
	"harborline/internal/vault"
)

var (
	errReadOnly = errors.New("not sent: this device may only read the scope")
	// errLater puts a file off until its change is due again.
	errLater = errors.New("not yet")
)

// upload is one changed file on its way to becoming a version.
type upload struct {
	task
	key    key
	change *change
	snapshot
	// was is the file's record, under this name or the one that it had before.
	was     *record
	renamed bool
	// madeFrom is set if the file builds on a later version than its record's.
	madeFrom item.ID
	// rival is a document that has the name of a new file.
	rival *listed
	// resource and version are what the file turns out to be, and wrote is set if that is new.
	resource item.ResourceID
	version  item.ID
	wrote    *vault.Entry
}

// push turns a batch of the changes that are due into versions.
func (f *folder) push() {
	batch := f.dueUploads()
	if len(batch) == 0 {
		return
	}
	each(f.disk, batch, false, func(u *upload, in dir, base string) (err error) {
		if read := u.change.read; read != nil {
			u.snapshot = *read
			return in.unchanged(base, read.stamp)
		}
		if u.snapshot, err = in.snapshot(base, true); err != nil {
			return err
		}
		if u.stamp != u.change.stamp && time.Since(u.change.since) < maxWait {
			return errChanged
		}
		if u.stamp.Size == 0 && u.was != nil && u.was.Stamp.Size > 0 {
			// On a full disk, a save empties the file and then fails.
			if err := in.hasRoom(base); isFull(err) {
				return err
			}
		}
		return nil
	})
	f.pairRenames(batch)
	await.Range(len(batch), workers, func(i int) {
		if u := batch[i]; u.err == nil {
			f.recognise(u)
		}
	})
	for _, u := range batch {
		if u.err == nil && !u.isVersion() && f.level < authority.Write {
			u.err = errReadOnly
		}
	}
	f.holdBack(batch)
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
}

// dueUploads picks a batch, with edits before new files.
func (f *folder) dueUploads() (batch []*upload) {
	var unread *upload
	now, ready := time.Now(), false
	for k, c := range f.changes {
		switch was := f.index.at(k); {
		case c.err != nil || !f.caughtUp && (was == nil || c.stamp.Modified < f.opened.UnixNano()):
		case c.due.After(now):
			f.wakeAt(c.due)
		case isLarge(c.stamp.Size) && f.transfer != nil:
		default:
			u := &upload{task: task{name: c.name}, key: k, change: c, was: was}
			if isLarge(c.stamp.Size) && c.read == nil {
				unread = u
			} else {
				batch, ready = append(batch, u), ready || c.read != nil
			}
		}
	}
	if unread != nil && ready {
		f.more = true // the one that has been read goes first
	} else if unread != nil {
		f.readLarge(unread)
	}
	return firstBatch(f, batch, func(u *upload) (bool, int64) { return u.was != nil, u.change.stamp.Size })
}

func (u *upload) isVersion() bool { return u.version != item.ID{} }

func (u *upload) needsContent() bool { return !u.isVersion() && (u.was == nil || u.was.Sum != u.sum) }

// send writes a file as a version. Its only parent is the version that the file
// was made from, so whatever has come since stays concurrent, and is not lost.
func (f *folder) send(u *upload, in dir, base string, bulk bool) (err error) {
	if u.isVersion() {
		return nil
	}
	w := vault.Write{Time: time.Unix(0, u.stamp.Modified), Bulk: bulk}
	if u.was == nil || u.was.Stamp.Executable != u.stamp.Executable {
		w.Mode = modeOf(u.stamp.Executable)
	}
	switch {
	case u.was != nil:
		if w.Resource, w.Parents = u.was.Resource, []item.ID{cmp.Or(u.madeFrom, u.was.Version)}; u.renamed {
			w.Path = u.name
		}
	case u.rival != nil:
		w.New, w.Path = true, conflictName(u.name, u.sum)
	default:
		w.New, w.Path = true, u.name
	}

	var entry vault.Entry
	switch {
	case !u.needsContent():
		entry, err = f.vault().Amend(in.disk.ctx, f.scope, w)
	case u.data != nil:
		entry, err = f.vault().Put(in.disk.ctx, f.scope, w, bytes.NewReader(u.data))
	default:
		err = in.stream(base, u.stamp, func(content io.Reader) (err error) {
			entry, err = f.vault().Put(in.disk.ctx, f.scope, w, content)
			return err
		})
	}
	entry.Blobs = nil
	u.resource, u.version, u.wrote = entry.Resource, entry.Version, &entry
	return err
}

// stream reads a file again, provided that it is still as it was.
func (in dir) stream(base string, was stamp, use func(io.Reader) error) error {
	file, err := in.read(base)
	if err != nil {
		return err
	}
	defer file.close()
	if file.stamp != was {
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
	switch {
	case errors.Is(u.err, errLater):
		f.wakeAt(u.change.due)
		return
	case errors.Is(u.err, errChanged) || absent(u.err):
		u.change.stamp, u.change.read, u.change.due = stamp{}, nil, time.Now().Add(settleEdit)
		f.hint(u.name)
		return
	case u.err != nil:
		f.settled(u.key)
		u.change.err, f.changes[u.key] = u.err, u.change
		return
	}
	r := record{Name: u.name, Resource: u.resource, Version: u.version, Sum: u.sum, Stamp: u.stamp, Fresh: u.fresh}
	if u.was != nil {
		r.Anchor = u.was.Anchor
		delete(f.missing, f.Naming.key(u.was.Name))
	}
	if u.was == nil || u.was.Sum != u.sum || u.renamed {
		// The user's own save may not be durable yet either.
		f.unsynced[u.name] = u.name
		f.unsynced.entry(u.name)
	}
	if hold := f.index.records[held][u.key]; hold != nil {
		f.index.forget(hold)
	}
	delete(f.allowed, u.key)
	f.track(r)
	f.settled(u.key)
	if u.wrote != nil {
		f.written = append(f.written, u.resource)
	}
}

// track puts a file's record in the index, with its anchor brought up to date.
func (f *folder) track(r record) {
	if old := f.index.byResource[r.Resource]; old == nil || old.Version != r.Version {
		delete(f.inherited, r.Resource)
	}
	if f.isSaved(r.Version) {
		r.Anchor = r.Version
	}
	if old := f.index.byResource[r.Resource]; old == nil || *old != r {
		f.index.put(r)
	}
}
