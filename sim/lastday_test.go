package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestAWriteAfterItsAuthorsLastDayIsLateThoughNobodyHasRevokedHer(t *testing.T) {
	for _, hosts := range []int{0, 3} {
		t.Run(fmt.Sprint(hosts, " hosts"), func(t *testing.T) {
			w, n := newBureau(t, hosts)
			if hosts > 0 {
				n.setLease(n.owner, 72*3600)
			}
			inviter, temp := w.person("inviter"), w.person("temp") // Her own device would end a grant that named the date.
			away := append([]*peer{n.owner, inviter}, n.hosts...)
			n.grantFor(inviter, 2*time.Minute)
			w.run(15 * time.Second)
			w.must(n.grant(inviter, temp, n.root, authority.Write))
			w.run(15 * time.Second)
			for _, p := range away {
				p.node.Commit()
				p.crash()
			}
			w.run(time.Minute)
			early := n.save(temp, n.root, "early")
			w.run(time.Minute)
			late := n.write(temp, n.root, "late")
			if w.run(time.Minute); late.isSaved() || n.ben.has(n.id, late.entry.Version) {
				t.Error("a colleague took the late write")
			}
			n.delivers(n.ben, n.cam)
			for _, p := range away {
				p.start()
			}
			w.run(2 * time.Minute)
			if !early.currentOn(n.owner) || !late.lateOn(n.owner) || !late.lateOn(n.ben) {
				t.Errorf("the early write counts: %t, and the other is late: %t", early.currentOn(n.owner), late.lateOn(n.owner))
			}
		})
	}
}

func TestAPeerThatMissedAnExtensionEndsNothing(t *testing.T) {
	for name, miss := range map[string]func(*testing.T) (_ *world, _ bureau, leave func() (comeBack func())){
		"a host is cut off with a reader": func(t *testing.T) (*world, bureau, func() func()) {
			w, n := newBureau(t, 3)
			return w, n, func() func() { w.net.split(n.hosts[1], n.cam); return w.net.heal }
		},
		"a host is off": func(t *testing.T) (*world, bureau, func() func()) {
			w, n := newBureau(t, 3)
			return w, n, func() func() { n.hosts[1].node.Commit(); n.hosts[1].crash(); return n.hosts[1].start }
		},
		"without hosts, an owner's laptop is off": func(t *testing.T) (*world, bureau, func() func()) {
			w, n := newBureau(t, 0)
			n.linkLaptop()
			return w, n, func() func() { n.laptop.node.Commit(); n.laptop.crash(); return n.laptop.start }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n, leave := miss(t)
			inviter, friend := w.person("inviter"), w.person("friend")
			n.grantFor(inviter, 2*time.Minute)
			w.run(15 * time.Second)
			w.must(n.grant(inviter, friend, n.root, authority.Write))
			w.run(15 * time.Second)
			comeBack := leave()
			w.run(15 * time.Second)
			n.grantFor(inviter, time.Hour)
			w.run(2 * time.Minute)
			comeBack()
			w.run(time.Minute)
			n.delivers(n.ben, friend)
			if w.run(time.Hour); n.owner.graphs[n.id].Membership(friend.id) != authority.Former {
				t.Error("the invitee outlasts the extension")
			}
		})
	}
}
