package replicate

import (
	"context"
	"sync"
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

// slowDisk calls beforeSync, outside any lock of its own, for the files that it creates.
type slowDisk struct {
	*crashfs.Mem
	beforeSync func()
}

type slowFile struct {
	store.File
	disk *slowDisk
}

func (d *slowDisk) Create(name string) (store.File, error) {
	f, err := d.Mem.Create(name)
	return slowFile{f, d}, err
}

func (f slowFile) Sync() error {
	f.disk.beforeSync()
	return f.File.Sync()
}

// A commit that has waited for another covers more than it counted when it began.
func TestBulkWorkResumesAfterACommitThatWaitedForASweep(t *testing.T) {
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk, onLock := &slowDisk{crashfs.New(1), func() {}}, func() {}
	log, err := store.Open(disk, "store")
	must(log, err)
	defer log.Close()
	n, err := Open(Config{Device: identity.NewDevice(identity.NewRecovery()), Store: log, Now: func() time.Time { onLock(); return time.Now() }})
	must(n, err)
	write := func(size int) {
		n.lock()
		defer n.unlock()
		must(n.disk.append([]byte{0}, make([]byte, size)))
	}

	var group sync.WaitGroup
	syncing, resume, committing := make(chan struct{}), make(chan struct{}), make(chan struct{})
	write(1)
	disk.beforeSync = sync.OnceFunc(func() { close(syncing); <-resume })
	group.Go(func() { _, _ = log.Sync() })
	<-syncing
	write(1)
	onLock = sync.OnceFunc(func() { close(committing) })
	group.Go(n.Commit)
	<-committing
	for range throttleAtBytes >> 18 {
		write(1 << 18)
	}
	close(resume)
	group.Wait()

	if n.CommitWanted() {
		n.Commit()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := n.Throttle(ctx); err != nil {
		t.Errorf("all is durable and no commit is wanted, yet bulk work is held back: %v", err)
	}
}
