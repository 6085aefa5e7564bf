package web

import (
	"io/fs"
	"mime"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/base/bubble"
)

func TestOnlyTheAppsOwnPagesAreAnswered(t *testing.T) {
	t.Parallel()
	a := alone(t)
	if !strings.HasPrefix(a.URL(), "http://127.0.0.1:") {
		t.Errorf("the app is at %s", a.host)
	}
	for _, c := range []struct {
		header, value string
		want          int
	}{
		{"Accept", "*/*", http.StatusOK},
		{"Authorization", "", http.StatusUnauthorized},
		{"Authorization", "Bearer " + a.token[1:], http.StatusUnauthorized},
		{"Host", "rebound.example" + strings.TrimPrefix(a.host, "127.0.0.1"), http.StatusForbidden},
		{"Origin", "http://127.0.0.1:1", http.StatusForbidden},
		{"Origin", "null", http.StatusForbidden},
		{"Sec-Fetch-Site", "same-site", http.StatusForbidden},
	} {
		got := a.request(http.MethodPost, "/api/overview", client.Done{}, c.header, c.value)
		if got.status != c.want || strings.Contains(got.body, "desk") != (c.want == http.StatusOK) {
			t.Errorf("%s: %s gave %d %.80s", c.header, c.value, got.status, got.body)
		}
		if got.header.Get("Content-Security-Policy") != pagePolicy || got.header.Get("Cache-Control") != "no-store" {
			t.Errorf("the headers are %v", got.header)
		}
	}
	if got := a.request(http.MethodGet, "/v1/records?space=desk", nil); got.status != http.StatusNotFound {
		t.Errorf("the peer's own API answered %d", got.status)
	}
	if got := a.request(http.MethodPost, "/api/typing/save", "no object"); got.status != http.StatusBadRequest || !strings.Contains(got.body, "malformed") {
		t.Errorf("a malformed request gave %d %s", got.status, got.body)
	}
}

func TestTheBrowsersAddressWorksOnce(t *testing.T) {
	t.Parallel()
	a := alone(t)
	_, secret, _ := strings.Cut(a.OneTimeURL(), "#ticket=")
	for _, works := range []bool{true, false} {
		if got := a.request(http.MethodPost, "/api/login", ticket{secret}, "Authorization", ""); strings.Contains(got.body, a.token) != works {
			t.Errorf("got %s", got.body)
		}
	}
}

func TestTicketsExpire(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var all tickets[int]
		secret := all.issue(1)
		time.Sleep(ticketLife)
		if _, ok := all.redeem(secret); ok {
			t.Error("an old ticket works")
		}
	})
}

func TestADownloadIsNeverAPage(t *testing.T) {
	t.Parallel()
	a := alone(t)
	const page, name = "<html><script>alert(1)</script>", `é"; filename="x.html`
	doc := a.write("page.html", page)
	doc.Path = "folder/" + name
	address := "/download/" + must(a.offerVersion(t.Context(), versionRequest{Doc: doc}))(t).Ticket
	got := a.request(http.MethodGet, address, nil, "Authorization", "")
	kind, params, err := mime.ParseMediaType(got.header.Get("Content-Disposition"))
	if err != nil || got.body != page || kind != "attachment" || params["filename"] != name || got.header.Get("Content-Type") != client.ContentBinary ||
		!strings.Contains(got.header.Get("Content-Security-Policy"), "sandbox") || got.header.Get("X-Content-Type-Options") != "nosniff" {
		t.Errorf("got %q with %v (%v)", got.body, got.header, err)
	}
	if again := a.request(http.MethodGet, address, nil); again.status != http.StatusUnauthorized {
		t.Errorf("the ticket worked twice: %d", again.status)
	}
}

// The pages have no build step to notice a missing file. Package launcher checks the operations that they name.
func TestTheFilesThatThePagesNameExist(t *testing.T) {
	t.Parallel()
	a := alone(t)
	files := regexp.MustCompile(`(?:(?:from|import) '\.|href="|src=")(/[\w.]+)`)
	checked := map[string]bool{}
	for _, name := range must(fs.Glob(static, "static/*"))(t) {
		for _, m := range files.FindAllStringSubmatch(string(must(static.ReadFile(name))(t)), -1) {
			if !checked[m[1]] && a.request(http.MethodGet, m[1], nil).status != http.StatusOK {
				t.Errorf("%s needs %s", name, m[1])
			}
			checked[m[1]] = true
		}
	}
	if !checked["/app.js"] || !checked["/features.js"] {
		t.Errorf("the pattern found only %v", checked)
	}
}
