package wire

import (
	"container/list"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// turns lets a few handshakes go ahead at a time, the newest first. In arrival order, a
// listener that had fallen behind would answer only those who had given up, and stay behind.
type turns struct {
	mu      sync.Mutex
	free    int
	waiting list.List // of chan struct{}, each closed to give a turn
}

func (t *turns) take(ctx context.Context) error {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return nil
	}
	given := make(chan struct{})
	place := t.waiting.PushBack(given)
	t.mu.Unlock()
	select {
	case <-given:
		return nil
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-given:
		return nil
	default:
		t.waiting.Remove(place)
		return ctx.Err()
	}
}

func (t *turns) give() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if newest := t.waiting.Back(); newest != nil {
		close(t.waiting.Remove(newest).(chan struct{}))
	} else {
		t.free++
	}
}

var errGaveUp = errors.New("the dialler did not wait for an answer")

// stillWaiting listens briefly to a dialler that has sent its hello, and must now be silent.
// The pause also lets established connections run between one batch of handshakes and the next.
func stillWaiting(c net.Conn) error {
	if err := c.SetReadDeadline(time.Now().Add(turnPause)); err != nil {
		return err
	}
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return errGaveUp
	}
	return c.SetReadDeadline(time.Time{})
}
