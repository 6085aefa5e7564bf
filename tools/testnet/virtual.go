package testnet

import (
	"context"
	"flag"
	"hash/crc32"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"harborline/client"
	"harborline/internal/base/bubble"
	"harborline/internal/net/wire"
	"harborline/internal/peer"
	"harborline/internal/ui/api"
	"harborline/internal/ui/cluster"
	"harborline/tools/memnet"
)

const (
	// requestTime passes before each request in virtual time, so that no two writes have the same date.
	requestTime = 2 * time.Millisecond
	// lastTimer is how long the goroutines of a stopped peer have to end.
	lastTimer = time.Minute
)

var keySeed = flag.Uint64("key-seed", 0, "draw other keys in the tests that run in virtual time")

// booted is when virtual time begins.
var booted = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// inMemory is the network of the test that is running in virtual time, if one is.
var inMemory atomic.Pointer[memnet.Network]

// Virtual runs a test of whole peers in virtual time, on a network in memory. Time passes only while every peer
// is waiting, so no wait depends on the machine's speed, and a long one costs nothing:
//
//	func TestSomething(t *testing.T) {
//		testnet.Virtual(t, testSomething)
//	}
//
// Neither function may call t.Parallel, and the inner one may not call t.Run. The test cannot use a real socket or
// a synced folder. Keep a test in real time if it is about a race, a full socket or the time that some work takes.
func Virtual(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if !inMemory.CompareAndSwap(nil, new(memnet.Network)) {
		t.Fatal("another test is running in virtual time: remove t.Parallel")
	}
	defer inMemory.Store(nil)
	seedKeys(t)
	today := time.Now() // Files have real dates.
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today))
		t.Cleanup(func() { time.Sleep(lastTimer) })
		test(t)
	})
}

// seedKeys makes a test draw the same random bytes for its keys each time, since IDs break ties.
func seedKeys(t *testing.T) {
	t.Helper()
	seed := uint64(crc32.ChecksumIEEE([]byte(t.Name())))
	cryptotest.SetGlobalRandom(t, seed+*keySeed)
}

// RunVirtual runs a subtest in [Virtual]. The subtest must make its own peers.
func RunVirtual(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Virtual(t, test) })
}

// TCP is the network between a test's peers: the machine's, or in virtual time the one in memory.
// A test's own wire.Network embeds it.
type TCP struct{}

// Listen implements wire.Network.
func (tcp TCP) Listen(address string) (net.Listener, error) { return tcp.current().Listen(address) }

// Dial implements wire.Network.
func (tcp TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	return tcp.current().Dial(ctx, address)
}

func (TCP) current() wire.Network {
	if network := inMemory.Load(); network != nil {
		return network
	}
	return wire.TCP{}
}

func freeAddress() (string, error) {
	if network := inMemory.Load(); network != nil {
		return network.FreeAddress().String(), nil
	}
	return cluster.FreeAddress()
}

// memoryAPI stands in for a peer's Unix socket in virtual time.
type memoryAPI struct {
	network *memnet.Network
	address string
	// stop is set while it is served.
	stop func() error
}

func (a *memoryAPI) client() *client.Client {
	return client.Over(&http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return a.network.Dial(ctx, a.address)
	}})
}

func (a *memoryAPI) serve(handler http.Handler) error {
	listener, err := a.network.Listen(a.address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	server := &http.Server{
		BaseContext: func(net.Listener) context.Context { return ctx },
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(requestTime)
			handler.ServeHTTP(w, r)
		}),
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // It ends only at the shutdown.
	a.stop = func() error {
		cancel()
		defer serving.Wait()
		return server.Shutdown(context.Background())
	}
	return nil
}

// startInMemory is Start in virtual time.
func (p *Peer) startInMemory() (err error) {
	config := p.Config
	if config.Uptime == nil {
		config.Uptime = func() (string, time.Duration) { return "virtual", time.Since(booted) }
	}
	if config.Memory == nil { // The real one is found by the peer's ID, which every run of the test has.
		config.Memory = &p.memory
	}
	if config.Network == nil {
		config.Network = TCP{}
	} else if _, ok := config.Network.(interface{ current() wire.Network }); !ok {
		p.t.Fatalf("%T would open real sockets in virtual time: embed testnet.TCP in it", config.Network)
	}
	if p.Running, err = peer.Start(context.Background(), config); err != nil {
		return err
	}
	return p.api.serve(api.Handler(p.Running))
}
