package foldersync

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A file whose version has been erased goes, even from under an editor. One that was changed and
// not yet sent is the user's own work: it stays, and is held, so that it does not bring the text back.

var errMadeFromErased = errors.New("it was made from a version that has been erased, and may bring that text back")

// mayBeErased reports whether a file is held as what may be the copy of an erased document.
func (h *hold) mayBeErased() bool {
	return h != nil && h.Back == nil && (h.Reason == revival.MayBeErased || h.Reason == errMadeFromErased.Error())
}

// fate returns what erasures have done to a file's version, and its nearest ancestor that is left.
// No history has an interim text, so that is as good as thinned.
func (f *folder) fate(r *record) (replicate.Fate, item.ID) {
	fate, ancestor := f.node().Eraser.Fate(f.scope.Space, f.scope.ID, r.Resource, r.Version)
	if vault.IsInterim(r.Version) && fate == replicate.Untouched {
		return replicate.Thinned, f.sureAncestor(r)
	}
	return fate, ancestor
}

// rebase deals with an upload whose record's version is gone, and reports whether there is nothing more to find out about it.
func (f *folder) rebase(u *upload) bool {
	if u.was == nil {
		return false
	}
	switch fate, ancestor := f.fate(u.was); {
	case fate == replicate.Untouched:
		return false
	case u.sum == u.was.Sum: // It is about to be replaced, under whatever name.
		u.resource, u.version = u.was.Resource, u.was.Version
	case fate == replicate.Erased:
		u.err = errMadeFromErased
	default:
		u.resource, u.version, u.madeFrom = u.was.Resource, f.findVersion(u.was.Resource, ancestor, u.snapshot, maxCandidates), ancestor
	}
	return true
}

// holdOld holds a file that may bring back what has gone, for the reason that its error gives.
func (f *folder) holdOld(u *upload) {
	f.hold(u, heldError{from: f.elsewhere(), reason: u.err.Error(), undoes: true})
	if u.was != nil {
		f.index.forget(u.was)
		f.queue(u.was.Resource)
	}
	f.OnHold(f.scope)
}

// takeAwayErased removes the files of erased documents, and returns the other removals.
func (f *folder) takeAwayErased(batch []*removal) (others []*removal, _ error) {
	var erased []*removal
	for _, j := range batch {
		if fate, _ := f.fate(j.was); fate == replicate.Erased {
			j.to, erased = "", append(erased, j)
		} else {
			others = append(others, j)
		}
	}
	if len(erased) == 0 {
		return others, nil
	}
	f.scrubbed = false
	f.noteErased(erased)
	return others, f.takeAway(erased, true)
}

// erasedText stands for an erased file that an editor may still have open. It is kept in memory only, and for a day.
type erasedText struct {
	words sketch
	at    time.Time
}

func (f *folder) noteErased(batch []*removal) {
	for _, j := range batch[:min(len(batch), maxReplaced)] {
		each(f.disk, []*task{{name: j.name}}, false, func(_ *task, in dir, base string) error {
			if j.was.Stamp.Size > maxBuffered {
				return nil
			}
			shot, err := in.snapshot(base, reading{keep: true})
			f.erased = append(f.erased[max(0, len(f.erased)+1-maxReplaced):], erasedText{sketchOf(shot.data), time.Now()})
			return err
		})
	}
}

func (f *folder) wasJustErased(u *upload) bool {
	if len(f.erased) == 0 {
		return false
	}
	has := slices.Concat(phrases(u.data, phraseWords), phrases(u.data, phraseWords-1))
	return slices.ContainsFunc(f.erased, func(e erasedText) bool {
		lacks := slices.DeleteFunc(slices.Clone(e.words), func(phrase uint64) bool { return slices.Contains(has, phrase) })
		return 2*len(lacks) < len(e.words)
	})
}

// scrub takes the names and sums of erased documents out of the index, and off the disk.
func (f *folder) scrub() error {
	if f.scrubbed || len(f.queued) > 0 {
		return nil
	}
	f.histories.Forget()
	erased := f.node().Eraser.ErasedIn(f.scope.Space, f.scope.ID)
	for _, r := range slices.Concat(f.index.all(departed), f.index.all(held)) {
		of := r.Resource
		if r.Hold != nil && r.Hold.Back != nil {
			of = r.Hold.Back.Resource
		}
		gone := of != (item.ResourceID{}) && (erased[of] || f.node().Eraser.WasErased(f.scope.Space, f.scope.ID, of))
		if of == (item.ResourceID{}) && len(erased) > 0 && r.Kind == held && r.Hold.Reason == movedAway { // Releases up to 0.6.0 noted only its name.
			_, err := f.vault().LookupAny(f.scope, r.Name)
			gone = errors.Is(err, vault.ErrNotFound)
		}
		if gone && (r.Kind == departed || r.Hold.Gone != 0) {
			f.index.forget(r)
		}
	}
	firsts := map[item.ResourceID]func() revival.Parting{}
	upgraded := f.index.dropHashes(func(r *record) ([]vault.Revision, error) {
		log, err := wholeLog(f.vault(), f.scope, r.Resource)
		if err == nil && len(log) > 1 { // Those releases noted no sorts either, and no outlines of PDFs.
			firsts[r.Resource] = f.partingOf(&record{Resource: r.Resource, Version: log[0].Version})
		}
		return log, err
	})
	for resource, parting := range firsts {
		first := parting()
		first.Cut = nil
		f.keepOutline(resource, first)
	}
	err := f.flush(nil)
	if err == nil {
		err = f.index.compact()
	}
	f.scrubbed = err == nil && upgraded
	return err
}
