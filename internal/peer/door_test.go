package peer_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/net/wire"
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
	wire.TCP
	hosts []*testnet.Peer
}

func (s *shunning) Dial(ctx context.Context, address string) (net.Conn, error) {
	if slices.ContainsFunc(s.hosts, func(host *testnet.Peer) bool { return host.Config.Listen == address }) {
		return nil, net.ErrClosed
	}
	return s.TCP.Dial(ctx, address)
}

func TestATextLeavesOnlyAfterWordFromMostHosts(t *testing.T) {
	t.Parallel()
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
				if copies := must(n.reporter.Publications(t.Context(), ""))(t); len(copies) > 0 {
					t.Errorf("the space's readers will get %+v", copies)
				}
				if want == "" {
					must(n.reporter.Withdraw(t.Context(), client.WithdrawRequest{Doc: testnet.Doc(probeStory)}))(t)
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

func TestAWriterIsWarnedThatAGuestMayHaveCutWhatHeCopies(t *testing.T) {
	n, ctx, story := newPaper(t), t.Context(), testnet.Doc("paper/probe:story.md")
	n.editor.Write(story.String(), "Ines told us.", client.Replicated)
	must(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: testnet.Device(t, "Ines", n.host).Self.Card, Level: client.Write}))(t)
	until(t, "the reporter to know of the share", func() bool { shares, _ := n.reporter.Shares(ctx, story); return len(shares) == 1 })
	for p, want := range map[*testnet.Peer]int{n.reporter: 1, n.editor: 0} {
		if got := heldFor(t, errorOf(p.Copy(ctx, client.Selection{Doc: story}, testnet.Doc("paper:story.md"), unasked))).Warnings; len(got) != want {
			t.Errorf("%s is warned of %+v", p.Self.Name, got)
		}
	}
}
