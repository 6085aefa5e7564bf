package vault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	// Check, if set, can refuse a file that has been read. It is told which document that would change, or zero for a new one.
	Check func(over item.ResourceID) error
	// Done, if set, is told what the file has become. Those of one import are called one at a time.
	Done func(Entry)
}

// ErrLeftOut is for a File's Check to refuse it with, and let the import go on.
var ErrLeftOut = errors.New("left out")

// Import writes many files, in parallel and behind live edits. A file that
// equals its document's current version adds none, so an import that failed can
// be run again. It stops at the first error.
func (v *Vault) Import(ctx context.Context, in Scope, files iter.Seq2[File, error]) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers())
	var reporting sync.Mutex
	for file, err := range files {
		if running.Err() != nil {
			break
		}
		group.Go(func() error {
			if err != nil {
				return err
			}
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
		})
		if err != nil {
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
		content, err := file.Open()
		if err != nil {
			return document.Written{}, err
		}
		defer content.Close()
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
