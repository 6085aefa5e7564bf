package client

import (
	"context"
	"io"
	"net/http"

	"harborline/schema"
)

type (
	// Release is [schema.Release].
	Release = schema.Release
	// TrustRequest is [schema.TrustRequest].
	TrustRequest = schema.TrustRequest
	// InstallRequest is [schema.InstallRequest].
	InstallRequest = schema.InstallRequest
	// OfferRequest is [schema.OfferRequest].
	OfferRequest = schema.OfferRequest
)

// KnownRelease says what the peer knows of its cooperative's releases.
func (c *Client) KnownRelease(ctx context.Context) (Release, error) {
	return get[Release](ctx, c, "/v1/release", nil)
}

// CheckForRelease asks community peers for a later one first.
func (c *Client) CheckForRelease(ctx context.Context) (Release, error) {
	return post[Release](ctx, c, "/v1/release/check", Done{})
}

// TrustReleases chooses the key whose releases the peer hears of.
func (c *Client) TrustReleases(ctx context.Context, req TrustRequest) (Release, error) {
	return post[Release](ctx, c, "/v1/release/trust", req)
}

// InstallRelease fetches the latest release, and puts it in the place of the peer's program. It runs from the next start.
func (c *Client) InstallRelease(ctx context.Context, req InstallRequest) (Release, error) {
	return post[Release](ctx, c, "/v1/release/install", req)
}

// OfferRelease gives a community peer a release to pass on. Each program that it lacks follows with [Client.OfferProgram].
func (c *Client) OfferRelease(ctx context.Context, req OfferRequest) (Release, error) {
	return post[Release](ctx, c, "/v1/release/offer", req)
}

// OfferProgram gives it that release's program for one platform.
func (c *Client) OfferProgram(ctx context.Context, platform string, program io.Reader) (Release, error) {
	return do[Release](ctx, c, request{method: http.MethodPost, path: "/v1/release/program", query: params("platform", platform), contentType: ContentBinary, body: program})
}
