package officetext

import (
	"archive/zip"
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func zipped(name, body string) []byte {
	var b bytes.Buffer
	z := zip.NewWriter(&b)
	w, _ := z.Create(name)
	fmt.Fprint(w, body)
	_ = z.Close()
	return b.Bytes()
}

const wordBody = `<w:document xmlns:w="w"><w:p><w:t>Dredging</w:t><w:tab/><w:delText>secret</w:delText><w:t>bids</w:t></w:p></w:document>`

func TestExtract(t *testing.T) {
	for name, c := range map[string]struct {
		file []byte
		want string
	}{
		"Word":            {zipped("word/document.xml", wordBody), "Dredging bids\n\n"},
		"OpenDocument":    {zipped("content.xml", "<o><h>Tide</h><p>tables<s/>here</p></o>"), "Tide\n\ntables here\n\n"},
		"another archive": {zipped("a.xml", "<p>a</p>"), ""},
		"not an archive":  {[]byte("PK"), ""},
		"too many words":  {zipped("content.xml", "<p>"+strings.Repeat("a", maxText+1)+"</p>"), ""},
	} {
		if got, ok := Extract(t.Context(), c.file); got != c.want || ok != (c.want != "") {
			t.Errorf("%s: got %q, %v", name, got, ok)
		}
	}
}

func FuzzParagraphs(f *testing.F) {
	f.Add(wordBody)
	f.Fuzz(func(t *testing.T, body string) {
		if text, _ := paragraphs(strings.NewReader(body)); len(text) > len(body) {
			t.Errorf("%q grew to %q", body, text)
		}
	})
}
