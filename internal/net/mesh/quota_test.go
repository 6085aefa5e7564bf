package mesh

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// junk returns a notice that a home peer takes and no device can open.
func junk(person identity.PersonID, size int) parcel {
	unique := identity.NewSeed()
	return parcel{Person: person, Kind: noticeParcel, Body: codec.Marshal(box{Keys: [][]byte{unique[:]}, Ciphertext: make([]byte, size)})}
}

// fill puts parcels until the office has no room, and returns how many it took.
func fill(t *testing.T, o *postOffice, next func() parcel) (n int) {
	t.Helper()
	for ; ; n++ {
		if err := o.put([]parcel{next()}, nil); errors.Is(err, errFull) {
			return n
		} else if err != nil || n > maxNotices {
			t.Fatalf("after %d parcels: %v", n, err)
		}
	}
}

func TestAFloodedMailboxErasesNoNotice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, steady)
	sender, receiver := w.device(newDevice()), w.device(newDevice())
	receiver.stop()
	notify(t, sender, receiver.Card(), "before")
	sender.awaitSent()
	fill(t, w.hosts[0].office, func() parcel { return junk(receiver.person(), MaxNotice) })
	late := string(make([]byte, MaxNotice))
	notify(t, sender, receiver.Card(), late)
	receiver.start().await("before")
	eventually(t, "the notice that had to wait arrives", func() bool { return receiver.got(late) == 1 })
}

func TestANoticeThatWasSentToADeadConnectionOutlivesAFlood(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, steady)
	sender, receiver := w.device(newDevice()), w.device(newDevice())
	receiver.stop()
	unread := must(receiver.attach(t.Context(), w.hosts[0].seed(), nil, false))(t)
	defer unread.close()
	notify(t, sender, receiver.Card(), "before")
	for sent := false; !sent; {
		push := must(receive[reply](unread.conn))(t).Push
		sent = slices.ContainsFunc(push.Parcels, func(p parcel) bool { return p.Kind == noticeParcel })
	}
	sender.awaitSent()
	fill(t, w.hosts[0].office, func() parcel { return junk(receiver.person(), MaxNotice) })
	receiver.start().await("before")
}

func TestStrangersCannotFillAHomePeerAgainstItsResidents(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, steady)
	h := w.host(func(c *Config) { c.MailQuota = 100 << 10 })
	d := w.device(newDevice())
	if n := fill(t, h.office, func() parcel { return junk(identity.NewSeed(), 2000) }); n < 10 || n > 25 {
		t.Fatalf("took %d strangers' notices", n)
	}
	notify(t, h, d.Card(), "still room")
	d.await("still room")
	fill(t, h.office, func() parcel { return junk(identity.NewSeed(), 1) })
	retirement := must(d.config.Device.Retire(d.config.Device.Chain()))(t)
	ok(t, h.office.put([]parcel{parcelOfCard(identity.Card{Person: d.person(), Retirements: []identity.Retirement{retirement}})}, nil))

	h.stop()
	h.office.takeStale(time.Now().Add(noticeLifetime + time.Hour))
	var left int64
	for person, b := range h.office.boxes {
		if left += totalCost(b.parcels()); person != d.person() && person != h.person() || len(b.notices) > 0 {
			t.Fatal("a notice outlived its time")
		}
	}
	if h.office.used != left {
		t.Fatalf("%d bytes are counted and %d are held", h.office.used, left)
	}
}

func TestAHomePeerRefusesWhatItsPersonDidNotSign(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, steady)
	victim, forger := newDevice(), newDevice()
	list := must(sealList(forger, listReaders(victim, victim.Card()), 1, 1, entries{"k": {}}))(t)
	card := parcelOfCard(forger.Card())
	list.Person, card.Person = victim.Person(), victim.Person()
	for _, p := range []parcel{list, card, junk(victim.Person(), maxNoticeParcel), {Person: victim.Person(), Kind: 9}} {
		if err := w.hosts[0].office.put([]parcel{p}, nil); !errors.Is(err, errBadParcel) {
			t.Errorf("kind %d: %v", p.Kind, err)
		}
	}
}

func TestANoticeCannotBePassedOnToAnother(t *testing.T) {
	t.Parallel()
	sender, receiver, third := newDevice(), newDevice(), newDevice()
	var b box
	ok(t, codec.Unmarshal(must(sealNotice(sender, receiver.Card(), "grant", nil))(t).Body, &b))
	plain := must(b.open(receiver, boxInfo(noticeDomain, receiver.Person())))(t)
	again := must(sealBox([]identity.EncryptionKey{third.EncryptionKey()}, boxInfo(noticeDomain, third.Person()), plain))(t)
	if n, err := openNotice(third, codec.Marshal(again)); err == nil {
		t.Fatalf("opened %+v", n)
	}
	if _, err := sealNotice(sender, identity.Card{Person: third.Person()}, "grant", nil); err == nil {
		t.Fatal("sealed a notice to no device")
	}
}

func TestANoticeIsNotAcknowledgedUnlessItIsOnDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, quick)
	var obstacle string
	h := w.host(func(c *Config) { obstacle = filepath.Join(c.Dir, "mail") })
	eventually(t, "the mail folder is replaced by a file", func() bool {
		return os.MkdirAll(h.config.Dir, 0o700) == nil && os.RemoveAll(obstacle) == nil && os.WriteFile(obstacle, nil, 0o600) == nil
	})
	notice := []parcel{junk(identity.NewSeed(), 10)}
	for range 2 {
		if err := h.office.put(notice, nil); !errors.Is(err, errStorage) {
			t.Fatal(err)
		}
	}
	ok(t, os.Remove(obstacle))
	ok(t, h.office.put(notice, nil))
	if h.stop(); h.start().holds(notice[0].Person, noticeParcel) != 1 {
		t.Fatal("an acknowledged notice is lost")
	}
}

func TestDamagedStateIsFetchedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, quick)
	d := w.device(newDevice())
	ok(t, d.Set("k", []byte("v")))
	w.awaitHomes(d.person(), listParcel, 1)
	for _, p := range []*peer{d, w.hosts[1]} {
		p.stop()
		ok(t, filepath.WalkDir(p.config.Dir, func(path string, entry os.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return os.Truncate(path, 9)
		}))
	}
	w.hosts[1].start()
	w.awaitHomes(d.person(), listParcel, 1)
	if d.start().ready(); d.told("k") != "v" {
		t.Fatal(d.List())
	}
}

func TestAStalledDiskTurnsParcelsAwayAndRecovers(t *testing.T) {
	t.Parallel()
	h := newWorld(t, 1, quick).hosts[0].ready()
	h.stop() // Or its own card could take one of the places in the queue.
	for range maxWriters {
		h.disk.enter()
	}
	notice := []parcel{junk(identity.NewSeed(), 10)}
	results := make(chan error, maxWaitingWrites)
	for range maxWaitingWrites {
		go func() { results <- h.office.put(notice, nil) }()
	}
	eventually(t, "the queue is full", h.disk.crowded)
	if err := h.office.put(notice, nil); !errors.Is(err, errStorage) || len(results) > 0 {
		t.Errorf("%d puts returned early, and the next one said %v", len(results), err)
	}
	for range maxWriters {
		h.disk.leave()
	}
	for range maxWaitingWrites {
		ok(t, <-results)
	}
}

func TestAListThatTheHomePeerRefusedIsNotCalledPublished(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, steady)
	h := w.host(func(c *Config) { c.MailQuota = 20 << 10 })
	d := w.device(newDevice())
	ok(t, d.Set("too long", make([]byte, 40<<10)))
	eventually(t, "the list is offered", func() bool {
		l := d.resident.current()
		d.profile.mu.Lock()
		offered := d.profile.state.Published
		d.profile.mu.Unlock()
		return l != nil && offered != 0 && l.holding(offered)
	})
	if kept := h.holds(d.person(), listParcel); kept > 0 || d.Published() {
		t.Errorf("the home peer has %d lists, and the device calls it published: %t", kept, d.Published())
	}
}
