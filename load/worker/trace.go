package worker

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/load/measure"
)

// Cargo is a kind of traffic.
type Cargo int

// The kinds of traffic that peers send, and then Useful, which is the items that were new to the peer that received them.
const (
	LiveItems Cargo = iota
	LateItems
	Listings
	Keys
	Records
	Talk
	Useful
	Cargoes
	// pieces count as LiveItems.
	pieces
)

func (c Cargo) String() string {
	return [...]string{"sent: live writes", "sent: backlogs and repairs", "sent: versions without their blobs", "sent: keys and notes", "sent: records", "sent: all other messages", "received: documents that were new"}[c]
}

// traffic counts a worker's bytes by kind.
type traffic struct {
	bytes [Cargoes]atomic.Int64
	// kinds has each type of message that has been sent, by its first byte.
	kinds [256]atomic.Pointer[kind]
}

// kind is a type of message.
type kind struct {
	name  string
	cargo Cargo
	sent  atomic.Int64
}

func (t *traffic) messages() map[string]int64 {
	counts := map[string]int64{}
	for i := range t.kinds {
		if k := t.kinds[i].Load(); k != nil {
			counts[k.name] += k.sent.Load()
		}
	}
	return counts
}

func (t *traffic) totals() (totals [Cargoes]int64) {
	for i := range totals {
		totals[i] = t.bytes[i].Load()
	}
	return totals
}

func (t *traffic) kindOf(frame [][]byte) *kind {
	known := &t.kinds[frame[0][0]]
	if known.Load() == nil {
		_, m, _ := protocol.Decode(slices.Concat(frame...)) // The checker reports a frame that cannot be read.
		k := &kind{name: strings.TrimPrefix(fmt.Sprintf("%T", m), "*protocol."), cargo: Talk}
		switch m.(type) {
		case *protocol.Envelopes:
			k.cargo = Keys
		case *protocol.Item:
			k.cargo = LiveItems
		case *protocol.Piece:
			k.cargo = pieces
		case *protocol.RawRecords:
			k.cargo = Records
		}
		known.CompareAndSwap(nil, k)
	}
	return known.Load()
}

// itemFlagsAt is where a frame's first piece has the flags of an item: after the type and the channel.
const itemFlagsAt = 5

// traceSent counts a frame that is about to be written, and logs it if it is a version with its blobs.
func (m *member) traceSent(to identity.DeviceID, frame [][]byte) {
	k := m.traffic.kindOf(frame)
	k.sent.Add(1)
	cargo := k.cargo
	switch cargo {
	case pieces:
		cargo = LiveItems
		if _, last, _ := protocol.Decode(frame[0]); last != nil && !last.(*protocol.Piece).More { // The head of a later piece decodes alone.
			m.observed.Add(measure.Observation{Kind: measure.Sent, Peer: m.id, At: m.now(), Item: measure.TagOf(last.(*protocol.Piece).ID), Other: measure.TagOf(to)})
		}
	case LiveItems:
		flags := protocol.ItemFlags(frame[0][itemFlagsAt])
		it, err := item.Parse(frame[1])
		o := measure.Observation{Kind: measure.Sent, Peer: m.id, At: m.now(), Other: measure.TagOf(to)}
		switch {
		case err != nil || !it.Kind.OfDocument():
			cargo = Keys
		case flags&protocol.Bare != 0:
			cargo = Listings
		case flags&protocol.Live == 0:
			cargo, o.ID = LateItems, measure.Asked
		}
		if cargo <= LateItems && it.Kind == item.Version {
			o.Item = measure.TagOf(it.ID)
			m.observed.Add(o)
		}
	}
	for _, piece := range frame {
		m.traffic.bytes[cargo].Add(int64(len(piece)))
	}
}

// traceHeld logs a version's arrival, and its being stored.
func (m *member) traceHeld(a replicate.Audit) {
	if a.Item == nil || !a.Item.Kind.OfDocument() {
		return
	}
	o := measure.Observation{Peer: m.id, At: m.now(), Item: measure.TagOf(a.ID)}
	switch a.Kind {
	case replicate.AuditArrived:
		o.Kind, o.Other = measure.Arrived, measure.TagOf(a.Peer)
		m.traffic.bytes[Useful].Add(int64(len(a.Item.Raw) + a.Item.PayloadSize()))
	case replicate.AuditItem:
		m.tracePart(o, a.Item)
		if o.Kind = measure.Stored; len(a.Item.Parents) > 0 {
			o.Other = measure.TagOf(a.Item.Parents[0])
		}
	default:
		return
	}
	if a.Item.Kind == item.Version {
		m.observed.Add(o)
	}
}

func (m *member) tracePart(o measure.Observation, it *item.Item) {
	o.Kind, o.ID = measure.PartStored, int32(len(it.Blobs))
	if len(it.Needs) > 0 {
		o.Other = measure.TagOf(it.Needs[0])
	}
	if it.Kind == item.Part || len(it.Needs) > 0 && len(it.Parents) == 0 {
		m.observed.Add(o)
	}
}
