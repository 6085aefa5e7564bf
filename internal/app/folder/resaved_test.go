package folder_test

import (
	"strings"
	"testing"

	"harborline/client"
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
	for name, c := range map[string]struct {
		hers func(*desk)
		want files
	}{
		"a cut":      {saving(story(unsourced)), files{"final.md": unsourced + denial}},
		"a deletion": {func(d *desk) { d.remove("story.md") }, files{}},
	} {
		t.Run(name, func(t *testing.T) {
			n, ann, bob := pair(t, story(sourced))
			n.apart(map[*desk]func(*desk){ann: c.hers, bob: resave})
			settle(c.want, bob, ann)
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
