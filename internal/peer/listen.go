package peer

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/app/people/invitations"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// apply returns the remembered settings, changed by those given for this start.
func (c Config) apply(s home.Settings) (home.Settings, error) {
	if !s.Community {
		c.Listen, s.Listen = deviceListen(c.Listen, s.Listen, cmp.Or(c.Advertise, s.Advertise))
	}
	if c.Listen != "" && c.Listen != s.Listen {
		// "Any port" keeps the port of the last start, which cards and hints already carry.
		if host, port, _ := net.SplitHostPort(c.Listen); port == "0" && hostOf(s.Listen) == host && s.Listen != Off && s.Listen != "" {
			c.Listen = s.Listen
		}
		s.Listen = c.Listen
	}
	s.Advertise = orOff(c.Advertise, s.Advertise)
	s.Metrics = orOff(c.Metrics, s.Metrics)
	s.Gateway = orOff(c.Gateway, s.Gateway)
	s.GatewayForAll = *cmp.Or(c.GatewayForAll, &s.GatewayForAll)
	var err, other error
	s.Proxy, err = numericProxy(orOff(c.Proxy, s.Proxy))
	if s.SourceProxy, other = numericProxy(orOff(c.SourceProxy, s.SourceProxy)); err != nil || other != nil {
		return s, cmp.Or(err, other)
	}
	if c.SourceProxy != "" {
		s.SourcesDirect = c.SourceProxy == Off
	}
	s.HTTPProxy = cmp.Or(c.HTTPProxy, s.HTTPProxy) // Off is remembered, since empty means the environment's.
	if s.Bridge, err = applyBridge(c.Bridge, s); err != nil {
		return s, err
	}
	if s.Advertise != "" && !links.IsDialable(s.Advertise) {
		return s, schema.Errorf(schema.CodeInvalid, "%q is not an address that others can dial", s.Advertise).
			WithHint("pass --advertise HOST:PORT")
	}
	s.ListenPicked = c.Listen == "" && (s.ListenPicked || s.Listen == "") && (s.Community || s.Advertise != "")
	if _, port, err := net.SplitHostPort(s.Advertise); err == nil && s.ListenPicked {
		s.Listen = ":" + port
	}
	seeds, err := input.ResolveAll(c.Peers, parsePeers)
	if err != nil {
		return s, schema.Errorf(schema.CodeInvalid, "cannot use a --peer: %v", err).
			WithHint("pass the card that `harborline id` prints on a running community peer, or a colleague's invitation")
	}
	s.Peers = withPeers(s.Peers, slices.Concat(seeds...))
	return s, nil
}

// withPeers returns the remembered community peers, and some more.
func withPeers(peers, more []home.Peer) []home.Peer {
	for _, seed := range more {
		if seed.Key == (identity.DeviceID{}) && slices.ContainsFunc(peers, func(old home.Peer) bool { return old.Address == seed.Address }) {
			continue // only a card changes who is expected there
		}
		peers = slices.DeleteFunc(slices.Clone(peers), func(old home.Peer) bool {
			return old.Address == seed.Address || old.Key == seed.Key && seed.Key != identity.DeviceID{}
		})
		peers = append(peers, seed)
	}
	return peers[max(0, len(peers)-maxSeeds):]
}

// addPeers has a running peer use more community peers, now and at later starts.
// If they are of another network and it has nothing in its own, that was a wrong address, and it leaves.
func (p *Peer) addPeers(ctx context.Context, texts []string) error {
	parsed, err := input.ResolveAll(texts, parsePeers)
	if err != nil {
		return schema.Errorf(schema.CodeInvalid, "that is not a colleague's invitation, nor a community peer's card or address").
			WithHint("paste all of it; an invitation starts with hlinvite1")
	}
	seeds := slices.Concat(parsed...)
	var added []mesh.Seed
	for _, seed := range seeds {
		added = append(added, mesh.Seed(seed))
		p.mesh.AddSeed(mesh.Seed(seed))
	}
	switched := len(added) > 0 && p.Self.CheckManagesDevices() == nil && p.mesh.Status().Peers > 0 &&
		len(p.node.Spaces())+len(p.Aliases.table.Get()) == 0 && p.mesh.SwitchTo(ctx, added)
	return p.home.Settings.Update(func(s home.Settings) (home.Settings, error) {
		if switched {
			s.Peers = nil
		}
		s.Peers = withPeers(s.Peers, seeds)
		return s, nil
	})
}

// parsePeers reads a community peer's card or address, or the peers that an invitation names.
func parsePeers(text string) ([]home.Peer, error) {
	if !invitations.IsTicket(text) {
		seed, err := mesh.ParseSeed(text)
		return []home.Peer{home.Peer(seed)}, err
	}
	ticket, err := invitations.ParseTicket(text)
	if err == nil && ticket.Source { // Those peers must never see a lasting identity of the source's.
		err = errors.New("that is a source's link")
	}
	return links.HomePeers(ticket.Seeds), err
}

// rememberSeed keeps the key of a community peer that was given by its address alone.
func (p *Peer) rememberSeed(seed mesh.Seed) {
	p.life.LogFailure("remembering a community peer's key", p.home.Settings.Update(func(s home.Settings) (home.Settings, error) {
		if i := slices.Index(s.Peers, home.Peer{Address: seed.Address, Bridge: seed.Bridge}); i >= 0 {
			s.Peers = slices.Clone(s.Peers)
			s.Peers[i].Key = seed.Key
		}
		return s, nil
	}))
}

// deviceListen tells a port that the user chose for every interface, which is
// remembered with a host, from one that an earlier version picked and remembered without.
func deviceListen(given, remembered, advertise string) (string, string) {
	switch {
	case given == Auto:
		return "", ""
	case strings.HasPrefix(given, ":"):
		given = netip.IPv4Unspecified().String() + given
	}
	if strings.HasPrefix(remembered, ":") && advertise == "" {
		remembered = ""
	}
	return given, remembered
}

func orOff(given, remembered string) string {
	if given == Off {
		return ""
	}
	return cmp.Or(given, remembered)
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// listen opens the peer's port, if it is to have one, and notes in s the port that it got.
func (p *Peer) listen(s *home.Settings) (net.Listener, error) {
	if s.Community && (s.Listen == Off || s.Proxy != "") {
		return nil, schema.Errorf(schema.CodeInvalid, "a community peer has to listen").WithHint("pass --listen HOST:PORT")
	}
	if s.Source || s.Proxy != "" || s.Listen == Off {
		return nil, nil
	}
	if !s.Community && s.Listen == "" && s.Advertise == "" {
		p.roaming = p.endpoint.Roam()
		p.findAddresses(*s)
		return p.roaming, nil
	}
	address := cmp.Or(s.Listen, ":0")
	listener, err := p.endpoint.Listen(address)
	// A device takes another port for this run, rather than fail to start.
	moves := err != nil && !s.Community && p.config.Listen != address
	if moves {
		p.log.Warn("cannot listen on the usual port; the next start will try it again")
		if listener, err = p.endpoint.Listen(net.JoinHostPort(hostOf(address), "0")); err != nil {
			p.log.Warn("cannot listen; this device will only dial out")
			return nil, nil
		}
	}
	if err != nil {
		return nil, schema.Errorf(schema.CodeUnavailable, "cannot listen on %s: %v", address, err).
			WithHint("stop whatever uses that address, or pass another with --listen HOST:PORT")
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	if p.listening = net.JoinHostPort(hostOf(address), port); !moves {
		s.Listen = p.listening
	}
	p.findAddresses(*s)
	if s.Community {
		return listener, nil
	}
	return p.endpoint.Fixed(listener), nil
}

// findAddresses works out where the peer can be reached now, and has a roaming device listen there.
func (p *Peer) findAddresses(s home.Settings) {
	s.Listen = p.listening
	ips := p.config.interfaceIPs()
	addresses := reachableAt(s, ips)
	if p.roaming != nil {
		for _, at := range p.roaming.Move(ips) {
			knock := p.roaming.Knock(at)
			addresses = append(addresses, hex.EncodeToString(knock[:])+"@"+at.String())
		}
	}
	p.Self.Addresses.Store(&addresses)
}

// reachableAt returns the addresses at which a peer with these settings can be dialled, the best first.
func reachableAt(s home.Settings, ips []netip.Addr) []string {
	if s.Advertise != "" {
		return []string{s.Advertise}
	}
	host, port, err := net.SplitHostPort(s.Listen)
	if err != nil {
		return nil
	}
	if ip, _ := netip.ParseAddr(host); host != "" && !ip.IsUnspecified() {
		return []string{s.Listen}
	}
	var addresses []string
	for _, ip := range ips {
		addresses = append(addresses, net.JoinHostPort(ip.String(), port))
	}
	return addresses
}

// interfaceIPs returns this machine's addresses.
func interfaceIPs() []netip.Addr {
	interfaces, _ := net.Interfaces() // on failure, loopback is all that is known
	return usableIPs(interfaces, (*net.Interface).Addrs)
}

// usableIPs returns the addresses of the interfaces that are connected, IPv4 first; or loopback if there is no other.
func usableIPs(interfaces []net.Interface, addressesOf func(*net.Interface) ([]net.Addr, error)) (ips []netip.Addr) {
	const connected = net.FlagUp | net.FlagRunning
	var all []net.Addr
	for _, each := range interfaces {
		if each.Flags&connected == connected {
			addresses, _ := addressesOf(&each) // it may just have gone
			all = append(all, addresses...)
		}
	}
	for _, address := range all {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			ips = append(ips, prefix.Addr())
		}
	}
	if len(ips) == 0 {
		return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1})}
	}
	slices.SortStableFunc(ips, func(a, b netip.Addr) int { return cmp.Compare(a.BitLen(), b.BitLen()) })
	return ips[:min(len(ips), links.MaxAddresses)]
}

// hasMoved looks the peer's addresses up again, since machines change networks, and reports whether they differ.
func (p *Peer) hasMoved() bool {
	old := p.Self.Addresses.Load()
	if old == nil {
		return false
	}
	p.findAddresses(p.home.Settings.Get())
	return !slices.Equal(*old, p.Self.OwnAddresses())
}

// announceMoves keeps a community peer listed at the address that it has.
func (p *Peer) announceMoves(ctx context.Context) {
	for await.Sleep(ctx, p.config.ReviewEvery/6) == nil {
		if old := p.Self.Address(); p.hasMoved() && p.Self.Address() != old {
			p.log.Info("this peer has a new address", "address", p.Self.Address())
			p.mesh.MoveTo(p.Self.Address())
		}
	}
}

// MetricsAddress returns the TCP address for metrics and health, or "" if there is none.
func (p *Peer) MetricsAddress() string { return p.home.Settings.Get().Metrics }

// IsGatewayForAll reports whether the gateway also serves the public documents that others host.
func (p *Peer) IsGatewayForAll() bool { return p.home.Settings.Get().GatewayForAll }

// HasDropped reports whether the operator has stopped serving a public page.
func (p *Peer) HasDropped(page item.ResourceID) bool {
	return p.home.Settings.Get().DroppedIDs()[[32]byte(page)]
}

// GatewayAddress returns the TCP address of the HTTP gateway, or "" if it is off.
func (p *Peer) GatewayAddress() string { return p.home.Settings.Get().Gateway }
