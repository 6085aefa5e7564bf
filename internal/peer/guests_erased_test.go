package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// awaitCopyErased waits until the editor has erased all that the guest's copy had.
func (s sharedStory) awaitCopyErased(t *testing.T) {
	t.Helper()
	group := must(s.editor.Running.Names.Scope(s.group))(t)
	until(t, "the copy to be erased", func() bool {
		return len(s.editor.Running.Guests.Node.Latest.Documents(group.Space, group.ID)) == 0
	})
}

func TestAWritersErasureLeavesTheTeamAGuestsEditThatNoAdminHadTakenIn(t *testing.T) {
	t.Parallel()
	const his = sharedText + "\nFour.\n"
	s := shareStory(t, client.Write)
	s.editor.Stop()
	s.gus.Write(s.copy, sharedText+"\nFou\n", client.Saved)
	s.gus.Write(s.copy, his, client.Saved)
	must(s.reporter.Erase(t.Context(), eraseOf(storyDoc, "")))(t)
	s.editor.Start()
	edit := (&colleagues{T: t}).awaitReview(s.reporter, 1)[0]
	s.awaitCopyErased(t)
	s.awaitEnd(t)
	if docs := must(s.editor.List(t.Context(), "paper", client.ListOptions{}))(t); len(docs) != 1 {
		t.Errorf("the team has %+v", docs)
	}
	must(s.reporter.Accept(t.Context(), client.Doc{Scope: edit.Scope, Resource: edit.Resource}, edit.Version, agreed))(t)
	s.editor.AwaitText("paper:story.md", his)
}

func TestAnErasureLeavesNoConflictCopyOfWhatItCovers(t *testing.T) {
	for name, erase := range map[string]func(*testing.T, sharedStory){
		"a writer's, with no edit": func(t *testing.T, s sharedStory) {
			must(s.reporter.Erase(t.Context(), eraseOf(storyDoc, "")))(t)
		},
		"a writer's, with a rename by the guest": func(t *testing.T, s sharedStory) {
			s.editor.Stop()
			must(s.gus.Move(t.Context(), testnet.Doc(s.copy), testnet.Doc(s.group+":port.md"), client.WriteOptions{}))(t)
			must(s.reporter.Erase(t.Context(), eraseOf(storyDoc, "")))(t)
			s.editor.Start()
		},
		"an admin's, with an edit that she had not seen": func(t *testing.T, s sharedStory) {
			s.editor.Stop()
			s.gus.Write(s.copy, sharedText+"\nFour.\n", client.Saved)
			s.gus.Stop()
			s.hosts[0].Stop()
			at := located(t, s.editor.Start(), storyDoc)
			must(s.editor.Running.Guests.Vault.EraseDocument(t.Context(), at.Scope, at.Resource))(t)
			s.hosts[0].Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shareStory(t, client.Write)
			erase(t, s)
			s.awaitCopyErased(t)
			if docs := must(s.editor.List(t.Context(), "paper", client.ListOptions{Deleted: true}))(t); len(docs) != 1 {
				t.Errorf("the team has %+v", docs)
			}
		})
	}
}

func TestAGuestLosesAnErasedTextThatARenameHadCrossed(t *testing.T) {
	t.Run("the story falls back to a draft", func(t *testing.T) { eraseAcrossARename(t, 1) })
	t.Run("it has no other text", func(t *testing.T) { eraseAcrossARename(t, 0) })
}

// eraseAcrossARename has the editor erase the latest text offline. The reporter has renamed it, and erased all but some of the oldest.
func eraseAcrossARename(t *testing.T, kept int) {
	t.Helper()
	t.Parallel()
	const named = sharedText + "\nInes is the source.\n"
	s, ctx := shareStory(t, client.Read), t.Context()
	at := located(t, s.editor, storyDoc)
	earlier := s.editor.Running.Guests.Node.Reader.History(at.Scope.Space, at.Resource)
	second := s.reporter.Write(storyDoc, named, client.Saved)
	s.gus.AwaitText(s.copy, named)
	his := must(s.gus.Stat(ctx, testnet.Doc(s.copy)))(t)
	s.editor.Stop()
	must(s.reporter.Move(ctx, testnet.Doc(storyDoc), testnet.Doc("paper:port.md"), client.WriteOptions{}))(t)
	for _, v := range earlier[kept:] {
		must(s.reporter.Erase(ctx, eraseOf("paper:port.md", v.ID.String())))(t)
	}
	for _, p := range append([]*testnet.Peer{s.reporter, s.gus}, s.hosts...) {
		p.Stop()
	}
	must(s.editor.Start().Running.Guests.Vault.EraseVersions(ctx, at.Scope, at.Resource, []item.ID{must(item.ParseID(second.Version))(t)}))(t)
	for _, p := range append(slices.Clone(s.hosts), s.gus) {
		p.Start()
	}
	until(t, "the guest to lose the text", func() bool {
		return !slices.ContainsFunc([]string{"", his.Version}, func(version string) bool {
			code := client.CodeOf(errorOf(s.gus.ReadAll(ctx, client.Doc{Scope: his.Scope, Resource: his.Resource}, version)))
			return code != client.CodeNotFound
		})
	})
}

func TestAFileFromAWriterWhoHadNotHeardOfAShareIsHeld(t *testing.T) {
	const file = "Ines is the source.\n"
	c := newColleagues(t)
	s := sharedStory{editor: c.ana, gus: testnet.Device(t, "gus", c.host)}
	befriend(t, c.ana, s.gus)
	share := client.ShareRequest{Doc: testnet.Doc("news:story.md"), Who: "gus", Level: client.Read}
	c.apart(func() {
		shared := must(c.ana.ShareDocument(t.Context(), share))(t)
		must(s.gus.Join(t.Context(), shared.Link))(t)
		s.copy = shared.Group + ":story.md"
		s.gus.AwaitText(s.copy, draft)
		s.gus.Stop()
	}, func() { c.ben.Write("news:story.md", file, client.Local) })
	c.ana.AwaitText("news:story.md", file)
	testnet.Eventually(t, "a round", func() error { return c.ana.Running.Guests.Tend(t.Context(), located(t, c.ana, "news:story.md")) })
	awaitTakenBack(t, s.gus.Start(), s.copy)
	s.wantNeverSent(t, "Ines")
	share.Confirmed = true
	must(c.ana.ShareDocument(t.Context(), share))(t)
	s.gus.AwaitText(s.copy, file)
	c.ana.Write("news:story.md", file+"More.\n", client.Saved)
	s.gus.AwaitText(s.copy, file+"More.\n")
}

func TestAnErasureSaysThatItDoesNotWaitForAGuestWhoseShareItEnded(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Read)
	s.gus.Stop()
	s.editor.AwaitText("paper:secret-plan.md", "Nobody outside may know.")
	if must(s.editor.Erase(ctx, eraseOf("paper:secret-plan.md", "")))(t).Guests {
		t.Error("a document that was never shared is said to have guests")
	}
	if !must(s.editor.Erase(ctx, eraseOf(storyDoc, "")))(t).Guests {
		t.Error("the erasure says nothing of the guest")
	}
	listed := must(s.editor.Erasures(ctx, "paper"))(t)
	if others := slices.DeleteFunc(slices.Clone(listed), func(x client.ListedErasure) bool { return x.Guests }); len(listed) < 3 || len(others) != 1 {
		t.Errorf("the erasures are %+v", listed)
	}
}
