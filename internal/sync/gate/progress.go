package gate

import (
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/sync/protocol"
)

// progress decides about notes that are all of one space. With none, a Progress says nothing about any.
func (v View) progress(to identity.DeviceID, m *protocol.Progress) Verdict {
	verdict := Send
	for _, note := range m.Notes {
		verdict = min(verdict, v.shelf(to, note.Set))
	}
	return verdict
}

// OfferProgress is Offer for a message that speaks of many spaces. The gate decides about each note by the facts of its own channel,
// and writes the message with those that it allows. It returns the others.
func (p *Port) OfferProgress(m *protocol.Progress) (refused []protocol.Note) {
	allowed := &protocol.Progress{Since: m.Since, Notes: make([]protocol.Note, 0, len(m.Notes))}
	admitted := make([]admission, 0, len(m.Notes))
	for i, note := range m.Notes {
		one := &protocol.Progress{Notes: m.Notes[i : i+1]}
		if v := p.viewFor(note.Channel, one); Decide(p.peer, v, one) == Send {
			allowed.Notes, admitted = append(allowed.Notes, note), append(admitted, admission{v, one})
		} else {
			refused = append(refused, note)
		}
	}
	p.admit(View{}, allowed, wire.Whole(protocol.Encode(0, allowed)))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.admitted = append(p.admitted, admitted...)
	return refused
}

// Delivered reports whether all that was admitted is known to have reached the other machine.
func (p *Port) Delivered() bool {
	t, tells := p.transport.(wire.Acknowledged)
	p.mu.Lock()
	written := len(p.admitted) == 0
	p.mu.Unlock()
	return tells && written && t.Delivered()
}

// Resent returns the bytes that are known to have been lost on the way, and sent again.
func (p *Port) Resent() uint64 {
	if t, tells := p.transport.(wire.Lossy); tells {
		return t.Resent()
	}
	return 0
}
