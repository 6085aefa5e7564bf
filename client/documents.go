package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"harborline/schema"
)

func docParams(d Doc, more ...string) url.Values {
	return params(append(more, "scope", d.Scope, "path", d.Path, "resource", d.Resource)...)
}

// List returns the documents of a scope, by path. Groups are separate scopes.
func (c *Client) List(ctx context.Context, scope string, opts ListOptions) ([]Document, error) {
	return get[[]Document](ctx, c, "/v1/documents", params("scope", scope, "prefix", opts.Prefix, "deleted", flag(opts.Deleted), "set_aside", flag(opts.SetAside), "partial", flag(opts.Partial), "undecided", flag(opts.Undecided)))
}

// Stat returns a document's current version and state.
func (c *Client) Stat(ctx context.Context, doc Doc) (Document, error) {
	return get[Document](ctx, c, "/v1/document", docParams(doc))
}

// Log returns a document's history, newest first. It works on deleted documents too.
func (c *Client) Log(ctx context.Context, doc Doc) ([]Version, error) {
	var all []Version
	for page, err := range c.LogPages(ctx, doc, schema.MaxPage) {
		if err != nil {
			return nil, err
		}
		all = append(all, page...)
	}
	return all, nil
}

// LogPages is Log a page at a time. The first has up to size versions, and the later ones grow.
func (c *Client) LogPages(ctx context.Context, doc Doc, size int) iter.Seq2[[]Version, error] {
	return func(yield func([]Version, error) bool) {
		var last Version
		for size = min(max(size, 1), schema.MaxPage); ; size = min(4*size, schema.MaxPage) {
			query := docParams(doc)
			if query.Set("limit", strconv.Itoa(size)); last.Version != "" {
				query.Set("after", last.Version)
			}
			page, err := get[[]Version](ctx, c, "/v1/history", query)
			for i := range page {
				if page[i].Spell == last.Version {
					page[i].Spell = last.Spell
				}
			}
			if !yield(page, err) || err != nil || len(page) < size {
				return
			}
			last = page[len(page)-1]
			doc = Doc{Scope: last.Scope, Resource: last.Resource}
		}
	}
}

// SetAside lists the versions that wait for review in a scope and its groups,
// or everywhere if scope is empty. [Client.Accept] takes one in, and [Client.Decline] does not.
func (c *Client) SetAside(ctx context.Context, scope string) ([]Version, error) {
	return get[[]Version](ctx, c, "/v1/set-aside", params("scope", scope))
}

// Content is the bytes of one version. A read fails, and never returns wrong
// bytes, if part of the version is damaged.
type Content struct {
	io.ReadCloser
	Resource string
	Version  string
	Size     int64
	// SetAside counts the versions that wait for review, if this is the current one.
	SetAside int
	// Clashes counts the texts that were written at the same time, and are not part of this one: concurrent versions and conflict copies.
	Clashes int
}

// wholeBody explains a body that stops short: once it has begun, that is the peer's only way to fail.
type wholeBody struct {
	io.ReadCloser
	read int64
	// cause asks for the rest, and returns the refusal.
	cause func(after int64) error
}

func (b *wholeBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += int64(n); errors.Is(err, io.ErrUnexpectedEOF) {
		if err = b.cause(b.read); CodeOf(err) == "" {
			err = Errorf(CodeUnavailable, "the content ended early: the peer stopped, or could not get the rest in time").WithHint("try again")
		}
	}
	return n, err
}

// Get opens a version of a document, or the current one if version is empty.
// The caller closes it.
func (c *Client) Get(ctx context.Context, doc Doc, version string) (*Content, error) {
	return c.GetFrom(ctx, doc, version, 0)
}

// Download is [Client.Get] for a version that the user keeps as a file. If the document changes, a later
// [Client.Put] that names no base and may bring back what was taken out fails with [CodeHeld].
func (c *Client) Download(ctx context.Context, doc Doc, version string) (*Content, error) {
	return c.content(ctx, request{method: http.MethodGet, path: "/v1/content", query: docParams(doc, "version", version, "download", flag(true))})
}

// GetFrom is [Client.Get] from some byte on. The content's Size is that of the rest.
func (c *Client) GetFrom(ctx context.Context, doc Doc, version string, offset int64) (*Content, error) {
	return c.content(ctx, request{method: http.MethodGet, path: "/v1/content", query: docParams(doc, "version", version), from: offset})
}

func (c *Client) content(ctx context.Context, r request) (*Content, error) {
	resp, err := c.open(ctx, r) //nolint:bodyclose // the caller closes it
	if err != nil {
		return nil, err
	}
	cause := func(after int64) error {
		rest := r
		rest.from += after
		again, err := c.open(ctx, rest)
		if err != nil {
			return err
		}
		return again.Body.Close()
	}
	setAside, _ := strconv.Atoi(resp.Header.Get(HeaderSetAside)) // It is absent if there are none.
	clashes, _ := strconv.Atoi(resp.Header.Get(HeaderClashes))
	return &Content{
		Clashes:    clashes,
		SetAside:   setAside,
		ReadCloser: &wholeBody{ReadCloser: resp.Body, cause: cause},
		Resource:   resp.Header.Get(HeaderResource),
		Version:    resp.Header.Get(HeaderVersion),
		Size:       resp.ContentLength,
	}, nil
}

// ReadAll returns all the bytes of a version, or of the current one if version is empty.
func (c *Client) ReadAll(ctx context.Context, doc Doc, version string) ([]byte, error) {
	content, err := c.Get(ctx, doc, version)
	if err != nil {
		return nil, err
	}
	defer func() { _ = content.Close() }()
	return readBody(content, content.Size)
}

// Chunks lists the chunks of a version in order, or of the current one if version is empty.
func (c *Client) Chunks(ctx context.Context, doc Doc, version string) ([]Chunk, error) {
	return get[[]Chunk](ctx, c, "/v1/chunks", docParams(doc, "version", version))
}

// nanoseconds is the query value of a duration; zero is left out.
func nanoseconds(d time.Duration) string {
	if d == 0 {
		return ""
	}
	return strconv.FormatInt(int64(d), 10) + "ns"
}

type (
	// Doc is [schema.Doc].
	Doc = schema.Doc
	// State is [schema.State].
	State = schema.State
	// Document is [schema.Document].
	Document = schema.Document
	// Version is [schema.Version].
	Version = schema.Version
	// Action is [schema.Action].
	Action = schema.Action
	// ListOptions is [schema.ListOptions].
	ListOptions = schema.ListOptions
	// Chunk is [schema.Chunk].
	Chunk = schema.Chunk
	// Duration is [schema.Duration].
	Duration = schema.Duration
)

// These constants are described in package [schema].
const (
	Pending        = schema.Pending
	Local          = schema.Local
	Saved          = schema.Saved
	Replicated     = schema.Replicated
	MovedHere      = schema.MovedHere
	MovedAway      = schema.MovedAway
	Restored       = schema.Restored
	Accepted       = schema.Accepted
	Declined       = schema.Declined
	Merged         = schema.Merged
	Conflicted     = schema.Conflicted
	Mirrored       = schema.Mirrored
	HeaderResource = schema.HeaderResource
	HeaderVersion  = schema.HeaderVersion
	HeaderSetAside = schema.HeaderSetAside
	HeaderClashes  = schema.HeaderClashes
)

// ParseDoc is [schema.ParseDoc].
func ParseDoc(s string) (Doc, error) { return schema.ParseDoc(s) }
