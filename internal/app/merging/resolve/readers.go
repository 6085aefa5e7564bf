package resolve

import (
	"errors"
	"slices"

	"harborline/internal/app/lookup/note"
	"harborline/internal/app/merging/ancestry"
	"harborline/internal/base/codec"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// readersKnow reports whether it can be shown, for each of some words, that all who read the document could read a version with it.
// It returns those versions. Nothing can be shown if a person has erased a version that one of two sides builds on,
// since that may have been to be rid of the words. Nor can it in a guest's copy, whose text goes on to the team.
func (j *joiner) readersKnow(words []string, base *draft, sides [2]*draft) (known []item.ID, may bool, _ error) {
	if sides[0].Resource == vault.GuestCopyOf(sides[0].Scope) || j.buildsOnErased(base, sides) {
		return nil, false, nil
	}
	if sides[0].Resource != j.resource { // The story has moved, and only its versions at the new place show what is known there.
		j, base, sides = j.joiner(j.ctx, sides[0].Scope, sides[0].Resource), noBase(), [2]*draft{{Entry: sides[0].Entry}, {standsFor: []item.ID{}}}
		if j.buildsOnErased(base, sides) {
			return nil, false, nil
		}
	}
	shared, errShared := j.sharedVersions()
	ours, errOurs := j.ownVersions(sides[0], sides[1])
	theirs, errTheirs := j.ownVersions(sides[1], sides[0])
	if err := errors.Join(errShared, errOurs, errTheirs); err != nil {
		return nil, false, err
	}
	var versions []*draft
	for _, id := range slices.Concat(j.history.Bases(sides[0].tips(), sides[1].tips()), shared) {
		if d, err := j.load(id); err == nil {
			versions = append(versions, d)
		} else if !isLost(err) {
			return nil, false, err
		}
	}
	// unknown has the words that the members are not yet shown to know, and then those of each guest.
	unknown := make([][]string, 1+len(shared))
	for i := range unknown {
		unknown[i] = slices.Clone(words)
	}
	for _, d := range slices.Concat(versions, ours, theirs) {
		text, _, err := j.wording(d)
		if err != nil && !isLost(err) {
			return nil, false, err
		}
		has := merge.Mentions(text)
		if slices.ContainsFunc(unknown[0], has) && j.Vault.AllMayOpen(j.scope, d.Version) {
			known, unknown[0] = append(known, d.Version), slices.DeleteFunc(unknown[0], has)
		}
		for i, first := range shared {
			if slices.ContainsFunc(unknown[1+i], has) && j.history.Includes([]item.ID{d.Version}, []item.ID{first}) {
				unknown[1+i] = slices.DeleteFunc(unknown[1+i], has)
			}
		}
		if len(slices.Concat(unknown...)) == 0 {
			return known, true, nil
		}
	}
	return nil, false, nil
}

// ownVersions returns the latest versions that a side has and the other lacks, newest first, as far as this device can read them.
func (j *joiner) ownVersions(side, other *draft) (own []*draft, failure error) {
	j.history.Walk(side.tips(), other.tips(), func(r replicate.Revision) ancestry.Next {
		switch d, err := j.load(r.ID); {
		case err == nil && !d.Deleted:
			own = append(own, d)
		case err != nil && !isLost(err):
			failure = err
		}
		if failure != nil || len(own) == maxOwnVersions {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	return own, failure
}

// buildsOnErased reports whether a person has erased the base of two sides, or a version between it and them.
func (j *joiner) buildsOnErased(base *draft, sides [2]*draft) (does bool) {
	if !j.Node.Eraser.Any(j.scope.Space, j.scope.ID) {
		return false
	}
	erased := func(id item.ID) bool {
		fate, _ := j.Node.Eraser.Fate(j.scope.Space, j.scope.ID, j.resource, id)
		return fate == replicate.Erased
	}
	for i, side := range sides {
		j.history.Walk(side.tips(), sides[1-i].tips(), func(r replicate.Revision) ancestry.Next {
			if r.AfterGap {
				d, err := j.load(r.ID)
				does = does || err != nil || slices.ContainsFunc(d.Parents, erased)
			}
			return ancestry.Follow
		})
	}
	return does || erased(base.Version)
}

// sharedVersions returns the version that each of the document's guests was given first. They had the right to that and to those that follow it.
func (j *joiner) sharedVersions() (versions []item.ID, _ error) {
	err := j.Vault.EachNote(j.scope, note.ShareTopic, func(n vault.Note) {
		var share note.Share
		if codec.Unmarshal(n.Value, &share) == nil && share.Resource == j.resource && share.Version != (item.ID{}) {
			versions = append(versions, share.Version)
		}
	})
	return slices.Compact(codec.SortIDs(versions)), err
}
