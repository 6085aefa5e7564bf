package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/memshare"
	"harborline/internal/ui/api"
	"harborline/tools/testnet"
)

func commitOf(size int) []byte {
	return append(fmt.Appendf(nil, `{"pieces":[{"size":%d}]}`+"\n", size), noise(size)...)
}

func TestEachLargeRequestTakesItsShareOfMemory(t *testing.T) {
	ana, doc := desk(t)
	put(t, ana, doc, bytes.NewReader(noise(1<<20)))
	space, err := authority.ParseSpaceID(doc.Scope)
	if err != nil {
		t.Fatal(err)
	}
	in, pool := "?scope="+doc.Scope, memshare.NewPool(1, 1, 200*time.Millisecond)
	for name, c := range map[string]struct {
		use         memshare.Use
		method, url string
		body        []byte
	}{
		"upload":   {memshare.Buffers, http.MethodPut, "/v1/content" + in + "&path=a&wait=local", noise(1 << 20)},
		"download": {memshare.Buffers, http.MethodGet, "/v1/content" + in + "&path=draft", nil},
		"list":     {memshare.Lists, http.MethodGet, "/v1/documents" + in, nil},
		"JSON":     {memshare.Buffers, http.MethodPost, "/v1/search", []byte(`{"query":"a"}` + strings.Repeat(" ", 1<<20))},
		"commit":   {memshare.Whole, http.MethodPost, "/v1/commit" + in + "&path=b&wait=local", commitOf(1_000_000)},
		"records":  {memshare.Whole, http.MethodPost, "/v1/records", bytes.Repeat([]byte("\n"), 1<<20)},
		"examined": {memshare.Whole, http.MethodPut, "/v1/content?path=c&wait=local&confirmed=true&scope=" + space.Public().String(), bytes.Repeat([]byte("a "), 2<<20)},
	} {
		send := func(method, url string, body []byte) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			api.HandlerWithin(ana.Running, pool).ServeHTTP(w, httptest.NewRequest(method, url, bytes.NewReader(body)))
			return w
		}
		other := pool.Begin(t.Context())
		if err := memshare.Take(other, c.use, 1); err != nil {
			t.Fatalf("an earlier request has kept its share: %v", err)
		}
		if w := send(c.method, c.url, c.body); w.Code != http.StatusServiceUnavailable {
			t.Errorf("%s with no memory free: %d", name, w.Code)
		}
		if w := send(http.MethodPut, "/v1/content"+in+"&path=small&wait=local", []byte(name)); w.Code != http.StatusOK {
			t.Errorf("a small write meanwhile: %s", w.Body)
		}
		memshare.Release(other)
		if w := send(c.method, c.url, c.body); w.Code != http.StatusOK {
			t.Errorf("%s afterwards: %s", name, w.Body)
		}
	}
}

func TestSlowCallersHoldUpNothingThatComesFromTheStore(t *testing.T) {
	ana := testnet.Device(t, "Ana", testnet.Community(t, 1)...)
	if _, err := ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper"}); err != nil {
		t.Fatal(err)
	}
	ana.Write("paper:story.txt", strings.Repeat("a ", 2<<20), client.Local)
	pool := memshare.NewPool(1, 1, 200*time.Millisecond)
	slow := pool.Begin(t.Context())
	if err := errors.Join(memshare.Take(slow, memshare.Buffers, 1), memshare.Take(slow, memshare.Whole, 1)); err != nil {
		t.Fatal(err)
	}
	for _, r := range []*http.Request{
		httptest.NewRequest(http.MethodGet, "/v1/documents?scope=paper", nil),
		httptest.NewRequest(http.MethodPost, "/v1/publications", strings.NewReader(`{"doc": {"scope": "paper", "path": "story.txt"}, "dry_run": true}`)),
	} {
		w := httptest.NewRecorder()
		if api.HandlerWithin(ana.Running, pool).ServeHTTP(w, r); w.Code != http.StatusOK {
			t.Errorf("%s: %s", r.URL.Path, w.Body)
		}
	}
}

func TestExaminingWhatIsStoredTakesItsShareOfMemory(t *testing.T) {
	ana := testnet.Device(t, "Ana", testnet.Community(t, 1)...)
	if _, err := ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper"}); err != nil {
		t.Fatal(err)
	}
	ana.Write("paper:story.txt", strings.Repeat("a ", 2<<20), client.Local)
	pool := memshare.NewPool(1, 1, 200*time.Millisecond)
	publish := func() *httptest.ResponseRecorder {
		w, body := httptest.NewRecorder(), strings.NewReader(`{"doc": {"scope": "paper", "path": "story.txt"}, "dry_run": true}`)
		api.HandlerWithin(ana.Running, pool).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/publications", body))
		return w
	}
	other := pool.Begin(t.Context())
	if err := memshare.Take(other, memshare.Stored, 1); err != nil {
		t.Fatal(err)
	}
	if w := publish(); w.Code != http.StatusServiceUnavailable {
		t.Errorf("with no memory free: %d", w.Code)
	}
	memshare.Release(other)
	for range 2 { // The first must give its share back.
		if w := publish(); w.Code != http.StatusOK {
			t.Errorf("afterwards: %s", w.Body)
		}
	}
}

func TestAWriteThatWaitsForOtherPeersHoldsNoMemory(t *testing.T) {
	ana, doc := desk(t)
	pool := memshare.NewPool(1, 1, 30*time.Second)
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/commit?path=draft&wait=saved&timeout=10m&scope="+doc.Scope, bytes.NewReader(commitOf(1_000_000)))
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		api.HandlerWithin(ana.Running, pool).ServeHTTP(httptest.NewRecorder(), r)
	}()
	t.Cleanup(func() { <-answered })
	ana.AwaitStatus("the version to be stored", func(client.Status) bool { _, err := ana.Stat(t.Context(), doc); return err == nil })
	other := pool.Begin(t.Context())
	if err := errors.Join(memshare.Take(other, memshare.Buffers, 1), memshare.Take(other, memshare.Whole, 1)); err != nil {
		t.Error(err)
	}
	select {
	case <-answered:
		t.Error("the write did not wait")
	default:
	}
}

func TestAPausedTransferGivesWayToOneThatWaits(t *testing.T) {
	ana, doc := desk(t)
	put(t, ana, doc, bytes.NewReader(noise(32<<20)))
	server := httptest.NewServer(api.HandlerWithin(ana.Running, memshare.NewPool(1, 1, 3*time.Second)))
	defer server.Close()
	url := server.URL + "/v1/content?scope=" + doc.Scope
	upload := func(path string, body io.Reader) int {
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, url+"&wait=local&path="+path, body)
		answer, err := server.Client().Do(r)
		if err != nil {
			return 0
		}
		defer answer.Body.Close()
		return answer.StatusCode
	}

	download, err := server.Client().Get(url + "&path=draft")
	if err != nil {
		t.Fatal(err)
	}
	defer download.Body.Close()
	if status := upload("a", bytes.NewReader(noise(1<<20))); status != http.StatusOK {
		t.Errorf("beside a paused download: %d", status)
	}
	if _, err := io.Copy(io.Discard, download.Body); err == nil {
		t.Error("the download that gave way passes for whole")
	}

	body, sender := io.Pipe()
	defer sender.Close()
	paused := make(chan int)
	go func() { paused <- upload("b", body) }()
	if _, err := sender.Write(noise(32 << 20)); err != nil { // More than the sockets hold, so it has its share.
		t.Fatal(err)
	}
	if status := upload("c", bytes.NewReader(noise(1<<20))); status != http.StatusOK {
		t.Errorf("beside a paused upload: %d", status)
	}
	if _ = sender.Close(); <-paused == http.StatusOK {
		t.Error("the upload that gave way passes for whole")
	}
}

func TestASlowUploadToThePublicHoldsUpNoOther(t *testing.T) {
	ana, doc := desk(t)
	space, err := authority.ParseSpaceID(doc.Scope)
	if err != nil {
		t.Fatal(err)
	}
	handler, text := api.HandlerWithin(ana.Running, memshare.NewPool(1<<30, 1, 5*time.Second)), bytes.Repeat([]byte("a "), 2<<20)
	publish := func(path string, body io.Reader) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/content?wait=local&confirmed=true&scope="+space.Public().String()+"&path="+path, body))
		return w
	}
	body, sender := io.Pipe()
	slow := make(chan *httptest.ResponseRecorder)
	go func() { slow <- publish("slow", body) }()
	if _, err := sender.Write(text); err != nil {
		t.Fatal(err)
	}
	if w := publish("quick", bytes.NewReader(text)); w.Code != http.StatusOK {
		t.Errorf("beside a slow upload: %s", w.Body)
	}
	_ = sender.Close()
	if w := <-slow; w.Code != http.StatusOK {
		t.Fatalf("the slow upload: %s", w.Body)
	}
	w := httptest.NewRecorder()
	if handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/v1/content?path=slow&scope="+space.Public().String(), nil)); !bytes.Equal(w.Body.Bytes(), text) {
		t.Errorf("it reads back as %d other bytes", w.Body.Len())
	}
}
