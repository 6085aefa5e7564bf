package protocol

import (
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// A relay that does not know it skips it, and sends a second copy.
const tagUnforward = tagMadeWhen + 1

// Unforward is a reader's [Skip], as its host passes it on to its relay.
type Unforward struct {
	To  identity.DeviceID
	IDs []item.ID
}

func (*Unforward) tag() tag { return tagUnforward }

func (m *Unforward) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(flat.AppendKey(b, m.To), m.IDs), nil
}
