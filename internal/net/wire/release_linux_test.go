package wire

import "testing"

// A process that is being started has a copy of every socket for a moment.
func TestAClosedPortIsFreeThoughAChildHasACopyOfItsSocket(t *testing.T) {
	listener, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	copied, err := listener.(tcpListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = copied.Close() }()
	if err := listener.Close(); err != nil {
		t.Fatal(err)
	}
	again, err := TCP{}.Listen(listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = again.Close()
}
