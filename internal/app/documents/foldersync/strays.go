package foldersync

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/sync/item"
)

// A folder loses track of what it synced when a backup is put back, when its index is lost or old,
// when it is removed and added again, and while this device may not write to the scope. A file from before then that has no record is a stray.
// It may be new work, or an old copy of what has since been deleted, renamed or erased:
//
//  1. If it is a version of the document that has its name, it is that document's file.
//  2. If it is a version of a document that has left its name, it is removed. In a directory that this
//     device has not synced with the scope, or one under version control, it is held instead.
//  3. It is held if a document has left its name, or package revival cannot tell it from what has gone. After a time without
//     the right to write, so it is if any document has moved away, since the file may have been renamed meanwhile.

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

var errSuperseded = errors.New("an earlier version of a document that has been renamed or deleted")

const (
	leftItsName = "it may be an old copy of a document that has been deleted or renamed, and would bring that back"
	mayHaveLeft = "it may be an old copy of something that has been moved to another scope, and would bring that back"
)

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
	case !f.Barred && (lost || level == authority.Read || level == authority.Comment):
		return f.updateSetting(func(s *setting) { s.Barred = true })
	case f.Barred && level >= authority.Write:
		f.dropView() // so that it catches up again before it judges
		return f.updateSetting(func(s *setting) {
			s.Barred, s.Gap = false, gap{Until: time.Now().UnixNano(), Foreign: s.Gap.Foreign, Barred: true}
		})
	}
	return nil
}

// judgeStrays applies rules 2 and 3.
func (f *folder) judgeStrays(batch []*upload) {
	batch = slices.DeleteFunc(slices.Clone(batch), func(u *upload) bool {
		return u.err != nil || u.was != nil || u.isVersion() || !u.change.stray || f.allowed.has(u.key)
	})
	if len(batch) > 0 && f.past == nil {
		f.past = f.revival().Past(func(path string) string { return string(f.Naming.key(path)) })
	}
	await.Range(len(batch), workers, func(i int) {
		u := batch[i]
		for _, resource := range f.past.Had[string(u.key)] {
			if doc := f.catalog.docs[resource]; !f.Gap.Foreign && f.findVersion(resource, item.ID{}, u.snapshot, maxOldVersions) != (item.ID{}) && !f.mayBeCheckedOut() {
				u.err = errSuperseded
				return
			} else if doc == nil || f.Naming.key(doc.path) != u.key {
				u.asked = &revival.Question{Reason: leftItsName}
			}
		}
		if u.asked = cmp.Or(u.asked, f.past.AskUnknown(string(u.key), u.stamp.Size)); u.asked == nil && f.past.MovedAway && f.Gap.Barred {
			u.asked = &revival.Question{Reason: mayHaveLeft}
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
