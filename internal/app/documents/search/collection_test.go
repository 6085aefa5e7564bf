package search

import (
	"bufio"
	"math/rand/v2"
	"strings"
	"testing"

	"harborline/internal/content/filetext"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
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

// Files have random names, so a start meets them in any order.
func TestAStartTakesTheLastReadingOfADocument(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 60 {
		sh, parts := newShelf(vault.Scope{}, Library{}), 1+round%3
		for reading := range int32(3) {
			for part := 1; part <= parts; part++ {
				d := newDraft(sh.scope)
				d.begin(document{Resource: item.ResourceID{1}, Reading: reading, GoesOn: part < parts})
				d.addText("the source", &extract{Message: &schema.MailMessage{Number: part}})
				sh.batches = append(sh.batches, d.finish())
			}
		}
		random.Shuffle(len(sh.batches), func(i, j int) { sh.batches[i], sh.batches[j] = sh.batches[j], sh.batches[i] })
		sh.admitStored(func(*document) bool { return true })
		for _, b := range sh.batches {
			if reading := b.Rows[0].Reading; (b.live == 1) != (reading == 2) {
				t.Fatalf("in %d parts, a batch of reading %d has %d live rows", parts, reading, b.live)
			}
		}
	}
}

func TestAFilterNeedsNoAccents(t *testing.T) {
	for value, want := range map[string]bool{"tromso kai": true, "TROMSØ KAI/cafe": true, "tromsokai": false, "tromso": false} {
		if holds, err := parseFilter("folder", value); err != nil || holds(&document{Path: "Tromsø kai/Café/bid.txt"}, stamp{}) != want {
			t.Errorf("folder:%s should give %v: %v", value, want, err)
		}
	}
}

func TestAMailboxOfOneMessageIsLeftToShareAProcess(t *testing.T) {
	const message = "From a@example.org Mon Jan  1 10:00:00 2001\nMessage-ID: <1@example.org>\n\nThe dredger.\n\n"
	for file, want := range map[string]string{message: message, message + message: ""} {
		r, in := reader{Service: new(Service), drafts: map[*shelf]*draft{}}, task{shelf: newShelf(vault.Scope{}, Library{})}
		if lone := r.parseUnlessLone(t.Context(), in, bufio.NewReader(strings.NewReader(file))); string(lone) != want || (len(r.drafts) == 0) != (want != "") {
			t.Errorf("of %q it leaves %q, and has begun %d batches", file, lone, len(r.drafts))
		}
	}
}
