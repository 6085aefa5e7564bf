package peer_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/people/guests"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

const sharedText = "One.\n\nTwo.\n\nThree.\n"

// guestWritesApart has the guest write with no other peer running, and leaves his device stopped.
func (s sharedStory) guestWritesApart(texts ...string) {
	s.hosts[0].Stop()
	s.editor.Stop()
	s.reporter.Stop()
	for _, text := range texts {
		s.gus.Write(s.copy, text, client.Local)
	}
	s.gus.Stop()
	s.hosts[0].Start()
	s.editor.Start()
	s.reporter.Start()
}

// awaitConflictCopy waits until the team has a text beside the story.
func (s sharedStory) awaitConflictCopy(t *testing.T, text string) {
	t.Helper()
	until(t, "a conflict copy", func() bool {
		docs, _ := s.editor.List(t.Context(), "paper", client.ListOptions{})
		return slices.ContainsFunc(docs, func(doc client.Document) bool {
			got, _ := s.editor.ReadAll(t.Context(), testnet.Doc("paper:"+doc.Path), "")
			return strings.Contains(doc.Path, "conflict") && string(got) == text
		})
	})
}

func (s sharedStory) awaitHeld(t *testing.T) {
	t.Helper()
	until(t, "the version to be held", func() bool {
		shares, err := s.editor.Shares(t.Context(), client.Doc{Scope: "paper"})
		return err == nil && len(shares) == 1 && len(shares[0].Held) > 0
	})
}

func (s sharedStory) wantNeverSent(t *testing.T, word string) {
	t.Helper()
	for _, text := range s.storedTexts(t) {
		if strings.Contains(text, word) {
			t.Errorf("the guest has %q", text)
		}
	}
}

func TestAGuestsEditOfAnErasedVersionBringsNothingBack(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	const cut, his = "One.\n\nThree.\n", sharedText + "\nFour.\n\nFive.\n"
	erased := must(s.editor.Stat(t.Context(), testnet.Doc(storyDoc)))(t).Version
	s.guestWritesApart(sharedText+"\nFour.\n", his)
	s.editor.Write(storyDoc, cut, client.Saved)
	must(s.editor.Erase(t.Context(), eraseOf(storyDoc, erased)))(t)
	s.gus.Config.NoSettling = true // His device would merge it before it left.
	s.gus.Start()
	team := &colleagues{T: t}
	team.awaitForReview(s.editor, his)
	team.awaitPaths(s.editor, "paper", "port/story.md", "secret-plan.md")
	s.gus.AwaitText(s.copy, cut)
	s.reporter.AwaitText(storyDoc, cut)
	for _, v := range must(s.editor.Log(t.Context(), testnet.Doc(storyDoc)))(t) {
		text, _ := s.editor.ReadAll(t.Context(), testnet.Doc(storyDoc), v.Version)
		at := located(t, s.editor, storyDoc)
		written := must(s.editor.Running.Documents.Vault.Stat(at.Scope, at.Resource, must(item.ParseID(v.Version))(t)))(t)
		if strings.Contains(string(text), "Two") && !written.Marks.Has(document.Unbased) {
			t.Errorf("a version that could be current has %q", text)
		}
	}
}

func TestAGuestsEarlierEditLosesToTheTeamsLaterOne(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	const his, theirs = "One.\n\nTwo, said Ines.\n\nThree.\n", "One.\n\nTwo, said a clerk.\n\nThree.\n"
	s.guestWritesApart(his)
	s.editor.Write(storyDoc, theirs, client.Saved)
	s.gus.Start()
	s.awaitConflictCopy(t, his)
	s.reporter.AwaitText(storyDoc, theirs)
}

func TestAGuestsEditFollowsAMoveThatNoAdminSaw(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	must(s.editor.CreateGroup(t.Context(), "paper/done"))(t)
	s.editor.Share(s.reporter, "paper/done", client.Write)
	s.editor.Write("paper/done:welcome", "w", client.Saved)
	s.reporter.AwaitText("paper/done:welcome", "w")
	s.editor.Stop()
	s.gus.Write(s.copy, sharedText+"\nFour.\n", client.Saved)
	must(s.reporter.Move(t.Context(), testnet.Doc(storyDoc), testnet.Doc("paper/done:story.md"), client.WriteOptions{}))(t)
	s.editor.Start()
	s.reporter.AwaitText("paper/done:story.md", sharedText+"\nFour.\n")
}

func TestADraftFromBeforeTheShareReachesItsGuestOnlyWithConsent(t *testing.T) {
	for name, bringBack := range map[string]func(*testing.T, sharedStory, []client.Version){
		"the shared version is erased": func(t *testing.T, s sharedStory, log []client.Version) {
			s.reporter.Stop()
			must(s.editor.Erase(t.Context(), eraseOf(storyDoc, log[0].Version)))(t)
		},
		"it is restored": func(t *testing.T, s sharedStory, log []client.Version) {
			must(s.editor.Restore(t.Context(), testnet.Doc(storyDoc), log[1].Version, client.WriteOptions{}))(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shareStory(t, client.Read)
			bringBack(t, s, must(s.editor.Log(t.Context(), testnet.Doc(storyDoc)))(t))
			s.awaitHeld(t)
			again := client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: "gus", Level: client.Read}
			_, err := s.editor.ShareDocument(t.Context(), again)
			wantCode(t, err, client.CodeHeld)
			s.wantNeverSent(t, "Ines")
			again.Confirmed = true
			must(s.editor.ShareDocument(t.Context(), again))(t)
			s.gus.AwaitText(s.copy, "Ines told us.\n")
		})
	}
}

func TestWorkOnADraftFromBeforeTheShareIsNotPassedOn(t *testing.T) {
	c := newColleagues(t)
	s := sharedStory{editor: c.ana, gus: testnet.Device(t, "gus", c.host)}
	befriend(t, c.ana, s.gus)
	c.apart(func() {
		c.ana.Write("news:story.md", anasEdit, client.Saved)
		shared := must(c.ana.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc("news:story.md"), Who: "gus", Level: client.Read}))(t)
		must(s.gus.Join(t.Context(), shared.Link))(t)
		s.copy = shared.Group + ":story.md"
		s.gus.AwaitText(s.copy, anasEdit)
		s.gus.Stop()
	}, func() { // His side is the longer, and so is current.
		c.ben.Write("news:story.md", draft+"More follows.\n", client.Local)
		c.ben.Write("news:story.md", bensEdit, client.Local)
	})
	until(t, "his text to be held", func() bool {
		shares, err := c.ana.Shares(t.Context(), client.Doc{Scope: "news"})
		return err == nil && len(shares) == 1 && len(shares[0].Held) > 0
	})
	c.ben.Stop() // A join of his that crossed her next version would be held too.
	until(t, "the two to be joined", func() bool {
		now := c.stat(c.ana, "news:story.md")
		return len(now.Concurrent) == 0 && string(must(c.ana.ReadAll(t.Context(), testnet.Doc("news:story.md"), now.Version))(t)) == bothEdit
	})
	c.ana.Write("news:story.md", bothEdit+"Checked.\n", client.Saved)
	s.gus.Start().AwaitText(s.copy, bothEdit+"Checked.\n")
	s.wantNeverSent(t, "sold")
}

// justCutOff shares as a device does that is cut off just after it has heard from the hosts.
func justCutOff(p *testnet.Peer) *guests.Service {
	s, door := p.Running.Guests, *p.Running.Door
	door.Hear = func(context.Context, vault.Scope) error { return nil }
	return &guests.Service{
		Device: s.Device, Node: s.Node, Vault: s.Vault,
		Life: s.Life, Catalog: s.Catalog, Names: s.Names, Ledger: s.Ledger, Access: s.Access, Finder: s.Finder, Disclosure: s.Disclosure,
		Door: &door,
	}
}

func TestNewTermsForAGuestReplaceThoseOfEveryShare(t *testing.T) {
	n, story := twoPublishers(t), testnet.Doc("paper:story.md")
	gus := testnet.Device(t, "gus", n.host)
	n.editor.Write("paper:story.md", sharedText, client.Replicated)
	n.reporter.AwaitText("paper:story.md", sharedText)
	terms := client.ShareRequest{Doc: story, Who: gus.Self.Card, Level: client.Write}
	n.whileAlone(func() {
		unconfirmed := terms
		unconfirmed.NoWait = true
		must(justCutOff(n.reporter).Share(t.Context(), unconfirmed))(t)
	})
	must(n.editor.ShareDocument(t.Context(), terms))(t)
	n.reporter.Start()
	until(t, "word of both shares", func() bool { shares, _ := n.editor.Shares(t.Context(), story); return len(shares) == 2 })
	terms.Level = client.Read
	testnet.Eventually(t, "the new terms", func() error { _, err := n.editor.ShareDocument(t.Context(), terms); return err })
	if shares := must(n.editor.Shares(t.Context(), story))(t); len(shares) != 1 || shares[0].Level != client.Read {
		t.Errorf("the shares are %+v", shares)
	}
}

func TestAGuestsEditDoesNotReleaseADraftThatIsHeld(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	// A draft with the name, from before a second share, that merges with his edit.
	must(s.editor.Unshare(t.Context(), client.UnshareRequest{Doc: testnet.Doc(storyDoc), Who: "gus"}))(t)
	named := s.editor.Write(storyDoc, "Ines told us.\n\n"+sharedText, client.Saved)
	s.editor.Write(storyDoc, sharedText, client.Saved)
	shared := must(s.editor.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: "gus", Level: client.Write}))(t)
	must(s.gus.Join(t.Context(), shared.Link))(t)
	s.copy = shared.Group + ":story.md"
	s.gus.AwaitText(s.copy, sharedText)

	must(s.editor.Restore(t.Context(), testnet.Doc(storyDoc), named.Version, client.WriteOptions{}))(t)
	s.awaitHeld(t)
	s.gus.Write(s.copy, sharedText+"\nFour.\n", client.Saved)
	s.editor.AwaitText(storyDoc, "Ines told us.\n\n"+sharedText+"\nFour.\n")
	must(0, s.editor.Running.Guests.Tend(t.Context(), located(t, s.editor, storyDoc)))(t) // as it does in the background
	s.editor.Write(storyDoc, "Ines told us.\n\n"+sharedText+"\nFour.\n\nFive.\n", client.Saved)
	s.tend(t)
	s.awaitHeld(t)
	s.editor.Write(storyDoc, "Final.\n", client.Saved)
	must(s.editor.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: "gus", Level: client.Write, Confirmed: true}))(t)
	s.gus.AwaitText(s.copy, "Final.\n")
	s.wantNeverSent(t, "Ines")
}

func TestAGuestsEditOfAnErasedVersionWaitsForReviewIfTheStoryHasGone(t *testing.T) {
	for _, end := range []string{"moved", "deleted"} {
		t.Run(end, func(t *testing.T) {
			t.Parallel()
			ctx, s := t.Context(), shareStory(t, client.Write)
			newSpace(t, s.reporter, "own", s.hosts...)
			erased := must(s.editor.Stat(ctx, testnet.Doc(storyDoc)))(t).Version
			s.guestWritesApart(sharedText + lastWords)
			s.editor.Write(storyDoc, "One.\n", client.Saved)
			must(s.editor.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(storyDoc), Version: erased}))(t)
			s.reporter.AwaitText(storyDoc, "One.\n")
			s.editor.Stop()
			s.gus.Config.NoSettling = true // His device would merge it before it left.
			s.gus.Start()
			until(t, "his edit to be saved", func() bool {
				log, _ := s.gus.Log(ctx, testnet.Doc(s.copy))
				return slices.ContainsFunc(log, func(v client.Version) bool { return v.Author == s.gus.Self.Person && v.State.Reached(client.Saved) })
			})
			if end == "moved" {
				must(s.reporter.Move(ctx, testnet.Doc(storyDoc), testnet.Doc("own:story.md"), agreed))(t)
			} else {
				must(s.reporter.Remove(ctx, testnet.Doc(storyDoc), client.WriteOptions{}))(t)
			}
			s.editor.Start()
			edit := (&colleagues{T: t}).awaitReview(s.reporter, 1)[0]
			if text := must(s.reporter.ReadAll(ctx, client.Doc{Scope: edit.Scope, Resource: edit.Resource}, edit.Version))(t); string(text) != sharedText+lastWords {
				t.Errorf("the team is shown %q", text)
			}
		})
	}
}

func TestADeviceThatMayHaveMissedARedactionSharesNothing(t *testing.T) {
	const named, redacted = "Ines told us.\n", "A clerk told us.\n"
	n, ctx, story := twoPublishers(t), t.Context(), testnet.Doc("paper:story.md")
	s := sharedStory{editor: n.reporter, gus: testnet.Device(t, "gus", n.host)}
	n.editor.Write(story.String(), named, client.Replicated)
	n.reporter.AwaitText(story.String(), named)
	n.reporter.Stop()
	n.editor.Write(story.String(), redacted, client.Replicated)
	terms := client.ShareRequest{Doc: story, Who: s.gus.Self.Card, Level: client.Read, Confirmed: true}
	n.whileAlone(func() {
		hasty := terms
		hasty.Timeout = client.Duration(time.Millisecond)
		_, err := n.reporter.ShareDocument(ctx, hasty)
		wantCode(t, err, client.CodeUnavailable)
		if shares := must(n.reporter.Shares(ctx, story))(t); len(shares) > 0 {
			t.Fatalf("the old text is shared: %+v", shares)
		}
	})
	n.reporter.Start()
	terms.Timeout = client.Duration(testnet.Patience)
	shared := must(n.reporter.ShareDocument(ctx, terms))(t)
	must(s.gus.Join(ctx, shared.Link))(t)
	s.copy = shared.Group + ":story.md"
	s.gus.AwaitText(s.copy, redacted)
	s.wantNeverSent(t, "Ines")
}

func TestAGuestLosesTheTextFromBeforeARedactionThatIsHeldBack(t *testing.T) {
	const story, named, redacted = "news:story.md", "Ines told us.\n", "A clerk told us.\n"
	c := newColleagues(t)
	gus := testnet.Device(t, "gus", c.host)
	c.ana.Write(story, named, client.Saved)
	c.ben.AwaitText(story, named)
	var shared client.Shared
	c.apart(func() {
		shared = must(c.ana.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc(story), Who: gus.Self.Card, Level: client.Read}))(t)
	}, func() { c.ben.Write(story, redacted, client.Local) })
	c.ana.AwaitText(story, redacted)
	until(t, "the redaction to be held back", func() bool {
		shares, _ := c.ana.Shares(t.Context(), testnet.Doc(story))
		return len(shares) == 1 && shares[0].HeldBack
	})
	awaitTakenBack(t, c.ana, shared.Group+":story.md")
	must(c.ana.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc(story), Who: gus.Self.Card, Level: client.Read, Confirmed: true}))(t)
	c.ana.AwaitText(shared.Group+":story.md", redacted)
}

func TestAGuestLosesANameThoughTheCutRepeatsADraftFromBeforeTheShare(t *testing.T) {
	c := newColleagues(t)
	gus := testnet.Device(t, "gus", c.host)
	c.ana.Write("news:story.md", draft+"Ines told us.\n", client.Saved)
	shared := must(c.ana.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc("news:story.md"), Who: gus.Self.Card, Level: client.Read}))(t)
	c.ana.Write("news:story.md", draft, client.Saved)
	awaitTakenBack(t, c.ana, shared.Group+":story.md")
}

func awaitTakenBack(t *testing.T, p *testnet.Peer, guestCopy string) {
	t.Helper()
	until(t, "the guest's copy to be taken back", func() bool {
		return client.CodeOf(errorOf(p.ReadAll(t.Context(), testnet.Doc(guestCopy), ""))) == client.CodeNotFound
	})
}
