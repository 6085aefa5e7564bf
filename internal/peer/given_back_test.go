package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func runWithColleagues(t *testing.T, name string, run func(*colleagues)) {
	t.Run(name, func(t *testing.T) { testnet.Virtual(t, func(t *testing.T) { run(colleaguesIn(t)) }) })
}

// vouchFor stands for the proof that a removed writer's version was in time.
func (c *colleagues) vouchFor(in vault.Scope, version string) {
	ana := c.ana.Running.Guests
	vouch := item.Body{Kind: item.Vouch, Needs: []item.ID{must(item.ParseID(version))(c.T)}}
	vouch.Stamp = must(ana.Node.Stamp(in.Space, in.ID, authority.Write))(c.T)
	must(0, ana.Node.Publish(must(item.Sign(ana.Device, vouch))(c.T), nil, false))(c.T)
}

// textNow returns a document's text once all that was under way has ended, or nothing if it has none.
func (c *colleagues) textNow(doc string) string {
	time.Sleep(time.Minute)
	text, err := c.ana.ReadAll(c.Context(), testnet.Doc(doc), "")
	if err != nil {
		wantCode(c.T, err, client.CodeNotFound)
	}
	return string(text)
}

func TestACopyGetsBackTheWorkThatTurnsOutToCount(t *testing.T) {
	slow.Test(t)
	const (
		story, hers, there = "news:story.md", "news:hers.md", "news/desk:there.md"
		clean              = "The port was sold to Marabel.\n\nWorkers struck.\n\nShips waited.\n"
		added              = "\nThe money came from Marabel in May.\n"
		title              = "Title\n\n"
	)
	redacted := strings.Replace(clean, "Marabel", "a firm", 1)
	writes := func(text string) func(*colleagues) {
		return func(c *colleagues) { c.ben.Write(there, text, client.Replicated) }
	}
	for way, take := range map[string]func(*colleagues, string){
		"a copy": func(c *colleagues, from string) { c.benCopies(from, there) },
		"a move": func(c *colleagues, from string) { c.benMoves(from, there) },
		"a copy of a copy": func(c *colleagues, from string) {
			c.benCopies(from, "news:between.md")
			c.benCopies("news:between.md", there)
		},
	} {
		for name, of := range map[string]struct {
			doc, mended string
			meanwhile   func(*colleagues)
			want        string
		}{
			"mended":              {story, clean, nil, clean + added},
			"mended and edited":   {story, clean, writes(title + clean), title + clean + added},
			"mended and redacted": {story, clean, writes(redacted), redacted + strings.Replace(added, "Marabel", "[...]", 1)},
			"mended and deleted": {story, clean, func(c *colleagues) {
				must(c.ben.Remove(c.Context(), testnet.Doc(there), client.WriteOptions{Wait: client.Replicated}))(c.T)
			}, ""},
			"mended and its earlier text erased": {story, clean, func(c *colleagues) {
				log := must(c.ana.Log(c.Context(), testnet.Doc(there)))(c.T)
				for _, v := range log {
					if textOfVersion(c.T, c.ana, v) == clean+added && v.Resource == c.stat(c.ana, there).Resource {
						must(c.ana.Erase(c.Context(), eraseOf(there, v.Version)))(c.T)
					}
				}
			}, clean},
			"held": {hers, "", nil, clean + added},
			"held and declined": {hers, "", func(c *colleagues) {
				review(c.T, c.ana, c.awaitHeld(there, clean+added), false)
			}, ""},
		} {
			if way == "a move" && name == "held" { // Its review has gone along to the new place, and a person decides there.
				continue
			}
			runWithColleagues(t, way+" that was "+name, func(c *colleagues) {
				t := c.T
				c.withDesk()
				root := located(t, c.ana, "news:story.md").Scope
				c.ana.Write(story, clean, client.Replicated)
				c.ben.AwaitText(story, clean)
				c.cat.AwaitText(story, clean)
				late := c.lateWriteReachesBen(of.doc, clean+added, func() { take(c, of.doc) })
				if text := c.textNow(there); text != of.mended {
					t.Fatalf("while the work is late it reads %q", text)
				}
				if of.meanwhile != nil {
					of.meanwhile(c)
				}
				c.vouchFor(root, late.Version)
				if text := c.textNow(there); text != of.want {
					t.Fatalf("once the work counts it reads %q, want %q", text, of.want)
				}
				if waiting := must(c.ana.SetAside(t.Context(), ""))(t); len(waiting) > 0 {
					t.Errorf("%+v waits for review", waiting)
				}
				if of.want != "" { // It is given back only once.
					c.ben.Write(there, redacted+title, client.Replicated)
					c.ben.Stop()
					if c.ben.Start(); c.textNow(there) != redacted+title {
						t.Error("a later edit did not stay")
					}
				}
			})
		}
	}
}

func TestACopyDoesNotGetBackWhatItsOriginalHasLostMeanwhile(t *testing.T) {
	slow.Test(t)
	const there, added = "news/desk:there.md", "\nThe money came from Marabel in May.\n"
	for doc, want := range map[string]string{"news:story.md": draft + "\nThe money came from [...] in May.\n", "news:hers.md": ""} {
		runWithColleagues(t, doc, func(c *colleagues) {
			t := c.T
			c.withDesk()
			root := located(t, c.ana, "news:story.md").Scope
			late := c.lateWriteReachesBen(doc, draft+added, func() { c.benCopies(doc, there) })
			c.textNow(there)
			c.ben.Stop()
			whileOffline(c.ana, func() {
				c.host.Stop() // No device is current, so none acts before the redaction is made.
				c.vouchFor(root, late.Version)
				c.ana.AwaitText(doc, draft+added)
				c.ana.Write(doc, draft+strings.Replace(added, "Marabel", "a firm", 1), client.Local)
				c.host.Start()
			})
			c.ana.Start()
			if text := c.textNow(there); text != want {
				t.Errorf("it reads %q, want %q", text, want)
			}
		})
	}
}

func TestWorkThatCountsAndNoLongerMergesWithACopyIsKeptBesideIt(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, keptBesideACopy)
}

func keptBesideACopy(t *testing.T) {
	const there = "news/desk:there.md"
	c, his := colleaguesIn(t), strings.Replace(draft, "sold", "given away", 1)
	c.withDesk()
	root := located(t, c.ana, "news:story.md").Scope
	late := c.lateEditReachesBen(func() { c.benCopies("news:story.md", there) })
	c.ben.AwaitText(there, draft)
	c.ben.Write(there, his, client.Replicated)
	c.vouchFor(root, late.Version)
	if text := c.textNow(there); text != his {
		t.Errorf("it reads %q", text)
	}
	if !slices.ContainsFunc(must(c.ana.List(t.Context(), "news/desk", client.ListOptions{}))(t), func(e client.Document) bool {
		return string(must(c.ana.ReadAll(t.Context(), testnet.Doc("news/desk:"+e.Path), ""))(t)) == anasEdit
	}) {
		t.Error("no conflict copy has her words")
	}
}

func TestDeclinedWorkStaysOutOfACopyAndOfAMovedStory(t *testing.T) {
	slow.Test(t)
	const story, copied = "news:story.md", "news:copy.md"
	for _, place := range []string{story, "news/desk:there.md"} {
		for name, text := range map[string]string{"as she left it": anasEdit, "with his edit": bothEdit} {
			runWithColleagues(t, place+" "+name, func(c *colleagues) {
				c.withDesk()
				late := c.lateEditReachesBen(func() {
					if text != anasEdit {
						c.ben.Write(story, text, client.Local)
					}
					if c.benCopies(story, copied); place != story {
						c.benMoves(story, place)
					}
				})
				c.textNow(place)
				review(c.T, c.ana, c.awaitSetAside(late.Version), false)
				for _, doc := range []string{copied, place} {
					if got := c.textNow(doc); got != strings.Replace(text, "leased", "sold", 1) {
						c.Errorf("%s reads %q", doc, got)
					}
				}
			})
		}
	}
}
