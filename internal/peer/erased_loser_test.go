package peer_test

import (
	"fmt"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// awaitForReview waits until each of some texts waits for review. Two devices may each have kept it.
func (c *colleagues) awaitForReview(p *testnet.Peer, texts ...string) {
	c.Helper()
	for _, text := range texts {
		until(c.T, fmt.Sprintf("%q to wait for review", text), func() bool {
			return slices.ContainsFunc(must(p.SetAside(c.Context(), ""))(c.T), func(v client.Version) bool {
				got, _ := p.ReadAll(c.Context(), client.Doc{Scope: v.Scope, Resource: v.Resource}, v.Version) // It may have yet to come.
				return string(got) == text
			})
		})
	}
}

func TestAnErasedNameIsNotListedAgainThoughTheEditOfItWasSentAndItsAuthorIsAway(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		n := colleaguesIn(t)
		base := n.begin(sourcedStory)
		hers, his := edited(sourcedStory, "Robin Example", "a clerk"), edited(sourcedStory, "mayor", "deputy")
		whileOffline(n.ana, func() {
			n.ana.Write("news:story.md", hers, client.Local)
			must(n.ana.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("news:story.md"), Version: base, Waiting: client.Waiting{NoWait: true}}))(t)
		})
		n.ben.Write("news:story.md", his, client.Replicated)
		n.ben.Stop()
		n.settled(n.ana.Start())

		n.awaitTexts(n.cat, hers)
		n.awaitForReview(n.cat, his)
	})
}
