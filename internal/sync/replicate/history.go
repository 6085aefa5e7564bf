package replicate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/item"
)

// Revision is one version in a document's history.
type Revision struct {
	ID      item.ID
	Parents []item.ID
	Author  identity.DeviceID
	Support Support
	// AfterGap is set if a parent has been erased, so that Parents are the nearest ancestors left.
	AfterGap bool
}

// Support is what can be told of a version without its key. It does not say whether the version counts, since a decline supports what it declines.
type Support uint8

// The kinds of support.
const (
	Supported Support = iota
	// Unsupported came after its author was cut.
	Unsupported
	// InDispute has none, and may be from before its author was cut.
	InDispute
	// Dormant has none only because an earlier version has none: it is a merge, or was built on late work unawares.
	Dormant
)

func (e *entry) support() Support {
	switch {
	case e.supported:
		return Supported
	case e.dormant:
		return Dormant
	case e.disputed():
		return InDispute
	}
	return Unsupported
}

// line is a revision and its depth.
type line struct {
	Revision
	depth uint32
}

// newestFirst is byCurrency.
func newestFirst(a, b line) int {
	return cmp.Or(cmp.Compare(b.depth, a.depth), codec.CompareIDs(a.ID, b.ID))
}

func (e *entry) revision() Revision {
	return Revision{ID: e.id, Parents: ids(e.links), Author: e.signer.device, Support: e.support(), AfterGap: e.doc.signedParents[e.id] != nil}
}

// History lists a resource's versions, oldest first, in the same order on every peer.
func (rd *Reader) History(space authority.SpaceID, resource item.ResourceID) []Revision {
	list, _ := rd.HistoryBefore(space, resource, item.ID{}, math.MaxInt) // It fails only as the node stops.
	return list
}

// Revisions returns one version's line of a resource's history, or none if it is not here.
func (rd *Reader) Revisions(space authority.SpaceID, resource item.ResourceID, version item.ID) []Revision {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, version)
	if err != nil || e.kind != item.Version || e.doc.id != resource {
		return nil
	}
	found := e.revision()
	if e.archived {
		records, err := n.archiver.file.Records(e.scope.past.Number, []uint64{e.seq})
		if n.archiver.check(err); len(records) == 0 {
			return nil
		}
		found.Parents, found.AfterGap = records[0].Parents, records[0].Signed != nil
	}
	return []Revision{found}
}

// OnlyBuiltOn reports whether a version has no support of its own, neither from its author nor from a vouch.
func (rd *Reader) OnlyBuiltOn(space authority.SpaceID, version item.ID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	var e *entry
	if s := n.spaces[space]; s != nil {
		e = s.items[version]
	}
	return e != nil && !e.speaks() && !slices.ContainsFunc(e.scope.entries, func(vouch *entry) bool {
		return vouch.kind == item.Vouch && vouch.speaks() && slices.Contains(vouch.links, e)
	})
}

// HistoryBefore is the part of History that ends before one version, or with the zero ID at the newest,
// and has at most limit versions. It reads only those from the archive, and without the lock.
func (rd *Reader) HistoryBefore(space authority.SpaceID, resource item.ResourceID, before item.ID, limit int) ([]Revision, error) {
	n := rd.node
	n.lock()
	defer n.unlock()
	for {
		d := n.openDocument(space, resource)
		if d == nil {
			return nil, nil
		}
		var end *entry
		if before != (item.ID{}) {
			if end = d.find(before); end == nil || end.kind != item.Version {
				return nil, fmt.Errorf("the version that the page follows was %w", ErrNotFound)
			}
		}
		lines := d.newest(end, limit)
		if d.past == nil || d.past.Versions == 0 {
			return revisions(lines), nil
		}
		old := oldHistory{file: n.archiver.file, doc: d.past.Shelf, signers: d.scope.past.signers, end: line{depth: math.MaxUint32}}
		if end != nil {
			old.end = line{Revision{ID: end.id}, end.depth}
		}
		amends, shelf, cuts := n.archiver.amends, d.past, d.past.cuts
		n.unlock()
		lines, err := old.extend(lines, limit)
		list := revisions(lines)
		n.lock()
		if n.archiver.check(err); err != nil {
			return nil, ErrClosed
		} else if d.past == shelf && shelf.cuts == cuts { // Otherwise its records may have gone meanwhile.
			d.keepListed(old.read, amends)
			return list, nil
		}
	}
}

// keepListed loads the records of a page of history, since its caller usually reads each version next, and a search
// by ID costs far more. It lets go of the lock now and then, and stops once the records may be out of date.
func (d *document) keepListed(records []archive.Record, amends uint64) {
	n, shelf, cuts := d.scope.s.n, d.past, d.past.cuts
	var listed []*entry
	for page := range slices.Chunk(records, archivePage) {
		if len(listed) > 0 {
			n.unlock()
			n.lock()
		}
		if n.archiver.amends != amends || n.openDocument(d.scope.s.id, d.id) != d || d.past != shelf || shelf.cuts != cuts {
			return
		}
		listed = append(listed, d.scope.load(page, nil)...)
	}
	n.archiver.listed = listed
}

// newest returns so many of the versions in memory that are before one, which may be nil, the newest first.
func (d *document) newest(end *entry, limit int) []line {
	var newest []*entry
	if limit >= len(d.versions) {
		newest = slices.DeleteFunc(slices.Clone(d.versions), func(e *entry) bool { return end != nil && byCurrency(end, e) >= 0 })
		slices.SortFunc(newest, byCurrency)
	} else {
		for _, e := range slices.Backward(d.versions) { // That is nearly their order.
			if (end == nil || byCurrency(end, e) < 0) && (len(newest) < limit || byCurrency(e, newest[limit-1]) < 0) {
				i, _ := slices.BinarySearchFunc(newest, e, byCurrency)
				newest = slices.Insert(newest[:min(len(newest), limit-1)], i, e)
			}
		}
	}
	lines := make([]line, len(newest))
	for i, e := range newest {
		lines[i] = line{e.revision(), e.depth}
	}
	return lines
}

func revisions(lines []line) []Revision {
	list := make([]Revision, 0, len(lines))
	for _, l := range slices.Backward(lines) {
		list = append(list, l.Revision)
	}
	return list
}

// oldHistory is what it takes to read a document's archived versions, before one of them, without the lock.
type oldHistory struct {
	file    *archive.Archive
	doc     archive.Shelf
	signers []*signer
	end     line
	// read are the first records that extend has read.
	read []archive.Record
}

// extend returns the newest so many of its versions and some others.
func (h *oldHistory) extend(lines []line, limit int) ([]line, error) {
	for from, found := int64(min(h.end.depth, h.doc.Depth)), 0; from >= 0 && found < limit; {
		if len(lines) >= limit && found == 0 && int64(lines[limit-1].depth) > from {
			break
		}
		places, err := h.file.History(h.doc.Number, uint32(from), limit-found)
		if err != nil {
			return nil, err
		} else if len(places) == 0 {
			break
		}
		records, err := h.file.Records(h.doc.Scope, archive.Seqs(places))
		if err != nil {
			return nil, err
		}
		h.read = append(h.read, records[:min(len(records), maxListed-len(h.read))]...)
		for _, r := range records {
			if r.Kind != item.Version || r.Shelf != h.doc.Number || r.Place >= h.doc.Items || int(r.Signer) >= len(h.signers) {
				continue
			}
			if l := (line{Revision{ID: r.ID, Parents: r.Parents, Author: h.signers[r.Signer].device, AfterGap: r.Signed != nil}, r.Depth}); newestFirst(h.end, l) < 0 {
				lines, found = append(lines, l), found+1
			}
		}
		from = int64(places[len(places)-1].Depth) - 1
	}
	slices.SortFunc(lines, newestFirst)
	lines = slices.CompactFunc(lines, func(a, b line) bool { return a.ID == b.ID }) // One may have been archived meanwhile.
	return lines[:min(len(lines), limit)], nil
}
