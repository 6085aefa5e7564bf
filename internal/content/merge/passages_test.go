package merge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// settled is what a document comes to, with a as the winner.
func settled(base, a, b []byte) (text []byte, clean bool) {
	m, _ := Prose("a.md", base, a, b, Options{Firm: true, Verbatim: true})
	return m.Text, m.Lost == [2]bool{}
}

func TestAddedPassagesStayWholeThoughTheirLinesRepeat(t *testing.T) {
	common := []string{"No.", "Did you take the money?", "Yes.", "On the record:", "She did not answer."}
	kept := 0
	const seeds = 3000
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 1))
		gap := []string{"\n\n", "\n"}[r.IntN(2)]
		interview := func(who string) string {
			parts := []string{"## " + who}
			for i := range 1 + r.IntN(4) {
				parts = append(parts, []string{common[r.IntN(len(common))], fmt.Sprintf("Said by %s%d.", who, i)}[r.IntN(3)/2])
			}
			return strings.Join(parts, gap) + gap
		}
		var base []string
		for _, who := range []string{"Kim", "Robin", "Sam"}[:1+r.IntN(3)] {
			base = append(base, interview(who))
		}
		a, b := slices.Insert(slices.Clone(base), r.IntN(len(base)+1), interview("Jones")), slices.Insert(slices.Clone(base), r.IntN(len(base)+1), interview("Smith"))
		old, ofA, ofB := []byte(join(base)), []byte(join(a)), []byte(join(b))
		text, _ := settled(old, ofA, ofB)
		var found []string
		for _, section := range strings.Split(string(text), "## ")[1:] {
			found = append(found, "## "+section)
		}
		only := func(side []string) []string {
			return slices.DeleteFunc(slices.Clone(found), func(s string) bool { return !slices.Contains(side, s) })
		}
		hasB := slices.Equal(only(b), b)
		if hasB {
			kept++
		}
		if !slices.Equal(only(a), a) || !hasB && (len(found) != len(a) || len(Choices("a.md", old, ofA, text, ofB, text)) == 0) {
			t.Fatalf("seed %d: %q and %q give %q", seed, a, b, found)
		}
	}
	if kept < seeds/2 {
		t.Errorf("only %d of %d had both passages", kept, seeds)
	}
}

func TestWhatBothAddedInDifferentPlacesIsKeptInBoth(t *testing.T) {
	for _, added := range []string{" No.", "\n\nNo."} {
		story := func(cost, mayor, treasurer string) []byte {
			return []byte("It cost " + cost + ".\n\nWe asked the mayor." + mayor + "\n\nWork began.\n\nWe asked the treasurer." + treasurer + "\n")
		}
		if got, _ := settled(story("four", "", ""), story("five", added, ""), story("six", "", added)); string(got) != string(story("five", added, added)) {
			t.Errorf("got %q", got)
		}
	}
}

func TestItemsThatBothAddedStayInOneList(t *testing.T) {
	if got, _ := settled([]byte("- milk\n\nEnd.\n"), []byte("- milk\n- eggs\n\nEnd.\n"), []byte("- milk\n- tea\n\nEnd.\n")); string(got) != "- milk\n- eggs\n- tea\n\nEnd.\n" {
		t.Errorf("got %q", got)
	}
}

func TestTwoChangesThatTouchAreOnlySuggested(t *testing.T) {
	story := func(sum string) []byte { return []byte("# Port\n\nA clerk told us. It cost " + sum + ".\n") }
	base, a, b := story("3 million"), story("4 million"), story("3 billion")
	kept, clean := settled(base, a, b)
	if clean || string(kept) != string(a) {
		t.Fatalf("got %q, %v", kept, clean)
	}
	if choices := Choices("a.md", base, a, kept, b, kept); len(choices) != 1 || choices[0].Both != "A clerk told us. It cost 4 billion." {
		t.Errorf("the choices are %+v", choices)
	}
	if choices := Choices("a.md", base, a, kept, b, story("4 billion")); len(choices) > 0 {
		t.Errorf("with the suggestion taken, %+v are left", choices)
	}
}

func TestChoicesAreAboutTheTextAsItIsNow(t *testing.T) {
	text := func(s string) []byte { return []byte(strings.ReplaceAll(s, "|", "\n\n") + "\n") }
	base, a, b := text("It rained.|Two.|Ships waited.|End."), text("It snowed.|Two.|End."), text("It froze.|Two.|Ships waited long.|End.")
	for now, want := range map[string]struct {
		choices int
		result  string
	}{
		"It snowed.|Two.|End.":                    {2, "It froze.|Two.|Ships waited long.|End."},
		"It snowed hard.|Two.|End.|More.":         {2, "It froze.|Two.|Ships waited long.|End.|More."},
		"It snowed.|Two.|Ships waited long.|End.": {1, "It froze.|Two.|Ships waited long.|End."},
		"It froze.|Two.|Ships waited long.|End.":  {0, "It froze.|Two.|Ships waited long.|End."},
	} {
		got, choices := string(text(now)), Choices("a.md", base, a, a, b, text(now))
		for _, c := range slices.Backward(choices) {
			got = got[:c.Start] + c.Text + got[c.End:]
		}
		if len(choices) != want.choices || got != string(text(want.result)) {
			t.Errorf("%q has the choices %+v, which give %q", now, choices, got)
		}
	}
}
