package folder

import (
	"slices"

	"harborline/internal/app/ancestry"
	"harborline/internal/app/disclosure/revival"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Many editors do not hold their files open, so the folder replaces a file under them. Their next save is made from the old text.

// askOfFormerFiles finds out whether a save lacks what has come since one of those. One that becomes a conflict copy takes nothing away.
func (f *folder) askOfFormerFiles(u *upload, file *revival.File, edit revival.Edit) *revival.Question {
	if u.doubtful {
		return nil
	}
	q := f.revival().AskDropped(f.ctx, file, edit, f.formerFiles(u.was, edit.Cut))
	if q != nil && u.undoes {
		q.MayBeCut = true
	}
	return q
}

// formerFiles returns the latest versions that a file has been, before the folder last replaced it. They are known by their lengths.
// One that may have been thinned away or erased is stood for by its nearest ancestor, or by zero.
func (f *folder) formerFiles(r *record, given item.ID) (versions []item.ID) {
	if given == (item.ID{}) || len(f.index.lengths(r.Resource)) == 0 {
		return nil
	}
	most, steps := maxFormerFiles, maxOldVersions
	if r.Saved { // That save has settled it for one editor. Another would lack the last change too.
		most, steps = 2, maxCandidates
	}
	ancestry.Of(&f.node().Reader, f.scope.Space, r.Resource).Walk([]item.ID{given}, nil, func(v replicate.Revision) ancestry.Next {
		if v.ID != given && !slices.Contains(versions, v.ID) {
			if entry, err := f.vault().Stat(f.scope, r.Resource, v.ID); err == nil && !entry.Deleted && (entry.Size == 0 || f.index.hadLength(r.Resource, entry.Size)) {
				versions = append(versions, v.ID)
			}
		}
		if v.AfterGap && !r.Saved {
			if versions = append(versions, v.Parents...); len(v.Parents) == 0 {
				versions = append(versions, item.ID{})
			}
		}
		if steps--; steps == 0 || len(versions) >= most {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	return versions
}
