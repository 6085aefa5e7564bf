package guests

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
)

// A guest's words belong in the copy. Any that are in another document of the share's group have been called saved all the same, so the team reviews them.

// isWritten reports whether a version may have words that no earlier one has.
func isWritten(v vault.Revision) bool {
	return !v.Deleted && !slices.Contains([]document.Action{document.Conflicted, document.Joined, document.Renamed}, v.Action)
}

// strays returns the latest of what was written in each such document.
func (r *round) strays() (found []vault.Entry, _ error) {
	for _, doc := range r.Node.Reader.Documents(r.group.Space, r.group.ID) {
		if doc.Resource == r.copyID() || r.Vault.IsMargin(r.group, doc) {
			continue
		}
		log, err := r.Vault.Log(r.group, doc.Resource)
		if err != nil && !errors.Is(err, vault.ErrNotFound) {
			return nil, err
		}
		written := slices.DeleteFunc(log, func(v vault.Revision) bool { return !isWritten(v) || !v.Changes() || v.Locked }) // A key's arrival is an event.
		for _, v := range written {
			if !goesOn(v, written) {
				found = append(found, vault.Entry{Resource: doc.Resource, Version: v.Version})
			}
		}
	}
	return found, nil
}

// keepStrays keeps them for review in a scope.
func (r *round) keepStrays(in vault.Scope) error {
	if strays, err := r.strays(); len(strays) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, cutsWait)
	defer cancel()
	if r.Node.AwaitCuts(ctx, r.group.Space, r.group.ID) != nil {
		return errNotCurrent
	}
	strays, err := r.strays()
	for _, stray := range strays {
		err = errors.Join(err, r.saveBeside(stray.Resource, stray.Version, in))
	}
	return err
}
