package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// A busy host's half of a comparison waits in its queue, while its listings pass. It then seems to lack what it has listed since.
func TestAHostsOldWordDoesNotMakeAWriteMissing(t *testing.T) {
	d := newDesk(t, 1)
	d.bert.setBudget(1)
	d.converge(5 * time.Second)
	d.w.net.split(d.bert)
	d.write(d.bert, d.root, "his own")
	d.bert.node.Commit()
	d.bert.crash()
	d.w.within(10*time.Second, "a write is saved", d.write(d.ann, d.root, "other").isSaved)
	var link *end
	var old [][]byte
	d.w.net.withhold = func(from *end, frame []byte) bool {
		_, message, _ := protocol.Decode(frame)
		if m, is := message.(*protocol.Compare); is && !m.Set.Envelopes && from.owner == d.hosts[0] && from.other.owner == d.bert {
			link, old = from, append(old, bytes.Clone(frame))
		}
		return false
	}
	d.w.net.heal()
	d.bert.start()
	d.w.run(10 * time.Second)
	if d.w.net.withhold = nil; len(old) == 0 {
		t.Fatal("nothing was compared")
	}
	first := d.story(d.ann, 2_000_000)
	d.w.within(20*time.Second, "it is listed", func() bool { return d.bert.has(d.id, first.entry.Version) })
	d.w.within(20*time.Second, "his edit is saved", d.story(d.bert, 3000).isSaved)
	d.w.onAudit = func(p *peer, a replicate.Audit) {
		if a.Kind == replicate.AuditForgotten || a.Item != nil && a.Item.Kind == item.Erasure {
			t.Errorf("%s gives up a write that the host has", p)
		}
	}
	for range 6 {
		for _, frame := range old {
			link.transmit(frame)
		}
		d.w.run(9 * time.Second)
	}
}

func TestContentThatNobodyErasedIsNotCalledGone(t *testing.T) {
	d := newDesk(t, 1)
	lost := d.listedAndLost()
	edit := d.story(d.bert, 3000)
	d.returnWithEmptyDisks()
	d.w.within(3*time.Minute, "the edit arrives", edit.reaches(d.owner))
	if _, err := d.owner.node.Reader.Blob(d.id, lost.entry.Resource, lost.entry.Version, 0); !errors.Is(err, replicate.ErrContentAway) {
		t.Errorf("a reader is told: %v", err)
	}
}
