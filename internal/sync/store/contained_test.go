package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/sync/store"
	"harborline/internal/sync/store/container"
	"harborline/internal/sync/store/sealedlog"
	"harborline/tools/crashfs"
)

// contained is a history whose store shares a container with a file that is
// replaced and removed, and that makes the container grow and shrink.
type contained struct {
	*history
	key *atrest.Key
	box *container.Container
	// versions are what the other file may hold. Nil is no file.
	versions [][]byte
}

const neighbour = "other/file"

func newContained(t *testing.T, seed, diskSeed uint64) *contained {
	c := &contained{history: newHistory(t, seed, diskSeed), versions: [][]byte{nil}}
	if seed%2 == 1 {
		c.key = atrest.NewKey()
	}
	c.disk = crashfs.New(diskSeed)
	if seed%3 == 0 {
		c.segment = 8 << 20
	}
	c.must(c.tryOpen())
	c.incarnation = c.Incarnation()
	return c
}

func (c *contained) tryOpen() (err error) {
	if c.box, err = container.Open(container.Config{Disk: sealedlog.Over(c.disk, c.key), Dir: "."}); err != nil {
		return err
	}
	c.fs = c.box
	return c.history.tryOpen()
}

func (c *contained) step() (err error) {
	var next []byte
	switch c.rng.IntN(24) {
	case 0, 1:
		c.serial++
		next = newEntry(c.serial, []int{100, 70_000, 900_000}[c.rng.IntN(3)]).body
		err = c.box.WriteFile(neighbour, next, osfile.Durable)
	case 2:
		err = c.box.RemoveAll("other")
	case 3:
		return c.box.Tend()
	case 4:
		return c.tryAdd(140_000) // erasing it frees a block
	default:
		return c.history.step()
	}
	if err == nil {
		c.versions = nil
	}
	c.versions = append(c.versions, next)
	return err
}

func (c *contained) judge() {
	c.t.Helper()
	c.history.judge()
	got, err := c.box.ReadFile(neighbour)
	if !errors.Is(err, fs.ErrNotExist) {
		c.must(err)
	}
	allowed := false
	for _, version := range c.versions {
		if bytes.Equal(got, version) && (err == nil) == (version != nil) {
			allowed = true
		} else if version != nil && bytes.Contains(c.disk.Files()["all.log"], version[:50]) {
			c.t.Fatal("a version of the other file is gone, and is still on the disk")
		}
	}
	if c.versions = [][]byte{got}; !allowed {
		c.t.Fatalf("the other file has %d bytes that it was never given, or has lost its last", len(got))
	}
}

func TestAStoreInAContainerSurvivesCrashes(t *testing.T) {
	for seed := range max(22, *seeds-1) { // every other one is sealed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newContained(t, seed, seed)
			for round := range 20 {
				c.dieAfter(c.rng.IntN(200))
				for err := error(nil); err == nil; {
					err = c.step()
				}
				// Recovery is itself cut short, later each time, until it gets through.
				for patience := c.rng.IntN(20); ; patience += 1 + c.rng.IntN(60) {
					if (round+patience)%3 == 0 {
						c.disk.Kill()
					} else {
						c.disk.Crash()
					}
					if c.dieAfter(patience); c.tryOpen() == nil {
						break
					}
				}
				c.disk.SetFault(nil)
				c.judge()
			}
		})
	}
}

func TestAStoreInAContainerSurvivesFaults(t *testing.T) {
	for seed := range max(2, *seeds-1) { // every other one is sealed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newContained(t, seed, seed)
			for range 12 {
				c.disk.SetFault(func(op crashfs.Op, _ string) error {
					if c.rng.IntN(150) == 0 || op == crashfs.Sync && c.rng.IntN(8) == 0 {
						return syscall.EIO
					}
					return nil
				})
				if c.rng.IntN(4) == 0 {
					c.disk.SetCapacity(c.disk.Used() + c.rng.Int64N(200_000))
				}
				for range c.rng.IntN(60) {
					if err := c.step(); err != nil && !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) {
						wantError(t, err, store.ErrFull)
					}
				}
				c.disk.SetFault(nil)
				c.disk.SetCapacity(-1)
				switch c.rng.IntN(3) {
				case 0:
					segments, _ := c.box.List("s")
					for range segments { // each is told once of a failure that another file ran into
						_, _ = c.Sync()
					}
					c.sync()
					c.durable = c.Last()
					c.disk.Crash()
				case 1:
					c.disk.Kill()
				default:
					c.disk.Crash()
				}
				c.must(c.tryOpen())
				c.judge()
			}
		})
	}
}
