package vault

import (
	"bytes"
	"errors"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// rot restarts a member with a bad bit in the blobs of an item.
func (m *member) rot(id item.ID) {
	_, blobs, err := m.node.Reader.Load(m.room.root.Space, id)
	m.room.check(err)
	m.rotBytes(blobs)
}

func (m *member) rotBytes(stored []byte) {
	m.stop()
	for name, data := range m.disk().Files() {
		if at := bytes.Index(data, stored); at >= 0 {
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

func TestNoEarlierTextStandsInForADamagedLatestVersion(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		editor := r.hire(authority.Write)
		named := r.owner.put(r.root, "tip", "the clerk")
		redacted := r.owner.put(r.root, "tip", "a source")
		r.settle()
		editor.setOffline(true)
		editor.rotBytes(ok(editor.node.Reader.Item(r.root.Space, redacted.Version)).Sealed)

		v, failures := editor.Vault, map[string]error{}
		_, failures["Open"] = v.Open(r.root, named.Resource, item.ID{})
		_, failures["Stat"] = v.Stat(r.root, named.Resource, item.ID{})
		_, failures["Lookup"] = v.Lookup(r.root, "tip")
		_, failures["Rename"] = v.Rename(t.Context(), r.root, named.Resource, "lead")
		for call, err := range failures {
			if !errors.Is(err, replicate.ErrDamaged) {
				t.Errorf("%s: %v", call, err)
			}
		}
		ok(v.Open(r.root, named.Resource, named.Version))
		editor.setOffline(false)
		r.settle()
		editor.expect(r.root, "tip", "a source")
	})
}
