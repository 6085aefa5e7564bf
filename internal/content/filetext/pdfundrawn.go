package filetext

import (
	"bytes"
	"crypto/sha256"
	"encoding/xml"
	"strings"

	"harborline/internal/base/lazyre"
	"harborline/internal/content/pdf"
)

// plumbingProperty matches the properties in XMP that have dates, IDs, formats and the names of programs.
var plumbingProperty = lazyre.New(`^(about|parseType|lang|xmptk|format|CreatorTool|Producer|PDFVersion|Trapped|part|conformance|image|style|APIVersion|spec|\w*Date|\w*ID)$`)

// searchUndrawn reads whatever a PDF holds that its pages and its lists of attachments have not given.
func (e *extraction) searchUndrawn(content []byte) error {
	undrawn, err := pdf.ReadUndrawn(content, maxUnpacked-e.unpacked)
	known := map[string]bool{}
	for line := range strings.Lines(e.words.String() + e.asides.String()) {
		known[strings.TrimSpace(line)] = true
	}
	keep := func(text string) {
		if text = strings.TrimSpace(strings.ReplaceAll(text, "\x00", "")); !known[text] {
			known[text] = true
			e.aside(AsUTF8([]byte(text)))
		}
	}
	for _, text := range undrawn.Texts {
		keep(text)
	}
	for _, markup := range undrawn.Markup {
		if asXML(func(_ *extraction, part []byte) error { return eachOfMarkup(part, keep) })(e, []byte(markup)) != nil {
			keep(markup)
		}
	}
	for _, file := range undrawn.Files {
		if !e.attached[sha256.Sum256(file)] {
			e.readMember(member{name: "an attached file", open: opened(bytes.NewReader(file))})
		}
	}
	return err
}

// eachOfMarkup visits the values of a packet of XMP, or the paragraphs of a rich comment.
func eachOfMarkup(markup []byte, visit func(string)) error {
	var text strings.Builder
	err := eachToken(markup, func(decoder *xml.Decoder, token xml.Token) error {
		switch t := token.(type) {
		case xml.StartElement:
			if plumbingProperty.MatchString(t.Name.Local) {
				return decoder.Skip()
			}
			for _, a := range t.Attr {
				if a.Name.Space != "xmlns" && a.Name.Local != "xmlns" && !plumbingProperty.MatchString(a.Name.Local) {
					visit(a.Value)
				}
			}
		case xml.EndElement:
			if !isInline(t.Name.Local) {
				visit(text.String())
				text.Reset()
			}
		case xml.CharData:
			text.Write(t)
		}
		return nil
	})
	visit(text.String())
	return err
}
