package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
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
	var pending error
	out, err = do[Out](ctx, c, request{method: http.MethodPost, path: path, contentType: ContentJSON, body: bytes.NewReader(body), accepted: func(h http.Header) {
		reason, _ := url.ParseQuery(h.Get(HeaderPending)) // the status alone says enough
		pending = &Error{Code: CodeTimeout, Message: reason.Get("message"), Hint: reason.Get("hint")}
	}})
	return out, cmp.Or(err, pending)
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
