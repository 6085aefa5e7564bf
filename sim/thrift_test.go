package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/crashfs"
)

// countSent counts the messages of one type that are sent from now on.
func countSent[M protocol.Message](w *world) *int {
	count := new(int)
	w.onSend = func(_, _ *peer, m protocol.Message) {
		if _, is := m.(M); is {
			*count++
		}
	}
	return count
}

func TestHostsThatBothLackAWitnessDoNotCompareWithoutEnd(t *testing.T) {
	w := newWorld(t, 1)
	hosts := []*peer{w.host("host0"), w.host("host1"), w.host("host2")}
	s := w.space(w.person("owner"), hosts...)
	w.run(2 * time.Second)
	s.owner.crash()
	hosts[2].crash()
	var records []*authority.Record
	for g := hosts[0].graphs[s.id]; len(records) < g.Len(); {
		records = append(records, g.At(len(records)))
	}
	for _, p := range hosts[:2] {
		p.replaceDisk(crashfs.New(1))
		w.must(p.node.ImportRecords(records))
		p.settle()
		w.run(300 * time.Millisecond)
	}
	sent := countSent[*protocol.Compare](w)
	if w.run(20 * time.Second); *sent > 40 {
		t.Errorf("two hosts with nothing to compare began %d comparisons in 20 s", *sent)
	}
}

func TestAnEnvelopeThatIsOnlyLateIsNotMadeAgain(t *testing.T) {
	d := newDesk(t, 3)
	w := d.w
	var last *peer
	for i := range 100 { // So many readers that each gets an envelope of its own.
		last = w.person(fmt.Sprint("reader", i))
		w.must(d.grant(d.owner, last, d.root, authority.Read))
		last.crash()
		last.hostile, w.peers = true, w.peers[:len(w.peers)-1]
	}
	d.write(d.owner, d.root, "before")
	d.converge(10 * time.Second)
	w.net.withhold = func(from *end, frame []byte) bool {
		_, m, _ := protocol.Decode(frame)
		sent, ok := m.(*protocol.Item)
		return ok && sent.Item.Kind == item.Envelope && from.other.owner == d.bert
	}
	w.must(d.remove(d.owner, last, d.root))
	after := d.save(d.owner, d.root, "after")
	w.run(500 * time.Millisecond)
	made, asked := d.count(d.hosts[0], item.Envelope), countSent[*protocol.WantKeys](w)
	w.run(5 * time.Second)
	if now := d.count(d.hosts[0], item.Envelope); now != made || *asked == 0 {
		t.Errorf("%d questions made %d more envelopes", *asked, now-made)
	}
	w.within(20*time.Second, "others make one in the end", func() bool { return d.count(d.hosts[0], item.Envelope) > made })
	w.net.withhold = nil
	w.within(10*time.Second, "it is read", func() bool { return d.bert.announced[after.entry.Version] })
}
