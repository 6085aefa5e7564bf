package replicate

import (
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// A salvage copies blobs that most peers have, and many writers can make the same one at once.
// So it goes without them, and the receiver copies its own. One that lacks any asks for the whole.

// leaveOutCopies takes the blobs off a salvage that the other end has not asked for by its ID.
func (o *outgoing) leaveOutCopies() {
	e, unasked := o.entry, o.pushed || o.flags&protocol.Repair != 0 && !o.backfill && !o.ahead()
	if unasked && e != nil && e.Kind == item.Salvage && !e.Erased && e.BlobSize() > uplink.SmallWrite {
		o.flags, o.message, o.held = o.flags|protocol.Bare, nil, 0
	}
}

func lacksCopies(m *protocol.Item) bool {
	return m.Item.Kind == item.Salvage && m.Flags&(protocol.Bare|protocol.Ahead) == protocol.Bare
}

// fillIn gives such a salvage its blobs from the store, and reports whether all were there.
func (rd *Reader) fillIn(m *protocol.Item) bool {
	it := m.Item
	payload := make([]byte, 0, it.PayloadSize())
	for _, origin := range it.Origins() {
		blob, err := rd.HeldBlob(it.Space, it.Resource, origin.Item, int(origin.Index))
		if err != nil || len(payload)+len(blob) > cap(payload) {
			return false
		}
		payload = append(payload, blob...)
	}
	if it.CheckPayload(payload) != nil {
		return false
	}
	m.Flags, m.Payload = m.Flags&^protocol.Bare, payload
	return true
}

// askForCopies follows a salvage that could not be filled in.
func (in *intake) askForCopies(m *protocol.Item) error {
	c := in.channel
	if !in.screen(m) {
		return nil
	}
	c.want([]item.ID{m.Item.ID})
	if m.Flags&protocol.Repair != 0 { // The end of the comparison will not prove that it has come.
		c.delivery().doubt(c.space.ByScope[m.Item.Scope])
	}
	return nil
}
