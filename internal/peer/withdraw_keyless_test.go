package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnOwnerWithoutThePublishersKeyTakesStoriesDownAndCorrectsThem(t *testing.T) {
	testnet.Virtual(t, testAnOwnerWithoutThePublishersKeyTakesStoriesDownAndCorrectsThem)
}

func testAnOwnerWithoutThePublishersKeyTakesStoriesDownAndCorrectsThem(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	deputy, trustee := newDecider(t, "Deputy", host), newDecider(t, "Trustee", host)
	n := paper{t, host, testnet.Device(t, "Editor", host), deputy.Peer, testnet.Device(t, "Reader", host)}
	space := must(n.editor.CreateSpace(ctx, client.SpaceRequest{Name: "paper", Hosts: []string{host.Self.Card}, Trustees: client.Quorum{People: []string{trustee.Self.Card}}}))(t).Space
	n.editor.Share(deputy.Peer, "paper", client.Write)
	var links []string
	for _, doc := range []string{"paper:withdrawn.md", "paper:erased.md", "paper:deleted.md"} {
		n.editor.Write(doc, "It names Robin.", client.Replicated)
		links = append(links, n.publish(doc).Link)
		n.serves(links[len(links)-1], "It names Robin.")
		testnet.Eventually(t, "the deputy to know the copy", func() error { return errorOf(deputy.PublicCopy(ctx, testnet.Doc(doc))) })
	}
	n.editor.Stop()
	change := deputy.propose(t, client.OwnersRequest{Space: space, Add: []string{"me"}, Remove: []string{n.editor.Self.Person}})
	must(deputy.apply(t, trustee.approve(t, change.Text, "")))(t)
	n.editor = deputy.Peer

	must(deputy.Withdraw(ctx, client.WithdrawRequest{Doc: testnet.Doc("paper:withdrawn.md")}))(t)
	must(deputy.Erase(ctx, eraseOf("paper:erased.md", "")))(t)
	must(deputy.Remove(ctx, testnet.Doc("paper:deleted.md"), client.WriteOptions{}))(t)
	for _, link := range links {
		n.serves(link, "")
	}
	deputy.Write("paper:withdrawn.md", "It names nobody.", client.Replicated)
	n.serves(n.publish("paper:withdrawn.md").Link, "It names nobody.")
}
