package resolve

import (
	"cmp"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Two admins' devices can each take in the same save by a guest, and two devices can each make the same save again without the late work under it.
// The history shows two versions, with one date and the same bytes. A merge that took them for two edits could keep their words twice, or make a needless conflict copy.

func isGuests(d *draft) bool { return d.Action == document.Mirrored }

// mayBeWrittenTwice returns a test for such versions. Only a document with late work has the second sort.
func (j *joiner) mayBeWrittenTwice() func(*draft) bool {
	if doc, _ := j.Node.Reader.Document(j.scope.Space, j.resource); doc.SetAside == 0 && len(j.Node.Reader.RuledOut(j.scope.Space, j.resource)) == 0 {
		return isGuests
	}
	return func(d *draft) bool { return isGuests(d) || d.Action == document.Saved && !d.Deleted }
}

// takenIn returns the saves of some sort that a side has and the other lacks, newest first.
// It reports whether that side also has a version which this device cannot read, and fails for one that it cannot read yet.
func (j *joiner) takenIn(side, other []item.ID, is func(*draft) bool) (saves []*draft, hidden bool, err error) {
	j.history.Walk(side, other, func(r replicate.Revision) ancestry.Next {
		switch d, failure := j.load(r.ID); {
		case isLost(failure):
			hidden = true
		case failure != nil:
			err = failure
			return ancestry.Stop
		case is(d):
			saves = append(saves, d)
		}
		return ancestry.Follow
	})
	return saves, hidden, err
}

// withTakenInTwice returns what the bases of two sides would be, if each save that both have taken in were one version.
func (j *joiner) withTakenInTwice(bases, a, b []item.ID) ([]item.ID, error) {
	twice := j.mayBeWrittenTwice()
	ofA, _, err := j.takenIn(a, b, twice)
	if len(ofA) == 0 || err != nil {
		return bases, err
	}
	ofB, _, err := j.takenIn(b, a, twice)
	if err != nil {
		return nil, err
	}
	var latest, shared []item.ID
	isOlder := func(version item.ID) bool { return len(shared) > 0 && j.history.Includes(shared, []item.ID{version}) }
	for _, ours := range ofA {
		for _, theirs := range ofB {
			if !ours.Time.Equal(theirs.Time) || isOlder(ours.Version) || isOlder(theirs.Version) {
				continue
			} else if same, err := j.same(ours, theirs); err != nil && !isLost(err) {
				return nil, err
			} else if same {
				latest, shared = append(latest, ours.Version), append(shared, ours.Version, theirs.Version)
			}
		}
	}
	return append(slices.DeleteFunc(bases, isOlder), latest...), nil
}

// mayShareHiddenSave reports whether one side has a guest's save, and the other a version that may be the same one for all this device can tell.
func (j *joiner) mayShareHiddenSave(a, b []item.ID) (bool, error) {
	ofA, hiddenInA, errA := j.takenIn(a, b, isGuests)
	if len(ofA) == 0 && !hiddenInA {
		return false, errA
	}
	ofB, hiddenInB, errB := j.takenIn(b, a, isGuests)
	return len(ofA) > 0 && hiddenInB || len(ofB) > 0 && hiddenInA, cmp.Or(errA, errB)
}
