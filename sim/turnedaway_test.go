package sim

import (
	"bytes"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
)

// listOnce has the first copy of a write that is sent to a peer go without its blobs, and through alter. What the peer asks for is held up.
func (w *world) listOnce(wr *write, to *peer, alter func(frame []byte)) {
	listed := false
	w.net.withhold = func(from *end, frame []byte) bool {
		channel, m, _ := protocol.Decode(frame)
		if _, asks := m.(*protocol.Want); asks && from.owner == to {
			w.after(5*time.Second, func() { from.transmit(frame) })
			return true
		}
		it, is := m.(*protocol.Item)
		if !is || listed || from.other.owner != to || it.Item.ID != wr.entry.Version {
			return false
		}
		bare := bytes.Join(protocol.Encode(channel, &protocol.Item{Flags: it.Flags | protocol.Bare, Item: it.Item}), nil)
		alter(bare)
		from.transmit(bare)
		listed = true
		return true
	}
}

func (d *desk) mustHaveOnceCurrent(p *peer, wr *write) {
	d.w.t.Helper()
	d.w.within(time.Minute, "it is current", func() bool {
		return p.graphs[d.id] != nil && (p.node.Freshness(d.id, d.root).State.UpToDate() || p.node.SpaceFreshness(d.id).State.UpToDate())
	})
	if !p.has(d.id, wr.entry.Version) {
		d.w.t.Errorf("%s calls itself current without the version", p)
	}
}

// A learner is sent items without their blobs, as any device is. One can arrive when it has become a host, which takes none so.
func TestANewHostIsNotCurrentWithoutAVersionThatCameBare(t *testing.T) {
	d := newDesk(t, 1)
	story, newcomer := d.story(d.ann, 3000), d.w.host("newcomer")
	d.w.run(20 * time.Second)
	d.w.listOnce(story, newcomer, func([]byte) {})
	d.w.must(d.grant(d.owner, newcomer, d.root, authority.Hold))
	d.mustHaveOnceCurrent(newcomer, story)
}

func TestADeviceIsNotCurrentWithoutAVersionWhoseListingWasDamaged(t *testing.T) {
	d := newDesk(t, 1)
	d.w.run(20 * time.Second)
	d.bert.crash()
	story := d.story(d.ann, 3000)
	d.w.run(time.Minute)
	signed := d.w.items[story.entry.Version].Raw
	d.w.listOnce(story, d.bert, func(frame []byte) { frame[bytes.Index(frame, signed)+len(signed)-5] ^= 1 })
	d.bert.start()
	d.mustHaveOnceCurrent(d.bert, story)
}
