package search

import (
	"sync"
	"sync/atomic"

	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// address names a document.
type address struct {
	scope    vault.Scope
	resource item.ResourceID
}

// changes is the documents that may differ from what the collection has of them. Noting one is all that a live edit pays for search.
type changes struct {
	// wanted is set once there is an index.
	wanted atomic.Bool

	mu    sync.Mutex
	noted map[address]struct{}
	// erased are the scopes that have had an erasure.
	erased map[vault.Scope]struct{}
	// wake is for the goroutine that keeps the files.
	wake await.Bell
}

// begin reports whether it is the first call.
func (c *changes) begin() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted.Load() {
		return false
	}
	c.wake, c.erased = await.NewBell(), map[vault.Scope]struct{}{}
	c.wanted.Store(true)
	return true
}

func (c *changes) ring() {
	if c.wanted.Load() {
		c.wake.Ring()
	}
}

func (c *changes) noteErased(in vault.Scope) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted.Load() {
		c.erased[in] = struct{}{}
		c.wake.Ring()
	}
}

func (c *changes) takeErased() (erased map[vault.Scope]struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	erased, c.erased = c.erased, map[vault.Scope]struct{}{}
	return erased
}

func (c *changes) note(in vault.Scope, resource item.ResourceID) {
	if !c.wanted.Load() || resource == (item.ResourceID{}) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.noted == nil {
		c.noted = map[address]struct{}{}
	}
	c.noted[address{in, resource}] = struct{}{}
}

func (c *changes) take() (noted map[address]struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	noted, c.noted = c.noted, nil
	return noted
}

// HandleNode takes an event of a library's node, after its vault has. It does not wait.
func (s *Service) HandleNode(e replicate.Event) {
	in := vault.Scope{Space: e.Space, ID: e.Scope}
	switch e.Kind {
	case replicate.ItemAdded:
		s.changes.note(vault.Scope{Space: e.Item.Space, ID: e.Item.Scope}, e.Item.Resource)
	case replicate.ItemsErased:
		s.changes.note(in, e.Resource)
		s.changes.noteErased(in)
	case replicate.RecordsAdded, replicate.ScopeLost, replicate.ScopeErased:
		s.Forget()
	default:
	}
}

// HandleVault takes an event of a library's vault. It does not wait.
func (s *Service) HandleVault(e vault.Event) {
	if e.Kind == vault.Readable || e.Kind == vault.Changed {
		s.changes.note(e.Scope, e.Resource)
	}
}

// Forget drops the words of whatever may no longer be read, without waiting for the next search.
func (s *Service) Forget() { s.changes.ring() }
