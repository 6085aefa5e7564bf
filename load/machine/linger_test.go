package machine

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"
)

func TestAMachineStaysUpWhileAnothersDrillNeedsIt(t *testing.T) {
	c, err := newClock("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer c.socket.Close()
	c.askedAt.Store(int64(-2 * time.Hour))
	if err := c.awaitUnasked(t.Context(), time.Hour); err != nil {
		t.Fatalf("a machine that nobody needs did not stop: %v", err)
	}

	release := keepUp(t.Context(), []string{c.socket.LocalAddr().String()}, time.Millisecond)
	defer release()
	if err := poll(t.Context(), func() bool { return c.askedAt.Load() > 0 }); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*pollEvery)
	defer cancel()
	if err := c.awaitUnasked(ctx, time.Hour); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a machine that is needed stopped: %v", err)
	}
	release()
	if err := c.awaitUnasked(t.Context(), pollEvery); err != nil {
		t.Fatal(err)
	}
}

func TestTheFirstMachineKeepsEveryOtherUp(t *testing.T) {
	for _, machines := range []int{1, 2, treeWidth + 1, treeWidth + 2, 2000} {
		up := []int{0}
		for i := 0; i < len(up); i++ {
			up = append(up, below(up[i], machines)...)
		}
		if slices.Sort(up); len(up) != machines || len(slices.Compact(up)) != machines || up[machines-1] != machines-1 {
			t.Errorf("of %d machines, it keeps up %v", machines, up)
		}
	}
}
