package handouts

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"harborline/internal/sync/store"
)

// backlogName is an empty file, which needs no room. It is there while some handouts are only in memory.
const backlogName = "behind"

// backlog keeps that file for some records. If a start finds it, those handouts are lost.
type backlog struct {
	disk store.FS
	dir  string

	mu     sync.Mutex
	behind map[*Record]bool
}

// ShareBacklog has a record use another's file. It is for one whose own disk needs room even for that, before it is used.
func (r *Record) ShareBacklog(of *Record) { r.backlog = of.backlog }

func (b *backlog) enter(r *Record) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.behind) == 0 {
		if err := b.mark(); err != nil {
			return fmt.Errorf("the download cannot be recorded: %w", err)
		}
	}
	b.behind[r] = true
	return nil
}

func (b *backlog) mark() error {
	if err := b.disk.MkdirAll(b.dir); err != nil {
		return err
	}
	file, err := b.disk.Create(filepath.Join(b.dir, backlogName))
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), b.disk.SyncDir(b.dir))
}

// leave does nothing unless the disk has all of a record.
func (b *backlog) leave(r *Record) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.behind[r] || !r.isStored() {
		return nil
	} else if delete(b.behind, r); len(b.behind) > 0 {
		return nil
	}
	return b.unmark()
}

func (b *backlog) unmark() error {
	return errors.Join(b.disk.Remove(filepath.Join(b.dir, backlogName)), b.disk.SyncDir(b.dir))
}

// inherit keeps the file of an earlier run, whose records are gone.
func (b *backlog) inherit() { b.behind[nil] = true }

func (b *backlog) hasLoss() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.behind[nil]
}

func (b *backlog) acceptLoss() error { return b.leave(nil) }

func (r *Record) isStored() bool {
	if r == nil {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.waiting) == 0 && (r.log == nil || r.log.Durable() == r.log.Last())
}
