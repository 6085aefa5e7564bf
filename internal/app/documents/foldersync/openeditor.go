package foldersync

import (
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Many editors do not hold their files open, so the folder replaces a file under them. Their next save is made from the old text.
// The user is asked about a save that undoes such a replacement. If it is sent meanwhile, the question outlasts later saves.

const sentDropping = "a save of it has been sent that may have undone what someone else had just changed, as one from an editor that was left open would"

// askOfFormerFiles returns the question that a save has to wait for, and notes one that it need not. One that becomes a conflict copy takes nothing away.
func (f *folder) askOfFormerFiles(u *upload, file *revival.File, edit revival.Edit) *revival.Question {
	if u.doubtful {
		return nil
	}
	q, waits := f.revival().AskDropped(f.ctx, file, edit, f.formerFiles(u.was, edit.Cut))
	if q != nil && !waits {
		u.dropped = edit.Over
		return nil
	}
	return q
}

// formerFiles returns the latest versions that a file has been, before the folder last replaced it. They are known by their lengths.
func (f *folder) formerFiles(r *record, given item.ID) (former []revival.Former) {
	if given == (item.ID{}) || len(f.index.lengths(r.Resource)) == 0 {
		return nil
	}
	most, steps := maxFormerFiles, maxOldVersions
	if r.Saved { // That save has settled it for one editor. Another would lack the last change too.
		most, steps = 2, maxCandidates
	}
	listed, savedOver := set[item.ID]{given: {}}, set[item.ID]{}
	list := func(version item.ID, gone bool) {
		if !listed.has(version) {
			listed.add(version)
			former = append(former, revival.Former{Version: version, Gone: gone, SavedOver: savedOver.has(version)})
		}
	}
	ancestry.Of(&f.node().Reader, f.scope.Space, r.Resource).Walk([]item.ID{given}, nil, func(v replicate.Revision) ancestry.Next {
		entry, err := f.vault().Stat(f.scope, r.Resource, v.ID)
		if err == nil && v.ID != given && !entry.Deleted && (entry.Size == 0 || f.index.hadLength(r.Resource, entry.Size)) {
			if list(v.ID, false); isOwnChange(entry, f.device()) && len(v.Parents) == 1 && !v.AfterGap {
				savedOver.add(v.Parents[0])
			}
		}
		if v.AfterGap && !r.Saved {
			for _, parent := range v.Parents {
				list(parent, true)
			}
			if len(v.Parents) == 0 {
				list(item.ID{}, true)
			}
		}
		if steps--; steps == 0 || len(former) >= most {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	return former
}

// asksOfDropped reports whether a file has a question about a save that was sent. One about a later save comes first.
func (f *folder) asksOfDropped(r *record) bool {
	if r.Dropped == (item.ID{}) || r.Dropped == r.Version || r.Asked != "" {
		return false
	} else if k := f.Naming.key(r.Name); f.changes[k] != nil && f.index.records[held][k] != nil {
		return false
	}
	fate, _ := f.node().Eraser.Fate(f.scope.Space, f.scope.ID, r.Resource, r.Dropped)
	return fate == replicate.Untouched
}

// settleDropped ends that question.
func (f *folder) settleDropped(r *record) {
	answered := *r
	answered.Dropped = item.ID{}
	f.index.put(answered)
}

// takeBackDropped undoes that save, and no later one.
func (f *folder) takeBackDropped(r *record) error {
	for _, v := range f.node().Reader.History(f.scope.Space, r.Resource) {
		if v.Author == f.device() && slices.Equal(v.Parents, []item.ID{r.Dropped}) {
			if err := f.takeBackSave(r.Resource, v.ID, r.Dropped); err != nil && !errors.Is(err, vault.ErrNotFound) {
				return err
			}
			break
		}
	}
	f.settleDropped(r)
	return nil
}
