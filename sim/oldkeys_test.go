package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
)

const removals = 300

// newRoomOfOldKeys has a name and a document from before many removals, a document with a version under every tenth key, and one from after.
func newRoomOfOldKeys(t *testing.T, before ...func(*oldRoom)) (*world, *oldRoom) {
	t.Helper()
	w, n := newNewsroom(t, 1)
	a := &oldRoom{newsroom: n, newcomer: w.person("newcomer"), latest: map[string]*write{}}
	a.setNote("name")
	a.rewrite(a.owner, "first")
	for _, do := range before {
		do(a)
	}
	guest := w.person("guest")
	guest.crash()
	for i := range removals {
		w.must(a.grant(a.owner, guest, a.root, authority.Read))
		w.must(a.remove(a.owner, guest, a.root))
		if a.setNote(fmt.Sprint(vault.TimesTopic, i)); i%10 == 0 {
			a.rewrite(a.owner, "throughout")
		}
		w.run(50 * time.Millisecond)
	}
	a.rewrite(a.owner, "last")
	w.run(5 * time.Second)
	return w, a
}

func (a *oldRoom) setNote(topic string) {
	_, err := a.owner.vault.SetNote(vault.Scope{Space: a.id, ID: a.root}, topic, make([]byte, 2000))
	a.w.must(err)
	a.owner.settle()
}

func (a *oldRoom) hasNote(topic string) bool {
	notes, _ := a.newcomer.vault.Notes(vault.Scope{Space: a.id, ID: a.root}, topic)
	return len(notes) == 1
}

func (a *oldRoom) epochsHeld() int {
	return len(a.newcomer.node.Reader.Items(a.id, a.root, item.Epoch))
}

// admitAmongOldKeys waits until the newcomer reads all that is in use, with nobody to ask for a key.
func (a *oldRoom) admitAmongOldKeys() {
	a.w.t.Helper()
	a.newcomer.crash()
	a.w.must(a.grant(a.owner, a.newcomer, a.root, authority.Write))
	passer := a.w.person("passer")
	passer.crash()
	for range 8 { // So many that an ordinary envelope is collected.
		a.w.must(a.grant(a.owner, passer, a.root, authority.Read))
		a.w.must(a.remove(a.owner, passer, a.root))
		a.setNote("placement")
		a.rewrite(a.owner, "last")
	}
	a.readsAmongOldKeys()
}

func (a *oldRoom) readsAmongOldKeys() {
	a.w.t.Helper()
	a.w.run(10 * time.Minute)
	a.w.net.split(a.newcomer, a.hosts[0])
	a.hosts[0].uplink.rate, a.newcomer.uplink.delay = mbit(1), 50*time.Millisecond
	a.newcomer.start()
	a.w.within(10*time.Second, "the newcomer has a listing", a.listed)
	for path, wr := range a.latest {
		if !a.shows(wr)() {
			a.w.t.Errorf("it does not show the current %s", path)
		}
	}
	if held := a.epochsHeld(); held >= removals || a.hasNote(fmt.Sprint(vault.TimesTopic, removals/2+1)) || !a.hasNote("name") {
		a.w.t.Fatalf("it waited for history, and has %d epochs, or it lacks the name", held)
	}
}

func (a *oldRoom) mustHaveAllKeys() {
	a.w.t.Helper()
	a.w.within(40*time.Second, "every old note opens", func() bool {
		for i := range removals {
			if !a.hasNote(fmt.Sprint(vault.TimesTopic, i)) {
				return false
			}
		}
		return true
	})
	a.w.net.heal()
	a.finish()
}

func TestANewcomerReadsBeforeTheOldKeysCome(t *testing.T) {
	slow.Test(t)
	w, a := newRoomOfOldKeys(t)
	a.admitAmongOldKeys()
	w.within(20*time.Second, "the old keys come", func() bool {
		if a.newcomer.vault.AwaitsKey(vault.Scope{Space: a.id, ID: a.root}) {
			t.Fatal("a key that is history holds up reading")
		}
		return a.epochsHeld() > removals
	})
	a.mustHaveAllKeys()
}

func TestANewcomerWritesAndRestartsAmongOldKeys(t *testing.T) {
	slow.Test(t)
	w, a := newRoomOfOldKeys(t)
	a.admitAmongOldKeys()
	own := a.rewrite(a.newcomer, "new")
	w.within(2*time.Second, "the write is saved", own.isSaved)
	a.newcomer.node.Commit()
	a.newcomer.restart()
	if !a.shows(own)() || !a.shows(a.latest["first"])() {
		t.Fatal("it no longer shows what it had")
	}
	var edit *write
	w.within(30*time.Second, "it edits a document with a long past", func() bool {
		edit, _ = a.tryWrite(a.newcomer, a.root, "throughout", 600)
		return edit != nil
	})
	a.mustHaveAllKeys()
}

func TestADeviceThatReturnsReadsBeforeTheKeysThatItMissedCome(t *testing.T) {
	slow.Test(t)
	_, a := newRoomOfOldKeys(t, func(a *oldRoom) {
		a.w.must(a.grant(a.owner, a.newcomer, a.root, authority.Write))
		a.converge(10 * time.Second)
		a.newcomer.node.Commit()
		a.newcomer.crash()
		passer := a.w.person("passer")
		passer.crash()
		for _, topic := range []string{"retention", "placement"} { // Each is under a key that it missed.
			a.w.must(a.grant(a.owner, passer, a.root, authority.Read))
			a.w.must(a.remove(a.owner, passer, a.root))
			a.setNote(topic)
			a.rewrite(a.owner, topic)
		}
	})
	a.readsAmongOldKeys()
	if !a.hasNote("retention") || !a.hasNote("placement") {
		t.Error("it lacks a note that is current")
	}
	a.mustHaveAllKeys()
}
