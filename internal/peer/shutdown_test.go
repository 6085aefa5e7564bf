package peer_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/net/beacon"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// air carries broadcasts between the laptops of a test, and records them as a bystander would.
type air struct {
	mu        sync.Mutex
	listeners map[*earshot]bool
	captured  []broadcast
	// blocked drops every broadcast, and opened counts the listeners that there have been.
	blocked bool
	opened  int
}

type broadcast struct {
	from   netip.Addr
	packet []byte
}

type earshot struct {
	air     *air
	packets chan broadcast
}

func (e *earshot) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	b, open := <-e.packets
	if !open {
		return 0, netip.AddrPort{}, net.ErrClosed
	}
	return copy(into, b.packet), netip.AddrPortFrom(b.from, 1), nil
}

func (e *earshot) Close() error {
	e.air.mu.Lock()
	defer e.air.mu.Unlock()
	delete(e.air.listeners, e)
	close(e.packets)
	return nil
}

func (a *air) play(b broadcast) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for listener := range a.listeners {
		select {
		case listener.packets <- b:
		default:
		}
	}
}

func (a *air) capture() (packets []broadcast, opened, open int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.captured), a.opened, len(a.listeners)
}

// laptop is a device with one network card.
type laptop struct {
	*testnet.Peer
	air     *air
	network beacon.Network
}

func (l *laptop) Networks() []beacon.Network { return []beacon.Network{l.network} }

type card struct{ *laptop }

func (c card) Listen(beacon.Network) (beacon.Listener, error) {
	c.air.mu.Lock()
	defer c.air.mu.Unlock()
	e := &earshot{c.air, make(chan broadcast, 64)}
	c.air.listeners[e] = true
	c.air.opened++
	return e, nil
}

func (c card) Broadcast(on beacon.Network, packet []byte) error {
	b := broadcast{on.Address.Addr(), packet}
	c.air.mu.Lock()
	c.air.captured = append(c.air.captured, b)
	blocked := c.air.blocked
	c.air.mu.Unlock()
	if !blocked {
		c.air.play(b)
	}
	return nil
}

// room is a newsroom of three, with one host.
type room struct {
	*testing.T
	air           *air
	host          *testnet.Peer
	ana, ben, cam *laptop
}

const roomStory, roomText = "paper:story.md", "The harbour closed on Monday.\n\nNobody would say why.\n\nThe ferries stayed in port.\n"

func newRoom(t *testing.T) *room {
	r := &room{T: t, air: &air{listeners: map[*earshot]bool{}}, host: testnet.Community(t, 1)[0]}
	for i, place := range []**laptop{&r.ana, &r.ben, &r.cam} {
		l := &laptop{Peer: testnet.New(t, peer.InitOptions{Name: []string{"ana", "ben", "cam"}[i]}, r.host), air: r.air}
		l.network = beacon.Network{Interface: "wifi", Address: netip.MustParsePrefix(fmt.Sprintf("10.1.0.%d/24", i+2)), Router: "02:00:00:00:00:01"}
		l.Config.Listen, l.Config.LAN = peer.Auto, card{l}
		l.Config.SetInterfaceIPs(func() []netip.Addr { return []netip.Addr{l.network.Address.Addr()} })
		l.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
		*place = l
	}
	newSpace(t, r.ana.Peer, "paper", r.host)
	r.ana.Write(roomStory, roomText, client.Replicated)
	for _, l := range r.all()[1:] {
		r.ana.Share(l.Peer, "paper", client.Write)
		l.AwaitText(roomStory, roomText)
	}
	time.Sleep(5 * time.Second)
	return r
}

func (r *room) all() []*laptop { return []*laptop{r.ana, r.ben, r.cam} }

func (r *room) prepare() client.Readiness {
	ready := must(r.ana.Prepare(r.Context(), client.PrepareRequest{Space: "paper", AcceptCost: true}))(r.T)
	time.Sleep(time.Minute)
	return ready
}

// moveToHotspot takes the host away, and restarts every laptop on another network.
func (r *room) moveToHotspot() {
	for _, l := range r.all() {
		l.Stop()
	}
	r.host.Stop()
	time.Sleep(5 * time.Minute)
	for i, l := range r.all() {
		l.network = beacon.Network{Interface: "wifi", Address: netip.MustParsePrefix(fmt.Sprintf("10.2.0.%d/24", i+2)), Router: "02:00:00:00:00:02"}
		l.Start()
	}
}

func (r *room) approve(laptops ...*laptop) {
	for _, l := range laptops {
		must(l.ApproveNetwork(r.Context(), client.ApproveNetworkRequest{Network: must(l.Nearby(r.Context()))(r.T).Networks[0].Network, Approved: true}))(r.T)
	}
}

func (r *room) near(l *laptop) (names []string) {
	for _, d := range must(l.Nearby(r.Context()))(r.T).Devices {
		names = append(names, d.Name)
	}
	return names
}

func (r *room) reads(l *laptop, doc string) string {
	text, _ := l.ReadAll(r.Context(), testnet.Doc(doc), "")
	return string(text)
}

func (r *room) lacks(l *laptop) string {
	var lines []string
	for _, d := range must(l.Readiness(r.Context(), "paper"))(r.T).Devices {
		lines = append(lines, fmt.Sprint(d.Name, d.Lacks))
	}
	return strings.Join(lines, " ")
}

func TestPreparingListsTheDevicesThatAreNotReady(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		r, ctx := newRoom(t), t.Context()
		if must(r.ben.Readiness(ctx, "paper"))(t).Prepared {
			t.Error("a new space is called prepared")
		}
		for req, want := range map[client.PrepareRequest]client.Code{
			{Space: "paper"}: client.CodeInvalid, {Space: "paper", AcceptCost: true, Days: 31}: client.CodeInvalid, {Space: "other", AcceptCost: true}: client.CodeNotFound,
		} {
			_, err := r.ana.Prepare(ctx, req)
			wantCode(t, err, want)
		}
		_, err := r.ben.Prepare(ctx, client.PrepareRequest{Space: "paper", AcceptCost: true})
		wantCode(t, err, client.CodeForbidden)

		r.cam.Stop()
		if ready := r.prepare(); !ready.Prepared || ready.LeaseSeconds != 14*86400 || !ready.Confirmation.Confirmed {
			t.Errorf("the answer is %+v", ready)
		}
		if got := r.lacks(r.ana); got != "cam[lease] ana[] ben[]" {
			t.Errorf("with cam away, the list is %s", got)
		}
		must(r.ben.SetSettings(ctx, client.Settings{Budget: 2_000_000}))(t)
		large := make([]byte, 4<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(large) // It never fails.
		r.ana.Write("paper:large", string(large), client.Replicated)
		r.cam.Start()
		time.Sleep(2 * time.Minute)
		if got := r.lacks(r.ana); got != "ben[content] ana[] cam[]" {
			t.Errorf("with cam back, the list is %s", got)
		}
		if ready := must(r.ana.Prepare(ctx, client.PrepareRequest{Space: "paper", Off: true}))(t); ready.Prepared || ready.LeaseSeconds != 60 {
			t.Errorf("after it is turned off, the answer is %+v", ready)
		}
	})
}

func TestRenumberedLaptopsFindEachOtherOnlyOnAnApprovedNetwork(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		r := newRoom(t)
		r.approve(r.all()...)
		r.prepare()
		r.moveToHotspot()
		r.ben.Write("paper:ben", "from ben", client.Local)
		time.Sleep(2 * time.Minute)
		if packets, opened, _ := r.air.capture(); len(packets)+opened > 0 || r.reads(r.ana, "paper:ben") != "" {
			t.Fatalf("with the host in reach, and then on another network, there were %d beacons and %d listeners", len(packets), opened)
		}

		r.approve(r.all()...)
		r.ana.Write("paper:ana", "from ana", client.Local)
		time.Sleep(30 * time.Second)
		for _, l := range r.all() {
			if got := r.reads(l, "paper:ana") + ", " + r.reads(l, "paper:ben"); got != "from ana, from ben" {
				t.Errorf("after 30 s %s reads %q", l.Self.Name, got)
			}
		}
		r.cam.Write("paper:cam", "from cam", client.Saved)
		if got := r.near(r.ana); !slices.Equal(got, []string{"ben", "cam"}) {
			t.Errorf("near ana are %v", got)
		}
		if got := must(r.ana.Status(t.Context()))(t).Spaces[0]; got.Obstacle != client.NoInternet || !got.Serving {
			t.Errorf("the status is %+v", got)
		}
		packets, _, _ := r.air.capture()
		seen := map[[8]byte]bool{}
		for _, b := range packets {
			for i := range len(b.packet) - 7 {
				if run := [8]byte(b.packet[i:]); seen[run] {
					t.Fatalf("the bytes %x repeat", run)
				} else {
					seen[run] = true
				}
			}
		}

		r.host.Start()
		time.Sleep(2 * time.Minute)
		before, _, _ := r.air.capture()
		time.Sleep(time.Minute)
		if after, _, open := r.air.capture(); len(after) > len(before) || open > 0 {
			t.Errorf("with the host back there were %d more beacons, and %d listeners", len(after)-len(before), open)
		}
	})
}

func TestARemovedMemberNeitherFindsNorIsFound(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		r := newRoom(t)
		r.prepare()
		r.cam.Stop()
		if got := must(r.ana.Revoke(t.Context(), client.RevokeRequest{Who: r.cam.Self.Card, Scope: "paper"}))(t).Confirmation; got.LeaseDays != 14 {
			t.Errorf("the removal says nothing of the lease: %+v", got)
		}
		time.Sleep(10 * time.Second)
		r.moveToHotspot()
		r.approve(r.all()...)
		time.Sleep(time.Minute)
		if !must(r.cam.Nearby(t.Context()))(t).Searching {
			t.Fatal("cam is not searching")
		}
		if got := fmt.Sprint(r.near(r.ana), r.near(r.ben), r.near(r.cam)); got != "[ben] [ana] []" {
			t.Errorf("near ana, ben and cam are %s", got)
		}
		_, err := r.ana.ConnectNearby(t.Context(), must(r.cam.NearbyCode(t.Context()))(t))
		wantCode(t, err, client.CodeForbidden)
	})
}

func TestACodeConnectsTwoWhereBroadcastsAreBlocked(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		r, ctx := newRoom(t), t.Context()
		r.air.blocked = true
		r.prepare()
		old := must(r.ben.NearbyCode(ctx))(t)
		r.moveToHotspot()
		r.approve(r.all()...)
		r.ben.Write("paper:ben", "from ben", client.Local)
		time.Sleep(time.Minute)
		code := must(r.ben.NearbyCode(ctx))(t)
		for text, want := range map[string]client.Code{"": client.CodeInvalid, code.Code[:40]: client.CodeInvalid, old.Code: client.CodeUnavailable} {
			_, err := r.ana.ConnectNearby(ctx, client.NearbyCode{Code: text})
			wantCode(t, err, want)
		}
		if r.reads(r.ana, "paper:ben") != "" {
			t.Fatal("they met without a code")
		}
		must(r.ana.ConnectNearby(ctx, client.NearbyCode{Code: "Here: " + strings.ToUpper(code.Code) + "\n"}))(t)
		time.Sleep(30 * time.Second)
		if got := r.reads(r.ana, "paper:ben"); got != "from ben" {
			t.Errorf("ana reads %q", got)
		}
	})
}

func TestADeviceWithAProxyNeverShowsItselfNearby(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		r := newRoom(t)
		r.approve(r.ana)
		r.ana.Stop()
		r.ana.Config.Proxy = "127.0.0.1:9050" // Nothing listens there, on the network in memory.
		r.ana.Start()
		time.Sleep(time.Minute)
		if packets, opened, _ := r.air.capture(); len(packets)+opened > 0 {
			t.Errorf("there were %d beacons and %d listeners", len(packets), opened)
		}
		_, err := r.ana.NearbyCode(t.Context())
		wantCode(t, err, client.CodeForbidden)
		_, err = r.ana.ApproveNetwork(t.Context(), client.ApproveNetworkRequest{Network: r.ana.network.Name(), Approved: true})
		wantCode(t, err, client.CodeForbidden)
	})
}

func TestWhenNobodyPreparedNothingIsSentAndTheStatusSaysWhy(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		r := newRoom(t)
		r.approve(r.all()...)
		r.host.Stop()
		time.Sleep(2 * time.Minute)
		r.ana.Write("paper:ana", "from ana", client.Local)
		time.Sleep(time.Minute)
		if got := must(r.ana.Status(t.Context()))(t).Spaces[0]; got.Obstacle != client.NoInternet || got.Serving || r.reads(r.ben, "paper:ana") != "" {
			t.Errorf("the status is %+v", got)
		}
	})
}

func TestANetworkWithNoKnownRouterIsApprovedForOneStay(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		r := newRoom(t)
		r.host.Stop()
		r.ana.Stop()
		r.ana.network.Router = ""
		r.ana.Start()
		r.approve(r.ana)
		time.Sleep(2 * time.Minute)
		if !must(r.ana.Nearby(t.Context()))(t).Searching {
			t.Fatal("she is not searching")
		}
		r.ana.Stop()
		before, _, _ := r.air.capture()
		r.ana.Start()
		time.Sleep(2 * time.Minute)
		if after, _, _ := r.air.capture(); len(after) > len(before) || must(r.ana.Nearby(t.Context()))(t).Networks[0].Approved {
			t.Errorf("at the same address, perhaps elsewhere, she sent %d beacons", len(after)-len(before))
		}
	})
}

func TestSomeoneWhoIsInOnlyThroughAGroupIsNotShownNearby(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		r, ctx := newRoom(t), t.Context()
		must(r.ana.CreateGroup(ctx, "paper/desk"))(t)
		must(r.ana.CreateGroup(ctx, "paper/pool"))(t)
		must(r.ana.Grant(ctx, client.GrantRequest{Who: r.cam.Self.Card, Scope: "paper/desk", Level: client.Read}))(t)
		must(r.ana.Grant(ctx, client.GrantRequest{Group: "paper/desk", Scope: "paper/pool", Level: client.Read}))(t)
		dee := testnet.Device(t, "dee", r.host)
		r.ana.Share(dee, "paper/pool", client.Read)
		time.Sleep(time.Minute)
		code := must(dee.NearbyCode(ctx))(t)
		must(r.ana.ConnectNearby(ctx, code))(t)
		_, err := r.cam.ConnectNearby(ctx, code)
		wantCode(t, err, client.CodeForbidden)
	})
}
