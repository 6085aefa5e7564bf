package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAReturningDeviceSendsItsRedactionTogetherWithTheMerge(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		n := colleaguesIn(t)
		n.begin(twoNames)
		n.cat.Stop()
		var his client.Written
		whileOffline(n.ben, func() { his = n.ben.Write("news:story.md", edited(twoNames, "Quill", "a pilot"), client.Local) })
		hers, dan := edited(twoNames, "Petrov", "a clerk"), testnet.Device(t, "Dan", n.host)
		n.ana.Write("news:story.md", hers, client.Replicated)
		n.letInWithoutHistory(dan, hers)
		n.ana.Stop()

		must(n.ben.Start().Await(t.Context(), "news", his.Version, client.WriteOptions{}))(t)
		n.ben.Stop()
		dan.AwaitText("news:story.md", withoutEither)
	})
}

func TestErasingTheDeclineOfAnEditThatCountsDoesNotBringItIn(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		n, doc := colleaguesIn(t), testnet.Doc("news:story.md")
		base := n.begin(sourcedStory)
		n.begin(edited(sourcedStory, "declined", "refused"))
		hers := edited(sourcedStory, "declined", "failed")
		n.begin(hers)
		unwanted := must(n.ana.Put(t.Context(), doc, strings.NewReader(sourcedStory+"\nWe made it up.\n"), client.WriteOptions{Base: base, Fork: true}))(t)
		decline := must(n.ana.Decline(t.Context(), doc, unwanted.Version, client.WriteOptions{}))(t)
		_, err := n.ana.Erase(t.Context(), client.EraseRequest{Doc: doc, Version: decline.Version})
		time.Sleep(time.Minute)
		n.awaitTexts(n.cat, hers)
		wantCode(t, err, client.CodeInvalid)

		n.begin(hers + lastWords)
		n.eraseVersion(decline.Version)
		time.Sleep(time.Minute)
		n.awaitTexts(n.cat, hers+lastWords)
	})
}

// No word of the put says which text it was made from.
func TestAnOfflinePutWithNoBaseBuildsOnTheTextThatWasRead(t *testing.T) {
	const base, first, second = "One goes.\n\nTwo stays.\n\nThree goes.\n", "Two stays.\n\nThree goes.\n", "One goes.\n\nTwo stays.\n"
	for name, joined := range map[string]bool{"the document": true, "the version that is listed": false} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			n, doc := colleaguesIn(t), testnet.Doc("news:story.md")
			version := n.begin(base)
			whileOffline(n.ben, func() {
				for _, text := range []string{first, second} {
					must(n.ben.Put(t.Context(), doc, strings.NewReader(text), client.WriteOptions{Base: version, Fork: true, Wait: client.Local}))(t)
				}
				var read string
				if !joined {
					read = n.stat(n.ben, "news:story.md").Version
				}
				content := must(n.ben.Get(t.Context(), doc, read))(t)
				must(0, content.Close())(t)
				put := n.ben.Write("news:story.md", "Two stays.\n\nAll new.\n", client.Local)
				log := must(n.ben.Log(t.Context(), doc))(t)
				if parents := log[slices.IndexFunc(log, func(v client.Version) bool { return v.Version == put.Version })].Parents; !slices.Equal(parents, []string{content.Version}) {
					t.Errorf("it builds on %.8s, and %.8s was read", parents, content.Version)
				}
			})
		})
	}
}
