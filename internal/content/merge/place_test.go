package merge_test

import (
	"testing"

	"harborline/internal/content/merge"
)

func TestARedactionIsBlankedByItsPlace(t *testing.T) {
	const (
		harbour, port = "The harbour was dredged twice.\n\nThe council paid.\n", "The port was dredged twice.\n\nThe council paid.\n"
		named, clerk  = "It rained. The tip came from Marabel.\n\nThe board met.\n", "It rained. The tip came from a clerk.\n\nThe board met.\n"
		blank         = "The [...] was dredged twice.\n\nThe council paid.\n"
	)
	for name, c := range map[string]struct {
		source, redacted, text, want string
		lost                         bool
	}{
		"an untouched copy":      {harbour, port, harbour, blank, false},
		"a sentence of her own":  {harbour, port, harbour + "\nWe asked the harbour master.\n", blank + "\nWe asked the harbour master.\n", false},
		"the same neighbours":    {harbour, port, "Why the harbour was shut.\n\n" + harbour, "Why the harbour was shut.\n\n" + blank, false},
		"in the same line":       {"The harbour was dredged.\n", "The port was dredged.\n", "The harbour was dredged. Ask the harbour master.\n", "The [...] was dredged. Ask the harbour master.\n", false},
		"blanked already":        {"The harbour was dredged.\n", "The port was dredged.\n", "The [...] was dredged. Ask the harbour master.\n", "", false},
		"one neighbour changed":  {harbour, port, "Our harbour was dredged twice.\n", "Our [...] was dredged twice.\n", false},
		"its paragraph has gone": {harbour, port, "The council paid.\n\nWe asked the harbour master.\n", "", false},
		"a moved sentence":       {named, clerk, "It rained.\n\nThe board met. The tip came from Marabel. So.\n", "It rained.\n\nThe board met. The tip came from [...]. So.\n", false},
		"a repeated sentence":    {named, clerk, named + "\nThe tip came from Marabel.\n", "It rained. The tip came from [...].\n\nThe board met.\n\nThe tip came from [...].\n", false},
		"a reworded sentence":    {named, clerk, "It rained. Marabel gave us the tip.\n\nThe board met.\n", "", true},
		"a heading":              {"Marabel\n\nIt rained.\n", "A clerk\n\nIt rained.\n", "Marabel\n\nIt poured on Marabel.\n", "[...]\n\nIt poured on Marabel.\n", false},
		"no spaces":              {"消息来自王明。\n", "消息来自职员。\n", "消息来自王明。\n\n明天开会。\n", "消息来自[...]。\n\n明天开会。\n", false},
	} {
		if c.want == "" {
			c.want = c.text
		}
		got, lost := merge.CutsOf(c.source, c.redacted, false).BlankedAt(c.source, c.text, merge.Diff(c.source, c.text))
		if got != c.want || lost != c.lost {
			t.Errorf("%s: got %q, and lost is %t", name, got, lost)
		}
	}
}
