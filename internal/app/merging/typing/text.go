package typing

import (
	"bytes"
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
	return text, len(text) <= MaxText && merge.IsText(text) && utf8.Valid(text) && bytes.Equal(FromEditor(text, content), content)
}

// FromEditor gives text the line ends of original.
func FromEditor(text, original []byte) []byte {
	if bytes.IndexByte(original, '\r') < 0 {
		return text
	}
	return bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))
}
