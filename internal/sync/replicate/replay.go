package replicate

import (
	"bytes"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/election"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
	"harborline/internal/sync/votes"
)

// storedRecords is what the store says about a space's records.
type storedRecords struct {
	refs, held []store.Ref
	pending    map[store.Ref]metaTag
	confirmed  map[authority.RecordID]bool
	doubted    []authority.RecordID
	arrivals   storedArrivals
	// copies has, for each further copy of a record, its first entry. unreadable are the entries of the records that have no intact one.
	copies     map[store.Ref]store.Ref
	unreadable []store.Ref
	// deferred applies the marks that may be about items which an erasure further on in the store will place.
	deferred []func()
}

// oncePlaced applies a mark now, or in its turn after all the items have been read.
func (found *storedRecords) oncePlaced(s *space, apply func()) {
	if len(s.stranded)+len(found.deferred) == 0 {
		apply()
	} else {
		found.deferred = append(found.deferred, apply)
	}
}

// replay rebuilds the node from its store. It checks no signature again.
func (n *Node) replay() error {
	found := map[*space]*storedRecords{}
	incarnation := n.cfg.Store.Incarnation()
	n.opening = true
	defer func() { n.opening = false }()
	skip, pasts, err := n.archiver.open()
	if err != nil {
		return err
	}
	moved, err := n.Budget.findStripped(skip)
	if err != nil {
		return err
	}
	var previous store.Ref
	err = n.cfg.Store.ReplayBut(skip, func(ref store.Ref, b []byte) error {
		if skip == nil && n.archiver.file != nil {
			n.archiver.file.NoteAbsent(previous+1, ref-1)
		}
		previous = ref
		for ; len(moved) > 0 && moved[0].place < ref; moved = moved[1:] {
			n.space(moved[0].item.Space).loader.restore(moved[0].stored)
		}
		n.disk.marks.note(&n.disk, b, ref)
		r := flat.NewReader(b)
		tag := metaTag(r.Uint8())
		switch tag { // These are of no space.
		case tagOwnMilestone, tagTheirMilestone:
			return nil
		case tagRetiring:
			return nil
		}
		s := n.space(r.Key())
		if found[s] == nil {
			found[s] = &storedRecords{}
			for _, past := range pasts[s.id] {
				past.restore(s)
			}
		}
		switch records := found[s]; tag {
		case tagPendingRecord, tagTrustedRecord:
			put(&records.pending, ref, tag)
			fallthrough
		case tagRecord:
			records.refs = append(records.refs, ref)
			records.arrivals.readRecord(&s.arrivals, ref)
		case tagConfirmed:
			for _, id := range flat.Keys[authority.RecordID](&r) {
				put(&records.confirmed, id, true)
			}
		case tagDoubted:
			records.doubted = append(records.doubted, flat.Keys[authority.RecordID](&r)...)
		case tagRecordCopy:
			put(&records.copies, ref, store.Ref(r.Uint64()))
		case tagAlleged:
			s.expiries.alleged = authority.EndDate(r.Uint64())
		case tagHeldRecord:
			records.held = append(records.held, ref)
		case tagDismissed:
			s.review.declined = append(s.review.declined, flat.Keys[authority.RecordID](&r)...)
		case tagVote:
			s.voting.book.Add(votes.Read(&r), true)
		case tagLate:
			s.late.restore(r.Key(), recordStatus(r.Uint8()))
		case tagArrival:
			records.arrivals.came = r.Uint8()
		case tagCutCame:
			s.arrivals.restoreCut(&r)
		case tagKeptDate:
			s.arrivals.restoreDate(&r, ref)
		case tagRunKey:
			s.evidence.runKeys.restore(&r, ref)
		case tagDatedReceipt:
			s.evidence.restore(&r, ref)
		case tagNewcomers, tagOverride, tagSpacer:
			r.Rest()
		case tagUnshared:
			s.standing.unshared = r.Bool()
		case tagKeptLease:
			s.fresh.Found(readKeptLease(&r))
		case tagElection:
			s.elections.stored = election.ReadPledge(&r)
		case tagSignedUnproven:
			s.elections.unproven = flat.Keys[authority.RosterID](&r)
		case tagPutOff:
			if err := s.putOff.restore(&r); err != nil {
				return err
			}
		case tagReleased:
			if s.fresh.EndRelease(); r.Bool() {
				s.fresh.Release(n.now)
			}
		case tagLeased:
			records.arrivals.readLeased(&s.arrivals, ref)
		case tagItem, tagBareItem:
			st := readStored(&r, s.id, ref)
			if records.arrivals.readItem(&s.arrivals, &r, &st); r.Done() {
				if tag == tagBareItem {
					st.holding = bare
				}
				st, intact, err := n.withBody(st)
				if err != nil {
					return err
				} else if intact {
					s.loader.restore(st)
				}
			}
		case tagEnacted, tagLinking:
			s.restoreStage(tag, ref, r.Key(), r.Key())
		case tagMoment:
			s.noteMoment(&r, ref)
		case tagHeldBy:
			s.noteDate(ref, int64(r.Uint64()))
		case tagShown:
			s.previews.noteShown(r.Key(), r.Key(), r.Key(), ref)
		case tagStrippedItem:
			r.Rest()
		case tagBlobs:
			id := item.ID(r.Key())
			records.oncePlaced(s, func() { s.blobs.restore(id, ref) })
		case tagPledged:
			id := item.ResourceID(r.Key())
			records.oncePlaced(s, func() { s.blobs.restorePledge(id, ref) })
		case tagPinned:
			id := item.ResourceID(r.Key())
			put(&s.blobs.pinned, id, r.Bool())
		case tagJoin:
			s.routes.seeds = flat.Keys[identity.DeviceID](&r)
		case tagViewKept:
			s.recounts.kept.note(r.Key(), r.Rest(), ref)
		case tagViewEnded:
			delete(s.recounts.kept.byScope, r.Key())
		case tagUnchecked:
			s.unchecked.restore(&r)
		case tagWitness:
			s.witnessed, s.pending.knewHosts = bytes.Equal(r.Rest(), incarnation[:]), true
		case tagSaved, tagReplicated, tagAllReplicatedBut:
			list := flat.Keys[item.ID](&r)
			records.oncePlaced(s, func() { s.outbox.restoreState(tag, ref, list) })
		case tagVanished:
			s.damage.vanished = r.Bool()
		case tagEmptied:
			s.routes.emptied = append(s.routes.emptied, r.Key())
		}
		if !r.Done() {
			return fmt.Errorf("entry %d, of type %d, is not one that this version wrote: upgrade harborline", ref, tag)
		}
		n.archiver.keepUp()
		return n.archiver.err
	})
	if err != nil {
		return err
	}
	for _, s := range n.order {
		for _, sc := range s.scopes {
			sc.sortBySeq()
		}
		for _, apply := range found[s].deferred {
			apply()
		}
		s.damage.resume(s)
		if err := s.loader.restoreRecords(found[s]); err != nil {
			return err
		}
	}
	// What a killed process left in the page cache is not durable yet.
	n.disk.last = n.cfg.Store.Last()
	n.Commit()
	return nil
}

// loader rebuilds one space from what is in the store.
type loader struct {
	space *space
	// ungrounded are the signers of stored items whose grants the disk has lost. They count once those are back.
	ungrounded []*signer
	// records says where the space's records are stored.
	records []*recordEntry
	// lost is set while the space waits for some.
	lost *lostRecords
}

// lacksRecordsOf reports whether the graph lacks a signer's grants, or its device.
func (ld *loader) lacksRecordsOf(sg *signer) bool {
	s := ld.space
	return s.graph.Membership(sg.device) == authority.Stranger || len(s.absent(slices.Clone(sg.grants))) > 0
}

// afterRecords follows new records.
func (ld *loader) afterRecords() {
	before := len(ld.ungrounded)
	if ld.ungrounded = slices.DeleteFunc(ld.ungrounded, func(sg *signer) bool { return !ld.lacksRecordsOf(sg) }); len(ld.ungrounded) < before {
		ld.space.reviveSigners()
	}
}

// restore indexes an item found on disk. If corruption took one that it needs,
// it is left out until that one is back.
func (ld *loader) restore(first stored) {
	s := ld.space
	for todo := []stored{first}; len(todo) > 0; {
		st := todo[0]
		todo = todo[1:]
		if e := s.entryOf(st.item); e != nil && e.ref == st.ref {
			s.n.archiver.check(archive.ErrDamaged) // It should have been passed over.
			continue
		} else if e != nil { // The later copy repaired the earlier.
			s.n.disk.discard(min(e.ref, st.ref))
			if st.ref > e.ref {
				e.ref = st.ref
				e.hold(st.holding, 0)
				e.swap(st)
				s.n.audit(e.audited())
			}
			continue
		}
		if missing, _ := s.lacking(st.item); len(missing) > 0 {
			put(&s.stranded, missing[0], append(s.stranded[missing[0]], st))
			continue
		}
		e := s.insert(st)
		s.n.audit(e.audited())
		todo = append(todo, s.stranded[e.id]...)
		delete(s.stranded, e.id)
	}
}

// unstrand drops the unindexed copy of an item that has been fetched again.
// Being out of the digest, all of them are, in order.
func (ld *loader) unstrand(it *item.Item) {
	s := ld.space
	for lacked, list := range s.stranded {
		if i := slices.IndexFunc(list, func(st stored) bool { return st.item.ID == it.ID }); i >= 0 {
			s.n.disk.discard(list[i].ref)
			if s.stranded[lacked] = slices.Delete(list, i, i+1); len(list) == 1 {
				delete(s.stranded, lacked)
			}
		}
	}
}

// restoreRecords reads the space's records, and finishes its start unless some are lost.
func (ld *loader) restoreRecords(found *storedRecords) error {
	s := ld.space
	list, all, err := ld.readRecords(found)
	if err != nil {
		return err
	} else if !all {
		ld.doubtRecords()
	}
	for _, e := range ld.records {
		_ = ld.topUp(e) // If there is no room, the next start does it.
	}
	if s.witnessed || !ld.awaitsRecords(found, list) {
		ld.restoreGraph(found, list)
	}
	return nil
}

// doubtRecords follows the loss of one. It may have been a cut, so this copy vouches for nothing until it has caught up.
func (ld *loader) doubtRecords() {
	s := ld.space
	s.n.cfg.Log.Warn("stored authority records are damaged and will be fetched again")
	s.witnessed = false
	s.n.disk.storeMark(witnessMark(s.id, [16]byte{}))
}

// restoreGraph adds the stored records and those that have been fetched again, in any order that their pasts allow.
func (ld *loader) restoreGraph(found *storedRecords, list []*authority.Record) {
	s := ld.space
	refOf := make(map[*authority.Record]store.Ref, len(ld.records))
	for _, e := range ld.records {
		refOf[e.record] = e.first
	}
	added, err := s.extend(inCausalOrder(list), nil, func(r *authority.Record) tracking {
		switch _, tagged := slices.BinarySearch(found.refs, refOf[r]); {
		case found.confirmed[r.ID()], tagged && found.pending[refOf[r]] == 0:
			return trackNever
		case tagged, r.IsCut() && r.Signer() == s.n.self:
			return trackAlways
		}
		return trackHostChanges // The entry that said whether it was pending is lost.
	})
	for _, r := range added {
		if p := s.pending.find(r.ID()); p != nil && found.pending[refOf[r]] == tagTrustedRecord {
			p.trusted = !slices.Contains(found.doubted, p.id)
		}
		if refOf[r] == 0 {
			refOf[r] = s.storeRecord(r)
		}
	}
	if err != nil {
		ld.doubtRecords()
	} else if len(found.unreadable) > 0 {
		s.n.disk.remove(removal{refs: found.unreadable})
	}
	for _, r := range added {
		s.arrivals.noteRecord(r, refOf[r], found.arrivals.leasedAt[refOf[r]], found.pending[refOf[r]] == tagTrustedRecord)
		s.n.audit(Audit{Kind: AuditRecord, Space: s.id, Record: r, Void: s.graph.IsVoid(r.ID()), Ref: refOf[r]})
	}
	if s.graph != nil {
		ld.resume()
		s.late.resume()
	}
	s.review.restore(found.held)
	s.previews.resume()
}

// resume works out what follows from the graph and the items that were on disk.
func (ld *loader) resume() {
	s := ld.space
	s.reportRecords(nil)
	s.routes.lingerUntil = s.n.now.Add(lingerAfterRemoval)
	stranded := map[authority.ScopeID]bool{}
	for _, list := range s.stranded {
		stranded[list[0].item.Scope] = true
	}
	for _, sc := range s.scopes {
		sc.held = len(sc.entries) > 0 || sc.past != nil || stranded[sc.id] // So that a hand-over that was cut short starts again.
		sc.retireSigners(s.recounts.suspects())
		for _, sg := range sc.signers {
			if !sg.live && ld.lacksRecordsOf(sg) {
				ld.ungrounded = append(ld.ungrounded, sg)
			}
		}
		sc.recount()
		for again := false; sc.recallUnsupported(sc.documents, again); again = true {
			sc.recount()
		}
		sc.main.digest.Sum() // The first one hashes the whole set, which is best done before others wait for the lock.
		for _, e := range sc.entries {
			if e.own() {
				s.outbox.applyMarks(e)
				s.outbox.track(e)
			}
		}
	}
	s.outbox.marks.excepted = nil
	s.reassess(fromDisk)
	s.resumeVouching()
	s.blobs.want()
	s.resumeErasures()
}

// retryWaiting tries again the items that lack another, which may now be known to be erased.
func (ld *loader) retryWaiting() {
	s := ld.space
	for _, pi := range s.parked.list {
		s.parked.arrived(pi.missing[0])
	}
	var waiting []stored
	for _, list := range s.stranded {
		waiting = append(waiting, list...)
	}
	s.stranded = nil
	slices.SortFunc(waiting, byRef)
	for _, st := range waiting {
		ld.restore(st)
	}
	if len(waiting) > 0 && s.graph != nil {
		for _, sc := range s.scopes {
			sc.recountAndTell(nil)
		}
	}
}
