package documents

import (
	"slices"
	"strings"
	"sync"

	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A folder that moves to another scope leaves its deleted and erased documents behind, and all that is known of them.
// That stays there, out of reach of the folder's new readers. An import looks it up, if its device can.

// formerScope is a scope from which an import's folder may have moved.
type formerScope struct {
	importJudge
	// documents are those that this device imported there, by content.
	documents map[fingerprint][]item.ResourceID
	// folders returns the top folders of the import's scope that have documents from there.
	folders func() map[string]bool
}

// formerScopes returns the other scopes in which this device has imported a file, or someone has erased one.
func (j importJudge) formerScopes(file *importsFile) (found []formerScope) {
	for _, space := range j.Node.Spaces() {
		var scopes []authority.ScopeID
		_ = j.Node.Graph(space, func(g *authority.Graph) { scopes = slices.Clone(g.Scopes()) }) // an unknown space has none
		for _, id := range scopes {
			in := vault.Scope{Space: space, ID: id}
			if in == j.in || file.Get()[id] == nil && !j.Node.Eraser.Any(space, id) {
				continue
			}
			there, _ := j.judgeIn(in, file) // A scope that cannot be read here stops no import into another.
			former := formerScope{there, map[fingerprint][]item.ResourceID{}, sync.OnceValue(func() map[string]bool { return j.foldersFrom(in) })}
			for doc := range there.earlier.documents() {
				for _, content := range doc.Contents {
					former.documents[content] = append(former.documents[content], doc.Resource)
				}
			}
			found = append(found, former)
		}
	}
	return found
}

func (j importJudge) foldersFrom(from vault.Scope) map[string]bool {
	folders := map[string]bool{}
	gone, _ := j.Vault.ListDeleted(from) // as in formerScopes
	for _, doc := range gone {
		if doc.Action != document.MovedAway {
			continue
		} else if now, moved := j.Vault.Successor(doc); moved && now.Scope == j.in {
			folders[topFolder(now.Path)] = true
		}
	}
	return folders
}

// topFolder is empty for a path that is in no folder.
func topFolder(path string) string { return path[:strings.IndexByte(path, '/')+1] }

// whyEndedBeforeMove is rule 7. It returns the reason to leave a file out, or "".
func (j importJudge) whyEndedBeforeMove(file candidate) string {
	if file.size == 0 {
		return ""
	}
	for _, there := range j.former() {
		content := fingerprint(file.hash)
		erased := there.erasedContents[content] || there.erasedFiles[note.StampOf(file.size, file.dated)]
		deleted := slices.ContainsFunc(there.documents[content], func(resource item.ResourceID) bool {
			if t := j.Vault.Trail(vault.Doc{Scope: there.in, Resource: resource}); t.Fate != vault.FateDeleted || len(t.Docs) > 1 {
				return false
			}
			back, err := there.bringsBack(file, resource, false)
			return back || err != nil
		})
		switch {
		case !erased && !deleted || !there.folders()[topFolder(file.path)]:
		case erased:
			return revivesErased
		default:
			return revivesGone
		}
	}
	return ""
}
