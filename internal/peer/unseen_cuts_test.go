package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// fork writes a text on a version of the story, whatever has come since.
func (c *colleagues) fork(p *testnet.Peer, base, text string) string {
	c.Helper()
	return must(p.Put(c.Context(), testnet.Doc("news:story.md"), strings.NewReader(text), client.WriteOptions{Wait: client.Local, Base: base, Fork: true}))(c.T).Version
}

// whileOffline runs a peer with no network, and leaves it stopped.
func whileOffline(p *testnet.Peer, work func()) {
	p.Stop()
	p.Config.Network = unplugged{}
	p.Start()
	work()
	p.Stop()
	p.Config.Network = nil
}

// awaitJoined waits until a document has one head and some words, and returns its text.
func (c *colleagues) awaitJoined(p *testnet.Peer, doc string, words ...string) (text string) {
	c.Helper()
	testnet.Eventually(c.T, "the join", func() error {
		at, err := p.Running.Documents.Finder.Find(testnet.Doc(doc))
		if err != nil {
			return err
		}
		heads := p.Running.Documents.Settler().Heads(at.Scope, at.Resource)
		read, err := p.ReadAll(c.Context(), testnet.Doc(doc), heads[0].String())
		text = string(read)
		for _, want := range append(words, "") {
			if len(heads) > 1 || !strings.Contains(text, want) {
				return fmt.Errorf("it has %d heads, and reads %q", len(heads), text)
			}
		}
		return err
	})
	return text
}

func TestANameThatBothAddedAndOneCutStaysOut(t *testing.T) {
	for name, c := range map[string]struct{ base, named, cut string }{
		"back to the base":       {"It came from a clerk.\n\nTwo.\n", "It came from Petrov.\n\nTwo.\n", "It came from a clerk.\n\nTwo.\n"},
		"to other words":         {"It came from a clerk.\n\nTwo.\n", "It came from Petrov.\n\nTwo.\n", "It came from an employee.\n\nTwo.\n"},
		"in a new paragraph":     {"One.\n", "One.\n\nIt came from Petrov.\n", "One.\n\nIt came from an employee.\n"},
		"though he is named too": {"It came from a clerk.\n\nPetrov leads it.\n", "It came from Petrov.\n\nPetrov leads it.\n", "It came from a clerk.\n\nPetrov leads it.\n"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.begin(c.base)
			var his client.Written
			n.apart(func() {
				n.ana.Write("news:story.md", c.named, client.Saved)
				n.ana.Write("news:story.md", c.cut, client.Saved)
			}, func() { his = n.ben.Write("news:story.md", c.named, client.Local) })
			n.awaitVersion(n.cat, his.Version)
			if text := n.awaitJoined(n.cat, "news:story.md"); strings.Contains(text, "from Petrov") || strings.Count(text, "It came") != 1 {
				t.Errorf("the story reads %q", text)
			}
		})
	}
}

func TestAJoinOfThreeHasAParagraphThatTwoShareOnce(t *testing.T) {
	const first = "The port really paid twice.\n\nNo comment.\n\nAn audit is perhaps due.\n"
	const named = first + "\nOne invoice came from Petrov, who kept copies.\n"
	n := newColleagues(t)
	v1, v2 := n.begin(first), n.begin(named)
	n.ben.Stop()
	n.cat.Stop()
	n.fork(n.ana, v2, strings.Replace(named, "comment", "comment yet", 1))
	n.fork(n.ana, v2, strings.NewReplacer("Petrov", "a clerk", "really ", "", "perhaps ", "").Replace(named))
	n.fork(n.ana, v1, strings.Replace(first, "really paid twice", "paid twice last year", 1))
	if text := n.awaitJoined(n.ana, "news:story.md", "comment yet"); strings.Contains(text, "Petrov") || strings.Count(text, "One invoice") != 1 {
		t.Errorf("the story reads %q", text)
	}
}

// Ana's device is off by the time that Ben's move arrives.
func TestACutFollowsAMoveThatMissedIt(t *testing.T) {
	const named = "The port paid twice.\n\nTwo.\n\nIt came from Petrov.\n"
	for name, c := range map[string]struct {
		cut, want string
	}{
		"it merges":            {cut: "The port paid twice.\n\nTwo.\n\nIt came from a clerk.\n", want: "from a clerk"},
		"it clashes elsewhere": {cut: "The harbour paid twice.\n\nTwo.\n\nIt came from a clerk.\n", want: "from a clerk"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.withGroups("ready")
			n.begin(named)
			n.ben.Stop()
			n.ana.Write("news:story.md", c.cut, client.Replicated)
			n.ana.Stop()
			n.cat.Stop()
			whileOffline(n.ben, func() {
				n.ben.Write("news:story.md", strings.Replace(named, "twice", "two times", 1), client.Local)
				must(n.ben.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/ready:story.md"), client.WriteOptions{Wait: client.Local, Consent: agreed.Consent}))(t)
			})
			n.ben.Start()
			if text := n.awaitJoined(n.ben, "news/ready:story.md", c.want, "two times"); strings.Contains(text, "Petrov") {
				t.Errorf("the story reads %q", text)
			}
		})
	}
}

// blankedByMove has Ben cut a name offline, while the story moves to more readers.
func blankedByMove(t *testing.T) (*colleagues, client.Written) {
	n := newColleagues(t)
	n.withGroups("ready")
	n.ana.Share(testnet.Device(t, "Dan", n.host), "news/ready", client.Read)
	n.begin("One.\n\nIt came from Petrov.\n")
	var cut client.Written
	whileOffline(n.ben, func() { cut = n.ben.Write("news:story.md", "One.\n\nIt came from a clerk.\n", client.Local) })
	must(n.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/ready:story.md"), agreed))(t)
	n.ben.Start()
	n.ana.AwaitText("news/ready:story.md", "One.\n\nIt came from [...].\n")
	return n, cut
}

func TestDecliningACutFillsItsBlanksThoughTheirParagraphWasEdited(t *testing.T) {
	n, cut := blankedByMove(t)
	n.awaitJoined(n.ana, "news/ready:story.md")
	n.ana.Write("news/ready:story.md", "One.\n\nAll came from [...].\n", client.Saved)
	must(n.ana.Decline(t.Context(), client.Doc{Scope: "news", Resource: cut.Resource}, cut.Version, local))(t)
	n.ana.AwaitText("news/ready:story.md", "One.\n\nAll came from Petrov.\n")
}

func TestACutThatMayNotFollowAMoveIsBlankedThere(t *testing.T) {
	n, cut := blankedByMove(t)
	must(n.ana.Accept(t.Context(), client.Doc{Scope: "news", Resource: cut.Resource}, cut.Version, agreed))(t)
	n.ana.AwaitText("news/ready:story.md", "One.\n\nIt came from a clerk.\n")
}

func TestWordsThatEachTypedAndTheOtherTookOutStayAndAreAskedAbout(t *testing.T) {
	const hers, his = "The mayor claimed it. The bill is massive.\n\nA massive crowd came.\n", "The mayor stated it.\n\nA large crowd came. Police stated nothing.\n"
	n := newColleagues(t)
	base := n.begin("The mayor stated it.\n\nA massive crowd came.\n")
	n.fork(n.ana, base, hers)
	n.fork(n.ana, base, his)
	n.awaitTexts(n.ana, "The mayor claimed it. The bill is massive.\n\nA large crowd came. Police stated nothing.\n")
	if q := n.awaitQuestion(n.ana, "news:story.md"); !slices.Equal(q.Words, []string{"massive", "stated"}) {
		t.Errorf("the question is %+v", q)
	}
}

func TestAWinnerWhoseNameIsBlankedIsKeptWhole(t *testing.T) {
	const hers, his = "We met Mr Quill.\n", "We met Robin Q.\n"
	n := newColleagues(t)
	base := n.begin("We met Robin Quill.\n")
	n.fork(n.ana, base, hers)
	n.fork(n.ana, base, his)
	n.awaitJoined(n.ana, "news:story.md", "[...]")
	kept := map[string]bool{}
	for _, doc := range must(n.ana.List(t.Context(), "news", client.ListOptions{}))(t) {
		kept[string(must(n.ana.ReadAll(t.Context(), testnet.Doc("news:"+doc.Path), ""))(t))] = true
	}
	if !kept[hers] || !kept[his] {
		t.Errorf("the story and its copies are %v", kept)
	}
}

// Ben's device is gone again before it can merge, and no other has the base.
func TestKnownIssueAMergeOnlyAsksAboutACutWhoseThinnedBaseNobodyHas(t *testing.T) {
	n := newColleagues(t)
	origin := n.begin("One.\n\nNotes:\n")
	doc, base := client.Doc{Scope: "news", Resource: n.stat(n.ana, "news:story.md").Resource}, origin
	save := func(text string) {
		base = must(n.ana.SaveTyped(t.Context(), client.TypedSave{Doc: doc, Base: []string{base}, Origin: origin, Whole: true, Text: text, Update: []byte(text), Since: time.Now()}))(t).Version
	}
	text := "One. It came from Petrov.\n\nNotes:"
	save(text)
	shared := base
	n.ben.AwaitText("news:story.md", text)
	cut := n.inTurn(func() {
		for i := range 12 {
			text += fmt.Sprint(" firm", i)
			save(text)
		}
		until(t, "the base to be thinned", func() bool {
			_ = n.ana.Running.Retention.Sweep(t.Context(), time.Now().Add(2*time.Hour)) // It is tried again.
			_, gone := n.ana.ReadAll(t.Context(), doc, shared)
			return gone != nil
		})
		n.ana.Write("news:story.md", text+"\n\nWritten later.\n", client.Replicated)
	}, func() client.Written {
		return n.ben.Write("news:story.md", "One. It came from a clerk.\n\nNotes:", client.Local)
	})
	n.awaitVersion(n.ana.Start(), cut.Version)
	must(n.ana.Settle(t.Context(), doc, local))(t)
	n.wantAskedWithoutBase(text+"\n\nWritten later.\n", "Petrov")
	var all string
	for _, doc := range must(n.ana.List(t.Context(), "news", client.ListOptions{}))(t) {
		all += string(must(n.ana.ReadAll(t.Context(), testnet.Doc("news:"+doc.Path), ""))(t))
	}
	if !strings.Contains(all, "firm11") || !strings.Contains(all, "a clerk") {
		t.Errorf("the story and its copies read %q", all)
	}
}

// wantAskedWithoutBase fails unless the story is joined to a text that no guess has changed, and is held for the sake of a word in it.
func (c *colleagues) wantAskedWithoutBase(text, word string) {
	c.Helper()
	if now := c.awaitJoined(c.ana, "news:story.md"); now != text {
		c.Errorf("the story reads %q", now)
	}
	if asked := c.awaitQuestion(c.ana, "news:story.md"); !asked.Holds || !slices.Contains(asked.Words, word) {
		c.Errorf("the writers are asked %+v", asked)
	}
}

// cutAcrossErasure has Ana cut Petrov and erase the version with him, while Ben saves some texts on that, and his device does not settle them.
func cutAcrossErasure(t *testing.T, n *colleagues, story string, his ...string) {
	base := n.begin(story)
	last := n.inTurn(func() {
		n.ana.Write("news:story.md", strings.Replace(story, "Petrov", "a clerk", 1), client.Replicated)
		must(n.ana.Erase(t.Context(), eraseOf("news:story.md", base)))(t)
	}, func() (last client.Written) {
		for _, text := range his {
			last = n.ben.Write("news:story.md", text, client.Local)
		}
		return last
	})
	n.awaitVersion(n.ana.Start(), last.Version)
	must(n.ana.Settle(t.Context(), testnet.Doc("news:story.md"), local))(t)
}

func TestKnownIssueAMergeOnlyAsksAboutACutWhoseBaseWasErased(t *testing.T) {
	const handle = "The tip came from Petrov.\n\nThe files came from robinquill.\n"
	titled := strings.Replace(twoNames, "Quill", "Prof. Quill", 1)
	for name, texts := range map[string][]string{
		"after a stop":      {titled, strings.Replace(twoNames, "Quill", "a pilot", 1)},
		"in the first save": {twoNames, strings.Replace(twoNames, "Quill", "a pilot", 1)},
		"in small letters":  {handle, strings.Replace(handle, "robinquill", "a pilot", 1)},
		"a short one":       {strings.Replace(handle, "robinquill", "kim", 1), strings.Replace(handle, "robinquill", "him", 1)},
		"in another script": {strings.Replace(handle, "robinquill", "سمير", 1), strings.Replace(handle, "robinquill", "a pilot", 1)},
		"in a later one":    {handle, handle + lastWords, strings.Replace(handle, "robinquill", "a pilot", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			n, words := newColleagues(t), strings.Fields(texts[0])
			cutAcrossErasure(t, n, texts[0], texts[1:]...)
			n.wantAskedWithoutBase(strings.Replace(texts[0], "Petrov", "a clerk", 1), strings.TrimSuffix(words[len(words)-1], "."))
		})
	}
}

func TestKnownIssueAMergeOnlyAsksAboutACutHoweverItsBaseWasErased(t *testing.T) {
	const plain = "The port paid twice.\n\nThe files came from robinquill.\n"
	const named, vague, safe = plain + "\nAsk Petrov.\n", plain + "\nAsk the tall clerk.\n", plain + "\nAsk the staff.\n"
	for name, c := range map[string]struct {
		// Ana writes each text, and then erases the one before it. For an empty one she only erases.
		hers []string
		left string
	}{
		"and then the next version": {[]string{vague, safe}, safe},
		"while it was current":      {[]string{""}, plain},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.begin(plain)
			last := n.begin(named)
			his := n.inTurn(func() {
				for _, text := range c.hers {
					doomed := last
					if text != "" {
						last = n.ana.Write("news:story.md", text, client.Replicated).Version
					}
					must(n.ana.Erase(t.Context(), eraseOf("news:story.md", doomed)))(t)
				}
			}, func() client.Written {
				return n.ben.Write("news:story.md", strings.Replace(named, "robinquill", "a pilot", 1), client.Local)
			})
			n.awaitVersion(n.ana.Start(), his.Version)
			must(n.ana.Settle(t.Context(), testnet.Doc("news:story.md"), local))(t)
			n.wantAskedWithoutBase(c.left, "robinquill")
		})
	}
}

// Release 0.6.0 ended a move with no note, and carried no cuts.
func TestAnOldEditThatAMoveLeftBehindBlanksNothingOnceItsAuthorHasWrittenOn(t *testing.T) {
	const first, final = "The port paid Petrov twice.\n", "The port paid Petrov twice.\n\nThe port denies it.\n"
	n, ctx := newColleagues(t), t.Context()
	n.withGroups("ready")
	n.ana.Share(testnet.Device(t, "Dan", n.host), "news/ready", client.Read)
	base := n.begin(first)
	n.cat.Stop()
	whileOffline(n.ben, func() { n.ben.Write("news:story.md", "The port paid him twice.\n", client.Local) })
	n.ana.Stop()
	n.ana.Config.NoSettling = true
	v := n.ana.Start().Running.Documents.Vault
	at := must(n.ana.Running.Documents.Finder.Find(testnet.Doc("news:story.md")))(t)
	copied, seen, err := v.Copy(ctx, at.Scope, at.Resource, item.ID{}, must(n.ana.Running.Names.Scope("news/ready"))(t), "story.md")
	must(0, err)(t)
	n.fork(n.ana, base, "The harbour paid Petrov twice.\n")
	must(v.Supersede(ctx, at.Scope, at.Resource, seen, copied.Resource))(t)
	n.ana.Write("news/ready:story.md", final, client.Saved)
	n.ana.Stop()
	n.ana.Config.NoSettling = false
	must(0, n.ana.Start().Running.Documents.Settler().Follow(ctx, at.Scope, at.Resource, func(vault.Entry) bool { return true }))(t)
	n.ben.Start()
	n.ana.AwaitText("news/ready:story.md", strings.Replace(final, "Petrov", "[...]", 1))
}
