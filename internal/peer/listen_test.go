package peer

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/ui/cluster"
)

// startRoaming starts a device with default settings, on a machine that has only loopback.
func startRoaming(t *testing.T, dir string) *Peer {
	t.Helper()
	p, err := Start(t.Context(), Config{Home: dir, interfaceIPs: func() []netip.Addr { return []netip.Addr{netip.MustParseAddr("127.0.0.1")} }})
	mustDo(t)(nil, err)
	t.Cleanup(func() { _ = p.Close() })
	return p
}

func TestALaptopAnswersItsColleaguesAndNobodyElse(t *testing.T) {
	check, ctx := mustDo(t), t.Context()
	anaHome, benHome := t.TempDir(), t.TempDir()
	check(Init(anaHome, InitOptions{Name: "ana", NoSync: true}))
	check(Init(benHome, InitOptions{Name: "ben", NoSync: true}))
	ana, ben := startRoaming(t, anaHome), startRoaming(t, benHome)
	check(ana.Spaces.Create(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))
	granted, err := ana.Access.Grant(ctx, client.GrantRequest{Who: ben.Self.Card().String(), Scope: "desk", Level: client.Write})
	check(nil, err)
	check(ben.Invitations.Join(ctx, client.JoinRequest{Link: granted.Link, Timeout: client.Duration(time.Minute)}))

	check(nil, ana.Close())
	ana = startRoaming(t, anaHome)
	check(ben.Documents.Put(ctx, client.Doc{Scope: "desk", Path: "a"}, strings.NewReader("no host has this"), client.WriteOptions{Timeout: time.Minute}))

	stranger, err := wire.New(wire.Config{Device: identity.NewDevice(identity.NewRecovery())})
	check(nil, err)
	if conn, err := stranger.DialAnonymously(ctx, ana.Self.Address(), identity.DeviceID{}); err == nil {
		t.Errorf("a stranger was shown %v", conn.Peer())
	}
	if _, err := stranger.DialDevice(ctx, ana.Self.Address(), wire.KnockOf(ana.device.ID()), ana.device.ID()); err == nil {
		t.Error("someone with her card recognised her laptop")
	}
}

func TestOnlyAnAddressThatTheUserChoseIsKept(t *testing.T) {
	for _, c := range []struct {
		given string
		old   home.Settings
		want  string
	}{
		{"", home.Settings{Listen: ":43211"}, ""},
		{"", home.Settings{Listen: ":43211", Community: true}, ":43211"},
		{"", home.Settings{Listen: ":43211", Advertise: "laptop.invalid:7"}, ":43211"},
		{":7420", home.Settings{}, "0.0.0.0:7420"},
		{"", home.Settings{Listen: "0.0.0.0:7420"}, "0.0.0.0:7420"},
		{Auto, home.Settings{Listen: "0.0.0.0:7420"}, ""},
	} {
		if got, err := (Config{Listen: c.given}).apply(c.old); err != nil || got.Listen != c.want {
			t.Errorf("%q with %+v gives %q, %v", c.given, c.old, got.Listen, err)
		}
	}
}

func TestThePortIsTheAdvertisedOneUnlessTheUserChoseAnother(t *testing.T) {
	advertise := Config{Advertise: "peer.invalid:7411"}
	for name, c := range map[string]struct {
		starts []Config
		want   string
	}{
		"alone":                    {[]Config{advertise, {}}, ":7411"},
		"after a start with none":  {[]Config{{}, advertise}, ":7411"},
		"after another":            {[]Config{{Advertise: "peer.invalid:9"}, advertise}, ":7411"},
		"behind a forwarded port":  {[]Config{{Listen: "127.0.0.1:8000"}, advertise}, "127.0.0.1:8000"},
		"with a port chosen later": {[]Config{advertise, {Listen: "127.0.0.1:8000"}, advertise}, "127.0.0.1:8000"},
	} {
		for _, community := range []bool{true, false} {
			s := home.Settings{Community: community}
			for _, start := range c.starts {
				var err error
				s, err = start.apply(s)
				mustDo(t)(nil, err)
				if community && s.Listen == "" {
					s.Listen = ":43211" // as the system picks one
				}
			}
			if s.Listen != c.want {
				t.Errorf("%s, community %v: it listens on %q", name, community, s.Listen)
			}
		}
	}
}

func TestACommunityPeerAnnouncesItsNewAddress(t *testing.T) {
	t.Parallel()
	check := mustDo(t)
	var last atomic.Uint32
	last.Store(1)
	start := func(config Config) *Peer {
		config.Home, config.ReviewEvery = t.TempDir(), 60*time.Millisecond
		check(Init(config.Home, InitOptions{Community: true, NoSync: true}))
		p, err := Start(t.Context(), config)
		check(nil, err)
		t.Cleanup(func() { _ = p.Close() })
		return p
	}
	first := start(Config{Listen: "127.0.0.1:0"})
	moved := start(Config{Peers: []string{first.Self.Card().String()}, interfaceIPs: func() []netip.Addr {
		return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, byte(last.Load())})}
	}})
	for _, want := range []string{"127.0.0.1", "127.0.0.2"} {
		listed := func() bool {
			address, _ := first.mesh.Address(moved.device.ID())
			return hostOf(address) == want && moved.Self.Card().Address == address
		}
		if first.life.Poll(t.Context(), 30*time.Second, listed); !listed() {
			t.Fatalf("it is not listed at %s, and its card has %s", want, moved.Self.Card().Address)
		}
		last.Add(1)
	}
}

func TestAChosenPortThatWasBusyOnceIsTakenAgain(t *testing.T) {
	t.Parallel()
	check, dir := mustDo(t), t.TempDir()
	check(Init(dir, InitOptions{Name: "ana", NoSync: true}))
	addressAfter := func(config Config) string {
		config.Home = dir
		p, err := Start(t.Context(), config)
		check(nil, err)
		defer p.Close()
		p.hasMoved()
		return p.Self.Address()
	}
	chosen, err := cluster.FreeAddress()
	check(nil, err)
	addressAfter(Config{Listen: chosen})
	other, err := net.Listen("tcp", chosen)
	check(nil, err)
	if got := addressAfter(Config{}); got == chosen || got == "" {
		t.Errorf("while its port is busy, it gives out %q", got)
	}
	check(nil, other.Close())
	if got := addressAfter(Config{}); got != chosen {
		t.Errorf("it is at %s, not %s", got, chosen)
	}
}

func TestInterfacesThatAreDownDoNotCrowdOutTheRealAddress(t *testing.T) {
	var interfaces []net.Interface
	for i, flags := range []net.Flags{0, 0, net.FlagUp, net.FlagUp, net.FlagUp | net.FlagRunning} {
		interfaces = append(interfaces, net.Interface{Index: i + 1, Flags: flags})
	}
	got := usableIPs(interfaces, func(i *net.Interface) ([]net.Addr, error) {
		return []net.Addr{&net.IPNet{IP: net.IPv4(192, 0, 2, byte(i.Index)), Mask: net.CIDRMask(24, 32)}}, nil
	})
	if !slices.Equal(got, []netip.Addr{netip.MustParseAddr("192.0.2.5")}) {
		t.Error("the addresses are", got)
	}
}
