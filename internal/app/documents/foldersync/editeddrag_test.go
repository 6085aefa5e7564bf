package foldersync_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func (d *desk) redact(doc client.Doc, name string) {
	req := client.RedactRequest{Doc: doc, Words: []string{name}, DryRun: true}
	req.Shown, req.DryRun = must(d.Redact(d.t.Context(), req)).Shown, false
	must(d.Redact(d.t.Context(), req))
}

// withColleague gives Ann two folders with a story in the first, and Bob, who has none and may erase it.
func withColleague(t *testing.T, text string) (n *newsroom, ann, bob, second *desk) {
	n = newNewsroom(t)
	ann, bob = n.ann, n.member("Bob", client.Admin, false)
	must(ann.CreateGroup(t.Context(), "news/second"))
	second = ann.beside("second", "news/second")
	ann.save(story(text))
	bob.AwaitText("news:story.md", text)
	settle(story(text), ann)
	settle(files{}, second)
	return n, ann, bob, second
}

func TestAnEditThatIsFirstSeenAfterADragOutlastsWhatTheDragCrosses(t *testing.T) {
	saved := client.WriteOptions{Wait: client.Saved}
	for name, his := range map[string]func(*desk){
		"a deletion":  func(bob *desk) { must(bob.Remove(bob.t.Context(), testnet.Doc("news:story.md"), saved)) },
		"a redaction": func(bob *desk) { bob.redact(testnet.Doc("news:story.md"), "Marabel") },
		"a move": func(bob *desk) {
			must(bob.CreateGroup(bob.t.Context(), "news/third"))
			must(bob.Move(bob.t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/third:story.md"), saved))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, ann, bob, second := withColleague(t, sourced)
			ann.Stop()
			his(bob)
			bob.Stop()
			n.host.Stop()
			ann.save(story(sourced + denial))
			ann.drag("story.md", second)
			ann.Start()
			second.awaitUnsaved(1)
			ann.awaitLeaving("story.md")
			n.host.Start()
			settle(files{}, second)
			testnet.Eventually(t, "the edit to wait for review", func() error {
				var texts []string
				for _, v := range must(ann.SetAside(t.Context(), "news/second")) {
					text, _ := ann.ReadAll(t.Context(), client.Doc{Scope: v.Scope, Resource: v.Resource}, v.Version)
					if texts = append(texts, string(text)); strings.HasSuffix(string(text), denial) {
						return nil
					}
				}
				return fmt.Errorf("these do: %q", texts)
			})
		})
	}
}

func TestADragThatCrossesNothingAsksNothing(t *testing.T) {
	for name, c := range map[string]struct {
		text     string
		versions int
	}{"unchanged": {sourced, 1}, "with a name taken out": {unsourced, 2}} {
		t.Run(name, func(t *testing.T) {
			_, ann, _, second := withColleague(t, sourced)
			old, doc := ann.stat("story.md").Resource, testnet.Doc("news/second:story.md")
			ann.Stop()
			ann.save(story(c.text))
			ann.drag("story.md", second)
			ann.Start()
			ann.awaitEnd(old, client.MovedAway)
			settle(files{}, ann)
			settle(story(c.text), second)
			log := must(ann.Log(t.Context(), doc))
			if aside := must(ann.SetAside(t.Context(), "news/second")); len(log) != c.versions || len(aside) > 0 {
				t.Errorf("its versions are %+v, and %+v wait for review", log, aside)
			}
			for _, v := range log {
				if text := must(ann.ReadAll(t.Context(), doc, v.Version)); string(text) != c.text {
					t.Errorf("its history at the new place has %q", text)
				}
			}
		})
	}
}
