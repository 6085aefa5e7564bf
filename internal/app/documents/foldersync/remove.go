package foldersync

import (
	"cmp"
	"path"
	"slices"

	"harborline/internal/app/merging/revival"
)

// removal is a file that leaves its name: for good, or for a new one.
type removal struct {
	task
	was *record
	to  string
	// moved is set if it has the new name, with this stamp.
	moved   *stamp
	parting func() revival.Parting
}

// move renames a file to a free name, and returns its new stamp.
func (f *folder) move(from, to string) (*stamp, error) {
	if err := f.disk.step(OpMove, from); err != nil {
		return nil, err
	}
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
	shot, err := in.snapshot(base, reading{})
	if err == nil && shot.sum != r.Sum {
		err = errChanged
	}
	return shot.stamp, err
}

// takeAway removes or renames files that are as their records say. With force,
// it does so even if an editor has them open.
func (f *folder) takeAway(batch []*removal, force bool) error {
	if !force {
		each(f.disk, batch, false, func(_ *removal, in dir, base string) error { return in.unlessInUse(base) })
	}
	each(f.disk, slices.DeleteFunc(slices.Clone(batch), func(j *removal) bool { return j.to != "" }), false, func(j *removal, in dir, base string) error {
		if info, err := in.stat(base); err == nil {
			old, _ := in.sample(base, stampOf(info), false) // A file that cannot be read is not removed either.
			j.parting = f.shapes.Parting(f.ctx, old, revival.Sample{})
		}
		return nil
	})
	// If a crash comes before the records are dropped, the absences must not be read as the user's.
	for _, j := range batch {
		var parting revival.Parting
		if j.parting != nil {
			parting = j.parting()
			j.err = cmp.Or(j.err, f.ctx.Err()) // A stop may have cut the reading short.
		}
		if j.err != nil && !absent(j.err) {
			continue
		} else if k := f.Naming.key(j.to); j.to != "" && (f.index.at(k) != nil || f.changes[k] != nil) {
			j.to = ""
		}
		f.intendToRemove(j)
		f.keepOutline(j.was.Resource, parting)
	}
	if err := f.flush(nil); err != nil {
		return err
	}
	each(f.disk, batch, false, func(j *removal, in dir, base string) error {
		was, err := in.untouched(base, j.was)
		if err == nil && !force && in.isLocked(base) {
			err = errInUse
		}
		if err != nil {
			return err
		}
		if j.to != "" {
			if j.moved, err = f.move(j.name, j.to); err == nil {
				return nil
			}
		}
		return in.remove(base, was, force) // and the new name, if any, gets a download
	})
	pruned := top
	for _, j := range batch {
		switch {
		case j.err != nil && !absent(j.err):
			if !force && f.index.byResource[j.was.Resource] != j.was {
				f.index.put(*j.was)
			}
			f.failedAt(j.was, j.was.Resource, j.name, j.err)
			continue
		case j.moved != nil:
			moved := *j.was
			moved.Name, moved.Stamp, moved.Dir, moved.Fresh, moved.Generation = j.to, *j.moved, fileID{}, true, 0
			moved.Moved, moved.Renaming = false, ""
			f.index.remember(j.was)
			f.index.put(moved)
			f.unsynced.entry(j.to)
		case force:
			f.index.forget(j.was)
		default:
			if j.parting == nil || len(j.parting().Lost) == 0 { // It was to be renamed.
				f.toOutline = append(f.toOutline, j.was)
			}
			f.departRemoved(j.was)
		}
		if dir := path.Dir(j.name); dir != pruned {
			f.disk.prune(j.name)
			pruned = dir
		}
		f.unsynced.entry(j.name)
		f.retrying = true
	}
	return nil
}
