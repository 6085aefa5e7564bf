package documents

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/app/audience"
	"harborline/internal/app/describe"
	"harborline/internal/app/progress"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Import writes many files as bulk traffic, then waits for them all. A file
// that equals its document's current version adds nothing, and one is left out if its name cannot be a path, or it would undo what has happened to its document since.
func (s *Service) Import(ctx context.Context, scope string, files iter.Seq2[schema.File, error], opts schema.WriteOptions) (schema.Imported, error) {
	wait, err := progress.NewWait(opts)
	if err != nil {
		return schema.Imported{}, err
	}
	in, err := s.Names.Scope(scope)
	if err != nil {
		return schema.Imported{}, err
	}
	if err := cmp.Or(s.Names.Require(in, authority.Write), s.Catalog.CheckNotGuestGroup(in, anotherDocument)); err != nil {
		return schema.Imported{}, err
	}
	unknown := func() bool { return false } // Any of the files may have a document already.
	s.Arrival.AwaitArrival(ctx, in, unknown)
	if err := s.Arrival.AwaitDocuments(ctx, in, unknown); err != nil {
		return schema.Imported{}, err
	}
	judge, err := s.newImportJudge(in)
	if err != nil {
		return schema.Imported{}, err
	}
	var (
		mu       sync.Mutex
		versions []item.ID
		written  []importedFile
	)
	out := schema.Imported{State: schema.Replicated, Documents: []schema.Written{}}
	done := func(entry vault.Entry, hash uint64) {
		mu.Lock()
		defer mu.Unlock()
		versions, out.Documents = append(versions, entry.Version), append(out.Documents, describe.Written(entry))
		written = append(written, importedFile{nameprint(entry.Path), fingerprint(hash), entry.Resource})
	}
	leaveOut := func(path, reason string) {
		mu.Lock()
		defer mu.Unlock()
		out.LeftOut = append(out.LeftOut, schema.LeftOut{Path: path, Reason: reason})
	}
	named := func(yield func(schema.File, error) bool) {
		for file, err := range files {
			err = cmp.Or(err, schema.CheckDocumentSize(file.Size), audience.CheckSize(in, file.Size))
			if err == nil {
				err = s.Moves().Vacate(ctx, in, file.Path)
			}
			if bad := document.CheckPath(file.Path); err == nil && bad != nil {
				leaveOut(file.Path, bad.Error())
			} else if !yield(file, err) {
				return
			}
		}
	}
	passed := s.Disclosure.Guard().PassAll(ctx, in, opts.Consent, s.allBesideEarlier(in, named), &out.Removed)
	err = judge.write(ctx, passed, done, leaveOut)
	s.Life.LogFailure("remembering an import", s.rememberImport(in.ID, written))
	if err != nil {
		if len(versions) == 0 {
			return schema.Imported{}, err
		}
		stopped := *describe.Error(err)
		stopped.Message = fmt.Sprintf("the import stopped after %d of its files, which stay: %s", len(versions), stopped.Message)
		return schema.Imported{}, &stopped
	}
	reached := func(i int, state schema.State) {
		if out.Documents[i].State = state; !state.Reached(out.State) {
			out.State = state
		}
	}
	if err := s.Progress.AwaitAll(ctx, in.Space, wait, versions, reached); err != nil {
		out.Trouble = describe.Error(err).Message
	}
	slices.SortStableFunc(out.Documents, func(a, b schema.Written) int { return cmp.Compare(a.Path, b.Path) })
	return out, opts.Explain(out.State, out.Trouble)
}

// write seals files that come one after another in parallel, by holding each in memory.
// A large file is instead written as it arrives, so that memory does not follow its size.
func (j importJudge) write(ctx context.Context, files iter.Seq2[schema.File, error], done func(_ vault.Entry, hash uint64), leaveOut func(path, reason string)) error {
	return j.Vault.Import(ctx, j.in, func(yield func(vault.File, error) bool) {
		for file, err := range files {
			next, hash := vault.File{Path: file.Path, Time: file.Time, Mode: plainMode}, xxhash.New()
			if file.Executable {
				next.Mode = ExecutableMode
			}
			next.Done = func(entry vault.Entry) { done(entry, hash.Sum64()) }
			next.Check = func(over item.ResourceID) error {
				reason, err := j.whyLeftOut(candidate{file.Path, file.Time, file.Size, hash.Sum64()}, over)
				if err != nil || reason == "" {
					return err
				}
				leaveOut(file.Path, reason)
				return vault.ErrLeftOut
			}
			switch {
			case err != nil:
			case file.Size > maxBufferedFile:
				next.Open = func() (io.ReadCloser, error) { return io.NopCloser(io.TeeReader(file.Content, hash)), nil }
				if err = j.Vault.Import(ctx, j.in, func(yield func(vault.File, error) bool) { yield(next, nil) }); err == nil {
					continue
				}
			default:
				data := make([]byte, max(0, file.Size))
				_, err = io.ReadFull(io.TeeReader(file.Content, hash), data)
				next.Open = func() (io.ReadCloser, error) { return buffered{bytes.NewReader(data)}, nil }
			}
			if !yield(next, err) || err != nil {
				return
			}
		}
	})
}

// buffered is a file in memory. Unlike [io.NopCloser], it lets the chunker see the length.
type buffered struct{ *bytes.Reader }

func (buffered) Close() error { return nil }
