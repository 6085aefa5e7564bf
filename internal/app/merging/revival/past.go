package revival

import (
	"maps"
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
	type fate struct {
		paths           []string
		movedHere, away bool
	}
	docs, shown := s.Node.Reader.Documents(s.In.Space, s.In.ID), s.Vault.Shown(s.In)
	fates := make([]fate, len(docs))
	await.Range(len(docs), workers, func(i int) {
		now, listed := shown[docs[i].Resource]
		var err error
		if !listed || !slices.Equal(docs[i].Heads, []item.ID{now.Version}) {
			var entry vault.Entry
			entry, err = s.Vault.Stat(s.In, docs[i].Resource, item.ID{})
			now = vault.Shown{Path: entry.Path, Action: entry.Action}
		}
		// What cannot be read counts as moved away.
		fates[i] = fate{[]string{now.Path}, now.Action == document.MovedHere, err != nil && len(docs[i].Heads) > 0 || now.Action == document.MovedAway}
		if err != nil || docs[i].Versions > 1 {
			told := s.storyOf(docs[i].Resource)
			fates[i].paths, fates[i].movedHere = slices.Collect(maps.Keys(told.paths)), told.movedHere
		}
		for j, path := range fates[i].paths {
			fates[i].paths[j] = fold(path)
		}
		slices.Sort(fates[i].paths)
	})
	p := &Past{Had: map[string][]item.ResourceID{}, Erased: len(s.Node.Eraser.ErasedIn(s.In.Space, s.In.ID)) > 0, movedInto: map[string]bool{}}
	for i, one := range fates {
		p.MovedAway = p.MovedAway || one.away
		for _, path := range slices.Compact(one.paths) {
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
