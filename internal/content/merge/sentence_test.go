package merge_test

import (
	"strings"
	"testing"

	"harborline/internal/content/merge"
)

func TestAnAddedSentenceNeverLandsAfterAnAbbreviation(t *testing.T) {
	const base, added = "Ships wait. We rang him. Lund was out all day. The end.\n", "It rained hard."
	other := strings.Replace(base, "him. ", "him. "+added+" ", 1)
	for rewritten, clashes := range map[string]bool{
		"We rang Dr. Lund, who was out all day.":         true,
		"We rang Dr. Berg, who was out all day.":         true,
		"We rang J. Lund, who was out all day.":          true,
		"We rang Yahoo! Finance, which was out all day.": true,
		"We rang Supt. Berg, who was out all day.":       true,
		"We rang Robin. Lund was out all day.":           false,
		"We rang twice. Berg was out all day.":           false,
	} {
		ours := strings.Replace(base, "We rang him. Lund was out all day.", rewritten, 1)
		for _, sides := range [][2]string{{ours, other}, {other, ours}} {
			got, _ := merge.Prose("a.md", []byte(base), []byte(sides[0]), []byte(sides[1]), merge.Options{})
			if clashed := got.Lost != [2]bool{}; clashes && (!clashed || strings.Contains(string(got.Text), added) && strings.Contains(string(got.Text), rewritten[:10])) || !clashes && clashed {
				t.Errorf("%q gives %q, and the sides that lost are %v", rewritten, got.Text, got.Lost)
			}
		}
	}
}

func TestWordsThatAreHeldOutOfARewordedSentenceLeaveABlank(t *testing.T) {
	base, ours := []byte("Ships wait.\n\nThe clerk took the keys.\n"), []byte("Ships left.\n\nThe clerk took the keys.\n")
	for theirs, want := range map[string]string{
		"The clerk never took the money.": "The clerk [...] took the money.",
		"The clerk never took the keys.":  "The clerk took the keys.",
	} {
		edit := []byte("Ships wait.\n\n" + theirs + "\n")
		whole, _ := merge.Prose("a.md", base, ours, edit, merge.Options{})
		never := whole.Typed[1]
		if got, _ := merge.Prose("a.md", base, ours, edit, merge.Options{Hold: []int{never.ID}}); string(got.Text) != "Ships left.\n\n"+want+"\n" {
			t.Errorf("without %q, %q gives %q", whole.Text[never.Start:never.End], theirs, got.Text)
		}
	}
}
