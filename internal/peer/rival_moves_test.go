package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// withMovers gives Ben and Cat a group each, which the other cannot read.
func (c *colleagues) withMovers() {
	for group, mover := range map[string]*testnet.Peer{"news/desk": c.ben, "news/legal": c.cat} {
		must(c.ana.CreateGroup(c.Context(), group))(c.T)
		c.ana.Share(mover, group, client.Write)
		c.ana.Write(group+":welcome", "hello", client.Saved)
		mover.AwaitText(group+":welcome", "hello")
	}
}

func TestTheSecondOfTwoMovesIsCalledOffThoughNoDeviceHasBothPlaces(t *testing.T) {
	const story, desk, legal = "news:story.md", "news/desk:story.md", "news/legal:story.md"
	testnet.Virtual(t, func(t *testing.T) {
		c := colleaguesIn(t)
		c.withMovers()
		c.begin(withSource)
		c.cat.AwaitText(story, withSource)
		c.ana.Stop()
		whileOffline(c.ben, func() { c.benMoves(story, desk) })
		hand{T: t, p: c.cat, wait: client.Saved, at: story, text: withSource}.do("mv " + legal + ", cut")
		c.awaitPaths(c.ben.Start(), "news/desk", "welcome")
		awaitProblem(c.ben, `your move of "story.md"`)
		c.awaitStories(c.ana.Start(), stories{legal: withoutSource})
	})
}

func TestARewordingAtTheMoveThatStandsBlanksNothing(t *testing.T) {
	const desk, legal = "news/desk:story.md", "news/legal:story.md"
	testnet.Virtual(t, func(t *testing.T) {
		c := colleaguesIn(t)
		c.crossOver("mv "+desk, "mv "+legal)
		c.ana.Write(desk, snowed(withoutSource), client.Saved)
		c.awaitStories(c.ana, stories{desk: snowed(withoutSource)})
		c.awaitStories(c.ben, stories{desk: snowed(withoutSource)})
	})
}

func TestARedactionInTheCopyOfALostMoveReachesTheOtherPlace(t *testing.T) {
	const story, desk, legal = "news:story.md", "news/desk:story.md", "news/legal:story.md"
	for name, steps := range map[string]string{"before his move": "cut, mv " + desk, "after his move": "mv " + desk + ", cut"} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			c := colleaguesIn(t)
			c.withMovers()
			c.begin(withSource)
			c.cat.AwaitText(story, withSource)
			whileOffline(c.ben, func() { hand{T: t, p: c.ben, wait: client.Local, at: story, text: withSource}.do(steps) })
			hand{T: t, p: c.cat, wait: client.Saved, at: story}.do("mv " + legal)
			c.ben.Start()
			want := withoutSource
			if name == "after his move" { // Cat may not read what he wrote for his group.
				want = strings.Replace(withSource, "Marabel", "[...]", 1)
			}
			c.awaitStories(c.ana, stories{legal: want})
		})
	}
}

func TestOfTwoMovesThatBothEndedUnawareOneStands(t *testing.T) {
	const story = "news:story.md"
	for _, away := range []string{"nobody", "both movers"} {
		testnet.RunVirtual(t, away+" away", func(t *testing.T) {
			c := colleaguesIn(t)
			other := testnet.Community(t, 1)[0]
			c.begin(withSource)
			c.cat.AwaitText(story, withSource)
			places := map[*testnet.Peer]string{c.ben: "one", c.cat: "two"}
			for _, space := range places {
				newSpace(t, c.ana, space, other)
				c.ana.Write(space+":welcome", "hello", client.Saved)
				for p := range places {
					c.ana.Share(p, space, client.Write)
					p.AwaitText(space+":welcome", "hello")
				}
			}
			for _, p := range []*testnet.Peer{c.host, c.ana, c.ben, c.cat} {
				p.Stop()
			}
			for p, space := range places {
				hand{T: t, p: p.Start(), wait: client.Local, at: story}.do("mv " + space + ":story.md")
				c.awaitPaths(p, "news")
				p.Write(space+":story.md", map[*testnet.Peer]string{c.ben: withoutSource, c.cat: snowed(withSource)}[p], client.Saved)
				p.Stop()
			}
			c.host.Start()
			for p := range places {
				p.Start().Write("news:welcome", "back", client.Saved)
				if away != "nobody" {
					p.Stop()
				}
			}
			c.ana.Start()
			testnet.Eventually(t, "one story", func() error {
				one, _ := c.ana.ReadAll(t.Context(), testnet.Doc("one:story.md"), "") // One of the two is not found.
				two, _ := c.ana.ReadAll(t.Context(), testnet.Doc("two:story.md"), "")
				if got := string(one) + string(two); got != strings.Replace(snowed(withSource), "Marabel", "[...]", 1) && got != strings.Replace(withoutSource, "rained", "[...]", 1) {
					return &client.Error{Message: "they read " + got}
				}
				return nil
			})
		})
	}
}

func TestAStoryThatAnErasureLeftInTwoPlacesIsListedInOne(t *testing.T) {
	const story, moved = "news:story.md", "news/desk:story.md"
	testnet.Virtual(t, func(t *testing.T) {
		c := colleaguesIn(t)
		c.withGroups("desk", "legal")
		base := c.begin(withSource)
		c.apart(func() { c.redact(c.ana, withoutSource, base) }, func() {
			c.benMoves(story, moved)
			c.ben.Write(moved, withSource+"\nMore.\n", client.Local)
		})
		his := strings.Replace(withSource, "Marabel", "[...]", 1) + "\nMore.\n"
		held := c.awaitHeld(moved, his)
		c.awaitStories(c.ana, stories{story: withoutSource})
		review(t, c.ana, held, true)
		c.ana.Write(moved, snowed(his), client.Saved)
		c.awaitStories(c.ben, stories{story: withoutSource, moved: snowed(his)})
	})
}
