package mesh

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

func notify(t testing.TB, from *peer, to identity.Card, payload string) {
	t.Helper()
	ok(t, from.Notify(to, "test", []byte(payload)))
}

func (p *peer) await(payload string) {
	p.world.t.Helper()
	eventually(p.world.t, "a device has the notice "+payload, func() bool { return p.got(payload) > 0 })
}

func (p *peer) awaitSent() {
	p.world.t.Helper()
	eventually(p.world.t, "the outbox is empty", func() bool { return p.Status().Outbox == 0 })
}

func TestANoticeReachesEveryDeviceOnceAndNoHostCanReadIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, quick)
	person := identity.NewRecovery()
	sender, laptop, phone := w.device(newDevice()), w.device(identity.NewDevice(person)), w.device(identity.NewDevice(person))
	eventually(t, "the devices know of each other", func() bool { return len(laptop.Card().Devices) == 2 })
	phone.stop()

	const secret = "meet at the pier"
	notify(t, sender, laptop.Card(), secret)
	laptop.await(secret)
	if n := laptop.notices[0]; n.From != sender.config.Device.Chain() || n.Kind != "test" {
		t.Fatalf("%+v", n)
	}
	sender.awaitSent()
	w.awaitHomes(person.Person(), noticeParcel, 1)
	for _, h := range w.hosts {
		h.stop()
	}
	from := sender.person()
	for _, h := range w.hosts {
		for _, path := range must(filepath.Glob(filepath.Join(h.office.dir, fmt.Sprintf("%.16s-*", person.Person()))))(t) {
			if raw := must(os.ReadFile(path))(t); bytes.Contains(raw, []byte(secret)) || bytes.Contains(raw, from[:]) {
				t.Fatal("a host's disk shows the notice or its sender")
			}
		}
		h.start()
	}
	phone.start().await(secret)
	laptop.stop()
	if laptop.start().ready(); laptop.got(secret) != 1 {
		t.Fatal("a notice came again after a restart")
	}
}

func TestTheOutboxSurvivesARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, quick)
	sender, receiver := w.device(newDevice()), w.device(newDevice())
	w.partition(sender)
	notify(t, sender, receiver.Card(), "queued")
	sender.wipe()
	w.block(nil)
	sender.start()
	receiver.await("queued")
	sender.awaitSent()
	if left := must(os.ReadDir(sender.config.OutboxDir))(t); len(left) != 0 {
		t.Fatal("the outbox still has", left)
	}
}

func TestNoticesFlowInsideAPartitionAndCrossItAfterwards(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, quick)
	near, far, receiver := w.device(newDevice()), w.device(newDevice()), w.device(newDevice())
	ranked := w.ranked(receiver.person())
	w.partition(near, receiver, ranked[3], ranked[4]) // none of the three home peers
	notify(t, near, receiver.Card(), "near")
	notify(t, far, receiver.Card(), "far")
	receiver.await("near")
	far.awaitSent()
	far.stop()
	if receiver.got("far") > 0 {
		t.Fatal("the partition leaks")
	}
	w.block(nil)
	receiver.await("far")
	w.awaitHomes(receiver.person(), noticeParcel, 2)
}

func TestADeviceLeavesAHomePeerThatItCannotHear(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, quick)
	sender, receiver := w.device(newDevice()), w.device(newDevice())
	home := receiver.resident.current().home.Key
	w.block(func(from, to *peer) bool { return from.id() == home && to == receiver })
	notify(t, sender, receiver.Card(), "around")
	receiver.await("around")
}

func TestANoticePassesAFrozenHomePeerBeforeThatIsNoticed(t *testing.T) {
	t.Parallel()
	unsuspecting := steady
	unsuspecting.ping = time.Hour
	w := newWorld(t, 4, unsuspecting)
	sender, receiver := w.device(newDevice()), w.device(newDevice())
	home := receiver.resident.current().home.Key
	w.block(func(from, to *peer) bool { return from.id() == home && to == receiver })
	notify(t, sender, receiver.Card(), "around")
	receiver.await("around")
	if now := receiver.resident.current(); now == nil || now.home.Key != home {
		t.Error("the device left its home peer, so the second link was not tested")
	}
}

func TestANoticeThatFailsComesAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, quick)
	var tries atomic.Int32
	receiver := w.device(newDevice(), func(c *Config) {
		c.OnNotice = func(Notice) error {
			if tries.Add(1) == 1 {
				return errors.New("busy")
			}
			return nil
		}
	})
	notify(t, w.hosts[0], receiver.Card(), "twice")
	eventually(t, "it is tried again", func() bool { return tries.Load() == 2 })
}

func TestAMailboxOutlivesAWipedHomeAndFollowsAGrowingDirectory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, quick)
	d := w.device(newDevice())
	ok(t, d.Set("space/1", []byte("hosts")))
	w.awaitHomes(d.person(), listParcel, 1)
	d.wipe()
	for _, h := range w.hosts {
		h.wipe().start()
		w.awaitHomes(d.person(), listParcel, 1)
	}
	for range 7 {
		w.host()
	}
	w.converge()
	w.awaitHomes(d.person(), listParcel, 1)
	if d.start().ready(); d.told("space/1") != "hosts" {
		t.Fatal("a wiped device got", d.List())
	}
}

func TestDevicesShareOneList(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, quick)
	laptop := w.device(newDevice())
	ok(t, laptop.Set("a", []byte("1")))
	ok(t, laptop.Set("b", []byte("2")))

	seed := identity.NewSeed()
	linked := must(identity.Accept(seed, must(laptop.config.Device.Certify(identity.NewRequest(seed)))(t)))(t)
	phone := w.device(linked)
	eventually(t, "the linked device reads the list", func() bool { return phone.told("a") == "1" && phone.told("b") == "2" })

	w.partition(phone)
	phone.Delete("a")
	ok(t, phone.Set("c", []byte("3")))
	ok(t, laptop.Set("d", []byte("4")))
	w.block(nil)
	eventually(t, "both have every change", func() bool {
		return laptop.told("c") == "3" && phone.told("d") == "4" && len(laptop.List()) == 3 && len(phone.List()) == 3
	})
	if laptop.Set("big", make([]byte, maxListSize)) == nil || laptop.Set("", nil) == nil {
		t.Fatal("a bad entry was taken")
	}
}

func TestAWipedDeviceDoesNotOverwriteItsList(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, quick)
	d := w.device(newDevice())
	ok(t, d.Set("old", []byte("kept")))
	w.awaitHomes(d.person(), listParcel, 1)
	w.partition(d)
	ok(t, d.wipe().start().Set("new", []byte("added")))
	w.block(nil)
	w.awaitHomes(d.person(), listParcel, 2)
	if d.wipe().start().ready(); d.told("old") != "kept" || d.told("new") != "added" {
		t.Fatal(d.List())
	}
}

func TestRecoveryAndRetirement(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, quick)
	person := identity.NewRecovery()
	lost, colleague := w.device(identity.NewDevice(person)), w.device(newDevice())
	stale := lost.Card()
	ok(t, lost.Set("space/1", []byte("hosts")))
	w.awaitHomes(person.Person(), listParcel, 1)
	lost.stop()

	fresh := w.device(identity.NewDevice(person))
	if len(fresh.List()) != 0 || fresh.Recover(t.Context(), identity.NewRecovery()) == nil {
		t.Fatal("read the list without its key")
	}
	if ok(t, fresh.Recover(t.Context(), person)); fresh.told("space/1") != "hosts" {
		t.Fatal("recovered", fresh.List())
	}
	retirement := must(person.Retire(lost.config.Device.Chain()))(t)
	ok(t, fresh.UpdateCard(identity.Card{Person: person.Person(), Retirements: []identity.Retirement{retirement}}))
	eventually(t, "every home peer has the retirement", func() bool {
		return all(w.ranked(person.Person())[:homeCount], func(h *peer) bool {
			card, err := identity.UnmarshalCard(h.office.card(person.Person()).Card)
			return err == nil && len(card.Retirements) == 1
		})
	})

	// Neither an old card nor the retired device's own word rolls anything back.
	for _, h := range w.hosts {
		ok(t, h.office.put([]parcel{parcelOfCard(stale)}, nil))
	}
	notify(t, colleague, stale, "sealed to the lost device")
	w.awaitHomes(person.Person(), noticeParcel, 1)
	ok(t, lost.start().Set("space/1", []byte("forged")))
	lost.ready()
	card := must(colleague.LookupCard(t.Context(), person.Person()))(t)
	if live := card.Live(); len(live) != 1 || live[0].Device() != fresh.id() || !lost.Card().Retired(lost.config.Device.Chain()) {
		t.Fatalf("live devices: %v", live)
	}
	if _, err := colleague.Splice(t.Context(), person.Person(), lost.id()); !errors.Is(err, ErrOffline) || lost.got("sealed to the lost device") > 0 {
		t.Fatal("the retired device is still served:", err)
	}
	if fresh.wipe().start().ready(); fresh.told("space/1") != "hosts" {
		t.Fatal(fresh.List())
	}
}

func TestAnUnchangedReconnectIsCheap(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, defaultTiming)
	d := w.device(newDevice())
	for i := range 500 {
		ok(t, d.Set(fmt.Sprint("space/", i), make([]byte, 128)))
	}
	eventually(t, "the list has reached every home peer", func() bool {
		have := d.profile.have()
		return have[1] != 0 && all(w.ranked(d.person())[:homeCount], func(h *peer) bool {
			h.office.mu.Lock()
			defer h.office.mu.Unlock()
			b := h.office.boxes[d.person()]
			return b != nil && b.find(have[0]) != nil && b.find(have[1]) != nil
		})
	})
	d.stop()
	d.start().ready()
	if each := d.traffic() / d.Mesh.config.Endpoint.Stats().Handshakes; each > 2048 {
		t.Fatalf("a reconnect took %d bytes", each)
	}
}

func TestSplice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, quick)
	caller, callee := w.device(newDevice()), w.device(newDevice())
	w.ranked(callee.person())[0].stop() // the callee must be sought at another home
	var c *wire.Conn
	eventually(t, "the splice is made", func() bool {
		c, _ = caller.Splice(t.Context(), callee.person(), callee.id())
		return c != nil
	})
	if seen := must(c.ReadFrame())(t); identity.DeviceID(seen) != caller.id() || c.Peer() != callee.id() {
		t.Fatal("the ends do not see each other's keys")
	}
	frame := bytes.Repeat([]byte("spliced"), 100_000)
	if ok(t, c.WriteFrame(frame)); !bytes.Equal(must(c.ReadFrame())(t), frame) {
		t.Fatal("the frame changed")
	}
	c.Close()
	eventually(t, "the splice ends everywhere", func() bool {
		return all(append([]*peer{callee}, w.hosts...), func(p *peer) bool { return p.Status().Splices == 0 })
	})
}

func TestASourcePublishesNoCardAndTakesNoCalls(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, quick)
	reporter, source := w.device(newDevice()), w.device(newDevice(), func(c *Config) { c.Role = RoleSource })
	ok(t, source.Set("space/1", []byte("hosts")))
	notify(t, reporter, source.Card(), "hello")
	source.await("hello")
	notify(t, source, reporter.Card(), "reply")
	reporter.await("reply")
	if _, err := reporter.LookupCard(t.Context(), source.person()); !errors.Is(err, ErrNotFound) {
		t.Error("the source's card:", err)
	}
	if _, err := reporter.Splice(t.Context(), source.person(), source.id()); !errors.Is(err, ErrOffline) {
		t.Error("a splice to the source:", err)
	}
	if _, err := source.Splice(t.Context(), reporter.person(), reporter.id()); err == nil {
		t.Error("the source called a device")
	}
	w.awaitHomes(source.person(), listParcel, 1)
	listening := source.Mesh.config
	listening.Listener = w.hosts[0].Mesh.config.Listener
	if _, err := Open(listening); err == nil {
		t.Error("a source listens")
	}
}

func TestOnlyAPersonsDevicesCanAttach(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, steady)
	victim, stranger := w.device(newDevice()), w.device(newDevice())
	c := must(stranger.dialNamed(t.Context(), w.hosts[0].seed()))(t)
	defer c.Close()
	if r, err := stranger.over(c)(t.Context(), &request{Attach: &attachment{Chain: victim.config.Device.Chain().Marshal()}}); err == nil {
		t.Fatalf("attached with another's chain: %+v", r)
	}
}

func TestStoppingClosesEveryConnection(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, quick)
	a, b := w.device(newDevice()), w.device(newDevice())
	notify(t, a, b.Card(), "traffic")
	b.await("traffic")
	for _, p := range append([]*peer{a, b}, w.hosts...) {
		if p.stop(); p.Mesh.config.Endpoint.Stats().Open != 0 {
			t.Errorf("%+v", p.Mesh.config.Endpoint.Stats())
		}
	}
}

func TestMailOutlivesAllItsHomePeersIfTheyWaitUntilNoneIsLeft(t *testing.T) {
	t.Parallel()
	var leaving sync.Map
	w := newWorld(t, 0, steady)
	for range 6 {
		w.host(func(c *Config) {
			c.Policy = func() Policy {
				if _, leaves := leaving.Load(c.Device.ID()); leaves {
					return Policy{Hosting: HostNobody, Room: -1}
				}
				return Policy{Room: -1}
			}
		})
	}
	w.converge()
	sender, receiver := w.device(newDevice()), w.device(newDevice()).ready()
	receiver.stop()
	notify(t, sender, receiver.Card(), "a grant")
	w.awaitHomes(receiver.person(), noticeParcel, 1)
	sender.awaitSent()
	sender.stop()
	ranked := w.ranked(receiver.person())
	for _, home := range ranked[:homeCount] {
		leaving.Store(home.id(), true)
	}
	for _, home := range ranked[:homeCount] {
		eventually(t, "its mail to have moved", func() bool { return home.MailLeft() == MailLeft{} })
		home.stop()
	}
	if !slices.ContainsFunc(ranked[homeCount:], func(p *peer) bool { return p.holds(receiver.person(), noticeParcel) == 1 }) {
		t.Fatal("no peer that stays has the notice")
	}
	for _, last := range ranked[homeCount:] {
		leaving.Store(last.id(), true)
	}
	eventually(t, "one of the last to say that the mail is stuck", func() bool {
		return slices.ContainsFunc(ranked[homeCount:], func(p *peer) bool { return p.MailLeft().Stuck > 0 })
	})
}

func TestALeavingPeerDoesNotCountMailThatWasRefused(t *testing.T) {
	t.Parallel()
	for name, heirKnows := range map[string]bool{"the heir has the retirement": true, "the heir has nothing": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, lost := newWorld(t, 0, steady), newDevice()
			leaving := w.host(func(c *Config) { c.Policy = func() Policy { return Policy{Hosting: HostNobody, Room: -1} } })
			leaving.stop()
			heir := w.host(func(*Config) {})
			card := parcelOfCard(identity.Card{Person: lost.Person(), Retirements: []identity.Retirement{must(lost.Retire(lost.Chain()))(t)}})
			list := must(sealList(lost, listReaders(lost, lost.Card()), 1, 1, entries{"k": {}}))(t)
			if heirKnows {
				ok(t, heir.office.put([]parcel{card}, nil))
			}
			heir.stop()
			ok(t, leaving.start().office.put([]parcel{list, card}, nil))
			heir.start()
			eventually(t, "the heir to have answered", func() bool {
				o, to := leaving.office, leaving.directory.view().find(heir.id())
				leaving.MailLeft()
				o.mu.Lock()
				defer o.mu.Unlock()
				return to != nil && len(o.boxes[lost.Person()].lacking(to)) == 0
			})
			if left, held := leaving.MailLeft(), heir.holds(lost.Person(), listParcel); (left.Stuck == 1) != heirKnows || (held == 0) != heirKnows {
				t.Errorf("left: %+v, and the heir has %d lists", left, held)
			}
		})
	}
}
