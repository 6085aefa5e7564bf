package peer_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/net/wire"
	"harborline/tools/testnet"
)

func TestAGuestIsNotToldThatWordsWhichTheTeamHasAreErased(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	slip := s.gus.Write(s.copy, "My client is Ines.\n", client.Saved)
	s.editor.AwaitText(storyDoc, "My client is Ines.\n")
	for _, p := range []*testnet.Peer{s.gus, s.editor} {
		_, err := p.Erase(ctx, eraseOf(s.copy, slip.Version))
		wantCode(t, err, client.CodeForbidden)
	}
}

func TestAnEditOfAGuestsCopyIsTakenInOnlyAfterWordFromTheHosts(t *testing.T) {
	t.Parallel()
	s, network := shareStory(t, client.Write), new(testnet.Network)
	s.gus.Stop()
	s.reporter.Stop()
	s.editor.Stop()
	s.editor.Config.Network = network
	s.editor.Start().Write("paper:back.md", "Back.", client.Replicated)
	original, copied := located(t, s.editor, storyDoc), located(t, s.editor, s.copy)
	testnet.Eventually(t, "the editor to be current", func() error { return s.editor.Running.Guests.Tend(t.Context(), original) })

	resume := network.Silence(wire.Sync)
	defer resume()
	v := s.editor.Running.Guests.Vault
	must(v.Put(t.Context(), copied.Scope, vault.Write{Resource: copied.Resource}, strings.NewReader("Perhaps too late.\n")))(t)
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_ = s.editor.Running.Guests.Tend(brief, original) // it must give up
	if log := must(v.Log(original.Scope, original.Resource))(t); len(log) != 2 {
		t.Errorf("with the hosts silent, the history has become %+v", log)
	}
	resume()
	s.editor.AwaitText(storyDoc, "Perhaps too late.\n")
}

func TestAShareEndsWithItsDocumentWhileNoAdminIsOnline(t *testing.T) {
	t.Parallel()
	story := testnet.Doc(storyDoc)
	for name, end := range map[string]func(*testing.T, *testnet.Peer){
		"deleted": func(t *testing.T, p *testnet.Peer) { must(p.Remove(t.Context(), story, client.WriteOptions{}))(t) },
		"erased":  func(t *testing.T, p *testnet.Peer) { must(p.Erase(t.Context(), client.EraseRequest{Doc: story}))(t) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shareStory(t, client.Read)
			s.editor.Write("paper:later.md", "It follows the share.", client.Replicated)
			s.editor.Stop()
			s.reporter.AwaitText("paper:later.md", "It follows the share.")
			end(t, s.reporter)
			s.awaitEnd(t)
			if s.editor.Start().Write("paper:back.md", "Back.", client.Replicated); len(must(s.editor.Status(t.Context()))(t).Problems) > 0 {
				t.Errorf("the admin returns to %+v", must(s.editor.Status(t.Context()))(t).Problems)
			}
		})
	}
}

func TestADeletionThatTheSharerCouldNotSeeDoesNotEndTheShare(t *testing.T) {
	n, ctx, story := newPaper(t), t.Context(), testnet.Doc("paper:story.md")
	deputy, guest := testnet.Device(t, "Deputy", n.host), testnet.Device(t, "Guest", n.host)
	first := n.editor.Write(story.String(), "A draft.", client.Saved)
	must(n.editor.Remove(ctx, story, client.WriteOptions{}))(t)
	n.editor.Share(deputy, "paper", client.Admin)
	must(n.editor.Restore(ctx, story, first.Version, client.WriteOptions{}))(t)
	deputy.AwaitText(story.String(), "A draft.")
	shared := must(deputy.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: guest.Self.Card, Level: client.Read}))(t)
	deputy.Write("paper:later.md", "It follows the share.", client.Replicated)
	n.editor.AwaitText("paper:later.md", "It follows the share.")
	n.editor.AwaitText(shared.Group+":story.md", "A draft.")
	testnet.Eventually(t, "a round", func() error { return n.editor.Running.Guests.Tend(ctx, located(t, n.editor, story.String())) })
	if shares := must(n.editor.Shares(ctx, story))(t); len(shares) != 1 {
		t.Errorf("the shares are %+v", shares)
	}
}

func TestAGuestIsToldHowManyOtherGuestsReadTheirEdits(t *testing.T) {
	t.Parallel()
	ctx, s, story := t.Context(), shareStory(t, client.Write), testnet.Doc(storyDoc)
	other := testnet.Device(t, "other", s.hosts...)
	told := func() bool {
		return slices.ContainsFunc(must(s.gus.Who(ctx, s.copy))(t), func(a client.Access) bool { return a.Guest && a.Name == "other guests (1)" })
	}
	must(s.editor.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: other.Self.Card, Level: client.Read}))(t)
	until(t, "word of the other guest", told)
	must(s.editor.Unshare(ctx, client.UnshareRequest{Doc: story, Who: other.Self.Card}))(t)
	until(t, "word that they have gone", func() bool { return !told() })
}
