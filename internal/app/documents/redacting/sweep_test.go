package redacting_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/ui/api"
	"harborline/tools/testnet"
)

// secret matches the name, and as little of it as no ciphertext or hexadecimal ID has by chance.
var secret = regexp.MustCompile(`(?i)zofia|wojci|chowska|by Zo\b|by Zof`)

// encoded matches a whole line or string in base64 or base32, such as a record or a card. Those spell five given letters now and then.
var encoded = regexp.MustCompile(`(?m)(^|")[A-Za-z0-9+][A-Za-z0-9+/]{39,}=*("|$)`)

// withoutChance takes out what is encoded, unless it has more of the name than chance explains.
func withoutChance(answer []byte) []byte {
	return encoded.ReplaceAllFunc(answer, func(run []byte) []byte {
		if lower := bytes.ToLower(run); bytes.Contains(lower, []byte("wojciec")) || bytes.Contains(lower, []byte("chowska")) {
			return run
		}
		return []byte(`""`)
	})
}

func TestTheSweepTellsTheNameFromChance(t *testing.T) {
	noise := strings.Repeat("Qk7x", 12)
	for answer, want := range map[string]bool{
		noise + "zOfIa" + noise + "==\n":       false,
		`{"card":"hl` + noise + `wojci2"}`:     false,
		`{"card":"` + noise + `","a":"Zofia"}`: true,
		`{"path":"/` + noise + `/Zofia"}`:      true,
		noise + " Zofia\n":                     true,
		noise + "ZofiaWojciechowska\n":         true,
	} {
		if secret.Match(withoutChance([]byte(answer))) != want {
			t.Errorf("%q has the name: want %t", answer, want)
		}
	}
}

// sweep asks one peer everything that its API can be asked, and looks through its home and its store.
type sweep struct {
	*testing.T
	p     *testnet.Peer
	found []error
}

// unswept are the read routes that give no plaintext of this device's, or never end.
var unswept = []string{"/v1/blob", "/v1/events", "/v1/openapi.json"}

// filled are the parameters that some subject has a value for. A route that needs another would only refuse.
var filled = []string{"who", "level", "name", "wait", "space", "scope", "target", "resource", "version"}

// traces returns each answer, file and stored version of a peer that has the name.
func traces(t *testing.T, p *testnet.Peer) error {
	s := &sweep{T: t, p: p}
	var spec struct {
		Paths map[string]map[string]struct {
			Parameters []struct {
				Name     string
				Required bool
			}
		}
	}
	must(0, json.NewDecoder(bytes.NewReader(s.ask(http.MethodGet, "/v1/openapi.json", nil))).Decode(&spec))(t)
	subjects := s.subjects()
	for route, methods := range spec.Paths {
		get, reads := methods["get"]
		if !reads || slices.Contains(unswept, route) {
			continue
		}
		asked := map[string]bool{}
		for _, subject := range subjects {
			query := url.Values{}
			for _, param := range get.Parameters {
				if value := subject[param.Name]; value != "" {
					query.Set(param.Name, value)
				} else if param.Required && !slices.Contains(filled, param.Name) {
					t.Fatalf("the sweep has no %s for %s", param.Name, route)
				}
			}
			if target := route + "?" + query.Encode(); !asked[target] {
				asked[target] = true
				s.check(target, s.ask(http.MethodGet, target, nil))
			}
		}
	}
	for _, subject := range subjects {
		if subject["resource"] != "" && subject["version"] == "" {
			s.check("the editor", s.ask(http.MethodPost, "/v1/typing/updates", client.TypedRequest{Doc: client.Doc{Scope: subject["scope"], Resource: subject["resource"]}}))
		}
	}
	for _, query := range []string{"Zofia", "Wojciechowska"} {
		if hits := must(p.Search(t.Context(), client.SearchRequest{Query: query}))(t).Hits; len(hits) > 0 {
			s.found = append(s.found, fmt.Errorf("a search by %s finds %q", p.Self.Name, hits[0].Path))
		}
	}
	s.store()
	s.home()
	return errors.Join(s.found...)
}

func (s *sweep) ask(method, target string, body any) []byte {
	ctx, cancel := context.WithTimeout(s.Context(), time.Second)
	defer cancel()
	answer := httptest.NewRecorder()
	var content io.Reader
	if body != nil {
		content = bytes.NewReader(must(json.Marshal(body))(s.T))
	}
	api.Handler(s.p.Running).ServeHTTP(answer, httptest.NewRequestWithContext(ctx, method, target, content))
	return fmt.Appendf(answer.Body.Bytes(), "\n%v", answer.Header())
}

var encodedUpdate = regexp.MustCompile(`"update":"([^"]*)"`)

func (s *sweep) check(where string, answer []byte) {
	for _, update := range encodedUpdate.FindAllSubmatch(answer, -1) {
		answer = append(answer, must(base64.StdEncoding.DecodeString(string(update[1])))(s.T)...)
	}
	if !secret.Match(answer) {
		return
	}
	answer = withoutChance(answer)
	if at := secret.FindIndex(answer); at != nil {
		s.found = append(s.found, fmt.Errorf("%s has it in %s: %q", s.p.Self.Name, where, answer[max(0, at[0]-60):min(len(answer), at[1]+60)]))
	}
}

// subjects returns the parameters for nothing in particular, and for each scope, document and version that the peer stores.
func (s *sweep) subjects() []map[string]string {
	all := []map[string]string{{}, {"who": s.p.Self.Person, "level": "read", "name": "any", "resource": strings.Repeat("0", 64), "wait": "local"}}
	for _, followed := range must(s.p.Following(s.Context()))(s.T) {
		all = append(all, map[string]string{"resource": followed.Resource})
	}
	with := func(base map[string]string, more ...string) map[string]string {
		base = maps.Clone(base)
		for pair := range slices.Chunk(more, 2) {
			base[pair[0]] = pair[1]
		}
		all = append(all, base)
		return base
	}
	s.eachScope(func(in vault.Scope) {
		scope := with(all[1], "resource", "", "name", "", "space", in.Space.String(), "scope", in.ID.String(), "target", in.ID.String())
		with(scope, "deleted", "true", "set_aside", "true", "undecided", "true", "groups", "true")
		for _, doc := range s.p.Running.Redacting.Node.Latest.Documents(in.Space, in.ID) {
			subject := with(scope, "resource", doc.Resource.String())
			for _, r := range s.p.Running.Redacting.Node.Reader.History(in.Space, doc.Resource) {
				with(subject, "version", r.ID.String())
			}
		}
	})
	return all
}

func (s *sweep) eachScope(visit func(vault.Scope)) {
	r := s.p.Running.Redacting
	for _, space := range r.Node.Spaces() {
		for _, id := range append(r.Catalog.ReadableScopes(space), space.Public()) {
			visit(vault.Scope{Space: space, ID: id})
		}
	}
}

// store opens all that the device's keys open, whether or not a route shows it.
func (s *sweep) store() {
	r := s.p.Running.Redacting
	s.eachScope(func(in vault.Scope) {
		for _, doc := range r.Node.Latest.Documents(in.Space, in.ID) {
			for _, version := range r.Node.Reader.History(in.Space, doc.Resource) {
				where := "the store, in " + r.Catalog.ScopePath(in)
				if remark, err := r.Vault.OpenRemark(in, version.ID); err == nil {
					s.check(where, remark.Data)
				}
				if entry, err := r.Vault.Stat(in, doc.Resource, version.ID); err == nil {
					s.check(where, fmt.Appendf(nil, "%s %s (action %d)", entry.Edits, entry.Path, entry.Action))
				}
				if content, err := r.Vault.Open(in, doc.Resource, version.ID); err == nil {
					text, _ := io.ReadAll(content) // It may be erased meanwhile.
					s.check(where, text)
				}
			}
		}
	})
}

func (s *sweep) home() {
	_ = filepath.WalkDir(s.p.Config.Home, func(path string, entry fs.DirEntry, err error) error { // Files come and go.
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path)
			s.check(path, content)
		}
		return nil
	})
}
