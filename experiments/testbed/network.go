//go:build linux

package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// packet is an IPv4 packet, and when it reaches the next place.
type packet struct {
	data []byte
	due  time.Time
}

// line is one direction of a link. Only one goroutine uses it.
type line struct {
	mbit  float64
	empty time.Time
}

type machine struct {
	address  netip.Addr
	up, down line
	// A packet is in leaving until it has crossed the network, and then in arriving and queued.
	leaving, arriving, queued chan packet
}

type network struct {
	machines     []*machine
	byAddress    map[netip.Addr]*machine
	delay, queue time.Duration
	burst        time.Duration
	loss         float64
	dropped      atomic.Int64
}

func newNetwork(groups string, delay, queue, burst time.Duration, loss float64) (*network, error) {
	const room = 1 << 14
	n := &network{byAddress: map[netip.Addr]*machine{}, delay: delay, queue: queue, burst: burst, loss: loss}
	address := netip.MustParseAddr("198.18.0.0") // The range that is reserved for benchmarks.
	for group := range strings.SplitSeq(groups, ",") {
		var count int
		var up, down line
		if _, err := fmt.Sscanf(group, "%dx%g/%g", &count, &up.mbit, &down.mbit); err != nil {
			return nil, fmt.Errorf("%q: %w", group, err)
		}
		for range count {
			address = address.Next()
			m := &machine{address, up, down, make(chan packet, room), make(chan packet, room), make(chan packet, room)}
			n.machines, n.byAddress[address] = append(n.machines, m), m
		}
	}
	return n, nil
}

// cross delays a packet by a line's queue, and reports whether there was room for it.
func (n *network) cross(l *line, p *packet) bool {
	if l.mbit == 0 {
		return true
	}
	wait := max(l.empty.Sub(p.due), 0)
	if wait > n.queue {
		n.dropped.Add(1)
		return false
	}
	l.empty = p.due.Add(wait + time.Duration(float64(8*len(p.data))/l.mbit*float64(time.Microsecond)))
	if out := l.empty.Add(-n.burst); out.After(p.due) {
		p.due = out
	}
	return true
}

// attach starts carrying a machine's packets.
func (n *network) attach(m *machine, tun *os.File) {
	go func() {
		buffer := make([]byte, *mtu)
		for {
			size, err := tun.Read(buffer)
			if err != nil {
				return
			}
			p := packet{bytes.Clone(buffer[:size]), time.Now()}
			if p.data[0]>>4 == 4 && n.cross(&m.up, &p) && (m.up.mbit == 0 || rand.Float64() >= n.loss) {
				m.leaving <- packet{p.data, p.due.Add(n.delay)}
			}
		}
	}()
	go whenDue(m.leaving, func(p packet) {
		if to := n.byAddress[netip.AddrFrom4([4]byte(p.data[16:20]))]; to != nil {
			to.arriving <- p
		}
	})
	var latest time.Time
	go whenDue(m.arriving, func(p packet) {
		if p.due.Before(latest) { // This program ran late, which must not look like a full queue.
			p.due = latest
		}
		latest = p.due
		if n.cross(&m.down, &p) {
			m.queued <- p
		}
	})
	go whenDue(m.queued, func(p packet) { _, _ = tun.Write(p.data) }) // A failure is one more lost packet.
}

func whenDue(packets <-chan packet, pass func(packet)) {
	for p := range packets {
		time.Sleep(time.Until(p.due))
		pass(p)
	}
}
