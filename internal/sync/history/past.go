package history

import (
	"cmp"
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
)

// Old versions, their parts and their salvage leave memory for the archive, and so do spent thinnings (tombs.go). They are then in none
// of Space.Items, Scope.Entries and a document's lists, and are found with [Space.Item], [Scope.EntriesFrom] and [Document.Archived]. An archived version:
//
//  1. is supported and is no head, so that heads are worked out in memory alone;
//  2. has all its ancestors archived too, or destroyed;
//  3. is not in doubt, and came before all that an unfinished erasure names.
//
// Whatever would break one of these recalls it first (recall.go).

// Shelf is a stack of records in the archive, as far as it has not been recalled.
type Shelf struct {
	archive.Shelf
	scope *Scope
	// doc is nil for reports.
	doc *Document
	// changes counts those to its summary, truncations the recalls, and unwritten the ones of those that the archive has yet to hear of.
	changes, truncations, unwritten int
	// read is set once one of its tombs has been.
	read bool
}

// slot returns where a shelf is kept.
func (sc *Scope) slot(holds archive.Holds, d *Document) **Shelf {
	switch holds {
	case archive.Content:
		return &d.Past
	case archive.Orders:
		return &d.tombs
	}
	return &sc.Past.reports
}

func (sc *Scope) addShelf(summary archive.Shelf, d *Document) *Shelf {
	sh := &Shelf{Shelf: summary, scope: sc, doc: d, changes: 1}
	*sc.slot(sh.Holds, d) = sh
	collect.Put(&sc.Space.n.Archiver.shelves, sh.Number, sh)
	return sh
}

// retire gives up a shelf. What is still on it counts for nothing.
func (sh *Shelf) retire() {
	delete(sh.scope.Space.n.Archiver.shelves, sh.Number)
	*sh.scope.slot(sh.Holds, sh.doc) = nil
}

// has reports whether a record is on the shelf. One that is being archived, or has been recalled, is not.
func (sh *Shelf) has(r *archive.Record) bool {
	return sh != nil && r.Shelf == sh.Number && r.Place < sh.Items
}

// naming returns the records of a shelf, which may be nil, that may be of an ID or name it.
func (sh *Shelf) naming(id [32]byte) (list []archive.Record) {
	if sh == nil {
		return nil
	}
	for _, r := range sh.scope.Space.n.Archiver.search(id) {
		if sh.has(&r) {
			list = append(list, r)
		}
	}
	return list
}

// ScopePast is what a scope knows of its part of the archive.
type ScopePast struct {
	archive.Scope
	numbered []*Signer
	// Spans has the seqs that each block of the digest is among.
	Spans map[uint64]Span
	// left counts the archived entries that are still in the scope's list, and lastLeft is the highest seq among them.
	left     int
	lastLeft uint64
	// resumedAt is the last seq from before this process, and lastKey the last that its start gave to a key or a note.
	resumedAt, lastKey uint64
	reports            *Shelf
	// entombed is set once any order has been archived.
	entombed bool
	// nextBare is where the search for missing blobs goes on.
	nextBare uint64
}

// Span is the seqs from first to last. The zero value has none that is in use.
type Span struct{ First, Last uint64 }

// EverySeq is the span that has them all.
var EverySeq = Span{0, math.MaxUint64}

// Union returns the least span that has both.
func (a Span) Union(b Span) Span {
	if a.Last == 0 || b.Last == 0 {
		return cmp.Or(a, b)
	}
	return Span{min(a.First, b.First), max(a.Last, b.Last)}
}

// Item returns a held item's entry, or nil. It may read the archive.
func (s *Space) Item(id item.ID) *Entry {
	if e := s.Items[id]; e != nil || s.Archived == 0 {
		return e
	}
	if e := s.n.Archiver.loaded.get(id); e != nil && e.Scope.Space == s {
		return e
	}
	if found := s.n.Archiver.find(id, func(sc *Scope, r *archive.Record) bool { return sc.Space == s && r.ID == id }); len(found) > 0 {
		return found[0]
	}
	return nil
}

// EntryOf is item for one that is at hand. A new one's rank or parent spares it the archive.
func (s *Space) EntryOf(it *item.Item) *Entry {
	if sc := s.ByScope[it.Scope]; sc == nil || sc.Past == nil || it.Rank > sc.Past.LastRank || !MayBeArchived(it.Kind) {
		return s.Items[it.ID]
	}
	if d := s.Documents[it.Resource]; it.Kind.OfDocument() && (d == nil || d.Past == nil || it.Kind == item.Version && slices.ContainsFunc(it.Parents, d.hasNoArchivedChild)) {
		return s.Items[it.ID]
	}
	return s.Item(it.ID)
}

// MayBeArchived reports whether items of a kind ever leave memory.
func MayBeArchived(kind item.Kind) bool { return !kind.OfKeys() && kind != item.Vouch }

// hasNoArchivedChild reports whether that is known of a version.
func (d *Document) hasNoArchivedChild(id item.ID) bool {
	return d.Scope.Space.Items[id] != nil || slices.ContainsFunc(d.Past.Frontier, func(tip archive.Tip) bool { return tip.ID == id })
}

// search returns the records that may be of an ID or name it, in order.
func (a *Archiver) search(id [32]byte) []archive.Record {
	list, known := a.found[id]
	if known {
		return list
	}
	postings, err := a.file.Find(id)
	a.Check(err)
	for _, at := range postings {
		records, err := a.file.Records(at.Scope, []uint64{at.Seq})
		a.Check(err)
		list = append(list, records...)
	}
	slices.SortFunc(list, recordsBySeq)
	if len(a.found) >= maxRemembered {
		clear(a.found)
	}
	collect.Put(&a.found, id, list)
	return list
}

func recordsBySeq(a, b archive.Record) int { return cmp.Compare(a.Seq, b.Seq) }

// find returns the archived items that may have an ID, or a blob with it, in the scopes that pass a test.
func (a *Archiver) find(id [32]byte, test func(*Scope, *archive.Record) bool) (list []*Entry) {
	found := a.search(id)
	for i := range found {
		if sh := a.shelves[found[i].Shelf]; sh != nil && test(sh.scope, &found[i]) {
			list = append(list, sh.scope.Load(found[i:i+1], nil)...)
		}
	}
	return list
}

// Load returns the entries of some records. It leaves out those that are being archived or have been recalled.
func (sc *Scope) Load(records []archive.Record, err error) []*Entry {
	a := &sc.Space.n.Archiver
	a.Check(err)
	list := make([]*Entry, 0, len(records))
	for i := range records {
		r := &records[i]
		sh := a.shelves[r.Shelf]
		if !sh.has(r) {
			continue
		}
		e := a.loaded.get(r.ID)
		if e == nil {
			e = sh.entryFrom(r)
			a.loaded.add(e)
		}
		list = append(list, e)
	}
	return list
}

// The parts of a record's State.
const (
	stateCopies = 3
	stateDirect = 4
	stateEarly  = 8
	stateShared = 16
	stateMerged = 32
)

func (sh *Shelf) entryFrom(r *archive.Record) *Entry {
	past := sh.scope.Past
	e := &Entry{ID: r.ID, Ref: r.Ref, apart: r.Apart, Seq: r.Seq, Rank: r.Rank, Scope: sh.scope, Signer: past.numbered[r.Signer],
		RawSize: r.RawSize, Size: r.Size, Kind: r.Kind, Copies: Copies(r.State & stateCopies), Archived: true,
		Early: r.State&stateEarly != 0 && r.Seq > past.resumedAt, shared: r.State&stateShared != 0}
	if r.Kind.OfDocument() {
		e.Doc = sh.doc
	}
	if r.Kind == item.Version {
		e.depth, e.Supported, e.builtOn, e.merged = r.Depth, true, true, r.State&stateMerged != 0
	}
	e.Direct = r.State&stateDirect != 0
	if r.Bare {
		e.Holding = layout.Bare
	} else if r.Apart != 0 {
		e.Holding = layout.Borrowed
	}
	return e
}

// amendment returns what can change about an archived item.
func (e *Entry) amendment() archive.Record {
	r := archive.Record{Seq: e.Seq, Ref: e.Ref, Apart: e.apart, Bare: e.Bare(), State: uint8(e.Copies)}
	if e.Direct {
		r.State |= stateDirect
	}
	if e.Early {
		r.State |= stateEarly
	}
	if e.shared {
		r.State |= stateShared
	}
	if e.merged {
		r.State |= stateMerged
	}
	return r
}

// Changed follows a change to what amendment returns, or to damaged. An archived entry stays in memory until its record agrees.
func (e *Entry) Changed() {
	if e.Archived {
		e.Scope.Space.n.Archiver.amend(e)
	}
}

// EntriesFrom returns a page of the scope's items from a seq on, in order, and the seq to go on from, which is zero
// after the last. Of archived items it has only those within a span.
func (sc *Scope) EntriesFrom(from uint64, within Span) (list []*Entry, next uint64) {
	at, _ := slices.BinarySearchFunc(sc.Entries, from, func(e *Entry, seq uint64) int { return cmp.Compare(e.Seq, seq) })
	list = sc.Entries[at:]
	if len(list) > pace.ScanPage {
		list, next = list[:pace.ScanPage], list[pace.ScanPage].Seq
	}
	past := sc.Past
	if past == nil {
		return list, next
	}
	var old []*Entry
	first, last := max(from, within.First, past.FirstSeq), min(within.Last, past.LastSeq)
	if next != 0 {
		last = min(last, next-1)
	}
	if first <= last {
		if last-first >= pace.ArchivePage {
			last, next = first+pace.ArchivePage-1, first+pace.ArchivePage
			end, _ := slices.BinarySearchFunc(list, &Entry{Seq: next}, BySeq)
			list = list[:end]
		}
		old = sc.Load(sc.Space.n.Archiver.file.Range(past.Number, first, int(last-first+1)))
	}
	list = append(slices.DeleteFunc(slices.Clone(list), isArchived), old...)
	slices.SortFunc(list, BySeq)
	return list, next
}

func isArchived(e *Entry) bool { return e.Archived }

// Archived returns the document's items that are, in order.
func (d *Document) Archived() []*Entry {
	if d.Past == nil {
		return nil
	}
	a := &d.Scope.Space.n.Archiver
	lines, err := a.file.History(d.Past.Number, d.Past.Depth, math.MaxInt)
	a.Check(err)
	return d.Scope.Load(a.file.Records(d.Past.Scope, archive.Seqs(lines)))
}

// ArchivedVersions counts those.
func (d *Document) ArchivedVersions() int {
	if d.Past == nil {
		return 0
	}
	return d.Past.Versions
}

// tidy takes archived entries out of the scope's list.
func (sc *Scope) tidy() {
	if sc.Past != nil && sc.Past.left > 0 {
		sc.Entries, sc.Past.left, sc.Past.lastLeft = withoutArchived(sc.Entries, sc.Past.lastLeft), 0, 0
	}
}

// withoutArchived takes the archived entries out of a list, in which none is after a seq. It looks no further than that.
func withoutArchived(list []*Entry, last uint64) []*Entry {
	end := len(list) - len(From(list, last+1))
	start := end
	for _, e := range slices.Backward(list[:end]) {
		if !e.Archived {
			start--
			list[start] = e
		}
	}
	if clear(list[:start]); len(list)-start <= 4*start {
		return append([]*Entry(nil), list[start:]...)
	}
	return list[start:]
}

// count adds the shelf's items to the totals, or with a sign of -1 takes them off.
func (sh *Shelf) count(sign int, absent int64) {
	s := sh.scope.Space
	held := int64(sign) * (sh.Bytes - absent)
	s.Bytes, s.n.Bytes = s.Bytes+held, s.n.Bytes+held
	s.Archived, s.n.ItemCount = s.Archived+sign*sh.Items, s.n.ItemCount+sign*sh.Items
	kind := item.Erasure
	switch sh.Holds {
	case archive.Content:
		sh.doc.Blobs.Size += int64(sign) * sh.BlobBytes
		s.Blobs.countAbsent(sh.doc, int64(sign)*absent)
	case archive.Reports:
		kind = item.Erased
	}
	for number, size := range sh.Shares {
		a := allowance{sh.scope.Past.numbered[number].Device, kind}
		collect.Put(&s.overhead, a, s.overhead[a]+sign*int(size))
	}
}

// ArchivedBlobs returns the size of the archived items' blobs that are here, and of those that are not.
func (d *Document) ArchivedBlobs() (here, absent int64) {
	if d.Past == nil {
		return 0, 0
	}
	absent = d.Blobs.Absent
	for _, e := range d.ItemsWithBlobs((*Entry).Bare) {
		absent -= e.BlobSize()
	}
	return d.Past.BlobBytes - absent, absent
}

// BareArchived returns some archived items whose blobs should be here, and reports whether there are any, found or not.
func (sc *Scope) BareArchived() (list []*Entry, some bool) {
	var docs []*Document
	items := 0
	for _, d := range sc.Documents {
		if !d.LacksBlobs() {
			continue
		} else if _, absent := d.ArchivedBlobs(); absent > 0 {
			docs, items = append(docs, d), items+d.Past.Items
		}
	}
	if items <= pace.ArchivePage {
		for _, d := range docs {
			list = append(list, d.Archived()...)
		}
	}
	for read := 0; items > pace.ArchivePage && read < 2*pace.BacklogPage; read += pace.ArchivePage {
		var page []*Entry
		page, sc.Past.nextBare = sc.EntriesFrom(sc.Past.nextBare, EverySeq)
		if list = append(list, page...); sc.Past.nextBare == 0 {
			break
		}
	}
	return slices.DeleteFunc(list, func(e *Entry) bool { return !e.Archived || !e.Bare() || !e.Doc.LacksBlobs() }), items > 0
}

// forgetPast gives up the archived items of a scope that is being erased, and returns those that are in use.
func (sc *Scope) forgetPast() (inUse []*Entry) {
	if sc.Past == nil {
		return nil
	}
	a := &sc.Space.n.Archiver
	sc.tidy()
	forget := func(sh *Shelf, absent int64) {
		if sh != nil {
			sh.count(-1, absent)
			sh.retire()
		}
	}
	for _, d := range sc.Documents {
		_, absent := d.ArchivedBlobs()
		forget(d.Past, absent)
		forget(d.tombs, 0)
	}
	forget(sc.Past.reports, 0)
	a.tombs = nil
	a.loaded.removeIf(func(e *Entry) bool {
		if e.Scope == sc {
			if e.Erased = true; a.kept[e] { // Its record may not know all its entries in the store.
				inUse = append(inUse, e)
			}
			delete(a.kept, e)
		}
		return e.Scope == sc
	})
	a.lose(sc)
	return inUse
}

// attach gives the scope its part of the archive.
func (sc *Scope) attach(summary archive.Scope) {
	a := &sc.Space.n.Archiver
	sc.Past = &ScopePast{Scope: summary, Spans: map[uint64]Span{}, resumedAt: summary.LastSeq}
	collect.Put(&a.scopes, summary.Number, sc)
	sc.Main.Digest.SetPager(&digest.Pager{Cache: &a.blocks, Read: func(block uint64) []digest.Member {
		members, err := a.file.Members(summary.Number, block)
		a.Check(err)
		return members
	}})
}

// number returns a signer's position in the archive.
func (p *ScopePast) number(sg *Signer) uint32 {
	if int(sg.number) >= len(p.numbered) || p.numbered[sg.number] != sg {
		sg.number, p.numbered = uint32(len(p.numbered)), append(p.numbered, sg)
		p.Signers = append(p.Signers, sg.appendKey(nil))
	}
	return sg.number
}

// StoredPast is what the archive has of one scope, at the start.
type StoredPast struct {
	archive.Scope
	blocks  []archive.Block
	shelves []archive.Shelf
	// frontier keeps in memory what the versions in the store are about to name.
	frontier []*Entry
}

// Restore comes before any of the space's items is read from the store.
func (p *StoredPast) Restore(s *Space) {
	sc, a := s.Scope(p.ID), &s.n.Archiver
	sc.attach(p.Scope)
	sc.Seq = max(sc.Seq, p.LastSeq)
	for i, key := range p.Signers {
		r := flat.NewReader(key)
		sg := sc.signerLike(Signer{Device: r.Key(), Grants: flat.Keys[authority.RecordID](&r), Remarks: len(r.Rest()) > 0})
		sg.number, sc.Past.numbered = uint32(i), append(sc.Past.numbered, sg)
	}
	for _, b := range p.blocks {
		sc.Main.Digest.Restore(b.Block)
		sc.Past.Spans[b.Number] = Span{b.FirstSeq, b.LastSeq}
	}
	var seqs []uint64
	for _, summary := range p.shelves {
		for _, tip := range summary.Frontier {
			seqs = append(seqs, tip.Seq)
		}
		var d *Document
		if summary.Holds != archive.Reports {
			d = sc.document(summary.Resource)
			d.Blobs.LastBorrowed = max(d.Blobs.LastBorrowed, summary.LastApart)
		}
		sc.addShelf(summary, d).count(1, summary.AbsentBytes)
		sc.Past.entombed = sc.Past.entombed || summary.Holds == archive.Orders
	}
	slices.Sort(seqs)
	for page := range slices.Chunk(seqs, pace.ArchivePage) {
		p.frontier = append(p.frontier, sc.Load(a.file.Records(p.Number, page))...)
	}
	p.shelves = nil
	for next := p.FirstSeq; s.n.cfg.Audited && next != 0; {
		var page []*Entry
		page, next = sc.EntriesFrom(next, EverySeq)
		for _, e := range page {
			told := e.Audited()
			if e.apart != 0 { // As the store would tell it.
				s.n.process.Audit(observe.Audit{Kind: observe.AuditListed, Space: s.id, Scope: sc.ID, ID: e.ID, Ref: e.Ref})
				told.Ref = e.apart
			}
			s.n.process.Audit(told)
		}
	}
}
