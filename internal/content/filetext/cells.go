package filetext

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"harborline/internal/base/lazyre"

	"github.com/xuri/excelize/v2"
)

const minusSigns = "-−("

var (
	// shortDates are Excel's own formats that have a year. The order of the first and the last is the reader's, so ISO's stands in.
	shortDates = map[int]string{14: "yy-mm-dd", 15: "d-mmm-yy", 17: "mmm-yy", 22: "yy-mm-dd hh:mm"}
	// formatWord matches a year in a format, or what only looks like one.
	formatWord = lazyre.New(`"[^"]*"|\\.|[yY]+`)
	longNumber = lazyre.New(`^-?\d([.,]\d+)?E\+[12]\d$`)
	// formatLiteral matches what a format writes as it stands, and alteringCode a condition, a scale, or a section that shows nothing.
	formatLiteral = lazyre.New(`"[^"]*"|[\\_*].`)
	alteringCode  = lazyre.New(`\[[<>=]|[0#?],+([^0#?,]|$)|^;|;;|;$`)
	// formatPiece matches each part of a format that is read as one.
	formatPiece = lazyre.New(`"[^"]*"|\[[^\]]*]|[\\_*]?.`)
	// cellPens matches the formatting that a [pen] has.
	cellPens = lazyre.New(`<(\w+:)?(strike|vertAlign)\b`)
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

// showStoredValues takes away each format that could make a number read as another, or as none. The library does not even judge conditions.
func showStoredValues(book *excelize.File) {
	if book.Styles == nil || book.Styles.CellXfs == nil || book.Styles.NumFmts == nil {
		return
	}
	altering := map[int]bool{}
	for _, format := range book.Styles.NumFmts.NumFmt {
		altering[format.NumFmtID] = losesSign(format.FormatCode) || alteringCode.MatchString(formatLiteral.ReplaceAllString(format.FormatCode, " "))
	}
	for i, style := range book.Styles.CellXfs.Xf {
		if style.NumFmtID != nil && altering[*style.NumFmtID] {
			book.Styles.CellXfs.Xf[i].NumFmtID = new(int)
		}
	}
}

// losesSign reports whether a format writes no more signs for a negative number than for a positive one.
func losesSign(code string) bool {
	signs := []int{0}
	for _, piece := range formatPiece.FindAllString(code, -1) {
		switch {
		case piece == ";":
			signs = append(signs, 0)
		case piece == "@", !strings.ContainsAny(piece[:1], "[_*") && strings.ContainsAny(piece, minusSigns): // Those begin a colour, a currency or padding.
			signs[len(signs)-1]++
		}
	}
	return len(signs) > 1 && signs[1] <= signs[0]
}

// withSign gives the stored number in place of a negative one that is shown with no sign.
func withSign(shown, value string) string {
	if strings.HasPrefix(value, "-") && !strings.ContainsAny(shown, minusSigns) {
		return inDigits(value)
	}
	return shown
}

// eachRow visits a sheet's rows, with their cells as they are shown, and the values that those do not show.
func eachRow(book *excelize.File, sheet string, visit func(cells, values []string) error) error {
	shown, err := book.Rows(sheet)
	if err != nil {
		return err
	}
	defer shown.Close()
	stored, err := book.Rows(sheet)
	if err != nil {
		return err
	}
	defer stored.Close()
	for shown.Next() && stored.Next() {
		cells, errShown := shown.Columns()
		raw, errStored := stored.Columns(excelize.Options{RawCellValue: true})
		var values []string
		for i, value := range raw {
			if i < len(cells) {
				if cells[i] = withoutExponent(cells[i], value); cells[i] == value || cells[i] == inDigits(value) || showsAsDate(cells[i], value) {
					continue
				}
			}
			values = append(values, inDigits(value))
		}
		if err := cmp.Or(errShown, errStored, visit(cells, values)); err != nil {
			return err
		}
	}
	return cmp.Or(shown.Error(), stored.Error())
}

// inDigits writes a stored number as it was typed: with no exponent, and a fraction to the 15 digits that spreadsheets keep.
func inDigits(value string) string {
	number, err := strconv.ParseFloat(value, 64)
	if err != nil || !strings.ContainsAny(value, ".eE") || math.Abs(number) >= maxInDigits {
		return value
	} else if number != math.Trunc(number) {
		number, _ = strconv.ParseFloat(strconv.FormatFloat(number, 'g', 15, 64), 64) // It was just written.
	}
	return strconv.FormatFloat(number, 'f', -1, 64)
}

// withoutExponent gives all its digits to a long number, such as an account's. A text that only looks like one is its own value.
func withoutExponent(shown, value string) string {
	if strings.Contains(shown, "E+") && longNumber.MatchString(shown) && value != "" && (shown != value || len(value) > 15) {
		return inDigits(value)
	}
	return shown
}

// showsAsDate reports whether a value is only the number of a day.
func showsAsDate(shown, value string) bool {
	days, errNumber := strconv.ParseFloat(value, 64)
	date, err := excelize.ExcelDateToTime(days, false)
	return errNumber == nil && err == nil && strings.Contains(shown, strconv.Itoa(date.Year())) && !strings.Contains(value, strconv.Itoa(date.Year()))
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
