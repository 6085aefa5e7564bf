package history

import (
	"slices"

	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/store"
)

// A device can hold an item without its blobs. The item then counts in every comparison and listing,
// but is sent to nobody, and its document gets no receipt. Only a host sends an item so, and never to a host.

// SpaceBlobs is what a space knows of the blobs that are not inline.
type SpaceBlobs struct {
	space *Space
	// Absent is the size of those that are not here.
	Absent  int64
	Pinned  map[item.ResourceID]bool
	Orphans Orphans
}

// DocBlobs is what a document knows of its blobs.
type DocBlobs struct {
	Parts []*Entry
	// Size is that of them all, and Absent that of those that are not here.
	Size, Absent int64
	// LastBorrowed is the latest entry of borrowed blobs. Those before PledgedAt may have a receipt resting on them.
	LastBorrowed, PledgedAt store.Ref
	// Used orders the documents that have been read or changed since the start.
	Used uint64
	// Shunned is set if the budget has no room for the whole document.
	Shunned bool
}

// Bare reports whether the item is here without its blobs.
func (e *Entry) Bare() bool { return e.Holding == layout.Bare }

// BlobSize returns the size of the item's blobs, whether or not they are here.
func (e *Entry) BlobSize() int64 { return int64(e.Size - e.RawSize) }

// Refs returns the item's entries in the store.
func (e *Entry) Refs() []store.Ref {
	if e.apart != 0 {
		return []store.Ref{e.Ref, e.apart}
	}
	return []store.Ref{e.Ref}
}

// ItemsWithBlobs returns the document's items in memory that pass a test, among those that have blobs.
func (d *Document) ItemsWithBlobs(test func(*Entry) bool) (list []*Entry) {
	for _, entries := range [][]*Entry{d.Blobs.Parts, d.Versions} {
		for _, e := range entries {
			if e.BlobSize() > 0 && test(e) {
				list = append(list, e)
			}
		}
	}
	return list
}

// account is the part of account that concerns blobs. It returns the size of those that are not here.
func (sb *SpaceBlobs) account(e *Entry, sign int) (absent int) {
	if e.Doc == nil {
		return 0
	}
	size := int64(sign) * e.BlobSize()
	if e.Doc.Blobs.Size += size; !e.Bare() {
		return 0
	}
	sb.countAbsent(e.Doc, size)
	return int(size)
}

func (sb *SpaceBlobs) countAbsent(d *Document, size int64) {
	d.Blobs.Absent += size
	sb.Absent += size
	sb.space.n.Absent += size
}

// Droppable reports whether the item's blobs are borrowed, and no receipt rests on them.
func (e *Entry) Droppable() bool { return e.apart > e.Doc.Blobs.PledgedAt }

// Hold says where an item's blobs now are, and discards the separate ones that it had.
func (e *Entry) Hold(how layout.Holding, apart store.Ref) {
	s := e.Scope.Space
	if e.apart != 0 && e.apart != apart {
		s.n.disk.Discard(e.apart)
	}
	if e.apart = apart; apart != 0 {
		e.Doc.Blobs.LastBorrowed = max(e.Doc.Blobs.LastBorrowed, apart)
	}
	e.Changed()
	s.account(e, -1)
	e.Holding = how
	s.account(e, 1)
}

// Restore follows the finding of an item's blobs on disk.
func (sb *SpaceBlobs) Restore(id item.ID, ref store.Ref) {
	s := sb.space
	e := s.Item(id)
	if e == nil || e.Holding == layout.Inline || e.apart > ref {
		s.n.disk.Discard(ref)
		return
	}
	e.Hold(layout.Borrowed, ref)
	s.n.process.Audit(observe.Audit{Kind: observe.AuditItem, Space: s.id, Scope: e.Scope.ID, ID: e.ID, Ref: ref})
}

// Pledge readies a document for a receipt, and reports whether it can have one. The
// mark reaches the disk first, so that the blobs are not taken for borrowed after a restart.
func (d *Document) Pledge() bool {
	s := d.Scope.Space
	if d.Blobs.Absent > 0 {
		d.Scope.Space.effects.Used(d) // If there is room for it, it gets a receipt when it is asked again.
		return false
	}
	if d.Blobs.LastBorrowed > d.Blobs.PledgedAt {
		ref, err := s.n.disk.Append(flat.AppendKey(layout.Meta(layout.TagPledged, s.id, 32), d.ID))
		if err != nil {
			return false
		}
		d.Blobs.PledgedAt = ref
		s.n.disk.NoteRepair(ref)
	}
	return true
}

// RestorePledge reads a [layout.TagPledged] at the start.
func (sb *SpaceBlobs) RestorePledge(id item.ResourceID, ref store.Ref) {
	if d := sb.space.Documents[id]; d != nil {
		d.Blobs.PledgedAt = ref
	}
}

// Finished reports whether an item is not among the parts of a write that is under way, or was abandoned.
func (d *Document) Finished(e *Entry) bool {
	kept := d.doubts.mendedBy
	return len(d.Versions) > 0 && (e.Seq <= d.Versions[len(d.Versions)-1].Seq || e.Kind == item.Salvage || kept != nil && e.Seq <= kept.Seq)
}

// NeedsBare reports whether the parts that were written with a version are here without their blobs.
func (sb *SpaceBlobs) NeedsBare(it *item.Item) bool {
	return slices.ContainsFunc(sb.space.Entries(it.Needs), func(e *Entry) bool { return e.Kind == item.Part && e.Bare() })
}

// AnnounceBlobs follows the arrival of an item's blobs, which may be the last that an early version waits for.
func (e *Entry) AnnounceBlobs() {
	d := e.Doc
	versions := d.Versions
	if at, _ := slices.BinarySearchFunc(versions, e, BySeq); d.Blobs.Absent > 0 { // The last blobs settle all that are left.
		versions = versions[at:min(at+1, len(versions))]
	}
	if e.Archived {
		versions = append([]*Entry{e}, versions...)
	}
	for _, version := range versions {
		if version.Early && !version.Bare() && !d.lacksPartsBefore(version) {
			version.Early = false
			d.Scope.Space.n.process.Emit(observe.Event{Kind: observe.BlobsAdded, Space: d.Scope.Space.id, Scope: d.Scope.ID, Resource: d.ID, Version: version.ID})
		}
	}
}

// lacksPartsBefore reports whether any is bare of the parts that came between a version and the one before it.
func (d *Document) lacksPartsBefore(version *Entry) bool {
	if slices.ContainsFunc(d.Scope.Space.Entries(d.needs[version.ID]), func(e *Entry) bool { return e.Kind == item.Part && e.Bare() }) {
		return true // Another writer's version may have come between.
	}
	at, _ := slices.BinarySearchFunc(d.Versions, version, BySeq)
	end, _ := slices.BinarySearchFunc(d.Blobs.Parts, version, BySeq)
	for _, part := range slices.Backward(d.Blobs.Parts[:end]) {
		if at > 0 && part.Seq < d.Versions[at-1].Seq {
			break
		} else if part.Bare() {
			return true
		}
	}
	return false
}

// AnnounceLacking has the observer find the blobs that a version keeps of earlier ones. Which they are is sealed.
func (e *Entry) AnnounceLacking(live bool) {
	if s := e.Scope.Space; e.Kind == item.Version && e.depth > 0 && e.Doc.LacksBlobs() && e.Scope.EverReadable {
		s.n.process.Emit(observe.Event{Kind: observe.BlobsLacking, Space: s.id, Scope: e.Scope.ID, Resource: e.Doc.ID, Version: e.ID, Live: live})
	}
}

// Age counts the items that the scope has gained since a write, by its author's word. A part is as old as its version.
func (e *Entry) Age() uint64 {
	if e.Kind != item.Version && !e.Archived {
		if at, _ := slices.BinarySearchFunc(e.Doc.Versions, e, BySeq); at < len(e.Doc.Versions) {
			e = e.Doc.Versions[at]
		}
	}
	total := uint64(e.Scope.Main.Digest.Len())
	return total - min(total, e.Rank)
}

// LacksBlobs reports whether some of the document's blobs should be here and are not.
func (d *Document) LacksBlobs() bool { return d.Blobs.Absent > 0 && d.Scope.Held && !d.Blobs.Shunned }

// Lateness is 0 for blobs that were written with a current version, and 1 for history.
// Which older blobs a version reuses is sealed, so the observer names those.
func (e *Entry) Lateness() int {
	if v := e.Doc.Versions; !e.Archived && (len(v) < 2 || e.Seq > v[len(v)-2].Seq || slices.Contains(e.Doc.Heads, e)) {
		return 0
	}
	return 1
}

// ReadAhead returns an item, and the parts that were written after it for the same version.
func (e *Entry) ReadAhead() []*Entry {
	list, d := []*Entry{e}, e.Doc
	if e.Kind != item.Part {
		return list
	} else if e.Archived {
		page, _ := e.Scope.EntriesFrom(e.Seq+1, Span{e.Seq + 1, e.Seq + ReadAheadParts - 1})
		for _, next := range page {
			if next.Seq >= e.Seq+ReadAheadParts || next.Doc == d && next.Kind != item.Part {
				break
			} else if next.Doc == d {
				list = append(list, next)
			}
		}
		return list
	}
	at, _ := slices.BinarySearchFunc(d.Blobs.Parts, e, BySeq)
	version, _ := slices.BinarySearchFunc(d.Versions, e, BySeq)
	for _, part := range d.Blobs.Parts[at+1 : min(at+ReadAheadParts, len(d.Blobs.Parts))] {
		if version == len(d.Versions) || part.Seq < d.Versions[version].Seq {
			list = append(list, part)
		}
	}
	return list
}

// WorthListing reports whether an item is much smaller without its blobs.
func (e *Entry) WorthListing() bool {
	return e.BlobSize() > 2*int64(e.RawSize) && e.Kind != item.Salvage
}

// AnnounceEarly tells the observer of a document whose blobs it is no longer to wait for.
func (d *Document) AnnounceEarly() {
	some := false
	for _, e := range d.Versions {
		some, e.Early = some || e.Early, false
	}
	if some {
		d.AnnounceChange()
	}
}

// Pinned reports whether its user wants all its blobs kept here.
func (d *Document) Pinned() bool { return d.Scope.Space.Blobs.Pinned[d.ID] }

// Age counts the items that the scope has gained since the document last changed, by its author's word.
func (d *Document) Age() uint64 {
	total := uint64(d.Scope.Main.Digest.Len())
	if len(d.Versions) == 0 {
		return total
	}
	return total - min(total, d.Versions[len(d.Versions)-1].Rank)
}

// RestsOnThisDevice reports whether a version is this device's own, and is not known to be on two hosts.
func (e *Entry) RestsOnThisDevice() bool {
	return e.Own() && (e.Copies < OnMostHosts || len(e.Scope.Space.auth.Graph().Hosts()) < 2)
}

// HasBlobs is whole for an item alone, whatever else its document lacks.
func (e *Entry) HasBlobs() bool { return !e.Bare() && !e.Damaged && !e.Stub && !e.Erased }
