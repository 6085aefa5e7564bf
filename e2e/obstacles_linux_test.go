package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline/internal/ui/cluster"
)

// complains waits for a problem in the peer's status.
func (p *peer) complains(of string) {
	p.t.Helper()
	eventually(p.t, func() error {
		if problems := strings.Join(p.status().Problems, "\n"); !strings.Contains(problems, of) {
			return fmt.Errorf("%q is not among the problems: %s", of, problems)
		}
		return nil
	})
}

func TestBothEndsSayWhyABridgeCannotBeUsed(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	const outside, monitor = "10.44.0.1", "127.0.0.1:9411"
	shell(t, "ip link set lo up; ip addr add "+outside+"/32 dev lo")
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusProxyAuthRequired) }))
	defer proxy.Close()
	hosts, _ := network(t, 1, 0)
	bridge, laptop := hosts[0], adopt(t, []*cluster.Peer{cluster.PeerAt(binary(t), filepath.Join(t.TempDir(), "laptop"))})[0]
	t.Cleanup(laptop.Kill)
	laptop.run("init", "--name", "reporter")
	for _, c := range []struct {
		name, problem string
		lasts         time.Duration
	}{{outside, "has expired", -time.Hour}, {"10.44.0.9", "is valid for 10.44.0.9", time.Hour}, {outside, "", time.Hour}} {
		cert, key := certify(t, c.name, c.lasts)
		stop(bridge, laptop)
		must(t, bridge.Start(t.Context(), "--bridge", outside, "--bridge-cert", cert, "--bridge-key", key, "--metrics", monitor))
		health, err := http.Get("http://" + monitor + "/healthz")
		must(t, err)
		must(t, health.Body.Close())
		if ready := health.StatusCode == http.StatusOK; ready != (c.problem == "") {
			t.Errorf("with a certificate that %q, the bridge answers %s", c.problem, health.Status)
		}
		if c.problem == "" {
			break
		}
		bridge.complains(c.problem)
		laptop.Env = []string{"SSL_CERT_FILE=" + cert, "HTTPS_PROXY=" + proxy.URL, "NO_PROXY=", "no_proxy="}
		if c.lasts < 0 {
			must(t, laptop.Start(t.Context(), "--peer", "wss://"+outside))
			laptop.complains("407 Proxy Authentication Required")
			stop(laptop)
			must(t, laptop.Start(t.Context(), "--http-proxy", "off"))
		} else {
			must(t, laptop.Start(t.Context())) // It remembers that.
		}
		laptop.complains(c.problem)
	}
}
