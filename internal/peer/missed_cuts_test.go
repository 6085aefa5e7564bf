package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/copyredact"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

const (
	tipNamed   = "The tip came from Marabel.\n\nThe board met in the spring.\n"
	tipCut     = "The tip came from a clerk.\n\nThe board met in the spring.\n"
	tipBlanked = "The tip came from [...].\n\nThe board met in the spring.\n"
)

func copyAs(t *testing.T, p *testnet.Peer, from, to string) {
	t.Helper()
	must(p.Copy(t.Context(), client.Selection{Doc: testnet.Doc(from)}, testnet.Doc(to), confirmed))(t)
}

func TestACopyLosesWhatAnOfflineColleagueHadCut(t *testing.T) {
	const story, copied, final, more = "news:story.md", "news:copy.md", "news/desk:final.md", "\nMore.\n"
	for name, then := range map[string]func(*colleagues) (doc, added string){
		"nothing else": func(*colleagues) (string, string) { return copied, "" },
		"the copy is edited": func(n *colleagues) (string, string) {
			n.ana.Write(copied, tipNamed+more, client.Saved)
			return copied, more
		},
		"its first version is erased": func(n *colleagues) (string, string) {
			first := n.stat(n.ana, copied).Version
			n.ana.Write(copied, tipNamed+more, client.Saved)
			must(n.ana.Erase(n.Context(), eraseOf(copied, first)))(n.T)
			return copied, more
		},
		"the copy is moved": func(n *colleagues) (string, string) {
			must(n.ana.Move(n.Context(), testnet.Doc(copied), testnet.Doc(final), confirmed))(n.T)
			return final, ""
		},
		"the copy is copied and deleted": func(n *colleagues) (string, string) {
			copyAs(n.T, n.ana, copied, final)
			must(n.ana.Remove(n.Context(), testnet.Doc(copied), local))(n.T)
			return final, ""
		},
		"another copies the copy": func(n *colleagues) (string, string) {
			n.cat.AwaitText(copied, tipNamed)
			copyAs(n.T, n.cat, copied, "news:hers.md")
			return "news:hers.md", ""
		},
		"the story is deleted": func(n *colleagues) (string, string) {
			must(n.ana.Remove(n.Context(), testnet.Doc(story), local))(n.T)
			return copied, ""
		},
		"the story is moved": func(n *colleagues) (string, string) {
			must(n.ana.Move(n.Context(), testnet.Doc(story), testnet.Doc(final), confirmed))(n.T)
			return copied, ""
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.withDesk()
			n.begin(tipNamed)
			whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
			copyAs(t, n.ana, story, copied)
			doc, added := then(n)
			n.ben.Start().AwaitText(doc, tipBlanked+added)
		})
	}
}

func TestAnOfflineCopyLosesACutWhoseBaseWasErased(t *testing.T) {
	n := newColleagues(t)
	base := n.begin(tipNamed)
	n.apart(func() {
		n.ana.Write("news:story.md", tipCut, client.Replicated)
		must(n.ana.Erase(t.Context(), eraseOf("news:story.md", base)))(t)
	}, func() { n.benCopies("news:story.md", "news:copy.md") })
	n.ana.AwaitText("news:copy.md", tipBlanked)
}

// sentOf returns what a peer has noted of the first copy or publication of a document.
func sentOf(t *testing.T, p *testnet.Peer, doc string) copyredact.Sent {
	original := located(t, p, doc).Doc()
	var links []copylink.Noted
	for _, id := range p.Running.Guests.Catalog.ReadableScopes(original.Scope.Space) {
		links = append(links, must(copylink.Read(p.Running.Guests.Vault, vault.Scope{Space: original.Scope.Space, ID: id}, ""))(t)...)
	}
	link := links[slices.IndexFunc(links, func(link copylink.Noted) bool {
		return link.Original == original.Resource && link.Kind != copylink.Moved
	})]
	taken := resolve.Taken{Original: original, Version: link.Version, Seen: link.Seen, At: time.Unix(0, link.At), By: link.By}
	return copyredact.Sent{Taken: taken, Editions: link.Made}
}

// cutAgain does at once what the next look at a copy would.
func cutAgain(t *testing.T, p *testnet.Peer, original, copied string) string {
	settler := p.Running.Documents.Settler()
	missed := must(settler.Missed(t.Context(), sentOf(t, p, original).Taken))(t)
	must(0, settler.CutCopy(t.Context(), missed, located(t, p, copied).Doc()))(t)
	return string(must(p.ReadAll(t.Context(), testnet.Doc(copied), ""))(t))
}

func TestACopyKeepsWhatWasCutAfterItOrPutBackInIt(t *testing.T) {
	const story, copied = "news:story.md", "news:copy.md"
	n, later := newColleagues(t), strings.Replace(tipCut, "spring", "autumn", 1)
	n.begin(tipNamed)
	whileOffline(n.ben, func() {
		n.ben.Write(story, tipCut, client.Local)
		copyAs(t, n.ana, story, copied)
		n.ben.Write(story, later, client.Local)
	})
	n.ben.Start()
	n.ana.AwaitText(story, later)
	n.ana.AwaitText(copied, tipBlanked)
	n.ana.Write(copied, tipNamed, client.Saved)
	if text := cutAgain(t, n.ana, story, copied); text != tipNamed {
		t.Errorf("the copy reads %q", text)
	}
}

func TestACopyThatCannotBeBlankedWaitsForOneReview(t *testing.T) {
	for name, texts := range map[string][2]string{"bills.csv": {"1,seen by Petrov\n", "1,seen\n"}, "photo.bin": {"\x00A face.", "\x00Blurred."}} {
		t.Run(name, func(t *testing.T) {
			n, doc, copied, hers := newColleagues(t), "news:"+name, "news:copy of "+name, "news:her "+name
			n.ana.Write(doc, texts[0], client.Saved)
			n.ben.AwaitText(doc, texts[0])
			whileOffline(n.ben, func() { n.ben.Write(doc, texts[1], client.Local) })
			copyAs(t, n.ana, doc, copied)
			n.cat.AwaitText(copied, texts[0])
			copyAs(t, n.cat, copied, hers)
			n.ben.Start()
			n.awaitHeld(hers, texts[0])
			review(t, n.ana, n.awaitHeld(copied, texts[0]), true)
			if text := cutAgain(t, n.ana, doc, copied); text != texts[0] {
				t.Errorf("the copy reads %q", text)
			}
		})
	}
}

func TestAPublicationThatMissedACutIsWithdrawn(t *testing.T) {
	const story = "paper:story.md"
	for _, doc := range []string{story, "paper:copy.md"} {
		t.Run(doc, func(t *testing.T) {
			n := twoPublishers(t)
			n.editor.Write(story, tipNamed, client.Replicated)
			n.reporter.AwaitText(story, tipNamed)
			whileOffline(n.reporter, func() { n.reporter.Write(story, tipCut, client.Local) })
			want := tipCut
			if doc != story {
				copyAs(t, n.editor, story, doc)
				want = tipBlanked
			}
			link := n.publish(doc).Link
			n.serves(link, tipNamed)
			n.reporter.Start()
			n.serves(link, "")
			n.editor.AwaitStatus("word of the withdrawal", func(s client.Status) bool {
				return slices.ContainsFunc(s.Spaces[0].Problems, func(line string) bool { return strings.Contains(line, "no longer public") })
			})
			n.serves(must(n.editor.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(doc), Despite: true}))(t).Link, want)
		})
	}
}

func TestAPublicationMissesNoLaterEditThoughItsClockWasFast(t *testing.T) {
	const story = "paper:story.md"
	n := twoPublishers(t)
	n.editor.Write(story, tipNamed, client.Replicated)
	n.reporter.AwaitText(story, tipNamed)
	n.publish(story)
	sent := sentOf(t, n.editor, story)
	until(t, "the link", func() bool { return len(n.reporter.Running.Publishing.Publications().Copies(sent.Original)) > 0 })
	register := n.reporter.Running.Publishing.Publications()
	link := register.Copies(sent.Original)[0].Link
	link.Made = link.Made.Add(time.Hour)
	must(0, register.NoteLearned(link))(t)
	n.reporter.Write(story, tipCut, client.Replicated)
	n.editor.AwaitText(story, tipCut)
	misses := func() bool {
		return must(n.editor.Running.Documents.Settler().Missed(t.Context(), sent.Taken))(t).Any()
	}
	if misses() {
		t.Error("with right clocks it has missed a later edit")
	}
	sent.At = sent.At.Add(time.Hour)
	until(t, "the edit to count as later", func() bool {
		sent.Learned = must(n.editor.Running.Publishing.Publications().Learned(sent.Original, []item.ID{link.Version}))(t)
		return !misses()
	})
}

func TestLateWorkDoesNotCountThroughACopyOfACopy(t *testing.T) {
	const first, second, title = "news:draft.md", "news:final.md", "Title\n\n"
	c := newColleagues(t)
	c.lateEditReachesBen(func() {
		c.benCopies("news:story.md", first)
		c.ben.Write(first, title+anasEdit, client.Local)
		c.benCopies(first, second)
	})
	c.ana.AwaitText(first, title+draft)
	c.ana.AwaitText(second, title+draft)
}

func TestWithoutHostsACopyLosesARemovedWritersWords(t *testing.T) {
	for _, then := range []string{"disputed", "declined"} {
		t.Run(then, func(t *testing.T) {
			const story, copied = "bare:story.md", "bare:copy.md"
			c := newColleagues(t)
			must(c.ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "bare", NoHosts: true}))(t)
			c.ana.Write(story, draft, client.Local)
			for _, p := range []*testnet.Peer{c.cat, c.ben} {
				c.ana.Share(p, "bare", client.Write)
				p.AwaitText(story, draft)
				p.Stop()
			}
			space := located(t, c.ana, story).Scope.Space
			wantCode(t, errorOf(c.ana.Revoke(t.Context(), client.RevokeRequest{Who: c.cat.Self.Card, Scope: "bare"})), client.CodeTimeout)
			var late client.Written
			whileOffline(c.cat, func() {
				late = c.cat.Write(story, anasEdit, client.Local)
				it, blobs, err := c.cat.Running.Guests.Node.Reader.Load(space, must(item.ParseID(late.Version))(t))
				must(0, err)(t)
				c.ana.Stop()
				must(0, c.ben.Start().Running.Guests.Node.Import(it, blobs))(t)
			})
			c.ben.AwaitText(story, anasEdit)
			c.benCopies(story, copied)
			c.ana.Start()
			if then == "declined" {
				review(t, c.ana, c.awaitSetAside(late.Version), false)
			}
			until(t, "the copy to lose her words", func() bool {
				text, err := c.ben.ReadAll(t.Context(), testnet.Doc(copied), "")
				return string(text) == draft || client.CodeOf(err) == client.CodeNotFound
			})
		})
	}
}

func TestAPublicationComesDownIfItHadLateWork(t *testing.T) {
	c := newAdmins(t)
	story := located(t, c.ben, "news:story.md").Doc()
	until(t, "Ben to publish", func() bool {
		return errorOf(c.ben.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("news:story.md"), Wait: client.Replicated})) == nil
	})
	c.ana.AwaitText("news/@public:story.md", draft)
	c.lateEditReachesBen(func() { // As if a bundle had brought her edit just before he published.
		sent := sentOf(t, c.ben, "news:story.md")
		sent.Version = currentVersion(t, c.ben, "news:story.md")
		must(0, c.ben.Running.Door.LateCuts.Published(sent))(t)
	})
	until(t, "the withdrawal", func() bool {
		return !slices.ContainsFunc(c.ben.Running.Publishing.Publications().Copies(story), publication.Copy.Up)
	})
}
