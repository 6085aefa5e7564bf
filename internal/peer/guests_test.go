package peer_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

const storyDoc = "paper:port/story.md"

// sharedStory is a team with a story that has a past, and an outsider who has been given it.
type sharedStory struct {
	hosts                 []*testnet.Peer
	editor, reporter, gus *testnet.Peer
	// copy is the story as the guest names it.
	copy, group string
}

func shareStory(t *testing.T, level client.Level) sharedStory {
	t.Helper()
	hosts := testnet.Community(t, 1)
	s := sharedStory{hosts: hosts, editor: testnet.Device(t, "editor", hosts...), reporter: testnet.Device(t, "reporter", hosts...), gus: testnet.Device(t, "gus", hosts...)}
	newSpace(t, s.editor, "paper")
	s.editor.Share(s.reporter, "paper", client.Write)
	s.reporter.Write("paper:secret-plan.md", "Nobody outside may know.", client.Saved)
	s.reporter.Write(storyDoc, "Ines told us.\n", client.Saved)
	s.reporter.Write(storyDoc, "One.\n\nTwo.\n\nThree.\n", client.Saved)
	s.editor.AwaitText(storyDoc, "One.\n\nTwo.\n\nThree.\n")
	befriend(t, s.editor, s.gus)
	shared := must(s.editor.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: "gus", Level: level}))(t)
	must(s.gus.Join(t.Context(), shared.Link))(t)
	s.group, s.copy = shared.Group, shared.Group+":story.md"
	s.gus.AwaitText(s.copy, "One.\n\nTwo.\n\nThree.\n")
	space := located(t, s.editor, storyDoc).Scope.Space
	until(t, "the team to hear that he has joined, and so to keep the texts that he may edit", func() bool {
		_, known := s.editor.Running.Guests.Catalog.MembersOf(space)[s.gus.Running.Guests.Device.ID()]
		return known
	})
	return s
}

func (s sharedStory) awaitEnd(t *testing.T) {
	t.Helper()
	until(t, "the guest to lose the copy", func() bool { return len(must(s.gus.Blobs(t.Context()))(t)) == 0 })
	until(t, "the team to see no share", func() bool { return len(must(s.reporter.Shares(t.Context(), client.Doc{Scope: "paper"}))(t)) == 0 })
}

func TestAGuestGetsOneDocumentAndNothingElse(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Read)
	must(s.reporter.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(storyDoc), Text: "Ask Ines."}))(t)
	s.reporter.Write(storyDoc, "Corrected.\n", client.Saved)
	s.gus.AwaitText(s.copy, "Corrected.\n")

	listed, log := must(s.gus.List(ctx, s.group, client.ListOptions{Deleted: true}))(t), s.stored(t)
	if threads := must(s.gus.Comments(ctx, testnet.Doc(s.copy)))(t).Threads; len(listed) != 1 || len(log) != 2 || len(threads) > 0 {
		t.Errorf("the guest has %+v, with the history %+v and the comments %+v", listed, log, threads)
	}
	_, err := s.gus.List(ctx, "paper", client.ListOptions{})
	wantCode(t, err, client.CodeForbidden)
	_, err = s.gus.Put(ctx, testnet.Doc(s.copy), strings.NewReader("mine"), local)
	wantCode(t, err, client.CodeForbidden)
	if log := must(s.reporter.Log(ctx, testnet.Doc(storyDoc)))(t); len(log) != 3 {
		t.Errorf("the team's history is %+v", log)
	}
	isGus := func(a client.Access) bool {
		return a.Guest && a.Name == "gus" && a.Person == s.gus.Self.Person && a.Level == client.Read
	}
	until(t, "the team to be told", func() bool { return slices.ContainsFunc(must(s.reporter.Who(ctx, storyDoc))(t), isGus) })
	if slices.ContainsFunc(must(s.reporter.Who(ctx, "paper:secret-plan.md"))(t), isGus) {
		t.Error("the guest is listed for another document")
	}

	for target, want := range map[string]bool{storyDoc: true, "paper": false} {
		if answer := must(s.editor.Can(ctx, "gus", client.Read, target))(t); answer.Allowed != want {
			t.Errorf("of %s the answer is %+v", target, answer)
		}
	}

	request := client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: s.gus.Self.Card, Level: client.Write}
	_, err = s.reporter.ShareDocument(ctx, request)
	wantCode(t, err, client.CodeForbidden)
	request.Who = s.reporter.Self.Card
	_, err = s.editor.ShareDocument(ctx, request)
	wantCode(t, err, client.CodeExists)
	request.Who, request.Level = "gus", client.Admin
	_, err = s.editor.ShareDocument(ctx, request)
	wantCode(t, err, client.CodeInvalid)
}

func TestTheTeamIsShownOneDocumentAndNeverTheGuestsGroup(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	events := must(s.editor.Watch(ctx, client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}}))(t)
	defer events.Close()
	s.gus.Write(s.copy, "Gus was here.\n", client.Saved)
	if first := must(events.Next())(t); first.Scope == s.group {
		t.Errorf("the admin is told of %+v", first)
	}
	s.editor.AwaitText(storyDoc, "Gus was here.\n")
	check := func() {
		t.Helper()
		scopes := must(s.editor.Scopes(ctx, ""))(t)
		if slices.ContainsFunc(scopes, func(scope client.Scope) bool { return scope.Scope == s.group }) || len(scopes[0].GuestCopies) != 1 {
			t.Errorf("the admin's scopes are %+v", scopes)
		}
		if hits := must(s.editor.Search(ctx, client.SearchRequest{Query: "gus"}))(t).Hits; len(hits) != 1 || hits[0].ScopePath != "paper" {
			t.Errorf("the admin finds %+v", hits)
		}
	}
	check()
	told := fmt.Sprint(must(s.editor.Graph(ctx, "paper"))(t), must(s.editor.AccessLog(ctx, "paper"))(t), must(s.editor.Status(ctx))(t))
	if strings.Contains(told, "shared-") || !strings.Contains(told, "write on "+storyDoc) {
		t.Errorf("the admin is told %s", told)
	}
	_, err := s.editor.List(ctx, "paper/shared-"+s.group[:6], client.ListOptions{})
	wantCode(t, err, client.CodeNotFound)
	must(s.editor.Rename(ctx, s.group, "for Gus"))(t)
	check()
}

func TestAGuestsGroupTakesNothingThatTheTeamWouldNotSee(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	for _, p := range []*testnet.Peer{s.editor, s.gus} {
		_, err := p.Put(ctx, testnet.Doc(s.group+":notes.md"), strings.NewReader("Notes"), local)
		wantCode(t, err, client.CodeForbidden)
	}
	_, err := s.editor.Move(ctx, testnet.Doc("paper:secret-plan.md"), testnet.Doc(s.group+":plan.md"), local)
	wantCode(t, err, client.CodeForbidden)
	if !slices.ContainsFunc(must(s.gus.Who(ctx, s.copy))(t), func(a client.Access) bool { return a.Person == s.reporter.Self.Person }) {
		t.Error("the guest is not told of a reporter who reads her edits")
	}
	file := syncedFile(t, s.gus, s.group, "story.md")
	must(0, os.WriteFile(filepath.Join(filepath.Dir(file), "notes.md"), []byte("Notes"), 0o600))(t)
	awaitFolderProblem(t, s.gus, client.ProblemUnsent, "notes.md")
	must(0, os.WriteFile(file, []byte("Edited in a folder.\n"), 0o600))(t)
	s.editor.AwaitText(storyDoc, "Edited in a folder.\n")
}

func TestNoCopyIsMadeOfAGuestsCopy(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	copied := testnet.Doc(s.copy)
	_, err := s.editor.Publish(ctx, client.PublishRequest{Doc: copied})
	wantCode(t, err, client.CodeForbidden)
	_, err = s.editor.ShareDocument(ctx, client.ShareRequest{Doc: copied, Who: s.reporter.Self.Card, Level: client.Read})
	wantCode(t, err, client.CodeForbidden)
	_, err = s.editor.CreateGroup(ctx, s.group+"/inner")
	wantCode(t, err, client.CodeForbidden)
	newSpace(t, s.gus, "own")
	must(s.gus.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	for _, to := range []string{"own:story.md", "tips:story.md"} {
		_, err = s.gus.Move(ctx, copied, testnet.Doc(to), confirmed)
		wantCode(t, err, client.CodeForbidden)
	}
}

func TestWhoCouldReadADocumentIncludesItsPastGuests(t *testing.T) {
	t.Parallel()
	ctx, from, s := t.Context(), time.Now().Add(-time.Hour), shareStory(t, client.Read)
	must(s.editor.Unshare(ctx, client.UnshareRequest{Doc: testnet.Doc(storyDoc), Who: "gus"}))(t)
	for target, want := range map[string]bool{storyDoc: true, "paper:secret-plan.md": false, "paper": true} {
		past := must(s.editor.PastReaders(ctx, client.PastReadersRequest{Scope: target, From: from, Until: time.Now().Add(time.Hour)}))(t)
		if listed := slices.ContainsFunc(past.Access, func(a client.Access) bool { return a.Person == s.gus.Self.Person }); listed != want || !past.Certain {
			t.Errorf("the readers of %s were %+v", target, past)
		}
		for _, a := range past.Access {
			if a.Guest != (a.Person == s.gus.Self.Person) {
				t.Errorf("among the readers of %s, a guest is not told from the team: %+v", target, a)
			}
		}
	}
	future := time.Now().AddDate(0, 0, 2)
	_, err := s.editor.PastReaders(ctx, client.PastReadersRequest{Scope: "paper", From: future, Until: future.Add(time.Hour)})
	wantCode(t, err, client.CodeInvalid)
}

func TestAGuestsEditsMergeWithTheTeamsWhicheverAdminsAreOnline(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	deputy, dir := testnet.Device(t, "deputy", s.hosts...), t.TempDir()
	must(s.reporter.AddFolder(ctx, dir, "paper"))(t)
	s.editor.Stop()
	s.gus.Write(s.copy, "One, says Gus.\n\nTwo.\n\nThree.\n", client.Saved)
	s.reporter.Write(storyDoc, "One.\n\nTwo.\n\nThree, says the desk.\n", client.Saved)
	s.editor.Start()
	const merged = "One, says Gus.\n\nTwo.\n\nThree, says the desk.\n"
	s.gus.AwaitText(s.copy, merged)
	until(t, "the team's folder to have both", func() bool {
		text, _ := os.ReadFile(filepath.Join(dir, "port", "story.md"))
		return string(text) == merged
	})

	s.editor.Share(deputy, "paper", client.Admin)
	deputy.AwaitText(s.copy, merged)
	must(s.gus.Remove(ctx, testnet.Doc(s.copy), client.WriteOptions{}))(t)
	s.gus.AwaitText(s.copy, merged)
	deputy.Stop()                                                 // Two admins who pass one edit on at the same moment make two versions, which would be counted below.
	s.gus.Write(s.copy, "One.\n\nTwo.\n\nThree.\n", client.Saved) // an old text, and yet an edit
	s.reporter.AwaitText(storyDoc, "One.\n\nTwo.\n\nThree.\n")
	before := len(must(s.reporter.Log(ctx, testnet.Doc(storyDoc)))(t))
	s.editor.AwaitStatus("to have sent everything", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 })
	s.editor.Stop()
	deputy.Start()
	s.gus.Write(s.copy, "Last.\n", client.Saved)
	s.reporter.AwaitText(storyDoc, "Last.\n")
	if after, listed := len(must(s.reporter.Log(ctx, testnet.Doc(storyDoc)))(t)), must(s.reporter.List(ctx, "paper", client.ListOptions{}))(t); after != before+1 || len(listed) != 2 {
		t.Errorf("the second admin made %d versions of one edit, and the team has %+v", after-before, listed)
	}
}

func TestAShareEndsAndTakesTheCopy(t *testing.T) {
	t.Parallel()
	story := testnet.Doc(storyDoc)
	for name, end := range map[string]func(*testing.T, sharedStory){
		"by hand": func(t *testing.T, s sharedStory) {
			s.editor.Stop()
			s.gus.Write(s.copy, "His last word.\n", client.Saved)
			s.editor.Start().AwaitText(s.copy, "His last word.\n")
			must(s.editor.Unshare(t.Context(), client.UnshareRequest{Doc: story, Who: "gus"}))(t)
			s.reporter.AwaitText(storyDoc, "His last word.\n")
			until(t, "the copy to go", func() bool { return len(must(s.editor.List(t.Context(), s.group, client.ListOptions{}))(t)) == 0 })
		},
		"by a deletion that is undone before an admin hears of it": func(t *testing.T, s sharedStory) {
			s.editor.Stop()
			before := must(s.reporter.Stat(t.Context(), story))(t)
			must(s.reporter.Remove(t.Context(), story, client.WriteOptions{}))(t)
			must(s.reporter.Restore(t.Context(), client.Doc{Scope: "paper", Resource: before.Resource}, before.Version, client.WriteOptions{}))(t)
			s.reporter.Write(storyDoc, "Not for Gus.\n", client.Saved)
			s.editor.Start().AwaitText(storyDoc, "Not for Gus.\n")
			until(t, "the copy to go", func() bool { return len(must(s.editor.List(t.Context(), s.group, client.ListOptions{}))(t)) == 0 })
			if log := must(s.editor.Log(t.Context(), testnet.Doc(s.copy)))(t); len(log) != 2 {
				t.Errorf("the copy's history is %+v", log)
			}
			again := must(s.editor.ShareDocument(t.Context(), client.ShareRequest{Doc: story, Who: "gus", Level: client.Read}))(t)
			must(s.gus.Join(t.Context(), again.Link))(t)
			s.reporter.Write(storyDoc, "For Gus again.\n", client.Saved)
			s.gus.AwaitText(again.Group+":story.md", "For Gus again.\n")
			must(s.editor.Unshare(t.Context(), client.UnshareRequest{Doc: story, Who: "gus"}))(t)
		},
		"by a move": func(t *testing.T, s sharedStory) {
			must(s.editor.CreateGroup(t.Context(), "paper/desk"))(t)
			must(s.editor.Move(t.Context(), story, testnet.Doc("paper/desk:story.md"), client.WriteOptions{}))(t)
		},
		"by a writer's erasure": func(t *testing.T, s sharedStory) {
			must(s.reporter.Erase(t.Context(), client.EraseRequest{Doc: story}))(t)
			until(t, "the copy to be erased", func() bool {
				return len(must(s.editor.List(t.Context(), s.group, client.ListOptions{Deleted: true}))(t)) == 0
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shareStory(t, client.Write)
			end(t, s)
			s.awaitEnd(t)
		})
	}
}

func TestAShareEndsOnItsDateAndTakesTheCopy(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		s := shareStory(t, client.Write)
		must(s.editor.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: "gus", Level: client.Read, Until: time.Now().Add(3 * time.Second)}))(t)
		s.awaitEnd(t)
	})
}

func TestErasingAMovedDocumentReachesTheCopyThatAGuestHad(t *testing.T) {
	t.Parallel()
	ctx, s, there := t.Context(), shareStory(t, client.Write), testnet.Doc("paper/desk:story.md")
	must(s.editor.CreateGroup(ctx, "paper/desk"))(t)
	must(s.editor.Move(ctx, testnet.Doc(storyDoc), there, client.WriteOptions{}))(t)
	s.awaitEnd(t)
	must(s.editor.Erase(ctx, client.EraseRequest{Doc: there}))(t)
	until(t, "the copy's history to be erased", func() bool {
		return len(must(s.editor.List(ctx, s.group, client.ListOptions{Deleted: true}))(t)) == 0
	})
}

func TestAnErasureIsDoneOnlyWithTheGuestsCopyOrSaysSo(t *testing.T) {
	t.Parallel()
	ctx, s, story := t.Context(), shareStory(t, client.Write), testnet.Doc(storyDoc)
	if stays := must(s.reporter.Erase(ctx, client.EraseRequest{Doc: story, DryRun: true}))(t).Stays; len(stays) != 1 || !strings.Contains(stays[0], "a guest's copy") {
		t.Errorf("a writer is told that these stay: %q", stays)
	}
	must(s.editor.Erase(ctx, client.EraseRequest{Doc: story}))(t)
	s.editor.Stop()
	s.awaitEnd(t)
}

func TestAVersionThatTheTeamErasesLeavesTheGuestsCopy(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	s.gus.Write(s.copy, "Ines Duarte is the clerk.\n", client.Saved)
	s.editor.AwaitText(storyDoc, "Ines Duarte is the clerk.\n")
	slip := must(s.editor.Stat(ctx, testnet.Doc(storyDoc)))(t).Version
	must(s.editor.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(storyDoc), Version: slip}))(t)
	until(t, "the guest's history to lose it", func() bool {
		return !slices.Contains(s.storedTexts(t), "Ines Duarte is the clerk.\n")
	})
	s.gus.AwaitText(s.copy, "One.\n\nTwo.\n\nThree.\n")
	s.editor.AwaitText(storyDoc, "One.\n\nTwo.\n\nThree.\n")
}

func TestNewMetadataReachesAGuestOnlyWithConsent(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Read)
	unreadable := fmt.Sprintf("%c%c%c\xff a format that nobody can check", 0, 1, 2)
	s.reporter.Write(storyDoc, unreadable, client.Saved)
	until(t, "the hold", func() bool { return len(must(s.editor.Shares(ctx, testnet.Doc(storyDoc)))(t)[0].Held) > 0 })
	awaitTakenBack(t, s.gus, s.copy)
	request := client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: "gus", Level: client.Read}
	_, err := s.editor.ShareDocument(ctx, request)
	wantCode(t, err, client.CodeHeld)
	request.Confirmed = true
	must(s.editor.ShareDocument(ctx, request))(t)
	s.gus.AwaitText(s.copy, unreadable)
	if shares := must(s.editor.Shares(ctx, testnet.Doc(storyDoc)))(t); len(shares) != 1 || len(shares[0].Held) > 0 {
		t.Errorf("the shares are %+v", shares)
	}
}
