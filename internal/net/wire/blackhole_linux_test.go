package wire

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// dropLargePackets has a socket lose what comes to it in packets of over 1,400 bytes.
func dropLargePackets(t *testing.T, c *net.TCPConn) {
	t.Helper()
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1400, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	inspect(c, func(socket int, _ *unix.TCPInfo) {
		if err := unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}); err != nil {
			t.Skip("this system allows no socket filter")
		}
	})
}

func TestAPathThatDropsLargePacketsWorksAtTheNextDial(t *testing.T) {
	for _, direction := range []string{"up", "down", "neither"} {
		t.Run(direction, func(t *testing.T) {
			t.Cleanup(func() { blackHoleAt.Store(nil) })
			ln, err := TCP{}.Listen("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer ln.Close()
			message := make([]byte, 1500)
			connect := func() (dialled net.Conn, from, to *burstyConn) {
				dialled, err := TCP{}.Dial(t.Context(), ln.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				accepted, err := ln.Accept()
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
				if from, to = dialled.(dialledConn).burstyConn, accepted.(*burstyConn); direction == "down" {
					from, to = to, from
				}
				if direction != "neither" {
					dropLargePackets(t, to.TCPConn)
				}
				for _, part := range [][]byte{message, message[:100]} {
					if _, err := from.Write(part); err != nil {
						t.Fatal(err)
					}
				}
				return dialled, from, to
			}

			dialled, from, to := connect()
			for direction == "up" && look(t, from).Retransmits <= strayLosses ||
				direction == "down" && time.Duration(look(t, to).Last_data_recv)*time.Millisecond <= stuckFor {
				time.Sleep(time.Millisecond)
			}
			if err := dialled.Close(); err != nil {
				t.Fatal(err)
			}
			_, from, to = connect()
			if size := look(t, from).Snd_mss; (size <= smallSegment) != (direction != "neither") {
				t.Fatalf("the next connection has segments of %d bytes", size)
			}
			if _, err := io.ReadFull(to, message); err != nil {
				t.Fatal(err)
			}
		})
	}
}
