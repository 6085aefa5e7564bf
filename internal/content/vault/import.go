package vault

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/internal/content/document"
)

// File is one document of an Import.
type File struct {
	Path string
	Mode fs.FileMode
	Time time.Time
	// Open may be called while other files are still being read.
	Open func() (io.ReadCloser, error)
}

// Import writes many files, in parallel and behind live edits. A file that
// equals its document's current version adds none, so an import that failed can
// be run again. It stops at the first error. If done is set it is called for
// each file, one at a time.
func (v *Vault) Import(ctx context.Context, in Scope, files iter.Seq2[File, error], done func(Entry)) error {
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
			if err != nil {
				return fmt.Errorf("import %q: %w", file.Path, err)
			}
			if done != nil {
				reporting.Lock()
				defer reporting.Unlock()
				done(entry)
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
		if err == nil && e.base != nil && e.listed() == nil && e.meta.Mode == e.base.Mode && written.Content.Same(e.base.Content) {
			err = errUnchanged
		}
		return written, err
	})
}
