//go:build browser

package browser

import (
	"slices"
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
			b.see("Saved on all hosts")
			mend()
			for _, who := range people {
				who.see("while apart that do not merge", "The director will appeal.", "Protesters cheered.")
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

const harbour = "# Harbour board under fire\n\n" + opening + "\n\n" + invoices + "\n\nThe audit is due in May. Councillors will vote after the summer.\n"

const (
	opening  = "The port paid 3 million for the dredging. The mayor denied any role in it."
	invoices = "A source named Karl Berg handed us the invoices last week."
)

// retype replaces each of some passages, given in pairs with their new words.
func (w typist) retype(pairs ...string) {
	for pair := range slices.Chunk(pairs, 2) {
		if w.selectText(pair[0], 0); pair[1] == "" {
			w.press(kb.Backspace)
		} else {
			w.paste(pair[1])
		}
	}
}

func TestAClashAndItsChoicesLeaveTheRestAlone(t *testing.T) {
	t.Parallel()
	four, five := []string{"3 million", "4 million"}, []string{"3 million", "5 million"}
	redaction, headline := []string{"named Karl Berg", "in the port"}, []string{"Harbour board under fire", "Who paid for the dredging?"}
	paragraph, june := []string{"last week.", "last week.\n\nNobody has checked them."}, []string{"May", "June"}
	cut, move := []string{invoices + "\n\n", ""}, []string{opening + "\n\n", "", "summer.", "summer.\n\n" + opening}
	for name, c := range map[string]struct {
		// Ann's edits are made first, and then Bo's. Once they have met, Bo makes the choice, if there is one.
		ann, bo, met []string
		choice       string
		chosen       []string
	}{
		"a redaction and a headline": {slices.Concat(four, redaction, headline), five, slices.Concat(five, redaction, headline), "Use the copy’s wording", []string{"5 million", "4 million"}},
		"a new paragraph": {slices.Concat(four, paragraph), slices.Concat(five, june), slices.Concat(five, june, paragraph), "Keep both",
			[]string{"role in it.", "role in it.\n\n" + strings.Replace(opening, "3", "4", 1)}},
		"a cut paragraph":                {cut, []string{"last week.", "last month."}, cut, "Use the copy’s wording", []string{"The audit", strings.Replace(cut[0], "week", "month", 1) + "The audit"}},
		"a paragraph to bring back":      {[]string{"last week.", "last month."}, cut, cut, "Use the copy’s wording", []string{"The audit", strings.Replace(cut[0], "week", "month", 1) + "The audit"}},
		"an addition to a cut paragraph": {cut, []string{"last week.", "last week. Two are forged."}, cut, "Use the copy’s wording", []string{"The audit", invoices + " Two are forged.\n\nThe audit"}},
		"neighbouring words":             {four, []string{"million", "billion"}, []string{"million", "billion"}, "Use both changes", []string{"3", "4"}},
		"two sentences of a paragraph":   {four, []string{"denied", "admitted"}, append(slices.Clone(four), "denied", "admitted"), "", nil},
		"a moved paragraph":              {move, []string{"denied", "admitted"}, append(slices.Clone(move), "denied", "admitted"), "", nil},
	} {
		t.Run(name, func(t *testing.T) {
			edited := func(text string, pairs []string) string {
				for pair := range slices.Chunk(pairs, 2) {
					text = strings.Replace(text, pair[0], pair[1], 1)
				}
				return text
			}
			n := newNewsroom(t)
			people := n.typists(t, harbour, 0, "Ann", "Bo")
			ann, bo := people[0], people[1]
			mend := ann.cut()
			ann.retype(c.ann...)
			ann.peer.AwaitText(draft, edited(harbour, c.ann))
			bo.retype(c.bo...)
			n.editor.AwaitText(draft, edited(harbour, c.bo))
			mend()
			bo.editorReads(edited(harbour, c.met))
			if c.choice == "" {
				n.wantNoCopy(t)
				return
			}
			bo.click("Compare wordings")
			bo.seeIn("dialog", "In the copy")
			if shown := bo.text("dialog"); strings.Count(shown, "In the copy") != 1 {
				t.Errorf("the choices are %q", shown)
			}
			bo.click(c.choice)
			bo.seeIn("dialog", "nothing left to choose") // so it cannot be made twice
			bo.submit("Finish, and delete the copy")
			n.editor.AwaitText(draft, edited(edited(harbour, c.met), c.chosen))
		})
	}
}
