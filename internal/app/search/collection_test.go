package search

import (
	"testing"

	"harborline/internal/content/filetext"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

func TestAPeerThatNeverSearchesKeepsNothing(t *testing.T) {
	var s Service // With no lifetime, starting a task would panic.
	s.HandleVault(vault.Event{Kind: vault.Readable, Resource: item.ResourceID{1}})
	s.HandleNode(replicate.Event{Kind: replicate.ItemsErased, Resource: item.ResourceID{1}})
	if s.changes.noted != nil {
		t.Errorf("it noted %v", s.changes.noted)
	}
}

func TestALostScopeLeavesNoWordsNotEvenOfAFileThatWasBeingRead(t *testing.T) {
	sh := &shelf{library: Library{Vault: new(vault.Vault)}, documents: map[item.ResourceID]*document{}}
	c := collection{shelves: map[vault.Scope]*shelf{{}: sh}}
	c.add(sh, vault.Entry{Resource: item.ResourceID{1}})
	c.add(sh, vault.Entry{Resource: item.ResourceID{2}})
	words := newReading("the source", filetext.Text{})
	words.extract = []byte("the source")
	if c.take(c.toLoad.pop(), words); c.index.Size() == 0 {
		t.Fatal("nothing was taken in")
	}
	late := c.toLoad.pop()
	c.refresh(nil, nil)
	if c.take(late, words); c.index.Size() != 0 || c.extracts != 0 || len(c.shelves) != 0 {
		t.Errorf("it keeps %d and %d bytes", c.index.Size(), c.extracts)
	}
}
