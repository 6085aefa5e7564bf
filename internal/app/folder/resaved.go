package folder

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/app/disclosure/revival"
)

// Between two looks a file can be saved anew and renamed, so that nothing but its words ties it to its document. To take it for
// that document could give another text to its guests. So it begins a new one, which counts as the old one's replacement:
// a cut or a deletion that this device hears of later reaches it, and one that it has heard of holds it.

// findReplaced finds, for each new file, one that has just gone and that it has most of.
func (f *folder) findReplaced(batch []*upload) {
	maps.DeleteFunc(f.justGone, func(_ *record, at time.Time) bool { return time.Since(at) > likeFor })
	batch = slices.DeleteFunc(slices.Clone(batch), func(u *upload) bool { return u.err != nil || u.was != nil || u.isVersion() })
	if len(batch) == 0 {
		return
	}
	gone := keys(f.justGone)
	for k := range f.missing {
		if len(gone) > maxCandidates {
			break
		} else if r := f.index.at(k); r != nil && !r.Doubted {
			gone = append(gone, r)
		}
	}
	if len(gone) == 0 {
		return
	}
	var tests []func(*revival.File) bool
	for _, r := range gone {
		tests = append(tests, f.revival().Likeness(f.ctx, r.Resource, r.Version))
	}
	each(f.disk, batch, false, func(u *upload, in dir, base string) (err error) {
		file := f.fileOf(u, in, base, &err)
		if i := slices.IndexFunc(tests, func(isLike func(*revival.File) bool) bool { return isLike(file) }); i >= 0 {
			u.replaces = gone[i]
		}
		return err
	})
}

// noteGone keeps a missing file among those that a new one may replace.
func (f *folder) noteGone(r *record) {
	if f.justGone == nil {
		f.justGone = map[*record]time.Time{}
	}
	if len(f.justGone) < maxCandidates && !r.Doubted {
		f.justGone[r] = time.Now()
	}
}

// missedNewsOf reports whether someone else has changed or deleted a document since its file was last in step.
func (f *folder) missedNewsOf(r *record) bool {
	doc := f.catalog.docs[r.Resource]
	return doc == nil && !f.deletedHere(r.Resource) || doc != nil && doc.version != r.Version
}
