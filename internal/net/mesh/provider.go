package mesh

import (
	"errors"
	"net/netip"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
	"harborline/internal/identity"
)

// Provider names community peers that can fail together. It is empty if that is not known, and such a peer fails alone.
type Provider string

// A peer whose operator names no provider has that of the addresses which share so many bits with its own.
const providerBits4, providerBits6 = 16, 32

// SpreadWindow is how many of the best-ranked peers are reordered by provider. Nobody checks a
// provider's name, so it must not lift a peer whose key ranks nowhere near.
const SpreadWindow = 3 * OwnerPool

var providerName = lazyre.New(`^([a-z0-9][a-z0-9.:/-]{0,39})?$`)

// ParseProvider reads the name that an operator gives. Case does not count.
func ParseProvider(text string) (Provider, error) {
	if text = strings.ToLower(strings.TrimSpace(text)); !providerName.MatchString(text) {
		return "", errors.New("a provider's name has up to 40 letters, digits, dots and hyphens")
	}
	return Provider(text), nil
}

// Shares reports whether peers of the two providers are known to fail together.
func (p Provider) Shares(other Provider) bool { return p != "" && p == other }

// Count returns how many of some peers would fail with this provider.
func (p Provider) Count(peers []Provider) (n int) {
	for _, other := range peers {
		if p.Shares(other) {
			n++
		}
	}
	return n
}

// Pauses reports whether its loss would leave some hosts without their majority.
func (p Provider) Pauses(hosts []Provider) bool { return 2*p.Count(hosts) >= len(hosts) }

func (l *listing) provider() Provider {
	if l.Advert.Provider != "" {
		return l.Advert.Provider
	}
	address, err := netip.ParseAddrPort(l.Advert.Address)
	ip, bits := address.Addr().Unmap(), providerBits6
	if err != nil || ip.IsLoopback() { // A name says nothing of where its machine is.
		return ""
	} else if ip.Is4() {
		bits = providerBits4
	}
	return Provider(netip.PrefixFrom(ip, bits).Masked().String())
}

// ProviderOf returns a community peer's provider, without asking the network.
func (m *Mesh) ProviderOf(key identity.DeviceID) Provider {
	if l := m.directory.view().find(key); l != nil {
		return l.provider()
	}
	return ""
}

// ProvidersOf is ProviderOf for each of some peers.
func (m *Mesh) ProvidersOf(keys []identity.DeviceID) []Provider {
	providers := make([]Provider, len(keys))
	for i, key := range keys {
		providers[i] = m.ProviderOf(key)
	}
	return providers
}

// Spread reorders the head of a ranking, so that a provider has at most one of the first three places, two of the
// first six, and so on. Where no peer fits a place, it goes to the provider that has the fewest so far.
func Spread[T any](ranked []T, providerOf func(T) Provider) {
	ranked = ranked[:min(len(ranked), SpreadWindow)]
	providers := make([]Provider, len(ranked))
	for i, peer := range ranked {
		providers[i] = providerOf(peer)
	}
	for place := range ranked {
		excess := func(i int) int { return max(0, providers[i].Count(providers[:place])-place/minHosts) }
		best := place
		for i := place + 1; i < len(ranked) && excess(best) > 0; i++ {
			if excess(i) < excess(best) {
				best = i
			}
		}
		lastFirst(ranked[place : best+1])
		lastFirst(providers[place : best+1])
	}
}

func lastFirst[T any](list []T) {
	slices.Reverse(list)
	slices.Reverse(list[1:])
}
