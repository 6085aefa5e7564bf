package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

func TestRemovedDeviceLearnsOfItAndErases(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.ada.crash()
	w.must(n.remove(n.owner, n.ada, n.root))
	w.must(n.grant(n.owner, w.person("later"), n.root, authority.Read))
	w.run(time.Second)
	after := n.save(n.ben, n.root, "after")
	n.ada.start()
	w.run(time.Second)
	n.converge(5 * time.Second)
	if g := n.ada.graphs[n.id]; g.Membership(n.ada.id) != authority.Former || g.Len() >= n.owner.graphs[n.id].Len() {
		t.Error("the removed device should have its cut, and nothing later")
	}
	if n.ada.received[after.entry.Version] > 0 || n.status(n.ada).Bytes > 0 {
		t.Error("the removed device got or kept content")
	}
}

// A write that cites a cut cannot reach the person cut through a host that has not heard of it.
func TestNoNewEnemy(t *testing.T) {
	w, n := newNewsroom(t, 3)
	behind := n.primaryOf(n.ada)
	w.net.split(behind, n.ada)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(time.Second)
	after := n.save(n.owner, n.root, "after")
	delete(w.net.cut, [2]*peer{n.owner, behind})
	delete(w.net.cut, [2]*peer{behind, n.owner})
	w.within(20*time.Second, "the host that was behind has the write", func() bool { return behind.stored[after.entry.Version] != 0 })
	w.net.heal()
	n.converge(10 * time.Second)
	if n.ada.received[after.entry.Version] > 0 {
		t.Error("the removed device was sent a write from after its removal")
	}
}

func TestHostWithOldDiskServesNothingUntilItCatchesUp(t *testing.T) {
	for _, restored := range []bool{true, false} {
		w, n := newNewsroom(t, 3)
		old := n.primaryOf(n.ada)
		n.ada.crash()
		missed := n.save(n.ben, n.root, "missed")
		n.converge(5 * time.Second)
		old.node.Commit()
		old.crash()
		clear(n.ada.received) // It was pushed into her dead connection while she was still a member.
		w.must(n.remove(n.owner, n.ada, n.root))
		w.run(time.Second)

		w.net.split(old, n.ada)
		if restored {
			old.disk = old.disk.Copy()
		}
		old.start()
		n.ada.start()
		backdated := n.write(n.ada, n.root, "first")
		w.run(time.Minute)
		if !backdated.isSaved() {
			t.Error("a host with no lease did not store a write")
		}
		w.net.heal()
		n.converge(10 * time.Second)
		if n.ada.received[missed.entry.Version] > 0 || backdated.currentOn(n.owner) {
			t.Errorf("restored %v: the removed device was served, or its edit became current", restored)
		}
	}
}

func TestDepartedWritersWorkStaysCurrent(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.cam.crash()
	work := n.save(n.ada, n.root, "story")
	w.run(time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.until(5*time.Second, func() bool {
		if !work.currentOn(n.ben) {
			t.Fatal("the work vanished from a colleague's view")
		}
		return false
	})
	n.cam.start()
	n.converge(5 * time.Second)
	if !work.currentOn(n.cam) {
		t.Error("the work is not current on a device that got it after the cut")
	}
}

func TestBackdatedEditIsSetAsideUntilAccepted(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.net.split(n.ada)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(time.Second)
	late := n.write(n.ada, n.root, "first")
	w.net.heal()
	n.converge(10 * time.Second)
	w.must(late.readBy(n.owner))

	w.must(n.grant(n.owner, n.ada, n.root, authority.Write)) // Letting her back in revives nothing.
	n.converge(10 * time.Second)
	history := n.owner.node.Reader.History(n.id, late.entry.Resource)
	if i := slices.IndexFunc(history, func(r replicate.Revision) bool { return r.Support != replicate.Supported }); i < 0 || history[i].ID != late.entry.Version {
		t.Fatalf("the backdated edit is not the one set aside: %+v", history)
	}
	_, err := n.owner.vault.Amend(t.Context(), late.entry.Scope, vault.Write{Resource: late.entry.Resource, Parents: []item.ID{late.entry.Version}, Action: document.Accepted})
	w.must(err)
	n.owner.settle()
	n.converge(5 * time.Second)
	if n.status(n.ben).SetAside != 0 {
		t.Error("the accepted edit is still set aside")
	}
}

func TestOwnerRecoversWriteWhoseAuthorAndOnlyHostAreRemoved(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.ben.crash()
	n.cam.crash()
	w.net.split(n.owner)
	wr := n.save(n.ada, n.root, "story")
	w.must(n.remove(n.owner, n.ada, n.root))
	w.must(n.remove(n.owner, n.hosts[0], n.root))
	n.ada.crash()
	w.run(20 * time.Second)
	w.net.heal()
	w.within(20*time.Second, "the owner reads it", wr.reaches(n.owner))

	w.run(20 * time.Second)
	if !n.status(n.hosts[0]).HandingOver {
		t.Fatal("the host erased the scope when only one live holder of three had it")
	}
	n.ben.start()
	n.converge(time.Minute)
}

func TestRemovedDeviceKeepsTheLastCopy(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.net.split(n.ada)
	var offline []*write
	for range 40 {
		offline = append(offline, n.write(n.ada, n.root, "story"))
	}
	w.must(n.remove(n.owner, n.ada, n.root))
	g := n.owner.graphs[n.id]
	w.must(n.ada.node.AddRecords([]*authority.Record{g.At(g.Len() - 1)}))
	w.run(time.Minute)
	if st := n.status(n.ada); !st.HandingOver || st.Bytes == 0 || len(n.ada.node.Reader.Documents(n.id, n.root)) > 0 {
		t.Fatalf("alone, it should list nothing and keep everything: %+v", st)
	}
	w.net.heal()
	n.converge(15 * time.Second)
	for _, wr := range offline {
		w.must(wr.readBy(n.owner))
	}
}

func TestConcurrentRemovalsBothHold(t *testing.T) {
	w, n := newNewsroom(t, 3)
	admin := w.person("admin")
	w.must(n.grant(n.owner, admin, n.root, authority.Admin))
	n.converge(5 * time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.must(n.remove(admin, n.ben, n.root))
	w.run(time.Second)
	wr := n.write(n.cam, n.root, "story")
	w.within(time.Second, "writes go on", wr.savedAndReaches(n.owner, admin))
	n.converge(5 * time.Second)
	if n.ada.received[wr.entry.Version]+n.ben.received[wr.entry.Version] > 0 {
		t.Error("one of the two removals did not hold")
	}
}

func TestGroupWriteGoesOnlyToTheGroupAndHostsGetNoKey(t *testing.T) {
	w, n := newNewsroom(t, 3)
	group := n.group(n.owner)
	wr := n.save(n.owner, group, "secret")
	n.converge(5 * time.Second)
	for _, p := range []*peer{n.ada, n.ben, n.cam} {
		if p.received[wr.entry.Version] > 0 {
			t.Errorf("%s, outside the group, was sent its document", p)
		}
	}
	for _, host := range n.hosts {
		for _, scope := range []authority.ScopeID{n.root, group} {
			for _, epoch := range host.node.Reader.Items(n.id, scope, item.Epoch) {
				if len(host.node.Reader.Envelopes(n.id, epoch, host.id)) > 0 || wr.readBy(host) == nil {
					t.Errorf("%s has a key", host)
				}
			}
		}
	}
	w.run(time.Second)
}
