package sim

import (
	"testing"
	"time"
)

// newSlowDesk has a lone host and a guest whose clocks are a year slow. Her access ends in five minutes.
func newSlowDesk(t *testing.T) (d *desk, guest *peer) {
	t.Helper()
	d = newDesk(t, 1)
	guest = d.w.person("guest")
	guest.setClock(-year)
	d.hosts[0].setClock(-year)
	d.w.run(30 * time.Second)
	d.grantFor(guest, 5*time.Minute)
	return d, guest
}

func TestALoneHostWithASlowClockKeepsADateThatComesWhileNobodyIsOnline(t *testing.T) {
	d, guest := newSlowDesk(t)
	seen := d.story(d.ann, 100)
	d.w.within(time.Minute, "she reads before her date", func() bool { return seen.readBy(guest) == nil })
	guest.crash()
	d.w.run(2 * time.Minute) // Until the host has given her up.
	unseen := d.story(d.ann, 100)
	d.w.within(10*time.Second, "it is saved", unseen.isSaved)
	for _, p := range []*peer{d.owner, d.admin, d.ann, d.bert} {
		p.crash()
	}
	d.w.run(3*time.Minute + clockError)
	guest.start()
	if d.w.run(time.Minute); guest.received[unseen.entry.Version] > 0 {
		t.Error("she was served after her date")
	}
}

// clockError is what is lost when a peer tells the time in whole seconds.
const clockError = 2 * time.Second

func TestAColleagueWhoLeftJustBeforeADateDoesNotDenyIt(t *testing.T) {
	d, guest := newSlowDesk(t)
	d.w.run(10 * time.Second)
	d.owner.crash()
	d.admin.crash()
	d.w.run(4*time.Minute + 48*time.Second)
	d.w.net.split(d.bert)
	d.w.run(3 * time.Second)
	unseen := d.story(d.ann, 100)
	if d.w.run(time.Minute); guest.received[unseen.entry.Version] > 0 {
		t.Error("she was served after her date")
	}
}
