package store_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

func TestEntriesReadTheSameAtEveryStage(t *testing.T) {
	r := newRig(t, 0)
	for _, size := range []int{0, 1, 5000, 32<<10 - 41, 32 << 10, 700 << 10, 9} {
		r.add(1, size)
	}
	if r.check(); int64(r.Buffered()) != r.Size() {
		t.Errorf("%d of %d bytes are buffered", r.Buffered(), r.Size())
	}
	r.must(r.Flush())
	if r.check(); r.Buffered() != 0 {
		t.Errorf("%d bytes are buffered after Flush", r.Buffered())
	}
	r.sync()
	r.check()
	r.crash()
	r.checkOpened()
}

func TestReadAt(t *testing.T) {
	r := newRig(t, 0)
	r.add(1, 100<<10)
	// The entry ends up partly in the file and partly in memory.
	r.disk.SetCapacity(50 << 10)
	wantError(t, r.Flush(), store.ErrFull)
	body := r.held[1].body
	for _, c := range [][2]int{{0, 0}, {0, 10}, {30 << 10, 40 << 10}, {90 << 10, 10 << 10}, {100 << 10, 0}} {
		if got, err := r.ReadAt(1, c[0], c[1]); err != nil || !bytes.Equal(got, body[c[0]:][:c[1]]) {
			t.Errorf("ReadAt%v: %d bytes, %v", c, len(got), err)
		}
	}
	for _, c := range [][2]int{{-1, 1}, {0, -1}, {100 << 10, 1}, {1 << 30, 1 << 30}} {
		_, err := r.ReadAt(1, c[0], c[1])
		wantError(t, err, store.ErrNotFound)
	}
}

func TestReplayStopsAtAnErrorAndSkipsNewEntries(t *testing.T) {
	r := newRig(t, 0)
	r.add(10, 1000)
	r.reopen()
	visits := 0
	r.must(r.Replay(func(store.Ref, []byte) error {
		visits++
		r.add(1, 1000)
		r.sync()
		return nil
	}))
	if visits != 10 {
		t.Errorf("%d visits", visits)
	}
	wantError(t, r.Replay(func(store.Ref, []byte) error { return os.ErrInvalid }), os.ErrInvalid)
}

func TestRefusals(t *testing.T) {
	r := newRig(t, 0)
	_, err := r.Append(make([]byte, store.MaxMeta+1))
	wantError(t, err, store.ErrTooLarge)
	half := make([]byte, store.MaxBody/2+1)
	_, err = r.Append(nil, half, half)
	wantError(t, err, store.ErrTooLarge)

	r.add(1, 10)
	r.must(r.Close())
	r.must(r.Close())
	_, readErr := r.Read(1)
	_, syncErr := r.Sync()
	for _, err := range []error{r.tryAdd(1), readErr, syncErr, r.Flush(), r.Erase(span(1, 1)), r.Replay(nil)} {
		wantError(t, err, store.ErrClosed)
	}
}

func TestNewerFormatIsRefusedUntouched(t *testing.T) {
	r := newRig(t, 0)
	r.add(3, 10)
	r.must(r.Close())
	r.overwrite(control, 16, []byte{4})
	r.overwrite(control, 512+16, []byte{4})
	r.disk.SetFault(func(op crashfs.Op, name string) error {
		t.Errorf("%s of %s", op, name)
		return nil
	})
	err := r.tryOpen()
	if wantError(t, err, store.ErrFormat); !strings.Contains(err.Error(), "format 4") {
		t.Errorf("the error does not name the format: %v", err)
	}
}

func TestFullDisk(t *testing.T) {
	r := newRig(t, 0)
	r.add(8, 1000)
	r.sync()
	r.disk.SetCapacity(r.disk.Used() + 1500)
	r.add(3, 1000)
	durable, err := r.Sync()
	if wantError(t, err, syscall.ENOSPC); durable != 8 {
		t.Errorf("durable up to %d", durable)
	}
	wantError(t, r.tryAdd(1), store.ErrFull)
	r.check()

	r.erase(span(1, 4)...) // needs no room, and makes some
	r.sync()
	r.add(1, 1000)
	r.sync()
	r.disk.SetCapacity(r.disk.Used())
	r.crash()
	r.checkOpened()
}

func TestCompactionWithNoRoomStillErases(t *testing.T) {
	r := newRig(t, 0)
	r.add(2, 100)
	r.add(1, 300<<10)
	r.sync()
	r.disk.SetCapacity(r.disk.Used())
	r.erase(3)
	r.check()
	r.crash()
	r.checkOpened()
}

func failSyncs(disk *crashfs.Mem) {
	disk.SetFault(func(op crashfs.Op, _ string) error {
		if op == crashfs.Sync {
			return syscall.EIO
		}
		return nil
	})
}

func TestSyncAfterAFailedSyncIsTrue(t *testing.T) {
	r := newRig(t, 0)
	r.add(6, 1000)
	failSyncs(r.disk)
	for range 2 {
		durable, err := r.Sync()
		if wantError(t, err, store.ErrFull); durable != 0 {
			t.Fatalf("durable up to %d", durable)
		}
	}
	r.disk.SetFault(nil)
	r.must(r.Flush())
	wantError(t, r.tryAdd(1), store.ErrFull)
	r.sync()
	r.crash()
	r.checkOpened()
}

func TestSyncKeepsFailingIfTheKernelDroppedData(t *testing.T) {
	r := newRig(t, 0)
	r.add(2, 1000)
	failSyncs(r.disk)
	_, err := r.Sync()
	wantError(t, err, store.ErrFull)
	r.disk.SetFault(nil)
	r.overwrite(r.files(".log")[0], 512, make([]byte, 512))
	_, err = r.Sync()
	wantError(t, err, store.ErrCorrupt)
}

func TestEraseReclaimsSpaceAndKeepsRefs(t *testing.T) {
	r := newRig(t, 0)
	r.segment = 512 << 10
	r.reopen()
	before := r.Incarnation()
	r.add(40, 30<<10)
	r.erase(append(span(2, 15), append(span(17, 40), 0, 3, 99)...)...)
	if r.check(); r.disk.Used() > 70<<10 {
		t.Errorf("%d bytes hold two entries", r.disk.Used())
	}
	r.crash()
	if r.checkOpened(); r.Last() != 40 || r.Incarnation() != before {
		t.Errorf("Last is %d; %+v", r.Last(), r.Recovery())
	}
}

func TestIdleStoreHoldsTwoDescriptors(t *testing.T) {
	r := newRig(t, 0)
	r.add(50, 1000)
	r.sync()
	r.erase(span(3, 12)...)
	if r.check(); r.disk.Descriptors() > 2 {
		t.Errorf("%d descriptors", r.disk.Descriptors())
	}
	if r.must(r.Close()); r.disk.Descriptors() != 0 {
		t.Errorf("%d descriptors after Close", r.disk.Descriptors())
	}
}

// slowFS stops the first Sync of a file with the given suffix until it is released.
type slowFS struct {
	store.FS
	suffix           string
	armed            atomic.Bool
	syncs            atomic.Int32
	entered, release chan struct{}
}

type slowFile struct {
	store.File
	fs *slowFS
}

func (s *slowFS) Create(name string) (store.File, error) {
	f, err := s.FS.Create(name)
	if err != nil || !strings.HasSuffix(name, s.suffix) {
		return f, err
	}
	return slowFile{f, s}, nil
}

func (f slowFile) Sync() error {
	if f.fs.syncs.Add(1); f.fs.armed.Swap(false) {
		close(f.fs.entered)
		<-f.fs.release
	}
	return f.File.Sync()
}

func newSlowRig(t *testing.T, suffix string) (*rig, *slowFS) {
	r := newRig(t, 0)
	slow := &slowFS{FS: r.disk, suffix: suffix, entered: make(chan struct{}), release: make(chan struct{})}
	r.fs, r.segment = slow, 1<<20
	r.reopen()
	slow.armed.Store(true)
	return r, slow
}

func TestWaitingSyncsShareOneFsync(t *testing.T) {
	r, slow := newSlowRig(t, ".log")
	var syncers sync.WaitGroup
	for i := range 10 {
		r.add(1, 100)
		want := r.Last()
		syncers.Go(func() {
			if durable, err := r.Sync(); err != nil || durable < want {
				t.Errorf("durable up to %d, want %d; %v", durable, want, err)
			}
		})
		if <-slow.entered; i > 0 {
			r.must(r.Flush())
			r.check()
		}
	}
	close(slow.release)
	if syncers.Wait(); slow.syncs.Load() != 2 {
		t.Errorf("%d fsyncs", slow.syncs.Load())
	}
}

func TestEraseHoldsUpNobody(t *testing.T) {
	for _, stage := range []string{"control", ".tmp"} {
		r, slow := newSlowRig(t, stage)
		r.add(1, 300<<10)
		r.add(2, 100)
		done := make(chan error)
		go func() { done <- r.Erase(span(1, 1)) }()
		<-slow.entered
		delete(r.held, 1)
		r.add(2, 100)
		r.sync()
		r.check()
		close(slow.release)
		r.must(<-done)
		r.crash()
		r.checkOpened()
	}
}

func TestConcurrentUse(t *testing.T) {
	r := newRig(t, 0)
	r.segment = 600 << 10
	r.reopen()
	before := r.Incarnation()
	var mu sync.Mutex
	var workers sync.WaitGroup
	for worker := range 6 {
		workers.Go(func() {
			var mine []store.Ref
			for i := range 60 {
				e := newEntry(worker*1000+i, i*i*10)
				ref, err := r.Append(e.meta, e.body)
				_, raceErr := r.Read(ref - 3)
				if errors.Is(raceErr, store.ErrNotFound) {
					raceErr = nil
				}
				body, readErr := r.Read(ref)
				switch i % 10 {
				case 0:
					mu.Lock()
					r.held[ref] = e
					mu.Unlock()
					_, err = r.Sync()
				case 9:
					err, mine = r.Erase(append(mine, ref)), nil
				default:
					err, mine = errors.Join(err, r.Flush()), append(mine, ref)
				}
				if err = errors.Join(err, readErr, raceErr); err != nil || !bytes.Equal(body, e.body) {
					t.Errorf("entry %d: %v", ref, err)
				}
			}
		})
	}
	workers.Wait()
	r.crash()
	if r.checkOpened(); r.Incarnation() != before {
		t.Errorf("got %+v", r.Recovery())
	}
}

func openReal(t testing.TB, dir string) *store.Store {
	t.Helper()
	s, err := store.Open(store.OS, dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestRealDisk(t *testing.T) {
	root := t.TempDir()
	dir := filepath.Join(root, "new", "store")
	r := &rig{t: t, Store: openReal(t, dir), disk: crashfs.New(0), held: map[store.Ref]entry{}}
	_, err := store.Open(store.OS, dir)
	if wantError(t, err, store.ErrLocked); !r.Recovery().Created {
		t.Errorf("got %+v", r.Recovery())
	}
	first := r.Incarnation()
	r.add(3, 100)
	r.add(5, 500<<10)
	r.erase(2, 5)
	r.must(r.Close())
	logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
	r.must(err)
	content, err := os.ReadFile(logs[0])
	r.must(err)
	for _, e := range r.erased {
		if bytes.Contains(content, e.meta) {
			t.Errorf("entry %s is still in the file", e.meta)
		}
	}

	moved, copied := filepath.Join(root, "moved"), filepath.Join(root, "copied")
	r.must(os.Rename(dir, moved))
	r.must(os.CopyFS(copied, os.DirFS(moved)))
	for dir, restored := range map[string]bool{moved: false, copied: true} {
		r.Store = openReal(t, dir)
		if r.checkOpened(); r.Recovery().Restored != restored || (r.Incarnation() != first) != restored {
			t.Errorf("%s: got %+v", dir, r.Recovery())
		}
	}
}
