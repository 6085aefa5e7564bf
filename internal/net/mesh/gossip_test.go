package mesh

import (
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/tools/slow"
)

func TestAnyOneAddressIsEnoughToJoin(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, quick)
	bare := func(c *Config) { c.Bootstrap = []Seed{must(ParseSeed(w.hosts[3].listen))(t)} }
	w.host(bare)
	w.converge()
	d := w.device(newDevice(), bare)
	eventually(t, "the device lists every host", func() bool { return d.Status().Live == 6 })
	for _, h := range w.hosts {
		c := must(d.Dial(t.Context(), h.id()))(t)
		if caller := must(c.ReadFrame())(t); identity.DeviceID(caller) != d.id() {
			t.Fatal("the host saw another caller")
		}
		c.Close()
	}
	if _, err := d.Dial(t.Context(), d.id()); !errors.Is(err, ErrNoAddress) {
		t.Fatal("dialling a key that is not listed:", err)
	}
}

func TestASavedDirectoryOutlivesTheBootstrapPeer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, quick)
	d := w.device(newDevice())
	d.stop()
	w.hosts[0].stop()
	if d.start().ready(); d.Status().Peers != 4 {
		t.Fatalf("%+v", d.Status())
	}
}

func TestAPeerIsFoundAtItsNewAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, quick)
	d, moved := w.device(newDevice()), w.hosts[2]
	moved.wipe().listen = "127.0.0.1:0"
	moved.start()
	w.converge()
	eventually(t, "the device reaches it", func() bool {
		c, err := d.Dial(t.Context(), moved.id())
		return err == nil && c.Close() == nil
	})
}

func TestAWipedFirstPeerIsFoundByTheOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, quick)
	w.hosts[0].wipe().start() // it has no bootstrap address
	w.converge()
}

func TestAPeerOutbidsItsOwnAdvertFromAFasterClock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, quick)
	h := w.hosts[1]
	h.gossiper.mu.Lock()
	h.gossiper.sign(uint64(time.Now().Add(24 * time.Hour).UnixMilli()))
	h.gossiper.mu.Unlock()
	w.converge()
	h.wipe().listen = "127.0.0.1:0"
	h.start()
	w.converge()
	if address, _ := w.hosts[2].Address(h.id()); address != h.listen {
		t.Fatal("the old address won:", address)
	}
}

func TestSidesOfAPartitionGiveEachOtherUpAndMeetAgain(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	w := newWorld(t, 6, quick)
	w.partition(w.hosts[:3]...)
	eventually(t, "each side sees only itself", func() bool {
		return all(w.hosts, func(h *peer) bool { return h.Status().Live == 3 })
	})
	w.block(nil)
	w.converge()
}

func TestAPeerThatStaysDownIsReplacedAsAHome(t *testing.T) {
	t.Parallel()
	timing := quick
	timing.goneAfter = 300 * time.Millisecond
	w := newWorld(t, 5, timing)
	d := w.device(newDevice())
	ranked := w.ranked(d.person())
	ranked[0].stop()
	eventually(t, "the device hears of it and the next peer has its card", func() bool {
		return d.Status().Live == 4 && ranked[homeCount].holds(d.person(), cardParcel) == 1
	})
	ranked[0].start()
	eventually(t, "the device hears of its return", func() bool { return d.Status().Live == 5 })
}

func TestASlowHostDoesNotGiveWayToOneThatKnowsTheOtherIdentity(t *testing.T) {
	t.Parallel()
	hasty := steady
	hasty.hedge = 10 * time.Millisecond
	w := newWorld(t, 2, hasty)
	shown, slow := w.hosts[0], w.hosts[1]
	w.converge()
	alias := w.device(newDevice(), func(c *Config) {
		c.Avoid = func() Circle { // which is asked just before the hosts are
			until := time.Now().Add(30 * hasty.hedge)
			w.block(func(from, _ *peer) bool { return from == slow && time.Now().Before(until) })
			return Circle{shown.id(): Shown}
		}
	})
	cards := must(alias.ProposeHosts(t.Context(), []identity.PersonID{alias.person()}, [32]byte{}, 1, nil))(t)
	if got := must(ParseSeed(cards[0].String()))(t); got != slow.seed() {
		t.Errorf("proposed %v", got)
	}
}

func TestOnlyLiveAndWillingHostsAreProposed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, quick)
	w.host(func(c *Config) { c.Policy = func() Policy { return Policy{Room: 0} } })
	w.host(func(c *Config) { c.Policy = func() Policy { return Policy{Hosting: HostNobody, Room: -1} } })
	friend := newDevice()
	newsroom := w.host(func(c *Config) {
		c.Policy = func() Policy { return Policy{Hosting: HostListed, Room: -1} }
		c.Admit = func(owners []identity.PersonID) bool { return slices.Contains(owners, friend.Person()) }
	})
	w.converge()
	viaNewsroom := func(c *Config) { c.Bootstrap = []Seed{newsroom.seed()} }
	stranger, member := w.device(newDevice(), viaNewsroom), w.device(friend, viaNewsroom)
	w.hosts[1].stop()
	w.partition(w.hosts[2])

	propose := func(p *peer, n int, exclude ...identity.DeviceID) (keys []Seed) {
		for _, card := range must(p.ProposeHosts(t.Context(), []identity.PersonID{p.person()}, [32]byte{}, n, exclude))(t) {
			keys = append(keys, must(ParseSeed(card.String()))(t))
		}
		return keys
	}
	if got := propose(stranger, 3); len(got) != 2 || !slices.Contains(got, w.hosts[0].seed()) || !slices.Contains(got, w.hosts[3].seed()) {
		t.Fatalf("proposed %v", got)
	}
	if got := propose(member, 1, w.hosts[0].id(), w.hosts[3].id()); !slices.Equal(got, []Seed{newsroom.seed()}) {
		t.Fatalf("proposed %v", got)
	}
	_, err := stranger.ProposeHosts(t.Context(), []identity.PersonID{stranger.person()}, [32]byte{}, 1, []identity.DeviceID{w.hosts[0].id(), w.hosts[3].id()})
	if !errors.Is(err, ErrNoHosts) {
		t.Fatal(err)
	}
}

func TestADeviceIsNotTakenForACommunityPeer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, steady)
	listening := w.peer(newDevice())
	listening.listen = "127.0.0.1:0"
	// A device that was never reached would give no card either.
	if _, err := w.hosts[0].HostCard(t.Context(), listening.start().seed()); !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
		t.Fatalf("it did not hang up: %v", err)
	}
}
