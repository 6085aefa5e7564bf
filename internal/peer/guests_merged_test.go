package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// writeOn has a peer write a version of a document on chosen ones.
func writeOn(t *testing.T, p *testnet.Peer, name string, w vault.Write, text string, parents ...item.ID) item.ID {
	t.Helper()
	at := located(t, p, name)
	w.Resource, w.Parents = at.Resource, parents
	return must(p.Running.Guests.Vault.Put(t.Context(), at.Scope, w, strings.NewReader(text)))(t).Version
}

func currentVersion(t *testing.T, p *testnet.Peer, name string) item.ID {
	t.Helper()
	return must(item.ParseID(must(p.Stat(t.Context(), testnet.Doc(name)))(t).Version))(t)
}

func TestAGuestsMergeKeepsACutThatMadeTheTextAnEarlierOneAgain(t *testing.T) {
	t.Parallel()
	const named, hers = "Ines told us.\n\n" + sharedText, "\nFour.\n"
	s := shareStory(t, client.Write)
	shared := currentVersion(t, s.gus, s.copy)
	s.reporter.Write(storyDoc, named, client.Saved)
	s.gus.AwaitText(s.copy, named)
	passed := currentVersion(t, s.gus, s.copy)
	s.editor.Stop()
	s.reporter.Write(storyDoc, sharedText, client.Saved)
	edit := writeOn(t, s.gus, s.copy, vault.Write{}, sharedText+hers, shared)
	writeOn(t, s.gus, s.copy, vault.Write{Action: document.Joined}, named+hers, edit, passed)
	s.gus.Write(s.copy, named+hers+"\nFive.\n", client.Saved)
	s.editor.Start()
	s.gus.AwaitText(s.copy, sharedText+hers+"\nFive.\n")
	wantText(t, s.editor, storyDoc, sharedText+hers+"\nFive.\n")
}

func TestAnErasureAmongTheEditsOfAHeldDraftDoesNotReleaseIt(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Read)
	s.reporter.Stop()
	must(s.editor.Erase(t.Context(), eraseOf(storyDoc, currentVersion(t, s.editor, storyDoc).String())))(t)
	s.awaitHeld(t)
	slip := s.editor.Write(storyDoc, "Ines told us on Mondy.\n", client.Saved)
	s.editor.Write(storyDoc, "Ines told us on Monday.\n", client.Saved)
	must(s.editor.Erase(t.Context(), eraseOf(storyDoc, slip.Version)))(t)
	s.editor.Write(storyDoc, "Ines told us on Friday.\n", client.Saved)
	s.tend(t)
	s.awaitHeld(t)
	s.wantNeverSent(t, "Ines")
}

func TestAMergeDoesNotReleaseADraftThatWasRestoredApart(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Read)
	s.reporter.Stop()
	log := must(s.editor.Log(t.Context(), testnet.Doc(storyDoc)))(t)
	shared, before := must(item.ParseID(log[0].Version))(t), must(item.ParseID(log[1].Version))(t)
	restored := writeOn(t, s.editor, storyDoc, vault.Write{Action: document.Restored}, "Ines told us.\n\nSo did Omar.\n", before)
	joined := writeOn(t, s.editor, storyDoc, vault.Write{Action: document.Joined}, sharedText+"\nSo did Omar.\n", restored, shared)
	writeOn(t, s.editor, storyDoc, vault.Write{}, sharedText+"\nSo did Omar.\n\nFour.\n", joined)
	s.tend(t)
	s.awaitHeld(t)
	s.wantNeverSent(t, "Omar")
}

func TestErasingARestoredDraftDoesNotReleaseItsEdits(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Read)
	s.reporter.Stop()
	log := must(s.editor.Log(t.Context(), testnet.Doc(storyDoc)))(t)
	restored := must(s.editor.Restore(t.Context(), testnet.Doc(storyDoc), log[1].Version, client.WriteOptions{}))(t)
	s.editor.Write(storyDoc, "Ines told us so.\n", client.Saved)
	s.tend(t)
	s.awaitHeld(t)
	must(s.editor.Erase(t.Context(), eraseOf(storyDoc, restored.Version)))(t)
	s.editor.Write(storyDoc, "Ines told us so today.\n", client.Saved)
	s.tend(t)
	s.awaitHeld(t)
	s.wantNeverSent(t, "Ines")
}

func TestAClashTakesNothingElseFromAGuest(t *testing.T) {
	t.Parallel()
	const hers = "Two.\n\nThree boats.\n"
	s := shareStory(t, client.Write)
	s.guestWritesApart(hers)
	s.editor.Write(storyDoc, "One.\n\nTwo.\n\nThree ships.\n", client.Saved)
	s.gus.Start()
	s.awaitConflictCopy(t, hers)
	s.gus.AwaitText(s.copy, "Two.\n\nThree ships.\n")
}

func TestAClashTakesNothingElseFromTypingThatWasThenRenamedOrMerged(t *testing.T) {
	t.Parallel()
	for _, action := range []document.Action{document.Renamed, document.Joined} {
		const his = "Two.\n\nThree boats.\n"
		p := testnet.Device(t, "Ana")
		newSpace(t, p, "paper")
		p.Write(storyDoc, sharedText, client.Local)
		base := currentVersion(t, p, storyDoc)
		typed := writeOn(t, p, storyDoc, vault.Write{Edits: []byte("typed")}, his, base)
		loser := writeOn(t, p, storyDoc, vault.Write{Action: action}, his, typed)
		winner := writeOn(t, p, storyDoc, vault.Write{}, "One.\n\nTwo.\n\nThree ships.\n", base)
		at := located(t, p, storyDoc)
		must(0, p.Running.Documents.Settler().Join(t.Context(), at.Scope, at.Resource, []item.ID{loser, winner}))(t)
		wantText(t, p, storyDoc, "Two.\n\nThree ships.\n")
	}
}

func TestTwoEditsThatFollowedAMoveAtOnceAreJoined(t *testing.T) {
	t.Parallel()
	p := testnet.Device(t, "Ana")
	newSpace(t, p, "paper")
	p.Write(storyDoc, sharedText, client.Local)
	moved := currentVersion(t, p, storyDoc)
	for _, text := range []string{"Two.\n\nThree.\n", sharedText + "\nFour.\n"} {
		writeOn(t, p, storyDoc, vault.Write{Action: document.Accepted}, text, moved)
	}
	p.AwaitText(storyDoc, "Two.\n\nThree.\n\nFour.\n")
}
