package replicate

import (
	"math"
	"slices"

	"harborline/internal/sync/archive"
	"harborline/internal/sync/digest"
)

// This file finds the archived items that another peer lacks, and reads few others.

// mostNamed is how many items a step of a comparison may name. Each that is archived costs a read
// under the lock, so a run that is too long to be all in memory is left to a scan, which goes at the pace of the link.
func (set *itemSet) mostNamed() int {
	if set.scope.past != nil {
		return min(archivePage, len(set.scope.entries))
	}
	return maxSorted
}

// archiveScan is how far a shortfall has got through the archive.
type archiveScan struct {
	// within has the seqs of all that it could owe, as of the seq asOf.
	within span
	asOf   uint64
	// read have been read and not yet sent, and rest is the seq after them.
	read []*entry
	rest uint64
}

// unscanned returns the next of the scope's items for a shortfall to look at, and the seq after them or zero.
func (f *shortfall) unscanned() (list []*entry, rest uint64) {
	sc, x := f.set.scope, &f.archive
	if x.asOf == 0 {
		x.within, x.asOf = f.span(), sc.seq
	}
	if sc.past == nil {
		return sc.entriesFrom(f.next, span{})
	}
	if x.read = from(x.read, f.next); len(x.read) > 0 && x.rest != 0 {
		return x.read, x.rest
	}
	if sc.past.LastSeq > x.asOf && f.set == sc.main { // What has been offered since may be owed too.
		x.within = x.within.union(span{x.asOf, math.MaxUint64})
	}
	x.read, x.rest = sc.entriesFrom(f.next, x.within)
	// The first lot must reach past a whole page that is queued already, or part of that would be sent twice.
	for pages := 1; f.next == 0 && x.rest != 0 && pages < 4; pages++ {
		list, x.rest = sc.entriesFrom(x.rest, x.within)
		x.read = append(x.read, list...)
	}
	return x.read, x.rest
}

// span returns seqs that all of a shortfall's items are among, but for those that are never archived.
func (f *shortfall) span() (all span) {
	sc := f.set.scope
	if f.set != sc.main {
		return all
	}
	first, last := uint64(math.MaxUint64), uint64(0)
	for _, g := range f.gaps {
		from, to := g.Ranks()
		first, last = min(first, from), max(last, to)
	}
	for e := range f.named {
		if mayBeArchived(e.kind) {
			all = all.union(span{e.seq, e.seq})
		}
	}
	// What is in memory now may be archived before its turn.
	if at := slices.IndexFunc(sc.entries, func(e *entry) bool { return first <= e.rank && e.rank <= last && mayBeArchived(e.kind) }); at >= 0 {
		all = all.union(span{sc.entries[at].seq, sc.seq})
	}
	if sc.past == nil {
		return all
	}
	for number, seqs := range sc.past.spans {
		if digest.BlockOf(first) <= number && number <= digest.BlockOf(last) {
			all = all.union(seqs)
		}
	}
	return all
}

// historyScan goes through the items of one document.
type historyScan struct {
	// seqs are those of its archived items, as of so many changes to their shelf.
	seqs  []uint64
	shelf *shelf
	asOf  int
}

// entriesFrom returns a page of a document's items from a seq on, in order, and the seq after them or zero.
func (x *historyScan) entriesFrom(d *document, seq uint64) (list []*entry, rest uint64) {
	versions, parts := from(d.versions, seq), from(d.blobs.parts, seq)
	list = slices.Concat(versions[:min(len(versions), historyPage+1)], parts[:min(len(parts), historyPage+1)])
	if a := &d.scope.s.n.archiver; d.past != nil {
		if x.shelf != d.past || x.asOf != d.past.changes {
			lines, err := a.file.History(d.past.Number, d.past.Depth, math.MaxInt)
			a.check(err)
			x.seqs, x.shelf, x.asOf = archive.Seqs(lines), d.past, d.past.changes
		}
		at, _ := slices.BinarySearch(x.seqs, seq)
		list = append(list, d.scope.load(a.file.Records(d.past.Scope, x.seqs[at:min(at+historyPage+1, len(x.seqs))]))...)
	}
	if slices.SortFunc(list, bySeq); len(list) > historyPage {
		return list[:historyPage], list[historyPage].seq
	}
	return list, 0
}
