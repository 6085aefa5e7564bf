package web

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"net/http"
	"sync"
	"time"

	"harborline/client"
)

// pagePolicy lets a page load and run the app's own files and nothing else.
// Blobs are pictures and recordings that the page fetched from the peer.
const pagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; media-src 'self' blob:; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types preview"

// filePolicy is for a user's file, should a browser show one as a page.
const filePolicy = "default-src 'none'; sandbox"

// codeUnauthorized is the error of a request without the token.
const codeUnauthorized client.Code = "unauthorized"

// guard turns away requests that were made for another host name, as after DNS
// rebinding, or by another site's page. A site on another loopback port is another site.
func (s *Server) guard(next http.Handler) http.Handler {
	next = s.prove(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range map[string]string{
			"Content-Security-Policy":      pagePolicy,
			"Cache-Control":                "no-store",
			"Cross-Origin-Opener-Policy":   "same-origin",
			"Cross-Origin-Resource-Policy": "same-origin",
			"Referrer-Policy":              "same-origin",
			"X-Content-Type-Options":       "nosniff",
			"X-Dns-Prefetch-Control":       "off",
		} {
			w.Header().Set(name, value)
		}
		origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
		// The front page holds nothing, and a link to it may be followed from anywhere.
		foreign := site != "" && site != "same-origin" && site != "none" && r.URL.Path != "/"
		if r.Host != s.host || origin != "" && origin != "http://"+s.host || foreign {
			fail(w, client.Errorf(client.CodeForbidden, "the web app answers only its own pages").
				WithHint("start Harborline again, and it opens a new tab"))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// authorized requires the token. It travels in a header, not a cookie, because
// a browser sends a cookie to every port of a host.
func (s *Server) authorized(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.token)) != 1 {
			fail(w, errUnauthorized())
			return
		}
		next.ServeHTTP(w, r)
	})
}

// prove shows a page that this is the server whose token it has, before the page sends that or anything else.
func (s *Server) prove(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("GET /proof/{challenge}", func(w http.ResponseWriter, r *http.Request) {
		mac := hmac.New(sha256.New, []byte(s.token))
		mac.Write([]byte(r.PathValue("challenge")))
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(mac.Sum(nil)) // fails only if the browser has gone
	})
	return mux
}

func errUnauthorized() error {
	return client.Errorf(codeUnauthorized, "this address does not open the web app, or no longer does").
		WithHint("start Harborline again, and it opens a new tab")
}

type ticket struct {
	Ticket string `json:"ticket"`
}

type session struct {
	Token string `json:"token"`
}

// login trades the ticket of [Server.OneTimeURL] for the token.
func (s *Server) login(_ context.Context, req ticket) (session, error) {
	if _, ok := s.logins.redeem(req.Ticket); !ok {
		return session{}, errUnauthorized()
	}
	return session{s.token}, nil
}

// tickets are secrets for where a header cannot go. Each works once, and briefly.
type tickets[T any] struct {
	mu   sync.Mutex
	open map[string]issued[T]
}

type issued[T any] struct {
	value   T
	expires time.Time
}

func (t *tickets[T]) issue(value T) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == nil {
		t.open = map[string]issued[T]{}
	}
	now, secret := time.Now(), rand.Text()
	maps.DeleteFunc(t.open, func(_ string, old issued[T]) bool { return now.After(old.expires) })
	t.open[secret] = issued[T]{value, now.Add(ticketLife)}
	return secret
}

func (t *tickets[T]) redeem(secret string) (T, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := t.open[secret]
	delete(t.open, secret)
	return found.value, time.Now().Before(found.expires)
}
