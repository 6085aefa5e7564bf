package peer_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

const (
	namedStory = "We were told by Robin Example today.\n\nTwo.\n\nThree.\n"
	cutStory   = "We were told today.\n\nTwo.\n\nThree.\n"
	lastWords  = "\nFour.\n"
)

var agreed = client.WriteOptions{Consent: client.Consent{Confirmed: true}}

// begin gives everyone another text of the story, and returns its version.
func (c *colleagues) begin(text string) string {
	written := c.ana.Write("news:story.md", text, client.Saved)
	c.ben.AwaitText("news:story.md", text)
	c.cat.AwaitText("news:story.md", text)
	return written.Version
}

// awaitTexts waits until a peer lists just some texts. That of a conflict copy begins with "copy: ".
func (c *colleagues) awaitTexts(p *testnet.Peer, want ...string) {
	c.Helper()
	testnet.Eventually(c.T, fmt.Sprintf("%s to list %q", p.Self.Name, want), func() error {
		docs, err := p.List(c.Context(), "news", client.ListOptions{})
		var got []string
		for _, doc := range docs {
			text, err := p.ReadAll(c.Context(), testnet.Doc("news:"+doc.Path), doc.Version)
			if err != nil {
				return err
			} else if vault.IsConflictName(doc.Path) {
				text = append([]byte("copy: "), text...)
			}
			got = append(got, string(text))
		}
		if slices.Sort(got); err == nil && !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			err = fmt.Errorf("it has %q", got)
		}
		return err
	})
}

// wantUnread checks that a newcomer has no key to a version of the story, once all that Ana lists for them has come.
func (c *colleagues) wantUnread(p *testnet.Peer, version string) {
	c.Helper()
	c.awaitVersion(c.ana, version)
	c.wantNoKey(p, version)
}

func (c *colleagues) wantNoKey(p *testnet.Peer, version string) {
	c.Helper()
	in, id := must(c.ana.Running.Names.Scope("news"))(c.T), must(item.ParseID(version))(c.T)
	must(0, c.ana.Running.Documents.Vault.TakeInventory(c.Context(), in, [32]byte{}, true))(c.T)
	for _, due := range append(c.ana.Running.Documents.Node.Reader.Items(in.Space, in.ID, item.Note), id) {
		testnet.Eventually(c.T, "the version and the lists of keys", func() error {
			_, err := p.Running.Documents.Node.Reader.Item(in.Space, due)
			return err
		})
	}
	if _, err := p.Running.Documents.Vault.Stat(in, item.ResourceID{}, id); err == nil {
		c.Errorf("%s has the key to the version", p.Self.Name)
	}
}

func (c *colleagues) letInWithoutHistory(p *testnet.Peer, text string) {
	c.Helper()
	granted := must(c.ana.Grant(c.Context(), client.GrantRequest{Who: p.Self.Card, Scope: "news", Level: client.Read, NoHistory: true}))(c.T)
	must(p.Join(c.Context(), granted.Link))(c.T)
	p.AwaitText("news:story.md", text)
}

func (c *colleagues) conflictCopy(p *testnet.Peer) client.Document {
	c.Helper()
	docs := must(p.List(c.Context(), "news", client.ListOptions{}))(c.T)
	return docs[slices.IndexFunc(docs, func(doc client.Document) bool { return vault.IsConflictName(doc.Path) })]
}

func asWord(t *testing.T, text string) string {
	var file bytes.Buffer
	w := zip.NewWriter(&file)
	for _, part := range [][2]string{
		{"[Content_Types].xml", `<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"/>`},
		{"_rels/.rels", `<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships"><Relationship Id="r1" Target="word/document.xml" ` +
			`Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument"/></Relationships>`},
		{"word/document.xml", `<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body><w:p><w:r><w:t>` + text + `</w:t></w:r></w:p></w:body></w:document>`},
	} {
		must(io.WriteString(must(w.Create(part[0]))(t), part[1]))(t)
	}
	must(0, w.Close())(t)
	return file.String()
}

// Ana takes a name out and lets Dan in. Ben has seen neither, and his history is the longer and the later.
func TestWorkThatMissedACutDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	const extended = "We were told by young Robin Example today.\n\nTwo.\n\nThree.\n"
	for name, c := range map[string]struct {
		first, cut, edit, merged string
		// stays is set if there are no words to compare, so that his version stays beside the current one.
		erase, stays bool
	}{
		"another paragraph": {first: namedStory, cut: cutStory, edit: namedStory + lastWords, merged: cutStory + lastWords},
		"the same sentence": {first: namedStory, cut: cutStory, edit: extended},
		"erased":            {first: namedStory, cut: cutStory, edit: namedStory + lastWords, merged: cutStory + lastWords, erase: true},
		"only erased":       {first: namedStory, cut: draft, edit: namedStory + lastWords, merged: draft + lastWords, erase: true},
		"a Word file":       {first: asWord(t, namedStory), cut: asWord(t, cutStory), edit: asWord(t, "Robin Example")},
		"a photo":           {first: "\x00Robin", cut: "\x00", edit: "\x00Robin!", merged: "\x00", stays: true},
	} {
		for _, offline := range []bool{true, false} {
			if c.erase && !offline {
				continue // A device that knows of an erasure builds on nothing that it took.
			}
			t.Run(fmt.Sprintf("%s, offline %v", name, offline), func(t *testing.T) {
				n, ctx := newColleagues(t), t.Context()
				dan, first := testnet.Device(t, "Dan", n.host), n.begin(c.first)
				cut := func() {
					if c.cut != draft {
						n.ana.Write("news:story.md", c.cut, client.Saved)
					}
					if c.erase {
						must(n.ana.Erase(ctx, eraseOf("news:story.md", first)))(t)
					}
					n.letInWithoutHistory(dan, c.cut)
					dan.Stop()
				}
				his := first
				var written []client.Written
				edit := func() {
					saves := []string{c.edit, c.edit}
					if !offline { // A join may come between the two, and each clash gets a copy.
						saves[0] = c.first
					}
					for _, text := range saves {
						save := must(n.ben.Put(ctx, testnet.Doc("news:story.md"), strings.NewReader(text), client.WriteOptions{Base: his, Fork: true, Wait: client.Local}))(t)
						if his = save.Version; len(save.Blobs) > 0 { // The same text again adds nothing.
							written = append(written, save)
						}
					}
				}
				if offline {
					n.apart(cut, edit)
				} else { // as a folder does with a file that was changed while the peer was stopped
					cut()
					n.ben.AwaitText("news:story.md", c.cut)
					until(t, "Ben to hear of Dan", func() bool { return len(must(n.ben.Who(ctx, "news"))(t)) == len(must(n.ana.Who(ctx, "news"))(t)) })
					edit()
				}

				want := []string{c.cut, "copy: " + c.edit}
				if c.merged != "" {
					want = []string{c.merged}
				}
				if c.erase {
					if n.wantNeverSent(written); len(written) == 0 {
						t.Error("Ben saved nothing")
					}
				} else {
					n.awaitVersion(n.cat, his)
				}
				if now := n.stat(n.cat, "news:story.md"); now.Version == his {
					t.Error("Ben's version is current")
				}
				for _, p := range []*testnet.Peer{n.ana, n.ben, n.cat} {
					n.awaitTexts(p, want...)
				}
				if c.stays && !slices.Equal(n.stat(n.cat, "news:story.md").Concurrent, []string{his}) {
					t.Error("Cat is not shown his version")
				}
				if dan.Start(); c.erase {
					his = must(n.ana.Log(ctx, testnet.Doc("news:story.md")))(t)[0].Parents[1] // It stands for his.
				}
				n.wantUnread(dan, his)
				n.awaitTexts(dan, want[0])
			})
		}
	}
}

// Here it is the cut that is made offline, and a colleague's later edit that is current until the two are joined.
func TestACutThatWasMadeOfflineIsNotUndone(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	first, cut, edit := n.begin(asWord(t, namedStory)), asWord(t, cutStory), asWord(t, namedStory+lastWords)
	for _, p := range []*testnet.Peer{n.host, n.ana, n.cat, n.ben} {
		p.Stop()
	}
	n.ben.Start().Write("news:story.md", edit, client.Local)
	must(n.ben.Put(ctx, testnet.Doc("news:story.md"), strings.NewReader(cut), client.WriteOptions{Base: first, Fork: true, Wait: client.Local, Time: n.story.Time}))(t)
	content := must(n.ben.Get(ctx, testnet.Doc("news:story.md"), ""))(t)
	defer content.Close()
	if got := must(io.ReadAll(content))(t); string(got) != cut || content.Clashes != 1 {
		t.Errorf("before the join, get tells of %d clashes, and has the cut: %v", content.Clashes, string(got) == cut)
	}
	n.host.Start()
	n.ana.Start()
	n.awaitTexts(n.cat.Start(), cut, "copy: "+edit)
}

// clashed leaves Ana's photo current, and Ben's as a conflict copy that his device has made. It returns his version.
func (c *colleagues) clashed() (his string) {
	c.begin("\x00first")
	c.apart(func() { c.ana.Write("news:story.md", "\x00Ana", client.Saved) }, func() { his = c.ben.Write("news:story.md", "\x00Ben", client.Local).Version })
	c.ben.AwaitText("news:story.md", "\x00Ana")
	must(c.ben.Settle(c.Context(), testnet.Doc("news:story.md"), client.WriteOptions{}))(c.T)
	for _, p := range []*testnet.Peer{c.ana, c.cat} {
		c.awaitTexts(p, "\x00Ana", "copy: \x00Ben")
		until(c.T, "the join", func() bool { return len(c.stat(p, "news:story.md").Concurrent) == 0 })
	}
	return his
}

func TestAfterAConflictEachTextIsCreditedToItsWriter(t *testing.T) {
	n := newColleagues(t)
	n.clashed()
	docs := must(n.cat.List(t.Context(), "news", client.ListOptions{}))(t)
	if docs[0].Author != n.ben.Self.Person || docs[1].Author != n.ana.Self.Person {
		t.Errorf("the listing is %+v", docs)
	}
	content := must(n.cat.Get(t.Context(), testnet.Doc("news:story.md"), ""))(t)
	if content.Close(); content.Clashes != 1 {
		t.Errorf("get tells of %d clashes", content.Clashes)
	}
}

func TestAConflictCopyGoesWithTheVersionThatItShows(t *testing.T) {
	t.Parallel()
	for _, whole := range []bool{false, true} {
		t.Run(fmt.Sprint("whole ", whole), func(t *testing.T) {
			n := newColleagues(t)
			version, want := n.clashed(), []string{"\x00Ana"}
			made := n.conflictCopy(n.cat)
			if whole {
				version, want = "", nil
			}
			must(n.ana.Erase(t.Context(), eraseOf("news:story.md", version)))(t)
			n.awaitTexts(n.cat, want...)
			if text, err := n.cat.ReadAll(t.Context(), client.Doc{Scope: "news", Resource: made.Resource}, made.Version); err == nil {
				t.Errorf("by its ID it still reads %q", text)
			}
		})
	}
}

func TestAConflictCopyThatIsRenamedOrEditedIsADocumentOfItsOwn(t *testing.T) {
	t.Parallel()
	for want, use := range map[string]func(*colleagues, client.Doc) (client.Written, error){
		"\x00Ben": func(n *colleagues, doc client.Doc) (client.Written, error) {
			return n.ana.Move(n.Context(), doc, testnet.Doc("news:his.md"), client.WriteOptions{})
		},
		"copy: \x00Ben!": func(n *colleagues, doc client.Doc) (client.Written, error) {
			return n.ana.Commit(n.Context(), doc, []client.Piece{{Count: -1}, client.NewChunk([]byte("!"))}, client.WriteOptions{})
		},
	} {
		t.Run(want, func(t *testing.T) {
			n := newColleagues(t)
			his := n.clashed()
			must(use(n, testnet.Doc("news:"+n.conflictCopy(n.ana).Path)))(t)
			must(n.ana.Erase(t.Context(), eraseOf("news:story.md", his)))(t)
			n.awaitTexts(n.ana, "\x00Ana", want)
		})
	}
}

// withDesk gives Ana and Ben a group.
func (c *colleagues) withDesk() {
	must(c.ana.CreateGroup(c.Context(), "news/desk"))(c.T)
	c.ana.Share(c.ben, "news/desk", client.Write)
	c.ana.Write("news/desk:plan.md", "A plan.", client.Saved)
	c.ben.AwaitText("news/desk:plan.md", "A plan.")
}

func TestACutFollowsAMoveThoughItsSentenceWasEditedThere(t *testing.T) {
	n, extended := newColleagues(t), strings.Replace(namedStory, "by Robin", "by young Robin", 1)
	n.withDesk()
	n.begin(namedStory)
	n.apart(func() { n.ana.Write("news:story.md", cutStory, client.Saved) }, func() {
		must(n.ben.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), local))(t)
		n.ben.Write("news/desk:story.md", extended, client.Local)
	})
	n.ben.AwaitText("news/desk:story.md", cutStory)
}

func TestARestoreThatCrossesAnErasureDoesNotUndoIt(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	named := n.begin(namedStory)
	n.begin(cutStory)
	n.apart(func() { must(n.ana.Erase(ctx, eraseOf("news:story.md", named)))(t) }, func() {
		must(n.ben.Restore(ctx, testnet.Doc("news:story.md"), named, local))(t)
	})
	n.awaitForReview(n.cat, namedStory)
	n.awaitTexts(n.cat, cutStory)
}

func TestAnEditThatCrossesAnErasureIsNotMadeCurrentByItsMove(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.withDesk()
	named := n.begin(namedStory)
	n.apart(func() {
		n.ana.Write("news:story.md", cutStory, client.Saved)
		must(n.ana.Erase(ctx, eraseOf("news:story.md", named)))(t)
	}, func() {
		n.ben.Write("news:story.md", namedStory+lastWords, client.Local)
		must(n.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), local))(t)
	})
	n.awaitPaths(n.ben, "news/desk", "plan.md")
	n.awaitForReview(n.cat, namedStory+lastWords)
	n.awaitTexts(n.cat, cutStory)
}

func TestACutWhoseBaseWasErasedFollowsAMoveThatHasEnded(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.withDesk()
	named := n.begin(namedStory)
	n.ana.Stop()
	must(n.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), confirmedAndSaved))(t)
	others := []*testnet.Peer{n.host, n.ben, n.cat}
	for _, p := range others {
		p.Stop()
	}
	n.ana.Start()
	n.ana.Write("news:story.md", cutStory, client.Local)
	erasure := eraseOf("news:story.md", named)
	erasure.Timeout = client.Duration(time.Millisecond)
	_, err := n.ana.Erase(ctx, erasure)
	wantCode(t, err, client.CodeTimeout)
	for _, p := range others {
		p.Start()
	}
	n.ben.AwaitText("news/desk:story.md", cutStory)
}

func TestTwoMovesOfOneDocumentBothGetTheCutBeforeEither(t *testing.T) {
	for name, texts := range map[string][2]string{"the first has it": {cutStory, namedStory + lastWords}, "the second has it": {namedStory + lastWords, cutStory}} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			n.withDesk()
			n.begin(namedStory)
			n.apart(func() {
				n.ana.Write("news:story.md", texts[0], client.Saved)
				must(n.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:hers.md"), confirmedAndSaved))(t)
			}, func() {
				n.ben.Write("news:story.md", texts[1], client.Local)
				must(n.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:his.md"), local))(t)
			})
			n.ana.AwaitText("news/desk:hers.md", cutStory+lastWords)
			n.awaitPaths(n.ana, "news/desk", "hers.md", "plan.md")
		})
	}
}

func TestOfTwoWordFilesThatUndoEachOthersCutsTheOneWithoutTheNameWins(t *testing.T) {
	t.Parallel()
	cut, shortened := asWord(t, cutStory), asWord(t, "We were told by Robin Example.")
	for name, texts := range map[string][2]string{"cut online": {cut, shortened}, "cut offline": {shortened, cut}} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.begin(asWord(t, namedStory))
			n.apart(func() { n.ana.Write("news:story.md", texts[0], client.Saved) }, func() { n.ben.Write("news:story.md", texts[1], client.Local) })
			n.awaitTexts(n.cat, cut, "copy: "+shortened)
		})
	}
}
