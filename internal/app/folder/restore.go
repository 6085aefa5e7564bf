package folder

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"harborline/internal/base/await"
)

// A backup that is put back looks like edits and deletions, which would undo
// everyone's work since. Two things tell it apart:
//
//  1. The marker has an earlier generation than the index, or is another file, and git has not written it.
//  2. Where the marker was not put back, a file has gone back to an earlier version, and other files were copied with it:
//     they were written with their own bytes or with an old date, which no edit does. There must also be something that
//     no search and replace does: it has an old date, or it undoes a colleague's work and a file that had gone has come back too.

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

// rewrite is a file that was written with nothing new.
type rewrite struct {
	changed int64
	// copied is set if it has its own bytes or an old date. Otherwise it may be an edit.
	copied bool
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
	if f.restore.generation < f.index.generation && f.gitWroteMarker() {
		f.restore, f.shuffled = nil, true
		return true, f.renewMarker()
	}
	undid := generations{f.restore.generation, f.index.generation}
	if err := f.putBackUndone(); err != nil {
		return false, err
	}
	for k := range f.missing {
		if r := f.index.at(k); r != nil {
			f.index.doubt(r)
		}
	}
	for k, c := range f.changes {
		if hold, isHeld := errors.AsType[heldError](c.err); isHeld && (hold.reason == bringsBack || hold.reason == lateCopy) {
			c.err = nil
		}
		if r := f.index.at(k); r != nil {
			doubted := *r
			doubted.Doubted, doubted.Behind = true, r.Generation > f.restore.generation || c.stamp.Modified < r.Stamp.Modified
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

// screen keeps the uploads that may be part of a restore from being sent as edits.
func (f *folder) screen(batch []*upload) error {
	for _, u := range batch {
		if u.change.undoes = u.undoes != nil && u.undoes.others; u.err == nil && u.was != nil && !u.was.Doubted && !u.renamed && u.stamp != u.was.Stamp && (u.sum == u.was.Sum || u.undoes != nil) {
			if f.rewritten[u.key].changed != u.stamp.Changed {
				f.rewritten[u.key], f.stirred = rewrite{u.stamp.Changed, u.sum == u.was.Sum || u.isBackdated()}, time.Now()
			}
		}
	}
	if len(f.rewritten) > 0 && (slices.ContainsFunc(keys(f.changes), f.cameWithCopy) || f.cameBackWithCopy(batch)) {
		if err := f.openGap(); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(batch, f.wasDeleted) && slices.ContainsFunc(keys(f.changes), func(k key) bool { return f.changes[k].undoes }) {
		f.beginRestore(f.index.generation)
	}
	for _, u := range batch {
		if u.err != nil || u.isVersion() || f.allowed.has(u.key) {
			continue
		}
		returned := u.was == nil && !u.change.stray &&
			(f.index.records[departed][key(u.sum[:])] != nil || len(f.rewritten) > 0 && time.Since(f.stirred) < grace)
		backdated := u.undoes != nil && u.isBackdated()
		// The marker may be the last file to be copied.
		switch at := f.restAt(u.change.since); {
		case backdated && f.copiedWith(u.key, u.stamp) > 0:
			f.beginRestore(f.index.generation)
		case (u.undoes != nil || returned) && time.Now().Before(at):
			u.change.due, u.err = at, errLater
		case backdated && u.undoes.others:
			u.err = errDoubtful
		case u.was != nil || !u.change.stray:
			f.judgeUndoing(u)
		}
	}
	return nil
}

// wasDeleted reports whether a file that had gone is back under its name, along with files that were copied.
func (f *folder) wasDeleted(u *upload) bool {
	return u.err == nil && f.deletedAs(u) != nil && f.copiedWith(u.key, u.stamp) > 1
}

// cameWithCopy reports whether a new file came with a copy of the folder, which need not have undone any edit.
func (f *folder) cameWithCopy(k key) bool {
	c, signs := f.changes[k], 0
	if c.stamp.isOld() {
		signs++
	}
	return !c.stray && c.err == nil && f.index.at(k) == nil && signs+f.copiedWith(k, c.stamp) > 1
}

// cameBackWithCopy is cameWithCopy for files that have been read. It takes one sign less
// if a file has the bytes of one that has gone, or that is here under another name and was not copied.
func (f *folder) cameBackWithCopy(batch []*upload) bool {
	came := set[sum]{}
	for _, u := range batch {
		if u.was == nil && u.err == nil && !u.change.stray && u.stamp.Size > 0 && f.copiedWith(u.key, u.stamp) > 0 {
			if came.add(u.sum); f.index.records[departed][key(u.sum[:])] != nil {
				return true
			}
		}
	}
	return len(came) > 0 && slices.ContainsFunc(f.index.all(tracked), func(r *record) bool {
		_, copied := f.rewritten[f.Naming.key(r.Name)]
		return came.has(r.Sum) && !copied
	})
}

// restAt returns when a run of deletions and rewrites will count as over, for one that was noticed at since.
func (f *folder) restAt(since time.Time) time.Time {
	last := since
	if f.stirred.After(last) {
		last = f.stirred
	}
	return await.Earliest(last.Add(grace), since.Add(maxWait))
}

// copiedWith counts, up to two, the other files that were copied at the same time as one.
func (f *folder) copiedWith(own key, file stamp) (n int) {
	for k, other := range f.rewritten {
		if k != own && other.copied && time.Duration(other.changed-file.Changed).Abs() < together {
			if n++; n == 2 {
				break
			}
		}
	}
	return n
}

// forgetRestores drops what is too old to belong to a restore, or to be news.
func (f *folder) forgetRestores() {
	if time.Since(f.stirred) > maxWait {
		clear(f.rewritten)
	}
	for _, news := range []map[string]time.Time{f.gaveWay, f.withdrawn} {
		maps.DeleteFunc(news, func(_ string, at time.Time) bool { return time.Since(at) > noticeFor })
	}
}
