package wire

import (
	"context"
	"testing"
	"time"
)

func TestPatienceFollowsTheDials(t *testing.T) {
	e := endpoint(t, Config{})
	expect := func(when string, want time.Duration) {
		t.Helper()
		if got := e.Patience(3 * time.Second); got != want {
			t.Errorf("%s it is %v, not %v", when, got, want)
		}
	}
	expect("at first", 3*time.Second)
	e.dials.note(3*time.Second, context.DeadlineExceeded)
	e.dials.note(3*time.Second, context.DeadlineExceeded)
	expect("when nothing gets through", 9*time.Second)
	e.dials.note(6*time.Second, nil)
	expect("on a slow path", 18*time.Second)
	e.dials.note(80*time.Millisecond, nil)
	e.dials.note(4*time.Second, nil)
	expect("after one lost packet", 3*time.Second)
}

func TestTheFirstDialThroughAProxyMayTakeAsLongAsACircuitDoes(t *testing.T) {
	proxied, err := SOCKS5("127.0.0.1:1", TCP{})
	if err != nil {
		t.Fatal(err)
	}
	if got := endpoint(t, Config{Network: proxied}).Patience(3 * time.Second); got < 30*time.Second {
		t.Errorf("it allows %v", got)
	}
}
