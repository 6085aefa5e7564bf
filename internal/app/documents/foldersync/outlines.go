package foldersync

import (
	"bytes"
	"io"
	"slices"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/base/await"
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
	// Taken is set once something that cannot be compared has gone from it, other than by the user's own change.
	Taken bool `cbor:"6,keyasint,omitzero"`
	// Unread is when a file last went whose words could not all be read, in Unix nanoseconds. Cleared is that time once this folder asks no more.
	Unread  int64 `cbor:"7,keyasint,omitzero"`
	Cleared int64 `cbor:"8,keyasint,omitzero"`
}

func (x *index) outlinesOf(resource item.ResourceID) outlines {
	if r := x.records[outlined][key(resource[:])]; r != nil {
		return *r.Outlines
	}
	return outlines{}
}

// posting says that a document has an outline with some key.
type posting struct {
	key revival.Run
	*record
}

func (p posting) less(other posting) bool {
	return p.key < other.key || p.key == other.key && bytes.Compare(p.Resource[:], other.Resource[:]) < 0
}

func (x *index) listOutlines(r *record, listed bool) {
	for _, o := range r.Outlines.All {
		for _, key := range o.Keys() {
			if listed {
				x.byOutline.ReplaceOrInsert(posting{key, r})
			} else {
				x.byOutline.Delete(posting{key, r})
			}
		}
	}
}

// outlinedUnder returns the records with some key. Any goroutine may call it.
func (x *index) outlinedUnder(key revival.Run) (found []*record) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	x.byOutline.AscendRange(posting{key, &leastRecord}, posting{key + 1, &leastRecord}, func(p posting) bool {
		found = append(found, p.record)
		return true
	})
	return found
}

var leastRecord record

// bearsOn reports whether any outlines matter to a save of some document. Any goroutine may call it.
func (x *index) bearsOn(resource item.ResourceID) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	all := x.records[outlined]
	return len(all) > 1 || len(all) == 1 && (all[key(resource[:])] == nil || x.outlinesOf(resource).Unread != 0)
}

// keepSorts notes what cannot be compared of a file that is going.
func (f *folder) keepSorts(resource item.ResourceID, sorts []revival.Sort) {
	kept := f.index.outlinesOf(resource)
	was := kept
	for _, sort := range sorts {
		if !kept.standFor(sort) {
			kept.All = append(slices.Clip(kept.All), revival.Outline{Kind: sort})
		}
	}
	unread := slices.Contains(sorts, revival.Unread) && (kept.unreadIsOld() || !kept.Taken)
	if len(sorts) > 0 && !kept.Taken || unread {
		now, _ := f.vault().Stat(f.scope, resource, item.ID{}) // What cannot be read is not known to be the user's.
		own := isOwnChange(now, f.device())
		if kept.Taken = kept.Taken || !own; unread && (!own || kept.Unread == 0) { // The user's own counts once it is erased.
			kept.Unread = max(time.Now().UnixNano(), kept.Cleared+1)
		}
	}
	if len(kept.All) > len(was.All) || kept.Taken != was.Taken || kept.Unread != was.Unread {
		f.index.put(record{Kind: outlined, Resource: resource, Outlines: &kept})
	}
}

// standFor reports whether one of them stands for every file of some sort.
func (o outlines) standFor(sort revival.Sort) bool {
	return slices.ContainsFunc(o.All, func(one revival.Outline) bool { return one.Kind == sort && len(one.Runs) == 0 })
}

// keepOutline notes a file that is going. One outline too many stands for every text.
func (f *folder) keepOutline(resource item.ResourceID, file revival.Parting) {
	f.keepSorts(resource, file.Lost)
	kept, fresh := f.index.outlinesOf(resource), file.Outlines()
	known := slices.ContainsFunc(kept.All, file.IsCloseTo)
	if !file.HasWords() || known && len(file.Cut) == 0 {
		return
	} else if !known && len(kept.All) >= maxOutlines {
		fresh, kept.At = []revival.Outline{{Kind: fresh[0].Kind}}, time.Now().Unix()
		known = kept.standFor(fresh[0].Kind)
	}
	if kept.Cuts = kept.Cuts.with(file.Cut, f.revival().Erasures(resource)); !known {
		kept.All = append(slices.Clip(kept.All), fresh...)
	}
	f.index.put(record{Kind: outlined, Resource: resource, Outlines: &kept})
}

// readSample takes one of some content.
func readSample(content io.Reader, size int64) (revival.Sample, error) {
	whole := size <= revival.MaxCompared
	if !whole {
		content, size = io.LimitReader(content, diskBlock), diskBlock
	}
	data := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	if _, err := data.ReadFrom(content); err != nil {
		return revival.Sample{}, err
	}
	return revival.Sample{Content: data.Bytes(), Whole: whole}, nil
}

func (in dir) sample(base string, at stamp, growing bool) (sample revival.Sample, err error) {
	err = in.stream(base, at, growing, func(content io.Reader) (err error) {
		sample, err = readSample(content, at.Size)
		return err
	})
	return sample, err
}

// sample goes to the disk only for what the snapshot lacks, so that a large file delays no save.
func (u *upload) sample(in dir, base string) (revival.Sample, error) {
	switch {
	case u.data != nil:
		return readSample(bytes.NewReader(u.data), u.stamp.Size)
	case u.stamp.Size > revival.MaxCompared:
		return readSample(bytes.NewReader(u.first), u.stamp.Size)
	}
	return in.sample(base, u.stamp, u.growing)
}

// sampleOf returns that of a record's version, or none if there is none that can be read.
func (f *folder) sampleOf(r *record) revival.Sample {
	if r == nil {
		return revival.Sample{}
	}
	return f.sampleIn(f.scope, r.Resource, r.Version)
}

func (f *folder) sampleIn(scope vault.Scope, resource item.ResourceID, version item.ID) (sample revival.Sample) {
	if content, err := f.vault().Open(scope, resource, version); err == nil {
		sample, _ = readSample(content, content.Entry.Size)
	}
	return sample
}

// shapeOf returns a function that gives that of a record's version.
func (f *folder) shapeOf(r *record) func() revival.Matcher {
	return f.shapes.Matcher(f.ctx, f.sampleOf(r))
}

// partingOf returns a function that gives the parting of a record's version, whose successor is the document's present file.
func (f *folder) partingOf(r *record) func() revival.Parting {
	return f.shapes.Parting(f.ctx, f.sampleOf(r), f.sampleOf(f.index.byResource[r.Resource]))
}

// outlineVersions keeps the outlines of files that are no longer on the disk.
func (f *folder) outlineVersions() {
	gone := f.toOutline
	f.toOutline = nil
	files := make([]func() revival.Parting, len(gone))
	await.Range(len(gone), workers, func(i int) { files[i] = f.partingOf(gone[i]) })
	for i, r := range gone {
		f.keepOutline(r.Resource, files[i]())
	}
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

// noteAllowed keeps the user from being asked again about what some files, which they have allowed, share with outlines.
func (f *folder) noteAllowed(batch []*upload) {
	f.traceOutlines(batch)
	for _, u := range batch {
		if own := f.index.outlinesOf(u.target().Resource); own.Cuts.Dropped {
			own.Cuts.Dropped = false
			f.index.put(record{Kind: outlined, Resource: u.was.Resource, Outlines: &own})
		}
		f.answerUnread(u)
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
