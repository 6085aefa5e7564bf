package machine

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/await"
)

// A machine's drill questions hosts on other machines, and takes as long as their links make it. A host that
// stopped between two questions would seem to have answered them differently. So a machine that is still
// checking keeps asking those machines for the time, and none stops while it is being asked.
//
// Its peers need their own hosts too, which may be anywhere. So it also asks the first machine, which is the
// root of a tree in which each machine asks those below it until it stops.

const (
	keepUpEvery = 500 * time.Millisecond
	// unneededAfter is long enough for several requests in a row to be lost.
	unneededAfter = 5 * time.Second
	treeWidth     = 32
)

// below lists the machines that one keeps up.
func below(machine, machines int) (children []int) {
	for child := machine*treeWidth + 1; child < machines && len(children) < treeWidth; child++ {
		children = append(children, child)
	}
	return children
}

// clocksOf returns where the others among some machines tell the time.
func (m *machine) clocksOf(machines []int) (addresses []string) {
	for _, other := range slices.Compact(slices.Sorted(slices.Values(machines))) {
		if address, _ := m.layout.Clock(other); other != m.Index {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// keepUp asks the clocks at some addresses for the time, until release is called.
func keepUp(ctx context.Context, clocks []string, every time.Duration) (release func()) {
	ctx, cancel := context.WithCancel(ctx)
	var askers sync.WaitGroup
	for _, address := range clocks {
		askers.Go(func() {
			for ctx.Err() == nil {
				if socket, err := new(net.Dialer).DialContext(ctx, "udp4", address); err == nil {
					_, _ = socket.Write(make([]byte, clockPacket)) // The next request makes up for a lost one.
					_ = socket.Close()
				}
				_ = await.Sleep(ctx, every) // The loop ends with ctx.
			}
		})
	}
	return func() {
		cancel()
		askers.Wait()
	}
}

// awaitUnasked returns once nobody has asked for the time for a while.
func (c *clock) awaitUnasked(ctx context.Context, while time.Duration) error {
	return poll(ctx, func() bool { return time.Since(c.origin)-time.Duration(c.askedAt.Load()) >= while })
}
