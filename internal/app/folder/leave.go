package folder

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
	for _, r := range f.index.all(departed) {
		f.index.forget(r)
	}
	for _, r := range f.index.all(held) {
		if r.Hold.Gone != 0 {
			f.index.forget(r)
		}
	}
	f.disk.top.sweep()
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
