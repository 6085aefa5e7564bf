package peer

import (
	"net"
	"net/netip"
	"net/url"
	"strings"

	"harborline/internal/app/local/input"
	"harborline/internal/net/wire"
	"harborline/schema"
)

// numericProxy refuses a proxy that could be found only by a DNS look-up.
func numericProxy(proxy string) (string, error) {
	if proxy == "" {
		return "", nil
	}
	if !strings.Contains(proxy, "://") {
		proxy = "socks5://" + proxy
	}
	u, err := url.Parse(proxy)
	if _, invalid := wire.SOCKS5(proxy, nil); err != nil || invalid != nil {
		return "", schema.Errorf(schema.CodeInvalid, "the proxy's address is not valid").
			WithHint("write IP:PORT or socks5://USER:PASSWORD@IP:PORT; Tor's is 127.0.0.1:9050")
	}
	if strings.EqualFold(u.Hostname(), "localhost") {
		u.Host = net.JoinHostPort("127.0.0.1", u.Port())
	}
	if _, err := netip.ParseAddr(u.Hostname()); err != nil {
		return "", schema.Errorf(schema.CodeInvalid, "finding the proxy %q would take a DNS look-up", input.Clip(u.Hostname())).
			WithHint("give its IP address")
	}
	return u.String(), nil
}
