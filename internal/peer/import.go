package peer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Import writes many files as bulk traffic, then waits for them all. A file
// that equals its document's current version adds nothing, and one whose name cannot be a path is left out.
func (p *Peer) Import(ctx context.Context, scope string, files iter.Seq2[client.File, error], opts client.WriteOptions) (client.Imported, error) {
	wait, err := newWait(opts)
	if err != nil {
		return client.Imported{}, err
	}
	in, err := p.resolveScope(scope)
	if err != nil {
		return client.Imported{}, err
	}
	if err := p.require(in, authority.Write); err != nil {
		return client.Imported{}, err
	}
	p.awaitArrival(ctx, in, func() bool { return false })
	var (
		mu       sync.Mutex
		versions []item.ID
	)
	out := client.Imported{State: client.Replicated, Documents: []client.Written{}}
	done := func(entry vault.Entry) {
		mu.Lock()
		defer mu.Unlock()
		versions, out.Documents = append(versions, entry.Version), append(out.Documents, describeWritten(entry))
	}
	named := func(yield func(client.File, error) bool) {
		for file, err := range files {
			if bad := document.CheckPath(file.Path); err == nil && bad != nil {
				out.LeftOut = append(out.LeftOut, client.LeftOut{Path: file.Path, Reason: bad.Error()})
			} else if !yield(file, err) {
				return
			}
		}
	}
	passed := p.guard().PassAll(ctx, in, opts.Consent, p.allBesideEarlier(in, named), &out.Removed)
	if err := p.vault.Import(ctx, in, p.readAhead(ctx, in, passed, done), done); err != nil {
		if len(versions) == 0 {
			return client.Imported{}, err
		}
		stopped := *Explain(err)
		stopped.Message = fmt.Sprintf("the import stopped after %d of its files, which stay: %s", len(versions), stopped.Message)
		return client.Imported{}, &stopped
	}
	reached := func(i int, state client.State) {
		if out.Documents[i].State = state; !state.Reached(out.State) {
			out.State = state
		}
	}
	if err := p.await(ctx, in.Space, wait, versions, reached); err != nil {
		out.State, out.Trouble = client.Replicated, Explain(err).Message
		for i, version := range versions {
			reached(i, stateName(p.node.State(in.Space, version)))
		}
	}
	slices.SortStableFunc(out.Documents, func(a, b client.Written) int { return cmp.Compare(a.Path, b.Path) })
	return out, opts.Explain(out.State, out.Trouble)
}

// readAhead turns files that come one after another into files that can be
// sealed in parallel, by holding each in memory. A large file is instead
// written as it arrives, so that memory does not follow its size.
func (p *Peer) readAhead(ctx context.Context, in vault.Scope, files iter.Seq2[client.File, error], done func(vault.Entry)) iter.Seq2[vault.File, error] {
	return func(yield func(vault.File, error) bool) {
		for file, err := range files {
			next, content := vault.File{Path: file.Path, Time: file.Time, Mode: plainMode}, file.Content
			if file.Executable {
				next.Mode = executableMode
			}
			next.Open = func() (io.ReadCloser, error) { return io.NopCloser(content), nil }
			switch {
			case err != nil:
			case file.Size > maxBufferedFile:
				alone := func(yield func(vault.File, error) bool) { yield(next, nil) }
				if err = p.vault.Import(ctx, in, alone, done); err == nil {
					continue
				}
			default:
				data := make([]byte, max(0, file.Size))
				_, err = io.ReadFull(file.Content, data)
				next.Open = func() (io.ReadCloser, error) { return buffered{bytes.NewReader(data)}, nil }
			}
			if !yield(next, err) || err != nil {
				return
			}
		}
	}
}

// buffered is a file in memory. Unlike [io.NopCloser], it lets the chunker see the length.
type buffered struct{ *bytes.Reader }

func (buffered) Close() error { return nil }
