package gate_test

import (
	"bytes"
	"reflect"
	"testing"

	"harborline/internal/sync/gate"
	"harborline/internal/sync/protocol"
)

// recording is a connection that keeps the last frame that was written.
type recording struct {
	stuck
	frame []byte
}

func (c *recording) WriteFrames(frames [][][]byte) error {
	c.frame = bytes.Join(frames[len(frames)-1], nil)
	return nil
}

func TestASumGoesOnlyWhereAComparisonWould(t *testing.T) {
	s := newStory(t)
	s.expect(&protocol.Progress{}, s.host, s.reporter, s.colleague, s.former, s.stranger)
	s.expect(&protocol.Progress{Notes: []protocol.Note{{Set: protocol.Set{Scope: s.desk}}}}, s.host, s.reporter)
	s.expect(&protocol.Progress{Notes: []protocol.Note{{Set: protocol.Set{Scope: s.desk, Envelopes: true}}}}, s.host)
}

func TestOnlyAHostIsToldWhomAPushHasReached(t *testing.T) {
	s := newStory(t)
	s.expect(&protocol.Reached{Scope: s.desk}, s.host)
}

func TestEachNoteOfAProgressIsJudgedByItsOwnChannel(t *testing.T) {
	s := newStory(t)
	root := protocol.Note{Channel: 1, Set: protocol.Set{Scope: s.g.Space().Root()}}
	desk := protocol.Note{Channel: 1, Set: protocol.Set{Scope: s.desk}}
	elsewhere := protocol.Note{Channel: 2, Set: root.Set}
	m := &protocol.Progress{Since: 5, Notes: []protocol.Note{desk, root, elsewhere}}
	for held, want := range map[lease][]protocol.Note{true: {root}, false: nil} {
		conn, view := &recording{stuck: stuck{peer: s.colleague.ID()}}, s.view()
		port := gate.NewPort(conn)
		view.Lease = held
		port.Consult(oneChannel{view})
		if got := port.Offer(0, m); got != gate.Drop {
			t.Errorf("notes were let out unjudged: %v", got)
		}
		refused := port.OfferProgress(m)
		if err := port.Flush(); err != nil {
			t.Fatal(err)
		}
		sent := bytes.Join(protocol.Encode(0, &protocol.Progress{Since: 5, Notes: want}), nil)
		if !bytes.Equal(conn.frame, sent) || len(refused) != 3-len(want) || !reflect.DeepEqual(refused[0], desk) {
			t.Errorf("with lease %v, it wrote %x and refused %v", held, conn.frame, refused)
		}
	}
}

func TestCutOvertakesAProgressUnderWay(t *testing.T) {
	s := newStory(t)
	conn := &stuck{peer: s.reporter.ID(), writing: make(chan struct{}), closed: make(chan struct{})}
	port := gate.NewPort(conn)
	port.Consult(oneChannel{s.view()})
	port.OfferProgress(&protocol.Progress{Notes: []protocol.Note{{Channel: 1, Set: protocol.Set{Scope: s.desk}}}})
	go func() { _ = port.Flush() }()
	<-conn.writing
	s.remove(s.reporter)
	if port.Recall(); !conn.returned {
		t.Fatal("the cut counted as seen while a sum was on its way to the removed device")
	}
}
