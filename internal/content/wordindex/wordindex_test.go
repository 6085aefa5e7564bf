package wordindex

import (
	"bytes"
	"io"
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

func opened(t rapid.TB, b *Builder) (*Segment, *bytes.Reader) {
	encoded := bytes.NewReader(b.Encode([]byte("label")))
	s, label, err := Open(encoded, encoded.Size())
	if string(label) != "label" {
		t.Fatalf("its label is %q, %v", label, err)
	}
	return s, encoded
}

func has(t *testing.T, text string, term Term) bool {
	var b Builder
	b.Add(text, nil)
	s, encoded := opened(t, &b)
	found, err := s.Find(encoded, term)
	if err != nil {
		t.Fatal(err)
	}
	return found.Has(0)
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
		text := WithoutMarkdown(c.text)
		terms, _ := Parse(c.query)
		for _, term := range terms {
			if inIndex, inLine := has(t, text, term), NewLine(text).Has(term); inIndex != (c.want != "") || inLine != inIndex {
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
	rapid.Check(t, func(t *rapid.T) {
		var texts []string
		s, encoded := opened(t, new(Builder))
		for range 4 {
			var b, fresh Builder
			added := rapid.SliceOfN(rapid.StringMatching(`([ab一丁]{1,4} ){0,12}|([abc]{4,7} ){120}`), 0, 6).Draw(t, "texts") // The long ones fill blocks.
			for _, text := range added {
				b.Add(text, []byte(text))
			}
			keep := Found(rapid.SliceOfN(rapid.Bool(), len(texts), len(texts)).Draw(t, "kept"))
			if err := b.AddFrom(s, encoded, keep); err != nil {
				t.Fatal(err)
			}
			for i, text := range texts {
				if keep[i] {
					added = append(added, text)
				}
			}
			texts = added
			s, encoded = opened(t, &b)
			for i, text := range texts {
				fresh.Add(text, []byte(text))
				if note, err := s.Note(encoded, i); string(note) != text {
					t.Fatalf("the note of %q is %q, %v", text, note, err)
				}
			}
			if all, _ := io.ReadAll(encoded); !bytes.Equal(all, fresh.Encode([]byte("label"))) {
				t.Fatal("it differs from a segment that never had the others")
			}
			for _, query := range rapid.SliceOfN(rapid.StringMatching(`"?([ab一丁]{1,3}[ -]){1,3}|"?[abc]{1,5}`), 20, 20).Draw(t, "queries") {
				terms, _ := Parse(query)
				found, err := s.Find(encoded, terms[0])
				for i, text := range texts {
					if err != nil || found.Has(i) != NewLine(text).Has(terms[0]) {
						t.Fatalf("%+v in %q: %v, %v", terms[0], text, found.Has(i), err)
					}
				}
			}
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
	for query, want := range map[string]string{
		"Smith-Jones": "[Smith-Jones]", `"Jones signed"`: "[Jones signed]", `"the dredging work"`: "[the dredg\u00ading work]", `"work Ms"`: "",
	} {
		terms, _ := Parse(query)
		if found, shown := has(t, text, terms[0]), marked(text, terms); found != (want != "") || !strings.Contains(shown, want) {
			t.Errorf("%s: found is %v, and it shows %q", query, found, shown)
		}
	}
}

func TestEveryFormOfALetterIsTheSame(t *testing.T) {
	for written, typed := range map[string]string{
		"مح\u0640\u0640مود": "محمود", "\u0643ر\u064aم\u064a": "\u06a9ر\u06ccم\u06cc", "ﾔﾏｸﾞﾁ ﾊﾟﾝ": "ヤマグチ パン", "葛\U000e0100城": "葛城", "\u2f47本": "日本", "۱۲٣ ९": "123 9",
	} {
		if NewLine(written) != NewLine(typed) {
			t.Errorf("%q is not %q", NewLine(written), NewLine(typed))
		}
	}
}
