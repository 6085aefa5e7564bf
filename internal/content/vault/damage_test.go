package vault

import (
	"bytes"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// rot restarts a member with a bad bit in the blobs of an item.
func (m *member) rot(id item.ID) {
	_, blobs, err := m.node.Reader.Load(m.room.root.Space, id)
	m.room.check(err)
	m.stop()
	for name, data := range m.disk().Files() {
		if at := bytes.Index(data, blobs); at >= 0 {
			m.disk().Rot(name, at)
		}
	}
	m.start()
}

func TestADownloadWaitsForTheRepairOfItsDamage(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		reader, recording := r.hire(authority.Read), string(noise(1, 3<<20))
		r.owner.put(r.root, "recording", recording)
		r.settle()
		reader.rot(reader.node.Reader.Items(r.root.Space, r.root.ID, item.Part)[1])
		r.settle()
		reader.expect(r.root, "recording", recording)
	})
}
