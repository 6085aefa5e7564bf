package vault

import (
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// NotedWith reports whether the author of a note in a scope had a level there when they wrote it.
func (v *Vault) NotedWith(in Scope, note Note, level authority.Level) bool {
	return v.hadLevel(in, note.Author, level, note.Heads)
}

// WrittenWith reports whether the author of a version in a scope had a level there when they wrote it.
func (v *Vault) WrittenWith(in Scope, version item.ID, level authority.Level) (bool, error) {
	s, err := v.scope(in)
	if err != nil {
		return false, err
	}
	it, err := s.item(item.Version, version)
	return err == nil && v.hadLevel(in, it.Author, level, it.Heads), err
}

func (v *Vault) hadLevel(in Scope, author identity.DeviceID, level authority.Level, heads []authority.RecordID) (had bool) {
	_ = v.node.Graph(in.Space, func(g *authority.Graph) { had = g.HadLevel(author, in.ID, level, heads) }) // an unknown space gives no rights
	return had
}
