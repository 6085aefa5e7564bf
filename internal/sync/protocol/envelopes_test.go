package protocol_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// fanOut returns the envelopes of one key, and its epoch.
func fanOut(t *testing.T, readers int) (envelopes []protocol.Message, epoch *item.Item) {
	t.Helper()
	maker := identity.NewDevice(identity.NewRecovery())
	sign := func(body item.Body) *item.Item {
		body.Stamp = item.Stamp{Space: authority.SpaceID(maker.Person()), Scope: authority.ScopeID(maker.Person()), Heads: []authority.RecordID{{1}}}
		body.Sealed = make([]byte, 80)
		_, _ = rand.Read(body.Sealed)
		it, err := item.Sign(maker, body)
		if err != nil {
			t.Fatal(err)
		}
		return it
	}
	epoch = sign(item.Body{Kind: item.Epoch})
	for range readers {
		envelopes = append(envelopes, &protocol.Item{Flags: protocol.Bulk, Item: sign(item.Body{Kind: item.Envelope, Epoch: epoch.ID, To: identity.NewSeed()})})
	}
	return envelopes, epoch
}

func TestARunOfEnvelopesArrivesWholeInFewerBytes(t *testing.T) {
	envelopes, _ := fanOut(t, 40)
	frame, size := encode(1, protocol.Gather(slices.Values(envelopes))), 0
	_, m, err := protocol.Decode(frame)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(slices.Collect(protocol.Each(m)), envelopes, func(got, sent protocol.Message) bool {
		size += len(encode(1, sent))
		return bytes.Equal(encode(1, got), encode(1, sent))
	}) {
		t.Error("they came back changed")
	}
	if len(frame) > size*6/10 {
		t.Errorf("%d bytes were packed into %d", size, len(frame))
	}
}

func TestARunOfEnvelopesEndsAtAnyOtherMessage(t *testing.T) {
	envelopes, epoch := fanOut(t, 20)
	for _, other := range []protocol.Message{nil, &protocol.Hint{}, &protocol.Item{Flags: protocol.Bulk, Item: epoch},
		&protocol.Item{Flags: protocol.Live, Item: envelopes[0].(*protocol.Item).Item}} {
		if run := protocol.Gather(slices.Values(slices.Insert(slices.Clone(envelopes), 10, other))); len(run.List) != 10 {
			t.Errorf("with a %T after ten, the run has %d", other, len(run.List))
		}
	}
}

func TestABadRunOfEnvelopesIsRefused(t *testing.T) {
	envelopes, epoch := fanOut(t, 200)
	full := protocol.Gather(slices.Values(envelopes))
	frame := encode(1, full)
	if _, _, err := protocol.Decode(frame); err != nil {
		t.Fatal(err)
	}
	for name, bad := range map[string][]byte{
		"one too many":    encode(1, &protocol.Envelopes{List: append(slices.Clone(full.List), full.List[0])}),
		"another kind":    encode(1, &protocol.Envelopes{List: []*item.Item{full.List[0], epoch}}),
		"no item":         encode(1, &protocol.Envelopes{List: []*item.Item{{Raw: []byte("rubbish")}}}),
		"cut short":       frame[:len(frame)/2],
		"with a tail":     append(slices.Clone(frame), 0),
		"with no packing": frame[:6],
	} {
		if _, _, err := protocol.Decode(bad); !errors.Is(err, protocol.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
