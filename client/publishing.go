package client

import (
	"cmp"
	"context"
	"net/http"

	"harborline/schema"
)

// Publish makes or updates the public copy of a document, which takes an admin
// of the space. Check Held in the result. A wait that runs out gives the result
// and an error of [CodeTimeout].
func (c *Client) Publish(ctx context.Context, req PublishRequest) (Published, error) {
	p, err := post[Published](ctx, c, "/v1/publications", req)
	if err != nil || p.Held {
		return p, err
	}
	return p, WriteOptions{Wait: req.Wait}.Explain(p.State, p.Trouble)
}

// PreviewPublic opens what [Client.Publish] would give the public of a version, or of the current one if version is empty.
func (c *Client) PreviewPublic(ctx context.Context, doc Doc, version string) (*Content, error) {
	query := docParams(doc)
	if version != "" {
		query.Set("version", version)
	}
	return c.content(ctx, request{method: http.MethodGet, path: "/v1/publication/preview", query: query})
}

// Publications lists the public documents of a space, or of all if space is empty.
func (c *Client) Publications(ctx context.Context, space string) ([]Publication, error) {
	return get[[]Publication](ctx, c, "/v1/publications", params("space", space))
}

// PublicCopy returns the public copy of a document, or fails with [CodeNotFound].
func (c *Client) PublicCopy(ctx context.Context, doc Doc) (Publication, error) {
	return get[Publication](ctx, c, "/v1/publication", docParams(doc))
}

// Withdraw makes hosts stop serving a public document, and followers drop their copies.
// If most hosts have not confirmed that in time, the result comes with an error of [CodeTimeout].
func (c *Client) Withdraw(ctx context.Context, req WithdrawRequest) (Written, error) {
	w, err := post[Written](ctx, c, "/v1/publications/withdraw", req)
	if err != nil {
		return w, err
	}
	return w, cmp.Or(w.Takedown.Check(req.Wait), WriteOptions{Wait: req.Wait}.Check(w.State))
}

// Follow fetches a public document now, and keeps the copy current from then on. It takes no membership.
func (c *Client) Follow(ctx context.Context, link string) (Followed, error) {
	return post[Followed](ctx, c, "/v1/following", FollowRequest{Link: link})
}

// Following lists the followed documents, by name.
func (c *Client) Following(ctx context.Context) ([]Followed, error) {
	return get[[]Followed](ctx, c, "/v1/following", nil)
}

// Unfollow forgets a followed document and deletes its copy.
func (c *Client) Unfollow(ctx context.Context, link string) error {
	return c.command(ctx, "/v1/following/stop", FollowRequest{Link: link})
}

// GetFollowed opens the copy of a followed document. The caller closes it.
func (c *Client) GetFollowed(ctx context.Context, resource string) (*Content, error) {
	return c.content(ctx, request{method: http.MethodGet, path: "/v1/following/content", query: params("resource", resource)})
}

type (
	// PublishRequest is [schema.PublishRequest].
	PublishRequest = schema.PublishRequest
	// Publication is [schema.Publication].
	Publication = schema.Publication
	// Published is [schema.Published].
	Published = schema.Published
	// Takedown is [schema.Takedown].
	Takedown = schema.Takedown
	// WithdrawRequest is [schema.WithdrawRequest].
	WithdrawRequest = schema.WithdrawRequest
	// Followed is [schema.Followed].
	Followed = schema.Followed
	// FollowRequest is [schema.FollowRequest].
	FollowRequest = schema.FollowRequest
)
