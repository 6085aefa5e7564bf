package docs

import (
	"io/fs"
	"net/url"
	"os"
	"path"
	"strconv"
	"strings"
	"testing"
	"unicode"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func TestEveryLinkResolves(t *testing.T) {
	tree := os.DirFS("..")
	pages := map[string]page{}
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md"} {
		names, _ := fs.Glob(tree, pattern) // the patterns are sound
		for _, name := range names {
			source, err := fs.ReadFile(tree, name)
			if err != nil {
				t.Fatal(err)
			}
			pages[name] = parsePage(source)
		}
	}
	fromReadme := map[string]bool{}
	for name, page := range pages {
		for _, link := range page.links {
			to, err := url.Parse(link)
			if err != nil {
				t.Errorf("%s: %v", name, err)
				continue
			} else if to.IsAbs() {
				continue
			}
			target := name
			if to.Path != "" {
				target = path.Join(path.Dir(name), to.Path)
			}
			if name == "README.md" {
				fromReadme[target] = true
			}
			if _, err := fs.Stat(tree, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, link)
			} else if to.Fragment != "" && !pages[target].anchors[to.Fragment] {
				t.Errorf("%s links to %s, and that page has no such heading", name, link)
			}
		}
	}
	for name := range pages {
		if strings.HasPrefix(name, "docs/") && !fromReadme[name] {
			t.Errorf("README.md does not list %s", name)
		}
	}
	if len(fromReadme) == 0 {
		t.Error("found no links in README.md")
	}
}

// page is what a Markdown file links to, and what can be linked to in it.
type page struct {
	links   []string
	anchors map[string]bool
}

func parsePage(source []byte) page {
	p := page{anchors: map[string]bool{}}
	root := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	_ = ast.Walk(root, func(node ast.Node, entering bool) (ast.WalkStatus, error) { // the visitor never fails
		if !entering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			p.links = append(p.links, string(node.Destination))
		case *ast.Image:
			p.links = append(p.links, string(node.Destination))
		case *ast.Heading:
			first := anchorOf(string(node.Lines().Value(source)))
			anchor := first
			for n := 1; p.anchors[anchor]; n++ {
				anchor = first + "-" + strconv.Itoa(n)
			}
			p.anchors[anchor] = true
		}
		return ast.WalkContinue, nil
	})
	return p
}

// anchorOf returns the fragment that GitHub gives a heading.
func anchorOf(heading string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == ' ':
			return '-'
		case r == '-', r == '_', unicode.IsLetter(r), unicode.IsDigit(r):
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}
