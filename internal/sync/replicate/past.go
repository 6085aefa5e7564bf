package replicate

import (
	"cmp"
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
)

// Old versions, their parts and their salvage leave memory for the archive, and so do spent thinnings (tombs.go). They are then in none
// of space.items, scope.entries and a document's lists, and are found with space.item, scope.entriesFrom and document.archived. An archived version:
//
//  1. is supported and is no head, so that heads are worked out in memory alone;
//  2. has all its ancestors archived too, or destroyed;
//  3. is not in doubt, and came before all that an unfinished erasure names.
//
// Whatever would break one of these recalls it first (recall.go).

// shelf is a stack of records in the archive, as far as it has not been recalled.
type shelf struct {
	archive.Shelf
	scope *scope
	// doc is nil for reports.
	doc *document
	// changes counts those to its summary, cuts the recalls, and unwritten the ones of those that the archive has yet to hear of.
	changes, cuts, unwritten int
	// read is set once one of its tombs has been.
	read bool
}

// slot returns where a shelf is kept.
func (sc *scope) slot(holds archive.Holds, d *document) **shelf {
	switch holds {
	case archive.Content:
		return &d.past
	case archive.Orders:
		return &d.tombs
	}
	return &sc.past.reports
}

func (sc *scope) addShelf(summary archive.Shelf, d *document) *shelf {
	sh := &shelf{Shelf: summary, scope: sc, doc: d, changes: 1}
	*sc.slot(sh.Holds, d) = sh
	put(&sc.s.n.archiver.shelves, sh.Number, sh)
	return sh
}

// retire gives up a shelf. What is still on it counts for nothing.
func (sh *shelf) retire() {
	delete(sh.scope.s.n.archiver.shelves, sh.Number)
	*sh.scope.slot(sh.Holds, sh.doc) = nil
}

// has reports whether a record is on the shelf. One that is being archived, or has been recalled, is not.
func (sh *shelf) has(r *archive.Record) bool {
	return sh != nil && r.Shelf == sh.Number && r.Place < sh.Items
}

// naming returns the records of a shelf, which may be nil, that may be of an ID or name it.
func (sh *shelf) naming(id [32]byte) (list []archive.Record) {
	if sh == nil {
		return nil
	}
	for _, r := range sh.scope.s.n.archiver.search(id) {
		if sh.has(&r) {
			list = append(list, r)
		}
	}
	return list
}

// scopePast is what a scope knows of its part of the archive.
type scopePast struct {
	archive.Scope
	signers []*signer
	// spans has the seqs that each block of the digest is among.
	spans map[uint64]span
	// left counts the archived entries that are still in the scope's list, and lastLeft is the highest seq among them.
	left     int
	lastLeft uint64
	// resumedAt is the last seq from before this process, and lastKey the last that its start gave to a key or a note.
	resumedAt, lastKey uint64
	reports            *shelf
	// entombed is set once any order has been archived.
	entombed bool
	// nextBare is where the search for missing blobs goes on.
	nextBare uint64
}

// span is the seqs from first to last. The zero value has none that is in use.
type span struct{ first, last uint64 }

var everySeq = span{0, math.MaxUint64}

func (a span) union(b span) span {
	if a.last == 0 || b.last == 0 {
		return cmp.Or(a, b)
	}
	return span{min(a.first, b.first), max(a.last, b.last)}
}

// item returns a held item's entry, or nil. It may read the archive.
func (s *space) item(id item.ID) *entry {
	if e := s.items[id]; e != nil || s.archived == 0 {
		return e
	}
	if e := s.n.archiver.loaded.get(id); e != nil && e.scope.s == s {
		return e
	}
	if found := s.n.archiver.find(id, func(sc *scope, r *archive.Record) bool { return sc.s == s && r.ID == id }); len(found) > 0 {
		return found[0]
	}
	return nil
}

// entryOf is item for one that is at hand. A new one's rank or parent spares it the archive.
func (s *space) entryOf(it *item.Item) *entry {
	if sc := s.byScope[it.Scope]; sc == nil || sc.past == nil || it.Rank > sc.past.LastRank || !mayBeArchived(it.Kind) {
		return s.items[it.ID]
	}
	if d := s.documents[it.Resource]; it.Kind.OfDocument() && (d == nil || d.past == nil || it.Kind == item.Version && slices.ContainsFunc(it.Parents, d.hasNoArchivedChild)) {
		return s.items[it.ID]
	}
	return s.item(it.ID)
}

func mayBeArchived(kind item.Kind) bool { return !kind.OfKeys() && kind != item.Vouch }

// hasNoArchivedChild reports whether that is known of a version.
func (d *document) hasNoArchivedChild(id item.ID) bool {
	return d.scope.s.items[id] != nil || slices.ContainsFunc(d.past.Frontier, func(tip archive.Tip) bool { return tip.ID == id })
}

// search returns the records that may be of an ID or name it, in order.
func (a *archiver) search(id [32]byte) []archive.Record {
	list, known := a.found[id]
	if known {
		return list
	}
	postings, err := a.file.Find(id)
	a.check(err)
	for _, at := range postings {
		records, err := a.file.Records(at.Scope, []uint64{at.Seq})
		a.check(err)
		list = append(list, records...)
	}
	slices.SortFunc(list, recordsBySeq)
	if len(a.found) >= maxRemembered {
		clear(a.found)
	}
	put(&a.found, id, list)
	return list
}

func recordsBySeq(a, b archive.Record) int { return cmp.Compare(a.Seq, b.Seq) }

// find returns the archived items that may have an ID, or a blob with it, in the scopes that pass a test.
func (a *archiver) find(id [32]byte, test func(*scope, *archive.Record) bool) (list []*entry) {
	found := a.search(id)
	for i := range found {
		if sh := a.shelves[found[i].Shelf]; sh != nil && test(sh.scope, &found[i]) {
			list = append(list, sh.scope.load(found[i:i+1], nil)...)
		}
	}
	return list
}

// load returns the entries of some records. It leaves out those that are being archived or have been recalled.
func (sc *scope) load(records []archive.Record, err error) []*entry {
	a := &sc.s.n.archiver
	a.check(err)
	list := make([]*entry, 0, len(records))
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

func (sh *shelf) entryFrom(r *archive.Record) *entry {
	past := sh.scope.past
	e := &entry{id: r.ID, ref: r.Ref, apart: r.Apart, seq: r.Seq, rank: r.Rank, scope: sh.scope, signer: past.signers[r.Signer],
		rawSize: r.RawSize, size: r.Size, kind: r.Kind, copies: copies(r.State & stateCopies), archived: true,
		early: r.State&stateEarly != 0 && r.Seq > past.resumedAt, shared: r.State&stateShared != 0}
	if r.Kind.OfDocument() {
		e.doc = sh.doc
	}
	if r.Kind == item.Version {
		e.depth, e.supported, e.builtOn, e.merged = r.Depth, true, true, r.State&stateMerged != 0
	}
	e.direct = r.State&stateDirect != 0
	if r.Bare {
		e.holding = bare
	} else if r.Apart != 0 {
		e.holding = borrowed
	}
	return e
}

// amendment returns what can change about an archived item.
func (e *entry) amendment() archive.Record {
	r := archive.Record{Seq: e.seq, Ref: e.ref, Apart: e.apart, Bare: e.bare(), State: uint8(e.copies)}
	if e.direct {
		r.State |= stateDirect
	}
	if e.early {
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

// changed follows a change to what amendment returns, or to damaged. An archived entry stays in memory until its record agrees.
func (e *entry) changed() {
	if e.archived {
		e.scope.s.n.archiver.amend(e)
	}
}

// entriesFrom returns a page of the scope's items from a seq on, in order, and the seq to go on from, which is zero
// after the last. Of archived items it has only those within a span.
func (sc *scope) entriesFrom(from uint64, within span) (list []*entry, next uint64) {
	at, _ := slices.BinarySearchFunc(sc.entries, from, func(e *entry, seq uint64) int { return cmp.Compare(e.seq, seq) })
	list = sc.entries[at:]
	if len(list) > scanPage {
		list, next = list[:scanPage], list[scanPage].seq
	}
	past := sc.past
	if past == nil {
		return list, next
	}
	var old []*entry
	first, last := max(from, within.first, past.FirstSeq), min(within.last, past.LastSeq)
	if next != 0 {
		last = min(last, next-1)
	}
	if first <= last {
		if last-first >= archivePage {
			last, next = first+archivePage-1, first+archivePage
			end, _ := slices.BinarySearchFunc(list, &entry{seq: next}, bySeq)
			list = list[:end]
		}
		old = sc.load(sc.s.n.archiver.file.Range(past.Number, first, int(last-first+1)))
	}
	list = append(slices.DeleteFunc(slices.Clone(list), isArchived), old...)
	slices.SortFunc(list, bySeq)
	return list, next
}

func isArchived(e *entry) bool { return e.archived }

// archived returns the document's items that are, in order.
func (d *document) archived() []*entry {
	if d.past == nil {
		return nil
	}
	a := &d.scope.s.n.archiver
	lines, err := a.file.History(d.past.Number, d.past.Depth, math.MaxInt)
	a.check(err)
	return d.scope.load(a.file.Records(d.past.Scope, archive.Seqs(lines)))
}

// archivedVersions counts those.
func (d *document) archivedVersions() int {
	if d.past == nil {
		return 0
	}
	return d.past.Versions
}

// tidy takes archived entries out of the scope's list.
func (sc *scope) tidy() {
	if sc.past != nil && sc.past.left > 0 {
		sc.entries, sc.past.left, sc.past.lastLeft = withoutArchived(sc.entries, sc.past.lastLeft), 0, 0
	}
}

// withoutArchived takes the archived entries out of a list, in which none is after a seq. It looks no further than that.
func withoutArchived(list []*entry, last uint64) []*entry {
	end := len(list) - len(from(list, last+1))
	start := end
	for _, e := range slices.Backward(list[:end]) {
		if !e.archived {
			start--
			list[start] = e
		}
	}
	if clear(list[:start]); len(list)-start <= 4*start {
		return append([]*entry(nil), list[start:]...)
	}
	return list[start:]
}

// count adds the shelf's items to the totals, or with a sign of -1 takes them off.
func (sh *shelf) count(sign int, absent int64) {
	s := sh.scope.s
	held := int64(sign) * (sh.Bytes - absent)
	s.bytes, s.n.bytes = s.bytes+held, s.n.bytes+held
	s.archived, s.n.stats.Items = s.archived+sign*sh.Items, s.n.stats.Items+sign*sh.Items
	kind := item.Erasure
	switch sh.Holds {
	case archive.Content:
		sh.doc.blobs.size += int64(sign) * sh.BlobBytes
		s.blobs.countAbsent(sh.doc, int64(sign)*absent)
	case archive.Reports:
		kind = item.Erased
	}
	for number, size := range sh.Shares {
		a := allowance{sh.scope.past.signers[number].device, kind}
		put(&s.overhead, a, s.overhead[a]+sign*int(size))
	}
}

// archivedBlobs returns the size of the archived items' blobs that are here, and of those that are not.
func (d *document) archivedBlobs() (here, absent int64) {
	if d.past == nil {
		return 0, 0
	}
	absent = d.blobs.absent
	for _, e := range d.itemsWithBlobs((*entry).bare) {
		absent -= e.blobSize()
	}
	return d.past.BlobBytes - absent, absent
}

// bareArchived returns some archived items whose blobs should be here, and reports whether there are any, found or not.
func (sc *scope) bareArchived() (list []*entry, some bool) {
	var docs []*document
	items := 0
	for _, d := range sc.documents {
		if !d.lacksBlobs() {
			continue
		} else if _, absent := d.archivedBlobs(); absent > 0 {
			docs, items = append(docs, d), items+d.past.Items
		}
	}
	if items <= archivePage {
		for _, d := range docs {
			list = append(list, d.archived()...)
		}
	}
	for read := 0; items > archivePage && read < 2*backlogPage; read += archivePage {
		var page []*entry
		page, sc.past.nextBare = sc.entriesFrom(sc.past.nextBare, everySeq)
		if list = append(list, page...); sc.past.nextBare == 0 {
			break
		}
	}
	return slices.DeleteFunc(list, func(e *entry) bool { return !e.archived || !e.bare() || !e.doc.lacksBlobs() }), items > 0
}

// forgetPast gives up the archived items of a scope that is being erased, and returns those that are in use.
func (sc *scope) forgetPast() (inUse []*entry) {
	if sc.past == nil {
		return nil
	}
	a := &sc.s.n.archiver
	sc.tidy()
	forget := func(sh *shelf, absent int64) {
		if sh != nil {
			sh.count(-1, absent)
			sh.retire()
		}
	}
	for _, d := range sc.documents {
		_, absent := d.archivedBlobs()
		forget(d.past, absent)
		forget(d.tombs, 0)
	}
	forget(sc.past.reports, 0)
	a.tombs = nil
	a.loaded.removeIf(func(e *entry) bool {
		if e.scope == sc {
			if e.erased = true; a.kept[e] { // Its record may not know all its entries in the store.
				inUse = append(inUse, e)
			}
			delete(a.kept, e)
		}
		return e.scope == sc
	})
	a.lose(sc)
	return inUse
}

// attach gives the scope its part of the archive.
func (sc *scope) attach(summary archive.Scope) {
	a := &sc.s.n.archiver
	sc.past = &scopePast{Scope: summary, spans: map[uint64]span{}, resumedAt: summary.LastSeq}
	put(&a.scopes, summary.Number, sc)
	sc.main.digest.SetPager(&digest.Pager{Cache: &a.blocks, Read: func(block uint64) []digest.Member {
		members, err := a.file.Members(summary.Number, block)
		a.check(err)
		return members
	}})
}

// number returns a signer's position in the archive.
func (p *scopePast) number(sg *signer) uint32 {
	if int(sg.number) >= len(p.signers) || p.signers[sg.number] != sg {
		sg.number, p.signers = uint32(len(p.signers)), append(p.signers, sg)
		p.Signers = append(p.Signers, sg.appendKey(nil))
	}
	return sg.number
}

// storedPast is what the archive has of one scope, at the start.
type storedPast struct {
	archive.Scope
	blocks  []archive.Block
	shelves []archive.Shelf
	// frontier keeps in memory what the versions in the store are about to name.
	frontier []*entry
}

// restore comes before any of the space's items is read from the store.
func (p *storedPast) restore(s *space) {
	sc, a := s.scope(p.ID), &s.n.archiver
	sc.attach(p.Scope)
	sc.seq = max(sc.seq, p.LastSeq)
	for i, key := range p.Signers {
		r := flat.NewReader(key)
		sg := sc.signerLike(signer{device: r.Key(), grants: flat.Keys[authority.RecordID](&r), remarks: len(r.Rest()) > 0})
		sg.number, sc.past.signers = uint32(i), append(sc.past.signers, sg)
	}
	for _, b := range p.blocks {
		sc.main.digest.Restore(b.Block)
		sc.past.spans[b.Number] = span{b.FirstSeq, b.LastSeq}
	}
	var seqs []uint64
	for _, summary := range p.shelves {
		for _, tip := range summary.Frontier {
			seqs = append(seqs, tip.Seq)
		}
		var d *document
		if summary.Holds != archive.Reports {
			d = sc.document(summary.Resource)
			d.blobs.lastBorrowed = max(d.blobs.lastBorrowed, summary.LastApart)
		}
		sc.addShelf(summary, d).count(1, summary.AbsentBytes)
		sc.past.entombed = sc.past.entombed || summary.Holds == archive.Orders
	}
	slices.Sort(seqs)
	for page := range slices.Chunk(seqs, archivePage) {
		p.frontier = append(p.frontier, sc.load(a.file.Records(p.Number, page))...)
	}
	p.shelves = nil
	for next := p.FirstSeq; s.n.cfg.Audit != nil && next != 0; {
		var page []*entry
		page, next = sc.entriesFrom(next, everySeq)
		for _, e := range page {
			told := e.audited()
			if e.apart != 0 { // As the store would tell it.
				s.n.audit(Audit{Kind: AuditListed, Space: s.id, Scope: sc.id, ID: e.id, Ref: e.ref})
				told.Ref = e.apart
			}
			s.n.audit(told)
		}
	}
}
