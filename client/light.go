package client

import (
	"context"

	"harborline/schema"
)

type (
	// PinRequest pins a document on this device, or unpins it.
	PinRequest = schema.PinRequest
	// Light describes a device whose spaces do not fit its budget or its disk.
	Light = schema.Light
	// Neighbours is what a device has exchanged with colleagues' devices.
	Neighbours = schema.Neighbours
)

// Pin keeps a document on this device whatever its budget, with its history, or stops doing so.
// It does not wait for the content: the document is OnlineOnly until that has come.
func (c *Client) Pin(ctx context.Context, doc Doc, pinned bool) (Document, error) {
	return post[Document](ctx, c, "/v1/pin", PinRequest{Doc: doc, Pinned: pinned})
}
