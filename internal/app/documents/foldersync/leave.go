package foldersync

import (
	"cmp"
	"errors"
	"slices"
)

// leave removes the synced files of a scope that this device may no longer
// read. A file stays if it is the user's own work: it was never synced, it has
// been edited, or its latest version is on no other peer.
func (f *folder) leave() error {
	var batch []*removal
	for _, r := range f.index.all(tracked) {
		if f.index.doubt(r); !r.unsaved() {
			batch = append(batch, &removal{task: task{name: r.Name}, was: r})
		}
	}
	for _, r := range slices.Concat(f.index.all(departed), f.index.all(adding), f.index.all(leaving), f.index.all(arrived)) {
		f.index.forget(r)
	}
	for _, r := range f.index.all(held) {
		if r.Hold.Gone != 0 {
			f.index.forget(r)
		}
	}
	f.disk.top.sweep()
	f.findRenamed(batch)
	slices.SortFunc(batch, func(a, b *removal) int { return cmp.Compare(a.name, b.name) })
	if err := f.takeAway(batch, true); err != nil {
		return err
	}
	for _, r := range f.index.all(earlier) {
		f.index.forget(r)
	}
	if err := f.flush(nil); err != nil {
		return err
	}
	for _, j := range batch {
		if _, left := errors.AsType[skipError](j.err); j.err != nil && !left && !absent(j.err) && !errors.Is(j.err, errChanged) {
			return j.err
		}
	}
	return f.index.compact()
}

// findRenamed gives the removals whose files have been renamed, and not changed, their new names.
func (f *folder) findRenamed(batch []*removal) {
	bySize := map[int64][]*removal{}
	for _, j := range batch {
		if _, err := f.disk.top.root.Lstat(j.name); absent(err) && j.was.Stamp.Size > 0 {
			bySize[j.was.Stamp.Size] = append(bySize[j.was.Stamp.Size], j)
		}
	}
	if len(bySize) == 0 {
		return
	}
	f.disk.top.eachFile(func(in dir, base string) {
		info, err := in.stat(base)
		if err != nil || len(bySize[info.Size()]) == 0 || f.index.at(f.Naming.key(in.join(base))) != nil {
			return
		}
		alike := bySize[info.Size()]
		shot, err := in.snapshot(base, reading{})
		if i := slices.IndexFunc(alike, func(j *removal) bool { return j.was.Sum == shot.sum }); err == nil && i >= 0 {
			alike[i].name = in.join(base)
			bySize[info.Size()] = slices.Delete(alike, i, i+1)
		}
	})
}
