package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"harborline/client"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/base/memshare"
	"harborline/internal/peer"
	"harborline/internal/ui/apijson"
)

// call is one request in progress.
type call struct {
	peer  peer.Combined
	ctx   context.Context
	w     http.ResponseWriter
	r     *http.Request
	query url.Values
	asOf  dating
	// fresh is what the answer is marked with.
	fresh client.Freshness
	// about is the scope that a question is about, if it is one.
	about string
}

// unsure refuses the answer to a question about a space, if that may have taken a failed read for "there is none".
func (c *call) unsure() error {
	if c.asOf == nil {
		return nil
	}
	return c.peer.Overlooked(c.ctx, c.about, c.tellsOfDamage())
}

// tellsOfDamage reports whether the answer marks what is damaged, or is a text, whose own read fails if that is.
func (c *call) tellsOfDamage() bool {
	switch c.r.URL.Path {
	case "/v1/history", "/v1/search", "/v1/content":
		return true
	case "/v1/documents":
		partial, _ := strconv.ParseBool(c.query.Get("partial")) // The route refuses any other word.
		return partial
	}
	return false
}

func (c *call) parseQuery(params []param) (err error) {
	if c.query, err = url.ParseQuery(c.r.URL.RawQuery); err != nil {
		return client.Errorf(client.CodeInvalid, "the query is malformed: %v", err)
	}
	known := 0
	for _, p := range params {
		if c.query.Has(p.name) {
			known++
		}
		if p.required && c.query.Get(p.name) == "" {
			return client.Errorf(client.CodeInvalid, "the parameter %q is missing", p.name).WithHint("%s", p.about)
		}
	}
	if known == len(c.query) {
		return nil
	}
	for name := range c.query {
		if !slices.ContainsFunc(params, func(p param) bool { return p.name == name }) {
			return client.Errorf(client.CodeInvalid, "%s has no parameter %q", c.r.URL.Path, name).
				WithHint("GET /v1/openapi.json lists the parameters")
		}
	}
	return nil
}

// reply sends the result of an operation, or passes its error on.
func (c *call) reply(out any, err error) error {
	if err = cmp.Or(err, c.unsure()); err == nil {
		c.send(http.StatusOK, out)
	}
	return err
}

// send announces the answer's length, so that the caller can read it into one buffer.
func (c *call) send(status int, out any) {
	text, err := apijson.Marshal(out)
	if err != nil {
		c.fail(err)
		return
	}
	c.w.Header().Set("Content-Type", client.ContentJSON)
	c.w.Header().Set("Content-Length", strconv.Itoa(len(text)+1))
	c.w.WriteHeader(status)
	_, _ = c.w.Write(text) // fails only if the caller has gone
	_, _ = io.WriteString(c.w, "\n")
}

func (c *call) fail(err error) {
	if c.fresh == peer.Unarrived { // The error says whether it may still come.
		c.w.Header().Del(client.HeaderFreshness)
	}
	e := apitypes.Error(err)
	c.send(statusOf(e.Code), client.Failure{Error: e})
}

func statusOf(code client.Code) int {
	switch code {
	case client.CodeInvalid, client.CodeNotText:
		return http.StatusBadRequest
	case client.CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case client.CodeNotFound:
		return http.StatusNotFound
	case client.CodeForbidden:
		return http.StatusForbidden
	case client.CodeAmbiguous, client.CodeExists, client.CodeConflict, client.CodeStillHasAccess, client.CodeHeld, client.CodeMoved, client.CodeInDoubt:
		return http.StatusConflict
	case client.CodeFull:
		return http.StatusInsufficientStorage
	case client.CodeNoKey, client.CodeDamaged, client.CodeUnavailable, client.CodeUpgrade:
		return http.StatusServiceUnavailable
	case client.CodeTimeout:
		return http.StatusGatewayTimeout
	default:
		return http.StatusInternalServerError
	}
}

func badBody(err error) error {
	if errors.Is(err, memshare.ErrPaused) {
		return err
	} else if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return client.Errorf(client.CodeTooLarge, "the request is larger than %d bytes", tooLarge.Limit)
	}
	return client.Errorf(client.CodeInvalid, "the request's body is malformed: %v", err).
		WithHint("GET /v1/openapi.json describes it")
}
