package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

const (
	twoSources    = "The port is shut, said Marlowe on the quay.\n\nThe board met twice.\n\nThe ledger came from okonkwo last week.\n"
	withoutPilot  = "The port is shut, said a pilot on the quay.\n\nThe board met twice.\n\nThe ledger came from okonkwo last week.\n"
	withoutLedger = "The port is shut, said Marlowe on the quay.\n\nThe board met twice.\n\nThe ledger came from a clerk last week.\n"
)

// redact writes the story anew and erases its old version, whether or not a host is in reach.
func (c *colleagues) redact(p *testnet.Peer, text, old string) client.Written {
	written, erasure := p.Write("news:story.md", text, client.Local), eraseOf("news:story.md", old)
	if c.host.Running == nil {
		erasure.Timeout = 1
	}
	if _, err := p.Erase(c.Context(), erasure); client.CodeOf(err) != client.CodeTimeout {
		must(0, err)(c.T)
	}
	return written
}

// awaitWithout waits until a document has a text that lacks some names.
func (c *colleagues) awaitWithout(p *testnet.Peer, doc string, names ...string) {
	c.Helper()
	testnet.Eventually(c.T, "the names to go", func() error {
		text, err := p.ReadAll(c.Context(), testnet.Doc(doc), "")
		if slices.ContainsFunc(names, func(name string) bool { return strings.Contains(string(text), name) }) {
			return fmt.Errorf("it reads %q", text)
		}
		return err
	})
}

func TestKnownIssueAMergeOnlyAsksAboutACutIfEachSideErasedTheBase(t *testing.T) {
	n := newAdmins(t)
	base := n.begin(twoSources)
	n.apart(func() {
		n.redact(n.ana, withoutPilot, base)
		n.ana.Write("news:story.md", withoutPilot+"\nMore.\n", client.Replicated) // Hers is then the first head.
	}, func() { n.redact(n.ben, withoutLedger, base) })
	n.wantAskedWithoutBase(withoutPilot+"\nMore.\n", "okonkwo")
}

func TestACutFollowsAMoveThoughItsBaseWasErased(t *testing.T) {
	const story = "news:story.md"
	for _, to := range []string{"news/desk", "wide"} {
		there := to + ":story.md"
		for name, c := range map[string]struct {
			ana, ben func(n *colleagues, base string)
			gone     []string
		}{
			"the eraser moves it": {
				func(n *colleagues, base string) {
					n.redact(n.ana, withoutPilot, base)
					must(n.ana.Move(n.Context(), testnet.Doc(story), testnet.Doc(there), agreed))(n.T)
				},
				func(n *colleagues, _ string) { n.ben.Write(story, withoutLedger, client.Local) },
				[]string{"Marlowe", "okonkwo"},
			},
			"it is moved and edited offline": {
				func(n *colleagues, base string) { n.redact(n.ana, withoutLedger, base) },
				func(n *colleagues, _ string) {
					n.benMoves(story, there)
					n.ben.Write(there, twoSources+"\nMore.\n", client.Local)
				},
				[]string{"okonkwo"},
			},
			"the eraser is offline": {
				func(n *colleagues, _ string) {
					must(n.ana.Move(n.Context(), testnet.Doc(story), testnet.Doc(there), agreed))(n.T)
					n.ana.Write(there, withoutPilot, client.Replicated)
				},
				func(n *colleagues, base string) { n.redact(n.ben, withoutLedger, base) },
				[]string{"Marlowe", "okonkwo"},
			},
		} {
			if to == "wide" && name == "it is moved and edited offline" { // That is refused.
				continue
			}
			// Only Ben's device has the base, and he may not write there.
			title, nameStays := name+" to "+to, to == "wide" && name == "the eraser moves it"
			if nameStays {
				title = "known issue: " + title
			}
			t.Run(title, func(t *testing.T) {
				n := newAdmins(t)
				if n.withDesk(); to == "wide" {
					newSpace(t, n.ana, to, n.host)
					n.ana.Share(testnet.Device(t, "Gus", n.host), to, client.Read)
				}
				base := n.begin(twoSources)
				n.apart(func() { c.ana(n, base) }, func() { c.ben(n, base) })
				if name == "it is moved and edited offline" { // The story stays where it was, and his edit waits.
					review(t, n.ana, n.awaitHeld(there, strings.Replace(twoSources, "okonkwo", "[...]", 1)+"\nMore.\n"), true)
				}
				if nameStays {
					n.wantAskedAndClosed(there, withoutPilot, "okonkwo")
					return
				}
				n.awaitWithout(n.ana, there, c.gone...)
			})
		}
	}
}

// wantAskedAndClosed checks that a document keeps its text, asks about a word, and is closed to someone who is let in afterwards.
func (c *colleagues) wantAskedAndClosed(doc, text, word string) {
	c.Helper()
	if asked := c.awaitQuestion(c.ana, doc); !asked.Holds || !slices.Contains(asked.Words, word) {
		c.Errorf("the writers are asked %+v", asked)
	}
	wantText(c.T, c.ana, doc, text)
	dan := testnet.Device(c.T, "Dan", c.host)
	grant := client.GrantRequest{Scope: testnet.Doc(doc).Scope, Who: dan.Self.Card, Level: client.Read, NoHistory: true}
	must(dan.Join(c.Context(), must(c.ana.Grant(c.Context(), grant))(c.T).Link))(c.T)
	c.wantClosedTo(dan, doc)
}

// newAdmins makes Ben an admin.
func newAdmins(t *testing.T) *colleagues {
	n := newColleagues(t)
	n.ana.Share(n.ben, "news", client.Admin)
	return n
}

func TestAcceptingACutDoesNotReviveTheErasedTextThatWasDeleted(t *testing.T) {
	n := newColleagues(t)
	base := n.begin(twoSources)
	n.apart(func() { n.redact(n.ana, withoutPilot, base) }, func() {
		n.ben.Write("news:story.md", withoutLedger, client.Local)
		must(n.ben.Remove(t.Context(), testnet.Doc("news:story.md"), local))(t)
	})
	review(t, n.ana, n.awaitHeld("news:story.md", withoutPilot), true)
	n.awaitWithout(n.ana, "news:story.md", "Marlowe", "okonkwo")
}

func TestAGuestsEditWithoutItsBaseSwallowsNoOtherThatCrossedTheErasure(t *testing.T) {
	const story, his, guests = "news:story.md", twoSources + "\nA scoop.\n", twoSources + "\nIn May.\n"
	for name, c := range map[string]struct {
		ben func(*colleagues) client.Written
		// want is listed, and waiting waits for review.
		want, waiting []string
	}{
		"an edit": {
			func(n *colleagues) client.Written { return n.ben.Write(story, his, client.Local) },
			[]string{withoutPilot}, []string{his, guests},
		},
		"a deletion": {func(n *colleagues) client.Written {
			return must(n.ben.Remove(n.Context(), testnet.Doc(story), local))(n.T)
		}, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			base, at := n.begin(twoSources), located(t, n.ana, story)
			var crossed client.Written
			whileOffline(n.ben, func() { crossed = c.ben(n) })
			n.redact(n.ana, withoutPilot, n.redact(n.ana, withoutPilot+"\n", base).Version) // His is then the oldest version.
			n.cat.Stop()
			n.ana.Stop()
			n.ana.Config.NoSettling, n.ben.Config.NoSettling = true, true
			n.ben.Start()
			n.ana.Start()
			until(t, "his version", func() bool {
				return n.ana.Running.Guests.Node.Reader.Holds(at.Scope.Space, must(item.ParseID(crossed.Version))(t))
			})
			write := vault.Write{Resource: at.Resource, Unbased: true, Action: document.Mirrored}
			must(n.ana.Running.Documents.Vault.Put(t.Context(), at.Scope, write, strings.NewReader(guests)))(t)
			must(0, n.ana.Running.Documents.Settler().JoinDue(t.Context(), at.Doc()))(t)
			n.awaitTexts(n.ana, c.want...)
			n.awaitForReview(n.ana, c.waiting...)
		})
	}
}

func TestAnEditThatWasMovedWaitsForReviewIfADeletionHadNotSeenIt(t *testing.T) {
	const story, there = "news:story.md", "news/desk:story.md"
	n := newColleagues(t)
	n.withDesk()
	n.begin(twoSources)
	n.apart(func() {
		n.ana.Write(story, withoutPilot, client.Replicated)
		must(n.ana.Move(t.Context(), testnet.Doc(story), testnet.Doc(there), agreed))(t)
	}, func() {
		n.ben.Write(story, withoutLedger, client.Local)
		must(n.ben.Remove(t.Context(), testnet.Doc(story), local))(t)
	})
	review(t, n.ana, n.awaitHeld(there, strings.Replace(withoutPilot, "okonkwo", "a clerk", 1)), true)
	n.awaitWithout(n.ana, there, "Marlowe", "okonkwo")
}

func TestALateDeletionReachesBothOfTwoRivalMoves(t *testing.T) {
	const story, one, two = "news:story.md", "news/one:story.md", "news/two:story.md"
	n := newColleagues(t)
	n.withGroups("one", "two")
	whileOffline(n.cat, func() { must(n.cat.Remove(t.Context(), testnet.Doc(story), local))(t) })
	whileOffline(n.ben, func() { n.benMoves(story, two) })
	must(n.ana.Move(t.Context(), testnet.Doc(story), testnet.Doc(one), agreed))(t)
	n.ben.Start()
	until(t, "the moves to meet", func() bool {
		original := vault.Doc{Scope: must(n.ana.Running.Names.Scope("news"))(t), Resource: must(item.ParseResourceID(n.story.Resource))(t)}
		return len(n.ana.Running.Documents.Settler().EndsOf(original)) == 2
	})
	n.ana.AwaitText(one, draft)
	n.cat.Start()
	for _, doc := range []string{one, two} {
		until(t, doc+" to go", func() bool {
			return client.CodeOf(errorOf(n.ana.ReadAll(t.Context(), testnet.Doc(doc), ""))) == client.CodeNotFound
		})
	}
}

func TestAnAnswerToPublishDoesNotOutlastAWithdrawalOrANewPublicName(t *testing.T) {
	story := testnet.Doc("paper:story.md")
	for name, meanwhile := range map[string]func(paper){
		"withdrawn": func(n paper) { must(n.editor.Withdraw(n.Context(), client.WithdrawRequest{Doc: story}))(n.T) },
		"renamed": func(n paper) {
			must(n.editor.Publish(n.Context(), client.PublishRequest{Doc: story, As: "port.md"}))(n.T)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newPaper(t)
			n.editor.Write(story.String(), twoSources, client.Replicated)
			n.publish(story.String())
			plan := must(n.editor.Publish(t.Context(), client.PublishRequest{Doc: story, DryRun: true}))(t)
			answer := client.PublishRequest{Doc: story, As: plan.Path, Answers: plan.Question}
			must(n.editor.Publish(t.Context(), answer))(t)
			meanwhile(n)
			wantCode(t, errorOf(n.editor.Publish(t.Context(), answer)), client.CodeConflict)
		})
	}
}
