package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"net/url"

	"harborline/schema"
)

type (
	// AccessChange is one grant or cut in a space's history.
	AccessChange = schema.AccessChange
	// PastReadersRequest asks who could read at some time in a period.
	PastReadersRequest = schema.PastReadersRequest
	// PastReaders is who could read in a period.
	PastReaders = schema.PastReaders
)

// AccessLog lists the changes of access that concern a scope, the oldest first. It takes an admin of the space.
func (c *Client) AccessLog(ctx context.Context, target string) ([]AccessChange, error) {
	return get[[]AccessChange](ctx, c, "/v1/access-log", url.Values{"target": {target}})
}

// AccessLogPages is AccessLog in pages of up to size changes, for a space with a long past. An empty log is one empty page.
func (c *Client) AccessLogPages(ctx context.Context, target string, size int) iter.Seq2[[]AccessChange, error] {
	return func(yield func([]AccessChange, error) bool) {
		resp, err := c.open(ctx, request{method: http.MethodGet, path: "/v1/access-log", query: url.Values{"target": {target}}})
		if err != nil {
			yield(nil, err)
			return
		}
		defer resp.Body.Close()
		var page []AccessChange
		list := json.NewDecoder(resp.Body)
		for _, err = list.Token(); err == nil && list.More(); {
			if len(page) >= max(size, 1) {
				if !yield(page, nil) {
					return
				}
				page = nil
			}
			page = append(page, AccessChange{})
			err = list.Decode(&page[len(page)-1])
		}
		if err == nil {
			_, err = list.Token()
		}
		if err != nil {
			page, err = nil, fmt.Errorf("reading the peer's answer: %w", err)
		}
		yield(page, err)
	}
}

// PastReaders lists who could read a scope or a document in a period. It takes an admin of the space.
func (c *Client) PastReaders(ctx context.Context, req PastReadersRequest) (PastReaders, error) {
	return post[PastReaders](ctx, c, "/v1/past-readers", req)
}
