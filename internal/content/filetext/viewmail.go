package filetext

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
)

const unnamedMessage = "message.eml"

var blankLines = lazyre.New(`\s*\n\s*\n\s*`)

// showMessage shows every body that has other words than those before it, since a message's plain text and its HTML need not agree.
func (v *viewing) showMessage(file []byte) error {
	letter, err := openMessage(file)
	if err != nil {
		return v.readText(file)
	}
	v.Layout = AsMail
	for name, raw := range letter.fields() {
		value, doubt := decodeHeader(raw)
		v.Headers = append(v.Headers, [2]string{name, value})
		v.doubt("", doubt)
		v.finds(value)
	}
	var bodies [][]string
	index := -1
	defer v.showOutside(letter)
	return v.eachOfMessage(letter, func(m member) bool {
		content, err := v.unpack(m)
		v.note("", cmp.Or(err, m.doubt))
		if index++; m.attached || m.name != "" || !slices.Contains([]string{"", "text/plain", "text/html"}, m.contentType) {
			name := cmp.Or(m.name, map[string]string{"message/rfc822": unnamedMessage}[m.contentType], "attachment."+path.Base(m.contentType))
			v.Parts = append(v.Parts, Part{Index: index, Name: name, Size: int64(len(content)), Match: v.findsIn(m, content)})
			return true
		}
		content = v.readable(m, content)
		text, gap := decode(content)
		if m.contentType == "text/html" {
			page := extraction{toShow: true}
			gap = page.readPage(content)
			v.passedOver = v.passedOver || page.passedOver
			text = blankLines.ReplaceAllString(page.spelt(), "\n\n")
		}
		if words := strings.Fields(text); !slices.ContainsFunc(bodies, func(other []string) bool { return slices.Equal(words, other) }) {
			bodies = append(bodies, words)
			v.finds(text)
			v.note("", cmp.Or(v.write(strings.TrimSpace(text)+"\n\n"), gap))
		}
		return true
	})
}

// showOutside shows, after the bodies, the words that no mail program would.
func (v *viewing) showOutside(letter message) {
	for _, loose := range letter.outside() {
		if text := strings.TrimSpace(AsUTF8(loose.text)); !loose.isHeader && !mimeNotice.MatchString(text) {
			v.finds(text)
			v.note("", v.write("[outside the message's parts: "+text+"]\n\n"))
		}
	}
}
