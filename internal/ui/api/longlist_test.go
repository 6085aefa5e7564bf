package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/base/memshare"
	"harborline/internal/ui/api"
	"harborline/tools/slow"
)

func TestAStreamWaitsForMemoryOnlyIfItIsLarge(t *testing.T) {
	ana, doc := desk(t)
	pool := memshare.NewPool(1, 1, 200*time.Millisecond)
	other := pool.Begin(t.Context())
	if err := memshare.Take(other, memshare.Buffers, 1); err != nil {
		t.Fatal(err)
	}
	const small = 64 << 10
	send := func(size int) int {
		w, url := httptest.NewRecorder(), "/v1/content?wait=local&path=draft&scope="+doc.Scope
		text := noise(size)
		if api.HandlerWithin(ana.Running, pool).ServeHTTP(w, httptest.NewRequest(http.MethodPut, url, io.MultiReader(bytes.NewReader(text)))); w.Code == http.StatusOK {
			ana.AwaitText(doc.Scope+":draft", string(text))
		}
		return w.Code
	}
	for size, want := range map[int]int{0: http.StatusOK, 11: http.StatusOK, small: http.StatusOK, small + 1: http.StatusServiceUnavailable} {
		if got := send(size); got != want {
			t.Errorf("a stream of %d bytes with no memory free: %d", size, got)
		}
	}

	pool = memshare.NewPool(1, 1, time.Minute)
	if other = pool.Begin(t.Context()); memshare.Take(other, memshare.Buffers, 1) != nil {
		t.Fatal("a new pool has no room")
	}
	text, w := noise(3*small), httptest.NewRecorder()
	body, sender := io.Pipe()
	go func() {
		_, _ = sender.Write(text[:1]) // The request has found no memory free by now.
		memshare.Release(other)
		_, _ = sender.Write(text[1:])
		_ = sender.Close()
	}()
	api.HandlerWithin(ana.Running, pool).ServeHTTP(w, httptest.NewRequest(http.MethodPut, "/v1/content?wait=local&path=draft&scope="+doc.Scope, body))
	ana.AwaitText(doc.Scope+":draft", string(text))
}

// measuredAnswer notes its longest write.
type measuredAnswer struct {
	*httptest.ResponseRecorder
	written int
}

func (a *measuredAnswer) Write(p []byte) (int, error) {
	a.written = max(a.written, len(p))
	return a.ResponseRecorder.Write(p)
}

func TestALongListingIsSentAsItIsMade(t *testing.T) {
	slow.Test(t)
	ana, doc := desk(t)
	const count = 12_000
	name := func(i int) string { return fmt.Sprintf("%s/%06d", strings.Repeat("mail", 50), i) }
	var files bytes.Buffer
	for i := range count {
		fmt.Fprintf(&files, `{"path":%q,"size":1}`+"\nx", name(i))
	}
	send := func(pool *memshare.Pool, w http.ResponseWriter, method, url string, body io.Reader) {
		api.HandlerWithin(ana.Running, pool).ServeHTTP(w, httptest.NewRequest(method, url+"&scope="+doc.Scope, body))
	}
	pool := memshare.NewPool(20<<20, 1, 200*time.Millisecond)
	send(pool, httptest.NewRecorder(), http.MethodPost, "/v1/import?wait=local", &files)
	for query, first := range map[string]int{"deleted=true": 0, "after=" + name(9): 10} {
		w := &measuredAnswer{ResponseRecorder: httptest.NewRecorder()}
		send(pool, w, http.MethodGet, "/v1/documents?prefix=mail&"+query, nil)
		var docs []client.Document
		if err := json.Unmarshal(w.Body.Bytes(), &docs); err != nil || len(docs) != count-first {
			t.Fatalf("%s: %d documents, %v", query, len(docs), err)
		}
		for i, doc := range docs {
			if doc.Path != name(first+i) {
				t.Fatalf("%s: document %d is %s", query, i, doc.Path)
			}
		}
		if w.written > 5<<20 {
			t.Errorf("%s: %d bytes of the answer were in memory at once", query, w.written)
		}
	}

	other := pool.Begin(t.Context())
	if err := memshare.Take(other, memshare.Lists, 10<<20); err != nil {
		t.Fatal(err)
	}
	for query, want := range map[string]int{"limit=10": http.StatusOK, "prefix=other": http.StatusOK, "prefix=mail": http.StatusServiceUnavailable} {
		w := httptest.NewRecorder()
		if send(pool, w, http.MethodGet, "/v1/documents?"+query, nil); w.Code != want {
			t.Errorf("%s with room for a page: %d", query, w.Code)
		}
	}
}
