package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"harborline/schema"
)

// postChange is post for a change of authority. If that is made but not yet
// confirmed, it returns the result together with an error of [CodeTimeout].
func postChange[Out any](ctx context.Context, c *Client, path string, in any) (out Out, _ error) {
	body, err := json.Marshal(in)
	if err != nil {
		return out, err
	}
	resp, err := c.open(ctx, request{method: http.MethodPost, path: path, contentType: ContentJSON, body: bytes.NewReader(body)})
	if err != nil {
		return out, err
	}
	defer resp.Body.Close()
	if err := decodeAnswer(resp, &out); err != nil {
		return out, fmt.Errorf("reading the peer's answer: %w", err)
	}
	if resp.StatusCode != http.StatusAccepted {
		return out, nil
	}
	reason, _ := url.ParseQuery(resp.Header.Get(HeaderPending)) // the status alone says enough
	return out, &Error{Code: CodeTimeout, Message: reason.Get("message"), Hint: reason.Get("hint")}
}

type (
	// Waiting is [schema.Waiting].
	Waiting = schema.Waiting
	// Confirmation is [schema.Confirmation].
	Confirmation = schema.Confirmation
	// Holder is [schema.Holder].
	Holder = schema.Holder
)

// These constants are described in package [schema].
const (
	HeaderPending = schema.HeaderPending
)
