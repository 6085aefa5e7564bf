package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"harborline/internal/item"
	"harborline/internal/replicate"
	"harborline/internal/vault"
)

var (
	errInUse    = errors.New("it is open in an editor, and is brought up to date once that closes it")
	errOccupied = errors.New("another file is in the way")
	errAwaited  = errors.New("the version that it was made from has not come back to this device yet")
)

// download is one document on its way to becoming a file.
type download struct {
	task
	doc listed
	// was is the record of the file that is there, and over that file as last seen.
	was  *record
	over stamp
	// temp is the staged file, until it is placed.
	temp string
	sum  sum
	// placed is the file's stamp in the end.
	placed stamp
}

// removal is a file that leaves its name: for good, or for a new one.
type removal struct {
	task
	was *record
	to  string
	// moved is set if it has the new name, with this stamp.
	moved *stamp
}

// pull brings a batch of files into line with their documents.
func (f *folder) pull() error {
	var removals []*removal
	var downloads []*download
	for resource := range f.queued {
		switch r, d, err := f.plan(resource); {
		case r != nil:
			removals = append(removals, r)
		case d != nil:
			downloads = append(downloads, d)
		default:
			f.finish(resource, err)
		}
	}
	if len(removals) > 0 {
		// They free names, so what is left is planned again afterwards.
		f.more = true
		return f.takeAway(firstBatch(f, removals, func(*removal) (bool, int64) { return false, 0 }), false)
	}
	return f.fetch(firstBatch(f, downloads, func(d *download) (bool, int64) { return d.was != nil, d.doc.size }))
}

// finish takes a document off the queue. With an error, it is tried again later.
func (f *folder) finish(resource item.ResourceID, err error) {
	delete(f.queued, resource)
	if delete(f.stuck, resource); err != nil {
		f.stuck[resource] = err
	}
}

// plan says what a document needs, if anything. A file with a change of its own
// is left alone: the document is queued again once that has been dealt with.
func (f *folder) plan(resource item.ResourceID) (*removal, *download, error) {
	doc, r := f.catalog.docs[resource], f.index.byResource[resource]
	if _, unknown := f.unread[resource]; unknown {
		return nil, nil, nil
	}
	name := f.catalog.name(doc)
	if r != nil && r.unsaved() && f.isSaved(r.Version) {
		f.track(*r)
		r = f.index.byResource[resource]
	}
	if r != nil && (doc == nil || doc.version != r.Version) {
		if sound, err := f.checkFooting(r); !sound {
			return nil, nil, err
		}
	}
	if f.unsettled(doc) && (r != nil || !doc.forked) {
		return nil, nil, nil
	}
	if r == nil {
		if name == "" {
			return nil, nil, nil
		} else if free, err := f.makeWay(name); !free {
			return nil, nil, err
		}
		return nil, &download{task: task{name: name}, doc: *doc}, nil
	}

	k := f.Naming.key(r.Name)
	stays := name != "" && f.Naming.key(name) == k && !f.Naming.respelled(r.Name, name)
	if _, gone := f.missing[k]; gone || stays && doc.version == r.Version {
		return nil, nil, nil
	}
	if c := f.changes[k]; c != nil {
		if errors.Is(c.err, errReadOnly) {
			// The edit can go nowhere. It stays as a file of the user's own.
			f.index.forget(r)
			f.inbox.post(func(m *mail) { m.tell(resource) })
		}
		return nil, nil, nil
	}
	if stays {
		return nil, &download{task: task{name: r.Name}, doc: *doc, was: r}, nil
	}
	return &removal{task: task{name: r.Name}, was: r, to: name}, nil, nil
}

func (f *folder) isSaved(version item.ID) bool {
	return f.Node.State(f.scope.Space, version) >= replicate.Saved
}

// checkFooting reports whether a file may give way to another version, which
// it may only if the document's history has what it holds. After the store was
// wiped, or this device's own version was set aside, that may not be so. Then
// the file becomes an unsent edit of the last version that others had.
func (f *folder) checkFooting(r *record) (bool, error) {
	entry, err := f.Vault.Stat(f.scope, r.Resource, r.Version)
	if err == nil && (entry.Author != f.Device || !f.isSetAside(r.Resource, r.Version)) {
		return true, nil
	} else if err != nil && !errors.Is(err, vault.ErrNotFound) {
		return false, err
	}
	if f.spaceState() != replicate.Synced {
		return false, errAwaited
	}
	base := r.Anchor
	if len(entry.Parents) > 0 {
		base = entry.Parents[0]
	}
	if base != r.Version && base != (item.ID{}) {
		f.index.put(record{Name: r.Name, Resource: r.Resource, Version: base, Anchor: base, Stamp: stamp{Executable: r.Stamp.Executable}})
	} else {
		f.index.forget(r)
	}
	f.hint(r.Name)
	f.inbox.post(func(m *mail) { m.tell(r.Resource) })
	return false, nil
}

func (f *folder) isSetAside(resource item.ResourceID, version item.ID) bool {
	doc, _ := f.Node.Document(f.scope.Space, resource)
	return doc.SetAside > 0 && slices.ContainsFunc(f.Node.History(f.scope.Space, resource), func(r replicate.Revision) bool {
		return r.ID == version && r.SetAside
	})
}

// makeWay reports whether a name is free for a download. An unsent file that
// can never be sent moves to a conflict name.
func (f *folder) makeWay(name string) (bool, error) {
	k := f.Naming.key(name)
	c := f.changes[k]
	switch other := f.index.at(k); {
	case other != nil:
		f.queue(other.Resource)
		return false, errOccupied
	case c == nil:
		return true, nil
	case !errors.Is(c.err, errReadOnly):
		return false, nil
	}
	aside := conflictName(c.name, sumOf([]byte(tempName())))
	_, err := f.move(c.name, aside)
	if err == nil {
		delete(f.changes, k)
		f.hint(aside)
	}
	return err == nil, err
}

// move renames a file to a free name, and returns its new stamp.
func (f *folder) move(from, to string) (*stamp, error) {
	source, err := f.disk.open(path.Dir(from), false)
	if err != nil {
		return nil, err
	}
	defer source.close()
	target, err := f.disk.open(path.Dir(to), true)
	if err != nil {
		return nil, err
	}
	defer target.close()
	if err := moveToFree(source, path.Base(from), target, path.Base(to)); err != nil {
		return nil, err
	}
	info, err := target.stat(path.Base(to))
	if err != nil {
		return nil, err
	}
	return new(stampOf(info)), nil
}

// untouched reads a file, and fails unless it is what its record says. Stamps
// are not trusted for this, because what follows destroys the file.
func (in dir) untouched(base string, r *record) (stamp, error) {
	shot, err := in.snapshot(base, false)
	if err == nil && shot.sum != r.Sum {
		err = errChanged
	}
	return shot.stamp, err
}

// takeAway removes or renames files that are as their records say. With force,
// it does so even if an editor has them open.
func (f *folder) takeAway(batch []*removal, force bool) error {
	// If a crash comes before the records are dropped, the absences must not be read as the user's.
	for _, j := range batch {
		if f.index.doubt(j.was); j.to != "" {
			if k := f.Naming.key(j.to); f.index.at(k) != nil || f.changes[k] != nil {
				j.to = ""
			}
		}
	}
	if err := f.flush(nil); err != nil {
		return err
	}
	each(f.disk, batch, false, func(j *removal, in dir, base string) error {
		if !force && in.inUse(base) {
			return errInUse
		}
		was, err := in.untouched(base, j.was)
		if err != nil {
			return err
		}
		if j.to != "" {
			if j.moved, err = f.move(j.name, j.to); err == nil {
				return nil
			}
		}
		return in.remove(base, was) // and the new name, if any, gets a download
	})
	for _, j := range batch {
		switch {
		case j.err != nil && !absent(j.err):
			if !force {
				f.index.put(*j.was)
			}
			f.failedAt(j.was, j.was.Resource, j.name, j.err)
			continue
		case j.moved != nil:
			moved := *j.was
			moved.Name, moved.Stamp, moved.Fresh = j.to, *j.moved, true
			f.index.put(moved)
			f.unsynced.entry(j.to)
		default:
			f.index.forget(j.was)
		}
		f.disk.prune(j.name)
		f.unsynced.entry(j.name)
		f.retrying = true
	}
	return nil
}

// failedAt deals with a file that could not be brought up to date.
func (f *folder) failedAt(was *record, resource item.ResourceID, name string, err error) {
	f.finish(resource, err)
	if was != nil && errors.Is(err, errChanged) {
		// It has to be read, whatever its stamp says.
		suspect := *f.index.byResource[resource]
		suspect.Fresh = true
		f.index.put(suspect)
	}
	if errors.Is(err, errChanged) || errors.Is(err, errOccupied) || was != nil && absent(err) {
		f.hint(name)
	}
}

// fetch writes a batch of files under temporary names, makes them durable all
// at once, and only then gives them their names. So no crash leaves an empty or
// partial file where the user, or a scan, would take it for the document.
func (f *folder) fetch(batch []*download) (err error) {
	if len(batch) == 0 {
		return nil
	}
	each(f.disk, batch, true, f.stage)
	staged := unsynced{}
	for _, d := range batch {
		if d.temp != "" {
			staged[path.Join(path.Dir(d.name), d.temp)] = d.name
		}
	}
	if len(staged) > 0 {
		err = f.flush(staged)
	}
	each(f.disk, batch, false, func(d *download, in dir, base string) error {
		if d.temp == "" {
			return nil
		}
		failed := err
		if failed == nil {
			failed = place(d, in, base)
		}
		if failed != nil {
			in.discard(d.temp)
		}
		return failed
	})
	for _, d := range batch {
		if d.err != nil {
			f.failedAt(d.was, d.doc.resource, d.name, d.err)
			continue
		}
		r := record{Name: d.name, Resource: d.doc.resource, Version: d.doc.version, Sum: d.sum, Stamp: d.placed, Fresh: d.placed.fresh()}
		if d.was != nil {
			r.Anchor = d.was.Anchor
		}
		f.track(r)
		f.unsynced.entry(d.name)
		f.finish(r.Resource, nil)
	}
	return err
}

func (f *folder) stage(d *download, in dir, base string) error {
	content, err := f.Vault.Open(f.scope, d.doc.resource, d.doc.version)
	if err = cmp.Or(err, f.ctx.Err()); err != nil {
		return err
	}
	// Of a version's mode, only whether it is executable counts.
	executable, perm := content.Entry.Mode&0o100 != 0, fs.FileMode(0o666)
	if d.was != nil {
		if f.sameFile(d, executable) {
			d.sum, d.placed = d.was.Sum, d.was.Stamp
			return nil
		} else if in.inUse(base) {
			return errInUse
		}
		info, err := in.stat(base)
		if err != nil {
			return err
		}
		perm = info.Mode().Perm() &^ 0o111
		if d.over, err = in.untouched(base, d.was); err != nil {
			return err
		}
	}
	if executable {
		perm |= perm & 0o444 >> 2
	}
	if err := in.disk.step(OpWrite, d.name); err != nil {
		return err
	}
	temp := tempName()
	file, err := in.root.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL|noWait, perm)
	if err != nil {
		return err
	}
	if d.sum, err = copySum(file, content); err == nil && d.was != nil {
		_ = file.Chmod(perm) // past the umask; some filesystems have no modes
	}
	if err = cmp.Or(err, file.Close()); err != nil {
		in.discard(temp)
		return err
	}
	// The time is the author's claim. One in the future would keep the stamp fresh.
	_ = in.root.Chtimes(temp, time.Time{}, earliest(time.Now(), content.Entry.Time))
	d.temp = temp
	return nil
}

// sameFile reports whether a new version leaves the file as it is.
func (f *folder) sameFile(d *download, executable bool) bool {
	if d.doc.size != d.was.Stamp.Size {
		return false
	}
	old, err := f.Vault.Stat(f.scope, d.was.Resource, d.was.Version)
	return err == nil && (old.Mode&0o100 != 0) == executable && f.hasContent(d.doc.resource, d.doc.version, d.doc.size, d.was.Sum)
}

func place(d *download, in dir, base string) error {
	staged, err := in.stat(d.temp)
	if err = cmp.Or(err, in.disk.step(OpPlace, d.name)); err != nil {
		return err
	}
	if d.was != nil {
		err = in.replace(d.temp, base, d.over)
	} else if err = moveToFree(in, d.temp, in, base); errors.Is(err, fs.ErrExist) {
		if _, err = in.stat(base); !absent(err) || in.removeEmpty(base) != nil {
			return errOccupied
		}
		err = moveToFree(in, d.temp, in, base)
	}
	if err != nil {
		return err
	}
	// The rename has changed the stamp. So may a save since, which must not pass for the download.
	d.placed = stampOf(staged)
	if info, err := in.stat(base); err == nil && stampOf(info).sameButMoved(d.placed) {
		d.placed = stampOf(info)
	}
	return nil
}
