package protocol

import (
	"errors"
	"iter"

	"harborline/internal/sync/item"
)

// Envelopes is a run of envelopes in one frame. Half of each is the same as in the others, and is packed away.
// A new key reaches the last of a wide scope's readers only as fast as its maker can upload these. See journal/wide-spaces.md.
type Envelopes struct {
	Flags ItemFlags
	List  []*item.Item
}

var errNoEnvelope = errors.New("another kind of item among envelopes")

// Gather returns the envelopes at the start of some messages as one message, or nil if they are too few to gain by that.
func Gather(messages iter.Seq[Message]) *Envelopes {
	var run Envelopes
	for m := range messages {
		it, isItem := m.(*Item)
		if !isItem || it.Item.Kind != item.Envelope || len(it.Item.Raw) > maxPackedEnvelope ||
			len(run.List) > 0 && it.Flags != run.Flags || len(run.List) == maxEnvelopes {
			break
		}
		run.Flags, run.List = it.Flags, append(run.List, it.Item)
	}
	if len(run.List) < minEnvelopes {
		return nil
	}
	return new(run)
}

// Each yields a message, or for a run of envelopes the messages that it stands for.
func Each(m Message) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		run, isRun := m.(*Envelopes)
		if !isRun {
			yield(m)
			return
		}
		for _, it := range run.List {
			if !yield(&Item{Flags: run.Flags, Item: it}) {
				return
			}
		}
	}
}

func (*Envelopes) tag() tag { return tagEnvelopes }

func (m *Envelopes) encode(b []byte) ([]byte, [][]byte) {
	raws := make([][]byte, len(m.List))
	for i, it := range m.List {
		raws[i] = it.Raw
	}
	return appendPacked(append(b, byte(m.Flags)), appendList(nil, raws)), nil
}

func (d *decoder) envelopes() *Envelopes {
	m := &Envelopes{Flags: ItemFlags(d.Uint8())}
	plain := unpack(d.Rest())
	count := plain.Count(4)
	for plain.limit("envelopes", count, maxEnvelopes); len(m.List) < count && plain.err == nil; {
		it := plain.item()
		if m.List = append(m.List, it); it != nil && it.Kind != item.Envelope {
			plain.err = errNoEnvelope
		}
	}
	if d.err = plain.err; d.err == nil && !plain.Done() {
		d.err = errPacking
	}
	return m
}
