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

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Import writes many files as bulk traffic, then waits for them all. A file
// that equals its document's current version adds nothing, and one is left out if its name cannot be a path, or it may undo something and the user has not agreed to that.
func (s *Service) Import(ctx context.Context, scope string, files iter.Seq2[schema.File, error], opts schema.WriteOptions) (schema.Imported, error) {
	return s.ImportCopies(ctx, scope, nil, files, opts)
}

// ImportCopies is Import for files of which those at some paths are known to be none of the scope's erased documents.
func (s *Service) ImportCopies(ctx context.Context, scope string, unerased map[string]bool, files iter.Seq2[schema.File, error], opts schema.WriteOptions) (schema.Imported, error) {
	wait, err := awaitsave.NewWait(opts)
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
	judge := s.newImportJudge(in, opts.BringBack)
	judge.unerased = unerased
	var (
		mu       sync.Mutex
		versions []item.ID
	)
	out := schema.Imported{State: schema.Replicated, Documents: []schema.Written{}}
	done := func(entry vault.Entry) {
		mu.Lock()
		defer mu.Unlock()
		versions, out.Documents = append(versions, entry.Version), append(out.Documents, apitypes.Written(entry))
	}
	leaveOut := func(file schema.LeftOut) {
		mu.Lock()
		defer mu.Unlock()
		out.LeftOut = append(out.LeftOut, file)
	}
	named := func(yield func(schema.File, error) bool) {
		for file, err := range files {
			err = cmp.Or(err, schema.CheckDocumentSize(file.Size), audience.CheckSize(in, file.Size))
			if err == nil {
				err = s.Moves().Vacate(ctx, in, file.Path)
			}
			if bad := document.CheckPath(file.Path); err == nil && bad != nil {
				leaveOut(schema.LeftOut{Path: file.Path, Reason: bad.Error()})
			} else if !yield(file, err) {
				return
			}
		}
	}
	passed := s.Disclosure.Guard().PassAll(ctx, in, opts.Consent, s.allBesideEarlier(in, named), s.Home.SpoolDir(), &out.Removed)
	err = judge.write(ctx, passed, done, leaveOut)
	if err != nil {
		if len(versions) == 0 {
			return schema.Imported{}, err
		}
		stopped := *apitypes.Error(err)
		stopped.Message = fmt.Sprintf("the import stopped after %d of its files, which stay: %s", len(versions), stopped.Message)
		return schema.Imported{}, &stopped
	}
	reached := func(i int, state schema.State) {
		if out.Documents[i].State = state; !state.Reached(out.State) {
			out.State = state
		}
	}
	if err := s.Progress.AwaitAll(ctx, in.Space, wait, versions, reached); err != nil {
		out.Trouble = apitypes.Error(err).Message
	}
	slices.SortStableFunc(out.Documents, func(a, b schema.Written) int { return cmp.Compare(a.Path, b.Path) })
	return out, opts.Explain(out.State, out.Trouble)
}

// write seals files that come one after another in parallel, by holding each in memory.
// A large file is instead written as it arrives, so that memory does not follow its size.
func (j *importJudge) write(ctx context.Context, files iter.Seq2[schema.File, error], done func(vault.Entry), leaveOut func(schema.LeftOut)) error {
	return j.Vault.Import(ctx, j.scope.In, func(yield func(vault.File, error) bool) {
		for file, err := range files {
			next, hash := vault.File{Path: file.Path, Time: file.Time, Mode: plainMode}, xxhash.New()
			if file.Executable {
				next.Mode = ExecutableMode
			}
			var data bytes.Buffer
			changes := false
			next.Done = func(entry vault.Entry) {
				if done(entry); changes {
					j.written.Store(entry.Version, nil)
					j.scope.Wrote(entry, data.Bytes())
				}
			}
			next.Check = func(over item.ResourceID) error {
				q, err := j.ask(ctx, file.Path, &revival.File{Size: file.Size, Dated: file.Time, Is: hashesTo(hash.Sum64()), Content: data.Bytes}, over)
				if changes = true; err != nil || q == nil {
					return err
				}
				leaveOut(schema.LeftOut{Path: file.Path, Reason: q.String(), Held: true})
				return vault.ErrLeftOut
			}
			content := io.TeeReader(file.Content, hash)
			switch {
			case err != nil:
			case file.Size > maxBufferedFile:
				if file.Size <= revival.MaxCompared {
					data.Grow(int(file.Size))
					content = io.TeeReader(content, &data)
				}
				next.Open = func() (io.ReadCloser, error) { return io.NopCloser(content), nil }
				next.Streamed = true
			default:
				whole := make([]byte, max(0, file.Size))
				_, err = io.ReadFull(content, whole)
				data = *bytes.NewBuffer(whole)
				next.Open = func() (io.ReadCloser, error) { return buffered{bytes.NewReader(whole)}, nil }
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

func hashesTo(want uint64) func(io.Reader) bool {
	return func(content io.Reader) bool {
		hash := xxhash.New()
		_, err := io.Copy(hash, content)
		return err == nil && hash.Sum64() == want
	}
}
