package gate

import (
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Facts is where a Port finds out what its peer knows. Whoever offers a message has no say in that.
// The methods are called under the lock that guards the graphs, and return the zero View for what is unknown.
type Facts interface {
	// OfChannel is for a message on one of the connection's channels.
	OfChannel(protocol.Channel) View
	// OfSpace is for a blob that was asked for by its hash: the view of the channel that carries its space.
	OfSpace(authority.SpaceID) View
	// OfPublic is for a version of a public document.
	OfPublic(version *item.Item) View
	// Rejudged is for a write under way, whose channel may have closed: the view that admitted it, with the records as they are now.
	Rejudged(View) View
}

// Consult gives a port its one source of facts, for good. Until then it lets out nothing about any space.
func (p *Port) Consult(facts Facts) {
	if p.facts != nil {
		panic("gate: a port was given facts twice")
	}
	p.facts = facts
}

func (p *Port) viewFor(ch protocol.Channel, m protocol.Message) View {
	if p.facts == nil {
		return View{}
	}
	switch m := m.(type) {
	case *protocol.Public:
		return p.facts.OfPublic(m.Version)
	case *protocol.Blob:
		return p.facts.OfSpace(m.Item.Space)
	default:
		return p.facts.OfChannel(ch)
	}
}

// Foresee predicts the verdict on an item of a scope that has yet to be read from the disk. It lets nothing out.
func (v View) Foresee(to identity.DeviceID, scope authority.ScopeID, kind item.Kind, live bool) Verdict {
	if live {
		v.Agreed, v.Paused = v.Agreed || v.AgreedOnCuts, false // Rules 3 and 4.
	}
	if kind.Carried() {
		return v.content(to, scope)
	}
	return v.Content(to, scope)
}

// ForeseeAnswer predicts the verdict on a blob that goes out after the sender's records. It lets nothing out.
func (v View) ForeseeAnswer(to identity.DeviceID, scope authority.ScopeID) Verdict {
	v.Agreed = true
	return v.Content(to, scope)
}
