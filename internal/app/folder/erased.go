package folder

import (
	"errors"

	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A file whose version has been erased goes, even from under an editor. One that was changed and
// not yet sent is the user's own work: it stays, and is held, so that it does not bring the text back.

var errMadeFromErased = errors.New("it was made from a version that has been erased, and may bring that text back")

// fate returns what erasures have done to a file's version, and its nearest ancestor that is left.
func (f *folder) fate(r *record) (replicate.Fate, item.ID) {
	return f.node().Eraser.Fate(f.scope.Space, f.scope.ID, r.Resource, r.Version)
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
	f.hold(u, heldError{f.elsewhere(), u.err.Error()})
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
	return others, f.takeAway(erased, true)
}

// scrub takes the names and sums of erased documents out of the index, and off the disk.
func (f *folder) scrub() error {
	if f.scrubbed || len(f.queued) > 0 {
		return nil
	}
	for _, r := range f.index.all(departed) {
		if r.Resource != (item.ResourceID{}) && f.node().Eraser.WasErased(f.scope.Space, f.scope.ID, r.Resource) {
			f.index.forget(r)
		}
	}
	err := f.flush(nil)
	if err == nil {
		err = f.index.compact()
	}
	f.scrubbed = err == nil
	return err
}
