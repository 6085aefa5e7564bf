package resolve

import (
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// The version from which two sides went apart may have been erased or thinned. An earlier one cannot
// stand in for it: what one side cut since would look like the other's addition, and come back.

// branch is what one side has that the other lacks.
type branch struct {
	// afterGaps are its versions whose parents have been removed.
	afterGaps []item.ID
	authors   map[identity.DeviceID]bool
}

func (j *joiner) branch(side, other []item.ID) branch {
	b := branch{authors: map[identity.DeviceID]bool{}}
	j.history.Walk(side, other, func(r replicate.Revision) ancestry.Next {
		if b.authors[r.Author] = true; r.AfterGap {
			b.afterGaps = append(b.afterGaps, r.ID)
		}
		return ancestry.Follow
	})
	return b
}

// lostBase reports whether the version from which a and b went apart is gone, and whether b is the side of whoever removed it:
// the only one that they had seen or, failing that, the only one with their work.
func (j *joiner) lostBase(a, b []item.ID) (lost, byB bool) {
	if !j.Node.Eraser.Any(j.scope.Space, j.scope.ID) { // Every writer asks after each write, and a branch can be all of the history.
		return false, false
	}
	ofA := j.branch(a, b)
	if len(ofA.afterGaps) == 0 {
		return false, false
	}
	ofB := j.branch(b, a)
	removers := j.Node.Eraser.SharedGhost(j.scope.Space, j.scope.ID, j.resource, ofA.afterGaps, ofB.afterGaps)
	unseenA := j.Node.Eraser.Unspared(j.scope.Space, j.scope.ID, j.resource, ofA.afterGaps...)
	if unseenB := j.Node.Eraser.Unspared(j.scope.Space, j.scope.ID, j.resource, ofB.afterGaps...); len(removers) > 0 && unseenA != unseenB {
		return true, unseenA
	}
	byA := false
	for device := range removers {
		byA, byB = byA || ofA.authors[device], byB || ofB.authors[device]
	}
	return len(removers) > 0, byB && !byA
}

// removerSaw reports whether both sides had begun, and were known to whoever removed their base.
func (j *joiner) removerSaw(a, b []item.ID) bool {
	return j.Node.Eraser.Spared(j.scope.Space, j.scope.ID, j.resource, slices.Concat(j.branch(a, b).afterGaps, j.branch(b, a).afterGaps)...)
}

// standIn returns a base by which one side gives nothing but its name, or nil. That is for a side which has only renamed
// an erased version, so that its content is all the erased text. Either the eraser had not seen it, or that version is the true base.
func (j *joiner) standIn(a, b []item.ID) *draft {
	for _, sides := range [][2][]item.ID{{a, b}, {b, a}} {
		eraser, gaps := &j.Node.Eraser, j.branch(sides[0], sides[1]).afterGaps
		if len(gaps) == 0 || !eraser.Unspared(j.scope.Space, j.scope.ID, j.resource, gaps...) &&
			!eraser.ForksAtGhost(j.scope.Space, j.scope.ID, j.resource, gaps, j.branch(sides[1], sides[0]).afterGaps) {
			continue
		} else if _, only := j.renames(sides[0], sides[1]); !only {
			continue
		}
		base, errA := j.load(sides[0][0])
		other, errB := j.load(sides[1][0])
		if errA != nil || errB != nil {
			return nil
		}
		base.Path = other.Path
		if renamedToo, _ := j.renames(sides[1], sides[0]); renamedToo {
			base.Path = ""
		}
		return base
	}
	return nil
}

// renamesErased reports whether a head has crossed an erasure, and only renames lead to it from the erased version.
func (j *joiner) renamesErased(head item.ID) bool {
	if !slices.Contains(j.crossed(), head) {
		return false
	}
	for d, err := j.load(head); err == nil && j.Vault.IsRename(d.Entry); d, err = j.load(d.Parents[0]) {
		if j.Node.Eraser.Unspared(j.scope.Space, j.scope.ID, j.resource, d.Version) {
			return true
		}
	}
	return false
}

// renames reports whether some of the versions that a side has and the other lacks are renames, and whether all are.
func (j *joiner) renames(side, other []item.ID) (some, only bool) {
	only = true
	j.history.Walk(side, other, func(r replicate.Revision) ancestry.Next {
		d, err := j.load(r.ID)
		is := err == nil && j.Vault.IsRename(d.Entry) && len(r.Parents) < 2
		some, only = some || is, only && is
		return ancestry.Follow
	})
	return some, some && only
}

// unseenLast moves the versions that missed an erasure to the end. A join that has taken one counts as having all of its past,
// though it may have taken only its name. So the changes in that past must be in by then.
func (j *joiner) unseenLast(live []*draft) []*draft {
	if len(live) < 3 || !j.Node.Eraser.Any(j.scope.Space, j.scope.ID) {
		return live
	}
	var seen, unseen []*draft
	for i, d := range live {
		own := j.branch([]item.ID{d.Version}, slices.Delete(versionsOf(live), i, i+1))
		if slices.Contains(j.crossed(), d.Version) || j.Node.Eraser.Unspared(j.scope.Space, j.scope.ID, j.resource, own.afterGaps...) {
			unseen = append(unseen, d)
		} else {
			seen = append(seen, d)
		}
	}
	return append(seen, unseen...)
}

// removerFirst lets the side that overrules the others keep the name.
func (j *joiner) removerFirst(live []*draft) {
	for i := 1; i < len(live); i++ {
		if j.overrules([]item.ID{live[i].Version}, []item.ID{live[0].Version}) {
			live[0], live[i] = live[i], live[0]
		}
	}
}

// overrules reports whether the other side has crossed an erasure, or a side has removed their base,
// or declined an edit which the other has merged. The other may still have the words that had to go.
func (j *joiner) overrules(side, other []item.ID) bool {
	if crossed := slices.Contains(j.crossed(), other[0]); crossed != slices.Contains(j.crossed(), side[0]) {
		return crossed
	}
	_, removed := j.lostBase(other, side)
	return removed || j.declines(side, other) && !j.declines(other, side)
}

// declines reports whether a side has declined a version that the other builds on.
func (j *joiner) declines(side, other []item.ID) (found bool) {
	j.history.Walk(side, other, func(r replicate.Revision) ancestry.Next {
		if len(r.Parents) > 1 {
			d, err := j.load(r.ID)
			found = found || err == nil && d.Action == document.Declined && j.history.Includes(other, r.Parents[1:])
		}
		return ancestry.Follow
	})
	return found
}

// HasLostBase reports whether the version from which two others went apart has been erased or thinned.
func (s Settler) HasLostBase(in vault.Scope, resource item.ResourceID, history *ancestry.History, a, b item.ID) bool {
	lost, _ := (&joiner{Settler: s, scope: in, resource: resource, history: history}).lostBase([]item.ID{a}, []item.ID{b})
	return lost
}
