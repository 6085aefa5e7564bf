package wire

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// slowToClose stops accepting at once and frees its port later. As with a real listener, only the first Close waits for that.
type slowToClose struct {
	net.Listener
	freed atomic.Bool
}

func (l *slowToClose) Close() error {
	err := l.Listener.Close()
	if err == nil {
		time.Sleep(50 * time.Millisecond)
		l.freed.Store(true)
	}
	return err
}

func TestThePortIsFreeWhenServeReturns(t *testing.T) {
	t.Parallel()
	e := endpoint(t, Config{})
	inner, err := e.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := &slowToClose{Listener: inner}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := e.Serve(ctx, listener, func(*Conn) {}); err != nil || !listener.freed.Load() {
		t.Errorf("Serve returned %v, with the port free: %t", err, listener.freed.Load())
	}
}
