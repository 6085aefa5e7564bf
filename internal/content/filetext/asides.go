package filetext

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"path"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
)

// Search reads every part of an office file, or counts it, unless the part is known to have nobody's words.

var (
	picturePart = lazyre.New(`(?i)(^|/)(media|Pictures)/`)
	// wordlessPart matches, besides [programsPart], settings, fonts, previews of objects that are read, and what comes with a sheet's cells.
	wordlessPart = lazyre.New(`(?i)(^|/)(printerSettings|fonts|ObjectReplacements|Configurations2|notesMasters|handoutMasters)/|^docProps/app\.xml$|^xl/(sharedStrings|drawings/vmlDrawing)`)
	// wordyAttributes have descriptions, addresses, authors, WordArt and the values of forms.
	wordyAttributes = strings.Fields("descr title alt tooltip instr author displayName string string-value current-value label")
	// asideElements are those that [extraction.readParagraphs] leaves out.
	asideElements = strings.Fields("instrText delInstrText title desc creator")
	// interruption matches what can stand inside a word or a phrase: a tracked change, a footnote, a comment, a reading aid or the end of a drop cap.
	interruption = lazyre.New(`<(\w+:)?(ins|del|moveFrom|changed-region|note|annotation|txbxContent|ruby|framePr)[\s>]`)
)

func (e *extraction) readWordyPart(part []byte) error {
	from := e.words.Len()
	if err := e.readParagraphs(part); err != nil || !e.toSearch {
		return err
	}
	if interruption.Match(part) {
		e.asideOtherReadings((*extraction).showProse, part, from)
	}
	return e.asideMarkup(part, func(element string) bool { return slices.Contains(asideElements, element) })
}

// asideOtherReadings keeps the lines that read otherwise without their notes, before their tracked changes or after them.
// The file's wording has been written, from an offset on.
func (e *extraction) asideOtherReadings(show reader, file []byte, from int) {
	shown, known := extraction{toShow: true, withoutNotes: true}, map[string]bool{}
	e.doubt("", show(&shown, file))
	for line := range strings.Lines(e.words.String()[from:]) {
		known[strings.TrimSpace(line)] = true
	}
	for _, without := range []string{"ins", "del"} {
		var reading strings.Builder
		for _, span := range shown.spans() {
			if span.Kind != without {
				reading.WriteString(span.Text)
			}
		}
		for line := range strings.FieldsFuncSeq(reading.String(), func(r rune) bool { return strings.ContainsRune("\n|¶", r) }) {
			if line = strings.TrimSpace(line); !known[line] {
				known[line] = true
				e.aside(line)
			}
		}
	}
}

// searchOtherPart is for a part that has none of the file's wording.
func (e *extraction) searchOtherPart(part *zip.File, role string) {
	isPicture := picturePart.MatchString(part.Name) || role == "image"
	if part.UncompressedSize64 == 0 || !isPicture && (programsPart.MatchString(part.Name) || wordlessPart.MatchString(part.Name)) {
		return
	}
	content, err := e.unpack(zipMember("", part))
	switch {
	case err != nil:
	case isPicture:
		err = e.inset(content)
	case path.Ext(part.Name) == ".xml", path.Ext(part.Name) == ".rels", bytes.HasPrefix(content, []byte("<?xml")):
		err = asXML(func(e *extraction, content []byte) error {
			return e.asideMarkup(content, func(element string) bool { return !layoutElement.MatchString(element) })
		})(e, content)
	default:
		e.readMember(member{name: path.Base(part.Name), open: opened(bytes.NewReader(content))})
	}
	e.note(path.Base(part.Name), err)
}

// inset returns the gap of a picture or a recording that is set into a text.
func (e *extraction) inset(file []byte) error {
	if IsPicture(file) {
		return e.read(file)
	}
	return gapError(NoText)
}

// asideMarkup keeps the words in a part's attributes, and the text of the elements that are wanted. A field's code may come in pieces.
func (e *extraction) asideMarkup(part []byte, wanted func(element string) bool) error {
	var text strings.Builder
	known, within := map[string]bool{}, ""
	keep := func(words string) {
		if !known[words] {
			known[words] = true
			e.asideAddress(words)
		}
	}
	err := eachToken(part, func(_ *xml.Decoder, token xml.Token) error {
		switch t := token.(type) {
		case xml.StartElement:
			within = t.Name.Local
			for _, a := range t.Attr {
				if a.Name.Local == "value" && strings.HasSuffix(within, "table-cell") {
					keep(inDigits(a.Value))
				} else if isWordy(t, a) {
					keep(a.Value)
				}
			}
		case xml.EndElement:
			if within == "fldChar" || within != "" && wanted(within) && !strings.HasSuffix(within, "nstrText") {
				if !plainValue.MatchString(text.String()) || within == "v" {
					keep(text.String())
				}
				text.Reset()
			}
			within = ""
		case xml.CharData:
			if wanted(within) {
				text.Write(t)
			} else if within == "binary-data" {
				e.doubt("", gapError(NoText))
			}
		}
		return nil
	})
	keep(text.String())
	return err
}

func isWordy(element xml.StartElement, a xml.Attr) bool {
	switch a.Name.Local {
	case "Target":
		return !leadsInside(element)
	case "href":
		return element.Name.Local == "a" || strings.Contains(a.Value, ":")
	case "val", "v":
		return element.Name.Local == "listEntry" || element.Name.Local == "s" // a form's choice, and a pivot table's copy of a cell
	}
	return a.Name.Space != "xmlns" && slices.Contains(wordyAttributes, a.Name.Local)
}
