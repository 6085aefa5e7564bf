// Passing times writes from an author to the last of many readers, for each way of passing them on. It keeps
// only the copying: there is no signature, disk or gate, and the tree is fixed and knows every link's speed.
// It compares clocks, so run it on the testbed, whose first machine is the author:
//
//	testbed --machines 1x10/50,8x100/100,90x10/50 -- sh -c 'passing --design readers --machines $MACHINES --index $INDEX'
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"strings"
	"time"

	"harborline/internal/net/wire"
)

const (
	treePort, reportPort = ":7000", ":7001"
	// warmUps are writes that are not timed.
	warmUps = 5
)

// header goes before each piece. Write is negative for history, which is not passed on.
type header struct {
	Write, Size, Left int32
	Began             int64
}

type machine struct {
	tree
	names         []string
	index         int
	writes, piece int
	history       int
	pause         time.Duration
	children      []net.Conn
}

func main() {
	var m machine
	design := flag.String("design", "relays", "one-host, three-hosts, more-hosts, relays or readers")
	names := flag.String("machines", "", "all machines' addresses, with commas")
	flag.IntVar(&m.index, "index", 0, "this machine's place in --machines")
	flag.IntVar(&m.community, "community", 8, "how many machines after the author are community peers")
	flag.IntVar(&m.size, "size", 44_000, "bytes in a write")
	flag.IntVar(&m.piece, "piece", 1<<20, "bytes that are passed on as soon as they have come")
	flag.IntVar(&m.history, "history", 30e6, "bytes that a new full host must be sent first")
	flag.IntVar(&m.writes, "writes", 50, "writes to time")
	flag.DurationVar(&m.pause, "pause", 500*time.Millisecond, "from one write to the next")
	flag.Parse()
	m.names = strings.Split(*names, ",")
	must(m.plan(*design, len(m.names)))
	if *design != "more-hosts" {
		m.history = 0
	}
	if m.index == author {
		m.write(*design)
	} else if m.parent[m.index] != unused {
		m.pass()
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func listen(port string) net.Listener {
	ln, err := wire.TCP{}.Listen(port)
	must(err)
	return ln
}

func accept(ln net.Listener) net.Conn {
	c, err := ln.Accept()
	must(err)
	return c
}

func dial(address string) net.Conn {
	for tries := 0; ; tries++ {
		c, err := wire.TCP{}.Dial(context.Background(), address)
		if err == nil || tries == 100 {
			must(err)
			return c
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// connect dials this machine's children. A host beyond the first three is sent the history.
func (m *machine) connect() {
	for child, parent := range m.parent {
		if parent != m.index {
			continue
		}
		c := dial(m.names[child] + treePort)
		if m.children = append(m.children, c); m.history > 0 && child > usualHosts && child <= m.community {
			send(c, header{Write: -1, Size: int32(m.history)})
		}
	}
}

func send(c net.Conn, h header) {
	frame, _ := binary.Append(nil, binary.BigEndian, h) // it fails only for another type
	_, err := c.Write(append(frame, make([]byte, h.Size)...))
	must(err)
}

// forward sends a piece to each child in turn, at the uplink's speed.
func (m *machine) forward(h header, free time.Time) time.Time {
	if now := time.Now(); free.Before(now) {
		free = now
	}
	for _, c := range m.children {
		time.Sleep(time.Until(free))
		send(c, h)
		free = free.Add(m.copyTime(m.index, int(h.Size)))
	}
	return free
}

// pass forwards whatever comes. A reader tells the author how long each write took, and first that it is there.
func (m *machine) pass() {
	ln := listen(treePort)
	parent := accept(ln)
	m.connect()
	var report net.Conn
	var free time.Time
	for {
		if report == nil && m.index > m.community {
			report = dial(m.names[author] + reportPort)
		}
		var h header
		if binary.Read(parent, binary.BigEndian, &h) != nil {
			return
		}
		_, err := io.CopyN(io.Discard, parent, int64(h.Size))
		must(err)
		if h.Left == 0 && report != nil {
			must(binary.Write(report, binary.BigEndian, time.Now().UnixNano()-h.Began))
		}
		if h.Write >= 0 {
			free = m.forward(h, free)
		}
	}
}

func (m *machine) write(design string) {
	ln, began := listen(reportPort), time.Now()
	m.connect()
	var readers []net.Conn
	for range len(m.names) - 1 - m.community {
		readers = append(readers, accept(ln))
	}
	ready := time.Since(began)
	times := make([]time.Duration, warmUps+m.writes)
	for write := range times {
		time.Sleep(m.pause)
		h, free := header{Write: int32(write), Left: int32(m.size), Began: time.Now().UnixNano()}, time.Time{}
		for h.Left > 0 {
			h.Size = min(h.Left, int32(m.piece))
			h.Left -= h.Size
			free = m.forward(h, free)
		}
	}
	for _, reader := range readers {
		for write := range times {
			var took time.Duration
			must(binary.Read(reader, binary.BigEndian, &took))
			times[write] = max(times[write], took)
		}
	}
	times = slices.Sorted(slices.Values(times[warmUps:]))
	at := func(percent int) int64 { return times[(len(times)*percent+99)/100-1].Milliseconds() }
	fmt.Printf("%s: ready after %.1f s; on the last of %d readers: p50 %d, p90 %d, max %d ms\n", design, ready.Seconds(), len(readers), at(50), at(90), at(100))
}
