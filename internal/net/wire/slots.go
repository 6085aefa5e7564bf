package wire

import (
	"net"
	"net/netip"
	"sync"
)

// origin is what one party can be assumed to control: an IPv4 address or an IPv6 /64.
type origin netip.Prefix

func originOf(remote net.Addr) origin {
	parsed, err := netip.ParseAddrPort(remote.String())
	if err != nil {
		return origin{}
	}
	ip := parsed.Addr().Unmap()
	return origin(netip.PrefixFrom(ip, min(ip.BitLen(), 64)).Masked())
}

// slots shares a limited number of places among origins. A whole newsroom can sit behind one
// address, so an origin has no cap of its own. Instead the last quarter of the places is reserved
// for origins that hold few, and one origin can never shut the others out.
type slots struct {
	limit int

	mu    sync.Mutex
	total int
	held  map[origin]int
}

func (s *slots) take(from origin) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.total >= s.limit || (s.total >= s.limit-s.limit/4 && s.held[from] >= fairShare) {
		return false
	}
	if s.held == nil {
		s.held = make(map[origin]int)
	}
	s.total++
	s.held[from]++
	return true
}

func (s *slots) give(from origin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total--
	if s.held[from]--; s.held[from] == 0 {
		delete(s.held, from)
	}
}
