package metadata

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"harborline/internal/base/lazyre"
)

// This file finds what an Excel sheet keeps in cells, and does not show.

type cell struct{ row, column int }

var cellName = lazyre.New(`^([A-Z]{1,3})(\d+)$`)

// cellNamed returns the zero cell for what is no name of one. Its column is good only for comparing.
func cellNamed(name string) cell {
	m := cellName.FindStringSubmatch(name)
	if m == nil {
		return cell{}
	}
	row, _ := strconv.Atoi(m[2])
	column, _ := strconv.ParseInt(m[1], 36, 0)
	return cell{row, int(column)}
}

func (p part) reportCoveredCells(members []member) {
	for _, m := range members {
		if strings.HasPrefix(m.Name, "xl/worksheets/") && hasCoveredValue(m.content) {
			p.in(m.Name).add(Hidden, "", coveredCells)
		}
	}
}

func hasCoveredValue(sheet []byte) bool {
	var filled []cell
	var merges []string
	scan(sheet, func(e *element) {
		if e.is("v", "is", "f") && e.parent.is("c") {
			filled = append(filled, cellNamed(e.parent.attr("r")))
		} else if e.is("mergeCell") {
			merges = append(merges, e.attr("ref"))
		}
	})
	byRow := func(a, b cell) int { return cmp.Compare(a.row, b.row) }
	slices.SortFunc(filled, byRow)
	return slices.ContainsFunc(merges, func(area string) bool {
		from, to, _ := strings.Cut(area, ":")
		first, last := cellNamed(from), cellNamed(to)
		for i, _ := slices.BinarySearchFunc(filled, first, byRow); i < len(filled) && filled[i].row <= last.row; i++ {
			if c := filled[i]; c != first && first.column <= c.column && c.column <= last.column {
				return true
			}
		}
		return false
	})
}

const sharedStrings = "xl/sharedStrings.xml"

// stringsInUse returns the positions in a workbook's table of strings that some cell names.
func stringsInUse(members []member) map[string]bool {
	used := map[string]bool{}
	for _, m := range members {
		if strings.HasPrefix(m.Name, "xl/worksheets/") {
			scan(m.content, func(e *element) {
				if e.is("v") && e.parent.attr("t") == "s" {
					e.editText = func(position string) string { used[strings.TrimSpace(position)] = true; return "" }
				}
			})
		}
	}
	return used
}

// reportCellLooks reads a workbook's styles, and returns all their grounds. A condition's look may apply to any cell.
func (p part) reportCellLooks(styles []byte, colours palette) (grounds look) {
	lists := map[string][]look{}
	listed := func(list, position string) look {
		if i, _ := strconv.Atoi(position); i >= 0 && i < len(lists[list]) { // With no position, it is the first.
			return lists[list][i]
		}
		return look{}
	}
	cells := []look{{}}
	scan(styles, func(e *element) {
		entry := cmp.Or(e.within("dxf"), e.within("font", "fill"))
		switch {
		case e.is("xf") && e.parent.is("cellXfs"):
			cells = append(cells, listed("font", e.attr("fontId")).under(listed("fill", e.attr("fillId"))))
		case entry == e:
			lists[e.Name.Local] = append(lists[e.Name.Local], look{})
		case entry != nil:
			list := lists[entry.Name.Local]
			list[len(list)-1] = list[len(list)-1].under(colours.lookOf(e))
		}
	})
	for _, cell := range cells {
		grounds = grounds.under(look{grounds: cell.grounds})
		if cell.mayHide() || slices.ContainsFunc(lists["dxf"], func(l look) bool { return cell.under(l).mayHide() }) {
			p.add(Hidden, "", faintCells)
		}
	}
	return grounds
}

var (
	// formatLiteral matches what a number format prints whatever the value, and its conditions and colours.
	formatLiteral = lazyre.New(`"[^"]*"|[\\_*].|\[[^]hms][^]]*]`)
	formatValue   = lazyre.New(`(?i)[0#?@ymdhs]|general`)
	whiteFormat   = lazyre.New(`(?i)\[(white|color ?2)]`)
)

// hidesValue reports whether a format of Excel's prints something else, or nothing, for a cell that is not zero.
func hidesValue(format string) bool {
	if format == "" || format == `"TRUE";"TRUE";"FALSE"` {
		return false
	}
	const forZero = 2
	for i, section := range strings.Split(formatLiteral.ReplaceAllString(format, ""), ";") {
		if i != forZero && !formatValue.MatchString(section) {
			return true
		}
	}
	return whiteFormat.MatchString(format)
}
