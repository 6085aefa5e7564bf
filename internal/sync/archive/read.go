package archive

import (
	"cmp"
	"math"
	"slices"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
)

func (a *Archive) read(p page) ([]byte, error) {
	f := a.file.Load()
	if f == nil {
		return nil, nil
	}
	return f.read(p)
}

// Records returns those of a scope's records that have some seqs, which are best given in order.
func (a *Archive) Records(scope uint64, seqs []uint64) ([]Record, error) {
	f, list := a.file.Load(), make([]Record, 0, len(seqs))
	for f != nil && len(seqs) > 0 {
		p := rowPage(recordTable, scope, seqs[0])
		err := f.visit(func(content []byte) {
			for found := decodeRows(content); len(seqs) > 0 && rowPage(recordTable, scope, seqs[0]) == p; seqs = seqs[1:] {
				if row := found[seqs[0]%rowsPerPage]; row != nil {
					list = append(list, decodeRecord(seqs[0], row))
				}
			}
		}, p)
		if err != nil {
			return nil, err
		}
	}
	return list, nil
}

// Range returns a scope's records among so many seqs, from one on.
func (a *Archive) Range(scope, from uint64, count int) ([]Record, error) {
	seqs := make([]uint64, count)
	for i := range seqs {
		seqs[i] = from + uint64(i)
	}
	return a.Records(scope, seqs)
}

// Order returns that of an erasure which has a record.
func (a *Archive) Order(scope, seq uint64) (item.Order, error) {
	content, err := a.read(page{orderTable, scope, seq})
	if err != nil {
		return item.Order{}, err
	}
	return item.ParseOrder(content)
}

// Line is one record in a shelf's history.
type Line struct {
	Depth uint32
	Seq   uint64
}

func historyPage(shelf uint64, depth uint32) page {
	return page{historyTable, shelf, uint64(depth / depthsPerPage)}
}

func decodeLines(d decoder) (list []Line) {
	for len(d) > 0 {
		list = append(list, Line{uint32(d.number()), d.number()})
	}
	return list
}

// History returns a shelf's records from a depth down, the deepest first. It stops
// once it has so many, and all the others of the same depth.
func (a *Archive) History(shelf uint64, from uint32, count int) (list []Line, _ error) {
	for depth := int64(from); depth >= 0 && len(list) < count; depth -= depth%depthsPerPage + 1 {
		content, err := a.read(historyPage(shelf, uint32(depth)))
		if err != nil {
			return nil, err
		}
		lines := slices.DeleteFunc(decodeLines(content), func(l Line) bool { return l.Depth > from })
		slices.SortFunc(lines, func(a, b Line) int { return cmp.Compare(b.Depth, a.Depth) })
		for _, l := range lines {
			if len(list) >= count && l.Depth != list[len(list)-1].Depth {
				break
			}
			list = append(list, l)
		}
	}
	return list, nil
}

// Carriers returns the parts and the salvage that a summary of a shelf covers.
func (a *Archive) Carriers(s *Shelf) (list []Tip, _ error) {
	lines, err := a.History(s.Number, s.Depth, math.MaxInt)
	for seqs := range slices.Chunk(Seqs(lines), rowsPerPage) {
		records, err := a.Records(s.Scope, seqs)
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			if r.Kind != item.Version && r.Place < s.Items {
				list = append(list, Tip{r.ID, r.Seq})
			}
		}
	}
	return list, err
}

// Seqs returns those of some lines, in order.
func Seqs(lines []Line) []uint64 {
	seqs := make([]uint64, len(lines))
	for i, l := range lines {
		seqs[i] = l.Seq
	}
	slices.Sort(seqs)
	return seqs
}

// Members returns those of one block of a scope's digest that have records.
func (a *Archive) Members(scope, block uint64) ([]digest.Member, error) {
	content, err := a.read(page{blockTable, scope, block})
	return decodeMembers(content), err
}
