package wire

import (
	"testing"
	"time"
)

func TestAConnectionTellsWhatItHasSentAgain(t *testing.T) {
	t.Cleanup(func() { blackHoleAt.Store(nil) })
	ln, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	from, err := TCP{}.Dial(t.Context(), ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	to, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer to.Close()
	if got := Resent(from) + Resent(to); got != 0 {
		t.Errorf("a new connection has sent %d bytes again", got)
	}
	dropLargePackets(t, to.(*burstyConn).TCPConn)
	if _, err := from.Write(make([]byte, 1500)); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); Resent(from) == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a packet is lost, and never counted")
		}
	}
}
