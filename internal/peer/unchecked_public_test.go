package peer_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnUnansweredPublicationIsUndoneAfterARestart(t *testing.T) {
	for _, doc := range []string{"desk:story", "desk:public"} {
		t.Run(doc, func(t *testing.T) {
			t.Parallel()
			d, disk := deskThatCanFill(t)
			d.host.Stop()
			justHeard(d.ana)
			ctx, cancel := context.WithCancel(t.Context())
			ended := make(chan error)
			go func() {
				ended <- errorOf(d.ana.Running.Publishing.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(doc), As: "slip", Timeout: client.Duration(10 * testnet.Patience)}))
			}()
			original := located(t, d.ana, doc).Doc()
			until(t, "the copy and its link", func() bool {
				copies := d.ana.Running.Publishing.Publications().Copies(original)
				return len(copies) == 1 && copies[0].Public.Path == "slip" && copies[0].Link.Version == copies[0].Public.Version
			})
			must(0, d.ana.Sync(t.Context()))(t)
			disk.SetCapacity(0)
			noticeFullDisk(d)
			cancel()
			wantCode(t, <-ended, client.CodeInDoubt)

			d.ana.CutPower(disk)
			disk.SetCapacity(-1)
			d.ana.Start()
			until(t, "the undoing", func() bool {
				public, err := d.ana.Publications(t.Context(), "")
				return err == nil && len(public) == 1 && public[0].Path == "public"
			})
		})
	}
}

func TestAnAnsweredPublicationKeepsItsOriginalThroughAPowerCut(t *testing.T) {
	d, disk := deskThatCanFill(t)
	d.host.Stop()
	justHeard(d.ana)
	must(d.ana.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("desk:story"), Wait: client.Local}))(t)
	d.ana.CutPower(disk)
	d.ana.Start()
	if copies := d.ana.Running.Publishing.Publications().Copies(located(t, d.ana, "desk:story").Doc()); len(copies) != 1 {
		t.Errorf("the story has %d public copies", len(copies))
	}
}

func TestAnAnsweredOfflinePublicationGoesUpAfterAPowerCut(t *testing.T) {
	d, disk := deskThatCanFill(t)
	d.host.Stop()
	must(d.ana.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("desk:story"), Wait: client.Local}))(t)
	d.ana.CutPower(disk)
	d.host.Start()
	d.ana.Start()
	d.ana.AwaitText("desk/@public:story", string(must(d.ana.ReadAll(t.Context(), testnet.Doc("desk:story"), ""))(t)))
}

// hostsWouldGet counts the documents in the reporter's public scope, which are not encrypted.
func (n paper) hostsWouldGet() int {
	space := must(n.reporter.Running.Names.Space("paper"))(n.T)
	return len(n.reporter.Running.Publishing.Node.Reader.Documents(space, space.Public()))
}

func (n paper) isToldItIsNotPublic() bool {
	return slices.ContainsFunc(must(n.reporter.Status(n.Context()))(n.T).Spaces, func(s client.SpaceStatus) bool {
		return strings.Contains(strings.Join(s.Problems, "\n"), `"story.md", which you published`)
	})
}

func TestAnOfflinePublicationOfAStoryThatHasEndedIsNeverPublic(t *testing.T) {
	story := testnet.Doc("paper:story.md")
	withdrawn := func(doc string) func(paper) {
		return func(n paper) {
			n.publish(story.String())
			must(n.editor.Withdraw(n.Context(), client.WithdrawRequest{Doc: testnet.Doc(doc)}))(n.T)
		}
	}
	for name, end := range map[string]func(paper){
		"withdrawn":                    withdrawn(story.String()),
		"withdrawn by its public name": withdrawn("paper/@public:story.md"),
		"a name was cut":               func(n paper) { n.editor.Write(story.String(), "A clerk told us.", client.Replicated) },
		"deleted":                      func(n paper) { must(n.editor.Remove(n.Context(), story, client.WriteOptions{}))(n.T) },
	} {
		t.Run(name, func(t *testing.T) {
			n := twoPublishers(t)
			n.editor.Write(story.String(), "Ines told us.", client.Replicated)
			n.reporter.AwaitText(story.String(), "Ines told us.")
			var unseen client.Published
			n.whileAlone(func() {
				for range 2 {
					if unseen = must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: story, Wait: client.Local}))(t); n.hostsWouldGet() > 0 {
						t.Error("a host could read it before anyone has checked it")
					}
				}
			})
			end(n)
			n.reporterReturns()
			until(t, "the reporter to withdraw it", func() bool {
				return errorOf(n.reporter.Stat(t.Context(), testnet.Doc("paper/@public:back.md"))) == nil && len(must(n.reporter.Publications(t.Context(), ""))(t)) == 1
			})
			n.serves(unseen.Link, "")
			n.reporter.Stop()
			n.reporter.Start()
			until(t, "the reporter to be told", n.isToldItIsNotPublic)
			if name != "deleted" {
				must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: story}))(t)
				if n.isToldItIsNotPublic() {
					t.Error("the notice outlasts a new publication")
				}
			}
		})
	}
}

func TestAnOfflinePublicationGoesUpOnceItsDeviceHasCaughtUp(t *testing.T) {
	n := twoPublishers(t)
	n.editor.Write("paper:hello.md", "Hello.", client.Replicated)
	n.reporter.AwaitText("paper:hello.md", "Hello.")
	var link string
	n.whileAlone(func() { link = n.publishUnseen("paper:story.md", "A story.").Link })
	n.reporterReturns()
	n.serves(link, "A story.")
	must(n.reporter.Remove(t.Context(), testnet.Doc("paper:story.md"), client.WriteOptions{}))(t)
	n.serves(link, "")
	n.awaitPublicHistory("story.md")
	if n.isToldItIsNotPublic() {
		t.Error("it is said never to have been public")
	}
}

func TestACopyComesDownOnceNobodyWatchesItsOriginalInAnotherSpace(t *testing.T) {
	for _, left := range []string{"paper", "archive"} {
		t.Run("the mover leaves "+left, func(t *testing.T) {
			n, ctx, from := newPaper(t), t.Context(), testnet.Doc("paper:story.md")
			archivist := testnet.Device(t, "Archivist", n.host)
			must(archivist.CreateSpace(ctx, client.SpaceRequest{Name: "archive", Hosts: []string{n.host.Self.Card}}))(t)
			archivist.Share(n.reporter, "archive", client.Write)
			n.editor.Write(from.String(), "A story.", client.Replicated)
			link := n.publish(from.String()).Link
			n.moveAsBefore(n.reporter, from, testnet.Doc("archive:story.md"))
			n.reporter.Write("paper:after.md", "It has moved.", client.Saved)
			n.editor.AwaitText("paper:after.md", "It has moved.")
			archivist.AwaitText("archive:story.md", "A story.")
			must(n.editor.Running.Publishing.WithdrawDue(ctx, located(t, n.editor, "paper:after.md").Scope.Space, nil))(t)
			if len(n.public()) != 1 {
				t.Fatal("it came down while its mover was in both spaces")
			}
			owner := map[string]*testnet.Peer{"paper": n.editor, "archive": archivist}[left]
			must(owner.Revoke(ctx, client.RevokeRequest{Who: n.reporter.Self.Card, Scope: left}))(t)
			n.serves(link, "")
		})
	}
}
