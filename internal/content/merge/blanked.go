package merge

import "strings"

// Blanked returns a text with a [Blank] for each of some spans, which are in order and apart.
func Blanked(text string, spans []Span) string {
	var out strings.Builder
	from := 0
	for _, at := range spans {
		out.WriteString(text[from:at.Start])
		out.WriteString(Blank)
		from = at.End
	}
	return out.String() + text[from:]
}
