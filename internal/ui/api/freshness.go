package api

import (
	"encoding/json"
	"net/http"
	"strings"

	"harborline/client"
	"harborline/internal/peer"
)

// A dating says how current the part of this peer's copy is that an answer about a scope comes from.
type dating func(p *peer.Peer, scope string) client.Freshness

// dating returns nil for a route that asks nothing about a space. A GET that is not named here depends on the whole space.
func (r route) dating() dating {
	switch r.method + " " + r.path {
	case "GET /healthz", "GET /metrics", "GET /v1/openapi.json", "GET /v1/settings", "GET /v1/network", "GET /v1/drain", "GET /v1/blob", "GET /v1/blobs",
		"GET /v1/identity", "GET /v1/devices", "GET /v1/contacts", "GET /v1/contacts/safety-code", "GET /v1/invitations", "GET /v1/notices",
		"GET /v1/folders", "GET /v1/unsaved", "GET /v1/unsaved/content", "GET /v1/following", "GET /v1/following/content",
		"GET /v1/nearby", "GET /v1/nearby/code", "GET /v1/release", "GET /v1/status", "GET /v1/state", "GET /v1/events":
		return nil
	case "GET /v1/can", "GET /v1/who", "GET /v1/access-log", "POST /v1/past-readers", "GET /v1/graph", "GET /v1/late-cuts", "GET /v1/records",
		"GET /v1/spaces", "GET /v1/scopes", "GET /v1/scope", "GET /v1/owners", "GET /v1/hosts", "GET /v1/relays", "GET /v1/lease", "GET /v1/comments/people":
		return (*peer.Peer).RecordsAsOf
	case "GET /v1/documents", "GET /v1/document", "GET /v1/history", "GET /v1/content", "GET /v1/chunks", "POST /v1/typing/updates":
		return (*peer.Peer).ScopeAsOf
	}
	if r.method == http.MethodGet || r.path == "/v1/search" {
		return (*peer.Peer).DocumentsAsOf
	}
	return nil
}

// date comes before every question, and marks its answer if that may be old. A route that waits to catch up then calls [call.dated] again.
func (c *call) date(target string) {
	if c.about, _, _ = strings.Cut(target, ":"); c.asOf != nil {
		c.mark(c.asOf(c.peer.Peer, c.about))
	}
}

// dated marks an answer by a date of its own, and passes on its error.
func (c *call) dated(fresh client.Freshness, err error) error {
	if err == nil {
		c.mark(fresh)
	}
	return err
}

func (c *call) mark(fresh client.Freshness) {
	if c.fresh = fresh; fresh.Current {
		c.w.Header().Del(client.HeaderFreshness)
		return
	}
	text, err := json.Marshal(fresh)
	if err != nil { // Its date is out of range.
		text = []byte("{}")
	}
	c.w.Header().Set(client.HeaderFreshness, string(text))
}
