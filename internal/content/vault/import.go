package vault

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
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
	// Outdated, if set, is called in place of a write that would undo another device's change. The import goes on.
	Outdated func()
}

var errOutdated = errors.New("the file is from before another device's change")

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
			if errors.Is(err, errOutdated) {
				file.Outdated()
				return nil
			} else if err != nil {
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
		overtaken, changed, err := e.overtaken(file)
		if err != nil {
			return document.Written{}, err
		}
		source, sum := io.Reader(content), sha256.New()
		if len(overtaken) > 0 {
			source = io.TeeReader(content, sum)
		}
		written, err := e.draft().Write(source)
		if err != nil || e.base == nil {
			return written, err
		}
		same := written.Content.Same(e.base.Content)
		if same && e.listed() == nil && e.meta.Mode == e.base.Mode {
			return written, errUnchanged
		}
		isFile := func(r Revision) bool { return r.Size == written.Content.Size() && e.mayHaveSum(r, sum.Sum(nil)) }
		if !same && (!file.Time.IsZero() && file.Time.Before(changed) || slices.ContainsFunc(overtaken, isFile)) {
			return written, errOutdated
		}
		return written, nil
	})
}

// overtaken returns the versions before the last that another device wrote, and when that was written.
// A file is outdated if it equals one of them. Its date speaks for those that have been erased or thinned.
func (e *edit) overtaken(file File) (before []Revision, changed time.Time, _ error) {
	if file.Outdated == nil || e.base == nil {
		return nil, changed, nil
	}
	log, err := e.s.v.Log(e.s.Scope, e.base.item.Resource)
	for i, r := range slices.Backward(log) {
		if r.Author != e.s.v.me && !r.SetAside {
			return log[:i], r.Written, nil
		}
	}
	return nil, changed, err
}

// mayHaveSum reports whether a version's content has a SHA-256 sum, or cannot be read here.
func (e *edit) mayHaveSum(r Revision, sum []byte) bool {
	if r.Deleted || r.Locked {
		return false
	}
	hash := sha256.New()
	content, err := e.s.v.Open(e.s.Scope, e.base.item.Resource, r.Version)
	if err == nil {
		_, err = content.WriteTo(hash)
	}
	return err != nil || bytes.Equal(hash.Sum(nil), sum)
}
