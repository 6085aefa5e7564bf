package wire

import (
	"testing"
	"time"
)

func TestAConnectionTellsWhetherItsWritesHaveArrived(t *testing.T) {
	host, device, accepted := endpoint(t, Config{}), endpoint(t, Config{}), make(chan *Conn)
	addr := serve(t, host, func(c *Conn) {
		accepted <- c
		<-t.Context().Done()
	})
	reader, writer := dial(t, device, host, addr, Sync), <-accepted
	written := make(chan error, 1)
	await := func(delivered bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); writer.Delivered() != delivered; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("it never says %t", delivered)
			}
		}
	}
	const frames = 64 // More than the reader's socket holds.
	go func() {
		var err error
		for i := 0; i < frames && err == nil; i++ {
			err = writer.WriteFrame(make([]byte, 1<<20))
		}
		written <- err
	}()
	await(false)
	for range frames {
		if _, err := reader.ReadFrame(); err != nil {
			t.Fatal(err)
		}
	}
	if err := <-written; err != nil {
		t.Fatal(err)
	}
	await(true)
}
