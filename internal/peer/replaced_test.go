package peer_test

import (
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// replace deletes the story and puts a text at its path.
func (c *colleagues) replace(p *testnet.Peer, text string, opts client.WriteOptions) client.Written {
	must(p.Remove(c.Context(), testnet.Doc("news:story.md"), client.WriteOptions{Wait: opts.Wait}))(c.T)
	return must(p.Put(c.Context(), testnet.Doc("news:story.md"), strings.NewReader(text), opts))(c.T)
}

func TestAReplacementGetsTheCutThatItCrossed(t *testing.T) {
	for name, create := range map[string]bool{"put": false, "created": true} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.begin(namedStory)
			n.apart(func() { n.ana.Write("news:story.md", cutStory, client.Saved) }, func() {
				n.replace(n.ben, namedStory+lastWords, client.WriteOptions{Wait: client.Local, Create: create})
			})
			n.awaitTexts(n.cat, cutStory+lastWords)
			n.awaitReview(n.cat, 0)
		})
	}
}

func TestARenamedReplacementWaitsForReviewThoughItWasRewordedSince(t *testing.T) {
	const reworded = "Dredging cost triple, records show.\n\nCouncillors decide next April, says Robin Example.\n"
	n := newColleagues(t)
	n.begin(namedStory)
	n.apart(func() { n.ana.Write("news:story.md", cutStory, client.Saved) }, func() {
		old := located(t, n.ben, "news:story.md")
		must(n.ben.Remove(t.Context(), testnet.Doc("news:story.md"), local))(t)
		saved := vault.Write{New: true, Seed: item.ReplacementNonce(old.Resource), Path: "final.md"} // as by a synced folder
		must(n.ben.Running.Documents.Vault.Put(t.Context(), old.Scope, saved, strings.NewReader(namedStory)))(t)
		n.ben.Write("news:final.md", reworded, client.Local)
	})
	n.awaitHeld("news:final.md", reworded)
}

func TestAReplacementThatWouldUndoARemovalWaitsForReview(t *testing.T) {
	const edit = "We were told by young Robin Example today.\n\nTwo.\n\nThree.\n"
	for name, remove := range map[string]func(n *colleagues, named string){
		"deleted": func(n *colleagues, _ string) {
			must(n.ana.Remove(n.Context(), testnet.Doc("news:story.md"), client.WriteOptions{}))(n.T)
		},
		"erased":                     func(n *colleagues, _ string) { must(n.ana.Erase(n.Context(), eraseOf("news:story.md", "")))(n.T) },
		"cut in the edited sentence": func(n *colleagues, _ string) { n.ana.Write("news:story.md", cutStory, client.Saved) },
		"cut and erased": func(n *colleagues, named string) {
			n.ana.Write("news:story.md", cutStory, client.Saved)
			must(n.ana.Erase(n.Context(), eraseOf("news:story.md", named)))(n.T)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			named := n.begin(namedStory)
			var put client.Written
			n.apart(func() { remove(n, named) }, func() { put = n.replace(n.ben, edit, local) })
			until(t, "the replacement to wait for review", func() bool {
				return slices.ContainsFunc(must(n.cat.SetAside(ctx, ""))(t), func(v client.Version) bool { return v.Version == put.Version })
			})
			n.awaitTexts(n.cat)

			must(n.cat.Accept(ctx, client.Doc{Scope: "news", Resource: put.Resource}, put.Version, agreed))(t)
			if name == "cut in the edited sentence" {
				n.awaitTexts(n.ben, strings.Replace(edit, "Robin Example", "[...]", 1))
			} else {
				n.awaitTexts(n.ben, edit)
			}
		})
	}
}

func TestAReplacementThatUndoesNothingStays(t *testing.T) {
	const other = "The harbour board has a new chair.\n"
	for name, act := range map[string]func(n *colleagues, old client.Doc){
		"another text": func(n *colleagues, old client.Doc) {
			var deletion client.Written
			n.apart(func() { deletion = must(n.ana.Remove(n.Context(), old, client.WriteOptions{}))(n.T) }, func() { n.replace(n.ben, other, local) })
			until(n.T, "her deletion", func() bool {
				return slices.ContainsFunc(must(n.ben.Log(n.Context(), old))(n.T), func(v client.Version) bool { return v.Version == deletion.Version })
			})
		},
		"the eraser had seen it": func(n *colleagues, old client.Doc) {
			n.replace(n.ana, other, client.WriteOptions{})
			erasure := eraseOf("news:story.md", "")
			erasure.Doc = old
			must(n.ana.Erase(n.Context(), erasure))(n.T)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			at := located(t, n.ana, "news:story.md")
			act(n, client.Doc{Scope: "news", Resource: at.Resource.String()})
			for _, p := range []*testnet.Peer{n.ana, n.ben} {
				n.awaitTexts(p, other)
				must(0, p.Running.Documents.Settler().CheckReplacements(t.Context(), at.Doc()))(t)
				n.awaitTexts(p, other)
			}
		})
	}
}
