//go:build js

package main

import (
	"context"
	"io"
	"net/http"
	"syscall/js"

	"harborline/internal/base/jscall"
)

// answer serves one request of the page, {method, url, body}, on its port. It posts {sent} as it reads the body,
// then {status}, any number of {bytes}, and {ended}, which is false if the answer was cut short. Any message back cancels.
func answer(app http.Handler, request, port js.Value) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	cancelled := js.FuncOf(func(js.Value, []js.Value) any {
		cancel()
		return nil
	})
	defer cancelled.Release()
	port.Set("onmessage", cancelled)
	w := &response{port: port, header: http.Header{}}
	defer func() {
		w.post("ended", recover() == nil) // As with a socket, a panic ends one answer.
		port.Set("onmessage", nil)
	}()
	body := &blobReader{ctx: ctx, blob: request.Get("body"), progress: w}
	r, err := http.NewRequestWithContext(ctx, request.Get("method").String(), request.Get("url").String(), body)
	if err != nil {
		panic(err)
	}
	r.ContentLength = int64(body.blob.Get("size").Int())
	app.ServeHTTP(w, r)
	w.Flush()
}

// response is an [http.ResponseWriter] on a port. The pages read no header.
type response struct {
	port   js.Value
	header http.Header
	begun  bool
}

func (w *response) post(name string, value any) {
	w.port.Call("postMessage", map[string]any{name: value})
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) {
	if !w.begun {
		w.begun = true
		w.post("status", status)
	}
}

func (w *response) Flush() { w.WriteHeader(http.StatusOK) }

func (w *response) Write(p []byte) (int, error) {
	w.Flush()
	w.post("bytes", jscall.Array(p))
	return len(p), nil
}

// blobReader reads a Blob a piece at a time, so a large upload is never all in memory.
type blobReader struct {
	ctx      context.Context
	blob     js.Value
	progress *response
	fetched  int
	unread   []byte
}

func (b *blobReader) Read(p []byte) (int, error) {
	const pieceSize = 1 << 20
	if len(b.unread) == 0 {
		if b.fetched >= b.blob.Get("size").Int() {
			return 0, io.EOF
		}
		piece := b.blob.Call("slice", b.fetched, b.fetched+pieceSize)
		buffer, err := jscall.Call(b.ctx, piece.Get("arrayBuffer").Call("bind", piece))
		if err != nil {
			return 0, err
		}
		if b.unread = jscall.Bytes(js.Global().Get("Uint8Array").New(buffer)); len(b.unread) == 0 {
			return 0, io.ErrUnexpectedEOF
		}
		b.fetched += len(b.unread)
		b.progress.post("sent", b.fetched)
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}
