package wire

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// bbrPair returns the two ends of a connection on loopback.
func bbrPair(t *testing.T) (*burstyConn, net.Conn) {
	t.Helper()
	ln, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	dialled, err := TCP{}.Dial(t.Context(), ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dialled.Close() })
	accepted, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	c := accepted.(*burstyConn)
	if look(t, c).congestion != "bbr" {
		t.Skip("this system does not allow BBR")
	}
	return c, dialled
}

type socketState struct {
	*unix.TCPInfo
	congestion string
	// estimate is BBR's measure of the path, which is zero until an acknowledgement follows its start.
	estimate uint32
}

func look(t *testing.T, c *burstyConn) (s socketState) {
	t.Helper()
	raw, err := c.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = raw.Control(func(fd uintptr) {
		s.congestion = congestion(int(fd))
		if bbr, err := unix.GetsockoptTCPCCBBRInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CC_INFO); err == nil {
			s.estimate = bbr.Bw_lo | bbr.Bw_hi
		}
		s.TCPInfo, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// writeAfterRest sends random bytes as if after a long pause, checks them, and counts their segments once all are acknowledged.
func writeAfterRest(t *testing.T, c *burstyConn, other net.Conn, size int) (segments int) {
	t.Helper()
	message, got, before := make([]byte, size), make([]byte, size), look(t, c).Data_segs_out
	rand.Read(message)
	c.wroteAt, c.checkedAt = time.Time{}, time.Time{}
	if n, err := c.Write(message); n != size || err != nil {
		t.Fatalf("wrote %d of %d bytes: %v", n, size, err)
	}
	if _, err := io.ReadFull(other, got); err != nil || !bytes.Equal(got, message) {
		t.Fatalf("the bytes changed on the way: %v", err)
	}
	for look(t, c).Unacked > 0 {
		time.Sleep(time.Millisecond)
	}
	return int(look(t, c).Data_segs_out - before)
}

func TestBBRForgetsItsPaceAfterAPause(t *testing.T) {
	t.Parallel()
	c, other := bbrPair(t)
	c.path = farWithBBR
	writeAfterRest(t, c, other, 8<<10)
	before := look(t, c)
	if c.prepare(c.checkedAt.Add(restartEvery / 2)); look(t, c).estimate == 0 {
		t.Fatal("it was restarted twice in a short time")
	}
	c.prepare(c.checkedAt.Add(time.Minute))
	if after := look(t, c); after.estimate != 0 || after.congestion != "bbr" || after.Snd_cwnd < before.Snd_cwnd {
		t.Errorf("after a pause it runs %s with an estimate of %d, and its window went from %d to %d",
			after.congestion, after.estimate, before.Snd_cwnd, after.Snd_cwnd)
	}
}

func TestABusyConnectionIsRestartedBeforeBBRWouldHoldItBack(t *testing.T) {
	t.Parallel()
	c, other := bbrPair(t)
	c.path = farWithBBR
	writeAfterRest(t, c, other, 8<<10)
	start := c.checkedAt
	for at := start; look(t, c).estimate != 0; at = at.Add(shortestPause / 2) {
		if c.wroteAt = at; at.Sub(start) >= 10*time.Second {
			t.Fatal("it was never restarted")
		}
		c.prepare(at)
	}
	if age := c.checkedAt.Sub(start); age < restartAnyway {
		t.Errorf("it was restarted after %v, with no pause", age)
	}
}

func TestBBRKeepsWhatItKnowsOfALossyPath(t *testing.T) {
	t.Parallel()
	c, other := bbrPair(t)
	c.path = farWithBBR
	writeAfterRest(t, c, other, 8<<10)
	c.resent -= 10 // As if so many more had been sent again since the last check.
	for range 2 {
		if c.prepare(c.checkedAt.Add(time.Second)); look(t, c).estimate == 0 {
			t.Fatal("it was restarted soon after its losses")
		}
	}
	if c.prepare(c.checkedAt.Add(restartAnyway)); look(t, c).estimate != 0 {
		t.Error("it was not restarted once the losses had ended")
	}
}

func TestAShortMessageIsOnePacket(t *testing.T) {
	t.Parallel()
	c, other := bbrPair(t)
	c.path = farWithBBR
	before := look(t, c).Total_retrans
	if segments := writeAfterRest(t, c, other, 30) - int(look(t, c).Total_retrans-before); segments != 1 {
		t.Errorf("a ping went in %d segments", segments)
	}
}

func TestAPathWithoutBBRIsLeftAlone(t *testing.T) {
	t.Parallel()
	c, other := bbrPair(t)
	raw, err := c.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = raw.Control(func(fd uintptr) { setCongestion(int(fd), "reno") })
	if writeAfterRest(t, c, other, 30); look(t, c).congestion != "reno" {
		t.Errorf("it runs %s", look(t, c).congestion)
	}
}

func TestALostLastPacketIsSentAgainSooner(t *testing.T) {
	t.Parallel()
	c, other := bbrPair(t)
	for _, end := range []*burstyConn{c, other.(dialledConn).burstyConn} {
		raw, err := end.SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		var least int
		_ = raw.Control(func(fd uintptr) { least, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US) })
		if err != nil {
			t.Skip("this kernel has no such setting")
		}
		const tick = 10 * time.Millisecond // It is rounded up to the kernel's.
		if got := time.Duration(least) * time.Microsecond; got > ackPatience+tick {
			t.Errorf("it waits %v", got)
		}
	}
}

func TestBBRIsMissedOnlyIfConnectionsLackIt(t *testing.T) {
	t.Parallel()
	ln, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	c, err := TCP{}.Dial(t.Context(), ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if name := look(t, c.(dialledConn).burstyConn).congestion; LacksBBR() != (name != "bbr") {
		t.Errorf("a connection runs %s, and LacksBBR says %v", name, LacksBBR())
	}
}
