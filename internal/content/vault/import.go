package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

// File is one document of an Import.
type File struct {
	Path string
	Mode fs.FileMode
	Time time.Time
	// Open may be called while other files are still being read.
	Open func() (io.ReadCloser, error)
	// Streamed has it written before the next file is asked for.
	Streamed bool
	// Check, if set, can refuse a file that has been read. It is told which document that would change, or zero for a new one.
	Check func(over item.ResourceID) error
	// Done, if set, is told what the file has become. Those of one import are called one at a time.
	Done func(Entry)
}

// ErrLeftOut is for a File's Check to refuse it with, and let the import go on.
var ErrLeftOut = errors.New("left out")

// Import writes many files, in parallel and behind live edits. A file that
// equals its document's current version adds none, so an import that failed can
// be run again. It stops at the first error. Of two files with one path, the first is done before the second begins.
func (v *Vault) Import(ctx context.Context, in Scope, files iter.Seq2[File, error]) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers())
	var reporting sync.Mutex
	var paths await.Locks[string]
	write := func(file File) error {
		defer paths.Unlock(file.Path)
		entry, err := v.importFile(running, in, file)
		if errors.Is(err, ErrLeftOut) {
			return nil
		} else if err != nil {
			return fmt.Errorf("import %q: %w", file.Path, err)
		}
		if file.Done != nil {
			reporting.Lock()
			defer reporting.Unlock()
			file.Done(entry)
		}
		return nil
	}
	for file, err := range files {
		if err = cmp.Or(running.Err(), err); err == nil {
			err = paths.Lock(running, file.Path)
		}
		if err == nil && file.Streamed {
			err = write(file)
		} else if err == nil {
			group.Go(func() error { return write(file) })
		}
		if err != nil {
			group.Go(func() error { return err })
			break
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (v *Vault) importFile(ctx context.Context, in Scope, file File) (Entry, error) {
	w := Write{Path: file.Path, Mode: file.Mode, Time: file.Time, Bulk: true}
	return v.write(ctx, in, w, func(e *edit) (document.Written, error) {
		opened, err := file.Open()
		if err != nil {
			return document.Written{}, err
		}
		defer opened.Close()
		content, err := e.askIfDuplicate(opened)
		if err != nil {
			return document.Written{}, err
		}
		written, err := e.draft().Write(content)
		if err != nil {
			return written, err
		}
		var over item.ResourceID
		if e.base != nil {
			if written.Content.Same(e.base.Content) && !e.base.isCopy() && e.listed() == nil && e.meta.Mode == e.base.Mode {
				return written, errUnchanged
			}
			over = e.base.item.Resource
		}
		if file.Check != nil {
			err = file.Check(over)
		}
		return written, err
	})
}
