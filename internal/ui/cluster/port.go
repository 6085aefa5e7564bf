package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"

	"harborline/internal/net/wire"
)

// A process hands out ports in turn from blocks that it has claimed, by listening on the first port of
// each. So no cluster, here or in another process, takes the port of a peer that is stopped or about to start.
var ports = struct {
	sync.Mutex
	next   int // counts from firstPort
	claims []net.Listener
}{next: rand.IntN((lastPort-firstPort)/PortBlock) * PortBlock}

// FreeAddress returns a loopback address on which nothing listens.
func FreeAddress() (string, error) {
	ports.Lock()
	defer ports.Unlock()
	var err error
	for range lastPort - firstPort {
		offset := ports.next % (lastPort - firstPort)
		ports.next++
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+offset))
		if offset%PortBlock != 0 {
			if err = wire.CheckFree(address); err == nil {
				return address, nil
			}
			continue
		}
		var claim net.Listener
		if claim, err = net.Listen("tcp", address); err == nil {
			ports.claims = append(ports.claims, claim)
		} else {
			ports.next += PortBlock - 1
		}
	}
	return "", fmt.Errorf("finding a free port on loopback: %w", err)
}
