// Package gateway serves public documents over HTTP, and nothing else. Its only
// way to the peer's holdings is a [gate.Window].
package gateway

import (
	"bytes"
	"context"
	"io"
	"log"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"

	"harborline/internal/content/public"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
)

// File is the content of a public document.
type File struct {
	io.ReadSeeker
	Path, Version string
}

// Source returns nil for what an outsider may not have, and an error if it cannot tell just now. The file lasts until ctx ends.
type Source func(ctx context.Context, resource item.ResourceID) (*File, error)

type gateway struct {
	open     Source
	visitors *lru.Cache[netip.Prefix, *visitor]
}

type visitor struct {
	requests  *rate.Limiter
	downloads atomic.Int32
}

// New returns a server of GET /RESOURCE. It has no index, and keeps no log.
// It asks elsewhere, unless that is nil, for the documents that the window does not show.
func New(w gate.Window, elsewhere Source) *http.Server {
	return newServer(func(ctx context.Context, resource item.ResourceID) (*File, error) {
		switch doc := public.Open(w, resource); {
		case doc == nil && elsewhere != nil:
			return elsewhere(ctx, resource)
		case doc == nil || doc.Deleted:
			return nil, nil
		default:
			return &File{doc.NewReader(doc), doc.Path, doc.ID.String()}, nil
		}
	})
}

func newServer(open Source) *http.Server {
	visitors, _ := lru.New[netip.Prefix, *visitor](maxVisitors) // fails only for a size below 1
	return &http.Server{
		Handler: &gateway{open, visitors}, ErrorLog: log.New(io.Discard, "", 0),
		MaxHeaderBytes: maxHeaderBytes, ReadTimeout: requestWait, WriteTimeout: writeWait,
	}
}

// Limit bounds a listener's connections.
func Limit(l net.Listener) net.Listener { return netutil.LimitListener(l, maxConns) }

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// All publishers share this origin, so nothing of theirs may run in it or load anything.
	w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Cache-Control", "no-cache") // a withdrawal takes effect at once

	v := g.visitor(r.RemoteAddr)
	defer v.downloads.Add(-1)
	if v.downloads.Add(1) > maxDownloads || !v.requests.Allow() {
		w.Header().Set("Retry-After", "1")
		w.Header().Set("Connection", "close")
		http.Error(w, "Too many requests. Try again in a moment.", http.StatusTooManyRequests)
		return
	}
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "This gateway is read-only.", http.StatusMethodNotAllowed)
		return
	}
	if resource, err := item.ParseResourceID(strings.TrimPrefix(r.URL.Path, "/")); err == nil {
		if doc, err := g.open(r.Context(), resource); err != nil {
			unavailable(w)
			return
		} else if doc != nil {
			serve(w, r, doc)
			return
		}
	}
	http.Error(w, "There is no public document at this address.", http.StatusNotFound)
}

func (g *gateway) visitor(remote string) *visitor {
	from, _ := netip.ParseAddrPort(remote) // whatever has no IP address shares the zero one
	ip := from.Addr().Unmap()
	key, _ := ip.Prefix(min(ip.BitLen(), 64))
	v, ok := g.visitors.Get(key)
	if !ok {
		v = &visitor{requests: rate.NewLimiter(requestsPerSecond, requestBurst)}
		if earlier, raced, _ := g.visitors.PeekOrAdd(key, v); raced {
			return earlier
		}
	}
	return v
}

func unavailable(w http.ResponseWriter) {
	http.Error(w, "The document cannot be read just now. Try again.", http.StatusServiceUnavailable)
}

func serve(w http.ResponseWriter, r *http.Request, doc *File) {
	start, err := io.ReadAll(io.LimitReader(doc, sniffBytes))
	if err == nil && isText(start) {
		start, err = io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(start), doc), encodingBytes))
	}
	if err != nil {
		unavailable(w)
		return
	}
	contentType, disposition := presentation(start)
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Disposition", mime.FormatMediaType(disposition, map[string]string{"filename": path.Base(doc.Path)}))
	w.Header().Set("ETag", `"`+doc.Version+`"`)
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range") // many small ranges would each cost a seek
	}
	http.ServeContent(patient{w}, r, "", time.Time{}, doc)
}

// presentation shows raster images as images and any text, HTML and SVG included, as plain text. The rest is a download.
func presentation(start []byte) (contentType, disposition string) {
	if isText(start) {
		return "text/plain; charset=" + encodingOf(start), "inline"
	}
	switch found := http.DetectContentType(start); found {
	case "image/png", "image/jpeg", "image/gif", "image/webp", "text/plain; charset=utf-8", "text/plain; charset=utf-16le", "text/plain; charset=utf-16be":
		return found, "inline"
	}
	return "application/octet-stream", "attachment"
}

// isText goes by the absence of control bytes, since many formats' signatures are also how a story can begin.
// A PDF can lack them too, and so can UTF-16, which is left to its byte order mark.
func isText(start []byte) bool {
	begins := func(mark string) bool { return bytes.HasPrefix(start, []byte(mark)) }
	isControl := func(b byte) bool { return b < ' ' && strings.IndexByte("\t\n\v\f\r\x1b", b) < 0 }
	return !begins("%PDF-") && !begins("\xff\xfe") && !begins("\xfe\xff") && !slices.ContainsFunc(start[:min(len(start), sniffBytes)], isControl)
}

func encodingOf(start []byte) string {
	if len(start) == encodingBytes { // The last character may be cut.
		start = bytes.TrimRight(start, string(utf8.RuneError))
	}
	if utf8.Valid(start) {
		return "utf-8"
	}
	return "windows-1252"
}

// patient lets a long download go on for as long as it moves.
type patient struct{ http.ResponseWriter }

func (w patient) Write(b []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeWait)) // the server's own deadline remains
	return w.ResponseWriter.Write(b)
}
