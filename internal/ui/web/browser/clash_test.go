//go:build browser

package browser

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
)

func TestParagraphsAddedBesideAClashAreNoPartOfTheChoice(t *testing.T) {
	t.Parallel()
	for choice, wordings := range map[string]int{"Use the copy’s wording": 1, "Keep both": 2} {
		t.Run(choice, func(t *testing.T) {
			n := newNewsroom(t)
			people := n.typists(t, "# Verdict\n\nThe director was cleared.\n", 0, "Courts desk", "Night desk")
			a, b := people[0], people[1]
			mend := a.cut()
			a.caretAfter("was ")
			a.write("not ")
			a.caretAfter("cleared.")
			a.write(kb.Enter + kb.Enter + "The director will appeal.")
			a.see("On this device only")
			b.selectText("cleared", 0)
			b.write("convicted")
			b.caretAfter("convicted.")
			b.write(kb.Enter + kb.Enter + "Protesters cheered.")
			b.see("Replicated")
			mend()
			for _, who := range people {
				who.see("changed the same sentence while apart", "The director will appeal.", "Protesters cheered.")
			}
			b.click("Compare wordings")
			b.seeIn("dialog", "was not cleared")
			if shown := b.text("dialog"); strings.Contains(shown, "appeal") || strings.Contains(shown, "Protesters") {
				t.Errorf("the choice is %q", shown)
			}
			b.click(choice)
			b.submit("Finish, and delete the copy")
			text := n.agree(t, people)
			n.editor.AwaitText(draft, text)
			if strings.Count(text, "The director was") != wordings || strings.Count(text, "will appeal.") != 1 || strings.Count(text, "cheered.") != 1 {
				t.Errorf("the text is %q", text)
			}
		})
	}
}
