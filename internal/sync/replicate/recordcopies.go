package replicate

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/store"
)

// recordEntry is where a record is in the store. A damaged one is stored again from memory. Its first entry
// stays, since its place among the items says which of them came before a cut.
type recordEntry struct {
	record        *authority.Record
	first, latest store.Ref
}

// verifyRecords reads every record back, and returns how many it has had to store again.
func (n *Node) verifyRecords(ctx context.Context) (mended int, _ error) {
	n.lock()
	spaces := slices.Clone(n.order)
	n.unlock()
	for _, s := range spaces {
		n.lock()
		entries := slices.Clone(s.loader.records)
		n.unlock()
		for i, e := range entries {
			_, err := n.cfg.Store.Read(e.latest)
			if errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrNotFound) {
				mended++
				err = s.copyRecord(i)
			}
			if err = errors.Join(err, ctx.Err()); err != nil {
				return mended, err
			}
		}
	}
	if mended == 0 {
		return 0, nil
	}
	return mended, n.Sync(ctx)
}

func (s *space) copyRecord(i int) error {
	s.n.lock()
	defer s.n.unlock()
	e := &s.loader.records[i]
	ref, err := s.n.disk.append(binary.BigEndian.AppendUint64(meta(tagRecordCopy, s.id, 8), uint64(e.first)), e.record.Bytes())
	if err == nil {
		e.latest = ref
	}
	return err
}
