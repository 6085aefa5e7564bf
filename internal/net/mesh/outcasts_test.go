package mesh

import (
	"net"
	"slices"
	"testing"
)

func TestADeviceWithNoOtherBridgeTriesNoExpelledOne(t *testing.T) {
	t.Parallel()
	w, listener := newWorld(t, 0, steady), must(net.Listen("tcp", "127.0.0.1:0"))(t)
	outcast := w.host(membersOnly, func(c *Config) { c.Bridge = Bridge{Address: listener.Addr().String(), Listener: listener} })
	for range ExpelQuorum {
		ok(t, outcast.AdmitPeer(w.host(membersOnly).seed()))
	}
	w.converge()
	seed := outcast.seed()
	seed.Bridge = listener.Addr().String()
	device := w.device(newDevice(), func(c *Config) { c.UseBridges, c.Bootstrap = true, []Seed{seed} })
	for _, member := range w.hosts[1:] {
		ok(t, member.Expel(outcast.id()))
	}
	eventually(t, "the device to drop the bridge", func() bool { return len(device.bridges()) == 0 })
	config := device.Mesh.config
	device.stop()
	later := must(Open(config))(t)
	later.directory.edit(func(e *draft) { e.listings = slices.DeleteFunc(e.listings, func(l listing) bool { return l.Gone }) })
	if len(later.bridges()) > 0 {
		t.Error("it is back once the directory has forgotten it")
	}
}
