package history

import (
	"math"
	"slices"

	"harborline/internal/sync/archive"
	"harborline/internal/sync/pace"
)

// MostNamed is how many items a step of a comparison may name. Each that is archived costs a read
// under the lock, so a run that is too long to be all in memory is left to a scan, which goes at the pace of the link.
func (set *ItemSet) MostNamed() int {
	if set.In.Past != nil {
		return min(pace.ArchivePage, len(set.In.Entries))
	}
	return MaxSorted
}

// HistoryScan goes through the items of one document.
type HistoryScan struct {
	// seqs are those of its archived items, as of so many changes to their shelf.
	seqs  []uint64
	shelf *Shelf
	asOf  int
}

// EntriesFrom returns a page of a document's items from a seq on, in order, and the seq after them or zero.
func (x *HistoryScan) EntriesFrom(d *Document, seq uint64) (list []*Entry, rest uint64) {
	versions, parts := From(d.Versions, seq), From(d.Blobs.Parts, seq)
	list = slices.Concat(versions[:min(len(versions), pace.HistoryPage+1)], parts[:min(len(parts), pace.HistoryPage+1)])
	if a := &d.Scope.Space.n.Archiver; d.Past != nil {
		if x.shelf != d.Past || x.asOf != d.Past.changes {
			lines, err := a.file.History(d.Past.Number, d.Past.Depth, math.MaxInt)
			a.Check(err)
			x.seqs, x.shelf, x.asOf = archive.Seqs(lines), d.Past, d.Past.changes
		}
		at, _ := slices.BinarySearch(x.seqs, seq)
		list = append(list, d.Scope.Load(a.file.Records(d.Past.Scope, x.seqs[at:min(at+pace.HistoryPage+1, len(x.seqs))]))...)
	}
	if slices.SortFunc(list, BySeq); len(list) > pace.HistoryPage {
		return list[:pace.HistoryPage], list[pace.HistoryPage].Seq
	}
	return list, 0
}
