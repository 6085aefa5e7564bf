package filetext

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strconv"
	"strings"

	"harborline/internal/base/lazyre"

	"github.com/xuri/excelize/v2"
)

// Sheet is a table, with its cells as they are shown.
type Sheet struct {
	Name string     `json:"name"`
	Rows [][]string `json:"rows"`
}

func (v *viewing) addSheet(name string) {
	v.Layout, v.Sheets = AsTable, append(v.Sheets, Sheet{Name: name})
}

func (v *viewing) addRow(cells []string) error {
	size := 0
	for _, cell := range cells {
		size += len(cell)
	}
	err := v.charge(max(len(cells), 1), size)
	if last := len(v.Sheets) - 1; err == nil && last >= 0 {
		v.Sheets[last].Rows = append(v.Sheets[last].Rows, cells)
	}
	return err
}

func (v *viewing) showWorkbook(file []byte) error {
	book, err := v.openWorkbook(file)
	if err != nil {
		return err
	}
	defer book.Close()
	showStoredValues(book)
	anyPens := hasPens(book)
	for _, name := range book.GetSheetList() {
		v.addSheet(name)
		row := 0
		v.note(name, eachRow(book, name, func(cells, _ []string) (err error) {
			row++
			for i := 0; anyPens && err == nil && i < len(cells); i++ {
				cells[i], err = penned(book, name, i+1, row, cells[i])
			}
			return cmp.Or(err, v.addRow(cells))
		}))
	}
	return nil
}

// showOpenSheets reads an OpenDocument spreadsheet. That spells out the blank cells up to the edge of each sheet, so blanks are added only before something else.
func (v *viewing) showOpenSheets(content []byte) error {
	var row []string
	var repeats, blankRows, blankCells int
	repeated := func(element xml.StartElement, what string) int {
		n, _ := strconv.Atoi(attribute(element, "number-"+what+"-repeated")) // Most are not.
		return min(max(n, 1), maxCells)
	}
	var comments [][]string
	v.note("", v.readStyles(content))
	err := eachToken(content, func(decoder *xml.Decoder, token xml.Token) (err error) {
		start, _ := token.(xml.StartElement)
		switch end, _ := token.(xml.EndElement); {
		case start.Name.Local == "table":
			blankRows = 0
			v.addSheet(attribute(start, "name"))
		case start.Name.Local == "shapes", start.Name.Local == "form":
			v.passedOver = true
		case start.Name.Local == "table-row":
			row, blankCells, repeats = nil, 0, repeated(start, "rows")
		case strings.HasSuffix(start.Name.Local, "table-cell"):
			var text, comment string
			if text, comment, err = v.openCell(decoder, start); comment != "" && len(v.Sheets) > 0 {
				sheet := v.Sheets[len(v.Sheets)-1]
				name, _ := excelize.CoordinatesToCellName(len(row)+blankCells+1, len(sheet.Rows)+blankRows+1) // One beyond any sheet has none.
				comments = append(comments, []string{sheet.Name, name, comment})
			}
			if n := repeated(start, "columns"); text == "" {
				blankCells += n
			} else if len(row)+blankCells > maxCells {
				return gapError(TooLarge)
			} else {
				row, blankCells = append(append(row, make([]string, blankCells)...), slices.Repeat([]string{text}, n)...), 0
			}
		case end.Name.Local == "table-row" && row == nil:
			blankRows += repeats
		case end.Name.Local == "table-row":
			for ; err == nil && blankRows > 0; blankRows-- {
				err = v.addRow(nil)
			}
			for ; err == nil && repeats > 0; repeats-- {
				err = v.addRow(row)
			}
		}
		return err
	})
	if comments != nil {
		v.addSheet("Comments on cells")
	}
	for _, comment := range comments {
		err = cmp.Or(err, v.addRow(comment))
	}
	return err
}

var openComment = lazyre.New(`(?s)<(?:\w+:)?annotation(?:\s[^>]*)?>(.*)</(?:\w+:)?annotation>`)

// openCell reads a cell of an OpenDocument sheet. A date that is shown without its century is given whole.
func (v *viewing) openCell(decoder *xml.Decoder, start xml.StartElement) (text, comment string, _ error) {
	var cell struct {
		Markup []byte `xml:",innerxml"`
	}
	err := decoder.DecodeElement(&cell, &start)
	value, aside := extraction{toShow: true, styles: v.styles}, extraction{toShow: true, styles: v.styles}
	if found := openComment.FindSubmatch(cell.Markup); found != nil {
		cell.Markup, err = openComment.ReplaceAll(cell.Markup, nil), cmp.Or(err, aside.showProse(found[1]))
	}
	err = cmp.Or(err, value.showProseWith(v.styles.apply(pen{}, start, 0), cell.Markup))
	v.passedOver = v.passedOver || value.passedOver
	text, date := strings.TrimSpace(value.spelt()), attribute(start, "date-value")
	if year, _, _ := strings.Cut(date, "-"); !strings.Contains(text, year) {
		text = date
	}
	return withSign(withoutExponent(text, attribute(start, "value")), attribute(start, "value")), aside.spelt(), err
}
