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

// errNoRoute is what Windows says for ENETUNREACH.
const errNoRoute = syscall.Errno(10051)

var probeAddresses = [][4]byte{{192, 0, 0, 170}, {192, 0, 0, 171}}

// embeddings has the bytes of an IPv6 address that hold an IPv4 address, for each length of prefix (RFC 6052, section 2.2).
var embeddings = [][4]int{{12, 13, 14, 15}, {9, 10, 11, 12}, {7, 9, 10, 11}, {6, 7, 9, 10}, {5, 6, 7, 9}, {4, 5, 6, 7}}

// dialLiteral dials an IP address. One of IPv4 that the machine has no route to is tried through the network's NAT64.
func (n *names) dialLiteral(ctx context.Context, to netip.AddrPort, dial func(ctx context.Context, addr string) (net.Conn, error)) (net.Conn, error) {
	c, direct := dial(ctx, to.String())
	if !to.Addr().Is4() || !errors.Is(direct, syscall.ENETUNREACH) && !errors.Is(direct, errNoRoute) {
		return c, direct
	}
	answers, _ := n.resolve(ctx, translationProbe) // a network that gives none has no translator
	translated := translate(to, answers)
	if len(translated) == 0 {
		return nil, direct
	}
	return dialAny(ctx, translated, headStart, dial)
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
