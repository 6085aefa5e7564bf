package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
)

// names looks hosts up. A look-up outlives the dial that began it, and its answer serves later dials whose
// own look-up is slow or fails. So a slow nameserver costs one dial, and dials can stay short.
type names struct {
	lookUp  func(ctx context.Context, host string) ([]string, error)
	flights singleflight.Group
	answers *lru.Cache[string, []string]
}

var systemNames = newNames(net.DefaultResolver.LookupHost)

func newNames(lookUp func(context.Context, string) ([]string, error)) *names {
	answers, _ := lru.New[string, []string](maxNames) // the size is positive
	return &names{lookUp: lookUp, answers: answers}
}

// resolve returns a host's IP addresses, the best first.
func (n *names) resolve(ctx context.Context, host string) ([]string, error) {
	var slow <-chan time.Time
	earlier, known := n.answers.Get(host)
	if known {
		slow = time.After(promptLookUp)
	}
	select {
	case result := <-n.flights.DoChan(host, func() (any, error) { return n.refresh(host) }):
		return result.Val.([]string), result.Err
	case <-slow:
		return earlier, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("look up %s: %w", host, ctx.Err())
	}
}

func (n *names) refresh(host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), maxPatience)
	defer cancel()
	ips, err := n.lookUp(ctx, host)
	if err == nil {
		n.answers.Add(host, ips)
	} else if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
		n.answers.Remove(host)
	} else if earlier, known := n.answers.Get(host); known {
		return earlier, nil
	}
	return ips, err
}

// dialAny returns the first connection to one of some addresses. Each gets a head start on the rest, unless it fails sooner.
func dialAny(ctx context.Context, ips []string, headStart time.Duration, dial func(ctx context.Context, ip string) (net.Conn, error)) (net.Conn, error) {
	if len(ips) == 0 {
		return nil, errors.New("the name has no address")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first net.Conn
	var firstErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		if first, firstErr = dial(ctx, ips[0]); firstErr == nil {
			cancel()
		}
	}()
	select {
	case <-done:
	case <-time.After(headStart):
	}
	var other net.Conn
	if ctx.Err() == nil {
		if other, _ = dialAny(ctx, ips[1:], headStart, dial); other != nil { // the first address's failure is the one to report
			cancel()
		}
	}
	<-done
	switch {
	case firstErr != nil && other == nil:
		return nil, firstErr
	case firstErr == nil && other != nil:
		first.Close()
	}
	return cmp.Or(other, first), nil
}
