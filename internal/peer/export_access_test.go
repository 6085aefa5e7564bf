package peer

import (
	"context"
	"slices"

	"harborline/internal/note"
)

// HasSpokenUp reports whether this device holds a device's member note in a scope.
func (p *Peer) HasSpokenUp(scope, device string) bool {
	in, _ := p.resolveScope(scope)
	notes, _ := readNotes[note.Member](p, in)
	return slices.ContainsFunc(notes, func(n authored[note.Member]) bool { return n.author.String() == device })
}

// NamePaths returns what this device's keys open of a scope's name notes.
func (p *Peer) NamePaths(scope string) (paths [][]string) {
	in, _ := p.resolveScope(scope)
	notes, _ := readNotes[note.Name](p, in)
	for _, n := range notes {
		paths = append(paths, n.note.Path)
	}
	return paths
}

// ReviewHosts makes one review of the spaces' hosts now.
func (p *Peer) ReviewHosts(ctx context.Context) { newPlacement(p).review(ctx) }
