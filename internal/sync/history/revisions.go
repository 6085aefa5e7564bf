package history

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
	"harborline/internal/sync/pace"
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
	// Unsupported came after its author was revoked.
	Unsupported
	// InDispute has none, and may be from before its author was revoked.
	InDispute
	// Dormant has none only because an earlier version has none: it is a merge, or was built on late work unawares.
	Dormant
)

func (e *Entry) support() Support {
	switch {
	case e.Supported:
		return Supported
	case e.Dormant:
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

func (e *Entry) revision() Revision {
	return Revision{ID: e.ID, Parents: IDs(e.Links), Author: e.Signer.Device, Support: e.support(), AfterGap: e.Doc.signedParents[e.ID] != nil}
}

// History lists a resource's versions, oldest first, in the same order on every peer.
func (rd *Reader) History(space authority.SpaceID, resource item.ResourceID) []Revision {
	list, _ := rd.HistoryBefore(space, resource, item.ID{}, math.MaxInt) // It fails only as the node stops.
	return list
}

// Revisions returns one version's line of a resource's history, or none if it is not here.
func (rd *Reader) Revisions(space authority.SpaceID, resource item.ResourceID, version item.ID) []Revision {
	n := rd.node
	n.process.Lock()
	defer n.process.Unlock()
	e, err := n.Readable(space, version)
	if err != nil || e.Kind != item.Version || e.Doc.ID != resource {
		return nil
	}
	found := e.revision()
	if e.Archived {
		records, err := n.Archiver.file.Records(e.Scope.Past.Number, []uint64{e.Seq})
		if n.Archiver.Check(err); len(records) == 0 {
			return nil
		}
		found.Parents, found.AfterGap = records[0].Parents, records[0].Signed != nil
	}
	return []Revision{found}
}

// OnlyBuiltOn reports whether a version has no support of its own, neither from its author nor from a vouch.
func (rd *Reader) OnlyBuiltOn(space authority.SpaceID, version item.ID) bool {
	n := rd.node
	n.process.Lock()
	defer n.process.Unlock()
	var e *Entry
	if s := n.spaces[space]; s != nil {
		e = s.Item(version)
	}
	return e != nil && !e.Speaks() && !e.namedInVouch()
}

// HistoryBefore is the part of History that ends before one version, or with the zero ID at the newest,
// and has at most limit versions. It reads only those from the archive, and without the lock.
func (rd *Reader) HistoryBefore(space authority.SpaceID, resource item.ResourceID, before item.ID, limit int) ([]Revision, error) {
	n := rd.node
	n.process.Lock()
	defer n.process.Unlock()
	for {
		d := n.OpenDocument(space, resource)
		if d == nil {
			return nil, nil
		}
		var end *Entry
		if before != (item.ID{}) {
			if end = d.Find(before); end == nil || end.Kind != item.Version {
				return nil, fmt.Errorf("the version that the page follows was %w", ErrNotFound)
			}
		}
		lines := d.newest(end, limit)
		if d.Past == nil || d.Past.Versions == 0 {
			return revisions(lines), nil
		}
		old := oldHistory{file: n.Archiver.file, doc: d.Past.Shelf, signers: d.Scope.Past.numbered, end: line{depth: math.MaxUint32}}
		if end != nil {
			old.end = line{Revision{ID: end.ID}, end.depth}
		}
		amends, shelf, truncations := n.Archiver.amends, d.Past, d.Past.truncations
		n.process.Unlock()
		lines, err := old.extend(lines, limit)
		list := revisions(lines)
		n.process.Lock()
		if n.Archiver.Check(err); err != nil {
			return nil, ErrClosed
		} else if d.Past == shelf && shelf.truncations == truncations { // Otherwise its records may have gone meanwhile.
			d.keepListed(old.read, amends)
			return list, nil
		}
	}
}

// keepListed loads the records of a page of history, since its caller usually reads each version next, and a search
// by ID costs far more. It lets go of the lock now and then, and stops once the records may be out of date.
func (d *Document) keepListed(records []archive.Record, amends uint64) {
	n, shelf, truncations := d.Scope.Space.n, d.Past, d.Past.truncations
	var listed []*Entry
	for page := range slices.Chunk(records, pace.ArchivePage) {
		if len(listed) > 0 {
			n.process.Unlock()
			n.process.Lock()
		}
		if n.Archiver.amends != amends || n.OpenDocument(d.Scope.Space.id, d.ID) != d || d.Past != shelf || shelf.truncations != truncations {
			return
		}
		listed = append(listed, d.Scope.Load(page, nil)...)
	}
	n.Archiver.listed = listed
}

// newest returns so many of the versions in memory that are before one, which may be nil, the newest first.
func (d *Document) newest(end *Entry, limit int) []line {
	var newest []*Entry
	if limit >= len(d.Versions) {
		newest = slices.DeleteFunc(slices.Clone(d.Versions), func(e *Entry) bool { return end != nil && byCurrency(end, e) >= 0 })
		slices.SortFunc(newest, byCurrency)
	} else {
		for _, e := range slices.Backward(d.Versions) { // That is nearly their order.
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
	file    ArchiveFile
	doc     archive.Shelf
	signers []*Signer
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
			if l := (line{Revision{ID: r.ID, Parents: r.Parents, Author: h.signers[r.Signer].Device, AfterGap: r.Signed != nil}, r.Depth}); newestFirst(h.end, l) < 0 {
				lines, found = append(lines, l), found+1
			}
		}
		from = int64(places[len(places)-1].Depth) - 1
	}
	slices.SortFunc(lines, newestFirst)
	lines = slices.CompactFunc(lines, func(a, b line) bool { return a.ID == b.ID }) // One may have been archived meanwhile.
	return lines[:min(len(lines), limit)], nil
}
