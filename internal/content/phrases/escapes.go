package phrases

import (
	"encoding/json"
	"html"
	"net/url"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
)

// escape matches one character or byte as a link, a web page or JSON writes it.
var escape = lazyre.New(`%[[:xdigit:]]{2}|&#?\w+;|\\u[[:xdigit:]]{4}|\\[nrt]`)

// reading is one way to read a text.
type reading struct {
	text string
	// shifts has the end of each escape that it spells out.
	shifts []shift
}

// shift is one place, in a reading and in the text that was read.
type shift struct{ read, written int }

// readings returns a text as it is and, if it has escapes, with those spelt out. Nothing shows whether they are meant as escapes.
func readings(text string) []reading {
	all := []reading{{text: text}}
	if !strings.ContainsAny(text, `%&\`) {
		return all
	}
	var spelt strings.Builder
	var shifts []shift
	from := 0
	for _, at := range escape.FindAllStringIndex(text, -1) {
		spelt.WriteString(text[from:at[0]] + unescaped(text[at[0]:at[1]]))
		from, shifts = at[1], append(shifts, shift{spelt.Len(), at[1]})
	}
	if len(shifts) == 0 {
		return all
	}
	return append(all, reading{spelt.String() + text[from:], shifts})
}

func unescaped(escaped string) (plain string) {
	switch escaped[0] {
	case '%':
		plain, _ = url.PathUnescape(escaped) // The pattern admits only sound ones.
	case '&':
		plain = html.UnescapeString(escaped)
	default:
		_ = json.Unmarshal([]byte(`"`+escaped+`"`), &plain) // Likewise.
	}
	return plain
}

// written turns a place in the reading into one in the text that was read.
func (r reading) written(place int) int {
	after, _ := slices.BinarySearchFunc(r.shifts, place+1, func(s shift, place int) int { return s.read - place })
	if after == 0 {
		return place
	}
	return r.shifts[after-1].written + place - r.shifts[after-1].read
}
