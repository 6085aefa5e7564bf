package filetext

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
)

var (
	// quotedCell matches a cell in quotes, if the separator or the line's end comes next. encoding/csv reads on past a closing quote that
	// has other text after it, and so swallows rows.
	quotedCell = lazyre.New(`^ *"([^"]*(?:""[^"]*)*)" *`)
	// namedSeparator matches the first line by which a file tells Excel its separator.
	namedSeparator = lazyre.New(`^sep=([,;|\t])\n`)
	lineEnds       = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// showSeparated shows a CSV or TSV file as a table, or as text if it could be read as two different ones.
func (v *viewing) showSeparated(file []byte, isTSV bool) error {
	text, gap := decode(file)
	text = lineEnds.Replace(text)
	separator := "\t"
	if named := namedSeparator.FindStringSubmatch(text); named != nil {
		text, separator = text[len(named[0]):], named[1]
	} else if !isTSV {
		separator = separatorOf(text)
	}
	if separator == "" {
		return cmp.Or(v.write(text), gap)
	}
	v.addSheet("")
	for row := range rowsOf(text, separator) {
		if err := v.addRow(row); err != nil {
			return err
		}
	}
	return gap
}

// separatorOf returns the sign that gives the most rows one number of cells, or nothing if two do equally well.
func separatorOf(text string) string {
	best, most := "\t", 0
	for _, separator := range []string{"\t", ";", "|", ","} {
		widths, rows, agreeing, onlyInNumbers := map[int]int{}, 0, 0, separator == ","
		for row := range rowsOf(text, separator) {
			if cutsAQuote := slices.ContainsFunc(row, func(cell string) bool { return strings.Contains(cell, `,"`) && strings.Count(cell, `"`)%2 == 1 }); len(row) > 1 && !cutsAQuote {
				widths[len(row)]++
				agreeing, onlyInNumbers = max(agreeing, widths[len(row)]), onlyInNumbers && isCutInNumbers(row)
			}
			if rows++; rows == sampleRows {
				break
			}
		}
		switch {
		case onlyInNumbers && 2*most > agreeing: // They are decimal commas.
		case onlyInNumbers && agreeing > most && mayBeOneColumn(text):
			best = ""
		case agreeing > most:
			best, most = separator, agreeing
		case agreeing == most && most > 0:
			best = ""
		}
	}
	return best
}

// mayBeOneColumn reports whether each row's commas can be those of one number.
func mayBeOneColumn(text string) bool {
	for line := range strings.Lines(text) {
		if strings.Count(line, ",") > 1 && strings.Count(groupedNumber.FindString(line), ",") != strings.Count(line, ",") {
			return false
		}
	}
	return true
}

// isCutInNumbers reports whether each cut of a row has a digit on both sides.
func isCutInNumbers(row []string) bool {
	const digits = "0123456789"
	for i, after := range row[1:] {
		if strings.TrimRight(row[i], digits) == row[i] || strings.TrimLeft(after, digits) == after {
			return false
		}
	}
	return true
}

// rowsOf leaves out blank lines, and cuts off a row that no view could hold.
func rowsOf(text, separator string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		var row []string
		for rest := strings.TrimLeft(text+"\n", "\n"); rest != ""; {
			cell, end := cellAt(rest, separator)
			if row = append(row, cell); rest[end] != '\n' && len(row) <= maxCells {
				rest = rest[end+1:]
			} else if yield(row) {
				row, rest = nil, strings.TrimLeft(rest[end+1:], "\n")
			} else {
				return
			}
		}
	}
}

// cellAt returns the first cell of a text that ends with a line's end, and where the sign after that cell is.
func cellAt(text, separator string) (cell string, end int) {
	if m := quotedCell.FindStringSubmatch(text); m != nil {
		// Tabs are seldom quoted, so two quotes with both a tab and a line's end between them are in different rows.
		spansRows := separator == "\t" && strings.Contains(m[1], "\t") && strings.Contains(m[1], "\n")
		areDittos := strings.Contains(m[1], "\n") && strings.HasSuffix(m[1], separator) && strings.IndexAny(m[1], separator+"\n") == 0
		if end = len(m[0]); !spansRows && !areDittos && strings.IndexAny(text[end:], separator+"\n") == 0 {
			return strings.ReplaceAll(m[1], `""`, `"`), end
		}
	}
	end = strings.IndexAny(text, separator+"\n")
	return text[:end], end
}
