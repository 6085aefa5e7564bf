package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// grantFor lets a person write and invite for some time.
func (s *space) grantFor(to *peer, d time.Duration) {
	_, err := s.change(s.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		terms := authority.Terms{Scope: s.root, Level: authority.Write, CanShare: true, Until: authority.EndDate(s.w.now.Add(d).Unix())}
		_, records, err := g.GrantCard(s.owner.device, to.device.Card(), terms)
		return records, err
	})
	s.w.must(err)
	s.invite(s.owner, to)
}

func TestAccessEndsOnItsDateWhileTheGranterIsOffline(t *testing.T) {
	for name, hostsAreOff := range map[string]bool{"with the hosts running": false, "while the hosts are off": true} {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 1)
			temp, host := w.person("temp"), n.primaryOf(n.ada)
			n.grantFor(temp, time.Minute)
			w.run(5 * time.Second)
			n.owner.crash()
			work := n.save(temp, n.root, "work")
			w.run(30 * time.Second)
			temp.crash()
			unseen := n.save(n.ben, n.root, "unseen")
			if hostsAreOff {
				host.crash()
			}
			w.run(time.Minute)
			if hostsAreOff {
				host.start()
			}
			clear(temp.received) // What was sent to it while it was off never came.
			temp.start()
			after := n.save(n.ben, n.root, "after")
			n.owner.start()
			n.converge(30 * time.Second)
			if temp.received[unseen.entry.Version]+temp.received[after.entry.Version] > 0 || n.status(temp).Bytes > 0 {
				t.Error("the device got or kept content after its date")
			}
			if doc, _ := n.ben.node.Reader.Document(n.id, work.entry.Resource); len(doc.Heads) != 1 || doc.SetAside > 0 {
				t.Errorf("the work that was saved before the date is %+v", doc)
			}
		})
	}
}

func TestARenewalCarriesInviteesPastTheOldDateAndEndsThemOnItsOwn(t *testing.T) {
	w, n := newNewsroom(t, 1)
	temp, friend, host := w.person("temp"), w.person("friend"), n.primaryOf(n.ada)
	n.grantFor(temp, time.Minute)
	w.run(5 * time.Second)
	_, err := n.change(temp, func(g *authority.Graph) ([]*authority.Record, error) {
		_, records, err := g.GrantCard(temp.device, friend.device.Card(), authority.Terms{Scope: n.root, Level: authority.Read})
		return records, err
	})
	w.must(err)
	w.run(5 * time.Second)
	n.grantFor(temp, 5*time.Minute)
	w.run(5 * time.Second)
	n.owner.crash()
	temp.crash()
	wantLevel := func(when string, want authority.Level) {
		w.must(host.node.Graph(n.id, func(g *authority.Graph) {
			if got := g.Level(friend.device.Person(), n.root); got != want {
				t.Errorf("%s the invitee has %v", when, got)
			}
		}))
	}
	w.run(2 * time.Minute)
	host.crash()
	host.start()
	w.run(time.Minute)
	wantLevel("after the old date", authority.Read)
	w.run(3 * time.Minute)
	wantLevel("after the new date", authority.None)
}
