package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
)

// Waiting says how long a change that takes access away waits for other peers.
type Waiting struct {
	// NoWait returns as soon as the change is on this device's disk, with no error if it is unconfirmed.
	NoWait bool `json:"no_wait,omitempty"`
	// Timeout bounds the wait (default 10 s). The peer keeps trying afterwards.
	Timeout Duration `json:"timeout,omitempty"`
}

// Confirmation says how far a change that takes access away has come.
type Confirmation struct {
	// Confirmed is set once it is on the disks of more than half of the space's
	// hosts; in a space without hosts, once it is on another device.
	Confirmed bool `json:"confirmed"`
	// Hosts is how many hosts the space has, with those whose dismissal is in question.
	Hosts int `json:"hosts"`
	// HeldBy are the other peers that have it.
	HeldBy []Holder `json:"held_by"`
}

// Holder is a peer that has a change.
type Holder struct {
	Device string `json:"device"`
	// Name is that of the device's person, if it is known.
	Name string `json:"name,omitempty"`
	Host bool   `json:"host,omitempty"`
}

// HeaderPending comes with the status 202: a change was made, and stands, but is not yet
// confirmed. It has the reason, in the form of a query with the keys message and hint.
const HeaderPending = "Harborline-Pending"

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
