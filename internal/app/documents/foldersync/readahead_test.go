package foldersync_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"harborline/client"
	"harborline/internal/sync/store"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestALongHistoryIsReadBeforeTheFirstSaveAndStillHoldsAStaleOne(t *testing.T) {
	slow.Test(t)
	const versions = 200
	ann, last := newNewsroom(t).ann, ""
	ann.Write("news:story.md", withName, client.Local)
	for i := range versions {
		last = fmt.Sprintf("%sDraft %d.\n", withoutName, i)
		ann.Write("news:story.md", last, client.Local)
	}
	settle(files{"story.md": last}, ann)

	ann.Stop()
	countdown := new(atomic.Int64) // It starts at zero, so no read fails.
	ann.Config.FS = stumblingDisk{store.OS, countdown}
	ann.Start()
	testnet.Eventually(t, "the history to be read", func() error {
		if reads := -countdown.Load(); reads < 2*versions {
			return fmt.Errorf("only %d reads", reads)
		}
		return nil
	})
	ann.save(files{"story.md": withName + oneMoreLine})
	ann.awaitHolds(holds{"story.md": client.HoldUndoing})
}
