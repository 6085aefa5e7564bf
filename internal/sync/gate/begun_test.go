package gate_test

import (
	"testing"

	"harborline/internal/net/wire"
	"harborline/internal/sync/gate"
)

// halfFull is a stuck connection that has taken part of each write at once.
type halfFull struct{ *stuck }

func (halfFull) AtHand() bool { return false }

func (c halfFull) BeginParts([]wire.Part) (rest func() error) {
	return func() error { return c.WriteFrames(nil) }
}

func TestCutOvertakesTheRestOfAWrite(t *testing.T) {
	s := newStory(t)
	conn := &stuck{peer: s.reporter.ID(), writing: make(chan struct{}), closed: make(chan struct{})}
	port := gate.NewPort(halfFull{conn})
	port.Consult(oneChannel{s.view()})
	port.Offer(1, s.item(nil))
	rest := port.BeginFlush()
	s.remove(s.reporter)
	go func() { _ = rest() }()
	if port.Recall(); !conn.returned {
		t.Fatal("the cut counted as seen while the rest of a forbidden write waited")
	}
}
