package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline/internal/base/bubble"
	"harborline/internal/sync/item"
	"harborline/internal/ui/gateway"
)

// serving returns a way to ask a gateway that has one document.
func serving(name, content string) func(method, from string, header ...string) *httptest.ResponseRecorder {
	handler := gateway.Serving(name, "v1", content).Handler
	return func(method, from string, header ...string) *httptest.ResponseRecorder {
		r, w := httptest.NewRequest(method, "/"+item.ResourceID{1}.String(), nil), httptest.NewRecorder()
		if r.RemoteAddr = from; len(header) > 0 {
			r.Header.Set(header[0], header[1])
		}
		handler.ServeHTTP(w, r)
		return w
	}
}

const local = "127.0.0.1:1"

func TestContentNeverRunsAsScript(t *testing.T) {
	const text = "text/plain; charset=utf-8"
	for _, c := range []struct{ name, content, want string }{
		{"page.html", "<!DOCTYPE html><script>alert(1)</script>", text},
		{"logo.svg", `<?xml version="1.0"?><svg onload="alert(1)"/>`, text},
		{"photo.png", "<script>alert(1)</script>", text},
		{"app.js", "alert(1)", text},
		{"photo.html", "\x89PNG\r\n\x1a\n", "image/png"},
		{`a"; b=é.pdf`, "%PDF-1.7", "application/octet-stream"},
		{"empty", "", text},
	} {
		w := serving(c.name, c.content)(http.MethodGet, local)
		h := w.Header()
		if w.Body.String() != c.content || h.Get("Content-Type") != c.want || h.Get("X-Content-Type-Options") != "nosniff" ||
			!strings.HasPrefix(h.Get("Content-Security-Policy"), "sandbox;") || strings.Contains(h.Get("Content-Disposition"), `"; b=`) {
			t.Errorf("%s: %v, %q", c.name, h, w.Body)
		}
	}
}

func TestAStoryIsShownAsTextHoweverItBegins(t *testing.T) {
	const unicode, western = "text/plain; charset=utf-8", "text/plain; charset=windows-1252"
	for _, c := range []struct{ content, want string }{
		{"BMW recalls its vans.\n", unicode},
		{"OTTO LIND has quit.\n", unicode},
		{"ID3 sales fell.\n", unicode},
		{"GIF89a turns forty.\n", unicode},
		{"Pier\vclosed.\n", unicode},
		{"a" + strings.Repeat("é", 1<<20), unicode},
		{"The caf\xe9", western},
		{strings.Repeat("The port paid. ", 1000) + "Jos\xe9 did not.", western},
		{"\xff\xfeH\x00i\x00", "text/plain; charset=utf-16le"},
		{"GIF89a\x01\x00\x01\x00", "image/gif"},
		{"BM\x3a\x00\x00\x00", "application/octet-stream"},
	} {
		w := serving("story.txt", c.content)(http.MethodGet, local)
		if got := w.Header().Get("Content-Type"); got != c.want || w.Body.String() != c.content {
			t.Errorf("%.20q is sent as %s, in %d bytes", c.content, got, w.Body.Len())
		}
	}
}

func TestRequests(t *testing.T) {
	ask := serving("story.md", "0123456789")
	for _, c := range []struct {
		method string
		header []string
		want   int
	}{
		{http.MethodHead, nil, http.StatusOK},
		{http.MethodPut, nil, http.StatusMethodNotAllowed},
		{http.MethodGet, []string{"If-None-Match", `"v1"`}, http.StatusNotModified},
		{http.MethodGet, []string{"Range", "bytes=2-3"}, http.StatusPartialContent},
		{http.MethodGet, []string{"Range", "bytes=0-1,4-5"}, http.StatusOK},
	} {
		if got := ask(c.method, local, c.header...).Code; got != c.want {
			t.Errorf("%s %v: %d, want %d", c.method, c.header, got, c.want)
		}
	}
}

func TestOneVisitorCannotUseUpTheGateway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ask, served := serving("story.md", "text"), 0
		for range 300 {
			if ask(http.MethodGet, local).Code == http.StatusOK {
				served++
			}
		}
		if other := ask(http.MethodGet, "[::1]:1").Code; served != 100 || other != http.StatusOK {
			t.Errorf("%d of a burst were served, and another visitor got %d", served, other)
		}
	})
}
