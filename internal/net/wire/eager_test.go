package wire

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
)

func TestABegunWriteLeavesWhatMustWaitForLater(t *testing.T) {
	a, b := endpoint(t, Config{}), endpoint(t, Config{})
	frame, reading, intact := random(50_000), make(chan struct{}), make(chan int)
	c := dial(t, a, b, serve(t, b, func(c *Conn) {
		<-reading
		count := 0
		for got, _ := c.ReadFrame(); bytes.Equal(got, frame); got, _ = c.ReadFrame() {
			count++
		}
		intact <- count
	}), Sync)
	var rest func() error
	begun := 0
	for ; rest == nil; begun++ { // Nobody reads, so a call that waited would never return.
		rest = c.BeginParts([]Part{Whole([][]byte{frame})})
	}
	close(reading)
	if err := errors.Join(rest(), c.WriteFrame([]byte("end"))); err != nil {
		t.Error(err)
	}
	if got := <-intact; got != begun || begun == 1 && (runtime.GOOS == "linux" || runtime.GOOS == "darwin") {
		t.Errorf("%d frames arrived of %d, of which all but one were written at once", got, begun)
	}
}

func TestOnlyAWholeFrameIsAtHand(t *testing.T) {
	a, b := endpoint(t, Config{}), endpoint(t, Config{})
	sizes := []int{9000, 5, 0, lookAhead, 1}
	c := dial(t, a, b, serve(t, b, func(c *Conn) {
		var frames [][][]byte
		for _, size := range sizes {
			frames = append(frames, [][]byte{random(size)})
		}
		if c.WriteFrames(frames) == nil {
			echo(c)
		}
	}), Sync)
	for i, want := range []bool{true, true, false, true, false} {
		if frame, err := c.ReadFrame(); err != nil || len(frame) != sizes[i] || c.AtHand() != want {
			t.Fatalf("frame %d has %d bytes, the next is at hand: %v, %v", i, len(frame), c.AtHand(), err)
		}
	}
}

// TLS answers a request for a new key as it reads, and under the lock that writers need.
func TestWhatTLSWritesByItselfWaitsForTheNextFrame(t *testing.T) {
	stream, other := net.Pipe()
	other.Close()
	s := &socket{Conn: stream, totals: new(counters)}
	s.proved.Store(true)
	_, first := io.WriteString(s, "answer ")
	s.cork(nil)
	_, second := io.WriteString(s, "frame")
	if records := s.uncork(); string(records) != "answer frame" || first != nil || second != nil {
		t.Fatalf("the next write has %q: %v, %v", records, first, second)
	}
	for written := 0; ; written++ {
		if _, err := io.WriteString(s, "a"); errors.Is(err, errUnasked) {
			return
		} else if written > maxUnasked {
			t.Fatal("such answers pile up without end")
		}
	}
}
