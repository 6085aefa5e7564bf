package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// inTurn has Ana save and Ben work offline. Ben's work then reaches the host, and no writer is left online.
func (c *colleagues) inTurn(ana func(), ben func() client.Written) client.Written {
	c.cat.Stop()
	c.ben.Stop()
	ana()
	c.ana.Stop()
	var last client.Written
	whileOffline(c.ben, func() { last = ben() })
	c.ben.Config.NoSettling = true
	c.ben.Start()
	until(c.T, "Ben's work to reach the host", func() bool { return holds(c.T, c.host, last.Blobs[0]) })
	c.ben.AwaitStatus("all to be saved", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 })
	c.ben.Stop()
	return last
}

func TestWithNoWriterOnlineEveryAnswerLacksTheName(t *testing.T) {
	for name, c := range map[string]struct{ edit, want string }{
		"the other adds":    {namedStory + lastWords, cutStory},
		"the other rewords": {strings.Replace(namedStory, "Three", "Third", 1), strings.Replace(cutStory, "Three", "Third", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			rae := testnet.Device(t, "Rae", n.host)
			n.ana.Share(rae, "news", client.Read)
			n.begin(namedStory)
			cut := n.inTurn(func() {
				n.ana.Write("news:story.md", c.edit, client.Replicated)
				rae.Stop()
			}, func() client.Written { return n.ben.Write("news:story.md", cutStory, client.Local) })
			n.awaitVersion(rae.Start(), cut.Version)
			n.awaitTexts(rae, c.want)
			rae.AwaitText("news:story.md", c.want)
		})
	}
}

func TestANewcomerWithoutHistoryHasTheTeamsCurrentText(t *testing.T) {
	n := newColleagues(t)
	dan := testnet.Device(t, "Dan", n.host)
	n.begin("It paid.\n")
	whileOffline(n.ben, func() {
		n.ben.Write("news:story.md", "It paid in June.\n", client.Local)
		n.ben.Write("news:story.md", "It paid in June last year.\n", client.Local)
	})
	whileOffline(n.cat, func() { n.cat.Write("news:story.md", "It paid in May.\n", client.Local) })
	n.cat.Start()
	n.ana.AwaitText("news:story.md", "It paid in May.\n")
	n.letInWithoutHistory(dan, "It paid in May.\n")
	n.ben.Start()
	n.ana.AwaitText("news:story.md", "It paid in June last year.\n")
	dan.AwaitText("news:story.md", "It paid in June last year.\n")
}

func TestAReplacementGetsACutWhileItsAuthorIsAway(t *testing.T) {
	for name, twice := range map[string]bool{"once": false, "and another's in turn": true} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			dan := testnet.Device(t, "Dan", n.host)
			n.begin(namedStory)
			put := n.inTurn(func() {
				n.ana.Write("news:story.md", cutStory, client.Replicated)
				n.letInWithoutHistory(dan, cutStory)
				dan.Stop()
			}, func() client.Written { return n.replace(n.ben, namedStory+lastWords, local) })
			want := cutStory + lastWords
			if twice {
				n.cat.Config.NoSettling = true
				n.cat.Start().AwaitText("news:story.md", namedStory+lastWords)
				n.replace(n.cat, namedStory+lastWords+"\nFive.\n", client.WriteOptions{Wait: client.Replicated, Consent: agreed.Consent})
				n.cat.Stop()
				want += "\nFive.\n"
			}
			n.awaitTexts(n.ana.Start(), want)
			n.awaitTexts(dan.Start(), want)
			n.wantNoKey(dan, put.Version)
		})
	}
}
