package foldersync

import (
	"maps"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Between two looks a file can be saved anew, and renamed or dragged, so that nothing but its words ties it to its document. To take it for
// that document could give another text to its guests. So it begins a new one, and may come from any file that has just gone from any folder:
//
//  1. It is compared with each of those whose document has changed since. It is held if one was erased before its outline could be taken.
//  2. It counts as coming from the scope of each one that it is like.
//  3. It names the closest of its own scope as the one that it replaces, so every writer's device lets a later removal reach it.
//  4. This device does the same for all the others. That is in succession.go.

// goneFile is one that has just left a folder.
type goneFile struct {
	*record
	scope vault.Scope
	// outlined is set if its version could be read when its deletion was dealt with.
	outlined bool
	at       time.Time
}

// goneFiles are all that the new files of a batch may come from.
type goneFiles struct {
	all []goneFile
	// changed are the documents that have changed since their files were last in step.
	changed []item.ResourceID
	// erased is one whose file can no longer be compared with anything, or zero.
	erased item.ResourceID
}

// noteGone keeps a missing file among those that a new one may come from.
func (f *folder) noteGone(r *record) {
	if fate, _ := f.fate(r); !r.Doubted && r.Held == nil {
		f.justGone = append(f.justGone, goneFile{r, f.scope, fate != replicate.Erased, time.Now()})
	}
}

// listGone returns the files that have just left this folder.
func (f *folder) listGone() []goneFile {
	f.justGone = slices.DeleteFunc(f.justGone, func(g goneFile) bool { return time.Since(g.at) > likeFor })
	all := map[item.ResourceID]goneFile{}
	for _, r := range f.index.records[leaving] {
		all[r.Resource] = goneFile{record: r, scope: f.scope, outlined: true}
	}
	for _, g := range f.justGone {
		all[g.Resource] = g
	}
	if f.view != nil {
		for k := range f.missing {
			if r := f.index.at(k); r != nil && !r.Doubted && !f.moving.has(k) {
				all[r.Resource] = goneFile{record: r, scope: f.scope}
			}
		}
	}
	return slices.Collect(maps.Values(all))
}

// awaitSiblings puts new files off until the other folders have looked for what they have lost.
func (f *folder) awaitSiblings(batch []*upload) {
	for _, other := range f.siblings() {
		in := other.incoming.Load()
		for _, u := range batch {
			if other != f && u.err == nil && u.was == nil && !in.isFrom(u.change.since) && time.Since(u.change.since) < maxWait {
				u.putOffFor(other)
			}
		}
	}
}

// findReplaced prepares the rules for the new files of a batch.
func (f *folder) findReplaced(batch []*upload) {
	batch = slices.DeleteFunc(slices.Clone(batch), func(u *upload) bool { return u.err != nil || u.was != nil || u.isVersion() || u.stamp.Size == 0 })
	if len(batch) == 0 {
		return
	}
	gone := f.gatherGone()
	for _, u := range batch {
		u.gone = gone
	}
	if len(gone.all) == 0 || len(gone.all) > maxCandidates {
		return
	}
	slices.SortFunc(gone.all, func(a, b goneFile) int { return strings.Compare(a.Name, b.Name) })
	var measures []func(*revival.File) int
	for _, g := range gone.all {
		measures = append(measures, f.revivalIn(g.scope).Likeness(f.ctx, g.Resource, g.Version))
	}
	each(f.disk, batch, false, func(u *upload, in dir, base string) (err error) {
		file, most := f.fileOf(u, in, base, &err), 0
		for i, g := range gone.all {
			if likeness := measures[i](file); g.scope == f.scope && likeness > most {
				u.replaces, most = g.record, likeness
			} else if g.scope != f.scope && likeness > 0 {
				u.from = append(u.from, g.scope)
			}
		}
		return err
	})
}

func (f *folder) gatherGone() goneFiles {
	gone := goneFiles{all: f.listGone()}
	for _, other := range f.siblings() {
		if in := other.incoming.Load(); in != nil && other != f {
			gone.all = append(gone.all, in.gone...)
		}
	}
	for _, g := range gone.all {
		if fate, _ := f.Holder(g.scope.Space).Node.Eraser.Fate(g.scope.Space, g.scope.ID, g.Resource, g.Version); fate == replicate.Erased && !g.outlined {
			gone.erased = g.Resource
		} else if f.missedNewsOf(g) {
			gone.changed = append(gone.changed, g.Resource)
		}
	}
	return gone
}

// missedNewsOf reports whether anything but this device's deletion has happened to a document since its file was last in step.
func (f *folder) missedNewsOf(g goneFile) bool {
	holder := f.Holder(g.scope.Space)
	doc, _ := holder.Node.Reader.Document(g.scope.Space, g.Resource) // An erased one has no heads.
	return slices.ContainsFunc(doc.Heads, func(version item.ID) bool {
		if version == g.Version {
			return false
		}
		head, err := holder.Vault.Stat(g.scope, g.Resource, version)
		return err != nil || !head.Deleted || !isOwnChange(head, holder.Device) || !slices.Equal(head.Parents, []item.ID{g.Version})
	})
}

// askOfGone applies rule 1, unless it is known which file an upload is.
func (f *folder) askOfGone(u *upload, file *revival.File, most int) *revival.Question {
	switch {
	case u.original.record != nil:
		return nil
	case u.gone.erased != item.ResourceID{}:
		return &revival.Question{Reason: revival.MayBeErased, Resource: u.gone.erased}
	case len(u.gone.changed) > most:
		return &revival.Question{Reason: revival.TooMany, Resource: u.gone.changed[0]}
	}
	for _, resource := range u.gone.changed {
		if q := f.revivalIn(f.scopeOf(resource)).AskBeside(f.ctx, file, resource); q != nil {
			return q
		}
	}
	for _, g := range u.gone.all {
		if slices.Contains(u.gone.changed, g.Resource) && f.revivalIn(g.scope).MayBeResaved(f.ctx, file, g.Resource, g.Version) {
			return &revival.Question{Reason: revival.CannotTell, Resource: g.Resource}
		}
	}
	return nil
}
