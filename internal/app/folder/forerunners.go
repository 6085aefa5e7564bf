package folder

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"harborline/internal/app/disclosure/revival"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// forerunner is a document that has had other files in one of this device's folders. It is good for one batch.
type forerunner struct {
	vault.Doc
	*revival.Former
	outlines []revival.Outline
	// unanswered are those that are left after the user's answers. They are for questions that rest on the outline alone.
	unanswered []revival.Outline
	// unread is why its current version is not known.
	unread error
	// own is set if this device's user made that version, by saving or deleting a file.
	own, erased bool
	// stem is that of its name, folded.
	stem string
}

// forerunnerOf returns nil for a document that can raise no question: the user's own change is all that could be undone.
func (f *folder) forerunnerOf(r *record, in vault.Scope) *forerunner {
	there, d := f.revivalIn(in), &forerunner{Doc: vault.Doc{Scope: in, Resource: r.Resource}, outlines: r.Outlines.All}
	now, err := there.Vault.Stat(in, r.Resource, item.ID{})
	d.own = now.Author == f.Holder(in.Space).Device && (now.Deleted && now.Action != document.Mirrored || revival.IsFile(now))
	if d.erased = f.hasErasure(d.Doc); d.own && !d.erased {
		if doc, _ := there.Node.Reader.Document(in.Space, r.Resource); doc.Versions == 2 || !slices.ContainsFunc(d.outlines, revival.Outline.IsOfWords) {
			return nil
		}
	}
	d.Former, d.unread, d.stem = there.Former(now), err, loosest.fold(stem(now.Path))
	d.unanswered = r.Outlines.after(f.index.outlinesOf(r.Resource))
	return d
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
	each(f.disk, batch, false, func(u *upload, in dir, base string) error {
		if !slices.ContainsFunc(keys(indexes), func(x *index) bool { return x.outlinesOtherThan(u.target().Resource) }) {
			return nil
		}
		shape, err := u.readShape(in, base)
		u.shape = shape.Matcher()
		u.tooMany = !f.pickForerunners(u, under, maxComparisons/len(batch))
		return err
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
func (f *folder) pickForerunners(u *upload, under func(revival.Run) []*forerunner, most int) bool {
	before := sync.OnceValue(func() revival.Matcher { return f.shapeOf(u.was).Matcher() })
	if !u.shape.HasWords() {
		if u.was == nil || before().Kind != u.shape.Kind {
			u.forerunners = under(u.shape.Keys()[0])
		}
		return true
	}
	seen := set[*forerunner]{}
	for _, key := range u.shape.Keys() {
		for _, d := range under(key) {
			if !seen.has(d) && d.Resource != u.target().Resource && slices.ContainsFunc(d.outlines, func(o revival.Outline) bool {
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

// askOfForerunners compares a file with each of those.
func (f *folder) askOfForerunners(u *upload, file *revival.File) (q *revival.Question) {
	if u.tooMany {
		return &revival.Question{Reason: revival.TooMany, Resource: u.forerunners[0].Resource}
	}
	var changed []*revival.Former
	name := loosest.fold(path.Base(u.name))
	for _, d := range u.forerunners {
		if d.Resource == u.target().Resource || u.original.record != nil && u.original.Resource == d.Resource && u.original.Sum == u.sum {
			continue // It is its own, or it was dragged here. More is known of those.
		} else if q = f.askOfForerunner(u, file, name, d); q != nil {
			break
		} else if !u.shape.HasWords() && d.mayBeUndoneBy(file) {
			changed = append(changed, d.Former)
		}
	}
	if q == nil {
		q = file.AskByContent(f.ctx, u.shape.Shape, changed)
	}
	if q != nil && f.index.hasSum(u.sum) {
		return nil
	}
	return q
}

func (d *forerunner) mayBeUndoneBy(file *revival.File) bool {
	return d.unread == nil && !d.own && !d.IsNow(file)
}

func (f *folder) askOfForerunner(u *upload, file *revival.File, foldedName string, d *forerunner) *revival.Question {
	there, now := d.There, d.Now.Version
	unanswered := func() bool { return slices.ContainsFunc(d.unanswered, u.shape.MayComeFrom) }
	switch {
	case d.erased && unanswered() && there.AskErased(f.ctx, file, revival.Edit{Resource: d.Resource, Over: now}) != nil:
		return &revival.Question{Reason: revival.MayBeErased}
	case !u.shape.HasWords():
		if d.mayBeUndoneBy(file) && (isNamedAfter(foldedName, d.stem) || d.WasOnce(file)) {
			return &revival.Question{Reason: revival.MayBeStale, Resource: d.Resource}
		}
		return nil
	case (d.unread != nil || d.Now.Deleted && !d.own) && unanswered():
		return there.AskBeside(f.ctx, file, d.Resource)
	case d.Now.Deleted && len(d.Now.Parents) > 0: // Its last text may come back, and no earlier one.
		now = d.Now.Parents[0]
	}
	return there.AskIfLike(f.ctx, file, revival.Edit{Resource: d.Resource, Over: now, Cut: now, Saver: f.Holder(d.Scope.Space).Device})
}

// isNamedAfter reports whether a name is one that "Save as" or "Export" would propose for a file with some stem.
func isNamedAfter(name, stem string) bool {
	rest, begins := strings.CutPrefix(name, stem)
	next, _ := utf8.DecodeRuneInString(rest)
	return begins && !isWordPart(next)
}
