package peer_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

func heardAlready(context.Context, vault.Scope) error { return nil }

// justHeard makes a device act, until its next start, as one that is cut off just after the hosts have answered.
func justHeard(p *testnet.Peer) { p.Running.Door.Hear = heardAlready }

func (n paper) awaitNeverPublic() {
	space := must(n.reporter.Running.Names.Space("paper"))(n.T)
	until(n.T, "word that it stayed private", func() bool { return len(n.reporter.Running.Publishing.NeverPublic(space)) > 0 })
}

func TestAnOfflinePublicationGoesUpOnlyIfItsStoryIsUntouched(t *testing.T) {
	const story, named = "paper:story.md", "Ines told us."
	for kind, before := range map[string]string{"first": "", "update": "A story."} {
		for change, text := range map[string]string{"untouched": "", "cut": "A clerk told us.", "added to": named + " And more."} {
			t.Run(kind+"/"+change, func(t *testing.T) {
				n, link := twoPublishers(t), ""
				if before != "" {
					n.publishForBoth("story.md", before)
				}
				n.editor.Write(story, named, client.Replicated)
				n.reporter.AwaitText(story, named)
				n.whileAlone(func() {
					link = must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(story), Wait: client.Local}))(t).Link
				})
				if text == "" {
					n.reporter.Start()
					n.serves(link, named)
					return
				}
				n.editor.Write(story, text, client.Replicated)
				n.reporter.Start()
				n.awaitNeverPublic()
				n.serves(link, before)
			})
		}
	}
}

// shunning is a network in which some addresses cannot be reached.
type shunning struct {
	testnet.TCP
	hosts []*testnet.Peer
}

func (s *shunning) Dial(ctx context.Context, address string) (net.Conn, error) {
	if slices.ContainsFunc(s.hosts, func(host *testnet.Peer) bool { return host.Config.Listen == address }) {
		return nil, net.ErrClosed
	}
	return s.TCP.Dial(ctx, address)
}

func TestATextLeavesOnlyAfterWordFromMostHosts(t *testing.T) {
	testnet.Virtual(t, testATextLeavesOnlyAfterWordFromMostHosts)
}

func testATextLeavesOnlyAfterWordFromMostHosts(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	ana, gus := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Gus", hosts...)
	newSpace(t, ana, "news", hosts...)
	ana.Write("news:story.md", draft, client.Replicated)
	share := client.ShareRequest{Doc: testnet.Doc("news:story.md"), Who: gus.Self.Card, Level: client.Read}
	share.Timeout = client.Duration(testnet.Patience)
	must(ana.ShareDocument(ctx, share))(t)

	ana.Stop()
	ana.Config.Network = &shunning{hosts: hosts[1:]} // The one that she reaches has the word of the others.
	must(ana.Start().ShareDocument(ctx, client.ShareRequest{Doc: share.Doc, Who: testnet.Device(t, "Hal", hosts...).Self.Card, Level: client.Read, Waiting: share.Waiting}))(t)
	ana.Stop()
	ana.Config.Network = new(shunning)
	hosts[0].Stop()
	must(ana.Start().ShareDocument(ctx, share))(t)
	hosts[1].Stop()
	share.Timeout = client.Duration(300 * time.Millisecond)
	wantCode(t, errorOf(ana.ShareDocument(ctx, share)), client.CodeUnavailable)
}

func TestAGroupsStoryThatIsPublishedOfflineIsKeptFromTheRestOfTheSpace(t *testing.T) {
	for _, want := range []string{"Ines told us.", ""} {
		t.Run(want, func(t *testing.T) {
			n, link := twoPublishers(t), ""
			n.editor.Write(probeStory, "A story.", client.Replicated)
			n.reporter.AwaitText(probeStory, "A story.")
			n.whileAlone(func() {
				link = n.publishUnseen(probeStory, "Ines told us.").Link
				if copies := must(n.reporter.List(t.Context(), "paper/@public", client.ListOptions{}))(t); len(copies) > 0 {
					t.Errorf("the space's readers will get %+v", copies)
				}
				if want == "" {
					must(n.reporter.Withdraw(t.Context(), client.WithdrawRequest{Doc: testnet.Doc(probeStory), Wait: client.Local}))(t)
				}
			})
			n.reporterReturns()
			n.serves(link, want)
		})
	}
}

func TestAnOfflinePublicationOutlastsItsAuthorsOwnLaterWork(t *testing.T) {
	const story, cut = "paper:story.md", "A clerk told us."
	for kind, before := range map[string]string{"first": "", "update": "Ines told us."} {
		for work, do := range map[string]func(paper){
			"edit": func(n paper) { n.reporter.Write(story, cut+" Ask the port.", client.Local) },
			"move": func(n paper) {
				must(n.reporter.Move(n.Context(), testnet.Doc(story), testnet.Doc("paper/probe:story.md"), local))(n.T)
			},
		} {
			t.Run(kind+"/"+work, func(t *testing.T) {
				n, link := twoPublishers(t), ""
				n.editor.Write("paper/probe:here.md", "Here.", client.Replicated)
				if n.reporter.AwaitText("paper/probe:here.md", "Here."); before != "" {
					n.publishForBoth("story.md", before)
				}
				n.whileAlone(func() {
					link = n.publishUnseen(story, cut).Link
					do(n)
				})
				n.reporter.Start()
				n.serves(link, cut)
			})
		}
	}
}

func TestASecondOfflineUpdateKeepsTheNameThatTheFirstChose(t *testing.T) {
	n := twoPublishers(t)
	link := n.publishForBoth("Ines.md", "The prot paid.")
	n.whileAlone(func() {
		must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("paper:Ines.md"), As: "Interview.md", Wait: client.Local}))(t)
		n.publishUnseen("paper:Ines.md", "The port paid.")
	})
	n.reporter.Start()
	n.serves(link, "The port paid.")
	if name := must(n.intern.Follow(t.Context(), link))(t).Path; name != "Interview.md" {
		t.Errorf("it is public as %q", name)
	}
}

func TestAWritersCopyWaitsForAnAdminToTakeInAGuestsCut(t *testing.T) {
	for name, way := range map[string]func(paper, client.Doc, client.WriteOptions) error{
		"copy": func(n paper, story client.Doc, o client.WriteOptions) error {
			return errorOf(n.reporter.Copy(n.Context(), client.Selection{Doc: story}, testnet.Doc("paper:story.md"), o))
		},
		"move": func(n paper, story client.Doc, o client.WriteOptions) error {
			return errorOf(n.reporter.Move(n.Context(), story, testnet.Doc("paper:story.md"), o))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx, story := newPaper(t), t.Context(), testnet.Doc("paper/probe:story.md")
			ines := testnet.Device(t, "Ines", n.host)
			n.editor.Write(story.String(), "Ines told us.", client.Replicated)
			shared := must(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: ines.Self.Card, Level: client.Write}))(t)
			must(ines.Join(ctx, shared.Link))(t)
			ines.AwaitText(shared.Group+":story.md", "Ines told us.")
			until(t, "the reporter to know of the share", func() bool { shares, _ := n.reporter.Shares(ctx, story); return len(shares) == 1 })
			n.editor.Stop()
			ines.Write(shared.Group+":story.md", "A clerk told us.", client.Replicated)
			yes := confirmed
			yes.Timeout = time.Second
			wantCode(t, way(n, story, yes), client.CodeUnavailable)
			n.editor.Start()
			yes.Timeout = testnet.Patience
			must(0, way(n, story, yes))(t)
			n.intern.AwaitText("paper:story.md", "A clerk told us.")
		})
	}
}

func TestAShareThatHasEndedHoldsUpNoCopy(t *testing.T) {
	n, ctx, story := newPaper(t), t.Context(), testnet.Doc("paper/probe:story.md")
	ines := testnet.Device(t, "Ines", n.host).Self
	n.editor.Write(story.String(), "A clerk told us.", client.Replicated)
	shared := must(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: ines.Card, Level: client.Write}))(t)
	must(n.editor.Running.Guests.End(ctx, client.UnshareRequest{Doc: story, Who: ines.Person}))(t)
	n.reporter.AwaitText(story.String(), "A clerk told us.")
	until(t, "the admin's last word", func() bool {
		return len(n.reporter.Running.Door.Vault.Topics(located(t, n.reporter, story.String()).Scope, "share-answered/"+shared.Group)) > 0
	})
	n.editor.Stop()
	must(n.reporter.Copy(ctx, client.Selection{Doc: story}, testnet.Doc("paper:story.md"), confirmed))(t)
}

func TestWhoeverCopiedOrPublishedIsToldOfACutThatCrossedIt(t *testing.T) {
	const story, longer, named = "paper/probe:story.md", "paper/probe:longer.md", "Ines told us."
	for name, send := range map[string]func(paper, string){
		"copy": func(n paper, doc string) {
			must(n.editor.Copy(n.Context(), client.Selection{Doc: testnet.Doc(doc)}, testnet.Doc("paper:"+testnet.Doc(doc).Path), confirmed))(n.T)
		},
		"publication": func(n paper, doc string) { n.publish(doc) },
	} {
		for kind, cut := range map[string]func(paper){
			"words":   func(n paper) { n.reporter.Write(story, "A clerk told us.", client.Local) },
			"no text": func(n paper) { n.reporter.Write(story, "\x00\x01", client.Local) },
			"name": func(n paper) {
				must(n.reporter.Move(n.Context(), testnet.Doc(story), testnet.Doc("paper/probe:other story.md"), local))(n.T)
			},
		} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				n := newPaper(t)
				told := func(path string) bool {
					return slices.ContainsFunc(must(n.editor.Status(t.Context()))(t).Spaces[0].Problems, func(line string) bool {
						return strings.Contains(line, path) && strings.Contains(line, "taken out")
					})
				}
				for _, doc := range []string{longer, story} {
					n.editor.Write(doc, named, client.Replicated)
					n.reporter.AwaitText(doc, named)
				}
				n.whileAlone(func() {
					n.reporter.Write(longer, named+" And more.", client.Local)
					cut(n)
				})
				n.editor.Write("paper:back.md", "Back.", client.Replicated)
				send(n, longer)
				send(n, story)
				n.editor.Stop()
				n.editor.Start()
				n.reporter.Start()
				n.editor.AwaitText(longer, named+" And more.")
				if until(t, "word of the cut", func() bool { return told("story.md") }); told("longer.md") {
					t.Error("an addition was taken for a cut")
				}
				if name == "publication" && kind == "words" {
					if send(n, story); told("story.md") {
						t.Error("the word outlasts an update")
					}
				}
			})
		}
	}
}
