package client

import (
	"context"
	"errors"
	"io"
	"net/http"

	"harborline/schema"
)

// Grant issues a grant, shares the keys and notifies the person. An error of
// [CodeTimeout] comes with the result, and means that the grant stands.
func (c *Client) Grant(ctx context.Context, req GrantRequest) (Granted, error) {
	return postChange[Granted](ctx, c, "/v1/grants", req)
}

// Revoke cuts access, makes new keys, and waits until the cut is confirmed. If
// the person keeps access by another route, it returns what was done together
// with an error of [CodeStillHasAccess]; otherwise, if the cut is not confirmed
// in time, with one of [CodeTimeout]. The cut stands in both cases, and a dry run is neither.
func (c *Client) Revoke(ctx context.Context, req RevokeRequest) (Revocation, error) {
	out, err := postChange[Revocation](ctx, c, "/v1/revoke", req)
	if e, ok := errors.AsType[*Error](err); ok && e.Revocation != nil {
		out = *e.Revocation
	} else if ok && e.Code == CodeTimeout {
		e.Revocation = new(out)
	}
	return out, err
}

// Can asks whether who has at least the level on target, which is SCOPE or SCOPE:PATH.
// A question whose answer would tell who is in a closed group gets [CodeForbidden].
func (c *Client) Can(ctx context.Context, who string, level Level, target string) (Answer, error) {
	return get[Answer](ctx, c, "/v1/can", params("who", who, "level", string(level), "target", target))
}

// Who lists everyone with access to target, which is SCOPE or SCOPE:PATH.
func (c *Client) Who(ctx context.Context, target string) ([]Access, error) {
	return get[[]Access](ctx, c, "/v1/who", params("target", target))
}

// WhoWithGroups is [Client.Who], followed by the people who are only in groups
// inside target. It covers the groups that this person reads.
func (c *Client) WhoWithGroups(ctx context.Context, target string) ([]Access, error) {
	return get[[]Access](ctx, c, "/v1/who", params("target", target, "groups", flag(true)))
}

// Graph returns what is needed to draw who can see target, and why.
func (c *Client) Graph(ctx context.Context, target string) (Graph, error) {
	return get[Graph](ctx, c, "/v1/graph", params("target", target))
}

// ReviewLateCut accepts a late cut or turns it down. It takes an admin of the space.
// An error of [CodeTimeout] comes with the result, and means that the decision stands.
func (c *Client) ReviewLateCut(ctx context.Context, req LateCutReview) (ReviewedCut, error) {
	return postChange[ReviewedCut](ctx, c, "/v1/late-cuts/review", req)
}

// LateCuts lists the late cuts of a space.
func (c *Client) LateCuts(ctx context.Context, space string) ([]LateCut, error) {
	return get[[]LateCut](ctx, c, "/v1/late-cuts", params("space", space))
}

// Reissue grants again, from this device, what late cuts took away.
func (c *Client) Reissue(ctx context.Context, req ReissueRequest) (Reissued, error) {
	return postChange[Reissued](ctx, c, "/v1/reissue", req)
}

// ExportRecords writes a space's authority records to w, one on each line in base64.
func (c *Client) ExportRecords(ctx context.Context, space string, w io.Writer) error {
	resp, err := c.open(ctx, request{method: http.MethodGet, path: "/v1/records", query: params("space", space)})
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, err = io.Copy(w, resp.Body)
	return err
}

// ImportRecords adds exported records, of any spaces and in any order.
func (c *Client) ImportRecords(ctx context.Context, r io.Reader) (RecordsImported, error) {
	return do[RecordsImported](ctx, c, request{method: http.MethodPost, path: "/v1/records", contentType: "text/plain", body: r})
}

type (
	// Level is [schema.Level].
	Level = schema.Level
	// GrantRequest is [schema.GrantRequest].
	GrantRequest = schema.GrantRequest
	// Granted is [schema.Granted].
	Granted = schema.Granted
	// Grant is [schema.Grant].
	Grant = schema.Grant
	// Names is [schema.Names].
	Names = schema.Names
	// RevokeRequest is [schema.RevokeRequest].
	RevokeRequest = schema.RevokeRequest
	// Revocation is [schema.Revocation].
	Revocation = schema.Revocation
	// Change is [schema.Change].
	Change = schema.Change
	// Drop is [schema.Drop].
	Drop = schema.Drop
	// Holding is [schema.Holding].
	Holding = schema.Holding
	// Route is [schema.Route].
	Route = schema.Route
	// Answer is [schema.Answer].
	Answer = schema.Answer
	// Access is [schema.Access].
	Access = schema.Access
	// Graph is [schema.Graph].
	Graph = schema.Graph
	// LateCut is [schema.LateCut].
	LateCut = schema.LateCut
	// LateCutReview is [schema.LateCutReview].
	LateCutReview = schema.LateCutReview
	// ReviewedCut is [schema.ReviewedCut].
	ReviewedCut = schema.ReviewedCut
	// ReissueRequest is [schema.ReissueRequest].
	ReissueRequest = schema.ReissueRequest
	// Reissued is [schema.Reissued].
	Reissued = schema.Reissued
	// RecordsImported is [schema.RecordsImported].
	RecordsImported = schema.RecordsImported
)

// These constants are described in package [schema].
const (
	None        = schema.None
	Hold        = schema.Hold
	Read        = schema.Read
	Commenter   = schema.Commenter
	Write       = schema.Write
	Admin       = schema.Admin
	ClosedGroup = schema.ClosedGroup
)
