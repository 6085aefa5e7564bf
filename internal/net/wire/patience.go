package wire

import (
	"context"
	"errors"
	"sync"
	"time"
)

// dialTimes remembers how long this endpoint's dials take, which is mostly a matter of its own way to the network.
type dialTimes struct {
	mu sync.Mutex
	// last are the two latest that succeeded. One slow dial proves little: its first packet may have been lost.
	last [2]time.Duration
	// timeouts counts those since that ran out of time.
	timeouts int
	// failure is that of the latest dial that was not called off, or nil.
	failure error
}

// time starts timing a dial, and returns what notes its end.
func (d *dialTimes) time() func(*error) {
	began := time.Now()
	return func(err *error) { d.note(time.Since(began), *err) }
}

func (d *dialTimes) note(took time.Duration, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !errors.Is(err, context.Canceled) {
		d.failure = err
	}
	var timeout interface{ Timeout() bool }
	switch {
	case err == nil && d.last[1] == 0:
		d.last, d.timeouts = [2]time.Duration{took, took}, 0
	case err == nil:
		d.last, d.timeouts = [2]time.Duration{d.last[1], took}, 0
	case errors.As(err, &timeout) && timeout.Timeout():
		d.timeouts++
	}
}

// Patience returns how long to allow for a dial, or for any other few round trips: least, or more if dials
// have been slow. An endpoint that reaches nobody allows much longer now and then, in case it has been too hasty.
// Through a proxy it allows the most until it has a connection: the proxy says when a dial has failed, and may be building a circuit.
func (e *Endpoint) Patience(least time.Duration) time.Duration {
	if _, proxied := e.config.Network.(socks); proxied && e.totals.open.Load() == 0 {
		return max(least, maxPatience)
	}
	d := &e.dials
	d.mu.Lock()
	defer d.mu.Unlock()
	patience := max(least, slowDialFactor*min(d.last[0], d.last[1]))
	if e.totals.open.Load() == 0 && d.timeouts%longTryEvery == longTryEvery-1 {
		patience *= slowDialFactor
	}
	return max(least, min(patience, maxPatience))
}
