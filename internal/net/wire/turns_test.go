package wire

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"harborline/internal/base/bubble"
)

func TestTheNewestHandshakeGoesFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var line turns
		var served []int
		impatient, giveUp := context.WithCancel(t.Context())
		for i, ctx := range []context.Context{t.Context(), impatient, t.Context()} {
			go func() {
				if line.take(ctx) == nil {
					served = append(served, i)
					line.give()
				}
			}()
			synctest.Wait()
		}
		giveUp()
		synctest.Wait()
		line.give()
		synctest.Wait()
		if !slices.Equal(served, []int{2, 0}) || line.free != 1 {
			t.Errorf("served %v with %d turns left; want [2 0] and 1", served, line.free)
		}
	})
}

func TestADiallerThatLeftIsNoticed(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	if err := stillWaiting(ours); err != nil {
		t.Fatalf("a silent dialler: %v", err)
	}
	theirs.Close()
	if err := stillWaiting(ours); err == nil {
		t.Errorf("a dialler that left: %v", err)
	}
}
