package erasing

import (
	"cmp"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/moves"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A move to another scope makes a new document, and leaves the old one deleted with its history, its comments
// and its guests' copies. To the user they are one document, so erasing it goes back along its moves.

// movedInto returns the deleted documents that say they went on as another, in every scope that this device reads, and those that are about to.
func (j *job) movedInto(resource item.ResourceID) []vault.Entry {
	if j.moves == nil {
		var err error
		if j.moves, err = (leftovers.Finder{Catalog: j.Catalog}).Departures(); err != nil {
			j.stays("any history that a move left behind, which could not be looked for")
		}
	}
	earlier := slices.Clip(j.moves[resource])
	for _, m := range j.Moves.Into(resource) {
		if old, err := j.Vault.Stat(m.From.Scope, m.From.Resource, item.ID{}); err == nil && old.Action != document.MovedAway {
			earlier = append(earlier, old)
		}
	}
	return earlier
}

// eraseEarlier erases a document wherever it was before its moves, or says where it stays.
func (j *job) eraseEarlier(at locate.Document) error {
	earlier := j.movedInto(at.Resource)
	delete(j.moves, at.Resource) // Writers can make the moves go round.
	withheld := j.withheldOrigins(at)
	if len(withheld) == 0 && !j.inRival && j.first(at).Action == document.MovedHere && !slices.ContainsFunc(earlier, func(old vault.Entry) bool { return old.Scope != at.Scope }) {
		j.stays(staysWhereItWas)
	}
	if err := j.eraseWithheld(withheld, at); err != nil {
		return err
	}
	gaveWay := map[item.ResourceID]bool{} // Their common original shows that, and is about to go.
	for _, old := range earlier {
		gaveWay[old.Resource] = j.Vault.GaveWay(vault.Doc{Scope: old.Scope, Resource: old.Resource}, at.Doc())
	}
	for _, old := range earlier {
		was, isRival := locate.Document{Scope: old.Scope, Resource: old.Resource}, gaveWay[old.Resource]
		var err error
		switch {
		case old.Scope == at.Scope && !isRival: // Any writer can say that a document went on as this one, so it is named and not erased.
			j.stays(staysTakenIn, old.Path)
		case at.Scope != publication.ScopeOf(at.Scope.Space) && (isRival || j.isMove(was, at)) && j.mayEraseWhole(was):
			outer := j.inRival
			j.inRival = outer || isRival
			err, j.inRival = j.eraseOld(was, at), outer
		default:
			j.stays("its history in %s, until an admin erases the deleted document %q there", j.Catalog.ScopePath(old.Scope), old.Path)
			err = j.eraseEditsAfterMove(was.Doc())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// withheldOrigins returns what a document was in other scopes, before this device was let in there.
func (j *job) withheldOrigins(at locate.Document) (origins []vault.Doc) {
	for _, space := range j.Node.Spaces() {
		for _, id := range j.Catalog.ReadableScopes(space) {
			if in := (vault.Scope{Space: space, ID: id}); in != at.Scope {
				origins = append(origins, j.Vault.WithheldOrigins(in, at.Doc())...)
			}
		}
	}
	return slices.DeleteFunc(origins, func(origin vault.Doc) bool { return slices.Contains(j.followed, origin) })
}

// eraseWithheld erases the originals of a moved document that this device cannot read, or says that they stay.
func (j *job) eraseWithheld(origins []vault.Doc, moved locate.Document) error {
	j.followed = append(j.followed, origins...)
	for _, origin := range origins {
		was := locate.Document{Scope: origin.Scope, Resource: origin.Resource}
		if moved.Scope == publication.ScopeOf(moved.Scope.Space) || !j.mayEraseWhole(was) {
			j.stays(staysWhereItWas)
			continue
		} else if len(j.withheldOrigins(was)) == 0 {
			j.stays("any history from before it came to %s, which was before you were let in; the admins who can read that are asked to erase it", j.Catalog.ScopePath(was.Scope))
		}
		if err := j.eraseOld(was, moved); err != nil {
			return err
		}
	}
	return nil
}

const (
	staysWhereItWas = "the history in the space or group that it was moved from, where `harborline ls --deleted` lists it, or the document itself if the move was called off"
	staysTakenIn    = "the deleted document %q, whose text was taken into this one"
)

// noteEarlier tells of the documents that some versions may have come from.
func (j *job) noteEarlier(at locate.Document, versions []item.ID) {
	if first := j.first(at); first.Action == document.MovedHere && slices.Contains(versions, first.Version) {
		j.stays(staysWhereItWas)
	}
	for _, old := range j.movedInto(at.Resource) {
		if old.Scope == at.Scope {
			j.stays(staysTakenIn, old.Path)
		}
	}
}

// first returns the earliest version of a document, or zero if that cannot be read.
func (j *job) first(at locate.Document) (first vault.Entry) {
	if history := j.Node.Reader.History(at.Scope.Space, at.Resource); len(history) > 0 {
		first, _ = j.Vault.Stat(at.Scope, at.Resource, history[0].ID)
	}
	return first
}

// isMove reports whether the device that began one document also ended the other for it.
func (j *job) isMove(from, to locate.Document) bool {
	there := j.Node.Reader.History(to.Scope.Space, to.Resource)
	log, _ := j.Vault.Log(from.Scope, from.Resource) // with none, it is not
	return j.Moves.IsLeaving(from.Resource) || slices.ContainsFunc(log, func(v vault.Revision) bool {
		return v.Action == document.MovedAway && v.Standing.Admitted() && vault.MayHaveBegun(v.Author, there)
	})
}

func (j *job) mayEraseWhole(at locate.Document) bool {
	return at.Scope != publication.ScopeOf(at.Scope.Space) &&
		cmp.Or(j.Names.Require(at.Scope, authority.Write), j.Vault.MayErase(j.ctx, at.Scope, at.Resource, nil), j.mayEraseMargin(at)) == nil
}

// noteOtherMoves tells of the documents besides one that an original was moved to, by people who were apart. Nothing leads to them once it is erased.
func (j *job) noteOtherMoves(was, erased locate.Document) error {
	log, _ := j.Vault.Log(was.Scope, was.Resource) // One that is withheld has none.
	told := map[item.ResourceID]bool{erased.Resource: true}
	for _, r := range log {
		if r.Action != document.MovedAway || !r.Standing.Admitted() {
			continue
		}
		end, err := j.Vault.Stat(was.Scope, was.Resource, r.Version)
		if err != nil {
			return err
		} else if told[end.Successor] {
			continue
		}
		told[end.Successor] = true
		there, found := j.Vault.Successor(end)
		if found && there.Resource == erased.Resource { // It has given way to this one.
			continue
		} else if !found {
			j.stays("any copy in a second place that it was moved to from %s", j.Catalog.ScopePath(was.Scope))
			continue
		}
		j.stays("the document %q in %s, which it was moved to as well", there.Path, j.Catalog.ScopePath(there.Scope))
	}
	return nil
}

// eraseOld erases the original of a moved document.
func (j *job) eraseOld(was, moved locate.Document) error {
	if slices.ContainsFunc(j.unfinished, func(m moves.Move) bool { return m.From == was.Doc() }) { // To colleagues, this is still the document.
		defer func(leader vault.Doc, led []made) { j.leader, j.led = leader, led }(j.leader, j.led)
		j.leader, j.led = was.Doc(), nil
	}
	if err := j.noteOtherMoves(was, moved); err != nil {
		return err
	} else if err := j.eraseEarlier(was); err != nil {
		return err
	}
	history := j.Node.Reader.History(was.Scope.Space, was.Resource)
	if err := j.eraseConflictCopies(was, history); err != nil {
		return err
	}
	j.notePlainCopies(was, history, "", j.Catalog.ScopePath(was.Scope)+":")
	j.out.Versions += len(history)
	if from := j.Catalog.ScopePath(was.Scope); !slices.Contains(j.out.MovedFrom, from) {
		j.out.MovedFrom = append(j.out.MovedFrom, from)
	}
	if err := j.destroy(was); err != nil {
		return err
	}
	j.eraseGuestCopies(was)
	return nil
}

// noteMovedIn tells of the history that the documents of some scopes have left in others.
func (j *job) noteMovedIn(scopes []vault.Scope) {
	left := map[vault.Scope]int{}
	var in []vault.Scope
	for _, scope := range scopes {
		for _, doc := range j.Node.Latest.Documents(scope.Space, scope.ID) {
			for _, old := range j.movedInto(doc.Resource) {
				if slices.Contains(scopes, old.Scope) {
					continue
				} else if left[old.Scope]++; left[old.Scope] == 1 {
					in = append(in, old.Scope)
				}
			}
		}
	}
	for _, scope := range in {
		j.stays("the history and the guests' copies that %d of its documents left in %s, where they are among the deleted ones", left[scope], j.Catalog.ScopePath(scope))
	}
}

// eraseEditsAfterMove erases the edits that wait, where a document was moved from, to be taken into it.
func (j *job) eraseEditsAfterMove(old vault.Doc) error {
	moved, err := j.Vault.Stat(old.Scope, old.Resource, item.ID{})
	if err != nil {
		return err
	}
	var edits []item.ID
	before := map[item.ID]bool{moved.Version: true}
	for _, r := range slices.Backward(j.Node.Reader.History(old.Scope.Space, old.Resource)) {
		if before[r.ID] {
			for _, parent := range r.Parents {
				before[parent] = true
			}
		} else if edit, _ := j.Vault.Stat(old.Scope, old.Resource, r.ID); edit.Action != document.MovedAway {
			edits = append(edits, r.ID)
		}
	}
	switch {
	case len(edits) == 0:
		return nil
	case j.Vault.MayErase(j.ctx, old.Scope, old.Resource, edits) != nil:
		j.stays("a change that the move left behind in %s, until an admin erases it there", j.Catalog.ScopePath(old.Scope))
		return nil //nolint:nilerr // it is reported
	case j.dryRun:
		return nil
	}
	return j.order(old, edits)
}
