package publishing

import (
	"slices"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// unwithdrawn is a public document's history as it was last found to have no withdrawal. It is never modified.
type unwithdrawn struct {
	heads, versions []item.ID
	setAside        int
}

// mayHaveWithdrawal is false only if every version of a public document has opened, and none is one. It opens each once, and not at every change of the space.
func (s *Service) mayHaveWithdrawal(public publication.Doc, doc replicate.Document) bool {
	stored, _ := s.unwithdrawn.Load(doc.Resource)
	was, _ := stored.(unwithdrawn)
	if len(was.versions) == doc.Versions && was.setAside == doc.SetAside && slices.Equal(was.heads, doc.Heads) {
		return false
	}
	now := unwithdrawn{heads: doc.Heads, setAside: doc.SetAside}
	for i, r := range s.Node.Reader.History(public.Scope.Space, doc.Resource) {
		if i >= len(was.versions) || was.versions[i] != r.ID {
			if version, err := s.Vault.Stat(public.Scope, doc.Resource, r.ID); err != nil || version.Deleted {
				return true
			}
		}
		now.versions = append(now.versions, r.ID)
	}
	if len(now.versions) < doc.Versions { // Its history could not be read.
		return true
	}
	s.unwithdrawn.Store(doc.Resource, now)
	return false
}
