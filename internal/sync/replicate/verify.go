package replicate

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/sync/store"
)

// VerifyReport is what Verify found.
type VerifyReport struct {
	Items, Blobs int
	// Damaged items were found, and Repaired of them have been fetched again.
	Damaged, Repaired int
}

// Verify rehashes every stored item and blob, and waits a few seconds for other
// peers to replace the damaged ones. The rest are repaired when a copy is in reach.
func (n *Node) Verify(ctx context.Context) (VerifyReport, error) {
	n.lock()
	var list []location
	for _, s := range n.order {
		for _, sc := range s.scopes {
			for _, e := range sc.entries {
				list = append(list, e.location())
			}
		}
	}
	n.unlock()

	var report VerifyReport
	var damaged []*entry
	for _, at := range list {
		if err := ctx.Err(); err != nil {
			return report, err
		}
		report.Items++
		it, payload, err := n.read(at)
		if err == nil && it.CheckPayload(payload) != nil {
			err = n.unreadable(at, store.ErrCorrupt)
		}
		switch {
		case err == nil:
			report.Blobs += len(it.Blobs)
		case errors.Is(err, ErrDamaged):
			damaged = append(damaged, at.entry)
		case !errors.Is(err, ErrNotFound):
			return report, err
		}
	}
	report.Damaged = len(damaged)

	patience, cancel := context.WithTimeout(ctx, parkFor)
	defer cancel()
	_ = n.wait(patience, func() (*broadcast, error) {
		damaged = slices.DeleteFunc(damaged, func(e *entry) bool { return !e.damaged })
		if report.Repaired = report.Damaged - len(damaged); len(damaged) == 0 {
			return nil, nil
		}
		return &n.progress, nil
	})
	return report, ctx.Err()
}
