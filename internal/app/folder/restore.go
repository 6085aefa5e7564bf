package folder

import (
	"errors"
	"maps"
	"slices"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/sync/item"
)

// A backup that is put back looks like edits and deletions, which would undo
// everyone's work since. Two things tell it apart:
//
//  1. The marker has an earlier generation than the index, or is another file.
//  2. Where the marker was not put back, a file has gone back to an earlier
//     version, and it has an old date or other files were rewritten with it.

// restore is a backup that is being put back. Nothing is synced until it is over.
type restore struct {
	began time.Time
	// generation is the backup's.
	generation uint64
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
	for k := range f.missing {
		if r := f.index.at(k); r != nil {
			f.index.doubt(r)
		}
	}
	for k, c := range f.changes {
		if r := f.index.at(k); r == nil {
			c.restored = true
		} else {
			doubted := *r
			doubted.Doubted, doubted.Behind = true, r.Generation > f.restore.generation || c.stamp.Modified < r.Stamp.Modified
			f.index.put(doubted)
		}
	}
	if err := f.flush(nil); err != nil {
		return false, err
	}
	f.restore, f.shuffled, f.formerPaths = nil, true, nil
	return true, f.renewMarker()
}

// The outcomes of an upload that turns out to come from a backup.
var (
	errSuperseded = errors.New("an earlier version of a document that has been renamed or deleted")
	errDoubtful   = errors.New("it may be from before a colleague's work")
)

// screen keeps the uploads that may be part of a restore from being sent as edits.
func (f *folder) screen(batch []*upload) {
	for _, u := range batch {
		if u.err == nil && u.was != nil && !u.was.Doubted && !u.renamed && u.stamp != u.was.Stamp && (u.sum == u.was.Sum || u.undoes != nil) {
			if f.rewritten[u.key] != u.stamp.Changed {
				f.rewritten[u.key], f.stirred = u.stamp.Changed, time.Now()
			}
		}
	}
	for _, u := range batch {
		returned := u.was == nil && !u.change.restored &&
			(f.index.records[departed][key(u.sum[:])] != nil || len(f.rewritten) > 0 && time.Since(f.stirred) < grace)
		if u.err != nil || u.isVersion() || u.undoes == nil && !returned {
			continue
		}
		signs := 0
		if u.undoes != nil {
			if u.stamp.Modified < u.was.Stamp.Modified {
				signs = 1 + f.rewrittenWith(u)
			} else if u.undoes.others {
				signs = f.rewrittenWith(u)
			}
		}
		// The marker may be the last file to be copied.
		switch at := f.restAt(u.change.since); {
		case signs > 1:
			f.beginRestore(f.index.generation)
		case time.Now().Before(at):
			u.change.due, u.err = at, errLater
		case signs == 1 && u.undoes.others:
			u.err = errDoubtful
		}
	}
}

// restAt returns when a run of deletions and rewrites will count as over, for one that was noticed at since.
func (f *folder) restAt(since time.Time) time.Time {
	last := since
	if f.stirred.After(last) {
		last = f.stirred
	}
	return await.Earliest(last.Add(grace), since.Add(maxWait))
}

// rewrittenWith counts, up to two, the other files that were written with no new content at the same time as one.
func (f *folder) rewrittenWith(u *upload) (n int) {
	for k, changed := range f.rewritten {
		if k != u.key && time.Duration(changed-u.stamp.Changed).Abs() < together {
			if n++; n == 2 {
				break
			}
		}
	}
	return n
}

// undoing is what a file undoes by going back to an earlier version.
type undoing struct {
	// others is set if that includes another device's work.
	others bool
}

// findUndoing returns nil unless a file has the bytes of a version from before its record's.
func (f *folder) findUndoing(u *upload) *undoing {
	versions, budget := maxQuickVersions, int64(maxQuickBytes)
	if u.stamp.Modified < u.was.Stamp.Modified || time.Since(f.stirred) < together {
		versions, budget = maxOldVersions, max(maxBaseSearch, 2*u.stamp.Size)
	}
	var undone undoing
	past := set[item.ID]{u.was.Version: {}}
	for _, revision := range slices.Backward(f.node().Reader.History(f.scope.Space, u.was.Resource)) {
		if !past.has(revision.ID) {
			continue
		}
		for _, parent := range revision.Parents {
			past.add(parent)
		}
		if revision.ID != u.was.Version && f.hasSize(u.was.Resource, revision.ID, u.stamp.Size) {
			if budget -= u.stamp.Size; budget < 0 {
				break
			} else if f.hasContent(u.was.Resource, revision.ID, u.stamp.Size, u.sum) {
				return &undone
			}
		}
		if versions--; versions == 0 {
			break
		}
		undone.others = undone.others || revision.Author != f.device()
	}
	return nil
}

// loadFormerPaths finds the documents that have ever had each path.
func (f *folder) loadFormerPaths() {
	docs := f.node().Reader.Documents(f.scope.Space, f.scope.ID)
	paths := make([]set[key], len(docs))
	await.Range(len(docs), workers, func(i int) {
		paths[i] = set[key]{}
		log, _ := f.vault().Log(f.scope, docs[i].Resource) // what cannot be read supersedes nothing
		for _, revision := range log {
			paths[i].add(f.Naming.key(revision.Path))
		}
	})
	f.formerPaths = map[key][]item.ResourceID{}
	for i, doc := range docs {
		for k := range paths[i] {
			if c := f.changes[k]; c != nil && c.restored {
				f.formerPaths[k] = append(f.formerPaths[k], doc.Resource)
			}
		}
	}
}

// isSuperseded reports whether a file that a restore brought is a version of a document that has left its name.
func (f *folder) isSuperseded(u *upload) bool {
	return slices.ContainsFunc(f.formerPaths[u.key], func(resource item.ResourceID) bool {
		return f.findVersion(resource, item.ID{}, u.snapshot, maxOldVersions) != item.ID{}
	})
}

// dropSuperseded removes a file whose content is in a document's history.
func (f *folder) dropSuperseded(u *upload) error {
	each(f.disk, []*task{{name: u.name}}, false, func(_ *task, in dir, base string) error {
		if u.err = in.unlessInUse(base); u.err == nil {
			u.err = in.remove(base, u.stamp, false)
		}
		return nil
	})
	if u.err == nil {
		f.disk.prune(u.name)
		f.gaveWay[u.name] = time.Now()
	}
	return u.err
}

// forgetRestores drops what is too old to belong to a restore, or to be news.
func (f *folder) forgetRestores() {
	if time.Since(f.stirred) > maxWait {
		clear(f.rewritten)
	}
	maps.DeleteFunc(f.gaveWay, func(_ string, at time.Time) bool { return time.Since(at) > noticeFor })
}
