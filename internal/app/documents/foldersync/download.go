package foldersync

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/base/await"
	"harborline/internal/base/osfile"
)

// download is one document on its way to becoming a file.
type download struct {
	task
	doc listed
	// was is the record of the file that is there, and over that file as last seen.
	was  *record
	over stamp
	// parting is that file's.
	parting func() revival.Parting
	// temp is the name that it is written under, and staged is set once it is there.
	temp   string
	staged bool
	sum    sum
	// foreign is set if another device wrote the version.
	foreign bool
	// placed is the file's stamp in the end.
	placed  stamp
	id, dir fileID
	head    uint64
}

// commit makes staged files durable all at once, and only then gives them their
// names. So no crash leaves an empty or partial file where the user, or a scan,
// would take it for the document.
func (f *folder) commit(batch []*download) (err error) {
	staged, intended := unsynced{}, set[*download]{}
	for _, d := range batch {
		var parting revival.Parting
		if d.parting != nil {
			parting = d.parting()
			d.err = cmp.Or(d.err, f.ctx.Err()) // A stop may have cut the reading short.
		}
		if d.staged && d.err == nil {
			staged[path.Join(path.Dir(d.name), d.temp)] = d.name
			if f.intendToPlace(d); d.was != nil {
				f.keepOutline(d.was.Resource, parting)
			}
			intended.add(d)
		}
	}
	if len(staged) > 0 {
		err = f.flush(staged)
	}
	each(f.disk, batch, false, func(d *download, in dir, base string) error {
		if !d.staged {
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
			if intended.has(d) {
				f.withdrawIntent(d)
			}
			f.failedAt(d.was, d.doc.resource, d.name, d.err)
			continue
		}
		r := record{Name: d.name, Resource: d.doc.resource, Version: d.doc.version, Sum: d.sum, Head: d.head, Stamp: d.placed, File: d.id, Dir: d.dir, Fresh: d.placed.fresh()}
		if d.was != nil {
			r.Anchor, r.Fresh = d.was.Anchor, r.Fresh || !d.staged && d.was.Fresh
		}
		if d.foreign {
			r.Anchor = r.Version // the Node cannot say so, if the scope has just been lost
		}
		if f.inherit(&r, d.was, false); d.was != nil {
			f.replaced.add(r.Resource)
		}
		f.release(f.Naming.key(d.name), false)
		f.track(r)
		f.unsynced.entry(d.name)
		f.finish(r.Resource, nil)
	}
	return err
}

// stage writes a download under its temporary name, unless the file needs no change.
func (f *folder) stage(d *download, in dir, base string) error {
	content, err := f.vault().Open(f.scope, d.doc.resource, d.doc.version)
	if err = cmp.Or(err, in.disk.ctx.Err()); err != nil {
		return err
	}
	var source io.Reader = content
	d.foreign, d.dir = content.Entry.Author != f.device(), in.id()
	// Of a version's mode, only whether it is executable counts.
	executable, perm := content.Entry.Mode&0o100 != 0, fs.FileMode(0o666)
	if d.was != nil {
		inUse := in.inUse(base)
		if (!inUse || !isLarge(d.doc.size)) && f.sameFile(d, executable) {
			d.sum, d.placed, d.id, d.head = d.was.Sum, d.was.Stamp, d.was.File, d.was.Head
			return nil
		} else if inUse {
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
		old, err := in.sample(base, d.over, false)
		if err != nil {
			return err
		}
		next, err := readSample(content, d.doc.size)
		if err != nil {
			return err
		}
		if d.parting = f.shapes.Parting(f.ctx, old, next); next.Whole {
			source = bytes.NewReader(next.Content)
		} else if _, err := content.Seek(0, io.SeekStart); err != nil {
			return err
		}
	} else if database, beside := databaseOf(base); beside && in.isDatabase(database) {
		return errSideFile
	}
	if executable {
		perm |= perm & 0o444 >> 2
	}
	if isLarge(d.doc.size) && d.doc.size > f.room(in.disk)-spareRoom {
		return errTooLarge
	}
	if err := in.disk.step(OpWrite, d.name); err != nil {
		return err
	}
	temp := d.temp
	file, err := in.root.OpenFile(temp, os.O_RDWR|os.O_CREATE|os.O_EXCL|noWait, perm)
	if err != nil {
		return err
	}
	if d.sum, err = copySum(in.disk.ctx, file, source); err == nil && d.was != nil {
		_ = file.Chmod(perm) // past the umask; some filesystems have no modes
	}
	d.head = headOf(file, d.doc.size)
	if err = cmp.Or(err, file.Close()); err != nil {
		in.discard(temp)
		return err
	}
	// The time is the author's claim. One in the future would keep the stamp fresh.
	_ = in.root.Chtimes(temp, time.Time{}, await.Earliest(time.Now(), content.Entry.Time))
	d.staged = true
	return nil
}

// errTooLarge spares a download that would fill the drive, fail, and start again.
var errTooLarge = errors.New("it is larger than the free space on this drive, and is fetched once there is room")

func (f *folder) room(d *disk) int64 {
	if f.Room != nil {
		return f.Room()
	}
	if free, known := osfile.Free(d.top.root.Name()); known {
		return free
	}
	return math.MaxInt64
}

// sameFile reports whether a new version leaves the file as it is.
func (f *folder) sameFile(d *download, executable bool) bool {
	if d.doc.size != d.was.Stamp.Size {
		return false
	}
	old, err := f.vault().Stat(f.scope, d.was.Resource, d.was.Version)
	return err == nil && (old.Mode&0o100 != 0) == executable && f.hasContent(d.doc.resource, d.doc.version, d.doc.size, d.was.Sum)
}

func place(d *download, in dir, base string) error {
	staged, err := in.stat(d.temp)
	if err = cmp.Or(err, in.disk.step(OpPlace, d.name)); err != nil {
		return err
	}
	if d.id = in.identify(d.temp); d.was != nil {
		if in.inUse(base) {
			return errInUse
		}
		err = in.replace(d.temp, base, d.over)
	} else if err = moveToFree(in, d.temp, in, base); errors.Is(err, fs.ErrExist) {
		if _, err = in.stat(base); !absent(err) || !in.clear(base) {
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
