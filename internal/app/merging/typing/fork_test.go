package typing_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// typeOn saves each text on the one before, as someone does who is apart.
func (d desk) typeOn(held client.Typed, texts ...string) client.Typed {
	for _, text := range texts {
		held = d.save(held, text, longAgo)
	}
	return held
}

func TestANameThatOneCutIsAskedAboutIfAnotherTypedItApart(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "Source: \n\nNotes: \n")
	start := d.open()
	d.typeOn(start, "Source: Petrov\n\nNotes: \n", "Source: Pet\n\nNotes: \n", "Source: a clerk\n\nNotes: \n")
	held := d.typeOn(start, "Source: \n\nNotes: ask Petrov again\n")
	if got := d.catchUp(held); len(got.Base) != 1 {
		t.Fatal("the editor is told to combine the two")
	}
	testnet.Eventually(t, "a question about the name", func() error {
		d.catchUp(held)
		open, err := d.Questions(t.Context(), d.doc)
		if err == nil && (len(open) != 1 || !open[0].Holds || !slices.Equal(open[0].Words, []string{"Petrov"})) {
			err = fmt.Errorf("there are %+v", open)
		}
		return err
	})
	if d.text() != "Source: a clerk\n\nNotes: ask Petrov again\n" {
		t.Errorf("it reads %q", d.text())
	}
}

func TestHalfTypedWordsAreNoCuts(t *testing.T) {
	t.Parallel()
	keyByKey := func(keys string) (texts []string) {
		for n := range len(keys) {
			texts = append(texts, "Lead. "+keys[:n+1]+"Ending.\n")
		}
		return texts
	}
	d := newDesk(t, "Lead. Ending.\n")
	held := d.open()
	d.typeOn(held, keyByKey("The mayoress said no. ")...)
	for _, text := range keyByKey("The mayor said so. ") {
		if held = d.typeOn(held, text); len(d.catchUp(held).Base) != 2 {
			t.Fatalf("%q is not combined with the other's typing", text)
		}
	}
}

func TestANewParagraphKeepsTypistsApartOnlyAtOnePoint(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		base, a, b string
		combined   bool
	}{
		"each goes on at their own place": {"Ames spoke. He s Berg left. She\n", "Ames spoke. He said so. Berg left. She\n", "Ames spoke. He s Berg left. She went.\n\nThe board\n", true},
		"at a paragraph's end":            {"Ames spoke.\n", "Ames spoke. He lied.\n", "Ames spoke.\n\nBerg left.\n", false},
		"at its start, in its own words":  {"Dunn lost.\n", "Dunn stole. Dunn lost.\n", "Egan ran.\n\nDunn lost.\n", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t, c.base)
			start := d.open()
			d.typeOn(start, c.a)
			if got := d.catchUp(d.typeOn(start, c.b)); (len(got.Base) == 2) != c.combined {
				t.Errorf("the editor is led to %d versions", len(got.Base))
			}
		})
	}
}

func TestTwoAcceptancesAreTypingTogetherUnlessTheyShareAPassage(t *testing.T) {
	t.Parallel()
	const base = "The port paid twice. Nobody else bid. Notes: "
	for name, c := range map[string]struct {
		old, with string
		combined  bool
	}{
		"another passage":     {"Nobody else", "No other firm", true},
		"the same suggestion": {"paid", "allegedly paid", false},
		"the same passage":    {"paid", "owed", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t, base)
			accept := func(on client.Typed, text string) {
				must(d.Running.Documents.PutEdit(t.Context(), d.doc, strings.NewReader(text), client.WriteOptions{Wait: client.Local, Base: on.Base[0]}))(t)
			}
			held := d.save(d.open(), base+"two", together)
			accept(held, strings.Replace(base, "paid", "allegedly paid", 1)+"two")
			held = d.save(held, base+"two firms", together)
			accept(held, strings.Replace(base, c.old, c.with, 1)+"two firms")
			if got := d.catchUp(d.save(held, base+"two firms say", together)); (len(got.Base) == 3) != c.combined {
				t.Errorf("the editor is led to %d versions", len(got.Base))
			}
		})
	}
}

func TestEditorsLeaveANewNameThatCrossedARedactionToTheMerge(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "We met Robert.\n\nNotes: \n")
	start := d.open()
	d.typeOn(start, "We met a clerk.\n\nNotes: \n")
	if got := d.catchUp(d.typeOn(start, "We met Robert.\n\nNotes: ask Bob again\n")); len(got.Base) != 1 {
		t.Fatal("the editor is told to combine the two")
	}
}
