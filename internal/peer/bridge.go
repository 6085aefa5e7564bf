package peer

import (
	"cmp"
	"net"
	"net/url"
	"path/filepath"
	"strings"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/links"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
	"harborline/schema"
)

// applyBridge returns the remembered settings of a bridge, changed by those given for this start.
func applyBridge(given home.Bridge, s home.Settings) (b home.Bridge, err error) {
	if given.Address == Off || given == (home.Bridge{}) && s.Bridge == given {
		return home.Bridge{}, nil
	}
	if !s.Community {
		return b, schema.Errorf(schema.CodeInvalid, "only a community peer can be a bridge").
			WithHint("a device finds bridges by itself; to name one, pass --peer wss://HOST")
	}
	b.Listen = cmp.Or(given.Listen, s.Bridge.Listen)
	if b.Address, err = mesh.ParseBridge(cmp.Or(given.Address, s.Bridge.Address)); err != nil || !links.IsDialable(b.Address) {
		return b, schema.Errorf(schema.CodeInvalid, "a bridge needs an address that others can dial").
			WithHint("pass --bridge with the name on its certificate, such as peer.example.org")
	}
	var other error
	b.Cert, err = absolute(orOff(given.Cert, s.Bridge.Cert))
	b.Key, other = absolute(orOff(given.Key, s.Bridge.Key))
	if (b.Cert == "") != (b.Key == "") || b.Cert == "" && b.Listen == "" {
		return b, schema.Errorf(schema.CodeInvalid, "a bridge needs a certificate and its key, or a reverse proxy that has them").
			WithHint("pass --bridge-cert FILE and --bridge-key FILE, or --bridge-listen 127.0.0.1:PORT for the proxy to call")
	}
	return b, cmp.Or(err, other)
}

func absolute(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	return filepath.Abs(path)
}

// openBridge opens a bridge's port, if the peer is one.
func (p *Peer) openBridge(s home.Bridge) (b mesh.Bridge, err error) {
	if b.Address = s.Address; b.Address == "" {
		return b, nil
	}
	if s.Cert != "" {
		if b.Certificate, err = wire.LoadCertificate(s.Cert, s.Key); err != nil {
			return b, schema.Errorf(schema.CodeInvalid, "cannot use the bridge's certificate: %v", err).
				WithHint("give the chain and its key as PEM files that this user can read, or pass --bridge off")
		}
	}
	_, port, _ := net.SplitHostPort(s.Address)
	address := cmp.Or(s.Listen, ":"+port)
	listener, err := p.endpoint.Listen(address)
	if err != nil {
		return b, schema.Errorf(schema.CodeUnavailable, "the bridge cannot listen on %s: %v", address, err).
			WithHint("stop whatever uses that address, or pass another with --bridge-listen HOST:PORT")
	}
	p.closeAtEnd(listener)
	b.Listener = listener
	return b, nil
}

func (p *Peer) closeAtEnd(listener net.Listener) {
	p.closers = append(p.closers, func() error {
		_ = listener.Close() // the mesh has closed it, if it ever ran
		return nil
	})
}

// parseHTTPProxy returns nil for no proxy.
func parseHTTPProxy(text string) (*url.URL, error) {
	if text == "" || text == Off {
		return nil, nil
	}
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
		return nil, schema.Errorf(schema.CodeInvalid, "the HTTP proxy's address is not valid").
			WithHint("write HOST:PORT or http://USER:PASSWORD@HOST:PORT")
	}
	return u, nil
}
