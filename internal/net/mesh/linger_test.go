package mesh

import "testing"

func TestASourcesNoticesShareAConnectionOnlyIfTheyGoToOnePerson(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, steady)
	reporter, other := w.device(newDevice()), w.device(newDevice())
	source := w.device(newDevice(), func(c *Config) { c.Role = RoleSource })
	for _, step := range []struct {
		to      *peer
		payload string
		open    int
	}{{reporter, "enquiry", 1}, {reporter, "acceptance", 1}, {other, "hello", 2}} {
		notify(t, source, step.to.Card(), step.payload)
		step.to.await(step.payload)
		eventually(t, "the outbox to empty", func() bool { return source.outbox.count(0) == 0 })
		l := &source.outbox.lingering
		l.mu.Lock()
		if len(l.idle) != step.open {
			t.Errorf("after the %s, %d connections are open", step.payload, len(l.idle))
		}
		l.mu.Unlock()
	}
}

func TestANoticeUsesTheConnectionsOfItsAddresseesLookUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, homeCount, steady)
	addressee := w.device(newDevice())
	sender := w.device(newDevice(), func(c *Config) { c.Role, c.timing.attempt, c.timing.hedge = RoleSource, patience, patience }) // It makes no second link.
	w.awaitHomes(addressee.person(), cardParcel, 1)
	card := must(sender.LookupAddressee(t.Context(), addressee.person()))(t)
	sender.record(func() { sender.dials = 0 })
	notify(t, sender, card, "grant")
	addressee.await("grant")
	eventually(t, "the outbox to empty", func() bool { return sender.outbox.count(0) == 0 })
	sender.record(func() {
		if sender.dials > 0 {
			t.Errorf("the notice took %d dials", sender.dials)
		}
	})
}
