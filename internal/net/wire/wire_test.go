package wire

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline/internal/identity"
)

func endpoint(t testing.TB, config Config) *Endpoint {
	t.Helper()
	config.Device = identity.NewDevice(identity.NewRecovery())
	e, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func (e *Endpoint) id() identity.DeviceID { return e.config.Device.ID() }

// serve runs handle on a loopback port until the test ends, and returns the address.
func serve(t testing.TB, e *Endpoint, handle func(*Conn)) string {
	t.Helper()
	listener, err := e.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error, 1)
	go func() { done <- e.Serve(t.Context(), listener, handle) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String()
}

func dial(t testing.TB, from, to *Endpoint, addr string, protocol Protocol) *Conn {
	t.Helper()
	c, err := from.Dial(t.Context(), addr, protocol, to.id())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func pump(to, from *Conn) {
	for {
		frame, err := from.ReadFrame()
		if err != nil || to.WriteFrame(frame) != nil {
			return
		}
	}
}

func echo(c *Conn) { pump(c, c) }

func roundTrip(t testing.TB, c *Conn, frame []byte) {
	t.Helper()
	if err := c.WriteFrame(frame); err != nil {
		t.Fatal(err)
	}
	if got, err := c.ReadFrame(); err != nil || !bytes.Equal(got, frame) {
		t.Fatalf("echo of %d bytes: got %d, %v", len(frame), len(got), err)
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func TestFramesOfEverySizeArriveInOrder(t *testing.T) {
	var tapped int
	a, b := endpoint(t, Config{Tap: func(identity.DeviceID, [][]byte) { tapped++ }}), endpoint(t, Config{})
	c := dial(t, a, b, serve(t, b, echo), Sync)
	var frames [][][]byte
	for _, size := range []int{0, 1, recordSize - headerSize, recordSize, batchSize + 1, MaxFrame, 7} {
		data := random(size)
		frames = append(frames, [][]byte{data[:size/3], nil, data[size/3:]})
	}
	written := make(chan error, 1)
	go func() { written <- c.WriteFrames(frames) }()
	for i, frame := range frames {
		if got, err := c.ReadFrame(); err != nil || !bytes.Equal(got, bytes.Join(frame, nil)) {
			t.Fatalf("frame %d: got %d bytes, %v", i, len(got), err)
		}
	}
	if err := <-written; err != nil || tapped != len(frames) {
		t.Fatalf("tapped %d of %d frames: %v", tapped, len(frames), err)
	}
	if err := c.WriteFrame(make([]byte, MaxFrame), []byte{1}); !errors.Is(err, ErrFrameSize) {
		t.Fatalf("oversized frame: %v", err)
	}
	roundTrip(t, c, []byte("still usable"))
	if stats := a.Stats(); stats.Received != c.Received() || stats.Sent < MaxFrame || stats.Open != 1 {
		t.Fatalf("stats %+v, received %d", stats, c.Received())
	}
}

func TestEachSideLearnsTheOthersKey(t *testing.T) {
	a, b := endpoint(t, Config{}), endpoint(t, Config{})
	seen := make(chan identity.DeviceID, 4)
	addr := serve(t, b, func(c *Conn) { seen <- c.Peer() })
	if _, err := a.Dial(t.Context(), addr, Sync, a.id()); !errors.Is(err, ErrWrongPeer) {
		t.Fatalf("dialling the wrong key: %v", err)
	}
	if c := dial(t, a, b, addr, Mesh); c.Peer() != b.id() || c.Protocol() != Mesh || <-seen != a.id() {
		t.Fatal("keys or protocol differ")
	}
	used := map[identity.DeviceID]bool{a.id(): true}
	for range 2 {
		c, err := a.DialAnonymously(t.Context(), addr, identity.DeviceID{})
		if err != nil {
			t.Fatal(err)
		}
		key := <-seen
		if c.Close(); used[key] || c.Peer() != b.id() {
			t.Fatal("an anonymous connection used a known key")
		}
		used[key] = true
	}
	if got := a.Stats().Sent / 4; got > 1024 {
		t.Errorf("a handshake sends %d bytes", got)
	}
}

func TestAnotherVersionIsRefusedClearly(t *testing.T) {
	a, b := endpoint(t, Config{}), endpoint(t, Config{})
	addr := serve(t, b, func(*Conn) { t.Error("handled a connection of another version") })
	if _, err := a.Dial(t.Context(), addr, "harborline-sync/1", b.id()); !errors.Is(err, ErrVersion) {
		t.Fatal(err)
	}
}

func TestCloseUnblocksReadAndWrite(t *testing.T) {
	a, b := endpoint(t, Config{}), endpoint(t, Config{})
	c := dial(t, a, b, serve(t, b, func(*Conn) { <-t.Context().Done() }), Sync)
	var blocked sync.WaitGroup
	blocked.Go(func() { echo(c) })
	blocked.Go(func() {
		for frame := make([]byte, MaxFrame); c.WriteFrame(frame) == nil; {
			continue
		}
	})
	time.Sleep(50 * time.Millisecond)
	c.Close()
	blocked.Wait()
	if open := a.Stats().Open; open != 0 {
		t.Fatalf("%d connections open", open)
	}
}

// counting is TCP that counts writes and records the addresses dialled.
type counting struct {
	TCP
	writes  atomic.Int64
	dialled []string
}

type countedConn struct {
	net.Conn
	network *counting
}

func (n *counting) Dial(ctx context.Context, addr string) (net.Conn, error) {
	n.dialled = append(n.dialled, addr)
	c, err := n.TCP.Dial(ctx, addr)
	return countedConn{c, n}, err
}

func (c countedConn) Write(p []byte) (int, error) {
	c.network.writes.Add(1)
	return c.Conn.Write(p)
}

func TestABatchIsOneWrite(t *testing.T) {
	network := new(counting)
	a, b := endpoint(t, Config{Network: network}), endpoint(t, Config{})
	c := dial(t, a, b, serve(t, b, echo), Sync)
	network.writes.Store(0)
	frame := [][]byte{random(200), random(11000)}
	if err := c.WriteFrames([][][]byte{frame, frame, frame, frame}); err != nil || network.writes.Load() != 1 {
		t.Fatalf("%d writes, %v", network.writes.Load(), err)
	}
}

func TestAFullListenerTurnsConnectionsAway(t *testing.T) {
	a, b := endpoint(t, Config{}), endpoint(t, Config{MaxConns: 2})
	addr := serve(t, b, echo)
	first := dial(t, a, b, addr, Sync)
	dial(t, a, b, addr, Sync)
	if _, err := a.Dial(t.Context(), addr, Sync, b.id()); err == nil || b.Stats().Refused != 1 {
		t.Fatalf("a third connection: %v, %+v", err, b.Stats())
	}
	first.Close()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		if c, err := a.Dial(t.Context(), addr, Sync, b.id()); err == nil {
			c.Close()
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the place was not given back:", err)
		}
	}
}

func TestAWaveWaitsItsTurn(t *testing.T) {
	a, b := endpoint(t, Config{}), endpoint(t, Config{HandshakesPerSecond: 100})
	addr := serve(t, b, echo)
	var wave sync.WaitGroup
	for range 50 {
		wave.Go(func() {
			if c, err := a.Dial(t.Context(), addr, Sync, b.id()); err != nil {
				t.Error(err)
			} else {
				c.Close()
			}
		})
	}
	wave.Wait()
}

func TestOneAddressCannotTakeEverySlot(t *testing.T) {
	at := func(addr string) origin { return originOf(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(addr))) }
	s := slots{limit: 400}
	for s.take(at("[2001:db8::1]:1")) {
		continue
	}
	if s.total != 300 || s.take(at("[2001:db8::2]:2")) || !s.take(at("192.0.2.1:1")) {
		t.Fatalf("%d slots taken: %v", s.total, s.held)
	}
}

func TestGarbageIsDropped(t *testing.T) {
	a, b := endpoint(t, Config{}), endpoint(t, Config{})
	addr := serve(t, b, echo)
	stream, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if _, err := io.WriteString(stream, "GET / HTTP/1.1\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	if reply, _ := io.ReadAll(stream); len(reply) > 0 {
		t.Fatalf("replied %q", reply)
	}
	roundTrip(t, dial(t, a, b, addr, Sync), []byte("unharmed"))
}

func TestSOCKS5LeavesNamesToTheProxy(t *testing.T) {
	b := endpoint(t, Config{})
	target := serve(t, b, echo)
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	asked := make(chan string, 1)
	go proxyOnce(proxy, target, asked)

	direct := new(counting)
	network, err := SOCKS5(proxy.Addr().String(), direct)
	if err != nil {
		t.Fatal(err)
	}
	a := endpoint(t, Config{Network: network})
	roundTrip(t, dial(t, a, b, "host.invalid:7", Sync), []byte("through"))
	if name := <-asked; name != "host.invalid" || len(direct.dialled) != 1 || direct.dialled[0] != proxy.Addr().String() {
		t.Fatalf("the proxy was asked for %q; dialled %v", name, direct.dialled)
	}
	if _, err := a.Listen("127.0.0.1:0"); err == nil {
		t.Error("listened behind a proxy")
	}
	for _, bad := range []string{"", "localhost", "http://localhost:1", "socks5://:1"} {
		if _, err := SOCKS5(bad, nil); err == nil {
			t.Errorf("accepted proxy %q", bad)
		}
	}
}

// proxyOnce serves one SOCKS5 request for a name, and connects it to target whatever the name.
func proxyOnce(proxy net.Listener, target string, asked chan<- string) {
	client, err := proxy.Accept()
	if err != nil {
		return
	}
	defer client.Close()
	read := func(n int) []byte {
		b := make([]byte, n)
		_, _ = io.ReadFull(client, b)
		return b
	}
	read(int(read(2)[1]))
	_, _ = client.Write([]byte{5, 0})
	asked <- string(read(int(read(5)[4])))
	read(2)
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	_, _ = client.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	go func() { _, _ = io.Copy(client, server) }()
	_, _ = io.Copy(server, client)
}

func TestATunnelHidesFramesFromItsCarrier(t *testing.T) {
	a, b := endpoint(t, Config{}), endpoint(t, Config{})
	addr := serve(t, b, func(carrier *Conn) {
		c, err := b.AcceptThrough(t.Context(), carrier, Sync)
		if err != nil || c.Peer() != a.id() {
			t.Error("inner handshake:", err)
			return
		}
		echo(c)
	})
	carrier, err := a.DialAnonymously(t.Context(), addr, b.id())
	if err != nil {
		t.Fatal(err)
	}
	secret := []byte("the name of a source")
	carrier.tap = func(_ identity.DeviceID, frame [][]byte) {
		if bytes.Contains(bytes.Join(frame, nil), secret) {
			t.Error("the carrier saw plaintext")
		}
	}
	c, err := a.DialThrough(t.Context(), carrier, b.id())
	if err != nil {
		t.Fatal(err)
	}
	roundTrip(t, c, bytes.Repeat(secret, 20000))
	if c.Close(); a.Stats().Open != 0 {
		t.Error("the carrier stayed open")
	}
}

func TestAHeaderAloneAllocatesLittle(t *testing.T) {
	var before, after runtime.MemStats
	input := bytes.NewReader(binary.BigEndian.AppendUint32(nil, MaxFrame))
	runtime.ReadMemStats(&before)
	_, err := new(frameReader).read(input, 0, true)
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, io.ErrUnexpectedEOF) || spent > MaxFrame/8 {
		t.Fatalf("allocated %d bytes, %v", spent, err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 'h', 'i'}, uint64(0))
	f.Add([]byte{255, 255, 255, 255}, uint64(1<<40))
	f.Fuzz(func(t *testing.T, input []byte, credit uint64) {
		frame, err := new(frameReader).read(bytes.NewReader(input), credit, false)
		if err == nil && !bytes.HasPrefix(input, append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...)) {
			t.Fatalf("read %x from %x", frame, input)
		}
	})
}
