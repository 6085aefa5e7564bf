package peer_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// farSource is a reporter whose source's space is on far, a host of another network.
type farSource struct {
	rita, near, far *testnet.Peer
	// met has the keys that far has answered.
	met *sync.Map
}

func newFarSource(t *testing.T) farSource {
	s := farSource{near: testnet.New(t, peer.InitOptions{Community: true}), far: testnet.New(t, peer.InitOptions{Community: true})}
	s.met = new(sync.Map)
	s.far.Config.Tap = func(to identity.DeviceID, _ [][]byte) { s.met.Store(to.String(), true) }
	s.near.Start()
	s.far.Start()
	s.rita = testnet.New(t, peer.InitOptions{Name: "Rita"}, s.near)
	s.rita.Config.ReviewEvery = 50 * time.Millisecond
	until(t, "her to read her mail", s.rita.Start().Running.Self.Registered.Load)
	return s
}

func (s farSource) invite(t *testing.T) {
	must(s.rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true, Hosts: []string{s.far.Self.Card}}))(t)
	s.rita.Write("tips:note", "a note", client.Replicated)
	listsStored(t, s.rita)
}

// wantKeptFrom has an identity dial a host as it would to sync.
func wantKeptFrom(t *testing.T, p *peer.Peer, host *testnet.Peer) {
	t.Helper()
	seed := must(mesh.ParseSeed(host.Self.Card))(t)
	p.Devices.Mesh.AddSeed(seed)
	c, err := p.Devices.Mesh.Dial(t.Context(), seed.Key)
	if err == nil {
		c.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "another of your identities") {
		t.Fatalf("the dial ends with the error %v", err)
	}
}

func TestTheGuardOfASourcesHostHoldsOnEveryRoute(t *testing.T) {
	t.Parallel()
	closeSource := func(t *testing.T, s farSource) {
		s.invite(t)
		must(s.rita.DeleteScope(t.Context(), client.DeleteScopeRequest{Scope: "tips", Waiting: patiently}))(t)
		until(t, "the alias to close", func() bool { return aliasHomes(t, s.rita) == 0 })
		s.rita.Stop()
		s.rita.Start()
	}
	secondDevice := func(t *testing.T, s farSource) (*testnet.Peer, *testnet.Network) {
		desktop, network := linkedDevice(t, s.rita), new(testnet.Network)
		until(t, "it to know her card", func() bool { return len(desktop.Running.Self.Card().Devices) == 2 })
		desktop.Stop()
		desktop.Config.Network = network
		return desktop, network
	}
	const lateMail = 300 * time.Millisecond
	for name, route := range map[string]func(*testing.T, farSource) *testnet.Peer{
		"the source is closed": func(t *testing.T, s farSource) *testnet.Peer {
			closeSource(t, s)
			return s.rita
		},
		"a device is linked after that": func(t *testing.T, s farSource) *testnet.Peer {
			closeSource(t, s)
			return linkedDevice(t, s.rita)
		},
		"the alias gets a proxy": func(t *testing.T, s farSource) *testnet.Peer {
			s.invite(t)
			s.rita.Stop()
			s.rita.Config.SourceProxy, s.rita.Config.Network = absentProxy, new(watchedHost)
			return s.rita.Start()
		},
		"a second device was off": func(t *testing.T, s farSource) *testnet.Peer {
			desktop, network := secondDevice(t, s)
			s.invite(t)
			time.AfterFunc(lateMail, network.Silence(wire.Mesh))
			return desktop.Start()
		},
		"a second device was cut off": func(t *testing.T, s farSource) *testnet.Peer {
			desktop, network := secondDevice(t, s)
			until(t, "it to read its mail", desktop.Start().Running.Self.Registered.Load)
			resume := network.Silence(wire.Mesh)
			s.invite(t)
			time.AfterFunc(lateMail, resume)
			return desktop
		},
		"the alias is of an earlier release": func(t *testing.T, s farSource) *testnet.Peer {
			s.invite(t)
			must(0, s.rita.Running.DropAliasTerms())(t)
			s.rita.Stop()
			s.near.Stop()
			return s.rita.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newFarSource(t)
			device := route(t, s)
			wantKeptFrom(t, device.Running, s.far)
			if _, met := s.met.Load(device.Self.Device); met {
				t.Error("the source's host has met her everyday key")
			}
		})
	}
}

func TestAnAliasNeverCallsALaterHostThatKnowsTheEverydayKey(t *testing.T) {
	testnet.Virtual(t, testAnAliasNeverCallsALaterHostThatKnowsTheEverydayKey)
}

func testAnAliasNeverCallsALaterHostThatKnowsTheEverydayKey(t *testing.T) {
	s, newsroom := newFarSource(t), testnet.Community(t, 1)[0]
	newSpace(t, s.rita, "paper", newsroom)
	s.invite(t)
	s.far.Stop()
	wantKeptFrom(t, s.rita.Running.Identities()[1], newsroom) // Its records have yet to name that host.
	s.far.Start()

	// A device that was recovered, and knew nothing, has shown the only host her key.
	must(0, s.rita.Running.Devices.Mesh.Set(ownlist.Key(ownlist.ShownEntry, s.far.Running.Self.Device.ID()), codec.Marshal(true)))(t)
	wantKeptFrom(t, s.rita.Running.Identities()[1], s.far)
	wantKeptFrom(t, s.rita.Running, s.far)
	s.rita.AwaitStatus("to tell her", warnsOf("does not call it for that space"))
}

func TestAReporterIsToldOfAHostThatKnewHerBeforeTheUpgrade(t *testing.T) {
	testnet.Virtual(t, testAReporterIsToldOfAHostThatKnewHerBeforeTheUpgrade)
}

func testAReporterIsToldOfAHostThatKnewHerBeforeTheUpgrade(t *testing.T) {
	s := newFarSource(t)
	must(s.rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	if status := must(s.rita.Status(t.Context()))(t); warnsOf("everyday key")(status) {
		t.Fatalf("she has agreed to that host, and the problems are %q", status.Problems)
	}
	must(0, s.rita.Running.DropAliasTerms())(t)
	s.rita.Stop()
	s.rita.Start().AwaitStatus("to warn her", warnsOf("has your everyday key or may be sent it"))
	s.rita.Write("tips:note", "the source is not cut off", client.Replicated)
}

func TestAReplacedLinkStaysDeadWhenOnlyTheAliasesArePutBack(t *testing.T) {
	t.Parallel()
	rita := testnet.Device(t, "Rita", testnet.Community(t, 1)...)
	old := must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	rita.Stop()
	aliases, backup := filepath.Join(rita.Config.Home, home.AliasesDir), filepath.Join(t.TempDir(), "backup")
	must(0, os.CopyFS(backup, os.DirFS(aliases)))(t)
	must(rita.Start().InviteSource(t.Context(), client.SourceRequest{Replace: "tips"}))(t)
	rita.Stop()
	must(0, errors.Join(os.RemoveAll(aliases), os.Rename(backup, aliases)))(t)
	rita.Start()
	wantCode(t, joinPatiently(t, testnet.New(t, peer.InitOptions{Source: true}).Start(), old.Link), client.CodeForbidden)
}
