package web

import (
	"context"
	"errors"
	"fmt"
	"html"
	"io"
	"regexp"
	"strings"
	"sync"

	"github.com/microcosm-cc/bluemonday"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/renderer"
	"github.com/yuin/goldmark/util"

	"harborline/client"
	"harborline/internal/app/merging/typing"
	"harborline/internal/base/sandbox"
)

type previewRequest struct {
	Text string `json:"text"`
}

type previewResult struct {
	HTML string `json:"html"`
}

// preview renders Markdown as HTML that refers to nothing: it has no href and
// no src. The page decides what a link or a picture may do.
func preview(ctx context.Context, req previewRequest) (previewResult, error) {
	if len(req.Text) > typing.MaxText {
		return previewResult{}, client.Errorf(client.CodeTooLarge, "a text of more than %d MiB has no preview", typing.MaxText>>20)
	}
	if isIntricate(req.Text) {
		return previewResult{}, errIntricate()
	}
	out, err := renderJob.Run(ctx, strings.NewReader(strings.TrimPrefix(req.Text, "\uFEFF")))
	if errors.Is(err, sandbox.ErrTime) || errors.Is(err, sandbox.ErrMemory) {
		return previewResult{}, errIntricate()
	}
	return previewResult{allowedHTML().Sanitize(string(out))}, err
}

var renderJob sandbox.Job

func init() {
	limits := sandbox.Limits{Time: maxPreviewTime, Memory: maxPreviewMemory, Output: maxPreviewBytes}
	renderJob = sandbox.NewJob("markdown", limits, func(text []byte, w io.Writer) error { return markdown().Convert(text, w) })
}

// markdown has no parser for HTML, so tags in a document are shown as the text that they are.
var markdown = sync.OnceValue(func() goldmark.Markdown {
	return goldmark.New(
		goldmark.WithParser(parser.NewParser(
			parser.WithBlockParsers(without(parser.DefaultBlockParsers(), parser.NewHTMLBlockParser())...),
			parser.WithInlineParsers(without(parser.DefaultInlineParsers(), parser.NewRawHTMLParser())...),
			parser.WithParagraphTransformers(parser.DefaultParagraphTransformers()...),
		)),
		goldmark.WithExtensions(extension.Strikethrough, extension.TaskList, extension.Linkify,
			extension.NewTable(extension.WithTableCellAlignMethod(extension.TableCellAlignAttribute))),
		goldmark.WithRendererOptions(renderer.WithNodeRenderers(util.Prioritized(inert{}, 0))),
	)
})

func without(all []util.PrioritizedValue, unwanted any) (kept []util.PrioritizedValue) {
	for _, p := range all {
		if p.Value != unwanted {
			kept = append(kept, p)
		}
	}
	return kept
}

// allowedHTML is a second fence, in case the renderer has a flaw.
var allowedHTML = sync.OnceValue(func() *bluemonday.Policy {
	p := bluemonday.NewPolicy()
	p.AllowElements(strings.Fields("p br hr h1 h2 h3 h4 h5 h6 blockquote pre code em strong del ul ol li table thead tbody tr th td")...)
	p.AllowAttrs("data-link", "data-image").OnElements("span")
	p.AllowAttrs("start").Matching(bluemonday.Integer).OnElements("ol")
	p.AllowAttrs("align").Matching(bluemonday.CellAlign).OnElements("th", "td")
	p.AllowAttrs("type").Matching(regexp.MustCompile(`^checkbox$`)).OnElements("input")
	p.AllowAttrs("checked", "disabled").OnElements("input")
	return p
})

// inert renders links and images as spans that merely carry their destination.
type inert struct{}

// RegisterFuncs implements [renderer.NodeRenderer].
func (inert) RegisterFuncs(r renderer.NodeRendererFuncRegisterer) {
	for _, kind := range []ast.NodeKind{ast.KindLink, ast.KindAutoLink, ast.KindImage} {
		r.Register(kind, renderInert)
	}
}

func renderInert(w util.BufWriter, source []byte, node ast.Node, entering bool) (ast.WalkStatus, error) {
	if !entering {
		_, err := w.WriteString("</span>")
		return ast.WalkContinue, err
	}
	kind, label := "link", ""
	var target []byte
	switch n := node.(type) {
	case *ast.Image:
		kind, target = "image", util.URLEscape(n.Destination, true)
	case *ast.Link:
		target = util.URLEscape(n.Destination, true)
	case *ast.AutoLink:
		target, label = n.URL(source), string(n.Label(source))
		if n.AutoLinkType == ast.AutoLinkEmail {
			target = append([]byte("mailto:"), target...)
		}
	}
	_, err := fmt.Fprintf(w, `<span data-%s="%s">%s`, kind, html.EscapeString(string(target)), html.EscapeString(label))
	return ast.WalkContinue, err
}
