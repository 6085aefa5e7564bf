package peer

import (
	"context"
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
)

// HasSpokenUp reports whether this device holds a device's member note in a scope.
func (p *Peer) HasSpokenUp(scope, device string) bool {
	in, _ := p.Names.Scope(scope)
	notes, _ := catalog.ReadNotes[note.Member](p.vault, in)
	return slices.ContainsFunc(notes, func(n catalog.Authored[note.Member]) bool { return n.Author.String() == device })
}

// NamePaths returns what this device's keys open of a scope's name notes.
func (p *Peer) NamePaths(scope string) (paths [][]string) {
	in, _ := p.Names.Scope(scope)
	notes, _ := catalog.ReadNotes[note.Name](p.vault, in)
	for _, n := range notes {
		paths = append(paths, n.Note.Path)
	}
	return paths
}

// ReviewHosts makes one review of the spaces' hosts now.
func (p *Peer) ReviewHosts(ctx context.Context) { p.Hosting.Review(ctx) }

// CountRecords returns how many records of a space are in force here, on the disk or not.
func (p *Peer) CountRecords(space string) int {
	id, _ := p.Names.Space(space)
	count, _ := catalog.InGraph(p.node, id, func(g *authority.Graph) (int, error) { return g.Len(), nil })
	return count
}
