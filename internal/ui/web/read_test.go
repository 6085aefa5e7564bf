package web

import (
	"archive/zip"
	"bytes"
	"regexp"
	"strings"
	"testing"

	"harborline/client"
)

func zipped(t testing.TB, name, content string) string {
	t.Helper()
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	must(must(archive.Create(name))(t).Write([]byte(content)))(t)
	must(0, archive.Close())(t)
	return out.String()
}

// marked writes spans as text, such as "a [del:b]".
func marked(spans []span) (text string) {
	for _, s := range spans {
		if s.Kind != "" {
			s.Text = "[" + s.Kind + ":" + s.Text + "]"
		}
		text += s.Text
	}
	return text
}

const wordBody = `<w:document xmlns:w="w"><w:p><w:r><w:t>Dred</w:t></w:r><w:del><w:delText>secret</w:delText></w:del><w:r><w:t>ging</w:t><w:tab/><w:t>bids</w:t></w:r></w:p></w:document>`

func TestTheWordsOfAVersionAreRead(t *testing.T) {
	t.Parallel()
	a := alone(t)
	for content, want := range map[string]wording{
		zipped(t, "word/document.xml", wordBody): {Text: "Dredging bids\n\nStruck out: secret \n\n", Readable: true},
		"<html><p>as it is written":              {Text: "<html><p>as it is written", Readable: true},
		"\xff\xfeh\x00i\x00":                     {Text: "hi", Readable: true},
		"\xff\xd8\xff\x00":                       {},
	} {
		if got := must(a.read(t.Context(), readRequest{versionRequest: versionRequest{Doc: a.write("file", content)}}))(t); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestDifferences(t *testing.T) {
	got := marked(differences(t.Context(), "Two other firms say no.\nEnd.\n", "Three rival contractors say no.\nEnd.\nMore.\n"))
	if want := "[del:Two other firms][ins:Three rival contractors] say no.\nEnd.\n[ins:More.\n]"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestPreviewShowsTagsAndRefersToNothing(t *testing.T) {
	got := must(preview(t.Context(), previewRequest{"<div>\n*a* <b>\n\n![x\"](https://example.org/p.png) [y](<a b.md>)"}))(t).HTML
	want := "<p>&lt;div&gt;\n<em>a</em> &lt;b&gt;</p>\n" + `<p><span data-image="https://example.org/p.png">x&#34;</span> <span data-link="a%20b.md">y</span></p>` + "\n"
	if got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestPreviewRefusesASmallTextThatCostsWithoutBound(t *testing.T) {
	repeat := strings.Repeat
	for name, text := range map[string]string{
		"cells that are filled in": repeat("|a", 600) + "\n" + repeat("|-", 600) + "\n" + repeat("a\n", 600),
		"a long link, used often":  "[a]: " + repeat("x", 8000) + "\n\n" + repeat("[a]\n\n", 4000),
		"links that never close":   repeat("[a](", 20_000),
		"lists within lists":       repeat("- ", 4000) + "a" + repeat("\n", 10_000),
	} {
		if got, err := preview(t.Context(), previewRequest{text}); client.CodeOf(err) != client.CodeTooLarge {
			t.Errorf("%s: %d bytes gave %d, %v", name, len(text), len(got.HTML), err)
		}
	}
	ordinary := repeat("> A *long* [story](a.md), with a list:\n\n- one\n  - two\n\n", 10_000) + "a|b|c\n-|-|-\n" + repeat("1|**2**|3\n", 2000)
	if got := must(preview(t.Context(), previewRequest{ordinary}))(t).HTML; strings.Count(got, "<tr>") != 2001 {
		t.Errorf("an ordinary text has %d rows", strings.Count(got, "<tr>"))
	}
}

func FuzzPreview(f *testing.F) {
	f.Add("[a](\"onclick=x) <https://example.org> ![b][c] <img src=x>\n\n[c]: javascript:x\n\n|a|\n|-:|\n\n- [x] y\n\n```\"x\n```")
	harmless := regexp.MustCompile(`</?(p|br|hr|h[1-6]|blockquote|pre|code|em|strong|del|ul|ol|li|table|thead|tbody|tr|th|td|span|input)( (data-link|data-image|start|align|type|checked|disabled)="[^"<>]*")*/?>`)
	f.Fuzz(func(t *testing.T, text string) {
		if html := must(preview(t.Context(), previewRequest{text}))(t).HTML; strings.Contains(harmless.ReplaceAllString(html, ""), "<") {
			t.Errorf("got %q", html)
		}
	})
}
