package folder

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// A folder loses track of what it synced when a backup is put back, when its index is lost or old,
// when it is removed and added again, and while this device may not write to the scope. A file from before then that has no record is a stray.
// It may be new work, or an old copy of what has since been deleted, renamed or erased:
//
//  1. If it is a version of the document that has its name, it is that document's file.
//  2. If it is a version of a document that has left its name, it is removed.
//  3. If a document has left its name, or anything in the scope has been erased, it is held.
//     Nothing is kept of what was erased, so only the user can tell. After a time without the right to write,
//     so it is if any document has moved away, since the file may have been renamed meanwhile.
//
// A directory that this device has not synced with the scope may be a copy of one that was, if it has any name that the scope
// has had. Its strays are held and never removed. With no such name they are all new, but for one with the size and date of an erased file.

// gap is a loss of track, until all its strays have been looked at.
type gap struct {
	// Until is when it ended, in Unix nanoseconds. A file that has changed since is no stray.
	Until int64 `json:"until"`
	// Foreign is set if the directory is not known to have been synced with the scope.
	Foreign bool `json:"foreign,omitempty"`
	// Barred is set if this device could not write meanwhile.
	Barred bool `json:"barred,omitempty"`
}

func gapUntilNow(foreign bool) gap { return gap{Until: time.Now().UnixNano(), Foreign: foreign} }

func (g gap) covers(file stamp) bool { return g.Until != 0 && file.Changed <= g.Until }

var (
	errSuperseded  = errors.New("an earlier version of a document that has been renamed or deleted")
	errLeftItsName = errors.New("it may be an old copy of a document that has been deleted or renamed, and would bring that back")
	errMayBeMoved  = errors.New("it may be an old copy of something that has been moved to another scope, and would bring that back")
	errMayBeErased = errors.New("it may be an old copy of something that has been erased, and would bring that back")
)

// past is what a stray is compared with.
type past struct {
	// paths has the documents that have ever had each path.
	paths  map[key][]item.ResourceID
	erased bool
	// erasedFiles is what the erasers have noted. It is nil if that cannot be read.
	erasedFiles map[note.FileStamp]bool
	// moved is set if some document has moved away, or has ended in a way that this device may not read.
	moved bool
	// shared is set if some stray has one of the paths.
	shared bool
}

// openGap takes the files that have no record now for strays.
func (f *folder) openGap() error {
	for _, c := range f.changes {
		c.stray = true
	}
	f.past = nil
	return f.updateSetting(func(s *setting) { s.Gap = gap{Until: time.Now().UnixNano(), Barred: s.Gap.Barred} })
}

// noteLevel opens a gap when this device may write again. What it could not send
// meanwhile may have been made from documents that have been erased or moved since.
func (f *folder) noteLevel(level authority.Level, lost bool) error {
	switch {
	case !f.Barred && (lost || level == authority.Read):
		return f.updateSetting(func(s *setting) { s.Barred = true })
	case f.Barred && level >= authority.Write:
		f.dropView() // so that it catches up again before it judges
		return f.updateSetting(func(s *setting) {
			s.Barred, s.Gap = false, gap{Until: time.Now().UnixNano(), Foreign: s.Gap.Foreign, Barred: true}
		})
	}
	return nil
}

func (f *folder) loadPast() {
	docs := f.node().Reader.Documents(f.scope.Space, f.scope.ID)
	paths, moved := make([]set[key], len(docs)), make([]bool, len(docs))
	await.Range(len(docs), workers, func(i int) {
		paths[i] = set[key]{}
		log, _ := f.vault().Log(f.scope, docs[i].Resource) // what cannot be read supersedes nothing
		for _, revision := range log {
			if !revision.SetAside { // which never had the name
				paths[i].add(f.Naming.key(revision.Path))
			}
		}
		now, err := f.vault().Stat(f.scope, docs[i].Resource, item.ID{})
		moved[i] = err != nil && len(docs[i].Heads) > 0 || now.Action == document.MovedAway
	})
	f.past = &past{paths: map[key][]item.ResourceID{}, erased: len(f.node().Eraser.ErasedIn(f.scope.Space, f.scope.ID)) > 0, moved: slices.Contains(moved, true)}
	if f.past.erased {
		if stamps, err := note.ErasedStamps(f.vault(), f.scope); err == nil {
			f.past.erasedFiles = stamps
		}
	}
	for i, doc := range docs {
		for k := range paths[i] {
			f.past.paths[k] = append(f.past.paths[k], doc.Resource)
			if c := f.changes[k]; c != nil && (c.stray || f.index.at(k) == nil) { // A file that has just been downloaded is a change too.
				f.past.shared = true
			}
		}
	}
}

// judgeStrays applies rules 2 and 3.
func (f *folder) judgeStrays(batch []*upload) {
	batch = slices.DeleteFunc(slices.Clone(batch), func(u *upload) bool {
		return u.err != nil || u.was != nil || u.isVersion() || !u.change.stray || f.allowed.has(u.key)
	})
	if len(batch) > 0 && f.past == nil {
		f.loadPast()
	}
	await.Range(len(batch), workers, func(i int) {
		u := batch[i]
		if f.Gap.Foreign && !f.past.shared && !f.Gap.Barred {
			if f.past.erased && (f.past.erasedFiles == nil || f.past.erasedFiles[note.StampOf(u.stamp.Size, time.Unix(0, u.stamp.Modified))]) {
				u.err = errMayBeErased
			}
			return
		}
		for _, resource := range f.past.paths[u.key] {
			if doc := f.catalog.docs[resource]; !f.Gap.Foreign && f.findVersion(resource, item.ID{}, u.snapshot, maxOldVersions) != (item.ID{}) {
				u.err = errSuperseded
				return
			} else if doc == nil || f.Naming.key(doc.path) != u.key {
				u.err = errLeftItsName
			}
		}
		if u.err == nil && f.past.erased {
			u.err = errMayBeErased
		} else if u.err == nil && f.past.moved && f.Gap.Barred {
			u.err = errMayBeMoved
		}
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

// closeGap ends the time in which files without a record may be strays, or come from the folder's former scopes.
func (f *folder) closeGap() error {
	if len(f.Former) == 0 && f.Gap == (gap{}) && f.past == nil || !f.caughtUp || f.restore != nil {
		return nil
	}
	for k, c := range f.changes {
		if f.index.at(k) == nil && (f.index.records[held][k] == nil || c.err == nil) {
			return nil
		}
	}
	for _, s := range f.skipped {
		if !parked(s.err) {
			return nil
		}
	}
	if f.past = nil; len(f.Former) == 0 && f.Gap == (gap{}) {
		return nil
	}
	return f.updateSetting(func(s *setting) { s.Former, s.Gap = nil, gap{} })
}
