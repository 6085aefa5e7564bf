package gate_test

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestARelayGetsOnlyDocumentsAndOnlyUnderALease(t *testing.T) {
	s, relay := newStory(t), person()
	_, all, err := s.g.GrantCard(s.owner, relay.Card(), authority.Terms{Scope: s.g.Space().Root(), Level: authority.Hold, Relay: true})
	s.add(must(all, err)...)
	of := func(kind item.Kind, flags protocol.ItemFlags) *protocol.Item {
		m := s.item(func(b *item.Body) {
			if b.Kind = kind; kind != item.Epoch {
				b.Epoch = item.ID{1}
			}
			if kind == item.Envelope {
				b.To = relay.ID()
			}
		})
		m.Flags = flags
		return m
	}
	live, shelf := of(item.Version, protocol.Live), protocol.Set{Scope: s.desk}
	for _, m := range []protocol.Message{of(item.Note, 0), of(item.Epoch, protocol.Live), of(item.Envelope, protocol.Live), &protocol.Blob{Item: live.Item},
		&protocol.Compare{Set: shelf}, &protocol.Hint{Scope: s.desk}, &protocol.Coming{Scope: s.desk}, &protocol.Skip{Scope: s.desk}, &protocol.Confirm{Scope: s.desk}, &protocol.WantKeys{Scope: s.desk},
		&protocol.Preview{Scope: s.desk}, &protocol.WantPreview{Scope: s.desk}} {
		if got := gate.Decide(relay.ID(), s.view(), m); got != gate.Drop {
			t.Errorf("%T %+v: verdict %d", m, m, got)
		}
	}
	lapsed := s.view()
	lapsed.Lease = lease(false)
	forward := &protocol.Forward{To: s.reporter.ID(), IDs: []item.ID{live.Item.ID}}
	unforward := &protocol.Unforward{To: forward.To, IDs: forward.IDs}
	s.expect(forward)
	s.expect(unforward)
	old := of(item.Version, 0)
	carried := map[protocol.Message]gate.Verdict{live: gate.Wait, old: gate.Wait, forward: gate.Drop, unforward: gate.Drop}
	for m, unleased := range carried {
		if with, without := gate.Decide(relay.ID(), s.view(), m), gate.Decide(relay.ID(), lapsed, m); with != gate.Send || without != unleased {
			t.Errorf("%T: verdict %d with a lease, and %d without", m, with, without)
		}
	}
	paused := s.view()
	if paused.Paused = true; gate.Decide(relay.ID(), paused, old) != gate.Wait {
		t.Error("a sender that lacks records gives a relay a stored version")
	}
	for kind := item.Version; kind <= item.Erased; kind++ {
		if sent := s.view().Foresee(relay.ID(), s.desk, kind, true) == gate.Send; sent != (kind == item.Version || kind == item.Part) {
			t.Errorf("an item of kind %d is sent: %t", kind, sent)
		}
	}
	s.remove(relay)
	for m := range carried {
		if got := gate.Decide(relay.ID(), s.view(), m); got != gate.Drop {
			t.Errorf("%T after its removal: verdict %d", m, got)
		}
	}
}

func TestOnlyMembersHearOfCarriersAndTheirLoad(t *testing.T) {
	s := newStory(t)
	for _, m := range []protocol.Message{&protocol.FeedFrom{Carrier: s.host.ID()}, &protocol.Clock{}, &protocol.Carry{}, &protocol.Load{}} {
		s.expect(m, s.host, s.reporter, s.colleague)
	}
}
