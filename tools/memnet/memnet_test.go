package memnet_test

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"harborline/internal/base/bubble"
	"harborline/tools/memnet"
)

func connect(t *testing.T, network *memnet.Network) (l net.Listener, near, far net.Conn) {
	t.Helper()
	l, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	if near, err = network.Dial(t.Context(), l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = l.Accept(); err != nil {
		t.Fatal(err)
	}
	return l, near, far
}

func TestWhatWasWrittenBeforeACloseArrives(t *testing.T) {
	_, near, far := connect(t, new(memnet.Network))
	if _, err := io.WriteString(near, "last words"); errors.Join(err, near.Close()) != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(far); err != nil || string(got) != "last words" {
		t.Errorf("read %q, %v", got, err)
	}
	if _, err := io.WriteString(far, "too late"); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("a write to the closed end: %v", err)
	}
}

func TestAReadEndsAtItsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, near, _ := connect(t, new(memnet.Network))
		deadline := time.Now().Add(time.Hour)
		if err := near.SetDeadline(deadline); err != nil {
			t.Fatal(err)
		}
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || !time.Now().Equal(deadline) {
			t.Errorf("%v, %v before the deadline", err, time.Until(deadline))
		}
	})
}

func TestAnAddressIsTakenUntilItsListenerCloses(t *testing.T) {
	network := new(memnet.Network)
	l, _, _ := connect(t, network)
	address := l.Addr().String()
	if _, err := network.Listen(address); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second listener: %v", err)
	}
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := network.Dial(t.Context(), address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a call after the close: %v", err)
	}
	if _, err := network.Listen(address); err != nil {
		t.Errorf("a listener after the close: %v", err)
	}
}
