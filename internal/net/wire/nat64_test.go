package wire

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"harborline/internal/base/bubble"
)

func TestAnIPv4AddressIsReachedThroughNAT64(t *testing.T) {
	const direct = "192.0.2.33:7411"
	for name, c := range map[string]struct {
		failure error
		answers []string
		want    string
	}{
		"the well-known prefix": {syscall.ENETUNREACH, []string{"192.0.0.170", "64:ff9b::c000:aa", "64:ff9b::c000:ab"}, "[64:ff9b::c000:221]:7411"},
		"a prefix of 32 bits":   {syscall.ENETUNREACH, []string{"2001:db8:c000:aa::"}, "[2001:db8:c000:221::]:7411"},
		"a prefix of 48 bits":   {syscall.ENETUNREACH, []string{"2001:db8:122:c000:0:ab00::"}, "[2001:db8:122:c000:2:2100::]:7411"},
		"a prefix of 64 bits":   {errNoRoute, []string{"2001:db8:122:344:c0:0:aa00:0"}, "[2001:db8:122:344:c0:2:2100:0]:7411"},
		"no translator":         {syscall.ENETUNREACH, []string{"192.0.0.170", "2001:db8::1"}, ""},
		"a host that is down":   {syscall.ECONNREFUSED, []string{"64:ff9b::c000:aa"}, ""},
	} {
		var dialled []string
		open, _ := net.Pipe()
		n := newNames(func(context.Context, string) ([]string, error) { return c.answers, nil })
		got, err := n.dialLiteral(t.Context(), netip.MustParseAddrPort(direct), func(_ context.Context, addr string) (net.Conn, error) {
			if dialled = append(dialled, addr); addr == direct {
				return nil, c.failure
			}
			return open, nil
		})
		if c.want == "" && (!errors.Is(err, c.failure) || len(dialled) != 1) || c.want != "" && (got != open || !slices.Equal(dialled, []string{direct, c.want})) {
			t.Errorf("%s: dialled %q: %v", name, dialled, err)
		}
	}
}

func TestNAT64IsTriedBesideAnIPv4RouteThatLeadsNowhere(t *testing.T) {
	const public, local = "192.0.2.33:7411", "192.168.1.33:7411"
	for name, c := range map[string]struct {
		to         string
		takes      time.Duration
		failure    error
		translated bool
	}{
		"silence":                 {public, time.Hour, syscall.ETIMEDOUT, true},
		"no neighbour":            {public, 0, syscall.EHOSTUNREACH, true},
		"a distant peer":          {public, 800 * time.Millisecond, nil, false},
		"a local peer, silent":    {local, time.Hour, syscall.ETIMEDOUT, false},
		"a local peer, shut down": {local, 0, syscall.EHOSTUNREACH, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			direct, translated := net.Pipe()
			asked := false
			n := newNames(func(context.Context, string) ([]string, error) {
				asked = true
				return []string{"64:ff9b::c000:aa"}, nil
			})
			got, err := n.dialLiteral(ctx, netip.MustParseAddrPort(c.to), func(ctx context.Context, addr string) (net.Conn, error) {
				if addr != c.to {
					return translated, nil
				}
				select {
				case <-ctx.Done():
					return nil, ctx.Err()
				case <-time.After(c.takes):
				}
				if c.failure != nil {
					return nil, c.failure
				}
				return direct, nil
			})
			if asked != c.translated || (got == translated) != c.translated || (got == direct) != (c.failure == nil) {
				t.Errorf("%s: looked for a translator: %v; used it: %v; %v", name, asked, got == translated, err)
			}
		})
	}
}
