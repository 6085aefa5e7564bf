package filetext

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/xuri/excelize/v2"
)

var (
	// shortDates are Excel's own formats that have a year. The order of the first and the last is the reader's, so ISO's stands in.
	shortDates = map[int]string{14: "yy-mm-dd", 15: "d-mmm-yy", 17: "mmm-yy", 22: "yy-mm-dd hh:mm"}
	// formatWord matches a year in a format, or what only looks like one.
	formatWord = regexp.MustCompile(`"[^"]*"|\\.|[yY]+`)
	// cellPens matches the formatting that a [pen] has.
	cellPens = regexp.MustCompile(`<(\w+:)?(strike|vertAlign)\b`)
)

// spellOutYears gives four digits to every year that a workbook shows.
func spellOutYears(book *excelize.File) error {
	if book.Styles == nil || book.Styles.CellXfs == nil {
		return nil
	}
	codes := map[int]string{}
	if book.Styles.NumFmts != nil {
		for _, format := range book.Styles.NumFmts.NumFmt {
			codes[format.NumFmtID] = format.FormatCode
		}
	}
	for i, style := range book.Styles.CellXfs.Xf {
		if style.NumFmtID == nil {
			continue
		}
		code, isOwn := codes[*style.NumFmtID]
		if !isOwn {
			code = shortDates[*style.NumFmtID]
		}
		long := formatWord.ReplaceAllStringFunc(code, func(word string) string {
			if strings.EqualFold(word, "yy") || strings.EqualFold(word, "y") {
				return "yyyy"
			}
			return word
		})
		if long == code {
			continue
		}
		added, err := book.NewStyle(&excelize.Style{CustomNumFmt: &long})
		if err != nil {
			return err
		}
		book.Styles.CellXfs.Xf[i].NumFmtID = book.Styles.CellXfs.Xf[added].NumFmtID
	}
	return nil
}

// hasPens reports whether any cell may be struck, raised or lowered. Looking at each one takes its whole sheet into memory.
func hasPens(book *excelize.File) bool {
	for _, part := range book.Pkg.Range {
		if content, _ := part.([]byte); cellPens.Match(content) {
			return true
		}
	}
	return false
}

// penned returns a cell's text with its formatting. Columns and rows count from one.
func penned(book *excelize.File, sheet string, column, row int, text string) (string, error) {
	name, err := excelize.CoordinatesToCellName(column, row)
	if err != nil || text == "" {
		return text, err
	}
	var own *excelize.Font
	if id, err := book.GetCellStyle(sheet, name); err != nil {
		return text, err
	} else if style, err := book.GetStyle(id); err == nil { // A workbook may have no styles.
		own = style.Font
	}
	runs, err := book.GetCellRichText(sheet, name)
	if err != nil {
		return text, err
	} else if len(runs) == 0 || len(runs) == 1 && runs[0].Font == nil {
		runs = []excelize.RichTextRun{{Text: text}}
	}
	cell := extraction{toShow: true}
	for _, run := range runs {
		font := cmp.Or(run.Font, own, new(excelize.Font))
		err = cmp.Or(err, cell.put(pen{struck: font.Strike, rise: riseOf(font.VertAlign)}, run.Text))
	}
	return cell.spelt(), err
}
