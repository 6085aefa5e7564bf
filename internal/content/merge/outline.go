package merge

import (
	"bytes"
	"sort"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	goldext "github.com/yuin/goldmark/extension"
	extast "github.com/yuin/goldmark/extension/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
)

// outline is the blocks of a Markdown text, in order.
type outline []*block

// block is a paragraph, a heading, an entry of a list or a row of a table.
type block struct {
	// start is the offset of its first line.
	start int
	// wording is its text without spaces.
	wording string
	// under is the heading, the entry or the table's header that it belongs to, or nil.
	under *block
	// level is that of a heading, and isTitle is set for one that heads all the rest.
	level   int
	isTitle bool
}

var markdown = sync.OnceValue(func() parser.Parser { return goldmark.New(goldmark.WithExtensions(goldext.Table)).Parser() })

func outlineOf(story string) (o outline) {
	source := []byte(story)
	body := withoutBOM(source)
	if _, rest, closed := bytes.Cut(body, []byte("\n---")); closed && bytes.HasPrefix(body, []byte("---")) {
		body = rest // Front matter would pass for a heading.
	}
	copy(source, bytes.Repeat([]byte("\n"), len(source)-len(body)))
	o.add(source, markdown().Parse(text.NewReader(source)), nil)
	if len(o) > 0 && o[0].level > 0 {
		o[0].isTitle = true
		for _, b := range o[1:] {
			o[0].isTitle = o[0].isTitle && b.under != nil
		}
	}
	return o
}

// add appends the blocks in a node.
func (o *outline) add(source []byte, parent ast.Node, outer *block) {
	under, first := outer, len(*o)
	add := func(at Span, level int) {
		for level > 0 && under != outer && under.level >= level {
			under = under.under
		}
		wording := bytes.Join(bytes.Fields(source[at.Start:at.End]), nil)
		b := &block{start: bytes.LastIndexByte(source[:at.Start], '\n') + 1, wording: string(wording), under: under, level: level}
		if *o = append(*o, b); level > 0 {
			under = b
		}
	}
	for node := parent.FirstChild(); node != nil; node = node.NextSibling() {
		at, isLeaf := extentOf(node)
		switch heading, isHeading := node.(*ast.Heading); {
		case !isLeaf && node.Type() == ast.TypeBlock:
			o.add(source, node, under)
		case !isLeaf:
		case isHeading:
			add(at, heading.Level)
		case parent.Kind() == ast.KindDocument && node.Kind() == ast.KindParagraph && opensWithLabel(string(source[at.Start:at.End])):
			if add(Span{at.Start, node.Lines().At(0).Stop}, labelLevel); node.Lines().Len() > 1 {
				add(Span{node.Lines().At(1).Start, at.End}, 0)
			}
		default:
			add(at, 0)
		}
		if kind := parent.Kind(); under == outer && len(*o) > first && (kind == ast.KindListItem || kind == extast.KindTable) {
			under = (*o)[first]
		}
	}
}

// labelLevel is below that of every heading of Markdown's.
const labelLevel = 7

// opensWithLabel reports whether a paragraph's first line may be a heading, though it is not written as one. It is short, and is bold or has no stop.
// Any lines after it are sentences that begin anew.
func opensWithLabel(paragraph string) bool {
	line, rest, _ := strings.Cut(strings.TrimSpace(paragraph), "\n")
	line = strings.TrimSpace(line)
	isBold := strings.HasPrefix(line, "**") && strings.HasSuffix(line, "**")
	return utf8.RuneCountInString(line) <= maxLabel && isWord(line) && (isBold || !hasStop(line) && !strings.Contains(line, "]")) &&
		(rest == "" || isStopped(rest) && !unicode.IsLower(firstRune(rest)))
}

// extentOf returns the bytes of a node that has text of its own. A row has that of its cells.
func extentOf(node ast.Node) (at Span, isLeaf bool) {
	if kind := node.Kind(); kind == extast.KindTableHeader || kind == extast.KindTableRow {
		for cell := node.FirstChild(); cell != nil; cell = cell.NextSibling() {
			if in, has := extentOf(cell); has {
				if at.End = in.End; !isLeaf {
					at.Start, isLeaf = in.Start, true
				}
			}
		}
		return at, isLeaf
	} else if node.Type() != ast.TypeBlock || node.Lines().Len() == 0 {
		return at, false
	}
	lines := node.Lines()
	return Span{lines.At(0).Start, lines.At(lines.Len() - 1).Stop}, true
}

// above returns what the block with an offset belongs to, or nil.
func (o outline) above(offset int) *block {
	if i := sort.Search(len(o), func(i int) bool { return o[i].start > offset }); i > 0 {
		return o[i-1].under
	}
	return nil
}

// readsAs reports whether two blocks, and those that they belong to, are worded alike. A title does not count, since it is above everything.
func (b *block) readsAs(other *block) bool {
	isNothing := func(b *block) bool { return b == nil || b.isTitle }
	return isNothing(b) && isNothing(other) || b != nil && other != nil && b.wording == other.wording && b.under.readsAs(other.under)
}
