package metadata

import (
	"bytes"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	notation "github.com/yuin/goldmark/extension/ast"
	markup "github.com/yuin/goldmark/renderer/html"
	"github.com/yuin/goldmark/text"
	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

var (
	// markdownComments match HTML's, and the definition of a link to nowhere, which writers use as one. Programs differ on where those may stand.
	markdownComments = []*lazyre.Regexp{lazyre.New(`(?s)<!--(.*?)-->`), lazyre.New(`\]: *(?:#|<>) +(.*)`)}
	footnoteText     = lazyre.New(`(?m)^ *\[\^([^\]\s]+)\]:(.*(?:\n[^\[\r\n].*|\n\s*\n(?:\t|    ).*)*)`)
	// definitionStart matches the line on which the label of a link's definition ends.
	definitionStart = lazyre.New(`^[-+*>.)\d \t]*\[?(?:[^\[\]\\]|\\.)*\]:`)
	// tableRule matches the line under a table's heading, and rowStart what comes before a row's first cell.
	tableRule = lazyre.New(`^[>|:\s]*-[-|:\s]*$`)
	rowStart  = lazyre.New(`^[>\s]*\|?`)
	tableCell = lazyre.New(`(?:\\\||[^|])*\|?`)
	// tagStart's group is the name of a tag with nothing else in it.
	tagStart = lazyre.New(`<(?:[?!]|[a-zA-Z][\w-]*[\s/]|([a-zA-Z]\w*)>)`)

	// plainTags show all their text, unless they have other attributes than plainAttributes.
	plainTags = strings.Fields(`html head body p div span br hr h1 h2 h3 h4 h5 h6 a img b i u s em strong del ins mark small big sub sup abbr cite q time code pre kbd samp var tt
		blockquote ul ol li dl dt dd table caption thead tbody tfoot tr th td center figure figcaption article section aside header footer main nav address summary label`)
	plainAttributes = strings.Fields("href src alt title align valign width height colspan rowspan border start target rel lang dir")
)

// rendering is what is left of a text once it is shown as Markdown.
type rendering struct {
	shown  vocabulary
	hidden []Finding
}

func (r *rendering) hide(field, value string) {
	r.hidden = append(r.hidden, Finding{Hidden, field, value})
}

// reportMarkdown reports the words that may be gone once a text is shown as Markdown.
func (p part) reportMarkdown(source []byte) {
	r := rendering{shown: vocabulary{}}
	for _, comment := range markdownComments {
		for _, found := range comment.FindAllSubmatch(source, -1) {
			r.hide("a comment", string(found[1]))
		}
	}
	if source = r.withoutUnusedFootnotes(source); hasMarkup(source) {
		if r.render(source) != nil {
			p.add(Unchecked, "", "its HTML is not understood")
		}
	} else if len(r.hidden) > 0 {
		r.show(string(source))
	}
	for _, f := range r.hidden {
		if r.shown.lacks(f.Value) {
			p.add(f.Kind, f.Field, f.Value)
		}
	}
}

func (r *rendering) show(words string) { r.shown.learn(withoutComments(words)) }

func withoutComments(words string) string {
	for _, comment := range markdownComments {
		words = comment.ReplaceAllString(words, " ")
	}
	return words
}

// hasMarkup spares the parsing of plain text, even with words in angle brackets, as in a chat's log.
func hasMarkup(source []byte) bool {
	for line := range bytes.Lines(source) {
		if bytes.Contains(line, []byte("]:")) && definitionStart.Match(line) || bytes.Contains(line, []byte("|")) && tableRule.Match(line) {
			return true
		}
	}
	return slices.ContainsFunc(tagStart.FindAllSubmatch(source, -1), func(found [][]byte) bool {
		return found[1] == nil || atom.Lookup(bytes.ToLower(found[1])) != 0
	})
}

func (r *rendering) withoutUnusedFootnotes(source []byte) []byte {
	if !bytes.Contains(source, []byte("[^")) || !footnoteText.Match(source) {
		return source
	}
	used := usedFootnotes(source)
	return footnoteText.ReplaceAllFunc(source, func(note []byte) []byte {
		parts := footnoteText.FindSubmatch(note)
		if used[string(parts[1])] {
			return note
		}
		r.hide("an unused footnote", string(parts[2]))
		return nil
	})
}

// usedFootnotes returns the labels that have one definition, and that the story leads to, by itself or through other footnotes.
func usedFootnotes(source []byte) map[string]bool {
	definitions := map[string]int{}
	for _, note := range footnoteText.FindAllSubmatch(source, -1) {
		definitions[string(note[1])]++
	}
	markdown := goldmark.New(goldmark.WithExtensions(extension.Footnote))
	root := markdown.Parser().Parse(text.NewReader([]byte(withoutComments(string(source)))))
	notes := map[int]*notation.Footnote{}
	if list, ok := root.LastChild().(*notation.FootnoteList); ok {
		for child := list.FirstChild(); child != nil; child = child.NextSibling() {
			if note, ok := child.(*notation.Footnote); ok && definitions[string(note.Ref)] == 1 {
				notes[note.Index] = note
			}
		}
		root.RemoveChild(root, list)
	}
	used := map[string]bool{}
	for shown := []ast.Node{root}; len(shown) > 0; shown = shown[1:] {
		_ = ast.Walk(shown[0], func(node ast.Node, _ bool) (ast.WalkStatus, error) { // it returns no error
			if node.Kind() == ast.KindImage {
				return ast.WalkSkipChildren, nil
			} else if mark, ok := node.(*notation.FootnoteLink); ok && notes[mark.Index] != nil {
				used[string(notes[mark.Index].Ref)], shown = true, append(shown, notes[mark.Index])
				delete(notes, mark.Index)
			}
			return ast.WalkContinue, nil
		})
	}
	return used
}

func (r *rendering) render(source []byte) error {
	markdown := goldmark.New(goldmark.WithRendererOptions(markup.WithUnsafe()),
		goldmark.WithExtensions(extension.NewTable(extension.WithTableCellAlignMethod(extension.TableCellAlignNone))))
	root := markdown.Parser().Parse(text.NewReader(source))
	_ = ast.Walk(root, func(node ast.Node, entering bool) (ast.WalkStatus, error) { // it returns no error
		switch node := node.(type) {
		case *ast.LinkReferenceDefinition: // The link that uses one shows its words.
			if entering {
				r.hide("an unused link", string(node.Destination)+" "+string(node.Title))
			}
		case *ast.Link:
			r.shown.learn(string(node.Destination) + " " + string(node.Title))
		case *ast.Image:
			r.shown.learn(string(node.Destination) + " " + string(node.Title))
		case *notation.TableRow: // Cells beyond the heading's are dropped.
			if lines := node.FirstChild().Lines(); entering && lines.Len() > 0 {
				row, _, _ := bytes.Cut(source[bytes.LastIndexByte(source[:lines.At(0).Start], '\n')+1:], []byte("\n"))
				if cells := tableCell.FindAll(rowStart.ReplaceAll(row, nil), -1); len(cells) > node.ChildCount() {
					r.hide("a surplus cell", string(bytes.Join(cells[node.ChildCount():], nil)))
				}
			}
		case *ast.FencedCodeBlock:
			node.Info = nil // Its language would become a class.
		}
		return ast.WalkContinue, nil
	})
	var rendered bytes.Buffer
	if err := markdown.Renderer().Render(&rendered, source, root); err != nil {
		return err
	}
	page, err := html.Parse(&rendered)
	if err == nil {
		r.walk(page, true)
	}
	return err
}

// walk takes text to be shown only if all the elements around it are plain.
func (r *rendering) walk(node *html.Node, plain bool) {
	const field = "HTML that may not be shown"
	switch {
	case node.Type == html.TextNode && plain:
		r.show(node.Data)
	case node.Type == html.TextNode, node.Type == html.CommentNode:
		r.hide(field, node.Data)
	case node.Type == html.ElementNode:
		isProse := node.DataAtom == 0 // such as <long pause>
		plain = plain && (isProse || slices.Contains(plainTags, node.Data))
		for _, a := range node.Attr {
			if !slices.Contains(plainAttributes, a.Key) && (!isProse || a.Val != "" || a.Key == "hidden" || a.Key == "popover") {
				plain = false
				if a.Key != "style" && a.Key != "class" {
					r.hide(field, a.Val)
				}
			} else if a.Key == "title" {
				r.hide(field, a.Val)
			}
		}
	}
	for child := range node.ChildNodes() {
		r.walk(child, plain)
	}
}
