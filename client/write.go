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
	"strconv"
	"strings"
	"time"

	"harborline/schema"
)

func writeParams(o WriteOptions, doc Doc, more ...string) url.Values {
	if !o.Time.IsZero() {
		more = append(more, "time", o.Time.Format(time.RFC3339Nano))
	}
	if o.Size > 0 {
		more = append(more, "size", strconv.FormatInt(o.Size, 10))
	}
	more = append(more, "confirmed", flag(o.Confirmed), "answers", o.Answers, "keep_metadata", flag(o.KeepMetadata), "bring_back", flag(o.BringBack))
	return docParams(doc, append(more, "executable", flag(o.Executable), "wait", string(o.Wait), "timeout", nanoseconds(o.Timeout),
		"base", o.Base, "fork", flag(o.Fork), "merge", strings.Join(o.Merge, ","), "create", flag(o.Create))...)
}

func (c *Client) write(ctx context.Context, r request, opts WriteOptions) (Written, error) {
	w, err := do[Written](ctx, c, r)
	if err != nil {
		return w, err
	}
	return w, cmp.Or(w.Takedown.Check(opts.Wait), opts.Explain(w.State, w.Trouble), w.Err())
}

// Put writes content as a new version of doc, creating the document if need
// be. It streams, and only the chunks that changed are stored and sent.
func (c *Client) Put(ctx context.Context, doc Doc, content io.Reader, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPut, path: "/v1/content", query: writeParams(opts, doc), contentType: ContentBinary, body: content}, opts)
}

// Remove deletes a document. Its history stays.
func (c *Client) Remove(ctx context.Context, doc Doc, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodDelete, path: "/v1/document", query: writeParams(opts, doc)}, opts)
}

// Move renames a document. A move to another scope makes a new document there,
// without the history, and deletes the old one for good. It never overwrites.
func (c *Client) Move(ctx context.Context, from, to Doc, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/move", query: writeParams(opts, from, "to_scope", to.Scope, "to_path", to.Path)}, opts)
}

// Restore makes an earlier version's text current again, by writing it anew on top of every concurrent version.
func (c *Client) Restore(ctx context.Context, doc Doc, version string, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/restore", query: writeParams(opts, doc, "version", version)}, opts)
}

// Accept takes the changes of a set-aside version into the current text. Where others
// have changed the same sentence since, theirs stays, and the version becomes a conflict copy.
func (c *Client) Accept(ctx context.Context, doc Doc, version string, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/set-aside/accept", query: writeParams(opts, doc, "version", version)}, opts)
}

// Decline ends the review of a set-aside version, and leaves the document as it is. The version stays in the history.
func (c *Client) Decline(ctx context.Context, doc Doc, version string, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/set-aside/decline", query: writeParams(opts, doc, "version", version)}, opts)
}

// Settle joins a document's concurrent versions in one. A text that does not merge becomes a conflict copy.
func (c *Client) Settle(ctx context.Context, doc Doc, opts WriteOptions) (Written, error) {
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/settle", query: writeParams(opts, doc)}, opts)
}

// Await waits until a version has reached opts.Wait, and returns its state.
func (c *Client) Await(ctx context.Context, scope, version string, opts WriteOptions) (State, error) {
	p, err := get[Progress](ctx, c, "/v1/state", writeParams(opts, Doc{Scope: scope}, "version", version))
	if err != nil {
		return "", err
	}
	return p.State, opts.Check(p.State)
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
	return c.write(ctx, request{method: http.MethodPost, path: "/v1/commit", query: writeParams(opts, doc), contentType: ContentFrames, body: body}, opts)
}

// Import writes many files into a scope in one streamed request, as bulk
// traffic that does not delay live edits. Of opts, only Wait, Timeout, BringBack and Consent
// apply, and the wait starts after the last file. If it fails midway, the
// files before the failure stay; importing again is harmless. A file whose name
// cannot be a path is left out, and so is one that may undo a later change,
// unless BringBack is set. The result then comes with an error.
func (c *Client) Import(ctx context.Context, scope string, files iter.Seq2[File, error], opts WriteOptions) (Imported, error) {
	r, w := io.Pipe()
	sent := make(chan error, 1)
	go func() {
		err := writeFiles(w, files)
		sent <- err
		_ = w.CloseWithError(err)
	}()
	out, err := do[Imported](ctx, c, request{method: http.MethodPost, path: "/v1/import", query: writeParams(opts, Doc{Scope: scope}), contentType: ContentFrames, body: r})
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

// CheckPut fails with [CodeHeld] if [Client.Put] would, and writes nothing. Use it to ask about several files before sending any.
func (c *Client) CheckPut(ctx context.Context, doc Doc, content io.Reader) error {
	_, err := do[struct{}](ctx, c, request{method: http.MethodPost, path: "/v1/guard", query: docParams(doc), contentType: ContentBinary, body: io.NopCloser(content)})
	return err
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

type (
	// WriteOptions is [schema.WriteOptions].
	WriteOptions = schema.WriteOptions
	// Written is [schema.Written].
	Written = schema.Written
	// Progress is [schema.Progress].
	Progress = schema.Progress
	// Outstanding is [schema.Outstanding].
	Outstanding = schema.Outstanding
	// Piece is [schema.Piece].
	Piece = schema.Piece
	// CommitHeader is [schema.CommitHeader].
	CommitHeader = schema.CommitHeader
	// File is [schema.File].
	File = schema.File
	// Imported is [schema.Imported].
	Imported = schema.Imported
	// LeftOut is [schema.LeftOut].
	LeftOut = schema.LeftOut
)

// These constants are described in package [schema].
const (
	CodeMoved      = schema.CodeMoved
	CodeInDoubt    = schema.CodeInDoubt
	DefaultTimeout = schema.DefaultTimeout
)

// NewChunk is [schema.NewChunk].
func NewChunk(data []byte) Piece { return schema.NewChunk(data) }

// Keep is [schema.Keep].
func Keep(from, count int) Piece { return schema.Keep(from, count) }

// KeepAll is [schema.KeepAll].
func KeepAll() Piece { return schema.KeepAll() }
