package sim

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// puppet is a connection to a peer on which the test says what it likes, with a device's key.
type puppet struct {
	as     *peer
	to     *peer
	link   *replicate.Link
	heard  [][]byte
	closed bool
}

func (p *puppet) Peer() identity.DeviceID  { return p.as.id }
func (*puppet) ReadFrame() ([]byte, error) { return nil, io.EOF }
func (p *puppet) Received() uint64         { return uint64(p.as.w.now.UnixNano()) }
func (p *puppet) Close() error             { p.closed = true; return nil }

func (p *puppet) WriteFrames(frames [][][]byte) error {
	for _, pieces := range frames {
		frame := bytes.Join(pieces, nil)
		p.to.sent(p.as, frame)
		p.heard = append(p.heard, frame)
	}
	return nil
}

// connect stops a device, and connects to a peer in its name, or is dialled by it.
func connect(as, to *peer, dialled bool) *puppet {
	if as.node != nil {
		as.crash()
	}
	p := &puppet{as: as, to: to}
	p.link = to.node.Attach(gate.NewPort(p), dialled)
	return p
}

// impersonate connects, and opens a space.
func impersonate(as, to *peer, space authority.SpaceID) *puppet {
	p := connect(as, to, false)
	as.w.must(p.say(1, &protocol.Open{Space: space, Mode: protocol.Full}))
	var heads []authority.RecordID
	if g := as.graphs[space]; g != nil {
		heads = g.Heads()
	}
	as.w.must(p.say(1, &protocol.Heads{Heads: heads}))
	return p
}

func (p *puppet) say(ch protocol.Channel, m protocol.Message) error {
	err := p.link.Receive(bytes.Join(protocol.Encode(ch, m), nil))
	if err != nil {
		p.link.Close()
	}
	p.to.node.Commit()
	for more := true; more; {
		more, _ = p.link.Pump()
	}
	return err
}

// answers returns all that the peer says to a message.
func (p *puppet) answers(ch protocol.Channel, m protocol.Message) []byte {
	p.heard = nil
	p.as.w.must(p.say(ch, m))
	return bytes.Join(p.heard, nil)
}

func TestKnowingAnIDGrantsNothing(t *testing.T) {
	w, n := newNewsroom(t, 3)
	group := n.group(n.owner)
	w.must(n.grant(n.owner, n.ben, group, authority.Read))
	secret := n.save(n.owner, group, "secret")
	n.converge(5 * time.Second)
	w.must(n.remove(n.owner, n.ben, n.root))
	n.converge(5 * time.Second)
	host, doc, fake := n.hosts[0], secret.entry, item.BlobID{1}

	for _, as := range []*peer{w.person("stranger"), n.ada, n.ben} {
		p := impersonate(as, host, n.id)
		absent := p.answers(0, &protocol.Fetch{Blob: fake})
		for _, resource := range []item.ResourceID{{}, doc.Resource} {
			if got := p.answers(0, &protocol.Fetch{Resource: resource, Blob: doc.Blobs[0]}); !bytes.Equal(got, absent) {
				t.Errorf("%s can tell a real hash from a made-up one", as)
			}
		}
		for _, priority := range []protocol.Priority{protocol.Later, protocol.Soon, protocol.Sooner} {
			madeUp := item.ID{1}
			refusal := bytes.ReplaceAll(p.answers(1, &protocol.WantBlobs{Priority: priority, IDs: []item.ID{madeUp}}), madeUp[:], doc.Version[:])
			if got := p.answers(1, &protocol.WantBlobs{Priority: priority, IDs: []item.ID{doc.Version}}); !bytes.Equal(got, refusal) || as != n.ada && len(got) > 0 {
				t.Errorf("%s can tell a real item from a made-up one, or is answered though it is no member", as)
			}
		}
		for _, m := range []protocol.Message{&protocol.Want{IDs: []item.ID{doc.Version}},
			&protocol.WantAhead{Resource: doc.Resource, IDs: []item.ID{doc.Version}}, &protocol.WantHistory{Resource: doc.Resource}, &protocol.WantPreview{Scope: group},
			&protocol.Compared{Set: protocol.Set{Scope: group}, Ask: true},
			&protocol.Hint{Scope: group, IDs: []item.ID{doc.Version}}} {
			if got := p.answers(1, m); len(got) > 0 {
				t.Errorf("%s got an answer to %T", as, m)
			}
		}
	}
	member := impersonate(n.owner, host, n.id)
	if got := member.answers(0, &protocol.Fetch{Blob: doc.Blobs[0]}); len(got) < len(secret.content) {
		t.Error("the owner could not fetch the blob either, so the test shows nothing")
	}
}

func TestStrangerCannotTellWhetherASpaceIsHeld(t *testing.T) {
	w, n := newNewsroom(t, 1)
	stranger := w.person("stranger")
	held, unheld := impersonate(stranger, n.hosts[0], n.id), impersonate(stranger, n.hosts[0], authority.SpaceID{1})
	if !slices.EqualFunc(held.heard, unheld.heard, bytes.Equal) {
		t.Errorf("about a held space it hears %x, and about another %x", held.heard, unheld.heard)
	}
}

func TestBadItemsAreNeverStored(t *testing.T) {
	w, n := newNewsroom(t, 1)
	reader := w.person("reader")
	w.must(n.grant(n.owner, reader, n.root, authority.Read))
	n.converge(5 * time.Second)
	host := n.hosts[0]
	model, payload, err := host.node.Reader.Load(n.id, n.writes[0].entry.Version)
	w.must(err)
	writerStamp, err := n.ada.node.Stamp(n.id, n.root, authority.Write)
	w.must(err)
	readerStamp, err := reader.node.Stamp(n.id, n.root, authority.Read)
	w.must(err)
	forge := func(as *peer, stamp item.Stamp, change func(*protocol.Item, *item.Body)) *protocol.Item {
		m, body := &protocol.Item{Flags: protocol.Live | protocol.WantReceipt, Payload: payload}, model.Body
		body.Stamp, body.Nonce = stamp, identity.NewSeed()
		change(m, &body)
		m.Item, err = item.Sign(as.device, body)
		w.must(err)
		return m
	}
	same := func(*protocol.Item, *item.Body) {}
	forged := forge(n.ada, writerStamp, same)
	forged.Item.Raw[len(forged.Item.Raw)-1] ^= 1
	stranger := w.person("stranger")

	cases := map[string]struct {
		as *peer
		m  *protocol.Item
	}{
		"a reader's version":         {reader, forge(reader, readerStamp, same)},
		"under another's grant":      {reader, forge(reader, writerStamp, same)},
		"a stranger's":               {stranger, forge(stranger, writerStamp, same)},
		"a bad signature":            {n.ada, forged},
		"citing a blob it lacks":     {n.ada, forge(n.ada, writerStamp, func(m *protocol.Item, _ *item.Body) { m.Payload = nil })},
		"half of its blob":           {n.ada, forge(n.ada, writerStamp, func(m *protocol.Item, _ *item.Body) { m.Payload = payload[:100] })},
		"blobs that it does not own": {n.ada, forge(n.ada, writerStamp, func(_ *protocol.Item, b *item.Body) { b.Blobs = nil })},
		"before its parent":          {n.ada, forge(n.ada, writerStamp, func(_ *protocol.Item, b *item.Body) { b.Parents = []item.ID{{1}} })},
		"before its records":         {n.ada, forge(n.ada, writerStamp, func(_ *protocol.Item, b *item.Body) { b.Heads = []authority.RecordID{{1}} })},
		"needing another document":   {n.ada, forge(n.ada, writerStamp, func(_ *protocol.Item, b *item.Body) { b.Needs = []item.ID{model.ID} })},
	}
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		c := cases[name]
		_ = impersonate(c.as, host, n.id).say(1, c.m) // Refusing the item and ignoring it are both right.
		w.run(time.Second)
		if host.stored[c.m.Item.ID] != 0 || n.ben.received[c.m.Item.ID] > 0 {
			t.Errorf("%s: it was stored or passed on", name)
		}
	}
	good := forge(n.ada, writerStamp, same)
	w.must(impersonate(n.ada, host, n.id).say(1, good))
	if host.stored[good.Item.ID] == 0 {
		t.Error("a good item was not stored either, so the test shows nothing")
	}
}

func TestAnnouncingWithoutDeliveringStallsASpaceOnlyBriefly(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.ben.crash()
	missed := n.save(n.owner, n.root, "missed")
	liar := impersonate(n.ada, n.hosts[0], n.id)
	w.must(liar.say(1, &protocol.Heads{Heads: []authority.RecordID{{1}}}))
	n.hosts[0].settle()
	for _, p := range w.peers {
		p.hidden = true
	}
	n.ben.start()
	live := n.write(n.owner, n.root, "live")
	w.within(100*time.Millisecond, "a live write passes", live.savedAndReaches(n.cam))
	if w.until(time.Second, missed.reaches(n.ben)) {
		t.Fatal("the host served stored content while it knew of records that it lacked")
	}
	w.within(3*time.Second, "the pause ends", missed.reaches(n.ben))
}
