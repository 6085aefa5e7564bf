package replicate

import (
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

func TestHistoryWaitsForTheArchiverButNotForLong(t *testing.T) {
	log, err := store.Open(crashfs.New(1), "store")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	now := time.Now()
	n, err := Open(Config{Device: identity.NewDevice(identity.NewRecovery()), Store: log, Archive: archive.New(t.TempDir(), nil), ArchiveBatch: 8, Now: func() time.Time { return now }})
	if err != nil {
		t.Fatal(err)
	}
	expect := func(versions int, want time.Duration, when string) {
		t.Helper()
		for range versions {
			if got := n.history.Archiver.Owe(&item.Item{Body: item.Body{Kind: item.Version, Parents: make([]item.ID, 1)}}); got != want {
				t.Fatalf("%s it waits %v", when, got)
			}
		}
	}
	n.history.Archiver.News = 8
	expect(8, 0, "within a batch")
	expect(1, history.MaxArrearsWait, "past a batch")
	now = now.Add(history.MaxArrearsWait)
	expect(1, 0, "once the sweep is late")
	n.Sweep()
	expect(100, 0, "with nothing to archive")
	n.history.Archiver.News = 8
	expect(1, history.MaxArrearsWait, "before the next sweep")
}
