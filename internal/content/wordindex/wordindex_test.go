package wordindex

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func marked(text string, terms []Term) (out string) {
	for _, span := range Snippet(text, terms) {
		if span.Match {
			span.Text = "[" + span.Text + "]"
		}
		out += span.Text
	}
	return out
}

func TestWhatAQueryFinds(t *testing.T) {
	for _, c := range []struct{ text, query, want string }{
		{"From Łódź to Tromsø", "lodz TROMSO", "From [Łódź] to [Tromsø]"},
		{"From Lodz to Tromso", "Łódź tromsø", "From [Lodz] to [Tromso]"},
		{"Straße, Ærø, İzmir, ΟΔΌΣ, ёлка", "strasse aero izmir οδος елка", "[Straße], [Ærø], [İzmir], [ΟΔΌΣ], [ёлка]"},
		{"Cafe\u0301 o\ufb03ce har\u00adbor", `"café office harbor"`, "[Cafe\u0301 o\ufb03ce har\u00adbor]"},
		{"مُحَمَّد", "محمد", "[مُحَمَّد]"},
		{"東京港の浚渫工事", "浚渫", "東京港の[浚渫]工事"},
		{"東京港の浚渫工事", "渫浚", ""},
		{"The Hafenbehörde said", "behorde", "The [Hafenbehörde] said"},
		{"the harbor\ndidn’t open", `“the harbor didn't”`, "[the harbor didn’t] open"},
		{"the harbor", `"harbor the"`, ""},
		{"the harbors", `"harbor"`, ""},
		{"the harbor", "or", ""},
		{"to ana@example.org now", "ana@exam", "to [ana@example].org now"},
		{"# The **harbor** [board](https://example.org/a_(b)) met", `"the harbor board met"`, "[The harbor board met] (https://example.org/a_(b))"},
		{"un*believ*able and re**mark**able", "unbelievable remarkable", "[unbelievable] and [remarkable]"},
		{"> a _quoted_\n> line", `"a quoted line"`, "[a _quoted_ line]"},
		{"[board](https://example.org)", "example.org", "board (https://[example.org])"},
	} {
		var x Index
		text := WithoutMarkdown(c.text)
		id := x.Add(Prepare(text))
		terms, _ := Parse(c.query)
		for _, term := range terms {
			if inIndex, inLine := x.Find(term).Has(id), NewLine(text).Has(term); inIndex != (c.want != "") || inLine != inIndex {
				t.Errorf("%q in %q: the index says %v, and the line %v", c.query, c.text, inIndex, inLine)
			}
		}
		if got := marked(text, terms); c.want != "" && got != c.want {
			t.Errorf("%q in %q shows %q, want %q", c.query, c.text, got, c.want)
		}
	}
}

func TestALongQueryIsRefusedAndNotShortened(t *testing.T) {
	for _, query := range []string{strings.Repeat("a ", maxTerms+1), strings.Repeat("a-", maxPhrase+1)} {
		if _, err := Parse(query); err == nil {
			t.Errorf("%q was accepted", query)
		}
	}
}

// A Line is searched without an index, and so serves as the model.
func TestTheIndexAgreesWithAScanAndKeepsNothingOfWhatIsRemoved(t *testing.T) {
	var filler string // so that words' IDs have one byte or two
	for i := range 120 {
		filler += string(rune('一' + i))
	}
	rapid.Check(t, func(t *rapid.T) {
		var x Index
		texts := map[TextID]string{x.Add(Prepare(filler)): filler}
		var ids = []TextID{1}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				text := rapid.StringMatching(`([ab一丁]{1,4} ){0,12}`).Draw(t, "text")
				id := x.Add(Prepare(text))
				texts[id], ids = text, append(ids, id)
			},
			"remove": func(t *rapid.T) {
				if len(ids) > 1 {
					i := rapid.IntRange(1, len(ids)-1).Draw(t, "which")
					x.Remove(ids[i])
					ids = slices.Delete(ids, i, i+1)
				}
			},
			"find": func(t *rapid.T) {
				terms, _ := Parse(rapid.StringMatching(`"?([ab一丁]{1,3}[ -]){1,3}`).Draw(t, "query"))
				for _, term := range terms {
					found := x.Find(term)
					for _, id := range ids {
						if found.Has(id) != NewLine(texts[id]).Has(term) {
							t.Fatalf("%+v in %q: %v", term, texts[id], found.Has(id))
						}
					}
				}
			},
		})
		for _, id := range ids {
			x.Remove(id)
		}
		if x.Size() != 0 || len(x.ids) != 0 || slices.ContainsFunc(x.words, func(w word) bool { return w.letters != "" }) {
			t.Fatalf("an emptied index has %d bytes, and %v", x.Size(), x.ids)
		}
	})
}

func FuzzSnippet(f *testing.F) {
	f.Add("Dredging bids", "ging")
	f.Add(strings.Repeat("The CAFÉ by the harbor. ", 30), `"cafe by" harbor`)
	f.Fuzz(func(t *testing.T, text, query string) {
		text = strings.ToValidUTF8(text, "?")
		terms, _ := Parse(query)
		var shown string
		for _, span := range Snippet(text, terms) {
			shown += span.Text
		}
		if squeezed := func(s string) string { return blanks.ReplaceAllString(s, "") }; !strings.Contains(squeezed(text), squeezed(strings.Trim(shown, "…"))) {
			t.Errorf("%q is not part of %q", shown, text)
		}
	})
}

func TestAHyphenAtTheEndOfALineMayBreakAWordOrJoinTwo(t *testing.T) {
	const text = "Ms Smith\u00adJones signed for the dredg\u00ading work"
	var x Index
	id := x.Add(Prepare(text))
	for query, want := range map[string]string{
		"Smith-Jones": "[Smith-Jones]", `"Jones signed"`: "[Jones signed]", `"the dredging work"`: "[the dredg\u00ading work]", `"work Ms"`: "",
	} {
		terms, _ := Parse(query)
		if found, shown := x.Find(terms[0]).Has(id), marked(text, terms); found != (want != "") || !strings.Contains(shown, want) {
			t.Errorf("%s: found is %v, and it shows %q", query, found, shown)
		}
	}
}
