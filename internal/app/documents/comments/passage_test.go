package comments

import (
	"strings"
	"testing"

	"harborline/internal/content/merge"
	"harborline/internal/content/passage"
)

// marked returns a text without its brackets, and the span that they were around.
func marked(text string) (string, span) {
	return strings.NewReplacer("[", "", "]", "").Replace(text), span{strings.Index(text, "["), strings.Index(text, "]") - 1}
}

func TestAPassageFollowsEdits(t *testing.T) {
	const long = "The contract went to the only bidder, a firm from Łódź."
	for _, c := range [][2]string{
		{"It paid [three times] that.", "In May it paid [three times] as much."},
		{"It paid [three times] that.", "It paid [three or four times] that."},
		{"It paid [three times] that.", "It paid [four times] that."},
		{"It paid [three] times.", "It paid [four] times."},
		{"It paid [three times] that.", "It paid nearly [three times] over that."},
		{"It paid [three times] that.", "It paid that."},
		{"A cat.\nA [cat].\nA cat.\n", "New.\nA cat.\nA [cat].\nA cat.\n"},
		{"One.\n\n[" + long + "]\n\nTwo.\n\nThree.\n", "One.\n\nTwo.\n\nThree.\n\n[" + long + "]\n"},
		{"One.\nThe clerk [Lopez] kept them all.\nLopez left.\n", "One.\nLopez left.\n"},
		{"It paid [three times] its estimate.\n\nTwo.\n\nThree.\n", "Two.\n\nThree.\n\nIt paid [three or four times] its estimate.\n"},
		{"[All] of it.", ""},
		{"## Smith\n\nHe is [not] charged.\n\n## Jones\n\nHe is not charged.\n", "## Jones\n\nHe is not charged.\n"},
		{"## Smith\n\nHe is not charged.\n\n## Jones\n\nHe is [not] charged.\n", "## Jones\n\nHe is [not] charged.\n"},
	} {
		before, at := marked(c[0])
		after, want := marked(c[1])
		got, found := at.follow(passage.Between(before, after, merge.Diff))
		if found != (want.Start >= 0) || found && got != want {
			t.Errorf("from %q to %q: got %v, %v", c[0], c[1], got, found)
		}
	}
}

func FuzzAFollowedPassageCanBeFoundAgain(f *testing.F) {
	f.Add("aaa é aaa", "é aaaa", 1, 3)
	f.Fuzz(func(t *testing.T, before, after string, start, end int) {
		at := span{start, end}
		if !at.fits(before) || strings.Contains(after, "\r") || strings.TrimSpace(at.of(before)) == "" {
			return
		}
		if now, found := at.follow(passage.Between(before, after, merge.Diff)); found {
			if again, err := find(after, *now.passage(after)); err != nil || again != now {
				t.Errorf("%v became %v, %v", now, again, err)
			}
		}
	})
}
