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
		"a name":                 {"a.md", "We met Robin there.\n\nTwo.\n", "Robin ", "\nAsk Robin.\n", true},
		"that begins a sentence": {"a.md", "Robin told us.\n\nTwo.\n", "Robin ", "\nIt is robin's car.\n", true},
		"in a script of no case": {"a.md", "قال سمير ذلك.\n\nTwo.\n", "سمير ", "\nاسأل سمير.\n", true},
		"a long number":          {"a.md", "Call 5550142 now.\n\nTwo.\n", "5550142 ", "\nOr 5550142.\n", true},
		"in a table":             {"a.csv", "who,where\nRobin,Dover\nKim,Hull\n", "Robin", "Sam,with Robin\n", true},
		"a name that stays":      {"a.md", "We met Robin there.\n\nRobin, too.\n", "Robin ", "\nAsk Robin.\n", false},
		"an ordinary word":       {"a.md", "We met him there.\n\nTwo.\n", "him ", "\nAsk him.\n", false},
		"a small number":         {"a.md", "We met 3 times.\n\nTwo.\n", "3 ", "\nPage 3.\n", false},
	} {
		t.Run(name, func(t *testing.T) {
			base, cutter, other := []byte(c.base), []byte(strings.Replace(c.base, c.cut, "", 1)), []byte(c.base+c.added)
			for _, sides := range [][2][]byte{{cutter, other}, {other, cutter}} {
				if text, clean := merge.Files(c.file, base, sides[0], sides[1]); clean == c.clashes {
					t.Errorf("clean is %v, with %q", clean, text)
				}
			}
			if kept := merge.Favouring(c.file, base, cutter, other); c.clashes && string(kept) != string(cutter) {
				t.Errorf("the cutter's text becomes %q", kept)
			}
		})
	}
}
