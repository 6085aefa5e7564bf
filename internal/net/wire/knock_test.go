package wire

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
)

// recorder is a Network that notes the bytes of the connections that it dials.
type recorder struct {
	TCP
	mu             sync.Mutex
	sent, received bytes.Buffer
}

type recorded struct {
	net.Conn
	by *recorder
}

func (r *recorder) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := r.TCP.Dial(ctx, addr)
	return recorded{conn, r}, err
}

func (r recorded) note(in *bytes.Buffer, p []byte) {
	r.by.mu.Lock()
	defer r.by.mu.Unlock()
	in.Write(p)
}

func (r recorded) Write(p []byte) (int, error) {
	r.note(&r.by.sent, p)
	return r.Conn.Write(p)
}

func (r recorded) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	r.note(&r.by.received, p[:n])
	return n, err
}

func serveOn(t *testing.T, e *Endpoint, listener net.Listener) {
	var serving sync.WaitGroup
	serving.Go(func() { _ = e.Serve(t.Context(), listener, echo) }) // it ends with the test
	t.Cleanup(serving.Wait)
}

func TestADeviceSaysNothingToWhoeverDoesNotKnock(t *testing.T) {
	heard := new(recorder)
	caller, laptop := endpoint(t, Config{Network: heard}), endpoint(t, Config{})
	listener := laptop.Roam()
	at := listener.Move([]netip.Addr{netip.MustParseAddr("127.0.0.1")})[0]
	serveOn(t, laptop, listener)

	ctx, addr := t.Context(), at.String()
	for name, try := range map[string]func() (*Conn, error){
		"a stranger":           func() (*Conn, error) { return caller.DialAnonymously(ctx, addr, [32]byte{}) },
		"who knows its key":    func() (*Conn, error) { return caller.Dial(ctx, addr, Sync, laptop.id()) },
		"who knocks with that": func() (*Conn, error) { return caller.DialDevice(ctx, addr, KnockOf(laptop.id()), laptop.id()) },
	} {
		if _, err := try(); err == nil || heard.received.Len() > 0 {
			t.Errorf("%s got %d bytes, and the error %v", name, heard.received.Len(), err)
		}
	}
	knock := listener.Knock(at)
	c, err := caller.DialDevice(ctx, addr, knock, laptop.id())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	roundTrip(t, c, []byte("a colleague"))
	if sent := heard.sent.Bytes(); bytes.Contains(sent, []byte(knock.serverName())) || bytes.Contains(sent, knock[:]) {
		t.Error("an observer can read the knock")
	}
	if _, err := caller.DialDevice(ctx, addr, knock, caller.id()); !errors.Is(err, ErrWrongPeer) {
		t.Errorf("with another key expected: %v", err)
	}
}

// elsewhere is a Network that pretends to have any address, and listens on loopback.
type elsewhere struct{ TCP }

type placed struct {
	net.Listener
	addr net.Addr
}

func (p placed) Addr() net.Addr { return p.addr }

func (e elsewhere) Listen(addr string) (net.Listener, error) {
	listener, err := e.TCP.Listen("127.0.0.1:0")
	return placed{listener, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(addr))}, err
}

func TestARoamingDeviceLooksDifferentOnEachNetwork(t *testing.T) {
	laptop := endpoint(t, Config{Network: elsewhere{}})
	listener := laptop.Roam()
	defer listener.Close()
	ports, knocks := map[int]bool{}, map[Knock]bool{}
	var ip netip.Addr
	var at net.Addr
	for i := range byte(8) {
		ip = netip.AddrFrom4([4]byte{192, 0, 2, i})
		at = listener.Move([]netip.Addr{ip})[0]
		ports[at.(*net.TCPAddr).Port], knocks[listener.Knock(at)] = true, true
	}
	if len(ports) < 6 || len(knocks) < 8 || len(listener.open) != 1 {
		t.Errorf("8 networks saw %d ports and %d knocks, and %d sockets are open", len(ports), len(knocks), len(listener.open))
	}
	restarted := laptop.Roam()
	defer restarted.Close()
	if again := restarted.Move([]netip.Addr{ip})[0]; again.String() != at.String() || restarted.Knock(again) != listener.Knock(at) {
		t.Errorf("colleagues know %v, and after a restart it is at %v", at, again)
	}
}

func TestEachProxiedNetworkHasCredentialsOfItsOwn(t *testing.T) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	// userOf plays a proxy that, like Tor, takes credentials if it is offered them.
	userOf := func(network Network) string {
		go func() { _, _ = network.Dial(t.Context(), "host.invalid:7") }()
		client, err := proxy.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		counted := func() []byte {
			head := make([]byte, 2)
			_, _ = io.ReadFull(client, head)
			body := make([]byte, head[1])
			_, _ = io.ReadFull(client, body)
			return body
		}
		if !bytes.Contains(counted(), []byte{2}) {
			t.Fatal("no credentials were offered")
		}
		_, _ = client.Write([]byte{5, 2})
		return string(counted())
	}
	first, _ := SOCKS5(proxy.Addr().String(), nil)
	second, _ := SOCKS5(proxy.Addr().String(), nil)
	given, _ := SOCKS5("socks5://ana:secret@"+proxy.Addr().String(), nil)
	if user := userOf(first); user != userOf(first) || user == userOf(second) || userOf(given) != "ana" {
		t.Errorf("the users are %q, %q and %q", user, userOf(second), userOf(given))
	}
}
