package wordindex

import (
	"strings"

	"harborline/internal/base/lazyre"
)

var (
	// link is a link's words, and then its address or the label of that.
	link = lazyre.New(`\[[^\[\]]*\](\([^()\n]*(\([^()\n]*\)[^()\n]*)?\)|\[[^\[\]\n]*\])`)
	// marks can stand inside a word or a phrase. A lone star may be a multiplication, and so only parts words.
	marks      = strings.NewReplacer("***", "", "**", "", "__", "", "~~", "", "`", "", "\n### ", "\n", "\n## ", "\n", "\n# ", "\n", "\n> ", "\n")
	starInWord = lazyre.New(`\*(\pL+)\*`)
)

// WithoutMarkdown returns a text as it reads, with the addresses of its links at the end.
// It is no parser: its time follows the text's length, so it is safe outside the sandbox.
func WithoutMarkdown(text string) string {
	var addresses strings.Builder
	text = link.ReplaceAllStringFunc(text, func(found string) string {
		label, address, _ := strings.Cut(found[1:], "]")
		addresses.WriteString("\n" + address)
		return label
	})
	return starInWord.ReplaceAllString(marks.Replace("\n" + text)[1:], "$1") + addresses.String()
}
