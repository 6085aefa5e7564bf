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
