//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"harborline/internal/net/wire"
	"harborline/internal/sync/uplink"
)

// sender drives the scheduler as a node does: one lock, one timer, and a writer for each link.
type sender struct {
	sync.Mutex
	uplink uplink.Scheduler
	timer  *time.Timer
	flow   uplink.Flow
	// links are by machine. The first of each carries the content.
	links        [][]*link
	joined, told sync.WaitGroup
	results
}

type link struct {
	conn *wire.Conn
	path uplink.Sender
	wake chan struct{}
	// urgent frames take no turn.
	urgent  [][]byte
	live    []blob
	backlog bool
	// owed is the credit that it has used, and unmarked the part of that which no mark follows.
	owed, unmarked int
}

// blob is what is left to send of one. The last of a write has its stamp.
type blob struct {
	serial   uint64
	queuedAt time.Time
	bytes    int
	stamp    []byte
}

var zeros = append([]byte{filler}, make([]byte, 1<<20)...)

func send(ctx context.Context, endpoint *wire.Endpoint, machines int) {
	s := &sender{links: make([][]*link, machines)}
	for i := range s.links {
		s.links[i] = make([]*link, 1+*idlers)
		s.joined.Add(1 + *idlers)
		s.told.Add(1 + *idlers)
	}
	s.timer = time.AfterFunc(time.Hour, func() { s.do(s.uplink.Tick) })
	listener, err := endpoint.Listen(port)
	check(err)
	go func() { check(endpoint.Serve(ctx, listener, s.serve)) }()
	stop := func() string { return "" }
	if *neighbour {
		stop = upload()
	}
	s.joined.Wait()
	time.Sleep(*rest)
	s.play()
	fmt.Print(stop())
	s.do(func(time.Time) {
		for _, links := range s.links {
			for _, l := range links {
				l.say([]byte{report})
			}
		}
	})
	s.told.Wait()
	s.print()
}

func (s *sender) do(f func(now time.Time)) {
	s.Lock()
	defer s.Unlock()
	f(time.Now())
	if at := s.uplink.Next(); !at.IsZero() {
		s.timer.Reset(time.Until(at))
	}
}

func (l *link) ring() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) say(frame []byte) {
	l.urgent = append(l.urgent, frame)
	l.ring()
}

func (s *sender) serve(conn *wire.Conn) {
	l := &link{conn: conn, wake: make(chan struct{}, 1)}
	l.path.Wake = l.ring
	go s.pump(l)
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			return
		}
		s.do(func(now time.Time) {
			switch frame[0] {
			case hello:
				s.links[frame[1]][frame[2]] = l
				l.say(zeros[:200])
				s.joined.Done()
			case ping:
				l.say([]byte{pong})
			case pong:
				s.uplink.Echo(now, now, &l.path)
				l.owed -= *creditBytes / grants
				l.ring()
			case report:
				for times := frame[1:]; len(times) > 0; times = times[12:] {
					s.arrived(binary.BigEndian.Uint32(times), time.Unix(0, int64(binary.BigEndian.Uint64(times[4:]))))
				}
				s.told.Done()
			}
		})
	}
}

func (s *sender) pump(l *link) {
	for range l.wake {
		var frames [][][]byte
		s.do(func(now time.Time) {
			for _, frame := range s.collect(now, l) {
				frames = append(frames, [][]byte{frame})
			}
		})
		if len(frames) > 0 {
			check(l.conn.WriteFrames(frames))
			l.ring()
		}
	}
}

func (s *sender) collect(now time.Time, l *link) (frames [][]byte) {
	frames, l.urgent = l.urgent, nil
	class := uplink.Small
	for more := true; more && class <= uplink.Small && size(frames) < uplink.SmallWrite; {
		var taken uplink.Class
		if frames, taken, more = s.takeTurn(now, l, frames); more {
			class = max(class, taken)
		}
	}
	wanted := len(frames) > 0 && l.path.Sent() == 0 || (l.backlog || len(l.live) > 0) && l.path.Stuck()
	if (len(frames) > 0 || wanted) && s.wrote(now, l, size(frames), class, wanted) {
		frames = append(frames, []byte{ping})
		s.pings++
	}
	return frames
}

func (s *sender) takeTurn(now time.Time, l *link, frames [][]byte) (_ [][]byte, class uplink.Class, taken bool) {
	r := uplink.Request{Class: uplink.CatchUp, Flow: &s.flow}
	if len(l.live) > 0 {
		b := l.live[0]
		r.Class, r.Serial, r.Bytes = s.uplink.After(uplink.Small, now.Sub(b.queuedAt), true), b.serial, b.bytes
	} else if l.backlog {
		r.Bytes = len(zeros)
	}
	if r.Bytes = min(r.Bytes, s.room(now, l, r.Class)); r.Bytes == 0 {
		s.uplink.Leave(&l.path)
		return frames, 0, false
	}
	if *design == pacer && !s.uplink.Ask(now, &l.path, r) {
		return frames, 0, false
	}
	frames = append(frames, zeros[:r.Bytes])
	if r.Class == uplink.CatchUp {
		s.backlogBytes += r.Bytes
	} else if l.live[0].bytes -= r.Bytes; l.live[0].bytes == 0 {
		if stamp := l.live[0].stamp; stamp != nil {
			frames = append(frames, stamp)
		}
		l.live = l.live[1:]
	}
	return frames, r.Class, true
}

func size(frames [][]byte) (bytes int) {
	for _, frame := range frames {
		bytes += 4 + len(frame)
	}
	return bytes
}
