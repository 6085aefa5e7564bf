package merge

import (
	"slices"
	"strings"
	"testing"
)

func TestAnAdditionKeepsItsMeaningOrTheMergeSaysSo(t *testing.T) {
	const (
		title, on, off = "# Ferry notes|", "## On the record|The ramp was unsafe.|The port is shut.|", "## Off the record|The mayor took the money.|"
		todo, added    = "## To do|Call the lawyer.|", "His wife keeps the ledger.|"
		ida, tom, eve  = "- Ida Berg\n  - clerk at the port\n", "- Tom Lund\n  - drove the mayor\n", "- Eve Roy\n  - runs the cafe\n"
		point          = "  - has a conviction\n"
		owed, paid     = "¦ Firm ¦ Owed ¦ Paid ¦\n¦---¦---¦---¦\n¦ Acme ¦ 100 ¦ 50 ¦\n", "¦ Firm ¦ Paid ¦\n¦---¦---¦\n¦ Acme ¦ 50 ¦\n"
		row            = "¦ Bolt ¦ 900 ¦ 0 ¦\n"
		minutes        = "[^1]: Council minutes.\n"
	)
	for name, c := range map[string]struct {
		base, a, b, want string // A bar is a blank line, and a broken one a cell's wall.
		marked           []string
		clashes          bool
	}{
		"its section has moved down": {base: title + on + off + todo, a: title + on + todo + off, b: title + on + off + added + todo, want: title + on + todo + off + added},
		"its section has moved up":   {base: title + on + todo + off, a: title + off + on + todo, b: title + on + todo + off + added, want: title + off + added + on + todo},
		"another has moved there":    {base: off + on + todo, a: off + todo + on, b: off + added + on + todo, want: off + added + todo + on},
		"a section is added there":   {base: title + off, a: title + off + on, b: title + off + added, want: title + off + added + on},
		"the first section is added": {base: "It began.|", a: "It began.|" + on, b: "It began.|" + added, want: "It began.|" + added + on},
		"its entry has moved":        {base: tom + ida + eve, a: ida + eve + tom, b: tom + point + ida + eve, want: ida + eve + tom + point},
		"an entry is added there":    {base: ida + tom, a: ida + tom + eve, b: ida + tom + point, want: ida + tom + point + eve},

		"its section is gone":      {base: on + off + todo, a: on + todo, b: on + off + added + todo, want: on + todo, clashes: true},
		"with it at the top":       {base: on + off + todo, a: on + todo, b: on + strings.Replace(off, "|", "|"+added, 1) + todo, want: on + todo, clashes: true},
		"the last section is gone": {base: on + off, a: on, b: on + off + added, want: on, clashes: true},
		"its entry is gone":        {base: ida + tom + eve, a: ida + eve, b: ida + tom + point + eve, want: ida + eve, clashes: true},
		"its table is gone":        {base: "Top.|" + owed + "\nEnd.", a: "Top.|End.", b: "Top.|" + owed + row + "\nEnd.", want: "Top.|End.", clashes: true},

		"its bold heading's section is gone": {base: "**On**|It is late.|**Off.**|He lied.", a: "**On**|It is late.", b: "**On**|It is late.|**Off.**|He lied.|" + added, want: "**On**|It is late.", clashes: true},
		"its plain heading's section is gone": {
			base: "ON\nIt is late.|Off the record:\nHe lied.", a: "ON\nIt is late.", b: "ON\nIt is late.|Off the record:\nHe lied.|" + added, want: "ON\nIt is late.", clashes: true,
		},
		"its plain heading has moved": {
			base: "OFF|He lied.|ON|It is late.|It is shut.", a: "ON|It is late.|It is shut.|OFF|He lied.", b: "OFF|He lied.|" + added + "ON|It is late.|It is shut.", want: "ON|It is late.|It is shut.|OFF|He lied.|" + added,
		},
		"short lines are only each other's neighbours": {base: "Milk|Eggs|Tea", a: "Milk|Tea", b: "Milk|Eggs|Rice|Tea", want: "Milk|Rice|Tea"},

		"only its heading is gone": {base: on + off, a: on + "The mayor took the money.", b: on + off + added, want: on + "The mayor took the money.|" + added, marked: []string{"His wife keeps the ledger."}},
		"a heading is put above it": {
			base: off + "He denies it.|" + todo, a: off + "## On the record|He denies it.|" + todo, b: off + "He denies it.|" + added + todo,
			want: off + "## On the record|He denies it.|" + added + todo, marked: []string{"His wife keeps the ledger."},
		},
		"a column is gone":  {base: owed, a: paid, b: owed + row, want: paid + row, marked: []string{"| Bolt | 900 | 0 |"}},
		"a column is added": {base: paid, a: owed, b: paid + "¦ Bolt ¦ 900 ¦\n", want: owed + "¦ Bolt ¦ 900 ¦\n", marked: []string{"| Bolt | 900 |"}},
		"one label for two notes": {
			base: "It fell.[^1]|He took it.|They deny it.|" + minutes, a: "It fell.[^1]|He took it.[^2]|They deny it.|" + minutes + "[^2]: Bank records.", b: "It fell.[^1]|He took it.|They deny it.[^2]|" + minutes + "[^2]: Their lawyer.",
			want: "It fell.[^1]|He took it.[^2]|They deny it.[^2]|" + minutes + "[^2]: Their lawyer.\n[^2]: Bank records.", marked: []string{"He took it.[^2]", "They deny it.[^2]"},
		},
		"notes are renumbered": {
			base: "He took it.|It fell down.[^1]|" + minutes, a: "He took it.[^1]|It fell down.[^2]|[^1]: Bank records.\n[^2]: Council minutes.", b: "He took it.|It fell down.[^1]|Nobody was hurt.[^1]|" + minutes,
			want: "He took it.[^1]|It fell down.[^2]|Nobody was hurt.[^1]|[^1]: Bank records.\n[^2]: Council minutes.", marked: []string{"Nobody was hurt.[^1]"},
		},

		"a new section after one that is gone": {base: on + off, a: on, b: on + off + todo, want: on + todo},
		"a paragraph beside it is gone":        {base: on, a: "## On the record|The ramp was unsafe.", b: on + added, want: "## On the record|The ramp was unsafe.|" + added},
		"the title is changed":                 {base: title + "It began.", a: "# Who paid?|It began.", b: title + "It began.|" + added, want: "# Who paid?|It began.|" + added},
		"front matter is changed":              {base: "---\nby: Ann\n---|It began.", a: "---\nby: Bob\n---|It began.", b: "---\nby: Ann\n---|It began.|" + added, want: "---\nby: Bob\n---|It began.|" + added},
		"a cell is changed":                    {base: owed, a: strings.Replace(owed, "100", "200", 1), b: owed + row, want: strings.Replace(owed, "100", "200", 1) + row},
		"a note is cited again": {
			base: "It fell.[^1]|He took it.|" + minutes, a: "It sank.[^1]|He took it.|" + minutes, b: "It fell.[^1]|He took it.[^1]|" + minutes, want: "It sank.[^1]|He took it.[^1]|" + minutes,
		},
	} {
		for _, end := range []string{"\n", "\r\n", "\r"} {
			text := func(s string) string {
				return strings.ReplaceAll(strings.TrimSpace(strings.NewReplacer("|", "\n\n", "¦", "|").Replace(s))+"\n", "\n", end)
			}
			for _, sides := range [][2]string{{c.a, c.b}, {c.b, c.a}} {
				got := mergeProse(t, text(c.base), text(sides[0]), text(sides[1]), Options{})
				if marked := quoted(got.Text, got.Shared); string(got.Text) != text(c.want) || !slices.Equal(marked, c.marked) || got.Lost != [2]bool{} != c.clashes {
					t.Errorf("%s: got %q, marked %q, lost %v", name, got.Text, marked, got.Lost)
				}
				if _, clean := Files("a.md", []byte(text(c.base)), []byte(text(sides[0])), []byte(text(sides[1]))); clean && (c.clashes || c.marked != nil) {
					t.Errorf("%s: it passes for clean", name)
				}
			}
		}
	}
}
