//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	oneWay = 50 * time.Millisecond
	piece  = 2896
)

// direction is one half of a line, which all its connections share.
type direction struct {
	bytesPerSecond float64
	mu             sync.Mutex
	free           time.Time
}

// slowLine is a SOCKS5 proxy of 5 Mbit/s down, 2 up and 100 ms. It dials only the loopback addresses that it is given.
func slowLine(allowed map[string]bool) net.Listener {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	up, down := &direction{bytesPerSecond: 2e6 / 8}, &direction{bytesPerSecond: 5e6 / 8}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func() {
				defer near.Close()
				if far := connect(near, allowed); far != nil {
					go up.carry(near, far)
					down.carry(far, near)
				}
			}()
		}
	}()
	return listener
}

// connect answers the two requests that begin a SOCKS5 connection.
func connect(near net.Conn, allowed map[string]bool) net.Conn {
	request := make([]byte, 512)
	_, _ = near.Read(request) // A failure shows in the next read.
	_, _ = near.Write([]byte{5, 0})
	n, err := near.Read(request)
	if err != nil || n < 2 {
		return nil
	}
	address := fmt.Sprint("127.0.0.1:", binary.BigEndian.Uint16(request[n-2:]))
	if !allowed[address] {
		return nil
	}
	far, err := (&net.Dialer{Control: smallBuffer}).Dial("tcp", address)
	if err != nil {
		return nil
	}
	time.Sleep(2 * oneWay)
	_, _ = near.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	return far
}

func (d *direction) carry(from io.Reader, to io.WriteCloser) {
	type packet struct {
		data    []byte
		arrives time.Time
	}
	flying := make(chan packet, 1024)
	go func() {
		defer close(flying)
		for {
			data := make([]byte, piece)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			d.mu.Lock()
			wait := max(time.Until(d.free), 0) + time.Duration(float64(n)/d.bytesPerSecond*float64(time.Second))
			d.free = time.Now().Add(wait)
			d.mu.Unlock()
			flying <- packet{data[:n], time.Now().Add(wait + oneWay)}
			time.Sleep(wait - 10*time.Millisecond)
		}
	}()
	defer to.Close()
	for p := range flying {
		time.Sleep(time.Until(p.arrives))
		_, _ = to.Write(p.data) // The other direction ends the connection.
	}
}

// smallBuffer keeps the proxy from adding a queue of its own.
func smallBuffer(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		check(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8192))
		check(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, piece/2))
	})
}
