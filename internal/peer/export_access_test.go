package peer

import (
	"context"
	"slices"

	"harborline/internal/app/note"
	"harborline/internal/authority"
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

// CountRecords returns how many records of a space are in force here, on the disk or not.
func (p *Peer) CountRecords(space string) int {
	id, _ := p.resolveSpace(space)
	count, _ := inGraph(p, id, func(g *authority.Graph) (int, error) { return g.Len(), nil })
	return count
}
