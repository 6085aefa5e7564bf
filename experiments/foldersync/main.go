//go:build linux

// Command foldersync compares ways to put many downloaded files durably in place.
// Each writes a file under a temporary name, syncs it, renames it, and syncs its directory.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const perDirectory, fileSize, batchSize = 30, 11000, 2048

func main() {
	files := flag.Int("files", 20000, "files to write")
	parent := flag.String("dir", "", "a folder on the disk to measure")
	others := flag.Int("others", 0, "MiB that another program has written, and not synced, before each batch")
	flag.Parse()
	if err := run(*parent, *files, *others); err != nil {
		log.Fatal(err)
	}
}

func run(parent string, files, others int) error {
	top, err := os.MkdirTemp(parent, "foldersync")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(top) }()
	for i, way := range []struct {
		name  string
		place func(batch []string) error
	}{
		{"one file at a time, 8 in parallel", oneByOne},
		{"batches, 32 fsyncs in parallel", inBatches(func(names []string) error { return each(32, names, fsync) })},
		{"batches, written back, then fsyncs", inBatches(func(names []string) error {
			return errors.Join(each(32, names, startWriteback), each(32, names, fsync))
		})},
		{"batches, one syncfs", inBatches(func(names []string) error { return with(names[0], unix.Syncfs) })},
	} {
		var names []string
		for n := range files {
			names = append(names, filepath.Join(top, fmt.Sprint(i), fmt.Sprint(n/perDirectory), fmt.Sprint(n)))
		}
		var took time.Duration
		for batch := range slices.Chunk(names, batchSize) {
			other := filepath.Join(top, "other")
			if err := os.WriteFile(other, make([]byte, others<<20), 0o600); err != nil {
				return err
			}
			start := time.Now()
			err := way.place(batch)
			took += time.Since(start)
			if err := errors.Join(err, os.Remove(other)); err != nil {
				return err
			}
		}
		fmt.Printf("%-36s %6.0f files/s\n", way.name, float64(files)/took.Seconds())
	}
	return nil
}

func oneByOne(batch []string) error {
	return each(8, batch, func(name string) error {
		return errors.Join(write(name+".tmp"), fsync(name+".tmp"), os.Rename(name+".tmp", name), fsync(filepath.Dir(name)))
	})
}

func inBatches(sync func(names []string) error) func([]string) error {
	return func(batch []string) error {
		var temps, dirs []string
		for _, name := range batch {
			temps, dirs = append(temps, name+".tmp"), append(dirs, filepath.Dir(name))
		}
		rename := func(name string) error { return os.Rename(name+".tmp", name) }
		return errors.Join(each(8, temps, write), sync(temps), each(8, batch, rename), sync(slices.Compact(dirs)))
	}
}

func each(workers int, names []string, do func(string) error) error {
	var group errgroup.Group
	group.SetLimit(workers)
	for run := range slices.Chunk(names, perDirectory) {
		group.Go(func() error {
			for _, name := range run {
				if err := do(name); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func write(name string) error {
	return errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, make([]byte, fileSize), 0o600))
}

func fsync(name string) error { return with(name, unix.Fsync) }

func startWriteback(name string) error {
	return with(name, func(fd int) error { return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
}

func with(name string, call func(fd int) error) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(call(int(file.Fd())), file.Close())
}
