package vault

import (
	"sync"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// proofs remembers the public versions whose signatures have been checked. An item's ID is the hash of all that
// the check looks at. An admin's device reads every public history at each change, and would check them all again.
type proofs struct {
	mu   sync.Mutex
	good map[item.ID]bool
}

// open opens a public version.
func (ps *proofs) open(it *item.Item) (*version, error) {
	if ps.has(it.ID) {
		manifest, serial, name, err := document.ReopenPublic(it)
		return &version{manifest, it, serial, name}, err
	}
	p, name, err := document.OpenPublic(it)
	if err == nil {
		ps.add(it.ID)
	}
	return &version{p.Manifest, it, p.Serial, name}, err
}

func (ps *proofs) has(id item.ID) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.good[id]
}

func (ps *proofs) add(id item.ID) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.good == nil || len(ps.good) >= maxProofs {
		ps.good = map[item.ID]bool{}
	}
	ps.good[id] = true
}
