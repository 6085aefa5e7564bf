package replicate

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/history"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/store"
)

// Records are few and small, and all of a space depends on each. So each is stored twice, and a damaged copy is replaced from the other.
const recordCopies = 2

// recordEntry is where a record is in the store.
type recordEntry struct {
	record *authority.Record
	// first stays even if it is damaged, since its place among the items says which of them came before a cut.
	first store.Ref
	// intact are the copies that were last found so. The rest are zero.
	intact [recordCopies]store.Ref
}

func (e *recordEntry) copies() []store.Ref {
	return slices.DeleteFunc(slices.Clone(e.intact[:]), func(ref store.Ref) bool { return ref == 0 })
}

// noteStored follows the storing of a new record.
func (ld *loader) noteStored(r *authority.Record, ref store.Ref) {
	e := &recordEntry{record: r, first: ref, intact: [recordCopies]store.Ref{ref}}
	ld.records = append(ld.records, e)
	_ = ld.topUp(e) // If there is no room, the next start does it.
}

// topUp stores the copies that a record lacks.
func (ld *loader) topUp(e *recordEntry) (err error) {
	s := ld.space
	add := func(tag layout.Tag, body []byte) (store.Ref, error) {
		return s.n.disk.append(binary.BigEndian.AppendUint64(layout.Meta(tag, s.id, 8), uint64(e.first)), body)
	}
	for i := range e.intact {
		if e.intact[i] != 0 {
			continue
		}
		if ld.keepsApart(e.record) {
			if _, err := add(layout.TagSpacer, make([]byte, store.DiskSector)); err != nil {
				return err
			}
		}
		if e.intact[i], err = add(layout.TagRecordCopy, e.record.Bytes()); err != nil {
			return err
		}
	}
	return nil
}

// keepsApart reports whether a record's copies must share no sector of the disk. No other peer need have
// one that was signed here, and a host answers for a cut while its maker is away. The rest are fetched again.
func (ld *loader) keepsApart(r *authority.Record) bool {
	n := ld.space.n
	return r.Signer() == n.self || n.cfg.Community && r.IsCut()
}

// dropCopy follows the finding that one is damaged.
func (ld *loader) dropCopy(ref, first store.Ref) {
	if ref != first {
		ld.space.n.disk.discard(ref)
	}
}

// discardRecords removes those that pass a test from the store.
func (ld *loader) discardRecords(test func(*authority.Record) bool) {
	var refs []store.Ref
	ld.records = slices.DeleteFunc(ld.records, func(e *recordEntry) bool {
		if test(e.record) {
			refs = append(append(refs, e.first), e.copies()...)
		}
		return test(e.record)
	})
	slices.Sort(refs)
	ld.space.n.disk.remove(history.Removal{Refs: slices.Compact(refs)})
}

// isLoss reports whether a failed read shows that the disk cannot return an entry.
func isLoss(err error) bool { return err != nil && !exhausted(err) && !errors.Is(err, store.ErrClosed) }

// readRecords reads every copy at the start. It returns the records that have an intact one, and reports whether all have.
func (ld *loader) readRecords(found *storedRecords) (list []*authority.Record, all bool, _ error) {
	firstOf := make(map[store.Ref]store.Ref, recordCopies*len(found.refs))
	maps.Copy(firstOf, found.copies)
	for _, ref := range found.refs {
		firstOf[ref] = ref
	}
	refs, byFirst := slices.Sorted(maps.Keys(firstOf)), map[store.Ref]*recordEntry{}
	var damaged []store.Ref
	var run [][]byte
	for i, ref := range refs {
		var err error
		if len(run) == 0 {
			run, err = ld.space.n.cfg.Store.ReadRun(refs[i:])
		}
		if isLoss(err) {
			damaged = append(damaged, ref)
			continue
		} else if err != nil {
			return nil, false, err
		}
		e := byFirst[firstOf[ref]]
		if e == nil {
			e = &recordEntry{first: firstOf[ref]}
			if e.record, err = authority.ParseTrusted(slices.Clone(run[0])); err != nil { // The run would keep both copies in memory.
				return nil, false, err
			}
			byFirst[e.first], ld.records = e, append(ld.records, e)
		}
		if free := slices.Index(e.intact[:], 0); free >= 0 {
			e.intact[free] = ref
		}
		run = run[1:]
	}
	all = true
	for _, ref := range damaged {
		if byFirst[firstOf[ref]] != nil {
			ld.dropCopy(ref, firstOf[ref])
		} else {
			all, found.unreadable = false, append(found.unreadable, ref)
		}
	}
	slices.SortFunc(ld.records, func(a, b *recordEntry) int { return cmp.Compare(a.first, b.first) })
	for _, e := range ld.records {
		list = append(list, e.record)
	}
	return list, all, nil
}

// verifyRecords reads every copy back, and returns how many records it has had to store again.
func (n *Node) verifyRecords(ctx context.Context) (mended int, _ error) {
	n.lock()
	spaces := slices.Clone(n.order)
	n.unlock()
	for _, s := range spaces {
		n.lock()
		entries := slices.Clone(s.loader.records)
		n.unlock()
		for _, e := range entries {
			damaged, err := s.loader.verifyRecord(e)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return mended, err
			} else if damaged {
				mended++
			}
		}
	}
	if mended == 0 {
		return 0, nil
	}
	return mended, n.Sync(ctx)
}

func (ld *loader) verifyRecord(e *recordEntry) (damaged bool, _ error) {
	n := ld.space.n
	n.lock()
	copies := e.copies()
	n.unlock()
	var bad []store.Ref
	for _, ref := range copies {
		if _, err := n.cfg.Store.Read(ref); isLoss(err) {
			bad = append(bad, ref)
		} else if err != nil {
			return false, err
		}
	}
	n.lock()
	defer n.unlock()
	for i, ref := range e.intact {
		if slices.Contains(bad, ref) {
			ld.dropCopy(ref, e.first)
			e.intact[i] = 0
		}
	}
	return len(bad) > 0, ld.topUp(e)
}
