package peer_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// stored returns the versions of the copy that are on the guest's device, shown or not.
func (s sharedStory) stored(t *testing.T) []vault.Revision {
	t.Helper()
	at := must(s.gus.Running.Documents.Finder.Find(testnet.Doc(s.copy)))(t)
	return must(s.gus.Running.Guests.Vault.Log(at.Scope, at.Resource))(t)
}

func (s sharedStory) storedTexts(t *testing.T) (texts []string) {
	t.Helper()
	at := must(s.gus.Running.Documents.Finder.Find(testnet.Doc(s.copy)))(t)
	for _, v := range s.stored(t) {
		if content, err := s.gus.Running.Guests.Vault.Open(at.Scope, at.Resource, v.Version); err == nil {
			text, _ := io.ReadAll(content) // It may be erased meanwhile.
			texts = append(texts, string(text))
		}
	}
	return texts
}

// shownTexts returns the texts of the guest's history, newest first.
func (s sharedStory) shownTexts(t *testing.T) (texts []string) {
	t.Helper()
	for _, v := range must(s.gus.Log(t.Context(), testnet.Doc(s.copy)))(t) {
		text, _ := s.gus.ReadAll(t.Context(), testnet.Doc(s.copy), v.Version) // It may be superseded meanwhile.
		texts = append(texts, string(text))
	}
	return texts
}

func TestAGuestCannotReadATextThatTheTeamHasReplaced(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	const named, cut = "The clerk Ines Duarte kept the invoices.\n", "A source kept the invoices.\n"
	s.reporter.Write(storyDoc, named, client.Saved)
	s.gus.AwaitText(s.copy, named)
	doc := testnet.Doc(s.copy)
	old := must(s.gus.Stat(ctx, doc))(t).Version
	must(s.gus.Comment(ctx, client.CommentRequest{Doc: doc, Text: "Who?", Passage: &client.Passage{Quote: "Ines Duarte"}}))(t)
	suggest(t, s.gus, s.copy, "clerk Ines", "typist Ines")
	s.reporter.Write(storyDoc, cut, client.Saved)
	s.gus.AwaitText(s.copy, cut)

	if got := s.shownTexts(t); !slices.Equal(got, []string{cut}) {
		t.Errorf("his history has %q", got)
	}
	for _, version := range []string{old, old[:12]} {
		wantCode(t, errorOf(s.gus.ReadAll(ctx, doc, version)), client.CodeNotFound)
		wantCode(t, errorOf(s.gus.Restore(ctx, doc, version, local)), client.CodeNotFound)
	}
	for _, thread := range must(s.gus.Comments(ctx, doc))(t).Threads {
		if quoted := fmt.Sprint(thread.Was, thread.Suggestion); strings.Contains(quoted, "Ines") {
			t.Errorf("a thread quotes %s", quoted)
		}
	}
	if steps := must(s.gus.Typed(ctx, client.TypedRequest{Doc: doc}))(t).Steps; len(steps) != 1 {
		t.Errorf("his editor is led through %+v", steps)
	}
	if log := must(s.editor.Log(ctx, doc))(t); len(log) != 3 {
		t.Errorf("the admin's history of the copy is %+v", log)
	}
}

func TestAGuestKeepsHisOwnWorkOnlyUntilTheTeamHasIt(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	s.editor.Stop()
	s.gus.Write(s.copy, "First try.\n", client.Saved)
	s.gus.Write(s.copy, "Second try.\n", client.Saved)
	if got := s.shownTexts(t); !slices.Equal(got, []string{"Second try.\n", "First try.\n"}) {
		t.Errorf("his history has %q", got)
	}
	s.editor.Start().AwaitText(storyDoc, "Second try.\n")
	until(t, "his history to have only the current text", func() bool { return slices.Equal(s.shownTexts(t), []string{"Second try.\n"}) })
}

func TestAGuestWhoAcceptsAfterARedactionNeverGetsTheName(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Read)
	hal := testnet.Device(t, "hal", s.hosts...)
	s.editor.Write(storyDoc, "Ines Duarte told us.\n", client.Saved)
	shared := must(s.editor.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: hal.Self.Card, Level: client.Write}))(t)
	his := sharedStory{gus: hal, copy: shared.Group + ":story.md"}
	for _, text := range []string{"Ines Du told us.\n", "A clerk told us.\n"} {
		s.editor.Write(storyDoc, text, client.Saved)
		s.editor.AwaitText(his.copy, text)
	}
	at := located(t, s.editor, his.copy)
	until(t, "the host to drop the earlier texts", func() bool {
		return len(s.hosts[0].Running.Guests.Node.Reader.History(at.Scope.Space, at.Resource)) == 1 && len(must(s.editor.Log(ctx, testnet.Doc(his.copy)))(t)) == 1
	})
	must(hal.Join(ctx, shared.Link))(t)
	hal.AwaitText(his.copy, "A clerk told us.\n")
	his.wantNeverSent(t, "Ines")
	hal.Write(his.copy, "A clerk told us twice.\n", client.Saved)
	s.editor.AwaitText(storyDoc, "A clerk told us twice.\n")
}

func TestAGuestWhoseCopyIsHeldBackHasNoneOfItAndIsToldWhy(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Read)
	doc := testnet.Doc(s.copy)
	before := must(s.gus.Stat(ctx, doc))(t)
	s.reporter.Write(storyDoc, "Ines told us.\n", client.Saved) // a draft from before the share
	awaitTakenBack(t, s.gus, s.copy)

	for _, err := range []error{errorOf(s.gus.ReadAll(ctx, doc, "")), errorOf(s.gus.Stat(ctx, doc))} {
		if !strings.Contains(fmt.Sprint(err), "has yet to send you") {
			t.Errorf("he is told %v", err)
		}
	}
	wantCode(t, errorOf(s.gus.ReadAll(ctx, doc, before.Version)), client.CodeNotFound)
	if listed, log := must(s.gus.List(ctx, s.group, client.ListOptions{Deleted: true}))(t), s.shownTexts(t); len(listed)+len(log) > 0 {
		t.Errorf("he has %+v, with the history %q", listed, log)
	}
	if now := must(s.gus.Stat(ctx, client.Doc{Scope: s.group, Resource: before.Resource}))(t); !now.HeldBack {
		t.Errorf("by its ID it is %+v", now)
	}
	if entries := must(s.gus.Inbox(ctx, client.InboxOptions{}))(t).Entries; slices.ContainsFunc(entries, func(e client.InboxEntry) bool { return e.Deleted }) {
		t.Errorf("his inbox has %+v", entries)
	}
}

func TestAGuestsConflictCopyOfTheTeamsTextGoesWithThatText(t *testing.T) {
	t.Parallel()
	const his, named, cut = "One.\n\nTwo boats.\n\nThree.\n", "One.\n\nTwo of Ines's ships.\n\nThree.\n", "Nothing more.\n"
	ctx, s := t.Context(), shareStory(t, client.Write)
	shared := must(item.ParseID(must(s.gus.Stat(ctx, testnet.Doc(s.copy)))(t).Version))(t)
	s.reporter.Write(storyDoc, named, client.Saved)
	s.gus.AwaitText(s.copy, named)
	s.editor.Stop()
	at, v := located(t, s.gus, s.copy), s.gus.Running.Guests.Vault
	passed := must(v.Stat(at.Scope, at.Resource, item.ID{}))(t)
	edit := must(v.Put(ctx, at.Scope, vault.Write{Resource: at.Resource, Parents: []item.ID{shared}}, strings.NewReader(his)))(t)
	must(0, s.gus.Running.Documents.Settler().Join(ctx, at.Scope, at.Resource, []item.ID{passed.Version, edit.Version}))(t)
	hasName := func() bool {
		return slices.ContainsFunc(must(s.gus.List(ctx, s.group, client.ListOptions{}))(t), func(doc client.Document) bool {
			text, _ := s.gus.ReadAll(ctx, client.Doc{Scope: s.group, Resource: doc.Resource}, "") // It may be erased meanwhile.
			return strings.Contains(string(text), "Ines")
		})
	}
	if !hasName() {
		t.Fatal("the team's wording is nowhere")
	}
	s.editor.Start()
	until(t, "the team to have the clash", func() bool { return len(must(s.editor.List(ctx, "paper", client.ListOptions{}))(t)) > 2 })
	s.editor.Write(storyDoc, cut, client.Saved)
	s.gus.AwaitText(s.copy, cut)
	until(t, "the name to go", func() bool { return !hasName() })
}
