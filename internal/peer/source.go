package peer

import (
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/home"
	"harborline/internal/wire"
)

// InviteSource makes a space for this person and one outside source, and the link that admits the source.
func (p *Peer) InviteSource(ctx context.Context, req client.SourceRequest) (client.Invitation, error) {
	t, err := p.newTicket(req.Expires)
	if err != nil {
		return client.Invitation{}, err
	}
	if req.Name == "" {
		req.Name = "source-" + strings.ToLower(rand.Text()[:6])
	}
	made, err := p.createSpace(ctx, client.SpaceRequest{Name: req.Name, Hosts: req.Hosts}, true)
	if err != nil {
		return client.Invitation{}, err
	}
	space, err := authority.ParseSpaceID(made.Space)
	if err != nil {
		return client.Invitation{}, err
	}
	return p.issue(t, invitation{Source: true, Space: space, Scope: space.Root(), Level: client.Write}, req.QR)
}

// InitSource makes a home with a nameless identity that cannot be recovered, for
// the source's link given. A source's home that is already there is kept, so that
// the step can be repeated. An empty proxy connects directly.
func InitSource(dir, link, proxy string, passphrase home.Passphrase) error {
	t, err := parseTicket(link)
	if err != nil {
		return err
	}
	if !t.Source {
		return client.Errorf(client.CodeInvalid, "this invitation is for a colleague, not for a source").
			WithHint("accept it with `harborline join`, or ask the reporter for a link from `harborline source invite`")
	}
	if proxy, err = numericProxy(proxy); err != nil {
		return err
	}
	h, err := home.Open(dir)
	switch {
	case client.CodeOf(err) == client.CodeNotFound && time.Now().After(t.expiry()):
		return refusal(client.InvitationExpired, t.expiry())
	case client.CodeOf(err) == client.CodeNotFound:
		_, err = Init(dir, InitOptions{Source: true, Proxy: proxy, Passphrase: passphrase})
		return err
	case err != nil:
		return err
	case !h.Settings.Get().Source:
		return client.Errorf(client.CodeExists, "%s holds your usual identity, and a source needs a fresh one", dir).
			WithHint("put --home NEW-FOLDER before the command")
	}
	if err := h.Lock(); err != nil {
		return err
	}
	defer h.Close()
	return h.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Proxy = proxy
		return s, nil
	})
}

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
		return "", client.Errorf(client.CodeInvalid, "the proxy's address is not valid").
			WithHint("write IP:PORT or socks5://USER:PASSWORD@IP:PORT; Tor's is 127.0.0.1:9050")
	}
	if strings.EqualFold(u.Hostname(), "localhost") {
		u.Host = net.JoinHostPort("127.0.0.1", u.Port())
	}
	if _, err := netip.ParseAddr(u.Hostname()); err != nil {
		return "", client.Errorf(client.CodeInvalid, "finding the proxy %q would take a DNS look-up", clip(u.Hostname())).
			WithHint("give its IP address")
	}
	return u.String(), nil
}
