package merge

import (
	"strings"
	"testing"
)

func TestASentenceThatIsAddedToAMovedAndRewordedParagraphNeverStaysBehind(t *testing.T) {
	const added, rest = "It rained hard.", "Two is here.\n\nThree is here.\n\n"
	old := []string{"The port paid for the ramp in May.", "Nobody asked why.", "The mayor signed it all alone."}
	story := func(paragraph ...string) string {
		return "One is here.\n\n" + strings.Join(paragraph, " ") + "\n\n" + rest
	}
	const critics = "Critics on the island have long called this a scandal of the first order."
	for _, reworded := range [][]string{{old[0], critics, old[2]}, {old[2], old[0], critics}, {"Money went out last spring.", old[1], "One man gave his signature."}} {
		moved := "One is here.\n\n" + rest + strings.Join(reworded, " ") + "\n\n"
		for place := range len(old) + 1 {
			other := story(append(append(old[:place:place], added), old[place:]...)...)
			got := mergeProse(t, story(old...), moved, other, Options{})
			text, isMarked := string(got.Text), strings.Contains(strings.Join(quoted(got.Text, got.Shared), ""), added)
			before, _, isThere := strings.Cut(text, added)
			if isThere && (!isMarked || !strings.Contains(before, rest)) || !isThere && !got.Lost[1] {
				t.Errorf("%q and %q give %q, marked %v", moved, other, text, isMarked)
			}
		}
	}
}

func TestASentenceThatIsAddedAfterWhatMayBeAnAbbreviationIsMarked(t *testing.T) {
	const base, added = "Ships wait. We rang him. Lund was out all day.\n", "It rained hard."
	other := strings.Replace(base, "him. ", "him. "+added+" ", 1)
	for ours, marks := range map[string]bool{
		"Ships wait. We rang Adm. Lund, who was out all day.\n": true,
		"Ships wait. We rang dott. Lund was out all day.\n":     true,
		"Ships wait. We called him. Lund was out all day.\n":    false,
	} {
		got := mergeProse(t, base, ours, other, Options{})
		if isMarked := strings.Contains(strings.Join(quoted(got.Text, got.Shared), ""), added); isMarked != marks || got.Lost != [2]bool{} {
			t.Errorf("%q gives %q, marked %v, lost %v", ours, got.Text, isMarked, got.Lost)
		}
	}
}
