package folder_test

import (
	"io/fs"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

const sourced = draft + "\nThe source is Marabel at the port.\n"

var unsourced = strings.Replace(sourced, "Marabel", "someone", 1)

// resave leaves a file with another name, other bytes and another number.
func resave(d *desk) {
	d.save(files{"final.md": sourced + denial})
	d.remove("story.md")
}

func TestAFileThatWasEditedAndRenamedOfflineUndoesNoRemoval(t *testing.T) {
	t.Parallel()
	for name, hers := range map[string]func(*desk){
		"a cut":      saving(story(unsourced)),
		"a deletion": func(d *desk) { d.remove("story.md") },
	} {
		t.Run(name, func(t *testing.T) {
			n, ann, bob := pair(t, story(sourced))
			n.apart(map[*desk]func(*desk){ann: hers, bob: resave})
			settle(files{}, bob, ann)
			testnet.Eventually(t, "his file to wait for review", func() error {
				for _, v := range must(bob.SetAside(t.Context(), "news")) {
					if text, _ := bob.ReadAll(t.Context(), client.Doc{Scope: v.Scope, Resource: v.Resource}, v.Version); string(text) == sourced+denial {
						return nil
					}
				}
				return fs.ErrNotExist
			})
		})
	}
}

func TestAFileThatWasEditedAndRenamedIsHeldIfTheCutComesFirst(t *testing.T) {
	_, ann, bob := pair(t, story(sourced))
	bob.Stop()
	resave(bob)
	ann.Write("news:story.md", unsourced, client.Saved)
	bob.Start()
	bob.awaitHolds(holds{"final.md": client.HoldUndoing})
	bob.awaitFile("story.md", unsourced)
}
