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
	var c collection
	sh := c.shelfOf(vault.Scope{}, Library{Vault: new(vault.Vault)})
	read := func(resource item.ResourceID) *batch {
		d := newDraft(sh.scope)
		d.begin(*sh.list(vault.Entry{Resource: resource}).doc())
		d.addText("the source", extractOf(filetext.Text{Words: "the source"}))
		return d.finish()
	}
	if sh.take(read(item.ResourceID{1})); len(sh.batches) != 1 || sh.batches[0].index == nil {
		t.Fatal("nothing was taken in")
	}
	late := read(item.ResourceID{2})
	c.refresh(nil, nil, nil)
	if sh.take(late); len(sh.batches)+len(sh.places)+len(c.shelves) != 0 {
		t.Errorf("it keeps %d batches", len(sh.batches))
	}
}
