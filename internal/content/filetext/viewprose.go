package filetext

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strconv"
	"strings"
)

var (
	changeKinds = map[string]string{"ins": "ins", "moveTo": "ins", "insertion": "ins", "del": "del", "moveFrom": "del", "deletion": "del"}
	// proseSigns are what an element begins and ends with. A symbol's meaning depends on its font, so it is shown as unknown.
	proseSigns = map[string][2]string{
		"tab": {"\t"}, "ptab": {"\t"}, "s": {" "}, "br": {"\n"}, "cr": {"\n"}, "line-break": {"\n"}, "noBreakHyphen": {"-"}, "sym": {"\ufffd"},
		"note": {" [note: ", "] "}, "annotation": {" [comment: ", "] "}, "txbxContent": {" [", "] "},
		"num": {"(", ")/"}, "den": {"(", ")"}, "rad": {"√(", ")"}, "d": {"(", ")"},
	}
	// notProse are field codes, layout, earlier formatting, second copies, and what OpenDocument puts before a note's words.
	notProse = strings.Fields(`instrText delInstrText tabs tabLst positionH positionV rPrChange pPrChange Fallback automatic-styles
		note-citation creator creator-initials change-info binary-data`)
	paragraphNames = strings.Fields("p h text v")
	noteNames      = strings.Fields("note annotation txbxContent")
	// commentNames are those of the comments that Word, PowerPoint and Excel keep in a part of their own.
	commentNames = strings.Fields("comment cm threadedComment")
	// readingAids stand over the letters that they help with.
	readingAids = strings.Fields("rt ruby-text")
	cellNames   = strings.Fields("tc table-cell covered-table-cell")
)

const cellBar = " | "

// prose is the state of showing one XML part of an office file.
type prose struct {
	*extraction
	open []proseElement
	// due is what must come between the text so far and any more.
	due string
	// changes are OpenDocument's tracked ones, by ID, and inserting is the one that is open.
	changes   map[string]Span
	inserting Span
}

// proseElement is an open element, and what holds inside it.
type proseElement struct {
	name                string
	pen                 pen
	inParagraph, inCell bool
	// isLayout is set inside a list of properties or the like.
	isLayout bool
	// isDropCap is set for a paragraph that has only the first letter of the next.
	isDropCap bool
	// closing is written at its end.
	closing string
}

// showProse writes a part's words with their formatting, each tracked change in its place, and each row of a table on a line.
func (e *extraction) showProse(part []byte) error { return e.showProseWith(pen{}, part) }

func (e *extraction) showProseWith(outer pen, part []byte) error {
	p := prose{extraction: e, open: []proseElement{{pen: outer}}, changes: map[string]Span{}}
	if e.words.Len() > 0 {
		p.due = "\n\n"
	}
	return eachToken(part, func(decoder *xml.Decoder, token xml.Token) error {
		in := p.open[len(p.open)-1]
		switch t := token.(type) {
		case xml.StartElement:
			if isOfMark := in.name == "pPr" && t.Name.Local == "rPr"; isOfMark || slices.Contains(notProse, t.Name.Local) || e.withoutNotes && isInterruption(t.Name.Local) {
				return decoder.Skip()
			} else if t.Name.Local == "changed-region" {
				return p.readChange(decoder, t)
			} else if t.Name.Local == "ffData" {
				return p.showField(decoder, t, in.pen)
			}
			return p.start(in, t)
		case xml.EndElement:
			return p.end(in)
		case xml.CharData:
			if isIndent := strings.TrimSpace(string(t)) == "" && slices.Contains(t, '\n'); in.inParagraph && (!isIndent || in.name == "t") {
				return p.add(in.pen, string(t))
			}
		}
		return nil
	})
}

func isInterruption(name string) bool {
	return slices.Contains(noteNames, name) || slices.Contains(readingAids, name)
}

func (p *prose) add(with pen, text string) error {
	if text == "" {
		return nil
	}
	if with.change == "" {
		with.change, with.by = p.inserting.Kind, p.inserting.By
	}
	err := p.write(p.due)
	p.due = ""
	return cmp.Or(err, p.put(with, text))
}

func (p *prose) start(outer proseElement, t xml.StartElement) error {
	name, signs := t.Name.Local, proseSigns[t.Name.Local]
	p.open = append(p.open, proseElement{name, p.styles.apply(outer.pen, t, 0), outer.inParagraph, outer.inCell, outer.isLayout, false, signs[1]})
	in := &p.open[len(p.open)-1]
	p.know(in, t)
	bars := func(count string, less int) string {
		n, _ := strconv.Atoi(attribute(t, count)) // Most have none.
		return strings.Repeat(cellBar, min(max(n, less)-less, maxProseColumns))
	}
	switch change := p.changes[attribute(t, "change-id")]; {
	case slices.Contains(paragraphNames, name):
		if in.inParagraph { // It is in a frame.
			p.due = "\n\n"
		}
		in.inParagraph = true
	case slices.Contains(noteNames, name):
		in.inParagraph, in.inCell, in.pen = false, true, pen{change: in.pen.change, by: in.pen.by}
	case slices.Contains(commentNames, name):
		signs[0], in.inCell, in.closing = "["+strings.TrimSuffix("comment by "+whose(attribute(t, "author"), attribute(t, "date")), " by ")+": ", true, "]\n\n"
	case name == "framePr" && outer.name == "pPr":
		p.open[len(p.open)-3].isDropCap = slices.Contains([]string{"drop", "margin"}, attribute(t, "dropCap"))
	case name == "tr", name == "table-row":
		signs[0] = cellBar[1:]
	case slices.Contains(cellNames, name):
		in.inParagraph, in.inCell, in.closing = false, true, cellBar+bars("number-columns-repeated", 1)
	case name == "gridBefore":
		signs[0] = bars("val", 0)
	case name == "gridSpan" && outer.name == "tcPr":
		p.open[len(p.open)-3].closing += bars("val", 1)
	case name == "sup", name == "sub", name == "deg":
		in.pen.rise = cmp.Or(riseOf(name), 1)
	case changeKinds[name] != "":
		in.pen.change, in.pen.by = changeKinds[name], whose(attribute(t, "author"), attribute(t, "date"))
	case name == "change":
		return p.add(pen{change: change.Kind, by: change.By}, change.Text)
	case name == "change-start":
		p.inserting = change
	case name == "change-end":
		p.inserting = Span{}
	}
	// A list of properties sets the pen of the run, paragraph or row that it is in.
	for i := len(p.open) - 1; i > 0 && (strings.HasSuffix(p.open[i].name, "Pr") || strings.HasSuffix(p.open[i-1].name, "Pr")); i-- {
		p.open[i-1].pen = in.pen
	}
	return p.add(pen{change: in.pen.change, by: in.pen.by}, signs[0])
}

func (p *prose) end(in proseElement) error {
	p.open = p.open[:len(p.open)-1]
	switch isParagraph := slices.Contains(paragraphNames, in.name); {
	case in.closing != "", in.isDropCap:
		p.due = ""
	case isParagraph && in.inCell:
		p.due = " ¶ "
	case in.name == "tr", in.name == "table-row":
		p.due = "\n"
	case p.words.Len() > 0 && (isParagraph || in.name == "tbl" || in.name == "table"):
		p.due = "\n\n"
	}
	return p.write(in.closing)
}

func whose(author, date string) string {
	day, _, _ := strings.Cut(date, "T")
	return strings.Trim(author+", "+day, ", ")
}

// readChange notes a change that OpenDocument lists before the text.
func (p *prose) readChange(decoder *xml.Decoder, start xml.StartElement) error {
	var region struct {
		Change struct {
			XMLName xml.Name
			Author  string `xml:"change-info>creator"`
			Date    string `xml:"change-info>date"`
			Markup  []byte `xml:",innerxml"`
		} `xml:",any"`
	}
	var taken extraction
	err := decoder.DecodeElement(&region, &start)
	c := region.Change
	err = cmp.Or(err, taken.readParagraphs(c.Markup))
	p.changes[attribute(start, "id")] = Span{strings.Trim(taken.words.String(), "\n"), changeKinds[c.XMLName.Local], whose(c.Author, c.Date)}
	return err
}
