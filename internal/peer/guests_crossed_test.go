package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// branch has the editor's device write some texts in a row on an earlier version of the story, as an editor that has yet to see the later ones does.
func (s sharedStory) branch(t *testing.T, from string, texts ...string) {
	t.Helper()
	at, v := located(t, s.editor, storyDoc), s.editor.Running.Guests.Vault
	parent := must(item.ParseID(from))(t)
	for _, text := range texts {
		parent = must(v.Put(t.Context(), at.Scope, vault.Write{Resource: at.Resource, Parents: []item.ID{parent}}, strings.NewReader(text)))(t).Version
	}
}

func (s sharedStory) tend(t *testing.T) {
	t.Helper()
	testnet.Eventually(t, "a round", func() error { return s.editor.Running.Guests.Tend(t.Context(), located(t, s.editor, storyDoc)) })
}

func TestAColleaguesConcurrentSaveTakesNoWordsFromAGuest(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	s.reporter.Stop()
	shared := must(s.editor.Stat(t.Context(), testnet.Doc(storyDoc)))(t).Version
	s.gus.Write(s.copy, sharedText+"\nFour.\n", client.Saved)
	s.editor.AwaitText(storyDoc, sharedText+"\nFour.\n")
	s.branch(t, shared, "Zero\n\n"+sharedText, "Zero.\n\n"+sharedText)
	s.tend(t)
	s.gus.AwaitText(s.copy, "Zero.\n\n"+sharedText+"\nFour.\n")
	stored, texts := s.stored(t), s.storedTexts(t)
	if len(texts) < len(stored) {
		t.Errorf("only %d of the guest's %d versions open", len(texts), len(stored))
	}
	for _, text := range texts {
		if text != sharedText && !strings.Contains(text, "Four") {
			t.Errorf("the guest was given %q", text)
		}
	}
}

func TestAnOldDraftThatIsEditedAfterTheShareIsHeld(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Read)
	s.reporter.Stop()
	log := must(s.editor.Log(t.Context(), testnet.Doc(storyDoc)))(t)
	tip := log[1].Version
	commit := func(text string) { // A whole file on an old draft would not become current.
		tip = must(s.editor.Commit(t.Context(), testnet.Doc(storyDoc), []client.Piece{client.NewChunk([]byte(text))}, client.WriteOptions{Base: tip, Fork: true}))(t).Version
	}
	commit("Ivo knows.\n")
	commit("Ivo knows today.\n")
	s.tend(t)
	s.awaitHeld(t)
	s.editor.Write(storyDoc, "Ivo knows today.\n\nMore follows.\n", client.Saved)
	s.tend(t)
	s.awaitHeld(t)
	s.wantNeverSent(t, "Ivo")
}

func TestAnEditOfAnOldDraftDoesNotBringItsCutNameToTheGuest(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Read)
	s.reporter.Stop()
	log := must(s.editor.Log(t.Context(), testnet.Doc(storyDoc)))(t)
	s.branch(t, log[1].Version, "Ines told us so.\n", "Ines told us so today.\n")
	s.awaitConflictCopy(t, "Ines told us so today.\n")
	s.editor.Write(storyDoc, sharedText+lastWords, client.Saved)
	s.gus.AwaitText(s.copy, sharedText+lastWords)
	s.wantNeverSent(t, "Ines")
}

func TestAGuestsEditThatCrossesADeletionWaitsForReview(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	s.editor.Stop()
	s.gus.Write(s.copy, sharedText+"\nFour.\n", client.Saved)
	s.reporter.Write(storyDoc, "Two.\n\nThree.\n", client.Saved)
	must(s.reporter.Remove(t.Context(), testnet.Doc(storyDoc), client.WriteOptions{}))(t)
	s.editor.Start()
	edit := (&colleagues{T: t}).awaitReview(s.reporter, 1)[0]
	must(s.reporter.Accept(t.Context(), client.Doc{Scope: edit.Scope, Resource: edit.Resource}, edit.Version, agreed))(t)
	s.reporter.AwaitText(storyDoc, "Two.\n\nThree.\n\nFour.\n")
	s.awaitEnd(t)
	until(t, "the copy to go", func() bool { return len(must(s.editor.List(t.Context(), s.group, client.ListOptions{}))(t)) == 0 })
}

func TestAnAdminWithoutHistoryErasesAVersionFromTheGuestsCopyToo(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Read)
	cy, hal := testnet.Device(t, "cy", s.hosts...), testnet.Device(t, "hal", s.hosts...)
	must(cy.Join(ctx, must(s.editor.Grant(ctx, client.GrantRequest{Who: cy.Self.Card, Scope: "paper", Level: client.Admin, NoHistory: true}))(t).Link))(t)
	cy.AwaitText(storyDoc, sharedText)
	s.editor.Stop()
	shared := must(cy.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: hal.Self.Card, Level: client.Read}))(t)
	must(hal.Join(ctx, shared.Link))(t)
	his := sharedStory{gus: hal, copy: shared.Group + ":story.md"}
	slip := cy.Write(storyDoc, "Ines again.\n", client.Saved)
	hal.AwaitText(his.copy, "Ines again.\n")
	cy.Write(storyDoc, "Somebody.\n", client.Saved)
	hal.AwaitText(his.copy, "Somebody.\n")
	must(cy.Erase(ctx, eraseOf(storyDoc, slip.Version)))(t)
	until(t, "the version to leave the copy", func() bool { return len(his.stored(t)) == 2 })
	his.wantNeverSent(t, "Ines")
}

func TestAnEndThatDoesNotCountEndsNoShare(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Read)
	s.editor.Write("paper:later.md", "It follows the share.", client.Replicated)
	s.reporter.AwaitText("paper:later.md", "It follows the share.")
	s.reporter.Stop()
	must(s.editor.Revoke(ctx, client.RevokeRequest{Who: s.reporter.Self.Person, Scope: "paper"}))(t)
	others := []*testnet.Peer{s.hosts[0], s.editor, s.gus}
	for _, p := range others {
		p.Stop()
	}
	at := located(t, s.reporter.Start(), storyDoc)
	must(s.reporter.Remove(ctx, testnet.Doc(storyDoc), local))(t)
	_ = s.reporter.Running.Guests.Tend(ctx, at) // it must give up
	if shares := must(s.reporter.Shares(ctx, client.Doc{Scope: "paper"}))(t); len(shares) != 1 {
		t.Errorf("with no word from the hosts, the shares are %+v", shares)
	}
	for _, p := range others {
		p.Start()
	}
	until(t, "the writer to learn of the removal", func() bool { return len(must(s.reporter.Blobs(ctx))(t)) == 0 })
	s.editor.Write(storyDoc, "Still for Gus.\n", client.Saved)
	s.gus.AwaitText(s.copy, "Still for Gus.\n")
}

func TestAnErasedVersionLeavesTheGuestsConflictCopyToo(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	const his, theirs = "One, says Ines.\n\nTwo.\n\nThree.\n", "One, and Ines agrees.\n\nTwo.\n\nThree.\n"
	s.guestWritesApart(his)
	s.editor.Write(storyDoc, theirs, client.Saved)
	s.editor.AwaitText(s.copy, theirs)
	s.editor.Write("paper:later.md", "It follows the copy.", client.Replicated)
	s.editor.Stop()
	listed := func() []client.Document { return must(s.gus.List(ctx, s.group, client.ListOptions{Deleted: true}))(t) }
	at, guest := located(t, s.gus.Start(), s.copy), s.gus.Running.Documents.Settler()
	until(t, "the guest's conflict copy", func() bool {
		heads := guest.Heads(at.Scope, at.Resource)
		return (len(heads) < 2 || guest.Join(ctx, at.Scope, at.Resource, heads) == nil) && len(listed()) == 2
	})
	s.editor.Start()
	s.awaitConflictCopy(t, his)
	until(t, "the guest's versions", func() bool {
		ours, _ := s.editor.Log(ctx, testnet.Doc(s.copy))
		return len(ours) >= len(s.stored(t))
	})
	s.tend(t)
	s.editor.Write(storyDoc, "Nobody says.\n", client.Saved)
	s.gus.AwaitText(s.copy, "Nobody says.\n")
	for _, v := range must(s.editor.Log(ctx, testnet.Doc(storyDoc)))(t) {
		if strings.Contains(string(must(s.editor.ReadAll(ctx, testnet.Doc(storyDoc), v.Version))(t)), "Ines") {
			must(s.editor.Erase(ctx, eraseOf(storyDoc, v.Version)))(t)
		}
	}
	until(t, "the conflict copy to go", func() bool { return len(listed()) == 1 })
}

func TestAnEditThatCrossedAMoveIsNotShownToAGuestThere(t *testing.T) {
	t.Parallel()
	ctx, s, there := t.Context(), shareStory(t, client.Read), testnet.Doc("paper/done:plan.md")
	must(s.editor.CreateGroup(ctx, "paper/done"))(t)
	s.editor.Share(s.reporter, "paper/done", client.Write)
	s.reporter.Stop()
	old := located(t, s.editor, "paper:secret-plan.md")
	must(s.editor.Move(ctx, testnet.Doc("paper:secret-plan.md"), there, client.WriteOptions{}))(t)
	must(s.editor.ShareDocument(ctx, client.ShareRequest{Doc: there, Who: "gus", Level: client.Read}))(t)
	s.editor.Write("paper/done:later.md", "It follows the share.", client.Replicated)
	others := []*testnet.Peer{s.hosts[0], s.editor, s.gus}
	for _, p := range others {
		p.Stop()
	}
	s.reporter.Start().Write("paper:secret-plan.md", "Ines knows.", client.Local)
	for _, p := range others {
		p.Start()
	}
	shares := s.editor.Running.Guests
	until(t, "the edit", func() bool {
		moved, _ := shares.Vault.Stat(old.Scope, old.Resource, item.ID{})
		text, _ := s.editor.ReadAll(ctx, there, "")
		return len(moved.LeftBehind) > 0 || strings.Contains(string(text), "Ines")
	})
	settler := resolve.Settler{Vault: shares.Vault, Node: shares.Node, Device: shares.Device.ID()}
	must(0, settler.Follow(ctx, old.Scope, old.Resource, func(vault.Entry) bool { return true }))(t)
	if text := must(s.editor.ReadAll(ctx, there, ""))(t); strings.Contains(string(text), "Ines") {
		t.Errorf("the shared document has become %q", text)
	}
}

func TestADeletionIsDoneOnlyOnceItsShareHasEnded(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Read)
	s.editor.Write("paper:later.md", "It follows the share.", client.Replicated)
	s.editor.Stop()
	s.reporter.AwaitText("paper:later.md", "It follows the share.")
	must(s.reporter.Remove(t.Context(), testnet.Doc(storyDoc), client.WriteOptions{}))(t)
	s.reporter.Stop()
	until(t, "the guest to lose the copy", func() bool { return len(must(s.gus.Blobs(t.Context()))(t)) == 0 })
}
