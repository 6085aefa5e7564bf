package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// VerifyReport is what Verify found.
type VerifyReport struct {
	Items, Blobs int
	// Damaged items were found, and Repaired of them have been fetched again.
	Damaged, Repaired int
}

// Verify checks every stored record, rehashes every item and blob, and waits a few seconds for other
// peers to replace the damaged ones. The rest are repaired when a copy is in reach.
func (n *Node) Verify(ctx context.Context) (VerifyReport, error) {
	var report VerifyReport
	var damaged []*history.Entry
	var failure error
	for _, sc := range n.history.Scopes() {
		n.history.EachStored(sc, new(uint64), history.EverySeq, func(e *history.Entry) bool { return !e.Dispensable() }, func(at history.Location) bool {
			report.Items++
			blobs, err := n.verify(at)
			if report.Blobs += blobs; errors.Is(err, ErrDamaged) {
				damaged = append(damaged, at.Entry)
			} else if !errors.Is(err, ErrNotFound) && !errors.Is(err, errMoved) {
				failure = cmp.Or(err, ctx.Err())
			}
			return failure == nil
		})
		if failure != nil {
			return report, failure
		}
	}
	lost := n.lostItems()
	mended, err := n.verifyRecords(ctx)
	if err != nil {
		return report, err
	}
	report.Damaged = len(damaged) + lost + mended

	patience, cancel := context.WithTimeout(ctx, parkFor)
	defer cancel()
	_ = n.wait(patience, func() (*broadcast, error) {
		damaged = slices.DeleteFunc(damaged, func(e *history.Entry) bool { return !e.Damaged })
		if report.Repaired = report.Damaged - lost - len(damaged); len(damaged) == 0 || n.cfg.NeverWait {
			return nil, nil
		}
		return &n.progress, nil
	})
	return report, ctx.Err()
}

// lostItems counts the items and records that the store has lost without a trace, but for the stored ones that need them.
func (n *Node) lostItems() (count int) {
	n.lock()
	defer n.unlock()
	for _, s := range n.order {
		if s.loader.lost != nil {
			count += s.loader.lost.Len()
		}
		waiting := map[item.ID]bool{}
		for _, list := range s.Stranded {
			for _, st := range list {
				waiting[st.Item.ID] = true
			}
		}
		for lacked := range s.Stranded {
			if !waiting[lacked] {
				count++
			}
		}
	}
	return count
}

// verify rehashes one item, and counts its blobs that are here.
func (n *Node) verify(at history.Location) (blobs int, _ error) {
	it, payload, err := n.Reader.read(at)
	switch {
	case err != nil:
		return 0, err
	case at.Bare && it.Verify() == nil:
		return 0, nil
	case at.Bare, it.CheckPayload(payload) != nil:
		return 0, n.Reader.unreadable(at, store.ErrCorrupt)
	}
	return len(it.Blobs), nil
}
