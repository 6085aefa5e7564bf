package foldersync

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"harborline/internal/app/merging/revival"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// forerunner is a document that has had other files in one of this device's folders. It is good for one batch.
type forerunner struct {
	vault.Doc
	there revival.Scope
	now   vault.Entry
	kept  *outlines
	// unanswered are the outlines that are left after the user's answers. They are for questions that rest on the outline alone.
	unanswered []revival.Outline
	// unread is why its current version is not known.
	unread error
	// own is set if this device's user made that version, by saving or deleting a file.
	own, erased bool
	// taken is set unless all its former files went by such changes.
	taken bool
	// cleared is set if the folder no longer asks because of words that could not be read in them.
	cleared bool
	// inPlainSight reports whether all its scope's readers can still open every file that it has had.
	inPlainSight func() bool
}

// forerunnerOf returns nil for a document that can raise no question: the user's own change is all that could be undone.
func (f *folder) forerunnerOf(r *record, in vault.Scope) *forerunner {
	d := &forerunner{Doc: vault.Doc{Scope: in, Resource: r.Resource}, there: f.revivalIn(in), kept: r.Outlines}
	d.now, d.unread = d.there.Vault.Stat(in, r.Resource, item.ID{})
	d.own, d.erased = isOwnChange(d.now, f.Holder(in.Space).Device), f.hasErasure(d.Doc)
	if d.taken = r.Outlines.Taken || d.erased || !d.own; !d.taken {
		if doc, _ := d.there.Node.Reader.Document(in.Space, r.Resource); doc.Versions == 2 || !slices.ContainsFunc(d.kept.All, revival.Outline.IsOfWords) {
			return nil
		}
	}
	d.inPlainSight = sync.OnceValue(d.isInPlainSight)
	answers := f.index.outlinesOf(r.Resource)
	d.unanswered, d.cleared = r.Outlines.after(answers), answers.Cleared >= r.Outlines.Unread
	return d
}

// isOwnChange reports whether a device's user made a version, by saving or deleting a file.
func isOwnChange(version vault.Entry, device identity.DeviceID) bool {
	return version.Author == device && (version.Deleted && version.Action != document.Mirrored || revival.IsFile(version))
}

// traceOutlines finds the documents that each upload may have been made from.
func (f *folder) traceOutlines(batch []*upload) {
	if len(batch) == 0 {
		return
	}
	indexes := map[*index]vault.Scope{}
	for _, other := range f.siblings() {
		indexes[other.index] = other.scope
	}
	if former := f.former.Load(); former != nil {
		indexes[former] = vault.Scope{}
	}
	under := f.forerunnersIn(indexes)
	var mu sync.Mutex
	var read []*upload
	var shapes []func() revival.Matcher
	each(f.disk, batch, false, func(u *upload, in dir, base string) error {
		if !slices.ContainsFunc(keys(indexes), func(x *index) bool { return x.bearsOn(u.target().Resource) }) {
			return nil
		}
		file, err := u.sample(in, base)
		shape := f.shapes.Matcher(f.ctx, file)
		mu.Lock()
		defer mu.Unlock()
		read, shapes = append(read, u), append(shapes, shape)
		return err
	})
	before := make([]func() revival.Matcher, len(read))
	await.Range(len(read), workers, func(i int) {
		u := read[i]
		if u.shape = shapes[i](); u.shape.HasSorts() { // These will all be needed, so they can share a parser.
			before[i] = f.shapeOf(u.was)
		} else {
			before[i] = sync.OnceValue(func() revival.Matcher { return f.shapeOf(u.was)() })
		}
	})
	unread := slices.DeleteFunc(slices.Clone(under(revival.Unread.Key())), func(d *forerunner) bool { return !d.taken })
	await.Range(len(read), workers, func(i int) {
		if read[i].shape.MayHaveWords() {
			read[i].unread = slices.DeleteFunc(slices.Clone(unread), func(d *forerunner) bool { return f.tellsNothingOf(read[i], d) })
		}
		read[i].tooMany = !read[i].pickForerunners(before[i], under, maxComparisons/len(batch))
		read[i].err = cmp.Or(read[i].err, f.ctx.Err())
	})
}

// forerunnersIn returns a function that finds those with some key. It looks at no document twice, and is safe for concurrent use.
func (f *folder) forerunnersIn(indexes map[*index]vault.Scope) func(revival.Run) []*forerunner {
	var mu sync.Mutex
	byKey, byRecord := map[revival.Run][]*forerunner{}, map[*record]*forerunner{}
	return func(key revival.Run) []*forerunner {
		mu.Lock()
		defer mu.Unlock()
		found, known := byKey[key]
		if known {
			return found
		}
		for x, scope := range indexes {
			for _, r := range x.outlinedUnder(key) {
				if _, known := byRecord[r]; !known {
					byRecord[r] = f.forerunnerOf(r, cmp.Or(r.From, scope))
				}
				if d := byRecord[r]; d != nil {
					found = append(found, d)
				}
				byKey[key] = found
			}
		}
		return found
	}
}

// pickForerunners reports false if a text has more than most. What an edit's own document was like already is no news.
func (u *upload) pickForerunners(before func() revival.Matcher, under func(revival.Run) []*forerunner, most int) bool {
	u.pickUncompared(u.shape.SortKeys(before), under)
	seen := set[*forerunner]{}
	for _, key := range u.shape.Keys() {
		for _, d := range under(key) {
			if !seen.has(d) && d.Resource != u.target().Resource && slices.ContainsFunc(d.kept.All, func(o revival.Outline) bool {
				return u.shape.MayComeFrom(o) && (u.was == nil || !before().MayComeFrom(o))
			}) {
				if u.forerunners = append(u.forerunners, d); len(u.forerunners) > most {
					return false
				}
			}
			seen.add(d)
		}
	}
	return true
}

// pickUncompared finds the other documents that have lost a file under some keys.
func (u *upload) pickUncompared(keys []revival.Run, under func(revival.Run) []*forerunner) {
	for _, key := range keys {
		for _, d := range under(key) {
			if d.taken && d.Resource != u.target().Resource {
				u.uncompared = cmp.Or(u.uncompared, d)
				u.doubts += binary.BigEndian.Uint64(d.Resource[:])
			}
		}
	}
}

// askOfForerunners compares a file with each of its forerunners, and asks if there is one that it cannot be compared with.
func (f *folder) askOfForerunners(u *upload, file *revival.File) *revival.Question {
	if u.tooMany {
		return &revival.Question{Reason: revival.TooMany, Resource: u.forerunners[0].Resource}
	}
	dragged := u.original.record != nil && u.original.Sum == u.sum
	for _, d := range u.forerunners {
		if dragged && u.original.Resource == d.Resource {
			continue // More is known of that.
		} else if q := f.askOfForerunner(u, file, d); q != nil {
			return q
		}
	}
	switch d := u.uncompared; {
	case d == nil && len(u.unread) == 0:
		return nil
	case dragged && f.revivalIn(u.original.scope).Equals(file, u.original.Resource, item.ID{}):
		return nil
	case d == nil, u.was != nil && u.was.Doubts == u.doubts:
		return f.askOfUnread(u, file)
	case d.erased:
		return &revival.Question{Reason: revival.MayBeErased}
	default:
		return &revival.Question{Reason: revival.CannotTell, Resource: d.Resource}
	}
}

func (f *folder) askOfForerunner(u *upload, file *revival.File, d *forerunner) *revival.Question {
	there, now := d.there, d.now.Version
	unanswered := func() bool { return slices.ContainsFunc(d.unanswered, u.shape.MayComeFrom) }
	switch {
	case d.erased && unanswered() && there.AskErased(f.ctx, file, revival.Edit{Resource: d.Resource, Over: now}) != nil:
		return &revival.Question{Reason: revival.MayBeErased}
	case (d.unread != nil || d.now.Deleted && !d.own) && unanswered():
		return there.AskBeside(f.ctx, file, d.Resource)
	case d.now.Deleted && len(d.now.Parents) > 0: // Its last text may come back, and no earlier one.
		now = d.now.Parents[0]
	}
	return there.AskIfLike(f.ctx, file, revival.Edit{Resource: d.Resource, Over: now, Cut: now, Saver: f.Holder(d.Scope.Space).Device})
}
