package peer_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/net/wire"
	"harborline/tools/testnet"
)

const (
	withSource    = "The source is Marabel at the port.\n\nIt rained.\n"
	withoutSource = "The source is someone at the port.\n\nIt rained.\n"
)

func snowed(text string) string { return strings.Replace(text, "rained", "snowed", 1) }

// hand is someone who works on the story, and follows it through their own moves.
type hand struct {
	*testing.T
	p    *testnet.Peer
	wait client.State
	// at is the story's name, and named the version there that has the source's. last is the latest with a text.
	at, named, last, text string
}

// do carries out steps such as "cut, mv news/desk:story.md".
func (h hand) do(steps string) {
	ctx, opts := h.Context(), client.WriteOptions{Wait: h.wait}
	for step := range strings.SplitSeq(steps, ", ") {
		doc := testnet.Doc(h.at)
		switch verb, to, _ := strings.Cut(step, " "); verb {
		case "cut", "edit":
			if verb == "cut" {
				h.text = strings.Replace(h.text, "Marabel", "someone", 1)
			} else {
				h.text = snowed(h.text)
			}
			h.last = h.p.Write(h.at, h.text, h.wait).Version
		case "put":
			must(h.p.Put(ctx, doc, strings.NewReader(h.text), client.WriteOptions{Wait: h.wait, Consent: confirmed.Consent}))(h.T)
		case "mv":
			h.named = must(h.p.Move(ctx, doc, testnet.Doc(to), client.WriteOptions{Wait: h.wait, Consent: confirmed.Consent}))(h.T).Version
			h.at, h.last = to, h.named
		case "rm":
			must(h.p.Remove(ctx, doc, opts))(h.T)
		case "restore":
			must(h.p.Restore(ctx, doc, h.last, opts))(h.T)
		case "erase", "erase-version":
			erasure := eraseOf(h.at, "")
			if erasure.NoWait = h.wait == client.Local; verb == "erase-version" {
				erasure.Version = h.named
			}
			must(h.p.Erase(ctx, erasure))(h.T)
		default:
			h.Fatalf("no such step: %q", step)
		}
	}
}

// crossOver has Ana take some steps online, and Ben, an admin, some offline. It returns once they have met.
func (c *colleagues) crossOver(online, offline string) {
	c.withGroups("desk", "legal")
	newSpace(c.T, c.ana, "closed", c.host)
	c.ana.Share(c.ben, "news", client.Admin)
	scrap := c.ben.Write("news:story.md", "A scrap.\n", client.Saved).Version
	c.ana.AwaitText("news:story.md", "A scrap.\n")
	c.begin(withoutSource)
	must(c.ben.Erase(c.Context(), eraseOf("news:story.md", scrap)))(c.T) // An earlier erasure of his own changes nothing.
	named := c.begin(withSource)
	c.apart(func() { hand{c.T, c.ana, client.Saved, "news:story.md", named, named, withSource}.do(online) }, func() {
		hand{c.T, c.ben, client.Local, "news:story.md", named, named, withSource}.do(offline)
		for _, scope := range storyScopes {
			c.ben.Write(scope+":welcome", "back", client.Local)
		}
	})
	for _, scope := range storyScopes {
		c.ana.AwaitText(scope+":welcome", "back")
		until(c.T, "his moves to end", func() bool {
			return !c.ben.Running.Documents.Moving.AnyLeaving(must(c.ben.Running.Names.Scope(scope))(c.T))
		})
	}
}

var storyScopes = []string{"news", "news/desk", "news/legal"}

// stories are texts by their names. A conflict copy is called "copy".
type stories map[string]string

func (c *colleagues) awaitStories(p *testnet.Peer, want stories) {
	c.Helper()
	testnet.Eventually(c.T, p.Self.Name+"'s stories", func() error {
		got := stories{}
		for _, scope := range storyScopes {
			docs, err := p.List(c.Context(), scope, client.ListOptions{})
			if err != nil {
				return err
			}
			for _, doc := range docs {
				text, err := p.ReadAll(c.Context(), client.Doc{Scope: scope, Resource: doc.Resource}, "")
				if err != nil {
					return err
				}
				if vault.IsConflictName(doc.Path) {
					got[scope+":copy"] += string(text)
				} else if doc.Path != "welcome" {
					got[scope+":"+doc.Path] = string(text)
				}
			}
		}
		if !maps.Equal(got, want) {
			return fmt.Errorf("they are %q", got)
		}
		return nil
	})
}

// awaitUnerasedCopy is for a move's deleted copy that shares its path with an edit which waits for review. Either may be called "(deleted ID)".
func (c *colleagues) awaitUnerasedCopy(want string) {
	c.Helper()
	c.ana.AwaitStatus("to name only the copy as unerased", func(s client.Status) bool {
		var got []string
		for _, space := range s.Spaces {
			got = append(got, space.Unerased...)
		}
		if len(got) != 1 || regexp.MustCompile(` \(deleted \w+\)`).ReplaceAllString(got[0], "") != want {
			return false
		}
		log, err := c.ana.Log(c.Context(), testnet.Doc(got[0]))
		return err == nil && slices.ContainsFunc(log, func(v client.Version) bool { return v.Action == client.MovedHere })
	})
}

func TestWhatTakesWordsAwayReachesAStoryThatMovedOrCameBackMeanwhile(t *testing.T) {
	const here, desk, legal = "news:story.md", "news/desk:story.md", "news/legal:story.md"
	const toDesk, toLegal, back = "mv " + desk, "mv " + legal, "mv " + here
	for name, route := range map[string]struct {
		online, offline string
		want            stories
		unerased        []string
	}{
		"an open move, an erasure":              {"erase", toDesk, nil, []string{desk}},
		"an open move, a version's erasure":     {"erase-version", toDesk, stories{here: withoutSource}, []string{desk}},
		"an ended move, an erasure":             {toDesk, "erase", nil, []string{desk}},
		"an ended move, a version's erasure":    {toDesk, "erase-version", stories{desk: withoutSource}, []string{desk}},
		"two ended moves, a version's erasure":  {toDesk + ", " + toLegal, "erase-version", stories{legal: withoutSource}, []string{desk, legal}},
		"a moved edit, a version's erasure":     {"edit, " + toDesk, "erase-version", nil, []string{desk}},
		"an edited copy, a version's erasure":   {toDesk + ", edit", "erase-version", stories{desk: snowed(withSource)}, []string{desk}},
		"an ended move, a cut and its erasure":  {toDesk, "cut, erase-version", stories{desk: withoutSource}, []string{desk}},
		"two open moves, an edit":               {"edit", toDesk + ", " + toLegal, stories{legal: snowed(withSource)}, nil},
		"rivals, the first cuts":                {toDesk + ", cut", toDesk, stories{desk: withoutSource}, nil},
		"rivals, the second cuts":               {toDesk, toDesk + ", cut", stories{desk: withoutSource}, nil},
		"rivals, a cut and an edit":             {toDesk + ", cut", toDesk + ", edit", stories{desk: snowed(withoutSource)}, nil},
		"rivals, a cut and a moved edit":        {toDesk + ", cut", "edit, " + toDesk, stories{desk: snowed(withoutSource)}, nil},
		"rivals, the first deletes":             {toDesk + ", rm", toDesk, nil, nil},
		"rivals, the second deletes":            {toDesk, toDesk + ", rm", nil, nil},
		"rivals, the first moves on":            {toDesk + ", cut, " + toLegal, toDesk, stories{legal: withoutSource}, nil},
		"rivals, the first erases the name":     {toDesk + ", cut, erase-version", toLegal, stories{desk: withoutSource}, []string{legal, here}},
		"rivals in two places, the first cuts":  {toDesk + ", cut", toLegal, stories{desk: withoutSource}, nil},
		"rivals in two places, the second cuts": {toDesk, toLegal + ", cut", stories{desk: withoutSource}, nil},
		"rivals, the second moves on":           {toDesk + ", rm", toDesk + ", " + toLegal, nil, nil},
		"there and back, a deletion":            {toDesk + ", " + back, "rm", nil, nil},
		"there and back, a cut":                 {toDesk + ", " + back, "cut", stories{here: withoutSource}, nil},
		"an open move, a rename":                {"mv news:port.md", toDesk, stories{"news/desk:port.md": withSource}, nil},
		"an ended move, a cut and a rename":     {"mv news/desk:old/story.md", "cut, mv news:port.md", stories{"news/desk:old/port.md": withoutSource}, nil},
		"a move to a new name, a rename":        {"mv news/desk:quay.md", "cut, mv news:port.md", stories{"news/desk:quay.md": withoutSource}, nil},
		"rivals, a cut out of sight":            {"mv closed:story.md, cut", toDesk, nil, nil},
		"rivals, a deletion out of sight":       {"mv closed:story.md, rm", toDesk, nil, nil},
		"two open moves, a deletion":            {"rm", toDesk + ", " + toLegal, nil, nil},
		"an edit moved twice, a deletion":       {"rm", "edit, " + toDesk + ", " + toLegal, nil, nil},
		"an undeleted edit, an erasure":         {"erase-version", "edit, rm, restore", stories{here: withoutSource}, nil},
		"an undeletion, a cut and its erasure":  {"cut, erase-version", "rm, restore", stories{here: withoutSource}, nil},
		"a moved replacement, a cut":            {"cut", "edit, rm, put, " + toDesk, stories{desk: snowed(withoutSource)}, nil},
		"a moved replacement, a deletion":       {"rm", "rm, put, " + toDesk, nil, nil},
		"a moved replacement, an erasure":       {"erase", "rm, put, " + toDesk, nil, nil},
		"a replaced copy, a cut":                {"cut", toDesk + ", edit, rm, put", stories{desk: snowed(withoutSource)}, nil},
		"a replaced copy, a deletion":           {"rm", toDesk + ", rm, put", nil, nil},
		"a replaced copy, a late cut":           {toDesk + ", rm, put", "cut", stories{desk: withoutSource}, nil},
		"a replaced copy moves on, a cut":       {"cut", toDesk + ", rm, put, " + toLegal, stories{legal: withoutSource}, nil},
		"replaced at both ends, a cut":          {"cut", "rm, put, " + toDesk + ", rm, put", stories{desk: withoutSource}, nil},
		"a replaced edit, an erasure":           {"erase-version", "edit, rm, put", nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newColleagues(t)
			c.crossOver(route.online, route.offline)
			if text, waits := map[string]string{"an undeleted edit, an erasure": snowed(withSource), "an undeletion, a cut and its erasure": withSource}[name]; waits {
				c.awaitForReview(c.ana, text)
			}
			if name == "a moved edit, a version's erasure" {
				c.awaitUnerasedCopy(desk)
			} else {
				c.awaitUnerased(c.ana, route.unerased...)
			}
			c.awaitStories(c.ana, route.want)
			c.awaitStories(c.ben, route.want)
			if name == "rivals, a cut out of sight" {
				c.ana.AwaitText("closed:story.md", withoutSource)
			}
			if name == "an undeleted edit, an erasure" { // The word that Ben took out stays, with no base to go by.
				if q := c.awaitQuestion(c.ana, here); !q.Holds || !slices.Contains(q.Words, "rained") {
					t.Errorf("the question is %+v", q)
				}
			}
		})
	}
}

func TestAMoverWhoErasesTheOriginalKeepsTheCopy(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("desk", "legal")
	c.ana.Share(c.ben, "news", client.Admin)
	c.begin(withSource)
	c.apart(func() {}, func() {
		must(c.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), confirmed))(t)
		hand{T: t, p: c.ben, wait: client.Local, at: "news:story.md"}.do("erase")
	})
	c.awaitStories(c.ana, stories{"news/desk:story.md": withSource})
	documents := c.ben.Running.Documents
	testnet.Eventually(t, "a look at his moves", func() error {
		return documents.Moves().DropOvertaken(ctx, documents.Catalog, must(c.ben.Running.Names.Scope("news"))(t).Space)
	})
	c.awaitStories(c.ben, stories{"news/desk:story.md": withSource})
}

func TestAnEditThatCrossedAnErasureCanBeRestoredKnowingly(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	c.ben.Config.NoSettling = true // His device would take the erased words out of it.
	c.crossOver("erase-version", "edit, rm")
	for _, v := range must(c.ana.Log(ctx, doc))(t) {
		if v.Size == int64(len(withSource)) && v.Author == c.ben.Self.Person {
			must(c.ana.Restore(ctx, doc, v.Version, client.WriteOptions{}))(t)
		}
	}
	c.awaitStories(c.ben, stories{"news:story.md": snowed(withSource)})
}

// dyingLink can stall in both directions, with no sign of that.
type dyingLink struct {
	testnet.Network
	dead sync.RWMutex
}

func (l *dyingLink) die() (resume func()) {
	l.dead.Lock()
	answer := l.Silence(wire.Sync)
	return sync.OnceFunc(func() { l.dead.Unlock(); answer() })
}

func (l *dyingLink) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return dyingConn{conn, l}, nil
}

type dyingConn struct {
	net.Conn
	link *dyingLink
}

func (c dyingConn) Write(b []byte) (int, error) {
	c.link.dead.RLock()
	defer c.link.dead.RUnlock()
	return c.Conn.Write(b)
}

func TestAnErasureOverALinkThatHasJustDiedReachesAMove(t *testing.T) {
	c, link := newColleagues(t), &dyingLink{}
	c.withGroups("desk", "legal")
	c.ana.Stop()
	c.ana.Config.Network = link
	c.ana.Start()
	c.begin(withSource)
	news := must(c.ana.Running.Names.Scope("news"))(t)
	until(t, "her to be in sync", func() bool { return c.ana.Running.Documents.Node.Freshness(news.Space, news.ID).State.UpToDate() })
	resume := link.die()
	defer resume()
	hand{T: t, p: c.ana, wait: client.Local, at: "news:story.md"}.do("erase")
	hand{T: t, p: c.ben, wait: client.Saved, at: "news:story.md"}.do("mv news/desk:story.md")
	resume()
	c.awaitUnerased(c.ana, "news/desk:story.md")
	c.awaitStories(c.ana, nil)
}

func TestErasingAStoryThatWasMovedToAndFroNamesOnlyWhatStays(t *testing.T) {
	c := newColleagues(t)
	c.withGroups("desk")
	for range 2 {
		hand{T: t, p: c.ana, wait: client.Saved, at: "news:story.md"}.do("mv news/desk:story.md, mv news:story.md")
	}
	c.ana.Write("news:twin.md", draft, client.Saved)
	told := must(c.ana.Erase(t.Context(), eraseOf("news:story.md", "")))(t)
	if len(told.MovedFrom) != 2 || len(told.Stays) != 1 || !strings.Contains(told.Stays[0], "twin.md") {
		t.Errorf("it is erased in %q too, and %q stays", told.MovedFrom, told.Stays)
	}
}

func TestAMovedEditThatCrossedADeletionComesBackWithTheCutBeforeThat(t *testing.T) {
	for _, his := range []string{"mv news/desk:story.md, edit", "edit, mv news/desk:story.md, put"} {
		t.Run(his, func(t *testing.T) {
			c := newColleagues(t)
			c.crossOver("cut, rm", his)
			c.awaitStories(c.ana, nil)
			waiting := must(c.ana.SetAside(t.Context(), "news/desk"))(t)
			if len(waiting) != 1 {
				t.Fatalf("%+v wait for review", waiting)
			}
			must(c.ana.Accept(t.Context(), client.Doc{Scope: "news/desk", Resource: waiting[0].Resource}, waiting[0].Version, confirmed))(t)
			c.awaitStories(c.ana, stories{"news/desk:story.md": snowed(withoutSource)})
		})
	}
}
