package mesh

import (
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestDamageNeverLetsAnExpelledPeerBackIn(t *testing.T) {
	t.Parallel()
	w := closedWorld(t, 2)
	first, second, outcast := w.hosts[0], w.hosts[1], newDevice().ID()
	ok(t, errors.Join(first.Expel(outcast), second.Expel(outcast)))
	ok(t, errors.Join(first.expulsions.take(second.expulsions.all()), second.expulsions.take(first.expulsions.all())))
	first.stop()
	second.stop()
	path := first.expulsionsFile()
	whole := must(os.ReadFile(path))(t)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			ok(t, os.WriteFile(path, damaged, 0o600))
			if _, err := Open(first.Mesh.config); err == nil || !strings.Contains(err.Error(), path) {
				t.Fatalf("with damage at byte %d, opening gave %v", at, err)
			}
		}
	}
	ok(t, os.WriteFile(path, must(os.ReadFile(second.expulsionsFile()))(t), 0o600))
	if !first.start().expulsions.expelled(outcast) {
		t.Error("another member's file does not repair it")
	}
}

func TestADeviceDropsAnExpelledBridgeAtOnce(t *testing.T) {
	t.Parallel()
	patient := steady
	patient.goneAfter = time.Hour
	w := newWorld(t, 0, patient)
	for i := range 4 {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
		if p := w.host(membersOnly, func(c *Config) { c.Bridge = Bridge{Address: listener.Addr().String(), Listener: listener} }); i > 0 {
			ok(t, w.hosts[i-1].AdmitPeer(p.seed()))
		}
	}
	w.converge()
	device := w.device(newDevice(), func(c *Config) { c.UseBridges = true })
	home := device.resident.current().home.Key
	outcast := w.hosts[slices.IndexFunc(w.hosts, func(p *peer) bool { return p.id() == home })]
	for _, member := range slices.DeleteFunc(slices.Clone(w.hosts), func(p *peer) bool { return p == outcast })[:ExpelQuorum] {
		ok(t, member.Expel(outcast.id()))
	}
	eventually(t, "the device to drop the bridge", func() bool { return !slices.Contains(device.bridges(), outcast.config.Bridge.Address) })
}
