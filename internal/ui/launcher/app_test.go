package launcher

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/ui/web"
	"harborline/tools/testnet"
)

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func start(t *testing.T, home string) *App {
	t.Helper()
	a := must(Open(t.Context(), peer.Config{Home: home, Listen: "127.0.0.1:0"}, 0))(t)
	t.Cleanup(func() { _ = a.Close() })
	if err := a.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	return a
}

// page calls operations as a tab would.
type page struct {
	t             *testing.T
	origin, token string
}

func signIn(t *testing.T, address string) page {
	t.Helper()
	origin, ticket, _ := strings.Cut(address, "/#ticket=")
	p := page{t: t, origin: origin}
	var session struct{ Token string }
	p.do("login", map[string]string{"ticket": ticket}, &session)
	p.token = session.Token
	return p
}

func (p page) post(operation string, in any, headers ...string) (status int, body string) {
	p.t.Helper()
	req := must(http.NewRequestWithContext(p.t.Context(), http.MethodPost, p.origin+"/api/"+operation, bytes.NewReader(must(json.Marshal(in))(p.t))))(p.t)
	for headers = append([]string{"Authorization", "Bearer " + p.token, "Origin", p.origin, "Host", req.Host}, headers...); len(headers) > 0; headers = headers[2:] {
		req.Header.Set(headers[0], headers[1])
	}
	req.Host, req.Close = req.Header.Get("Host"), true
	resp, err := http.DefaultTransport.RoundTrip(req)
	if err != nil {
		p.t.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body))(p.t))
}

func (p page) do(operation string, in, out any) {
	p.t.Helper()
	if status, body := p.post(operation, in); status != http.StatusOK || json.Unmarshal([]byte(body), out) != nil {
		p.t.Fatalf("%s: %d %s", operation, status, body)
	}
}

func (p page) refuses(operation string, in any, cause string) {
	p.t.Helper()
	if status, body := p.post(operation, in); status == http.StatusOK || !strings.Contains(body, cause) {
		p.t.Errorf("%s: %d %s, want %q", operation, status, body, cause)
	}
}

func someone() newcomer { return newcomer{Name: "Editor", Recovery: identity.NewRecovery().Secret()} }

func isAbsent(t *testing.T, home string) {
	t.Helper()
	if _, err := os.Stat(home); err == nil {
		t.Error("the home has been made")
	}
}

func TestTheFirstRunIsGuardedAsTheAppIs(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	home := filepath.Join(t.TempDir(), "home")
	a := start(t, home)
	p := signIn(t, a.OneTimeURL())
	operations := []string{"stage", "unlock", "autostart", "source/begin", "quit", "directory"}
	for name := range a.setupOperations() {
		operations = append(operations, name)
	}
	for _, name := range operations {
		for _, c := range []struct {
			header, value string
			want          int
		}{
			{"Authorization", "", http.StatusUnauthorized},
			{"Authorization", "Bearer " + p.token[1:], http.StatusUnauthorized},
			{"Host", "rebound.example", http.StatusForbidden},
			{"Origin", "http://elsewhere.example", http.StatusForbidden},
			{"Sec-Fetch-Site", "same-site", http.StatusForbidden},
		} {
			if status, body := p.post(name, someone(), c.header, c.value); status != c.want {
				t.Errorf("%s with %s %q: %d %s", name, c.header, c.value, status, body)
			}
		}
	}
	isAbsent(t, home)
}

func TestBadAnswersAtTheFirstRunMakeNothing(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	forSource := must(testnet.Device(t, "Reporter", host).InviteSource(t.Context(), client.SourceRequest{}))(t).Link
	home := filepath.Join(t.TempDir(), "home")
	p := signIn(t, start(t, home).OneTimeURL())
	for cause, spoil := range map[string]func(*newcomer){
		"is empty":                func(n *newcomer) { n.Name = " \u200b " },
		"not an invitation":       func(n *newcomer) { n.WayIn = "see you on Monday" },
		"invitation is not valid": func(n *newcomer) { n.WayIn = forSource[:len(forSource)-5] },
		"is for a source":         func(n *newcomer) { n.WayIn = forSource },
		"mistyped":                func(n *newcomer) { n.Recovery = "" },
	} {
		n := someone()
		spoil(&n)
		p.refuses("setup/create", n, cause)
	}
	p.refuses("setup/recover", someone(), "where the network is")
	p.refuses("unlock", unlockRequest{}, "no identity")
	for _, route := range []visitRequest{{}, {Proxy: "off"}, {Proxy: " "}} {
		route.Link = forSource
		p.refuses("source/begin", route, "how to connect")
	}
	p.refuses("source/begin", visitRequest{Link: forSource, Direct: true, Code: "two words"}, "6 words")
	isAbsent(t, home)
}

func TestOneAppRunsAHomeAndNeverReplacesItsIdentity(t *testing.T) {
	t.Parallel()
	home := filepath.Join(t.TempDir(), strings.Repeat("deep", 30))
	a := start(t, home)
	signIn(t, a.OneTimeURL()).do("setup/create", someone(), new(client.Done))
	made := must(a.client.Identity(t.Context()))(t)

	address, running := Ask(t.Context(), home)
	if !running {
		t.Fatal("a second command does not find the app")
	}
	p := signIn(t, address)
	p.refuses("setup/create", someone(), string(client.CodeExists))
	p.refuses("setup/request", client.Done{}, "already holds an identity")
	if s := start(t, home).Standing(t.Context()); s.Stage != web.Running || s.RunsPeer {
		t.Errorf("a second app stands at %+v", s)
	}
	p.do("quit", client.Done{}, new(client.Done))
	<-a.Done()
	if err := a.Close(); err != nil {
		t.Fatal(err)
	}
	if _, running := Ask(t.Context(), home); running {
		t.Error("the app answers after it has stopped")
	}
	if again := must(start(t, home).client.Identity(t.Context()))(t); again.Device != made.Device {
		t.Errorf("the home held %s, and now %s", made.Device, again.Device)
	}
}

func TestASourcesPageCanOnlyTalkAndIsForgottenWhenAbandoned(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	link := must(testnet.Device(t, "Reporter", host).InviteSource(t.Context(), client.SourceRequest{}))(t).Link
	home := filepath.Join(t.TempDir(), "home")
	a := start(t, home)
	var address visitAddress
	signIn(t, a.OneTimeURL()).do("source/begin", visitRequest{Link: link, Direct: true}, &address)
	p := signIn(t, address.URL)
	testnet.Eventually(t, "the source to be let in", func() error {
		var state visitState
		if p.do("stage", client.Done{}, &state); state.Space == "" {
			return client.Errorf(client.CodeUnavailable, "%+v", state)
		}
		return nil
	})
	for _, operation := range []string{"folder/add", "setup/create", "autostart", "join"} {
		if status, _ := p.post(operation, client.Done{}); status != http.StatusMethodNotAllowed {
			t.Errorf("%s answers a source with %d", operation, status)
		}
	}
	a.mu.Lock()
	a.visit.looked.Reset(1)
	a.mu.Unlock()
	<-a.Done()
	isAbsent(t, home)
}

func TestASourcesVisitGoesThroughTheirProxy(t *testing.T) {
	t.Parallel()
	reporter := testnet.Device(t, "Reporter", testnet.Community(t, 1)[0])
	link := must(reporter.InviteSource(t.Context(), client.SourceRequest{}))(t).Link
	silentProxy := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer silentProxy.Close()
	a := start(t, filepath.Join(t.TempDir(), "home"))
	must(a.beginVisit(t.Context(), visitRequest{Link: link, Proxy: " " + silentProxy.Addr().String()}))(t)
	conn := must(silentProxy.Accept())(t)
	defer conn.Close()
	version := make([]byte, 1)
	if must(io.ReadFull(conn, version))(t); version[0] != 5 || must(reporter.Invitations(t.Context()))(t)[0].State != client.InvitationOpen {
		t.Errorf("the proxy was greeted with %v, or the link was used without it", version)
	}
}

// The pages have no build step to notice a missing operation.
func TestTheOperationsThatThePagesNameExistAndAreGuarded(t *testing.T) {
	t.Parallel()
	a := start(t, filepath.Join(t.TempDir(), "home"))
	link := must(testnet.Device(t, "Reporter", testnet.Community(t, 1)[0]).InviteSource(t.Context(), client.SourceRequest{}))(t).Link
	app, visit := signIn(t, a.OneTimeURL()), signIn(t, must(a.beginVisit(t.Context(), visitRequest{Link: link, Direct: true}))(t).URL)
	operations := regexp.MustCompile(`(?:call\(|open\(|saveFrom\(|downloadAddress\(|keep\(\w+, |act\('[^']*', )'([a-z/]+)'`)
	checked := map[string]bool{"login": true}
	for _, name := range must(filepath.Glob("../web/static/*.js"))(t) {
		for _, m := range operations.FindAllStringSubmatch(string(must(os.ReadFile(name))(t)), -1) {
			server := app
			if m[1] == "source/back" {
				server = visit
			}
			if status, _ := server.post(m[1], client.Done{}, "Authorization", ""); !checked[m[1]] && status != http.StatusUnauthorized {
				t.Errorf("%s calls %s, which is absent or needs no token", name, m[1])
			}
			checked[m[1]] = true
		}
	}
	if !checked["typing/save"] || !checked["restore"] || !checked["setup/create"] {
		t.Errorf("the pattern found only %v", checked)
	}
}

func TestAPhoneStartsOnlyIdentitiesThatSaySo(t *testing.T) {
	home := filepath.Join(t.TempDir(), "home")
	a, n := start(t, home), someone()
	a.phone = true
	if err := a.create(t.Context(), n); client.CodeOf(err) != client.CodeForbidden {
		t.Fatalf("with a computer's recovery code: %v", err)
	}
	isAbsent(t, home)
	n.Recovery = must(a.checkNewcomer(t.Context(), n))(t).Recovery
	if err := a.create(t.Context(), n); err != nil {
		t.Fatal(err)
	}
	if !must(identity.ParseCard(must(peer.Identify(home))(t).Card))(t).BeganInBrowser() {
		t.Error("the card does not say that its person began in a browser")
	}
}
