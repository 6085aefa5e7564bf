package gate_test

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// oneChannel is the facts of a connection that has only channel 1.
type oneChannel struct{ view gate.View }

func (f oneChannel) OfChannel(ch protocol.Channel) gate.View {
	if ch == 1 {
		return f.view
	}
	return gate.View{}
}

func (oneChannel) OfSpace(authority.SpaceID) gate.View { return gate.View{} }
func (oneChannel) OfPublic(*item.Item) gate.View       { return gate.View{} }

func (f oneChannel) Rejudged(v gate.View) gate.View {
	v.Graph = f.view.Graph
	return v
}

func TestAPortGoesOnlyByItsOwnFacts(t *testing.T) {
	s := newStory(t)
	port, m := gate.NewPort(&stuck{peer: s.reporter.ID()}), s.item(nil)
	if got := port.Offer(1, m); got != gate.Drop {
		t.Errorf("with no facts: %v", got)
	}
	port.Consult(oneChannel{s.view()})
	if got := port.Offer(2, m); got != gate.Drop {
		t.Errorf("on another channel: %v", got)
	}
	if got := port.Offer(1, &protocol.Blob{Item: m.Item}); got != gate.Drop {
		t.Errorf("a blob was judged by the channel that its sender chose: %v", got)
	}
	if got := port.Offer(1, m); got != gate.Send {
		t.Errorf("on its channel: %v", got)
	}
	defer func() {
		if recover() == nil {
			t.Error("the facts were replaced")
		}
	}()
	port.Consult(oneChannel{})
}
