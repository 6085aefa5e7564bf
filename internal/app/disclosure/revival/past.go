package revival

import (
	"slices"
	"strings"

	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Past is what has become of a scope's names. Files that nothing ties to a document are judged by it.
type Past struct {
	// Had has the documents that have ever had each path.
	Had map[string][]item.ResourceID
	// Erased is set if anything in the scope has been erased.
	Erased bool
	// MovedAway is set if some document has, or has ended in a way that this device may not read.
	MovedAway bool
	// movedInto has the top folders into which a document has been moved from another scope.
	movedInto map[string]bool
}

// Past reads it. Paths are given as fold returns them.
func (s Scope) Past(fold func(path string) string) *Past {
	type story struct {
		paths           []string
		movedHere, away bool
	}
	docs := s.Node.Reader.Documents(s.In.Space, s.In.ID)
	stories := make([]story, len(docs))
	await.Range(len(docs), workers, func(i int) {
		now, err := s.Vault.Stat(s.In, docs[i].Resource, item.ID{})
		log := []vault.Revision{{Path: now.Path, Action: now.Action}}
		if err != nil || len(now.Parents) > 0 {
			log, _ = s.Vault.Log(s.In, docs[i].Resource) // What cannot be read counts as moved away.
		}
		one := story{away: err != nil && len(docs[i].Heads) > 0 || now.Action == document.MovedAway}
		for _, r := range log {
			if path := fold(r.Path); !r.SetAside && !r.Locked && !slices.Contains(one.paths, path) {
				one.paths = append(one.paths, path)
			}
			one.movedHere = one.movedHere || r.Action == document.MovedHere
		}
		stories[i] = one
	})
	p := &Past{Had: map[string][]item.ResourceID{}, Erased: len(s.Node.Eraser.ErasedIn(s.In.Space, s.In.ID)) > 0, movedInto: map[string]bool{}}
	for i, one := range stories {
		p.MovedAway = p.MovedAway || one.away
		for _, path := range one.paths {
			if p.Had[path] = append(p.Had[path], docs[i].Resource); one.movedHere {
				p.movedInto[topFolder(path)] = true
			}
		}
	}
	return p
}

// topFolder is empty for a path that is in no folder.
func topFolder(path string) string { return path[:strings.IndexByte(path, '/')+1] }

// AskUnknown applies rule 3 to a file that would be a new document. A folder that moves leaves its deleted and erased documents behind.
func (p *Past) AskUnknown(path string, size int64) *Question {
	switch {
	case size == 0:
	case p.Erased:
		return &Question{Reason: MayBeErased}
	case p.movedInto[topFolder(path)]:
		return &Question{Reason: MayBeMoved}
	}
	return nil
}
