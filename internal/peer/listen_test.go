package peer

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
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
