package beacon

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

func pairOf(t *testing.T, own, other *identity.Device) Pair {
	t.Helper()
	pair, err := NewPair(own, other.Chain())
	if err != nil {
		t.Fatal(err)
	}
	return pair
}

func TestOnlyThoseWhoAreCalledOpenABeacon(t *testing.T) {
	device := func() *identity.Device { return identity.NewDevice(identity.NewRecovery()) }
	sender, stranger := device(), device()
	var theirs, ours []Pair
	for range Slots {
		colleague := device()
		ours, theirs = append(ours, pairOf(t, sender, colleague)), append(theirs, pairOf(t, colleague, sender))
	}
	call := Call{time.UnixMilli(1_800_000_000_123), netip.MustParseAddrPort("10.0.0.2:50000"), wire.Knock{1, 2, 3}}
	packet, from := Seal(call, ours), call.At.Addr()
	if len(packet) != Size || len(Seal(call, nil)) != Size {
		t.Errorf("a beacon has %d bytes", len(packet))
	}
	for _, pair := range theirs {
		if got, opens := pair.Open(packet, from); !opens || got != call {
			t.Errorf("a colleague gets %+v", got)
		}
	}
	damaged := slices.Clone(packet)
	for i := nonceSize + tagSize; i < Size; i += slotSize {
		damaged[i]++
	}
	for name, c := range map[string]struct {
		pair   Pair
		packet []byte
		from   netip.Addr
	}{
		"by a stranger":        {pairOf(t, stranger, sender), packet, from},
		"by its own sender":    {ours[0], packet, from},
		"from another address": {theirs[0], packet, from.Next()},
		"though damaged":       {theirs[0], damaged, from},
		"though cut short":     {theirs[0], packet[:Size-1], from},
	} {
		if _, opens := c.pair.Open(c.packet, c.from); opens {
			t.Errorf("it is opened %s", name)
		}
	}
}

func TestANetworkIsKnownByItsRouter(t *testing.T) {
	own := netip.MustParsePrefix("192.168.1.23/24")
	routes := fmt.Sprintf("Iface\tDestination\tGateway\nwlan0\t00000000\t%08X\t0003\n", binary.NativeEndian.Uint32([]byte{192, 168, 1, 1}))
	const neighbours = "192.168.1.7 0x1 0x2 02:00:00:00:00:07 * wlan0\n192.168.1.1 0x1 0x2 02:00:00:00:00:01 * wlan0\n"
	if got := (Network{"wlan0", own, routerOf("wlan0", own, routes, neighbours)}).Name(); got != "192.168.1.0/24@02:00:00:00:00:01" {
		t.Errorf("its name is %v", got)
	}
	if got := (Network{"eth0", own, routerOf("eth0", own, routes, neighbours)}).Name(); got != "192.168.1.23/24" || IsLasting(got) {
		t.Errorf("with no router its name is %v", got)
	}
	if got := everyone(own).String(); got != "192.168.1.255" {
		t.Errorf("broadcasts go to %s", got)
	}
}
