package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"harborline/client"
)

// short abbreviates an ID for display.
func short(id string) string { return client.Names(nil).Of(id) }

func size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

// count returns "1 file" or "3 files".
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

func timestamp(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Local().Format("2006-01-02 15:04")
}

func ago(t time.Time) string {
	if t.IsZero() {
		return "never"
	}
	return humanize.Time(t)
}

// people names the first of a list of persons.
func people(names client.Names, ids []string) string {
	shown := make([]string, min(len(ids), maxListedPeople))
	for i := range shown {
		shown[i] = names.Of(ids[i])
	}
	if more := len(ids) - len(shown); more > 0 {
		return fmt.Sprintf("%s and %s more", strings.Join(shown, ", "), humanize.Comma(int64(more)))
	}
	return strings.Join(shown, ", ")
}

// marks joins the words that apply.
func marks(words ...string) string {
	var kept []string
	for _, word := range words {
		if word != "" {
			kept = append(kept, word)
		}
	}
	return strings.Join(kept, ", ")
}

// when returns word if it applies, for marks.
func when(applies bool, word string) string {
	if applies {
		return word
	}
	return ""
}
