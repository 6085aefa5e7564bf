package wire

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"testing"

	"harborline/internal/identity"
)

// firewall passes one address. Dials to others get no answer, or a portal's, which accepts them and says nothing.
type firewall struct {
	TCP
	open   string
	portal bool
}

func (f firewall) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr == f.open {
		return f.TCP.Dial(ctx, addr)
	}
	if f.portal {
		near, _ := net.Pipe()
		return near, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// crossing is a bridge, and the one other peer that it lists. Both echo.
type crossing struct {
	bridge, far      *Endpoint
	address, farAddr string
}

func newCrossing(t *testing.T) *crossing {
	x := &crossing{bridge: endpoint(t, Config{}), far: endpoint(t, Config{})}
	x.farAddr = serve(t, x.far, func(c *Conn) {
		if c.Protocol() == Sync {
			echo(c)
		} else if inner, err := x.far.AcceptThrough(t.Context(), c, Sync); err == nil {
			echo(inner)
		}
	})
	listener, err := x.bridge.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	x.address = listener.Addr().String()
	done := make(chan error)
	go func() {
		done <- x.bridge.ServeBridge(t.Context(), Bridge{
			Listener: listener, Handle: echo, IsOwn: func(target Target) bool { return target.Key == x.bridge.id() },
			Reach: func(ctx context.Context, target Target) (*Conn, error) {
				if target.Address != x.farAddr {
					return nil, errors.New("not listed")
				}
				return x.bridge.DialAnonymously(ctx, x.farAddr, x.far.id())
			},
		})
	}()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return x
}

func deviceWith(t *testing.T, config Config, bridges ...string) *Endpoint {
	e := endpoint(t, config)
	e.UseBridges(func() []string { return append([]string{}, bridges...) })
	return e
}

func TestADeviceThatCannotDialFallsBackToABridge(t *testing.T) {
	t.Parallel()
	x := newCrossing(t)
	for _, portal := range []bool{false, true} {
		device := deviceWith(t, Config{Network: firewall{open: x.address, portal: portal}}, x.address, x.farAddr)
		roundTrip(t, dial(t, device, x.far, x.farAddr, Sync), random(MaxFrame))
		roundTrip(t, dial(t, device, x.bridge, x.farAddr, Mesh), random(MaxFrame))
		if !device.Bridged() {
			t.Error("the device does not report its bridge")
		}
	}
}

func TestABridgeCannotPassOnePeerOffAsAnother(t *testing.T) {
	t.Parallel()
	x := newCrossing(t)
	device := deviceWith(t, Config{})
	a := device.cross(t.Context(), []string{x.address}, Target{identity.DeviceID{1}, x.farAddr}, device.clientConfig(Sync, identity.DeviceID{1}))
	if !errors.Is(a.err, ErrWrongPeer) {
		t.Error(a.err)
	}
}

func TestADeadPeerSendsADeviceToABridgeOnce(t *testing.T) {
	t.Parallel()
	x := newCrossing(t)
	device, dead := deviceWith(t, Config{}, x.address), serve(t, endpoint(t, Config{}), echo)
	other := endpoint(t, Config{})
	dial(t, device, other, serve(t, other, echo), Sync)
	for i := range 3 {
		if _, err := device.Dial(t.Context(), dead, Sync, identity.DeviceID{1}); err == nil || errors.Is(err, errNotJoined) != (i == 0) {
			t.Errorf("dial %d: %v", i, err)
		}
	}
	if device.Bridged() {
		t.Error("the device reports a bridge")
	}
}

func TestABridgeWorksBetweenAnHTTPProxyAndAReverseProxy(t *testing.T) {
	t.Parallel()
	x := newCrossing(t)
	front := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: x.address}))
	defer front.Close()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != "example.com:443" || r.Header.Get("Proxy-Authorization") == "" {
			http.Error(w, "", http.StatusForbidden)
			return
		}
		far, err := net.Dial("tcp", front.Listener.Addr().String())
		if err != nil {
			return
		}
		defer far.Close()
		near, _, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
	}))
	defer proxy.Close()
	at := proxy.Listener.Addr().String()
	config := Config{Network: firewall{open: at}, HTTPProxy: &url.URL{Scheme: "http", Host: at, User: url.UserPassword("a", "b")}, BridgeAuthorities: x509.NewCertPool()}
	if _, err := endpoint(t, config).dialWebSocket(t.Context(), BridgeURL("example.com:443")); !errors.As(err, new(x509.UnknownAuthorityError)) {
		t.Error("an unknown authority's certificate:", err)
	}
	config.BridgeAuthorities.AddCert(front.Certificate())
	roundTrip(t, dial(t, deviceWith(t, config, "example.com:443"), x.far, x.farAddr, Sync), random(1<<20))
}

func TestABridgePacesEachCallerByItself(t *testing.T) {
	t.Parallel()
	x := newCrossing(t)
	refused := func(hops string) bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+x.address+BridgePath, nil)
		request.Header.Set("X-Forwarded-For", hops)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode == http.StatusTooManyRequests
	}
	calls := 0
	for ; !refused("192.0.2." + strconv.Itoa(calls%256) + ", 198.51.100.1"); calls++ {
		if calls > 100*bridgedBurst {
			t.Fatal("a caller is never refused")
		}
	}
	if calls < bridgedBurst || refused("198.51.100.2") {
		t.Errorf("one caller was refused after %d calls, and perhaps another with it", calls)
	}
}
