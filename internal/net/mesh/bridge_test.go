package mesh

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

func TestABridgeJoinsADeviceToListedPeersAndNoOthers(t *testing.T) {
	t.Parallel()
	w, foreign := newWorld(t, 2, steady), newWorld(t, 1, steady).hosts[0]
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	address := listener.Addr().String()
	bridge := w.host(func(c *Config) { c.Bridge = Bridge{Address: address, Listener: listener} })
	w.converge()
	port443 := new(peer)
	w.mu.Lock()
	w.at[address] = port443
	w.mu.Unlock()
	w.block(func(from, to *peer) bool { return from.config.UseBridges && to != port443 })
	device := w.device(newDevice(), func(c *Config) { c.UseBridges, c.Bootstrap = true, []Seed{must(ParseSeed("wss://" + address))(t)} })
	for _, host := range w.hosts {
		must(device.Dial(t.Context(), host.id()))(t).Close()
	}
	for _, target := range []wire.Target{{Key: foreign.id(), Address: foreign.listen}, {Address: foreign.listen}, {Key: device.id()}, {}} {
		if _, err := bridge.reachForCaller(t.Context(), target); !errors.Is(err, ErrNoAddress) {
			t.Errorf("%+v: %v", target, err)
		}
	}
	c := must(bridge.reachForCaller(t.Context(), wire.Target{Key: w.hosts[0].id(), Address: foreign.listen}))(t)
	if c.Close(); c.RemoteAddr().String() != w.hosts[0].listen {
		t.Error("the bridge dialled the caller's address")
	}
	if device.AddSeed(Seed{Key: foreign.id(), Address: foreign.listen, Bridge: foreign.listen}); !slices.Equal(device.bridges(), []string{address}) {
		t.Error("a stranger's link added a bridge:", device.bridges())
	}
}

func TestAnAdvertWithoutABridgeKeepsItsReleasedEncoding(t *testing.T) {
	a := advert{Key: identity.DeviceID{1}, Serial: 2, Boot: 3, Address: "a:4", Hosting: HostListed, Full: true}
	if !bytes.Equal(codec.Marshal(a), codec.Marshal([]any{a.Key, 2, 3, "a:4", 1, true})) {
		t.Errorf("%x", codec.Marshal(a))
	}
	for _, a.Bridge = range []string{"", "b:443"} {
		var back advert
		if ok(t, codec.Unmarshal(codec.Marshal(a), &back)); back != a {
			t.Error(back)
		}
	}
}

func TestParseBridge(t *testing.T) {
	for text, want := range map[string]string{
		"Peer.example": "peer.example:443", "wss://peer.example:8443/harborline": "peer.example:8443", "[2001:db8::1]": "[2001:db8::1]:443",
		"": "", "https://peer.example": "", "peer.example/other": "", "a@peer.example": "", "peer.example:0": "", "peer.example?a": "",
	} {
		if got, err := ParseBridge(text); (err == nil) != (want != "") || err == nil && got != want {
			t.Errorf("%q: %q, %v", text, got, err)
		}
	}
}
