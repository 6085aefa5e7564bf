package filetext

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"

	"golang.org/x/net/html"
)

func (e *extraction) readText(file []byte) error {
	text, gap := decode(file)
	e.searchEncoded(text)
	return cmp.Or(e.writePlain(text), gap)
}

// inlineTags can stand inside a word.
var inlineTags = strings.Fields("a abbr b bdi bdo big code em font i ins mark nobr rb ruby s small span strong sub sup tt u wbr")

func isInline(tag string) bool { return slices.Contains(inlineTags, tag) }

// wordyPageAttributes have what a link leads to, or words that a reader may be shown.
var wordyPageAttributes = strings.Fields("href alt title value placeholder aria-label srcdoc")

// asideAddress keeps a link's address, and what it says once its escapes are spelt out.
func (e *extraction) asideAddress(address string) {
	e.aside(address)
	if spelt, err := url.PathUnescape(address); err == nil && spelt != address {
		e.aside(AsUTF8([]byte(spelt)))
	}
}

// pagePens are the open elements of a web page, after one that stands for the page.
type pagePens []pagePen

type pagePen struct {
	tag string
	pen pen
}

var (
	emptyTags = strings.Fields("area base br col embed hr img input link meta source track wbr")
	// unclosedTags end where the next of their kind begins.
	unclosedTags = strings.Fields("p li td th")
	struckStyle  = lazyre.New(`(?i)text-decoration[\w-]*:[^;]*line-through`)
	raisedStyle  = lazyre.New(`vertical-align:\s*(su[bp])`)
)

func (open pagePens) after(tag html.Token) pagePens {
	if tag.Type == html.EndTagToken {
		for i, element := range slices.Backward(open) {
			if element.tag == tag.Data {
				return open[:max(i, 1)]
			}
		}
	}
	if tag.Type != html.StartTagToken || slices.Contains(emptyTags, tag.Data) || len(open) > maxPageDepth {
		return open
	}
	if open[len(open)-1].tag == tag.Data && slices.Contains(unclosedTags, tag.Data) {
		open = open[:len(open)-1]
	}
	p := open[len(open)-1].pen
	p.struck, p.rise = p.struck || slices.Contains([]string{"s", "strike", "del"}, tag.Data), cmp.Or(riseOf(tag.Data), p.rise)
	for _, a := range tag.Attr {
		if a.Key != "style" {
			continue
		}
		if m := raisedStyle.FindStringSubmatch(a.Val); m != nil {
			p.rise = riseOf(m[1])
		}
		p.struck = p.struck || struckStyle.MatchString(a.Val)
	}
	return append(open, pagePen{tag.Data, p})
}

func (e *extraction) readPage(file []byte) error {
	text, gap := decode(file)
	e.searchEncoded(text)
	page, hidden := html.NewTokenizer(strings.NewReader(text)), false
	var err error
	var link pageLink
	open, layout := pagePens{{}}, pageLayout{extraction: e}
	for err == nil && page.Next() != html.ErrorToken { // From memory, the only error is the end.
		switch token := page.Token(); {
		case token.Type == html.TextToken && !hidden:
			err = layout.text(open[len(open)-1].pen, token.Data)
		case token.Type == html.TextToken:
			e.passedOver = e.passedOver || e.toShow && tellingRule.MatchString(token.Data)
		case token.Type == html.CommentToken && !strings.HasPrefix(token.Data, "["): // Outlook puts its layout in those.
			e.aside(token.Data)
		case token.Type == html.StartTagToken || token.Type == html.EndTagToken || token.Type == html.SelfClosingTagToken:
			if token.Type == html.SelfClosingTagToken { // In XHTML, <title/> holds nothing.
				page.NextIsNotRawText()
			}
			for _, a := range token.Attr {
				if slices.Contains(wordyPageAttributes, a.Key) && token.Data != "link" && !strings.HasPrefix(a.Val, "data:") {
					e.asideAddress(a.Val)
				}
			}
			if open = open.after(token); token.Data == "a" && e.toShow {
				e.note("", link.end(e))
				link = linkOf(token, e.words.Len())
			}
			hidden = token.Type == html.StartTagToken && (token.Data == "script" || token.Data == "style")
			if e.toShow {
				err = layout.tag(token)
			} else if !isInline(token.Data) {
				err = e.write("\n")
			}
		}
	}
	if e.toSearch && readingAid.MatchString(text) {
		var bare extraction
		e.doubt("", bare.readPage([]byte(readingAid.ReplaceAllString(text, ""))))
		e.aside(bare.words.String())
	}
	return cmp.Or(err, link.end(e), gap)
}

// readingAid matches one of a web page, whose end tag may be missing.
var readingAid = lazyre.New(`(?i)<r[tp](\s[^>]*)?>[^<]*(</r[tp]>)?`)

// pageLink is an open link, and where its words begin.
type pageLink struct {
	address string
	from    int
}

func linkOf(tag html.Token, from int) pageLink {
	if i := slices.IndexFunc(tag.Attr, func(a html.Attribute) bool { return a.Key == "href" && !strings.HasPrefix(a.Val, "#") }); i >= 0 {
		return pageLink{tag.Attr[i].Val, from}
	}
	return pageLink{}
}

// end shows a link's address, unless that is what its words say.
func (l pageLink) end(e *extraction) error {
	if l.address == "" || strings.TrimPrefix(l.address, "mailto:") == strings.TrimSpace(e.words.String()[l.from:]) {
		return nil
	}
	return e.write(" <" + l.address + ">")
}
