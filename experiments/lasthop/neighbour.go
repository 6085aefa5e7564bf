//go:build linux

package main

import (
	"flag"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

var neighbour = flag.Bool("neighbour", false, "share the sender's uplink with a long upload on cubic, to the last machine")

const neighbourPort = ":7001"

// upload is the neighbour. The function that it returns ends it, and says how it fared.
func upload() (stop func() string) {
	listener, err := plainTCP{congestion: "cubic"}.Listen(neighbourPort)
	check(err)
	accepted := make(chan *net.TCPConn, 1)
	go func() {
		conn, err := listener.Accept()
		check(err)
		accepted <- conn.(*net.TCPConn)
		for err == nil {
			_, err = conn.Write(zeros)
		}
	}()
	start := time.Now()
	return func() (outcome string) {
		conn := <-accepted
		defer conn.Close()
		socket, err := conn.SyscallConn()
		check(err)
		check(socket.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			check(err)
			outcome = fmt.Sprintf("neighbour %.1f Mbit/s, %d sent again; ", 8e-6*float64(info.Bytes_acked)/time.Since(start).Seconds(), info.Total_retrans)
		}))
		return outcome
	}
}

func download(machine string) {
	time.Sleep(200 * time.Millisecond)
	conn, err := net.Dial("tcp", machine+neighbourPort)
	check(err)
	_, _ = io.Copy(io.Discard, conn) // It ends when the run does.
}
