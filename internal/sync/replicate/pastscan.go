package replicate

import (
	"math"
	"slices"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/history"
)

// This file finds the archived items that another peer lacks, and reads few others.

// archiveScan is how far a shortfall has got through the archive.
type archiveScan struct {
	// within has the seqs of all that it could owe, as of the seq asOf.
	within history.Span
	asOf   uint64
	// read have been read and not yet sent, and rest is the seq after them.
	read []*history.Entry
	rest uint64
}

// unscanned returns the next of the scope's items for a shortfall to look at, and the seq after them or zero.
func (f *shortfall) unscanned() (list []*history.Entry, rest uint64) {
	sc, x := f.set.In, &f.archive
	if x.asOf == 0 {
		x.within, x.asOf = f.span(), sc.Seq
	}
	if sc.Past == nil {
		return sc.EntriesFrom(f.next, history.Span{})
	}
	if x.read = history.From(x.read, f.next); len(x.read) > 0 && x.rest != 0 {
		return x.read, x.rest
	}
	if sc.Past.LastSeq > x.asOf && f.set == sc.Main { // What has been offered since may be owed too.
		x.within = x.within.Union(history.Span{First: x.asOf, Last: math.MaxUint64})
	}
	x.read, x.rest = sc.EntriesFrom(f.next, x.within)
	// The first lot must reach past a whole page that is queued already, or part of that would be sent twice.
	for pages := 1; f.next == 0 && x.rest != 0 && pages < 4; pages++ {
		list, x.rest = sc.EntriesFrom(x.rest, x.within)
		x.read = append(x.read, list...)
	}
	return x.read, x.rest
}

// span returns seqs that all of a shortfall's items are among, but for those that are never archived.
func (f *shortfall) span() (all history.Span) {
	sc := f.set.In
	if f.set != sc.Main {
		return all
	}
	first, last := uint64(math.MaxUint64), uint64(0)
	for _, g := range f.gaps {
		from, to := g.Ranks()
		first, last = min(first, from), max(last, to)
	}
	for e := range f.named {
		if history.MayBeArchived(e.Kind) {
			all = all.Union(history.Span{First: e.Seq, Last: e.Seq})
		}
	}
	// What is in memory now may be archived before its turn.
	if at := slices.IndexFunc(sc.Entries, func(e *history.Entry) bool { return first <= e.Rank && e.Rank <= last && history.MayBeArchived(e.Kind) }); at >= 0 {
		all = all.Union(history.Span{First: sc.Entries[at].Seq, Last: sc.Seq})
	}
	if sc.Past == nil {
		return all
	}
	for number, seqs := range sc.Past.Spans {
		if digest.BlockOf(first) <= number && number <= digest.BlockOf(last) {
			all = all.Union(seqs)
		}
	}
	return all
}
