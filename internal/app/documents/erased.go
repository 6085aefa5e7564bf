package documents

import (
	"cmp"
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Once a whole document has been erased, nothing is left of its name or its text by which to know a download of it.
// So if a colleague has erased one that the user kept, the next file of that type which is new to the scope is asked about, until the user says yes.

// findErased finds those for the write of a file.
func (u *upload) findErased(in vault.Scope, w vault.Write) error {
	if u.piped || !u.Handouts.AnyKept() || !u.Node.Eraser.Any(in.Space, in.ID) {
		return nil
	}
	over, err := u.Finder.Current(in, w)
	if !vault.Unknown(err) {
		u.path = cmp.Or(w.Path, over.Path)
		u.erased, err = u.erasedDownloads(in, u.path, over)
	}
	return err
}

// noteAnswered follows a write that has passed.
func (u *upload) noteAnswered() {
	for _, doc := range u.erased {
		u.Life.LogFailure("noting an answer", u.Handouts.NoteAnswered(doc, u.path)) // The next put is then asked about.
	}
}

// erasedDownloads returns such documents that a put may bring back. over is the version that it would replace, if there is one.
func (s *Service) erasedDownloads(in vault.Scope, path string, over vault.Entry) (docs []vault.Doc, _ error) {
	for resource := range s.Node.Eraser.ErasedIn(in.Space, in.ID) {
		if unanswered, err := s.Handouts.KeptOfType(resource, path); err != nil {
			return nil, err
		} else if unanswered && s.Node.Eraser.WasErased(in.Space, in.ID, resource) {
			docs = append(docs, vault.Doc{Scope: in, Resource: resource})
		}
	}
	if len(docs) == 0 {
		return nil, nil
	} else if known, err := s.isUsersOwn(in, over); known || err != nil {
		return nil, err
	}
	own := s.Node.Eraser.Erasures(in.Space)
	return slices.DeleteFunc(docs, func(doc vault.Doc) bool {
		return slices.ContainsFunc(own, func(erasure replicate.Progress) bool { return erasure.Resource == doc.Resource })
	}), nil
}

// isUsersOwn reports whether the user has kept or written a version of a document, and so has a file of its own for that.
func (s *Service) isUsersOwn(in vault.Scope, version vault.Entry) (bool, error) {
	if version.Resource == (item.ResourceID{}) {
		return false, nil
	}
	kept, err := s.Handouts.Kept(version.Resource)
	return len(kept) > 0 || slices.ContainsFunc(s.Node.Reader.History(in.Space, version.Resource), func(r replicate.Revision) bool { return r.Author == s.Device.ID() }), err
}
