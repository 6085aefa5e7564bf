package wire

import (
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Some paths, such as a careless VPN's, drop large packets without a word, and Linux by default never tries smaller ones.
// A connection on such a path goes silent and is given up. If its counters then show that fault,
// this machine dials with small packets for a while, which makes the other end use them too.

// blackHoleAt is when that was last shown, or nil. It is the machine's, since such a fault is mostly near the one who dials.
var blackHoleAt atomic.Pointer[time.Time]

// avoidBlackHole runs on a socket that is about to dial.
func avoidBlackHole(socket uintptr) {
	if at := blackHoleAt.Load(); at != nil && time.Since(*at) < blackHoleLasts {
		_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegment) // It fails only for a size out of range.
	}
}

// dialledConn looks for a black hole when it is given up.
type dialledConn struct{ *burstyConn }

func forDialling(c net.Conn) net.Conn {
	if bursty, ok := forBursts(c).(*burstyConn); ok {
		return dialledConn{bursty}
	}
	return c
}

func (c dialledConn) Close() error {
	inspect(c.TCPConn, func(_ int, info *unix.TCPInfo) {
		if losesLargeOutward(info) || losesLargeInward(info) {
			blackHoleAt.Store(new(time.Now()))
		}
	})
	return c.TCPConn.Close()
}

// losesLargeOutward reports whether a large packet is being sent again and again on a path that is not simply dead:
// a later packet has arrived, or the connection is so new that its handshake has only just passed.
func losesLargeOutward(info *unix.TCPInfo) bool {
	stuck := info.Retransmits > strayLosses && info.Bytes_retrans > smallSegment*uint64(info.Total_retrans)
	return stuck && (info.Sacked > 0 || info.Bytes_acked < newConnection)
}

// losesLargeInward reports whether packets have come out of order, and none in order for long, though the other end acknowledges all.
func losesLargeInward(info *unix.TCPInfo) bool {
	return info.Rcv_ooopack > 0 && info.Unacked == 0 && info.Bytes_received < newConnection &&
		time.Duration(info.Last_data_recv)*time.Millisecond > stuckFor
}
