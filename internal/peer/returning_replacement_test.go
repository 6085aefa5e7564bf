package peer_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// slowReturn gives Ben so much to catch up with, on so slow a link, that it takes him some seconds. It starts his device.
func (c *colleagues) slowReturn(seconds int) {
	for i := range 10 * seconds {
		must(c.ana.Put(c.Context(), client.Doc{Scope: "news", Path: fmt.Sprint("filler/", i)}, io.LimitReader(rand.Reader, 500), client.WriteOptions{}))(c.T)
	}
	network := &testnet.Network{}
	network.Throttle(5_000)
	c.ben.Config.Network = network
	c.ben.Start()
}

// wantNoCurrentText fails if one of the documents that a peer lists has some words.
func (c *colleagues) wantNoCurrentText(p *testnet.Peer, words string) {
	c.Helper()
	for _, doc := range must(p.List(c.Context(), "news", client.ListOptions{}))(c.T) {
		if text, _ := p.ReadAll(c.Context(), testnet.Doc("news:"+doc.Path), ""); strings.Contains(string(text), words) {
			c.Errorf("%s reads %q in %s", p.Self.Name, text, doc.Path)
		}
	}
}

func TestAReplacementIsSentNoEarlierThanTheDeletionBeforeIt(t *testing.T) {
	for _, rounds := range []int{1, 2} {
		testnet.RunVirtual(t, fmt.Sprint(rounds, " times"), func(t *testing.T) {
			n := colleaguesIn(t)
			n.begin(sourcedStory)
			var put client.Written
			whileOffline(n.ben, func() {
				for range rounds {
					must(n.ben.Remove(t.Context(), testnet.Doc("news:story.md"), local))(t)
					put = n.ben.Write("news:story.md", sourcedStory+"\nMore.\n", client.Local)
				}
			})
			hers := edited(sourcedStory, "Robin Example", "a clerk")
			n.ana.Write("news:story.md", hers, client.Replicated)
			dan := testnet.Device(t, "Dan", n.host)
			n.letInWithoutHistory(dan, hers)

			n.slowReturn(5)
			until(t, "the host to have the new document", func() bool { return holds(t, n.host, put.Blobs[0]) })
			n.ben.Stop()
			time.Sleep(time.Minute)
			for _, p := range []*testnet.Peer{n.ana, dan} {
				n.wantNoCurrentText(p, "Robin")
				p.AwaitText("news:story.md", hers+"\nMore.\n")
			}
		})
	}
}

func TestAReplacementThatComesWithoutItsDeletionIsKeptFromNewcomers(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		n := colleaguesIn(t)
		n.begin(sourcedStory)
		old, hers, dan := located(t, n.ben, "news:story.md"), edited(sourcedStory, "Robin Example", "a clerk"), testnet.Device(t, "Dan", n.host)
		whileOffline(n.ben, func() { // A synced folder writes the new document first, and its device can stop there.
			w := vault.Write{New: true, Seed: item.ReplacementNonce(old.Resource), Path: "final.md"}
			must(n.ben.Running.Documents.Vault.Put(t.Context(), old.Scope, w, strings.NewReader(sourcedStory)))(t)
		})
		n.ana.Write("news:story.md", hers, client.Replicated)
		n.letInWithoutHistory(dan, hers)
		n.ben.Start()
		n.ana.AwaitText("news:final.md", sourcedStory)
		time.Sleep(time.Minute)
		n.wantNoCurrentText(dan, "Robin")
	})
}
