package replicate

import (
	"bytes"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/election"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/store"
	"harborline/internal/sync/votes"
)

// storedRecords is what the store says about a space's records.
type storedRecords struct {
	refs, held []store.Ref
	pending    map[store.Ref]layout.Tag
	confirmed  map[authority.RecordID]bool
	doubted    []authority.RecordID
	arrivals   history.StoredArrivals
	// copies has, for each further copy of a record, its first entry. unreadable are the entries of the records that have no intact one.
	copies     map[store.Ref]store.Ref
	unreadable []store.Ref
	// deferred applies the marks that may be about items which an erasure further on in the store will place.
	deferred []func()
}

// oncePlaced applies a mark now, or in its turn after all the items have been read.
func (found *storedRecords) oncePlaced(s *space, apply func()) {
	if len(s.Stranded)+len(found.deferred) == 0 {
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
	skip, pasts, err := n.openArchive()
	if err != nil {
		return err
	}
	moved, err := n.Budget.findStripped(skip)
	if err != nil {
		return err
	}
	var previous store.Ref
	err = n.cfg.Store.ReplayBut(skip, func(ref store.Ref, b []byte) error {
		if skip == nil && n.cfg.Archive != nil {
			n.cfg.Archive.NoteAbsent(previous+1, ref-1)
		}
		previous = ref
		for ; len(moved) > 0 && moved[0].place < ref; moved = moved[1:] {
			n.space(moved[0].Item.Space).loader.restore(moved[0].Stored)
		}
		n.disk.noteMark(b, ref)
		r := flat.NewReader(b)
		tag := layout.Tag(r.Uint8())
		switch tag { // These are of no space.
		case layout.TagOwnMilestone, layout.TagTheirMilestone:
			return nil
		case layout.TagRetiring:
			return nil
		case layout.TagNotice:
			n.history.RestoreNotice(&r, ref)
			return nil
		}
		s := n.space(r.Key())
		if found[s] == nil {
			found[s] = &storedRecords{}
			for _, past := range pasts[s.id] {
				past.Restore(&s.Space)
			}
		}
		switch records := found[s]; tag {
		case layout.TagPendingRecord, layout.TagTrustedRecord:
			collect.Put(&records.pending, ref, tag)
			fallthrough
		case layout.TagRecord:
			records.refs = append(records.refs, ref)
			records.arrivals.ReadRecord(&s.Arrivals, ref)
		case layout.TagConfirmed:
			for _, id := range flat.Keys[authority.RecordID](&r) {
				collect.Put(&records.confirmed, id, true)
			}
		case layout.TagDoubted:
			records.doubted = append(records.doubted, flat.Keys[authority.RecordID](&r)...)
		case layout.TagRecordCopy:
			collect.Put(&records.copies, ref, store.Ref(r.Uint64()))
		case layout.TagAlleged:
			s.expiries.dates.Restore(authority.EndDate(r.Uint64()))
		case layout.TagHeldRecord:
			records.held = append(records.held, ref)
		case layout.TagDismissed:
			s.review.declined = append(s.review.declined, flat.Keys[authority.RecordID](&r)...)
		case layout.TagVote:
			s.voting.book.Add(votes.Read(&r), true)
		case layout.TagLate:
			s.late.restore(r.Key(), recordStatus(r.Uint8()))
		case layout.TagArrival:
			records.arrivals.Came = r.Uint8()
		case layout.TagRevocationCame:
			s.Arrivals.RestoreRevocation(&r)
		case layout.TagKeptDate:
			s.Arrivals.RestoreDate(&r, ref)
		case layout.TagRemade:
			n.Writes.settling.remade.restore(s.id, &r)
		case layout.TagRunKey:
			s.runKeys.restore(&r, ref)
		case layout.TagDatedReceipt:
			s.Evidence.Restore(&r, ref)
		case layout.TagNewcomers, layout.TagOverride, layout.TagSpacer:
			r.Rest()
		case layout.TagUnshared:
			s.standing.unshared = r.Bool()
		case layout.TagKeptLease:
			s.fresh.Found(readKeptLease(&r))
		case layout.TagElection:
			s.elections.stored = election.ReadPledge(&r)
		case layout.TagSignedUnproven:
			s.elections.unproven = flat.Keys[authority.RosterID](&r)
		case layout.TagPutOff:
			if err := s.putOff.restore(&r); err != nil {
				return err
			}
		case layout.TagRaise:
			if err := s.outdated.restore(&r); err != nil {
				return err
			}
		case layout.TagReleased:
			if s.fresh.EndRelease(); r.Bool() {
				s.fresh.Release(n.now)
			}
		case layout.TagLeased:
			records.arrivals.ReadLeased(&s.Arrivals, ref)
		case layout.TagItem, layout.TagBareItem:
			st := layout.ReadStored(&r, s.id, ref)
			if records.arrivals.ReadItem(&s.Arrivals, &r, &st); r.Done() {
				if tag == layout.TagBareItem {
					st.Holding = layout.Bare
				}
				st, intact, err := n.history.WithBody(st)
				if err != nil {
					return err
				} else if intact {
					s.loader.restore(st)
				}
			}
		case layout.TagEnacted, layout.TagLinking:
			s.RestoreStage(tag, ref, r.Key(), r.Key())
		case layout.TagMoment:
			s.NoteMoment(&r, ref)
		case layout.TagHeldBy:
			s.noteDate(ref, int64(r.Uint64()))
		case layout.TagShown:
			s.previews.noteShown(r.Key(), r.Key(), r.Key(), ref)
		case layout.TagStrippedItem:
			r.Rest()
		case layout.TagBlobs:
			id := item.ID(r.Key())
			records.oncePlaced(s, func() { s.Blobs.Restore(id, ref) })
		case layout.TagPledged:
			id := item.ResourceID(r.Key())
			records.oncePlaced(s, func() { s.Blobs.RestorePledge(id, ref) })
		case layout.TagPinned:
			id := item.ResourceID(r.Key())
			collect.Put(&s.Blobs.Pinned, id, r.Bool())
		case layout.TagJoin:
			s.routes.seeds = flat.Keys[identity.DeviceID](&r)
		case layout.TagViewKept:
			s.Recounts.Kept.Note(r.Key(), r.Rest(), ref)
		case layout.TagViewEnded:
			delete(s.Recounts.Kept.ByScope, r.Key())
		case layout.TagUnchecked:
			s.unchecked.restore(&r)
		case layout.TagWitness:
			s.witnessed, s.pending.knewHosts = bytes.Equal(r.Rest(), incarnation[:]), true
		case layout.TagSaved, layout.TagReplicated, layout.TagAllReplicatedBut:
			list := flat.Keys[item.ID](&r)
			records.oncePlaced(s, func() { s.outbox.restoreState(tag, ref, list) })
		case layout.TagVanished:
			s.damage.vanished = r.Bool()
		case layout.TagEmptied:
			s.routes.emptied = append(s.routes.emptied, r.Key())
		}
		if !r.Done() {
			return fmt.Errorf("entry %d, of type %d, is not one that this version wrote: upgrade harborline", ref, tag)
		}
		n.history.Archiver.KeepUp()
		return n.history.Archiver.Err
	})
	if err != nil {
		return err
	}
	for _, s := range n.order {
		for _, sc := range s.Scopes {
			sc.SortBySeq()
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
	ungrounded []*history.Signer
	// records says where the space's records are stored.
	records []*recordEntry
	// lost is set while the space waits for some.
	lost *lostRecords
}

// lacksRecordsOf reports whether the graph lacks a signer's grants, or its device.
func (ld *loader) lacksRecordsOf(sg *history.Signer) bool {
	s := ld.space
	return s.graph.Membership(sg.Device) == authority.Stranger || len(s.absent(slices.Clone(sg.Grants))) > 0
}

// afterRecords follows new records.
func (ld *loader) afterRecords() {
	before := len(ld.ungrounded)
	if ld.ungrounded = slices.DeleteFunc(ld.ungrounded, func(sg *history.Signer) bool { return !ld.lacksRecordsOf(sg) }); len(ld.ungrounded) < before {
		ld.space.ReviveSigners()
	}
}

// restore indexes an item found on disk. If corruption took one that it needs,
// it is left out until that one is back.
func (ld *loader) restore(first layout.Stored) {
	s := ld.space
	for todo := []layout.Stored{first}; len(todo) > 0; {
		st := todo[0]
		todo = todo[1:]
		if e := s.EntryOf(st.Item); e != nil && e.Ref == st.Ref {
			s.n.history.Archiver.Check(archive.ErrDamaged) // It should have been passed over.
			continue
		} else if e != nil { // The later copy repaired the earlier.
			s.n.disk.discard(min(e.Ref, st.Ref))
			if st.Ref > e.Ref {
				e.Ref = st.Ref
				e.Hold(st.Holding, 0)
				e.Swap(st)
				s.n.audit(e.Audited())
			}
			continue
		}
		if missing, _ := s.Lacking(st.Item); len(missing) > 0 {
			collect.Put(&s.Stranded, missing[0], append(s.Stranded[missing[0]], st))
			continue
		}
		e := s.Insert(st)
		s.n.audit(e.Audited())
		todo = append(todo, s.Stranded[e.ID]...)
		delete(s.Stranded, e.ID)
	}
}

// unstrand drops the unindexed copy of an item that has been fetched again.
// Being out of the digest, all of them are, in order.
func (ld *loader) unstrand(it *item.Item) {
	s := ld.space
	for lacked, list := range s.Stranded {
		if i := slices.IndexFunc(list, func(st layout.Stored) bool { return st.Item.ID == it.ID }); i >= 0 {
			s.n.disk.discard(list[i].Ref)
			if s.Stranded[lacked] = slices.Delete(list, i, i+1); len(list) == 1 {
				delete(s.Stranded, lacked)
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
	s.n.disk.storeMark(layout.WitnessMark(s.id, [16]byte{}))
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
		if p := s.pending.find(r.ID()); p != nil && found.pending[refOf[r]] == layout.TagTrustedRecord {
			p.trusted = !slices.Contains(found.doubted, p.id)
		}
		if refOf[r] == 0 {
			refOf[r] = s.storeRecord(r)
		}
	}
	if err != nil {
		ld.doubtRecords()
	} else if len(found.unreadable) > 0 {
		s.n.disk.remove(history.Removal{Refs: found.unreadable})
	}
	for _, r := range added {
		s.Arrivals.NoteRecord(r, refOf[r], found.arrivals.LeasedAt[refOf[r]], found.pending[refOf[r]] == layout.TagTrustedRecord)
		s.n.audit(observe.Audit{Kind: observe.AuditRecord, Space: s.id, Record: r, Void: s.graph.IsVoid(r.ID()), Ref: refOf[r]})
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
	for _, list := range s.Stranded {
		stranded[list[0].Item.Scope] = true
	}
	for _, sc := range s.Scopes {
		sc.Held = len(sc.Entries) > 0 || sc.Past != nil || stranded[sc.ID] // So that a hand-over that was cut short starts again.
		sc.RetireSigners(s.Recounts.Suspects())
		for _, sg := range sc.Signers {
			if !sg.Live && ld.lacksRecordsOf(sg) {
				ld.ungrounded = append(ld.ungrounded, sg)
			}
		}
		sc.Recount()
		for again := false; sc.RecallUnsupported(sc.Documents, again); again = true {
			sc.Recount()
		}
		sc.Main.Digest.Sum() // The first one hashes the whole set, which is best done before others wait for the lock.
		for _, e := range sc.Entries {
			if e.Own() {
				s.outbox.applyMarks(e)
				s.outbox.track(e)
			}
		}
	}
	s.outbox.marks.excepted = nil
	s.reassess(fromDisk)
	s.ResumeVouching()
	s.backfill.want()
	s.ResumeErasures()
}

// retryWaiting tries again the items that lack another, which may now be known to be erased.
func (ld *loader) retryWaiting() {
	s := ld.space
	for _, pi := range s.parked.lot.All() {
		s.parked.arrived(pi.Missing[0])
	}
	var waiting []layout.Stored
	for _, list := range s.Stranded {
		waiting = append(waiting, list...)
	}
	s.Stranded = nil
	slices.SortFunc(waiting, history.ByRef)
	for _, st := range waiting {
		ld.restore(st)
	}
	if len(waiting) > 0 && s.graph != nil {
		for _, sc := range s.Scopes {
			sc.RecountAndTell(nil)
		}
	}
}

// openArchive reads what the archive has for a start, by space.
func (n *Node) openArchive() (store.Skip, map[authority.SpaceID][]*history.StoredPast, error) {
	if n.cfg.Archive == nil {
		return nil, nil, nil
	}
	found, err := n.cfg.Archive.Load(n.cfg.Store)
	if found.Discarded != nil {
		n.cfg.Log.Warn("the index of old versions is being made again", "reason", found.Discarded)
	}
	return found.Skip, n.history.Archiver.Resume(n.cfg.Archive, found), err
}
