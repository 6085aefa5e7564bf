package typing_test

import (
	"strings"
	"testing"

	"harborline/client"
)

// typeOn saves each text on the one before, as someone does who is apart.
func (d desk) typeOn(held client.Typed, texts ...string) client.Typed {
	for _, text := range texts {
		held = d.save(held, text, longAgo)
	}
	return held
}

func TestANameThatOneCutStaysOutThoughAnotherTypedItApart(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "Source: \n\nNotes: \n")
	start := d.open()
	d.typeOn(start, "Source: Petrov\n\nNotes: \n", "Source: Pet\n\nNotes: \n", "Source: a clerk\n\nNotes: \n")
	held := d.typeOn(start, "Source: \n\nNotes: ask Petrov again\n")
	if got := d.catchUp(held); len(got.Base) != 1 {
		t.Fatal("the editor is told to combine the two")
	}
	if d.afterPause(held); strings.Contains(d.text(), "Petrov") || !strings.Contains(d.text(), "a clerk") {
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
