package protocol

import (
	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// Coming names items that a comparison has found a host to lack, ahead of the items themselves.
type Coming struct {
	Scope authority.ScopeID
	IDs   []item.ID
}

// Skip asks for items not to be sent after all, since they have come, or are coming, another way.
type Skip struct {
	Scope authority.ScopeID
	IDs   []item.ID
}

func (*Coming) tag() tag { return tagComing }
func (*Skip) tag() tag   { return tagSkip }

func (m *Coming) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(flat.AppendKey(b, m.Scope), m.IDs), nil
}

func (m *Skip) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(flat.AppendKey(b, m.Scope), m.IDs), nil
}
