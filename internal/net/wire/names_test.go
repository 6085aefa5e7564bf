package wire

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harborline/internal/base/await"
)

func TestASlowNameserverCostsOneDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type step struct {
			what         string
			takes        time.Duration
			answer, want []string
			failure      error
		}
		a, b := []string{"127.0.0.1"}, []string{"127.0.0.2"}
		now := make(chan step, 1)
		n := newNames(func(ctx context.Context, _ string) ([]string, error) {
			s := <-now
			if err := await.Sleep(ctx, s.takes); err != nil {
				return nil, err
			}
			return s.answer, s.failure
		})
		for _, s := range []step{
			{what: "the first look-up is slow", takes: 5 * time.Second, answer: a},
			{what: "so is the next, of a host that has moved", takes: 5 * time.Second, answer: b, want: a},
			{what: "the dial after that", takes: 5 * time.Second, answer: b, want: b},
			{what: "a prompt answer", answer: a, want: a},
			{what: "the nameserver fails", failure: &net.DNSError{IsTemporary: true}, want: a},
			{what: "the name is gone", failure: &net.DNSError{IsNotFound: true}},
			{what: "it stays forgotten", failure: &net.DNSError{IsTemporary: true}},
		} {
			now <- s
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			got, err := n.resolve(ctx, "peer.invalid")
			if cancel(); !slices.Equal(got, s.want) || (err != nil) != (s.want == nil) {
				t.Errorf("%s: %v, %v", s.what, got, err)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestAnyOfANamesAddressesWillDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open, _ := net.Pipe()
		dial := func(ctx context.Context, ip string) (net.Conn, error) {
			switch ip {
			case "open":
				return open, nil
			case "closed":
				return nil, syscall.ECONNREFUSED
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		for _, c := range []struct {
			ips  []string
			want error
		}{
			{[]string{"silent", "closed", "open"}, nil},
			{[]string{"open", "silent"}, nil},
			{[]string{"closed", "closed"}, syscall.ECONNREFUSED},
			{[]string{"silent", "silent"}, context.DeadlineExceeded},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			got, err := dialAny(ctx, c.ips, headStart, dial)
			if cancel(); !errors.Is(err, c.want) || (got == open) != (c.want == nil) {
				t.Errorf("%v: %v, %v", c.ips, got, err)
			}
		}
	})
}
