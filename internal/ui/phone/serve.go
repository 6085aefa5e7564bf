package phone

import (
	"cmp"
	"net/http"
	"path"
	"strings"

	"harborline/internal/ui/web"
)

// pagePolicy is the computer's, and lets the page start its two workers and read what the peer hands it.
// The page itself cannot reach the network.
const pagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; media-src blob:; connect-src blob:; manifest-src 'self'; " +
	"base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types preview workers"

var policies = map[string]string{
	"index.html":  pagePolicy + "; frame-ancestors 'none'",
	"peer.js":     "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' wss: ws://127.0.0.1:*",
	"confined.js": "default-src 'none'; script-src 'wasm-unsafe-eval'",
	serviceWorker: "default-src 'self'",
}

func headers(name string) map[string]string {
	return map[string]string{
		"Content-Type":               web.TypeOf(path.Ext(name)),
		"Content-Security-Policy":    cmp.Or(policies[name], "default-src 'none'"),
		"Cross-Origin-Opener-Policy": "same-origin",
		"Referrer-Policy":            "no-referrer",
		"X-Content-Type-Options":     "nosniff",
		"X-Dns-Prefetch-Control":     "off",
	}
}

// ServeHTTP serves the app, for a trial. Any web server does for real use.
func (s Site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := cmp.Or(strings.TrimPrefix(r.URL.Path, "/"), "index.html")
	if s[name] == nil {
		http.NotFound(w, r)
		return
	}
	for header, value := range headers(name) {
		w.Header().Set(header, value)
	}
	_, _ = w.Write(s[name]) // fails only if the browser has gone
}
