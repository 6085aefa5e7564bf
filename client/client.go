// Package client drives a running Harborline peer through the Unix socket in
// its home, and defines the types of the peer's HTTP API.
//
//	c := client.New(home)
//	defer c.Close()
//	w, err := c.Put(ctx, client.Doc{Scope: "newsroom/desk", Path: "draft.md"}, file, client.WriteOptions{})
//
// IDs are lower-case hex. A scope is written SPACE[/GROUP...], each part by
// name or ID; the ID of a group is also enough by itself, and SPACE/@public is
// the space's public scope. A person ("who") is a contact's name, a person ID,
// a card, or "me".
//
// Every failure that the peer reports is an [*Error].
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"

	"harborline/schema"
)

// Client talks to one peer. It is safe for concurrent use and keeps its
// connections open between calls.
type Client struct {
	transport http.RoundTripper
}

// New returns a client for the peer that runs in home. It connects on first use.
func New(home string) *Client { return Over(newSocketTransport(home)) }

// Over returns a client that sends its requests through transport.
func Over(transport http.RoundTripper) *Client {
	return &Client{transport: transport}
}

// Close drops idle connections. Open streams are closed by their owners.
func (c *Client) Close() {
	if t, ok := c.transport.(interface{ CloseIdleConnections() }); ok {
		t.CloseIdleConnections()
	}
}

// request describes one call to the API.
type request struct {
	method, path string
	query        url.Values
	contentType  string
	body         io.Reader
	// from, unless zero, asks for the content from that byte on.
	from int64
	// accepted, if set, is given the header of an answer whose status is 202.
	accepted func(http.Header)
}

// open sends a request and returns a successful response, whose body the caller closes.
func (c *Client) open(ctx context.Context, r request) (*http.Response, error) {
	target := "http://harborline" + r.path
	if len(r.query) > 0 {
		target += "?" + r.query.Encode()
	}
	req, err := http.NewRequestWithContext(ctx, r.method, target, r.body)
	if err != nil {
		return nil, err
	}
	if r.contentType != "" {
		req.Header.Set("Content-Type", r.contentType)
	}
	if r.from != 0 {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-", r.from))
	}
	if req.Body != nil && req.Body != http.NoBody {
		lent := &loan{ReadCloser: io.NopCloser(r.body)} // The transport would close the caller's file.
		req.Body = lent
		defer lent.end(canRewind(r.body))
	}
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	tellIfStale(ctx, resp.Header)
	if resp.StatusCode < http.StatusMultipleChoices {
		return resp, nil
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, Errorf(CodeInvalid, "the content has no byte %d", r.from)
	}
	var failure Failure
	if err := decodeAnswer(resp, &failure); err != nil || failure.Error == nil {
		return nil, Errorf(CodeInternal, "the peer answered %q", resp.Status).
			WithHint("check that the peer and this program are the same version")
	}
	return nil, failure.Error
}

// do sends a request and decodes its JSON answer.
func do[Out any](ctx context.Context, c *Client, r request) (Out, error) {
	if r.method == http.MethodGet {
		return exchange[Out](ctx, c, r)
	}
	var sent atomic.Bool
	trace := httptrace.ClientTrace{WroteRequest: func(info httptrace.WroteRequestInfo) { sent.Store(info.Err == nil) }}
	out, err := exchange[Out](httptrace.WithClientTrace(ctx, &trace), c, r)
	if err != nil && CodeOf(err) == "" && sent.Load() {
		err = fmt.Errorf("%w: %w", Errorf(CodeInDoubt, "handed to the peer but not confirmed, so it may yet take effect").
			WithHint("check that the peer is running, and look whether it was done before you do it again"), err)
	}
	return out, err
}

func exchange[Out any](ctx context.Context, c *Client, r request) (Out, error) {
	var out Out
	resp, err := c.open(ctx, r)
	if err != nil {
		return out, err
	}
	defer resp.Body.Close()
	if err := decodeAnswer(resp, &out); err != nil {
		return out, fmt.Errorf("reading the peer's answer: %w", err)
	}
	if r.accepted != nil && resp.StatusCode == http.StatusAccepted {
		r.accepted(resp.Header)
	}
	return out, nil
}

// get reads a JSON value.
func get[Out any](ctx context.Context, c *Client, path string, query url.Values) (Out, error) {
	return do[Out](ctx, c, request{method: http.MethodGet, path: path, query: query})
}

// post sends a JSON value and reads one.
func post[Out any](ctx context.Context, c *Client, path string, in any) (Out, error) {
	body, err := json.Marshal(in)
	if err != nil {
		var zero Out
		return zero, err
	}
	return do[Out](ctx, c, request{method: http.MethodPost, path: path, contentType: ContentJSON, body: bytes.NewReader(body)})
}

// Done is [schema.Done].
type Done = schema.Done

// command sends a JSON value to an operation that answers [Done].
func (c *Client) command(ctx context.Context, path string, in any) error {
	_, err := post[Done](ctx, c, path, in)
	return err
}

// params builds a query from name and value pairs, leaving out empty values.
func params(pairs ...string) url.Values {
	q := make(url.Values, len(pairs)/2)
	for i := 0; i+1 < len(pairs); i += 2 {
		if pairs[i+1] != "" {
			q.Set(pairs[i], pairs[i+1])
		}
	}
	return q
}

// flag is the query value of a boolean; false is left out.
func flag(on bool) string {
	if on {
		return "true"
	}
	return ""
}

// These constants are described in package [schema].
const (
	ContentJSON   = schema.ContentJSON
	ContentBinary = schema.ContentBinary
	ContentFrames = schema.ContentFrames
)
