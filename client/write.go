package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// The error codes of writes alone.
const (
	CodeMoved   Code = "moved"    // the document has gone to another scope
	CodeInDoubt Code = "in_doubt" // all of the request was sent and no answer came, so it may have taken effect
)

// DefaultTimeout is how long a write waits for its state unless told otherwise.
const DefaultTimeout = 30 * time.Second

// WriteOptions controls a write. The zero value builds on whatever is current
// and waits up to [DefaultTimeout] for [Saved].
type WriteOptions struct {
	// Wait is the state to wait for. If it is not reached in time, the write
	// stands, and its result is returned together with an error of [CodeTimeout].
	Wait    State
	Timeout time.Duration
	// Base is the version that the application edited. If another has become
	// current since, the write fails with [CodeConflict], unless Fork is set.
	Base string
	// Fork writes on Base even if it is no longer current, which makes
	// concurrent versions.
	Fork bool
	// Merge lists further parents: concurrent versions that this write resolves.
	Merge []string
	// Create fails with [CodeConflict] if the path is taken.
	Create bool
	// Time is the modification time to record (default: now).
	Time time.Time
	// Executable marks the document as a program, for synced folders.
	Executable bool
	// Consent answers an error of [CodeHeld].
	Consent
}

func (o WriteOptions) params(doc Doc, more ...string) url.Values {
	if !o.Time.IsZero() {
		more = append(more, "time", o.Time.Format(time.RFC3339Nano))
	}
	more = append(more, "confirmed", flag(o.Confirmed), "keep_metadata", flag(o.KeepMetadata))
	return doc.params(append(more, "executable", flag(o.Executable), "wait", string(o.Wait), "timeout", nanoseconds(o.Timeout),
		"base", o.Base, "fork", flag(o.Fork), "merge", strings.Join(o.Merge, ","), "create", flag(o.Create))...)
}

// Check returns an error of [CodeTimeout] if got is short of the state to wait for.
func (o WriteOptions) Check(got State) error { return o.Explain(got, "") }

// Explain is Check for a write whose result may have a Trouble.
func (o WriteOptions) Explain(got State, trouble string) error {
	want := o.Wait
	if want == "" {
		want = Saved
	}
	if got.Reached(want) {
		return nil
	}
	if trouble != "" {
		trouble = ": " + trouble
	}
	return Errorf(CodeTimeout, "done here, not yet confirmed: the write is %s, but not yet %s%s", got, want, trouble).
		WithHint("the peer keeps trying; `harborline status` shows which peers are in reach")
}

// Written is the result of a write.
type Written struct {
	Resource string `json:"resource"`
	Version  string `json:"version"`
	State    State  `json:"state"`
	// Blobs are the hashes of the blobs that the write added.
	Blobs []string `json:"blobs"`
	Path  string   `json:"path"`
	// Removed is the metadata that was left out, if a cleaned copy was written.
	Removed []Warning `json:"removed,omitempty"`
	// Takedown is set if the write withdraws a public document.
	Takedown *Takedown `json:"takedown,omitempty"`
	// ConflictCopy is the path of a new document that has what did not merge.
	ConflictCopy string `json:"conflict_copy,omitempty"`
	// Trouble is what kept the write from its state, if more than time did.
	Trouble string `json:"trouble,omitempty"`
}

func (c *Client) write(ctx context.Context, r request, opts WriteOptions) (Written, error) {
	w, err := do[Written](ctx, c, r)
	if err != nil {
		return w, err
	}
	return w, cmp.Or(w.Takedown.Check(opts.Wait), opts.Explain(w.State, w.Trouble))
}

// Put writes content as a new version of doc, creating the document if need
// be. It streams, and only the chunks that changed are stored and sent.
func (c *Client) Put(ctx context.Context, doc Doc, content io.Reader, opts WriteOptions) (Written, error) {
	if _, ok := content.(io.Closer); ok {
		content = io.NopCloser(content) // the transport would close the caller's file
	}
	return c.write(ctx, request{method: http.MethodPut, path: "/v1/content", query: opts.params(doc), contentType: ContentBinary, body: content}, opts)
}

// Remove deletes a document. Its history stays.
func (c *Client) Remove(ctx context.Context, doc Doc, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodDelete, path: "/v1/document", query: opts.params(doc)}, opts)
}

// Move renames a document. A move to another scope makes a new document there,
// without the history, and deletes the old one for good. It never overwrites.
func (c *Client) Move(ctx context.Context, from, to Doc, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/move", query: opts.params(from, "to_scope", to.Scope, "to_path", to.Path)}, opts)
}

// Restore makes an earlier version's text current again, by writing it anew on top of every concurrent version.
func (c *Client) Restore(ctx context.Context, doc Doc, version string, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/restore", query: opts.params(doc, "version", version)}, opts)
}

// Accept takes the changes of a set-aside version into the current text. Where others
// have changed the same sentence since, theirs stays, and the version becomes a conflict copy.
func (c *Client) Accept(ctx context.Context, doc Doc, version string, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/set-aside/accept", query: opts.params(doc, "version", version)}, opts)
}

// Decline ends the review of a set-aside version, and leaves the document as it is. The version stays in the history.
func (c *Client) Decline(ctx context.Context, doc Doc, version string, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/set-aside/decline", query: opts.params(doc, "version", version)}, opts)
}

// Settle joins a document's concurrent versions in one. A text that does not merge becomes a conflict copy.
func (c *Client) Settle(ctx context.Context, doc Doc, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/settle", query: opts.params(doc)}, opts)
}

// Progress is the state of one version.
type Progress struct {
	State State `json:"state"`
}

// Await waits until a version has reached opts.Wait, and returns its state.
func (c *Client) Await(ctx context.Context, scope, version string, opts WriteOptions) (State, error) {
	p, err := get[Progress](ctx, c, "/v1/state", opts.params(Doc{Scope: scope}, "version", version))
	if err != nil {
		return "", err
	}
	return p.State, opts.Check(p.State)
}

// Piece is part of a commit: one new chunk, or a run of the base version's
// chunks. Make one with [NewChunk], [Keep] or [KeepAll].
type Piece struct {
	// Size is the length of a new chunk.
	Size int `json:"size,omitempty"`
	// From and Count select chunks of the base. A Count of -1 runs to the end.
	From  int `json:"from,omitempty"`
	Count int `json:"count,omitempty"`
	// Data is the new chunk.
	Data []byte `json:"-"`
}

// NewChunk is a piece that becomes exactly one new blob.
func NewChunk(data []byte) Piece { return Piece{Size: len(data), Data: data} }

// Keep is a piece that reuses count chunks of the base, starting at index from.
func Keep(from, count int) Piece { return Piece{From: from, Count: count} }

// KeepAll is a piece that reuses every chunk of the base, if there is a base.
func KeepAll() Piece { return Piece{Count: -1} }

// CommitHeader is the JSON line that starts the body of a commit. The bytes of
// the new chunks follow it, in order.
type CommitHeader struct {
	Pieces []Piece `json:"pieces"`
}

// Commit writes a version from chunks that the application cut itself. The
// base is opts.Base, or else the current version.
func (c *Client) Commit(ctx context.Context, doc Doc, pieces []Piece, opts WriteOptions) (Written, error) {
	size := 32 * (1 + len(pieces))
	for _, p := range pieces {
		size += len(p.Data)
	}
	body := bytes.NewBuffer(make([]byte, 0, size))
	if err := json.NewEncoder(body).Encode(CommitHeader{Pieces: pieces}); err != nil {
		return Written{}, err
	}
	for _, p := range pieces {
		body.Write(p.Data)
	}
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/commit", query: opts.params(doc), contentType: ContentFrames, body: body}, opts)
}

// File is one file of an import. In the request it is a JSON line followed by Size bytes.
type File struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Time and Executable are as in [WriteOptions].
	Time       time.Time `json:"time,omitzero"`
	Executable bool      `json:"executable,omitempty"`
	// Content is read before the next file is asked for, and is not closed.
	Content io.Reader `json:"-"`
}

// Imported is the result of an import.
type Imported struct {
	// State is the lowest state among the documents.
	State     State     `json:"state"`
	Documents []Written `json:"documents"`
	// Removed is the metadata that was left out of cleaned copies.
	Removed []Warning `json:"removed,omitempty"`
	// LeftOut are the files that could not be imported.
	LeftOut []LeftOut `json:"left_out,omitempty"`
	// Trouble is as in [Written].
	Trouble string `json:"trouble,omitempty"`
}

// LeftOut is a file that an import went on without.
type LeftOut struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// Import writes many files into a scope in one streamed request, as bulk
// traffic that does not delay live edits. Of opts, only Wait, Timeout and Consent
// apply, and the wait starts after the last file. If it fails midway, the
// files before the failure stay; importing again is harmless. A file whose name
// cannot be a path is left out, and the result then comes with an error.
func (c *Client) Import(ctx context.Context, scope string, files iter.Seq2[File, error], opts WriteOptions) (Imported, error) {
	r, w := io.Pipe()
	sent := make(chan error, 1)
	go func() {
		err := writeFiles(w, files)
		sent <- err
		_ = w.CloseWithError(err)
	}()
	out, err := do[Imported](ctx, c, request{method: http.MethodPost, path: "/v1/import", query: opts.params(Doc{Scope: scope}), contentType: ContentFrames, body: r})
	_ = r.Close()
	if sendErr := <-sent; sendErr != nil && CodeOf(err) == "" && ctx.Err() == nil {
		return out, sendErr
	}
	if err != nil {
		return out, err
	}
	if len(out.LeftOut) > 0 {
		return out, Errorf(CodeInvalid, "all but %d of the files were imported: %s", len(out.LeftOut), out.LeftOut[0].Reason)
	}
	return out, opts.Explain(out.State, out.Trouble)
}

func writeFiles(w io.Writer, files iter.Seq2[File, error]) error {
	buffered := bufio.NewWriterSize(w, 256<<10)
	lines := json.NewEncoder(buffered)
	for file, err := range files {
		if err != nil {
			return err
		}
		if err := lines.Encode(file); err != nil {
			return err
		}
		if _, err := io.CopyN(buffered, file.Content, file.Size); err != nil {
			return fmt.Errorf("sending %q: %w", file.Path, err)
		}
	}
	return buffered.Flush()
}
