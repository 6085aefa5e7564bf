package mesh

import (
	"testing"
	"time"

	"harborline/internal/base/osfile"
)

// backdate makes the parcels in a stopped peer's folder look as they would to a clock that is a year fast.
func (p *peer) backdate(t *testing.T, dir string) {
	t.Helper()
	found := 0
	ok(t, readAll(p.Mesh, dir, p.discard, func(path string, saved savedParcel) {
		saved.Time = time.Now().AddDate(-1, 0, 0).Unix()
		ok(t, p.writeState(path, saved, osfile.Durable))
		found++
	}))
	if found == 0 {
		t.Fatal("it has no parcels")
	}
}

func TestAFastClockLosesNoNotice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, steady)
	host, sender, receiver := w.hosts[0], w.device(newDevice()), w.device(newDevice())
	receiver.stop()
	notify(t, sender, receiver.Card(), "in a mailbox")
	sender.awaitSent()
	host.stop()
	notify(t, sender, receiver.Card(), "in an outbox")
	sender.stop()
	host.backdate(t, host.office.dir)
	sender.backdate(t, sender.config.OutboxDir)
	host.start()
	sender.start()
	receiver.start().await("in a mailbox")
	receiver.await("in an outbox")
}
