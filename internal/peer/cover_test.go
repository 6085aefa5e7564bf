package peer_test

import (
	"context"
	"io/fs"
	"net"
	"os"
	"slices"
	"sync"
	"testing"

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

// blockable is a network on which some addresses do not answer.
type blockable struct {
	testnet.TCP
	blocked sync.Map
}

func (b *blockable) Dial(ctx context.Context, address string) (net.Conn, error) {
	if _, blocked := b.blocked.Load(address); blocked {
		return nil, net.ErrClosed
	}
	return b.TCP.Dial(ctx, address)
}

// unstartedDevice links a device that has yet to start. Given spaces, it is confined to them.
func unstartedDevice(t *testing.T, to *testnet.Peer, spaces ...string) *testnet.Peer {
	t.Helper()
	p := testnet.New(t, peer.InitOptions{})
	p.SetHome(p.Config.Home + "-linked")
	request := client.LinkDeviceRequest{Request: must(peer.RequestLink(p.Config.Home))(t).String(), Spaces: spaces}
	must(peer.FinishLink(p.Config.Home, must(to.LinkDevice(t.Context(), request))(t).Answer, ""))(t)
	return p
}

// wantAddressKept fails if a device has called a host openly, or does when it is to sync with it.
func wantAddressKept(t *testing.T, p, host *testnet.Peer) {
	t.Helper()
	network, seed := p.Running.Devices.Mesh, must(mesh.ParseSeed(host.Self.Card))(t)
	network.AddSeed(seed)
	if c, err := network.Dial(t.Context(), seed.Key); err == nil {
		if c.Close(); c.RemoteAddr().String() == seed.Address {
			t.Error("it called the host directly")
		}
	}
	if network.Get(ownlist.Key(ownlist.ShownEntry, seed.Key)) != nil {
		t.Error("the host was shown the everyday key at the device's address")
	}
}

// guardedHome is a reporter whose first home peer is guarded, and also hosts her space "paper".
type guardedHome struct {
	key           *identity.Recovery
	rita, guarded *testnet.Peer
	others        []*testnet.Peer
}

func newGuardedHome(t *testing.T) guardedHome {
	hosts, w := testnet.Community(t, 3), guardedHome{key: identity.NewRecovery()}
	first := hosts[0].Running.Devices.Mesh.Homes(w.key.Person())[0]
	at := slices.IndexFunc(hosts, func(h *testnet.Peer) bool { return h.Self.Device == first.String() })
	w.guarded, w.others = hosts[at], slices.Delete(slices.Clone(hosts), at, at+1)
	w.rita = testnet.New(t, peer.InitOptions{Name: "Rita", Recovery: w.key}, w.others...)
	w.rita.Config.Network = w.withoutGuarded()
	until(t, "her to read her mail", w.rita.Start().Running.Self.Registered.Load)
	editor := testnet.Device(t, "Ed", hosts...)
	newSpace(t, editor, "paper", hosts...)
	editor.Share(w.rita, "paper", client.Write)
	w.rita.Write("paper:story", "hers", client.Saved)
	return w
}

func (w guardedHome) withoutGuarded() wire.Network {
	network := new(blockable)
	network.blocked.Store(w.guarded.Config.Listen, true)
	return network
}

func (w guardedHome) guard(t *testing.T) {
	must(0, w.rita.Running.Devices.Mesh.Set(ownlist.Key(ownlist.GuardedEntry, w.guarded.Running.Self.Device.ID()), codec.Marshal(true)))(t)
	listsStored(t, w.rita)
	awaitSameMail(t, w.guarded, w.others...)
}

func TestADeviceThatCannotKnowOfAGuardKeepsItsAddressFromTheHost(t *testing.T) {
	t.Parallel()
	for name, route := range map[string]func(*testing.T, guardedHome) *testnet.Peer{
		"confined": func(t *testing.T, w guardedHome) *testnet.Peer {
			w.guard(t)
			phone := unstartedDevice(t, w.rita, "paper").Start()
			phone.AwaitText("paper:story", "hers")
			until(t, "it to read its mail", phone.Running.Self.Registered.Load)
			w.rita.Stop()
			phone.Write("paper:story", "from the phone", client.Replicated)
			return phone
		},
		"being recovered": func(t *testing.T, w guardedHome) *testnet.Peer {
			w.guard(t)
			w.rita.Stop()
			next := deviceOf(t, w.key, []*testnet.Peer{w.guarded})
			next.AwaitText("paper:story", "hers")
			return next
		},
		"being recovered after a wrong address": func(t *testing.T, w guardedHome) *testnet.Peer {
			w.guard(t)
			w.rita.Stop()
			next := deviceOf(t, w.key, testnet.Community(t, 1))
			must(next.Recover(t.Context(), client.RecoveryRequest{Recovery: w.key.Secret(), Peers: []string{w.guarded.Self.Card}}))(t)
			next.AwaitText("paper:story", "hers")
			return next
		},
		"first started after the guard": func(t *testing.T, w guardedHome) *testnet.Peer {
			desktop := unstartedDevice(t, w.rita)
			w.guard(t)
			desktop.Start().AwaitText("paper:story", "hers")
			return desktop
		},
		"its known home peers are away": func(t *testing.T, w guardedHome) *testnet.Peer {
			desktop := testnet.New(t, peer.InitOptions{Recovery: w.key}, w.others...)
			desktop.Config.Network = w.withoutGuarded()
			desktop.Start().AwaitText("paper:story", "hers")
			desktop.Stop()
			w.guard(t)
			for _, p := range append(w.others, w.rita) {
				p.Stop()
			}
			desktop.Config.Network = nil
			desktop.Start().AwaitStatus("to attach, or say why not", func(s client.Status) bool { return s.Attached || warnsOf("carry its calls")(s) })
			return desktop
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newGuardedHome(t)
			wantAddressKept(t, route(t, w), w.guarded)
		})
	}
}

// awaitSameMail waits until some home peers have passed on all that they hold to each other.
func awaitSameMail(t *testing.T, one *testnet.Peer, others ...*testnet.Peer) {
	t.Helper()
	mail := func(p *testnet.Peer) []string {
		return must(fs.Glob(os.DirFS(p.Config.Home), home.StoreDir+"/mesh/mail/*"))(t)
	}
	until(t, "the home peers to agree", func() bool {
		return !slices.ContainsFunc(others, func(p *testnet.Peer) bool { return !slices.Equal(mail(p), mail(one)) })
	})
}

func TestAConfinedDeviceCallsOnlyItsOwnHostsOfAnotherNetwork(t *testing.T) {
	t.Parallel()
	s := newFarSource(t)
	newSpace(t, s.rita, "paper", testnet.Community(t, 1)...)
	s.rita.Write("paper:story", "hers", client.Replicated)
	s.invite(t)
	phone := unstartedDevice(t, s.rita, "paper").Start()
	phone.AwaitText("paper:story", "hers")
	phone.Write("paper:story", "from the phone", client.Replicated)
	wantAddressKept(t, phone, s.far)
}
