package peer_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/alias"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// watchedHost is a network that counts the dials of one address, and on which no proxy answers.
type watchedHost struct {
	testnet.TCP
	address string
	dials   atomic.Int32
}

const absentProxy = "127.0.0.1:9"

func (w *watchedHost) Dial(ctx context.Context, address string) (net.Conn, error) {
	switch address {
	case absentProxy:
		return nil, net.ErrClosed
	case w.address:
		w.dials.Add(1)
	}
	return w.TCP.Dial(ctx, address)
}

func warnsOf(words string) func(client.Status) bool {
	return func(s client.Status) bool {
		return slices.ContainsFunc(s.Problems, func(problem string) bool { return strings.Contains(problem, words) })
	}
}

func TestTheNeedForAProxyTravelsWithAnAlias(t *testing.T) {
	for _, how := range []string{"recovered", "linked"} {
		testnet.RunVirtual(t, how, func(t *testing.T) {
			ctx, key, hosts, far := t.Context(), identity.NewRecovery(), testnet.Community(t, 1), testnet.Community(t, 1)[0]
			laptop, next := deviceOf(t, key, hosts), testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, hosts...)
			if how == "linked" {
				next = linkedDevice(t, laptop)
				until(t, "the laptop to hear from it", func() bool { return len(laptop.Running.Self.Card().Devices) == 2 })
				next.Stop()
			}
			must(laptop.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true, Hosts: []string{far.Self.Card}}))(t)
			laptop.Write("tips:note", "a note", client.Replicated)
			listsStored(t, laptop)
			laptop.Stop()
			laptop.Config.SourceProxy, laptop.Config.Network = absentProxy, new(watchedHost)
			until(t, "the laptop to read its mail", laptop.Start().Running.Self.Registered.Load)
			terms := ownlist.Key("alias-terms", laptop.Running.Identities()[1].Self.Device.Person())
			list := laptop.Running.Devices.Mesh
			until(t, "the need to be listed", func() bool {
				var listed alias.Terms
				return codec.Unmarshal(list.Get(terms), &listed) == nil && listed.Proxied && list.Published()
			})
			laptop.Stop()

			network := &watchedHost{address: far.Config.Listen}
			next.Config.Network = network
			start := func() {
				if next.Start(); how == "recovered" {
					must(next.Recover(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
				}
			}
			start()
			next.AwaitStatus("to ask for a proxy", warnsOf("does not sync without one"))
			alias := next.Running.Identities()[1].Devices
			until(t, "the alias to try", func() bool { return alias.Mesh.CheckMail(alias.Life.Started) == mesh.MailOutOfReach })
			if next.Stop(); network.dials.Load() > 0 {
				t.Fatal("the source's host was dialled directly")
			}
			next.Config.SourceProxy = peer.Off
			start()
			next.AwaitText("tips:note", "a note")
		})
	}
}

// A colleague who knows nothing of the source picks its host for a space of theirs.
func TestTheEverydayKeyNeverCallsASourcesHostThatHostsAnotherSpace(t *testing.T) {
	testnet.Virtual(t, testTheEverydayKeyNeverCallsASourcesHostThatHostsAnotherSpace)
}

func testTheEverydayKeyNeverCallsASourcesHostThatHostsAnotherSpace(t *testing.T) {
	hosts, far := testnet.Community(t, 2), testnet.Community(t, 1)[0]
	rita, editor := testnet.New(t, peer.InitOptions{Name: "Rita"}, hosts...), testnet.Device(t, "Ed", hosts...)
	var shown atomic.Bool
	everyday := rita.Start().Self.Device
	far.Stop()
	far.Config.Tap = func(to identity.DeviceID, _ [][]byte) {
		if to.String() == everyday {
			shown.Store(true)
		}
	}
	far.Start()
	must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true, Hosts: []string{far.Self.Card}}))(t)
	if status := must(rita.Status(t.Context()))(t); warnsOf("everyday key")(status) {
		t.Fatalf("at first the problems are %q", status.Problems)
	}
	newSpace(t, editor, "paper", hosts[0], hosts[1], far)
	editor.Share(rita, "paper", client.Write)
	for _, text := range []string{"before a restart", "after it"} {
		rita.Write("paper:story", text, client.Saved)
		editor.AwaitText("paper:story", text)
		rita.Write("tips:note", text, client.Replicated)
		rita.AwaitStatus("to tell her", warnsOf("does not call it with your everyday key"))
		if rita.Stop(); shown.Load() {
			t.Fatal("the source's host has met her everyday key")
		}
		rita.Start()
	}
}

// The source's host is the only community peer left, and so keeps her mail.
func TestTheEverydayKeyNeverCallsASourcesHostThatBecomesAHomePeer(t *testing.T) {
	testnet.Virtual(t, testTheEverydayKeyNeverCallsASourcesHostThatBecomesAHomePeer)
}

func testTheEverydayKeyNeverCallsASourcesHostThatBecomesAHomePeer(t *testing.T) {
	near, far := testnet.Community(t, 1)[0], testnet.Community(t, 1)[0]
	rita := testnet.Device(t, "Rita", near)
	must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true, Hosts: []string{far.Self.Card}}))(t)
	near.Stop()
	rita.Wipe()
	rita.Config.Peers = []string{far.Self.Card}
	rita.Start().AwaitStatus("to tell her", warnsOf("everyday key"))
	own, shown := rita.Running.Devices, ownlist.Key(ownlist.ShownEntry, must(identity.ParseDeviceID(far.Self.Device))(t))
	since := time.Now()
	until(t, "her search for a home peer to end", func() bool { return own.Mesh.CheckMail(since) == mesh.MailOutOfReach || own.Mesh.List()[shown] != nil })
	if own.Mesh.List()[shown] != nil {
		t.Error("the source's host was shown her everyday key")
	}
}

func TestTheEverydayKeyPassesOverASourcesHosts(t *testing.T) {
	testnet.Virtual(t, testTheEverydayKeyPassesOverASourcesHosts)
}

func testTheEverydayKeyPassesOverASourcesHosts(t *testing.T) {
	hosts := testnet.Community(t, 4)
	rita := testnet.Device(t, "Rita", hosts...)
	rita.AwaitStatus("the directory", func(s client.Status) bool { return s.Directory == len(hosts) })
	own := rita.Running.Devices
	keyOf := func(p *testnet.Peer) identity.DeviceID { return must(identity.ParseDeviceID(p.Self.Device))(t) }
	homes := own.Mesh.Homes(own.Device.Person())
	apart := hosts[slices.IndexFunc(hosts, func(h *testnet.Peer) bool { return !slices.Contains(homes, keyOf(h)) })]
	must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true, Hosts: []string{apart.Self.Card}}))(t)
	shown := ownlist.Key(ownlist.ShownEntry, keyOf(apart))
	own.Mesh.Delete(shown) // On a busy machine her first search may have gone that far.

	for _, name := range []string{"a", "b", "c"} {
		if newSpace(t, rita, name); slices.Contains(hostKeys(t, rita, name), apart.Self.Device) {
			t.Fatal("the source's host was given an everyday space")
		}
	}
	for _, host := range hosts {
		if host != apart {
			host.Stop()
		}
	}
	until(t, "her search for a home peer to end", func() bool {
		return own.Mesh.CheckMail(own.Life.Started) == mesh.MailOutOfReach || own.Mesh.List()[shown] != nil
	})
	if own.Mesh.List()[shown] != nil {
		t.Error("the source's host was shown her everyday key")
	}
}

func TestASourcesLinkNamesNoHostWhileThereAreOtherPeers(t *testing.T) {
	testnet.Virtual(t, testASourcesLinkNamesNoHostWhileThereAreOtherPeers)
}

func testASourcesLinkNamesNoHostWhileThereAreOtherPeers(t *testing.T) {
	rita := testnet.Device(t, "Rita", testnet.Community(t, 6)...)
	link := must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t).Link
	hosts := hostKeys(t, rita, "tips")
	if seeds := seedKeys(t, link); len(seeds) < 2 || slices.ContainsFunc(seeds, func(seed string) bool { return slices.Contains(hosts, seed) }) {
		t.Errorf("the link names %.8s, and the hosts are %.8s", seeds, hosts)
	}
}
