package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// A busy host's half of a comparison waits in its queue, while its listings pass. It then seems to lack what it has listed since.
// Here that half is from when it held nothing.
func TestAHostsOldWordDoesNotMakeAWriteMissing(t *testing.T) {
	d := newDesk(t, 1)
	d.bert.setBudget(1)
	d.converge(5 * time.Second)
	var link *end
	var old []byte
	d.w.net.withhold = func(from *end, frame []byte) bool {
		channel, message, _ := protocol.Decode(frame)
		if _, is := message.(*protocol.Item); is && from.owner == d.hosts[0] && from.other.owner == d.bert {
			link, old = from, bytes.Join(protocol.Encode(channel, &protocol.Compare{Set: protocol.Set{Scope: d.root}, Data: new(digest.Set).Probe()}), nil)
		}
		return false
	}
	first := d.story(d.ann, 2_000_000)
	d.w.within(20*time.Second, "it is listed", func() bool { return d.bert.has(d.id, first.entry.Version) })
	d.w.net.withhold = nil
	d.w.within(20*time.Second, "his edit is saved", d.story(d.bert, 3000).isSaved)
	d.w.onAudit = func(p *peer, a replicate.Audit) {
		if a.Kind == replicate.AuditForgotten || a.Item != nil && a.Item.Kind == item.Erasure {
			t.Errorf("%s gives up a write that the host has", p)
		}
	}
	for range 6 {
		link.transmit(old)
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
