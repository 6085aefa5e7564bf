package typing

import (
	"bytes"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"harborline/internal/content/merge"
	"harborline/schema"
)

func errNotText() error {
	return schema.Errorf(schema.CodeNotText, "the editor takes UTF-8 text of up to %d MiB, with one kind of line end", MaxText>>20).
		WithHint("download it, and edit it in another program")
}

// MaxStored is the most bytes that an editable text takes in the store, where line ends may double it.
const MaxStored = 2 * MaxText

// ToEditor returns content with line feeds alone, as an editor has it. It
// reports whether a save would give the same bytes back.
func ToEditor(content []byte) ([]byte, bool) {
	text := bytes.ReplaceAll(content, []byte("\r"), nil)
	return text, len(text) <= MaxText && merge.IsText(text) && utf8.Valid(text) && bytes.Equal(fromEditor(text, content), content)
}

// fromEditor gives text the line ends of original.
func fromEditor(text, original []byte) []byte {
	if bytes.IndexByte(original, '\r') < 0 {
		return text
	}
	return bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))
}

// Change is a [merge.Edit] in UTF-16 units, in which an editor counts.
type Change struct {
	Start int    `json:"start"`
	End   int    `json:"end"`
	Text  string `json:"text"`
}

// Changes returns the edits of a diff from before. Each is trimmed to the
// characters that differ, so that a caret inside a changed word stays put.
func Changes(before string, diff []merge.Edit) []Change {
	edits := []Change{}
	done, units := 0, 0
	unitsTo := func(offset int) int {
		for _, r := range before[done:offset] {
			units += utf16.RuneLen(r)
		}
		done = offset
		return units
	}
	for _, e := range diff {
		for e.Start < e.End {
			first, n := utf8.DecodeRuneInString(before[e.Start:e.End])
			last, m := utf8.DecodeLastRuneInString(before[e.Start:e.End])
			if rest, same := strings.CutPrefix(e.Text, string(first)); same {
				e.Start, e.Text = e.Start+n, rest
			} else if rest, same := strings.CutSuffix(e.Text, string(last)); same {
				e.End, e.Text = e.End-m, rest
			} else {
				break
			}
		}
		edits = append(edits, Change{unitsTo(e.Start), unitsTo(e.End), e.Text})
	}
	return edits
}
