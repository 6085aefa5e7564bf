package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

const movedStory = "news/probe:story.md"

// moveIntoProbe has Ana move the story into a group that [colleagues.withProbe] has made.
func (c *colleagues) moveIntoProbe() {
	must(c.ana.Move(c.Context(), testnet.Doc("news:story.md"), testnet.Doc(movedStory), client.WriteOptions{Wait: client.Replicated}))(c.T)
}

func (c *colleagues) withProbe(member *testnet.Peer, level client.Level) {
	must(c.ana.CreateGroup(c.Context(), "news/probe"))(c.T)
	c.ana.Share(member, "news/probe", level)
}

func (c *colleagues) say(p *testnet.Peer, req client.CommentRequest) client.Commented {
	c.Helper()
	req.Doc, req.Wait = testnet.Doc("news:story.md"), client.Local
	return must(p.Comment(c.Context(), req))(c.T)
}

// threadsAt describes each thread of a document in a line.
func (c *colleagues) threadsAt(p *testnet.Peer, doc client.Doc) (lines []string) {
	c.Helper()
	for _, t := range must(p.Comments(c.Context(), doc))(c.T).Threads {
		line := t.Text
		for _, reply := range t.Replies {
			line += " / " + reply.Text
		}
		if t.Passage != nil {
			line += " @" + t.Passage.Quote
		}
		if t.Suggestion != nil {
			line += fmt.Sprintf(" -> %s (%s)", t.Suggestion.Replacement, t.Suggestion.Status)
		}
		if t.Resolved {
			line += " (resolved)"
		}
		lines = append(lines, strings.TrimSpace(line))
	}
	slices.Sort(lines)
	return lines
}

func (c *colleagues) wantThreads(p *testnet.Peer, doc client.Doc, want ...string) {
	c.Helper()
	if got := c.threadsAt(p, doc); !slices.Equal(got, want) {
		c.Errorf("%s sees the threads %q, and not %q", p.Self.Name, got, want)
	}
}

// settled lets a returning device finish, and fails if it or the host is left with something to send or fetch.
func (c *colleagues) settled(p *testnet.Peer) {
	c.Helper()
	time.Sleep(time.Minute)
	for _, p := range []*testnet.Peer{p, c.host} {
		p.AwaitStatus("nothing to be left", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 && s.Spaces[0].State == "in sync" })
	}
}

func (c *colleagues) oldPlace() client.Doc {
	return client.Doc{Scope: c.story.Scope, Resource: c.story.Resource}
}

func TestOfflineCommentsFollowTheirStoryIntoAGroup(t *testing.T) {
	for _, level := range []client.Level{client.Write, client.Commenter} {
		testnet.RunVirtual(t, string(level), func(t *testing.T) {
			n := colleaguesIn(t)
			n.begin(sourcedStory)
			dan := testnet.Device(t, "Dan", n.host)
			n.ana.Share(dan, "news", level)
			n.withProbe(dan, level)
			asked := n.say(n.ana, client.CommentRequest{Text: "Who says?", Passage: &client.Passage{Quote: "paid both times"}})
			dan.AwaitText("news:story.md", sourcedStory)
			until(t, "her comment", func() bool { return len(n.threadsAt(dan, n.oldPlace())) == 1 })
			whileOffline(dan, func() {
				n.say(dan, client.CommentRequest{Text: "Kim Sample does.", Thread: asked.Thread})
				own := n.say(dan, client.CommentRequest{Text: "Ask Lee.", Passage: &client.Passage{Quote: "The mayor"}})
				n.say(dan, client.CommentRequest{Text: "Done.", Thread: own.Thread})
				must(dan.ResolveThread(t.Context(), client.ResolveRequest{Doc: n.oldPlace(), Thread: own.Thread, Wait: client.Local}))(t)
				n.say(dan, client.CommentRequest{Passage: &client.Passage{Quote: "last week"}, Replacement: new("on Monday")})
				n.say(dan, client.CommentRequest{Passage: &client.Passage{Quote: "contract"}, Replacement: new("memo by Robin Example")})
			})
			n.moveIntoProbe()
			n.ana.Write(movedStory, edited(sourcedStory, "Robin Example", "a clerk"), client.Replicated)
			n.settled(dan.Start())
			dan.Stop()
			n.settled(dan.Start())

			n.wantThreads(n.cat, n.oldPlace(), "Who says?")
			n.wantThreads(n.ana, testnet.Doc(movedStory), "@last week -> on Monday (open)", "Ask Lee. / Done. @The mayor (resolved)",
				"Kim Sample does. @paid both times", "memo by Robin Example @contract")
		})
	}
}

func TestAnOfflineCommentKeepsItsPassageInASaveThatIsMadeAgain(t *testing.T) {
	for name, others := range map[string]func(n *colleagues, base string) string{
		"a move": func(n *colleagues, _ string) string {
			n.moveIntoProbe()
			return movedStory
		},
		"an erasure": func(n *colleagues, base string) string {
			n.redactAndErase(base, edited(sourcedStory, "Robin Example", "a clerk"))
			return "news:story.md"
		},
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			n := colleaguesIn(t)
			n.withProbe(n.ben, client.Write)
			base := n.begin(sourcedStory)
			whileOffline(n.ben, func() {
				n.ben.Write("news:story.md", sourcedStory+"\nAn audit follows.\n", client.Local)
				n.say(n.ben, client.CommentRequest{Text: "When?", Passage: &client.Passage{Quote: "An audit"}})
			})
			now := others(n, base)
			n.settled(n.ben.Start())
			n.wantThreads(n.ana, testnet.Doc(now), "When? @An audit")
		})
	}
}

func TestAnOfflineCommentBySomeoneOutsideTheGroupIsSavedAtTheOldPlace(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		n := colleaguesIn(t)
		n.withProbe(n.cat, client.Write)
		whileOffline(n.ben, func() { n.say(n.ben, client.CommentRequest{Text: "Good."}) })
		n.moveIntoProbe()
		n.settled(n.ben.Start())
		n.wantThreads(n.cat, n.oldPlace(), "Good.")
		n.wantThreads(n.cat, testnet.Doc(movedStory))
	})
}

func TestTheFirstCommentOnAStoryFollowsItIntoAGroup(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		n := colleaguesIn(t)
		n.withProbe(n.ben, client.Write)
		whileOffline(n.ben, func() { n.say(n.ben, client.CommentRequest{Text: "Ask Kim Sample."}) })
		n.moveIntoProbe()
		n.settled(n.ben.Start())
		n.wantThreads(n.cat, n.oldPlace())
		n.wantThreads(n.ana, testnet.Doc(movedStory), "Ask Kim Sample.")
	})
}
