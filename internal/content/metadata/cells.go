package metadata

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file finds what an Excel sheet keeps in cells that a merge covers.

type cell struct{ row, column int }

var cellName = regexp.MustCompile(`^([A-Z]{1,3})(\d+)$`)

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
