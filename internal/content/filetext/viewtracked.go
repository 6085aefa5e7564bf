package filetext

import (
	"encoding/xml"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
)

var (
	trackedChange = regexp.MustCompile(`<(\w+:)?(ins|del|moveFrom|moveTo) `)
	changeKinds   = map[string]string{"ins": "ins", "moveTo": "ins", "del": "del", "moveFrom": "del"}
	wordSigns     = map[string]string{"tab": "\t", "br": "\n", "cr": "\n", "noBreakHyphen": "-"}
)

// eachToken reads an XML part to its end.
func eachToken(part []byte, visit func(*xml.Decoder, xml.Token) error) error {
	for decoder := newDecoder(part); ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(decoder, token)
		}
		if err != nil {
			return err
		}
	}
}

func attribute(element xml.StartElement, name string) string {
	if i := slices.IndexFunc(element.Attr, func(a xml.Attr) bool { return a.Name.Local == name }); i >= 0 {
		return element.Attr[i].Value
	}
	return ""
}

// showTracked shows the body of a Word file with each tracked change in its place.
func (v *viewing) showTracked(body []byte) error {
	changes, inText := []Span{{}}, false
	add := func(text string) error {
		span := changes[len(changes)-1]
		span.Text = text
		v.Spans = append(v.Spans, span)
		return v.charge(1, len(text)+len(span.By))
	}
	return eachToken(body, func(decoder *xml.Decoder, token xml.Token) error {
		switch t := token.(type) {
		case xml.StartElement:
			name := t.Name.Local
			if inText = name == "t" || name == "delText"; changeKinds[name] != "" {
				day, _, _ := strings.Cut(attribute(t, "date"), "T")
				changes = append(changes, Span{Kind: changeKinds[name], By: strings.Trim(attribute(t, "author")+", "+day, ", ")})
			} else if name == "pPr" || name == "Fallback" {
				return decoder.Skip()
			} else if wordSigns[name] != "" {
				return add(wordSigns[name])
			}
		case xml.EndElement:
			if inText = false; changeKinds[t.Name.Local] != "" {
				changes = changes[:len(changes)-1]
			} else if t.Name.Local == "p" {
				return add("\n\n")
			}
		case xml.CharData:
			if inText {
				return add(string(t))
			}
		}
		return nil
	})
}
