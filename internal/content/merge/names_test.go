package merge_test

import (
	"strings"
	"testing"

	"harborline/internal/content/merge"
)

func TestANameThatIsTypedAfreshClashesWithItsCut(t *testing.T) {
	for name, c := range map[string]struct {
		file, base, cut, added string
		clashes                bool
	}{
		"a name":                   {"a.md", "We met Robin there.\n\nTwo.\n", "Robin ", "\nAsk Robin.\n", true},
		"that begins a sentence":   {"a.md", "Robin told us.\n\nTwo.\n", "Robin ", "\nIt is robin's car.\n", true},
		"in a script of no case":   {"a.md", "قال سمير ذلك.\n\nTwo.\n", "سمير ", "\nاسأل سمير.\n", true},
		"in small letters":         {"a.md", "It came from robinquill then.\n\nTwo.\n", "robinquill ", "\nAsk robinquill.\n", true},
		"in a script of no spaces": {"a.md", "据张伟说。\n\n二。\n", "张伟", "\n问张伟吧。\n", true},
		"like a common word":       {"a.md", "We met Mr He there.\n\nSo he said.\n", "He ", "\nAsk young He.\n", true},
		"a long number":            {"a.md", "Call 5550142 now.\n\nTwo.\n", "5550142 ", "\nOr 5550142.\n", true},
		"in a table":               {"a.csv", "who,where\nRobin,Dover\nKim,Hull\n", "Robin", "Sam,with Robin\n", true},
		"a name that stays":        {"a.md", "We met Robin there.\n\nRobin, too.\n", "Robin ", "\nAsk Robin.\n", false},
		"an ordinary word":         {"a.md", "We met him there.\n\nTwo.\n", "him ", "\nAsk him.\n", false},
		"one that may be a handle": {"a.md", "The firm asked twice.\n\nTwo.\n", "asked ", "\nNobody asked.\n", true},
		"one written as a name":    {"a.md", "Long told us.\n\nTwo.\n", "Long ", "\nAsk Long.\n", true},
		"a small number":           {"a.md", "We met 3 times.\n\nTwo.\n", "3 ", "\nPage 3.\n", false},
	} {
		t.Run(name, func(t *testing.T) {
			base, cutter, other := []byte(c.base), []byte(strings.Replace(c.base, c.cut, "", 1)), []byte(c.base+c.added)
			for _, sides := range [][2][]byte{{cutter, other}, {other, cutter}} {
				if text, clean := merge.Files(c.file, base, sides[0], sides[1]); clean == c.clashes {
					t.Errorf("clean is %v, with %q", clean, text)
				}
			}
		})
	}
}

func TestRewordingsMergeAndRedactionsClashInAnyLanguage(t *testing.T) {
	for _, c := range []struct {
		sentence, old, with, added string
		clashes                    bool
	}{
		{"The mayor said it was legal.", "said", "claimed", "Police said nothing.", false},
		{"The old quay is shut.", "quay", "wharf", "A new quay opens.", false},
		{"El alcalde dijo que no.", "dijo", "afirmó", "Nadie dijo nada.", false},
		{"Der Zug kam spät.", "kam", "fuhr", "Niemand kam zurück.", false},
		{"Мэр был там.", "был", "стоял", "Суд был закрыт.", false},
		{"Ships wait. It is with the court.", " It is with the court.", "", "It ends when the tide is low.", false},
		{"Will told us.", "Will", "A clerk", "Ask Will.", true},
		{"Will told us that it will close.", "Will", "A clerk", "Will has copies.", true},
		{"Will told us that it will close.", "Will", "She", "Ask Will.", true},
		{"We met Baker, who is a baker.", "Baker", "him", "Baker has copies.", true},
		{"The tip came from hope last week.", "hope", "an official", "We wrote to hope today.", true},
		{"The tip came from kim last week.", "kim", "an official", "We wrote to kim today.", true},
		{"The tip came from little last week.", "little", "someone", "We wrote to little today.", true},
		{"The tip came from rq7 last week.", "rq7", "someone", "We wrote to rq7 today.", true},
		{"Ships wait. Kim told us.", " Kim told us.", "", "Kim has copies.", true},
	} {
		base := c.sentence + "\n\nTwo.\n"
		text, clean := merge.Files("a.md", []byte(base), []byte(strings.Replace(base, c.old, c.with, 1)), []byte(base+"\n"+c.added+"\n"))
		if clean == c.clashes {
			t.Errorf("%q loses %q, and %q is added: clean is %v, with %q", c.sentence, c.old, c.added, clean, text)
		}
	}
}

func TestCutsAreBlanked(t *testing.T) {
	for name, c := range map[string]struct {
		before, after string
		typed         bool
		text, want    string
	}{
		"a word that is gone":          {"It was Robin Quill.", "It was him.", false, "Ask robin quill, it was him.", "Ask [...], it was him."},
		"one that stays elsewhere":     {"Kim leads. Kim told us.", "Kim leads. One told us.", false, "Kim leads. Kim told us. Ask Kim.", "Kim leads. [...] told us. Ask Kim."},
		"half a word that is typed on": {"Take car", "Take care", true, "A car.", "A car."},
		"one before another word":      {"Lead. TheEnd.", "Lead. The mayEnd.", true, "TheEnd.", "TheEnd."},
		"the word that it runs into":   {"Lead. Ending.", "Lead. TEnding.", true, "An ending.", "An ending."},
		"one that begins a new word":   {"Ask Ann. It is.", "Ask her. It is annual.", true, "To Ann.", "To [...]."},
		"a whole one that is replaced": {"Take Ann", "Take Annual", false, "Ask Ann.", "Ask [...]."},
	} {
		if got, _ := merge.CutsOf(c.before, c.after, c.typed).BlankedAt(c.text, c.text, nil); got != c.want {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestOnlyChangedLinesAreCompared(t *testing.T) {
	for _, c := range [][4]string{
		{"a\nb c\nd\n", "a\nb\nd\n", "b c", "b"},
		{"a\nb", "a\nbc", "b", "bc"},
		{"a\n", "a\n", "", ""},
		{"a\nb\n", "", "a\nb\n", ""},
	} {
		if old, now := merge.ChangedLines(c[0], c[1]); old != c[2] || now != c[3] {
			t.Errorf("%q and %q give %q and %q", c[0], c[1], old, now)
		}
	}
}

func TestAWordThatIsGoneIsAskedAboutHoweverShort(t *testing.T) {
	cuts := merge.CutsOf("It came from kim today. It is so.", "It came from someone today. Now so.", false)
	const text = "Then kim said it again."
	if back := cuts.Returned(text); len(back) != 1 || text[back[0].Start:back[0].End] != "kim" {
		t.Errorf("got %v", back)
	}
}
