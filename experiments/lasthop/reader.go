//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// pingEvery is about how often a device pings a silent host.
const pingEvery = 1500 * time.Millisecond

func read(ctx context.Context, endpoint *wire.Endpoint, addr string, machine int) {
	var all sync.WaitGroup
	for number := range 1 + *idlers {
		all.Go(func() {
			time.Sleep(200*time.Millisecond + rand.N(300*time.Millisecond))
			conn, err := endpoint.DialAsOutsider(ctx, addr, identity.DeviceID{})
			check(err)
			check(conn.WriteFrame([]byte{hello, byte(machine), byte(number)}))
			silence := time.AfterFunc(time.Hour, func() { _ = conn.WriteFrame([]byte{ping}) }) // The reader meets any failure.
			times := []byte{report}
			for {
				frame, err := conn.ReadFrame()
				if err != nil {
					return
				}
				silence.Reset(pingEvery + rand.N(pingEvery))
				switch frame[0] {
				case ping:
					_ = conn.WriteFrame([]byte{pong})
				case stamp:
					times = binary.BigEndian.AppendUint64(append(times, frame[1:5]...), uint64(time.Now().UnixNano()))
				case report:
					_ = conn.WriteFrame(times)
				}
			}
		})
	}
	all.Wait()
}
