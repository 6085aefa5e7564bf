package folder

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"harborline/internal/app/disclosure/revival"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An editor or a backup may still have a file that has been replaced or removed, and put it into any folder under any name.
// So the index keeps an outline of it, which says what documents a new file has to be compared with.

// outlines are those of one document's former files. They are not modified once they are in the index.
type outlines struct {
	All []revival.Outline `cbor:"1,keyasint,omitempty"`
	// At is when the last one without runs was noted, in Unix seconds.
	At int64 `cbor:"2,keyasint,omitzero"`
	// Allowed are the runs that the user has let into this folder all the same, such as a form's, and Answered is when.
	Allowed  []revival.Run `cbor:"3,keyasint,omitempty"`
	Answered int64         `cbor:"4,keyasint,omitzero"`
	Cuts     cuts          `cbor:"5,keyasint"`
}

func (x *index) outlinesOf(resource item.ResourceID) outlines {
	if r := x.records[outlined][key(resource[:])]; r != nil {
		return *r.Outlines
	}
	return outlines{}
}

// keepOutline notes a file that is going. One outline too many stands for every file of its kind.
func (f *folder) keepOutline(resource item.ResourceID, file revival.Parting) {
	kept, outline := f.index.outlinesOf(resource), file.Outline()
	known := file.HasWords() && slices.ContainsFunc(kept.All, file.IsCloseTo)
	if file.Kind == "" || known && len(file.Cut) == 0 {
		return
	} else if !known && (!file.HasWords() || len(kept.All) >= maxOutlines) {
		outline, kept.At = revival.Outline{Kind: file.Kind}, time.Now().Unix()
		known = slices.ContainsFunc(kept.All, func(o revival.Outline) bool { return o.Kind == file.Kind && len(o.Runs) == 0 })
	}
	if kept.Cuts = kept.Cuts.with(file.Cut, f.revival().Erasures(resource)); !known {
		kept.All = append(slices.Clip(kept.All), outline)
	}
	f.index.put(record{Kind: outlined, Resource: resource, Outlines: &kept})
}

// readShape returns that of some content. An empty file has none.
func readShape(ctx context.Context, content io.Reader, size int64) (revival.Shape, error) {
	whole := size <= revival.MaxCompared
	if !whole {
		content = io.LimitReader(content, diskBlock)
	}
	data, err := io.ReadAll(content)
	if err != nil || size == 0 {
		return revival.Shape{}, err
	}
	return revival.ShapeOf(ctx, data, whole), ctx.Err()
}

func (in dir) shape(base string, at stamp, growing bool) (shape revival.Shape, err error) {
	err = in.stream(base, at, growing, func(content io.Reader) (err error) {
		shape, err = readShape(in.disk.ctx, content, at.Size)
		return err
	})
	return shape, err
}

// readShape goes to the disk only for what the snapshot lacks, so that a large file delays no save.
func (u *upload) readShape(in dir, base string) (revival.Shape, error) {
	switch {
	case u.data != nil:
		return readShape(in.disk.ctx, bytes.NewReader(u.data), u.stamp.Size)
	case u.stamp.Size > revival.MaxCompared:
		return readShape(in.disk.ctx, bytes.NewReader(u.first), u.stamp.Size)
	}
	return in.shape(base, u.stamp, u.growing)
}

// shapeOf returns that of a record's version, or none if there is none that can be read.
func (f *folder) shapeOf(r *record) (shape revival.Shape) {
	if r == nil {
		return shape
	} else if content, err := f.vault().Open(f.scope, r.Resource, r.Version); err == nil {
		shape, _ = readShape(f.ctx, content, content.Entry.Size)
	}
	return shape
}

// outlineVersions keeps the outlines of files that are no longer on the disk.
func (f *folder) outlineVersions() {
	gone := f.toOutline
	f.toOutline = nil
	files := make([]revival.Parting, len(gone))
	await.Range(len(gone), workers, func(i int) {
		files[i] = f.shapeOf(gone[i]).GivingWayTo(f.shapeOf(f.index.byResource[gone[i].Resource]))
	})
	for i, r := range gone {
		f.keepOutline(r.Resource, files[i])
	}
}

// forerunner is a document with the outlines that still count in this folder.
type forerunner struct {
	vault.Doc
	outlines []revival.Outline
	// unanswered are those that are left after the user's answers. They are for questions that rest on the outline alone.
	unanswered []revival.Outline
	erased     func() bool
	// at is [outlines.At].
	at int64
}

// forerunners returns those of all this device's folders.
func (f *folder) forerunners() (all []forerunner) {
	collect := func(x *index, own vault.Scope) {
		x.mu.RLock()
		defer x.mu.RUnlock()
		for _, r := range x.records[outlined] {
			doc := vault.Doc{Scope: cmp.Or(r.From, own), Resource: r.Resource}
			all = append(all, forerunner{doc, r.Outlines.All, r.Outlines.after(f.index.outlinesOf(r.Resource)), sync.OnceValue(func() bool { return f.hasErasure(doc) }), r.Outlines.At})
		}
	}
	for _, other := range f.siblings() {
		collect(other.index, other.scope)
	}
	if former := f.former.Load(); former != nil {
		collect(former, vault.Scope{})
	}
	return all
}

// after returns what some answers leave of the outlines. One without runs lasts for a day, and then until the next answer.
func (o outlines) after(answers outlines) (left []revival.Outline) {
	if answers.Answered == 0 {
		return o.All
	}
	for _, one := range o.All {
		lasts := len(one.Runs) == 0 && answers.Answered < o.At+int64(nameFor.Seconds())
		one.Runs = slices.DeleteFunc(slices.Clone(one.Runs), func(run revival.Run) bool { return slices.Contains(answers.Allowed, run) })
		if lasts || len(one.Runs) > 0 {
			left = append(left, one)
		}
	}
	return left
}

// traceOutlines finds the documents that each upload may have been made from.
func (f *folder) traceOutlines(batch []*upload) {
	if len(batch) == 0 {
		return
	}
	all := f.forerunners()
	if len(batch) >= bulkFrom { // No editor saves so many.
		all = slices.DeleteFunc(all, func(d forerunner) bool { return !d.erased() })
	}
	each(f.disk, batch, false, func(u *upload, in dir, base string) error {
		isOwn := func(d forerunner) bool { return d.Resource == u.target().Resource }
		if !slices.ContainsFunc(all, func(d forerunner) bool { return !isOwn(d) }) {
			return nil
		}
		shape, err := u.readShape(in, base)
		u.shape = shape.Matcher()
		before := sync.OnceValue(func() revival.Matcher { return f.shapeOf(u.was).Matcher() })
		for _, d := range all {
			// What an edit's own document was like already is no news.
			if !isOwn(d) && slices.ContainsFunc(d.outlines, func(o revival.Outline) bool {
				return u.shape.MayComeFrom(o) && (u.was == nil || !before().MayComeFrom(o))
			}) {
				u.forerunners = append(u.forerunners, d)
			}
		}
		return err
	})
}

// askOfForerunners compares a file with each of those, the latest first.
func (f *folder) askOfForerunners(u *upload, file *revival.File) *revival.Question {
	slices.SortFunc(u.forerunners, func(a, b forerunner) int { return cmp.Compare(b.at, a.at) })
	opened := 0
	for _, d := range u.forerunners {
		if u.original.record != nil && u.original.Resource == d.Resource && u.original.Sum == u.sum {
			continue // It was dragged here, and more is known of it.
		} else if q := f.askOfForerunner(u, file, d, &opened); q != nil && !f.index.hasSum(u.sum) {
			return q
		}
	}
	return nil
}

// askOfForerunner counts in opened the documents that no outline picked, since each has to be decoded or parsed.
func (f *folder) askOfForerunner(u *upload, file *revival.File, d forerunner, opened *int) *revival.Question {
	there, unanswered := f.revivalIn(d.Scope), slices.ContainsFunc(d.unanswered, u.shape.MayComeFrom)
	now, err := there.Vault.Stat(d.Scope, d.Resource, item.ID{})
	if unanswered && d.erased() && there.AskErased(f.ctx, file, revival.Edit{Resource: d.Resource, Over: now.Version}) != nil {
		return &revival.Question{Reason: revival.MayBeErased}
	}
	device := f.Holder(d.Scope.Space).Device
	own := now.Author == device && (now.Deleted && now.Action != document.Mirrored || revival.IsFile(now))
	switch {
	case !u.shape.HasWords():
		if err != nil || own || there.Equals(file, d.Resource, now.Version) {
			return nil
		}
		*opened++
		if isNamedAfter(u.name, now.Path) || there.WasOnce(file, now) || u.shape.IsMedia() && *opened <= maxPictures && there.LooksAsOnce(f.ctx, file, now) {
			return &revival.Question{Reason: revival.MayBeStale, Resource: d.Resource}
		} else if u.shape.IsMedia() || *opened > maxReplaced {
			return nil
		}
		return there.AskBeside(f.ctx, file, d.Resource) // A PDF has words, though no outline.
	case unanswered && (err != nil || now.Deleted && !own):
		return there.AskBeside(f.ctx, file, d.Resource)
	case now.Deleted && len(now.Parents) > 0: // Its last text may come back, and no earlier one.
		now.Version = now.Parents[0]
	}
	return there.AskIfLike(f.ctx, file, revival.Edit{Resource: d.Resource, Over: now.Version, Cut: now.Version, Saver: device})
}

// isNamedAfter reports whether a name is one that "Save as" or "Export" would propose for another.
func isNamedAfter(name, other string) bool {
	rest, begins := strings.CutPrefix(loosest.fold(path.Base(name)), loosest.fold(stem(other)))
	next, _ := utf8.DecodeRuneInString(rest)
	return begins && !isWordPart(next)
}

// noteAllowed keeps the user from being asked again about what some files, which they have allowed, share with outlines.
func (f *folder) noteAllowed(batch []*upload) {
	f.traceOutlines(batch)
	for _, u := range batch {
		if own := f.index.outlinesOf(u.target().Resource); own.Cuts.Dropped {
			own.Cuts.Dropped = false
			f.index.put(record{Kind: outlined, Resource: u.was.Resource, Outlines: &own})
		}
		for _, d := range u.forerunners {
			answers := f.index.outlinesOf(d.Resource)
			answers.Answered, answers.Allowed = time.Now().Unix(), slices.Clone(answers.Allowed)
			for _, o := range d.unanswered {
				answers.Allowed = append(answers.Allowed, u.shape.Shared(o)...)
			}
			slices.Sort(answers.Allowed)
			answers.Allowed = slices.Compact(answers.Allowed)
			f.index.put(record{Kind: outlined, Resource: d.Resource, Outlines: &answers})
		}
	}
}
