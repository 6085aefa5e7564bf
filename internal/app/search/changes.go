package search

import (
	"context"
	"sync"
	"sync/atomic"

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
	// wanted is set by the first search, and forgetting while a call of [Service.Forget] waits its turn.
	wanted, forgetting atomic.Bool

	mu    sync.Mutex
	noted map[address]struct{}
}

func (c *changes) begin() { c.wanted.Store(true) }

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
		s.Forget()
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

// Forget drops the words of whatever has been erased or may no longer be read, without waiting for the next search.
func (s *Service) Forget() {
	if !s.changes.wanted.Load() || s.changes.forgetting.Swap(true) {
		return
	}
	s.Life.Go(func(context.Context) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.changes.forgetting.Store(false)
		s.collection.refresh(s.readable(), s.changes.take())
	})
}
