package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync/atomic"
)

// Ports are handed out in turn from a random start, so that the clusters of one
// process never take the port of a peer that is stopped or about to start.
var (
	portOffset = rand.Int64N(lastPort - firstPort)
	portsTaken atomic.Int64
)

// FreeAddress returns a loopback address on which nothing listens.
func FreeAddress() (string, error) {
	var err error
	for range lastPort - firstPort {
		port := firstPort + (portOffset+portsTaken.Add(1))%(lastPort-firstPort)
		var probe net.Listener
		if probe, err = net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.FormatInt(port, 10))); err == nil {
			return probe.Addr().String(), probe.Close()
		}
	}
	return "", fmt.Errorf("finding a free port on loopback: %w", err)
}
