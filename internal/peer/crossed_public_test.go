package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// twoPublishers makes the reporter an admin too.
func twoPublishers(t *testing.T) paper {
	n := newPaper(t)
	n.editor.Share(n.reporter, "paper", client.Admin)
	return n
}

// publishForBoth publishes a story, and returns its link once the reporter can update it.
func (n paper) publishForBoth(name, text string) string {
	n.editor.Write("paper:"+name, text, client.Replicated)
	link := n.publish("paper:" + name).Link
	until(n.T, "the reporter to know the copy and its key", func() bool {
		if _, err := n.reporter.PublicCopy(n.Context(), testnet.Doc("paper:"+name)); err != nil {
			return false
		}
		_, err := n.reporter.Publish(n.Context(), client.PublishRequest{Doc: testnet.Doc("paper:" + name), Wait: client.Replicated})
		return err == nil
	})
	n.editor.AwaitText("paper/@public:"+name, text)
	until(n.T, "the editor to have the update", func() bool {
		return len(must(n.editor.Log(n.Context(), testnet.Doc("paper/@public:"+name)))(n.T)) == 2
	})
	return link
}

// whileAlone lets the reporter act with no other peer running, and leaves her device stopped.
func (n paper) whileAlone(act func()) {
	others := []*testnet.Peer{n.host, n.editor, n.intern}
	for _, p := range others {
		p.Stop()
	}
	if n.reporter.Running == nil {
		n.reporter.Start()
	}
	act()
	n.reporter.Stop()
	for _, p := range others {
		p.Start()
	}
}

// publishUnseen writes and publishes a text on the reporter's device alone.
func (n paper) publishUnseen(doc, text string) client.Published {
	n.reporter.Write(doc, text, client.Local)
	return must(n.reporter.Publish(n.Context(), client.PublishRequest{Doc: testnet.Doc(doc), Wait: client.Local}))(n.T)
}

// reporterReturns waits until the host and the editor have all that she did.
func (n paper) reporterReturns() {
	n.reporter.Start().Write("paper:back.md", "Back.", client.Replicated)
	n.editor.AwaitText("paper:back.md", "Back.")
	n.reporter.AwaitStatus("to have sent everything", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 })
	n.serves(n.publish("paper:back.md").Link, "Back.") // so the host answers outsiders again
}

func TestAWithdrawalWinsOverUpdatesThatHadNotSeenIt(t *testing.T) {
	for name, end := range map[string]func(n paper, doc client.Doc){
		"withdrawn": func(n paper, doc client.Doc) {
			must(n.editor.Withdraw(n.Context(), client.WithdrawRequest{Doc: doc}))(n.T)
		},
		"erased": func(n paper, doc client.Doc) { must(n.editor.Erase(n.Context(), client.EraseRequest{Doc: doc}))(n.T) },
	} {
		t.Run(name, func(t *testing.T) {
			n, story := twoPublishers(t), testnet.Doc("paper:story.md")
			link := n.publishForBoth(story.Path, "First.")
			n.serves(link, "First.")
			n.reporter.Stop()
			end(n, story)
			n.whileAlone(func() {
				for range 3 {
					n.publishUnseen(story.String(), "Ines told us.")
				}
			})
			n.reporterReturns()
			must(0, n.intern.Unfollow(t.Context(), must(n.intern.Follow(t.Context(), link))(t).Resource))(t)
			n.serves(link, "")
			if public := n.public(); len(public) > 1 {
				t.Errorf("%q are public", public)
			}
		})
	}
}

func TestHostsAndFollowersPickTheSameOfTwoUpdates(t *testing.T) {
	n, story := twoPublishers(t), "paper:story.md"
	link := n.publishForBoth("story.md", "First.")
	var unseen vault.Entry
	n.whileAlone(func() {
		n.publishUnseen(story, "An update.")
		n.publishUnseen(story, "Another.")
		at := located(t, n.reporter, "paper/@public:story.md")
		unseen = must(n.reporter.Running.Publishing.Vault.Stat(at.Scope, at.Resource, [32]byte{}))(t)
	})
	until(t, "the clock to pass those updates", func() bool { return time.Now().Unix() > int64(unseen.Serial) })
	n.editor.Write(story, "A correction.", client.Saved)
	n.publish(story)
	n.serves(link, "A correction.")
	n.reporterReturns()
	n.reporter.AwaitText("paper/@public:story.md", "A correction.")
	until(t, "the follower to be current", func() bool { return !must(n.intern.Follow(t.Context(), link))(t).Stale })
	n.serves(link, "A correction.")
}

func TestAPublicDocumentHasNotItsFilesDate(t *testing.T) {
	n, doc, opts := newPaper(t), testnet.Doc("paper/@public:memo.txt"), confirmed
	opts.Time = time.Date(2017, 7, 14, 0, 0, 0, 0, time.UTC)
	must(n.editor.Put(t.Context(), doc, strings.NewReader("The memo."), opts))(t)
	if shown := must(n.editor.Stat(t.Context(), doc))(t).Time; shown.Year() == 2017 {
		t.Errorf("it is dated %v", shown)
	}
}

func TestAPublicationThatMissedAWithdrawalStaysDownBehindALaterOne(t *testing.T) {
	n, story := twoPublishers(t), testnet.Doc("paper:story.md")
	link := n.publishForBoth(story.Path, "First.")
	n.reporter.Stop()
	must(n.editor.Withdraw(t.Context(), client.WithdrawRequest{Doc: story}))(t)
	n.whileAlone(func() {
		must(n.reporter.Withdraw(t.Context(), client.WithdrawRequest{Doc: story, Wait: client.Local}))(t)
		n.publishUnseen(story.String(), "Ines told us.")
	})
	n.reporterReturns()
	n.serves(link, "")
	n.awaitPublicHistory(story.Path)
	n.editor.Write(story.String(), "A clerk told us.", client.Saved)
	n.publish(story.String())
	n.serves(link, "A clerk told us.")
}

func TestErasingAVersionTakesDownAPublicationOfItThatComesLater(t *testing.T) {
	n, story := twoPublishers(t), testnet.Doc("paper:story.md")
	link := n.publishForBoth(story.Path, "First.")
	slip := n.editor.Write(story.String(), "Ines told us.", client.Saved)
	n.reporter.AwaitText(story.String(), "Ines told us.")
	n.whileAlone(func() {
		justHeard(n.reporter)
		must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: story, Wait: client.Local}))(t)
	})
	n.editor.Write(story.String(), "A clerk told us.", client.Saved)
	must(n.editor.Erase(t.Context(), eraseOf(story.String(), slip.Version)))(t)
	n.reporterReturns()
	n.awaitPublicHistory(story.Path)
	n.serves(link, "")
}

// publishedApart returns the links of a story that each admin has published without the other. The reporter has yet to return.
func (n paper) publishedApart(story string) (links []string) {
	n.editor.Write(story, "Ines told us.", client.Replicated)
	n.reporter.AwaitText(story, "Ines told us.")
	n.whileAlone(func() { links = append(links, n.publishUnseen(story, "Ines told us.").Link) })
	return append(links, n.publish(story).Link)
}

// awaitBoth waits until those copies are up, and the editor knows it. Before that, a cut in the story would take the reporter's down.
func (n paper) awaitBoth(links []string) {
	n.Helper()
	for _, link := range links {
		n.serves(link, "Ines told us.")
	}
	until(n.T, "word of both copies", func() bool {
		public := must(n.editor.Publications(n.Context(), ""))(n.T)
		return len(public) == 3 && !slices.ContainsFunc(public, func(p client.Publication) bool { return !p.State.Reached(client.Saved) })
	})
}

// updateIsWithdrawn has the editor publish a story again while the host is down, and withdraws the copy that has its name while she waits.
func (n paper) updateIsWithdrawn(name string) (update client.Published, err error) {
	n.editor.Write("paper:"+name, "A clerk told us.", client.Saved)
	for _, p := range []*testnet.Peer{n.reporter, n.intern, n.host} {
		p.Stop()
	}
	justHeard(n.editor)
	var waiting sync.WaitGroup
	waiting.Go(func() {
		update, err = n.editor.Publish(n.Context(), client.PublishRequest{Doc: testnet.Doc("paper:" + name)})
	})
	original := located(n.T, n.editor, "paper:"+name).Doc()
	n.editor.AwaitText("paper/@public:"+name, "A clerk told us.")
	until(n.T, "the update's links", func() bool {
		return !slices.ContainsFunc(n.editor.Running.Publishing.Publications().Copies(original), func(c publication.Copy) bool { return c.Link.Version != c.Public.Version })
	})
	must(n.editor.Withdraw(n.Context(), client.WithdrawRequest{Doc: testnet.Doc("paper/@public:" + name), Wait: client.Local}))(n.T)
	n.host.Start()
	n.intern.Start()
	waiting.Wait()
	return update, err
}

func TestAnUpdateThatIsWithdrawnBeforeItIsSavedSaysSo(t *testing.T) {
	n := newPaper(t)
	n.editor.Write("paper:story.md", "Ines told us.", client.Saved)
	link := n.publish("paper:story.md").Link
	_, err := n.updateIsWithdrawn("story.md")
	if wantCode(t, err, client.CodeInDoubt); !strings.Contains(fmt.Sprint(err), "may have been public") {
		t.Errorf("it says %v", err)
	}
	n.serves(link, "")
}

func TestAnUpdateStandsThoughOneOfItsCopiesIsWithdrawnBeforeItIsSaved(t *testing.T) {
	n := twoPublishers(t)
	links := n.publishedApart("paper:story.md")
	n.reporterReturns()
	n.awaitBoth(links)
	n.serves(must(n.updateIsWithdrawn("story.md"))(t).Link, "A clerk told us.")
}

// publishProvisionally leaves the reporter's home as release 0.6.0 did after an offline publication, and returns the link.
func (n paper) publishProvisionally(name, text string) string {
	source := must(item.ParseID(n.reporter.Write("paper:"+name, text, client.Local).Version))(n.T)
	s, original := n.reporter.Running.Publishing, located(n.T, n.reporter, "paper:"+name).Doc()
	w := vault.Write{Path: name, New: true, Signing: vault.Provisional}
	copied := must(s.Vault.Put(n.Context(), publication.ScopeOf(original.Scope.Space), w, strings.NewReader(text)))(n.T)
	must(0, s.Publications().Record(original, source, copied))(n.T)
	return must(n.reporter.PublicCopy(n.Context(), testnet.Doc("paper:"+name)))(n.T).Link
}

// A colleague can correct a provisional copy just as its device signs it for everyone. The higher serial is then shown.
func TestSigningACopyForEveryoneDoesNotOvertakeACorrectionOfIt(t *testing.T) {
	n := twoPublishers(t)
	n.editor.Write("paper:hello.md", "Hello.", client.Replicated)
	n.reporter.AwaitText("paper:hello.md", "Hello.")
	serial := func() document.Serial {
		at := located(t, n.reporter, "paper/@public:story.md")
		return must(n.reporter.Running.Publishing.Vault.Stat(at.Scope, at.Resource, [32]byte{}))(t).Serial
	}
	var link string
	var correction document.Serial
	n.whileAlone(func() {
		link = n.publishProvisionally("story.md", "Ines told us.")
		correction = serial().Next(time.Now(), false)
	})
	n.reporterReturns()
	if n.serves(link, "Ines told us."); serial() >= correction {
		t.Errorf("the old text has the serial %d, and a correction would have %d", serial(), correction)
	}
}

func TestBothCopiesOfAStoryThatWasPublishedApartAreUpdatedAndWithdrawn(t *testing.T) {
	for name, end := range map[string]func(n paper, doc client.Doc){
		"withdrawn": func(n paper, doc client.Doc) {
			must(n.editor.Withdraw(n.Context(), client.WithdrawRequest{Doc: doc}))(n.T)
		},
		"deleted": func(n paper, doc client.Doc) { must(n.editor.Remove(n.Context(), doc, client.WriteOptions{}))(n.T) },
		"erased":  func(n paper, doc client.Doc) { must(n.editor.Erase(n.Context(), client.EraseRequest{Doc: doc}))(n.T) },
	} {
		t.Run(name, func(t *testing.T) {
			n, story := twoPublishers(t), "paper:story.md"
			links := n.publishedApart(story)
			n.reporterReturns()
			n.awaitBoth(links)
			n.editor.Write(story, "A clerk told us.", client.Saved)
			testnet.Eventually(t, "the key of the second", func() error {
				_, err := n.editor.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(story)})
				return err
			})
			for _, link := range links {
				n.serves(link, "A clerk told us.")
			}
			n.reporter.Stop()
			end(n, testnet.Doc(story))
			n.editor.Stop()
			for _, link := range links {
				n.serves(link, "")
			}
		})
	}
}

func TestASecondCopyThatComesAfterTheWithdrawalIsWithdrawnToo(t *testing.T) {
	n, story := twoPublishers(t), "paper:story.md"
	links := n.publishedApart(story)
	must(n.editor.Withdraw(t.Context(), client.WithdrawRequest{Doc: testnet.Doc(story)}))(t)
	n.reporterReturns()
	until(t, "the second copy to come and go", func() bool {
		return len(must(n.editor.List(t.Context(), "paper/@public", client.ListOptions{Deleted: true}))(t)) >= 2 && len(n.public()) == 1
	})
	n.serves(links[0], "")
	n.serves(n.publish(story).Link, "Ines told us.")
}

func TestADraftThatWasReplacedNoLongerWithdrawsTheStory(t *testing.T) {
	for name, end := range map[string]func(n paper, draft client.Doc) any{
		"a writer deletes it": func(n paper, draft client.Doc) any {
			return must(n.reporter.Remove(n.Context(), draft, client.WriteOptions{}))(n.T).Takedown
		},
		"a writer moves and deletes it": func(n paper, draft client.Doc) any {
			moved := testnet.Doc("paper/probe:draft.md")
			must(n.reporter.Move(n.Context(), draft, moved, client.WriteOptions{}))(n.T)
			return must(n.reporter.Remove(n.Context(), moved, client.WriteOptions{}))(n.T).Takedown
		},
		"an admin erases it": func(n paper, draft client.Doc) any {
			erased := must(n.editor.Erase(n.Context(), client.EraseRequest{Doc: draft}))(n.T)
			n.awaitPublicHistory("port.md", "The story.")
			return erased.Withdrawn
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx, draft := newPaper(t), t.Context(), testnet.Doc("paper:draft.md")
			must(n.editor.CreateGroup(ctx, "paper/desk"))(t)
			n.editor.Write(draft.String(), "More soon.", client.Saved)
			n.editor.Write("paper/desk:story.md", "The story.", client.Saved)
			link := must(n.editor.Publish(ctx, client.PublishRequest{Doc: draft, As: "port.md"}))(t).Link
			until(t, "the link", func() bool { _, err := n.reporter.PublicCopy(ctx, draft); return err == nil })
			must(n.editor.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper/desk:story.md"), As: "port.md", Replace: true}))(t)
			n.reporter.AwaitText("paper/@public:port.md", "The story.")
			if told := fmt.Sprint(end(n, draft)); told != "<nil>" && told != "[]" {
				t.Errorf("the user is told of %s", told)
			}
			n.reporter.Write("paper:after.md", "After.", client.Replicated)
			n.editor.AwaitText("paper:after.md", "After.")
			must(n.editor.Running.Publishing.WithdrawDue(ctx, located(t, n.editor, "paper:after.md").Scope.Space, nil))(t)
			n.editor.AwaitText("paper/@public:port.md", "The story.")
			n.serves(link, "The story.")
		})
	}
}

func TestAMoveToAnotherSpaceWithdrawsThePublicCopy(t *testing.T) {
	n, ctx, story := newPaper(t), t.Context(), testnet.Doc("paper:story.md")
	must(n.editor.CreateSpace(ctx, client.SpaceRequest{Name: "archive", Hosts: []string{n.host.Self.Card}}))(t)
	n.editor.Write(story.String(), "A story.", client.Replicated)
	link := n.publish(story.String()).Link
	n.serves(link, "A story.")
	if moved := must(n.editor.Move(ctx, story, testnet.Doc("archive:story.md"), client.WriteOptions{}))(t); moved.Takedown == nil || !moved.Takedown.Confirmed {
		t.Fatalf("the mover is told %+v", moved)
	}
	n.serves(link, "")
	n.serves(n.publish("archive:story.md").Link, "A story.")
}

func TestACopyStaysUpIfItsOriginalWasMovedWithNoRecordOfTheMove(t *testing.T) {
	n, ctx, links := newPaper(t), t.Context(), map[string]string{}
	v, probe := n.editor.Running.Publishing.Vault, must(n.editor.Running.Names.Scope("paper/probe"))(t)
	for _, name := range []string{"moved.md", "deleted.md"} {
		n.editor.Write("paper:"+name, "A story.", client.Replicated)
		links[name] = n.publish("paper:" + name).Link
		// The rest is what release 0.2.0 stored.
		at, public := located(t, n.editor, "paper:"+name), located(t, n.editor, "paper/@public:"+name)
		must(v.SetNote(at.Scope, "published/"+at.Resource.String(), public.Resource[:]))(t)
		if content := must(v.Open(at.Scope, at.Resource, [32]byte{}))(t); name == "moved.md" {
			must(v.Put(ctx, probe, vault.Write{Path: name, New: true, Time: content.Entry.Time}, content))(t)
		}
		must(v.Remove(ctx, at.Scope, at.Resource))(t)
	}
	moved := testnet.Doc("paper/probe:moved.md")
	until(t, "the link to follow", func() bool { _, err := n.editor.PublicCopy(ctx, moved); return err == nil })
	n.serves(links["deleted.md"], "")
	n.serves(links["moved.md"], "A story.")
	must(n.editor.Remove(ctx, moved, client.WriteOptions{}))(t)
	n.serves(links["moved.md"], "")
}

func TestDeletingASpaceSaysThatItsPublicCopiesAreWithdrawn(t *testing.T) {
	n := newPaper(t)
	n.editor.Write("paper:story.md", "A story.", client.Replicated)
	link := n.publish("paper:story.md").Link
	if gone := must(n.editor.DeleteScope(t.Context(), client.DeleteScopeRequest{Scope: "paper"}))(t); len(gone.Withdrawn) != 1 || len(gone.Stays) > 0 {
		t.Errorf("the owner is told %+v", gone)
	}
	n.serves(link, "")
}

func TestAPublicationThatCrossedAMoveBelongsToTheStoryAtItsNewPlace(t *testing.T) {
	const moved = "paper/probe:story.md"
	for name, end := range map[string]func(n paper){
		"withdrawn": func(n paper) {
			must(n.editor.Withdraw(n.Context(), client.WithdrawRequest{Doc: testnet.Doc(moved)}))(n.T)
		},
		"version erased": func(n paper) {
			named := must(n.editor.Stat(n.Context(), testnet.Doc(moved)))(n.T).Version
			n.editor.Write(moved, "A clerk told us.", client.Saved)
			must(n.editor.Erase(n.Context(), client.EraseRequest{Doc: testnet.Doc(moved), Version: named}))(n.T)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, story := twoPublishers(t), "paper:story.md"
			n.editor.Write(story, "Ines told us.", client.Replicated)
			n.reporter.AwaitText(story, "Ines told us.")
			var link string
			n.whileAlone(func() {
				link = must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(story), Wait: client.Local}))(t).Link
			})
			must(n.editor.Move(t.Context(), testnet.Doc(story), testnet.Doc(moved), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
			n.reporterReturns()
			n.serves(link, "Ines told us.")
			until(t, "word of the copy", func() bool { _, err := n.editor.PublicCopy(t.Context(), testnet.Doc(moved)); return err == nil })
			end(n)
			n.serves(link, "")
		})
	}
}
