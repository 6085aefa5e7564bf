package web

import (
	"archive/zip"
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"harborline/client"
)

// prose makes up a text of n words.
func prose(seed uint64, n int) string {
	var out strings.Builder
	random := rand.New(rand.NewPCG(seed, 0))
	for i := range n {
		fmt.Fprintf(&out, "w%d ", random.IntN(9000))
		if i%50 == 49 {
			out.WriteString("\n\n")
		}
	}
	return out.String()
}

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

func TestSearch(t *testing.T) {
	t.Parallel()
	a := alone(t)
	a.write("a.md", "The CAFÉ by the\nharbor didn’t open.")
	a.write("Harbor.jpg", "\x00")
	a.write("b.docx", zipped(t, "word/document.xml", wordBody))
	a.write("c.odt", zipped(t, "content.xml", `<o xmlns:text="t"><text:h>Tide</text:h><text:p>tables<text:s/>here</text:p></o>`))
	must(a.peer.Remove(t.Context(), a.write("gone.md", "harbor"), local()))(t)
	search := func(query, want string) {
		t.Helper()
		var got []string
		for _, hit := range must(a.search(t.Context(), searchRequest{query}))(t).Hits {
			got = append(got, hit.Path+"="+marked(hit.Snippet))
		}
		if strings.Join(got, "|") != want {
			t.Errorf("%q found %q, want %q", query, got, want)
		}
	}
	search("harbor", "Harbor.jpg=|a.md=The CAFÉ by the [mark:harbor] didn’t open.")
	search(`cafe “the harbor didn't”`, "a.md=The [mark:CAFÉ] by [mark:the harbor didn’t] open.")
	search(`"harbor the"`, "")
	search("dredging", "b.docx=[mark:Dredging] bids")
	search("secret", "")
	search("tables here", "c.odt=Tide [mark:tables] [mark:here]")
	search(` "" `, "")
	a.write("a.md", "Rewritten.")
	search("cafe", "")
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

func FuzzSnippet(f *testing.F) {
	f.Add("Dredging bids", "ging")
	f.Add("The CAFÉ by the harbor", `"É b"`)
	f.Fuzz(func(t *testing.T, text, query string) {
		body, shown := newSearchable(strings.ToValidUTF8(text, "\uFFFD")), ""
		for _, s := range body.snippet(terms(query)) {
			shown += s.Text
		}
		if !strings.Contains(body.text, strings.Trim(shown, "…")) {
			t.Errorf("%q is not part of %q", shown, body.text)
		}
	})
}

// BenchmarkSearch looks through 2,000 stories of 1,000 words.
func BenchmarkSearch(b *testing.B) {
	a := alone(b)
	must(a.peer.Import(b.Context(), "desk", func(yield func(client.File, error) bool) {
		for i := range uint64(2000) {
			if text := prose(i, 1000); !yield(client.File{Path: fmt.Sprint(i), Size: int64(len(text)), Content: strings.NewReader(text)}, nil) {
				return
			}
		}
	}, local()))(b)
	for _, name := range []string{"first", "later"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "first" {
					a.index.texts = nil
				}
				must(a.search(b.Context(), searchRequest{"w1234 w4321"}))(b)
			}
		})
	}
}
