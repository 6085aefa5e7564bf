package container

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/sync/store"
	"harborline/internal/sync/store/sealedlog"
	"harborline/tools/crashfs"
)

// Package store plays its crash histories in a container too.

const onDisk = "d/" + fileName

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, disk store.FS) *Container {
	t.Helper()
	c, err := Open(Config{Disk: disk, Dir: "d"})
	must(t, err)
	return c
}

func put(c *Container, name string, content []byte) error {
	return c.WriteFile("d/"+name, content, osfile.Durable)
}

func wantFile(t *testing.T, c *Container, name string, want []byte) {
	t.Helper()
	if got, err := c.ReadFile("d/" + name); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s has %d bytes that are not the %d wanted: %v", name, len(got), len(want), err)
	}
}

func filled(word string, size int) []byte { return bytes.Repeat([]byte(word), size/len(word)) }

func TestAFileInsideReadsAsAPlainOne(t *testing.T) {
	disk, random := crashfs.New(0), rand.New(rand.NewPCG(1, 0))
	plain, err := disk.Create("plain")
	must(t, err)
	for round := range 60 {
		c := open(t, disk)
		inside, err := c.Create("d/file")
		must(t, err)
		for range 5 {
			size, _ := plain.Size()
			off, data := random.Int64N(size+3*capacity), filled(fmt.Sprint(round), random.IntN(2*capacity))
			kind := random.IntN(4)
			for _, f := range []store.File{plain, inside} {
				switch {
				case kind == 0 || size > 20*capacity:
					err = f.Truncate(off % (size + 1))
				case kind == 1 && off < size:
					err = f.Zero(off, min(int64(len(data)), size-off))
				default:
					_, err = f.WriteAt(data, off)
				}
				must(t, err)
			}
			got, err := io.ReadAll(io.NewSectionReader(inside, 0, 1<<30))
			if must(t, err); !bytes.Equal(got, disk.Files()["plain"]) {
				t.Fatalf("round %d: they differ", round)
			}
		}
		if round%2 == 0 { // otherwise it is abandoned, as by a killed process
			must(t, c.Close())
		}
		wantFile(t, open(t, disk), "file", disk.Files()["plain"])
	}
}

func TestAHidingContainerLooksTheSameWhateverItHolds(t *testing.T) {
	var sizes []int
	for _, files := range []int{0, 40} {
		disk := crashfs.New(0)
		c, err := Open(Config{Disk: sealedlog.Over(disk, atrest.NewKey()), Dir: "d", Hiding: true})
		must(t, errors.Join(err, c.Tend()))
		for i := range files {
			must(t, put(c, fmt.Sprint(i%30), filled("secret", 1000*i)))
		}
		must(t, c.Close())
		for _, content := range disk.Files() {
			// Noise has no two sectors alike, and about two zeros in each.
			seen := map[string]bool{}
			for sector := range slices.Chunk(content, 512) {
				if seen[string(sector[:16])] || bytes.Count(sector, []byte{0}) > 24 {
					t.Fatalf("with %d files a sector stands out: %x", files, sector)
				}
				seen[string(sector[:16])] = true
			}
			sizes = append(sizes, len(content))
		}
	}
	if !slices.Equal(sizes, []int{32 << 20, 32 << 20}) {
		t.Errorf("the files have %v bytes", sizes)
	}
}

func TestRemovingOverwritesAndGivesTheRoomBack(t *testing.T) {
	disk := crashfs.New(0)
	c := open(t, disk)
	must(t, put(c, "gone/large", filled("erased", 5_000_000)))
	must(t, put(c, "kept", filled("replaced", 100)))
	must(t, put(c, "kept", filled("stays", 200_000)))
	disk.SetCapacity(disk.Used())
	must(t, c.RemoveAll("d/gone"))
	disk.Crash()
	for _, word := range []string{"erased", "replaced", "gone/"} {
		if bytes.Contains(disk.Files()[onDisk], []byte(word)) {
			t.Errorf("the disk still has %q", word)
		}
	}
	c = open(t, disk)
	if must(t, c.Tend()); disk.Used() != leastBlocks*blockSize {
		t.Errorf("%d bytes are still taken", disk.Used())
	}
	disk.Crash()
	wantFile(t, open(t, disk), "kept", filled("stays", 200_000))
}

func TestShrinkingSurvivesACrashAtEveryOperation(t *testing.T) {
	start := crashfs.New(0)
	c := open(t, start)
	must(t, errors.Join(put(c, "first", filled("x", 1_000_000)), put(c, "kept", filled("stays", 130_000)), c.Remove("d/first"), c.Close()))
	for point, cut := 0, true; cut; point++ {
		for range 2 {
			disk, left := start.Copy(), point
			c := open(t, disk)
			disk.SetFault(func(crashfs.Op, string) error {
				if left--; left < 0 {
					return crashfs.ErrCrashed
				}
				return nil
			})
			cut = c.Tend() != nil
			disk.SetFault(nil)
			disk.Crash()
			c = open(t, disk)
			wantFile(t, c, "kept", filled("stays", 130_000))
			if must(t, c.Remove("d/kept")); bytes.Contains(disk.Files()[onDisk], []byte("stays")) {
				t.Fatalf("point %d: a copy outlives the file", point)
			}
		}
	}
}

func TestAFullDiskRefusesAndLosesNothing(t *testing.T) {
	for _, told := range []bool{false, true} {
		disk := crashfs.New(0)
		const room = leastBlocks * blockOnDisk * 3 / 2
		disk.SetCapacity(room)
		c, err := Open(Config{Disk: disk, Dir: "d", Free: func() (int64, bool) { return room - disk.Used(), told }})
		must(t, errors.Join(err, put(c, "file", []byte("old"))))
		if left, _ := c.Room(); left != (leastBlocks-2)*capacity {
			t.Errorf("it claims room for %d bytes", left)
		}
		if err := put(c, "file", filled("new", leastBlocks*capacity)); !errors.Is(err, syscall.ENOSPC) || disk.Used() != leastBlocks*blockSize {
			t.Fatalf("with %d bytes taken: %v", disk.Used(), err)
		}
		wantFile(t, c, "file", []byte("old"))
		must(t, put(c, "small", []byte("fits")))
		disk.Crash()
		wantFile(t, open(t, disk), "file", []byte("old"))
	}
}

func TestErasingPartOfAFileMakesRoomOnAFullDisk(t *testing.T) {
	disk := crashfs.New(0)
	disk.SetCapacity(leastBlocks * blockSize)
	c, content := open(t, disk), filled("x", (leastBlocks-1)*capacity)
	must(t, put(c, "file", content))
	f, err := c.Open("d/file")
	must(t, err)
	must(t, errors.Join(f.Zero(0, int64(len(content))), f.Sync(), put(c, "other", content[:(leastBlocks-3)*capacity])))
	disk.Crash()
	wantFile(t, open(t, disk), "file", make([]byte, len(content)))
}

func TestOnANearlyFullDiskTheStepsAreSmall(t *testing.T) {
	const room = (4*leastStep + leastStep/2) * blockOnDisk
	disk := crashfs.New(0)
	c, err := Open(Config{Disk: disk, Dir: "d", Free: func() (int64, bool) { return room - disk.Used()/blockSize*blockOnDisk, true }})
	must(t, errors.Join(err, put(c, "file", make([]byte, 2*leastStep*capacity))))
	if disk.Used() != 3*leastStep*blockSize {
		t.Errorf("it took %d blocks", disk.Used()/blockSize)
	}
}

func TestAFailedSyncIsToldToEveryOpenFile(t *testing.T) {
	disk := crashfs.New(0)
	c := open(t, disk)
	mine, err := c.Create("d/mine")
	must(t, err)
	_, err = mine.WriteAt([]byte("unsynced"), 0)
	must(t, err)
	disk.SetFault(func(op crashfs.Op, _ string) error { return map[crashfs.Op]error{crashfs.Sync: syscall.EIO}[op] })
	other := put(c, "other", nil)
	disk.SetFault(nil)
	if first, second := mine.Sync(), mine.Sync(); other == nil || !errors.Is(first, syscall.EIO) || second != nil {
		t.Fatalf("the syncs gave %v, %v and %v", other, first, second)
	}
}

func TestADamagedSectorCostsNoFile(t *testing.T) {
	disk := crashfs.New(0)
	c := open(t, disk)
	must(t, errors.Join(put(c, "file", filled("stays", 100_000)), c.Close()))
	for at := range leastBlocks {
		disk.Rot(onDisk, at*blockSize+at%2*headerSpace)
	}
	wantFile(t, open(t, disk), "file", filled("stays", 100_000))
}

func TestAContainerThatIsAllNoiseIsLeftAlone(t *testing.T) {
	disk := crashfs.New(0)
	f, err := disk.Create(onDisk)
	must(t, err)
	_, err = f.WriteAt(filled("noise", leastBlocks*blockSize), 0)
	must(t, err)
	before := disk.Files()
	if _, err := Open(Config{Disk: disk, Dir: "d"}); !errors.Is(err, ErrUnreadable) || !maps.EqualFunc(before, disk.Files(), bytes.Equal) {
		t.Fatal(err)
	}
}

func TestNamesStayInside(t *testing.T) {
	c := open(t, crashfs.New(0))
	for _, name := range []string{"../out", string(filled("n", maxName+1))} {
		if err := put(c, name, nil); !errors.Is(err, fs.ErrInvalid) {
			t.Errorf("%.10s: %v", name, err)
		}
	}
	must(t, errors.Join(put(c, "a/1", nil), put(c, "a/2", nil), put(c, "ab/3", nil), c.RemoveAll("d/a")))
	if names, err := c.List("d"); err != nil || !slices.Equal(names, []string{"ab"}) {
		t.Errorf("it lists %v, %v", names, err)
	}
}
