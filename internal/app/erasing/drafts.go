package erasing

import (
	"slices"

	"harborline/internal/app/locate"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// eraseLeftBehind erases the edits that wait, where a document was moved from, to be taken into it.
func (j *job) eraseLeftBehind(at locate.Document, history []replicate.Revision) error {
	if len(history) == 0 {
		return nil
	} else if first, _ := j.Vault.Stat(at.Scope, at.Resource, history[0].ID); first.Action != document.MovedHere && !first.Locked {
		return nil
	}
	for _, space := range j.Node.Spaces() {
		for _, id := range j.Catalog.ReadableScopes(space) {
			for _, doc := range j.Node.Latest.Documents(space, id) {
				if len(doc.Heads) < 2 {
					continue
				}
				old := vault.Doc{Scope: vault.Scope{Space: space, ID: id}, Resource: doc.Resource}
				if !slices.Contains(j.Vault.Trail(old).Docs[1:], vault.Doc(at)) {
					continue
				} else if err := j.eraseEditsAfterMove(old); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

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
	erasures, err := j.Vault.EraseVersions(j.ctx, old.Scope, old.Resource, edits)
	return j.note(old.Scope, erasures, err)
}
