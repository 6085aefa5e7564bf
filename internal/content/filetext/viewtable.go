package filetext

import (
	"cmp"
	"encoding/csv"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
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
	for _, name := range book.GetSheetList() {
		v.addSheet(name)
		rows, err := book.Rows(name)
		for err == nil && rows.Next() {
			cells, failure := rows.Columns()
			err = cmp.Or(failure, v.addRow(cells))
		}
		if err == nil {
			err = rows.Error()
		}
		v.note(name, err)
	}
	return nil
}

// showSeparated takes for the separator whichever of the usual three the first line has most of.
func (v *viewing) showSeparated(file []byte) error {
	text, gap := decode(file)
	first, _, _ := strings.Cut(text, "\n")
	table := csv.NewReader(strings.NewReader(text))
	table.FieldsPerRecord, table.LazyQuotes = -1, true
	table.Comma = slices.MaxFunc([]rune(",;\t"), func(a, b rune) int { return strings.Count(first, string(a)) - strings.Count(first, string(b)) })
	for v.addSheet(""); ; {
		if cells, err := table.Read(); errors.Is(err, io.EOF) {
			return gap
		} else if err = cmp.Or(err, v.addRow(cells)); err != nil {
			return err
		}
	}
}

// showOpenSheets reads an OpenDocument spreadsheet. That spells out the blank cells up to the edge of each sheet, so blanks are added only before something else.
func (v *viewing) showOpenSheets(content []byte) error {
	var row []string
	var repeats, blankRows, blankCells int
	repeated := func(element xml.StartElement, what string) int {
		n, _ := strconv.Atoi(attribute(element, "number-"+what+"-repeated")) // Most are not.
		return min(max(n, 1), maxCells)
	}
	return eachToken(content, func(decoder *xml.Decoder, token xml.Token) (err error) {
		start, _ := token.(xml.StartElement)
		switch end, _ := token.(xml.EndElement); {
		case start.Name.Local == "table":
			blankRows = 0
			v.addSheet(attribute(start, "name"))
		case start.Name.Local == "table-row":
			row, blankCells, repeats = nil, 0, repeated(start, "rows")
		case strings.HasSuffix(start.Name.Local, "table-cell"):
			var cell struct {
				Markup []byte `xml:",innerxml"`
			}
			var words extraction
			if err = decoder.DecodeElement(&cell, &start); err == nil {
				err = words.readParagraphs(cell.Markup)
			}
			if text, n := strings.TrimSpace(words.words.String()), repeated(start, "columns"); text == "" {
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
}
