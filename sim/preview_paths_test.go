package sim

import (
	"errors"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// putsOver has the newcomer put at a path as soon as it may, and requires that to edit the document which is there.
func (a *oldRoom) putsOver(there *write) {
	a.w.t.Helper()
	a.w.within(10*time.Second, "it writes", func() bool {
		own, err := a.tryWrite(a.newcomer, a.root, there.entry.Path, 600)
		if errors.Is(err, replicate.ErrHistoryToCome) || errors.Is(err, vault.ErrNoKey) {
			return false
		}
		if a.w.must(err); own.entry.Resource != there.entry.Resource {
			a.w.t.Error("it made a second document at the path")
		}
		return true
	})
}

// Only the history tells what a rename and an edit that crossed come to, so the preview cannot show that document.
func TestAPutWaitsForAPreviewedDocumentThatCannotBeShown(t *testing.T) {
	w, a := newOldRoom(t, 1)
	renamed, err := a.rename(a.ada, a.latest["doc7"], "renamed")
	w.must(err)
	a.rewrite(a.ben, "doc7")
	w.run(time.Second)
	renamed.entry, err = a.owner.vault.Stat(renamed.entry.Scope, renamed.entry.Resource, item.ID{})
	w.must(err)
	a.admit()
	if _, err := a.current(renamed.entry.Path); err == nil {
		t.Fatal("it is shown, so the test shows nothing")
	}
	a.putsOver(renamed)
}

func TestAPutWaitsForTheRestOfAPreviewsList(t *testing.T) {
	w, a := newOldRoom(t, 1)
	a.hosts[0].uplink.rate = mbit(1)
	w.must(a.grant(a.owner, a.newcomer, a.root, authority.Write))
	w.within(2*time.Second, "the preview begins", func() bool { return a.newcomer.node.Freshness(a.id, a.root).HistoryToCome })
	if _, err := a.current("doc3"); err == nil {
		t.Fatal("it is shown, so the test shows nothing")
	}
	a.putsOver(a.latest["doc3"])
}
