package wire

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
)

// translationProbe has only IPv4 addresses. So an IPv6 address for it was made by the network's DNS64, and shows its prefix (RFC 7050).
const translationProbe = "ipv4only.arpa."

// What Windows says for ENETUNREACH and EHOSTUNREACH.
const (
	errNoRoute       = syscall.Errno(10051)
	errNoRouteToHost = syscall.Errno(10065)
)

var errNoTranslator = errors.New("no NAT64 leads there")

var probeAddresses = [][4]byte{{192, 0, 0, 170}, {192, 0, 0, 171}}

// embeddings has the bytes of an IPv6 address that hold an IPv4 address, for each length of prefix (RFC 6052, section 2.2).
var embeddings = [][4]int{{12, 13, 14, 15}, {9, 10, 11, 12}, {7, 9, 10, 11}, {6, 7, 9, 10}, {5, 6, 7, 9}, {4, 5, 6, 7}}

// dialLiteral dials an IP address. One of IPv4 that the machine may have no way to is also tried through the network's NAT64.
func (n *names) dialLiteral(ctx context.Context, to netip.AddrPort, dial func(ctx context.Context, addr string) (net.Conn, error)) (net.Conn, error) {
	if !to.Addr().Is4() {
		return dial(ctx, to.String())
	}
	outcome := make(chan error, 1)
	return dialAny(ctx, []string{to.String(), translationProbe}, directStart, func(ctx context.Context, way string) (net.Conn, error) {
		if way != translationProbe {
			c, err := dial(ctx, way)
			outcome <- err
			return c, err
		}
		direct := error(syscall.EHOSTUNREACH) // A route that leads nowhere says so only after seconds, if at all.
		select {
		case direct = <-outcome:
		default:
		}
		if !mayLackRoute(to.Addr(), direct) {
			return nil, errNoTranslator
		}
		answers, _ := n.resolve(ctx, translationProbe) // a network that gives none has no translator
		return dialAny(ctx, translate(to, answers), headStart, dial)
	})
}

// mayLackRoute reports whether the outcome of a dial may be the fault of this machine's IPv4. A silent address on a local network is only down.
func mayLackRoute(to netip.Addr, outcome error) bool {
	unanswered := errors.Is(outcome, syscall.EHOSTUNREACH) || errors.Is(outcome, errNoRouteToHost)
	return errors.Is(outcome, syscall.ENETUNREACH) || errors.Is(outcome, errNoRoute) || unanswered && to.IsGlobalUnicast() && !to.IsPrivate()
}

// translate returns an IPv4 address under each prefix that the probe's answers show.
func translate(to netip.AddrPort, answers []string) (addrs []string) {
	for _, answer := range answers {
		ip, err := netip.ParseAddr(answer)
		if err != nil || ip.Unmap().Is4() {
			continue
		}
		raw := ip.As16()
		found := slices.IndexFunc(embeddings, func(at [4]int) bool {
			return slices.Contains(probeAddresses, [4]byte{raw[at[0]], raw[at[1]], raw[at[2]], raw[at[3]]})
		})
		if found < 0 {
			continue
		}
		for i, b := range to.Addr().As4() {
			raw[embeddings[found][i]] = b
		}
		if addr := netip.AddrPortFrom(netip.AddrFrom16(raw), to.Port()).String(); !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
