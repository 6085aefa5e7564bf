package api

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"strconv"
	"time"

	"harborline/client"
	"harborline/internal/app/lookup/locate"
)

// sendContent fails only if not even the first byte can be read. After that the body stops short, and asking for the rest gives the cause.
func (c *call) sendContent(content *locate.Content) error {
	if err := c.unsure(); err != nil {
		return err
	} else if err := c.takeBuffers(content.Size); err != nil {
		return err
	}
	w := &heldAnswer{ResponseWriter: pausableAnswer{c.w, c}, header: http.Header{}, status: http.StatusOK}
	header := w.header
	// A browser behind the web app must never render a colleague's bytes as a page.
	header.Set("Content-Type", client.ContentBinary)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set(client.HeaderResource, content.Resource)
	header.Set(client.HeaderVersion, content.Version)
	if content.SetAside > 0 {
		header.Set(client.HeaderSetAside, strconv.Itoa(content.SetAside))
	}
	if content.Clashes > 0 {
		header.Set(client.HeaderClashes, strconv.Itoa(content.Clashes))
	}
	read := &watchedContent{ReadSeeker: content}
	if whole, ok := content.ReadSeeker.(io.WriterTo); ok && content.Size > largeContent && wantsAll(c.r) {
		// ServeContent would have it decrypted on one core, 32 KB at a time.
		header.Set("Accept-Ranges", "bytes")
		header.Set("Content-Length", strconv.FormatInt(content.Size, 10))
		_, read.failure = whole.WriteTo(w)
	} else {
		http.ServeContent(w, c.r, "", time.Time{}, read)
	}
	if !w.begun && read.failure != nil {
		return read.failure
	}
	w.begin()
	return nil
}

// wantsAll reports whether a request is for a whole body, on no condition.
func wantsAll(r *http.Request) bool {
	return r.Method == http.MethodGet && r.Header.Get("Range")+r.Header.Get("If-Match")+r.Header.Get("If-None-Match") == ""
}

// heldAnswer keeps a status and headers back until there is something to send.
type heldAnswer struct {
	http.ResponseWriter
	header http.Header
	status int
	begun  bool
}

func (w *heldAnswer) Header() http.Header    { return w.header }
func (w *heldAnswer) WriteHeader(status int) { w.status = status }

func (w *heldAnswer) Write(p []byte) (int, error) {
	w.begin()
	return w.ResponseWriter.Write(p)
}

func (w *heldAnswer) begin() {
	if !w.begun {
		w.begun = true
		maps.Copy(w.ResponseWriter.Header(), w.header)
		w.ResponseWriter.WriteHeader(w.status)
	}
}

// watchedContent keeps the failure that [http.ServeContent] drops.
type watchedContent struct {
	io.ReadSeeker
	failure error
}

func (r *watchedContent) Read(p []byte) (int, error) {
	n, err := r.ReadSeeker.Read(p)
	if !errors.Is(err, io.EOF) {
		r.failure = err
	}
	return n, err
}
