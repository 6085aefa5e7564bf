// Package testnet runs real peers inside a test: each with its own home, store
// and loopback sockets, driven through the API. [Virtual] runs them in virtual time.
package testnet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/ui/api"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

// Patience bounds every wait. It is generous, because tests never assert on speed.
const Patience = slowness * 30 * time.Second

// RealTimeIsSlow makes `go test -short` leave out each test that makes a peer in real time.
// A package with hundreds of those sets it in TestMain.
var RealTimeIsSlow bool

// Peer is one peer of a test. It is stopped when the test ends.
type Peer struct {
	*client.Client
	// Self is the peer's identity as of its last start.
	Self client.Identity
	// Config is used by each Start.
	Config peer.Config
	// Running and Server are nil while the peer is stopped. In virtual time there is no Server.
	Running *peer.Peer
	Server  *api.Server

	t testing.TB
	// In virtual time, api stands in for the socket, and memory for the machine's shared memory.
	api    *memoryAPI
	memory crashfs.Memory
}

// New makes a peer that knows of some community peers, and does not start it. The first of them admits a new community peer.
func New(t testing.TB, opts peer.InitOptions, bootstrap ...*Peer) *Peer {
	t.Helper()
	if RealTimeIsSlow && inMemory.Load() == nil {
		slow.Test(t)
	}
	dir := filepath.Join(t.TempDir(), "home")
	opts.NoSync = true
	made, err := peer.Init(dir, opts)
	if err != nil {
		t.Fatal(err)
	}
	p := &Peer{Client: client.New(dir), Self: made.Identity, Config: peer.Config{Home: dir, Listen: "127.0.0.1:0"}, t: t}
	if network := inMemory.Load(); network != nil {
		p.api = &memoryAPI{network: network, address: network.FreeAddress().String()}
		p.Client = p.api.client()
	}
	if opts.Community { // It must get the same port back after a restart.
		p.Config.Memory = new(crashfs.Memory)
		if p.Config.Listen, err = freeAddress(); err != nil {
			t.Fatal(err)
		}
	}
	for _, other := range bootstrap {
		p.Config.Peers = append(p.Config.Peers, other.Self.Card)
	}
	if opts.Community && len(bootstrap) > 0 {
		card, err := identity.ParseCard(p.Self.Card)
		if card.Address = p.Config.Listen; err == nil {
			_, err = bootstrap[0].AdmitPeer(t.Context(), card.String())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(p.Stop)
	return p
}

// Community starts n community peers, and returns once they all know of each other.
func Community(t testing.TB, n int) []*Peer {
	t.Helper()
	var peers []*Peer
	for range n {
		peers = append(peers, New(t, peer.InitOptions{Community: true}, peers[:min(1, len(peers))]...).Start())
	}
	for _, p := range peers {
		p.AwaitStatus("to know every community peer", func(s client.Status) bool { return s.Directory >= n })
	}
	return peers
}

// Device starts a new person's device. Given community peers, it returns once it is attached to one.
func Device(t testing.TB, name string, bootstrap ...*Peer) *Peer {
	t.Helper()
	p := New(t, peer.InitOptions{Name: name}, bootstrap...).Start()
	if len(bootstrap) > 0 {
		p.AwaitStatus("to attach to a home peer", func(s client.Status) bool { return s.Attached })
	}
	return p
}

// Start runs the peer and its API.
func (p *Peer) Start() *Peer {
	p.t.Helper()
	start := p.startOnSockets
	if p.api != nil {
		start = p.startInMemory
	}
	if err := start(); err != nil {
		p.t.Fatal(err)
	}
	p.Self = p.Running.Self.Identity()
	return p
}

func (p *Peer) startOnSockets() (err error) {
	if p.Running, err = peer.Start(context.Background(), p.Config); err == nil {
		p.Server, err = api.Serve(p.Running)
	}
	return err
}

// Stop closes the peer, if it is running.
func (p *Peer) Stop() {
	p.t.Helper()
	p.Close()
	if p.api != nil && p.api.stop != nil {
		if err := p.api.stop(); err != nil {
			p.t.Error(err)
		}
		p.api.stop = nil
	}
	if p.Server != nil {
		if err := p.Server.Close(); err != nil {
			p.t.Error(err)
		}
	}
	if p.Running != nil {
		if err := p.Running.Close(); err != nil {
			p.t.Error(err)
		}
	}
	p.Running, p.Server = nil, nil
}

// SetHome gives a stopped peer another home.
func (p *Peer) SetHome(dir string) {
	if p.Config.Home = dir; p.api == nil {
		p.Client = client.New(dir)
	}
}

// Reboot restarts a community peer's machine, which so forgets that the peer was proven.
func (p *Peer) Reboot() *Peer {
	p.t.Helper()
	p.Stop()
	p.Config.Memory.Keep(nil)
	return p.Start()
}

// Wipe stops the peer and deletes its store, and any other entries of its home that are named.
func (p *Peer) Wipe(also ...string) {
	p.t.Helper()
	p.Stop()
	for _, name := range append(also, home.StoreDir) {
		if err := os.RemoveAll(filepath.Join(p.Config.Home, name)); err != nil {
			p.t.Fatal(err)
		}
	}
}

// Eventually fails the test unless check returns nil within [Patience].
func Eventually(t testing.TB, what string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Patience)
	for pause := time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s: %v", what, err)
		}
		time.Sleep(pause)
	}
}

// AwaitStatus waits until the peer's status satisfies ok.
func (p *Peer) AwaitStatus(what string, ok func(client.Status) bool) {
	p.t.Helper()
	Eventually(p.t, p.Self.Name+" "+what, func() error {
		status, err := p.Status(p.t.Context())
		if err == nil && !ok(status) {
			err = fmt.Errorf("the status is %+v", status)
		}
		return err
	})
}

// Doc reads SCOPE:PATH.
func Doc(text string) client.Doc {
	scope, path, _ := strings.Cut(text, ":")
	return client.Doc{Scope: scope, Path: path}
}

// Write puts text at SCOPE:PATH, and waits for a state.
func (p *Peer) Write(doc, text string, wait client.State) client.Written {
	p.t.Helper()
	written, err := p.Put(p.t.Context(), Doc(doc), strings.NewReader(text), client.WriteOptions{Wait: wait, Timeout: Patience})
	if err != nil {
		status, _ := p.Status(p.t.Context())
		p.t.Fatalf("%s writing %s: %v; the status is %+v", p.Self.Name, doc, err, status)
	}
	return written
}

// AwaitText waits until SCOPE:PATH reads as text on this peer.
func (p *Peer) AwaitText(doc, text string) {
	p.t.Helper()
	Eventually(p.t, p.Self.Name+" to read "+doc, func() error {
		got, err := p.ReadAll(p.t.Context(), Doc(doc), "")
		if err == nil && string(got) != text {
			err = fmt.Errorf("it reads %.80q", got)
		}
		if err != nil {
			status, _ := p.Status(p.t.Context())
			err = fmt.Errorf("%w; the status is %+v", err, status)
		}
		return err
	})
}

// AwaitIntroduction waits for the note in which another member, who is not a contact, gives their name and address.
// Until then the two cannot reach each other without a host.
func (p *Peer) AwaitIntroduction(other *Peer, scope string) {
	p.t.Helper()
	Eventually(p.t, p.Self.Name+" to learn of "+other.Self.Name, func() error {
		who, err := p.Who(p.t.Context(), scope)
		if err == nil && !slices.ContainsFunc(who, func(a client.Access) bool { return a.Name == other.Self.Name }) {
			err = fmt.Errorf("it knows of %+v", who)
		}
		return err
	})
}

// Events opens an event stream that ends with the test, or after [Patience].
func (p *Peer) Events(opts client.WatchOptions) *client.Events {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), Patience)
	p.t.Cleanup(cancel)
	events, err := p.Watch(ctx, opts)
	if err != nil {
		p.t.Fatal(err)
	}
	return events
}

// Share grants another peer's person a level on a scope, and has that peer follow the link.
func (p *Peer) Share(with *Peer, scope string, level client.Level) client.Granted {
	p.t.Helper()
	granted, err := p.Grant(p.t.Context(), client.GrantRequest{Who: with.Self.Card, Scope: scope, Level: level, CanShare: level == client.Write})
	if err != nil {
		p.t.Fatalf("%s granting %s: %v", p.Self.Name, scope, err)
	}
	if _, err := with.JoinWith(p.t.Context(), client.JoinRequest{Link: granted.Link, Timeout: client.Duration(Patience)}); err != nil {
		p.t.Fatalf("%s joining %s: %v", with.Self.Name, scope, err)
	}
	return granted
}
