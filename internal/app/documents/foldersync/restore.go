package foldersync

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"harborline/internal/base/await"
)

// A backup that is put back looks like edits and deletions, which would undo everyone's work since. A marker that has an earlier
// generation than the index, or is another file, shows that the directory is no longer the one that the index describes.
// No absence is then a deletion, and no earlier version an edit. Such a file is brought up to date, since the history has its bytes.
// Under version control the user may have meant to go back, so there it is held.

// restore is a backup that is being put back. Nothing is synced until it is over.
type restore struct {
	began time.Time
	// generation is the backup's.
	generation uint64
}

// generations are those after one, up to another.
type generations struct {
	After uint64 `json:"after"`
	Until uint64 `json:"until"`
}

func (g generations) covers(generation uint64) bool {
	return g.After < generation && generation <= g.Until
}

// beginRestore takes the folder for a copy of what it was at a generation.
func (f *folder) beginRestore(generation uint64) {
	if f.restore == nil {
		f.restore, f.more = &restore{time.Now(), generation}, true
		f.hint(top) // the directories may be new ones, with no watches
	}
	f.restore.generation = min(f.restore.generation, generation)
}

// endRestore reports whether the copying is over. If so, it has doubted all that the copy changed.
func (f *folder) endRestore() (bool, error) {
	over := func() time.Time {
		last := f.restore.began
		if f.stirred.After(last) {
			last = f.stirred
		}
		return await.Earliest(last.Add(restoreRest), f.restore.began.Add(maxRestore))
	}
	if !time.Now().Before(over()) {
		f.survey(set[string]{top: {}})
	}
	if time.Now().Before(over()) {
		f.wakeAt(over())
		return false, nil
	}
	undid := generations{f.restore.generation, f.index.generation}
	if err := f.reviewUndone(); err != nil {
		return false, err
	}
	checkedOut := f.mayBeCheckedOut()
	for k := range f.missing {
		if r := f.index.at(k); r != nil && checkedOut && !r.Doubted {
			f.askAbout(r, goneWithCopy)
		} else if r != nil {
			f.index.doubt(f.askAbout(r, ""))
		}
	}
	for k, c := range f.changes {
		if hold, isHeld := errors.AsType[heldError](c.err); isHeld && hold.undoes {
			c.err = nil
		}
		if r := f.index.at(k); r != nil {
			doubted := *r
			doubted.Doubted, doubted.Behind = true, r.Generation > f.restore.generation || c.stamp.Modified < r.Stamp.Modified
			doubted.Outdated = false
			f.index.put(doubted)
		}
	}
	if err := cmp.Or(f.openGap(), f.updateSetting(func(s *setting) { s.Restored = undid }), f.flush(nil)); err != nil {
		return false, err
	}
	f.restore, f.shuffled = nil, true
	return true, f.renewMarker()
}

var errDoubtful = errors.New("it may be from before a colleague's work")

// restAt returns when a run of deletions and rewrites will count as over, for one that was noticed at since.
func (f *folder) restAt(since time.Time) time.Time {
	last := since
	if f.stirred.After(last) {
		last = f.stirred
	}
	return await.Earliest(last.Add(grace), since.Add(maxWait))
}

// graceLasts reports whether a time that [folder.restAt] has given is yet to come.
func (f *folder) graceLasts(until time.Time) bool {
	if f.GraceClock != nil {
		return f.GraceClock().Before(until)
	}
	return time.Now().Before(until)
}

// forgetNews drops what is too old to be listed.
func (f *folder) forgetNews() {
	for _, news := range []map[string]time.Time{f.gaveWay, f.withdrawn} {
		maps.DeleteFunc(news, func(_ string, at time.Time) bool { return time.Since(at) > noticeFor })
	}
}
