package link

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// inbound is what a shapedConn has taken from its socket, and the peer has yet to read.
type inbound struct {
	unread *bytes.Buffer
	// borrowedFor counts the bytes that have gone into it since it left the pool.
	borrowedFor int
	// crossed is how much of unread has crossed the downlink, and flow describes the rest.
	crossed int
	flow    flow
	stamps  stamps
	records records
	readErr error
	// alarm wakes the one goroutine that may be in Read. Whoever changes what it waits for moves the alarm.
	alarm *time.Timer
	// due is when the data that it waits for should have crossed.
	due time.Time
}

// An idle connection keeps only a small buffer, and borrows from these while it is busy.
var (
	largeBuffers  = sync.Pool{New: func() any { return new([largeRead]byte) }}
	unreadBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// fill reads the socket until it ends, whether or not the peer is reading.
func (s *shapedConn) fill(accepted bool) {
	var err error
	if accepted {
		var first []byte
		first, err = s.readGreeting()
		s.arrive(first)
	}
	read := func(buffer []byte) (n int) {
		if n, err = s.Conn.Read(buffer); !s.arrive(buffer[:n]) {
			err = net.ErrClosed
		}
		return n
	}
	for small := make([]byte, smallRead); err == nil; {
		for full := read(small) == smallRead; full && err == nil; {
			large := largeBuffers.Get().(*[largeRead]byte)
			full = read(large[:]) == largeRead
			largeBuffers.Put(large)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readErr = err
	s.alarm.Reset(0)
}

// arrive passes data through any partition to the downlink. It reports whether the connection is still open.
func (s *shapedConn) arrive(data []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	down := &s.port.line.down
	for !s.closed { // The waits end early at any change, and their errors show in the next round.
		switch over, now := s.blocked(), time.Now(); {
		case over != nil || s.unread != nil && s.unread.Len() >= window+down.queue.holds():
			_ = s.wait(over, time.Time{})
		case down.behind(&s.flow, now):
			_ = s.wait(nil, now.Add(gatherTime))
		default:
			s.expect(data, now)
			return true
		}
	}
	return false
}

// expect cuts what came from the socket into pieces for the downlink.
func (s *shapedConn) expect(data []byte, now time.Time) {
	down, free := &s.port.line.down, !s.port.fabric.shaping.Load()
	for len(data) > 0 {
		body, arrivesIn := data, time.Duration(0)
		if data = nil; s.stamped {
			body, arrivesIn, data = s.stamps.next(body)
		}
		if len(body) == 0 {
			continue
		}
		if s.unread == nil {
			s.unread, s.borrowedFor = unreadBuffers.Get().(*bytes.Buffer), 0
		}
		s.unread.Write(body)
		s.borrowedFor += len(body)
		for part := range slices.Chunk(body, down.queue.pieceSize()) {
			down.expect(&s.flow, piece{size: len(part), at: now.Add(arrivesIn), endsRecord: s.records.endIn(part), free: free})
		}
	}
	s.setAlarm(now)
}

// setAlarm sets the alarm for when Read next has something to do.
func (s *shapedConn) setAlarm(now time.Time) {
	s.due = s.port.line.down.worthReading(&s.flow)
	at := cmp.Or(s.due, s.readDeadline)
	if !s.readDeadline.IsZero() && s.readDeadline.Before(at) {
		at = s.readDeadline
	}
	if !at.IsZero() {
		s.alarm.Reset(at.Sub(now))
	}
}

func (s *shapedConn) Read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for waited := false; ; waited = true {
		now := time.Now()
		s.crossed += s.port.line.down.take(&s.flow, now)
		switch {
		case s.closed:
			return 0, net.ErrClosed
		case !s.readDeadline.IsZero() && !now.Before(s.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case s.crossed > 0:
			if waited && s.stamped {
				s.port.fabric.noteHeld(max(now.Sub(s.due), 0))
			}
			return s.take(p), nil
		case s.unread == nil && s.readErr != nil:
			return 0, s.readErr
		}
		s.setAlarm(now)
		s.mu.Unlock()
		<-s.alarm.C
		s.mu.Lock()
	}
}

// take copies out what has crossed the downlink.
func (s *shapedConn) take(p []byte) int {
	if s.unread.Len() >= window {
		s.notify()
	}
	n := copy(p, s.unread.Next(min(len(p), s.crossed)))
	if s.crossed -= n; s.unread.Len() == 0 {
		if s.unread.Cap() <= largeRead || s.borrowedFor > smallRead { // Pings alone would keep every large one in the pool for good.
			unreadBuffers.Put(s.unread)
		}
		s.unread = nil
	}
	s.port.count(n)
	return n
}

func (s *shapedConn) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetReadDeadline leaves the socket alone, since only fill reads it.
func (s *shapedConn) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.setDeadline(&s.readDeadline, t); err != nil {
		return err
	}
	s.alarm.Reset(0)
	return nil
}
