package gate_test

import (
	"io"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// story is a space with a host, a reporter who is in the desk group, a colleague
// who is not, a former member and a stranger.
type story struct {
	t                                                  *testing.T
	g                                                  *authority.Graph
	desk                                               authority.ScopeID
	owner, host, reporter, colleague, former, stranger *identity.Device
}

func person() *identity.Device { return identity.NewDevice(identity.NewRecovery()) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newStory(t *testing.T) *story {
	t.Helper()
	s := &story{t: t, owner: person(), host: person(), reporter: person(), colleague: person(), former: person(), stranger: person()}
	s.g = must(authority.New(must(authority.Genesis(s.owner, nil, identity.NewSeed()))))
	root := s.g.Space().Root()
	desk := must(s.g.Group(s.owner, root, identity.NewSeed()))
	s.add(desk)
	s.desk = authority.ScopeID(desk.ID())
	s.grant(s.host, root, authority.Hold)
	s.grant(s.former, s.desk, authority.Write)
	s.remove(s.former)
	s.grant(s.reporter, s.desk, authority.Write)
	s.grant(s.colleague, root, authority.Write)
	return s
}

func (s *story) add(records ...*authority.Record) {
	for _, r := range records {
		if err := s.g.Add(r); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *story) grant(to *identity.Device, scope authority.ScopeID, level authority.Level) {
	card := identity.Card{Person: to.Person(), Devices: []identity.Chain{to.Chain()}}
	_, all, err := s.g.GrantCard(s.owner, card, authority.Terms{Scope: scope, Level: level})
	s.add(must(all, err)...)
}

func (s *story) remove(whom *identity.Device) {
	s.add(must(s.g.Remove(s.owner, authority.Audience{Person: whom.Person()}, s.g.Space().Root(), false))...)
}

func (s *story) view() gate.View { return gate.View{Graph: s.g, Agreed: true, Lease: lease(true)} }

type lease bool

func (l lease) Held() bool { return bool(l) }

// item returns an epoch of the desk, changed as given.
func (s *story) item(change func(*item.Body)) *protocol.Item {
	body := item.Body{Stamp: item.Stamp{Space: s.g.Space(), Scope: s.desk, Heads: s.g.Heads()}, Kind: item.Epoch}
	if change != nil {
		change(&body)
	}
	return &protocol.Item{Item: must(item.Sign(s.owner, body))}
}

// expect checks that exactly the given devices may have a message.
func (s *story) expect(m protocol.Message, allowed ...*identity.Device) {
	s.t.Helper()
	names := map[*identity.Device]string{s.host: "host", s.reporter: "reporter", s.colleague: "colleague", s.former: "former member", s.stranger: "stranger"}
	want := map[*identity.Device]gate.Verdict{}
	for _, d := range allowed {
		want[d] = gate.Send
	}
	for d, name := range names {
		if got := gate.Decide(d.ID(), s.view(), m); got != want[d] {
			s.t.Errorf("%T to the %s: verdict %d, not %d", m, name, got, want[d])
		}
	}
}

func TestContentOfAGroupGoesToItsMembersAndHosts(t *testing.T) {
	s := newStory(t)
	shelf := protocol.Set{Scope: s.desk}
	for _, m := range []protocol.Message{s.item(nil), &protocol.Blob{Item: s.item(nil).Item}, &protocol.Compare{Set: shelf},
		&protocol.Compared{Set: shelf}, &protocol.Hint{Scope: s.desk}, &protocol.Coming{Scope: s.desk}, &protocol.Confirm{Scope: s.desk}, &protocol.WantKeys{Scope: s.desk},
		&protocol.Preview{Scope: s.desk}, &protocol.WantPreview{Scope: s.desk}} {
		s.expect(m, s.host, s.reporter)
	}
	s.expect(s.item(func(b *item.Body) { b.Kind, b.Scope = item.Version, b.Space.Public() }), s.host, s.colleague)
}

func TestEnvelopesGoToTheirAddresseeAndHosts(t *testing.T) {
	s := newStory(t)
	to := func(d *identity.Device) *protocol.Item {
		return s.item(func(b *item.Body) { b.Kind, b.Epoch, b.To = item.Envelope, item.ID{1}, d.ID() })
	}
	s.expect(to(s.reporter), s.host, s.reporter)
	s.expect(to(s.owner), s.host)
	s.expect(to(s.former), s.host)
	s.expect(&protocol.Compare{Set: protocol.Set{Scope: s.desk, Envelopes: true}}, s.host)
}

func TestItemCitingUnknownHeadsOrAnotherSpaceGoesNowhere(t *testing.T) {
	s := newStory(t)
	s.expect(s.item(func(b *item.Body) { b.Heads = []authority.RecordID{{1}} }))
	s.expect(s.item(func(b *item.Body) { b.Space = authority.SpaceID{1} }))
}

func TestFormerMemberGetsItsCutAndNothingLater(t *testing.T) {
	s := newStory(t)
	members := []*identity.Device{s.host, s.reporter, s.colleague}
	known := []*identity.Device{s.host, s.reporter, s.colleague, s.former}
	removal, latest := s.g.Removal(s.former.ID()), s.g.At(s.g.Len()-1)
	s.expect(&protocol.Records{List: []*authority.Record{s.g.At(0), s.g.Record(removal[0])}}, known...)
	s.expect(&protocol.Heads{Standing: protocol.Ready, Heads: removal}, known...)
	s.expect(&protocol.Receipt{}, known...)
	s.expect(&protocol.Open{}, known...)
	s.expect(&protocol.Records{List: []*authority.Record{s.g.At(0), latest}}, members...)
	s.expect(&protocol.Heads{Heads: removal, Landmarks: s.g.Heads()}, members...)
	s.expect(&protocol.Open{Summary: protocol.Summary{1}}, members...)
	s.expect(&protocol.Same{}, members...)
	s.expect(&protocol.Heads{Ask: true}, append(known, s.stranger)...)
	s.expect(&protocol.RawRecords{}) // Unverified bytes are never passed on.
}

func TestStoredContentWaitsUntilTheSenderIsSure(t *testing.T) {
	s := newStory(t)
	stored, live := s.item(nil), s.item(nil)
	live.Flags = protocol.Live
	for _, c := range []struct {
		view         gate.View
		stored, live gate.Verdict
	}{
		{gate.View{Graph: s.g, Agreed: true, Paused: true, Lease: lease(true)}, gate.Wait, gate.Send},
		{gate.View{Graph: s.g, Agreed: true, Lease: lease(false)}, gate.Wait, gate.Wait},
		{gate.View{Graph: s.g, Agreed: true}, gate.Wait, gate.Wait},
		{gate.View{Graph: s.g, Lease: lease(true)}, gate.Wait, gate.Wait},
		{gate.View{Graph: s.g, AgreedOnCuts: true, Lease: lease(true)}, gate.Wait, gate.Send},
		{gate.View{Graph: s.g, AgreedOnCuts: true, Lease: lease(false)}, gate.Wait, gate.Wait},
		{gate.View{Agreed: true, Lease: lease(true), Invited: true}, gate.Drop, gate.Drop},
	} {
		if a, b := gate.Decide(s.reporter.ID(), c.view, stored), gate.Decide(s.reporter.ID(), c.view, live); a != c.stored || b != c.live {
			t.Errorf("%+v: stored %d, live %d", c.view, a, b)
		}
	}
}

// stuck is a connection whose writes block until it is closed.
type stuck struct {
	peer            identity.DeviceID
	writing, closed chan struct{}
	returned        bool
}

func (c *stuck) Peer() identity.DeviceID  { return c.peer }
func (*stuck) ReadFrame() ([]byte, error) { return nil, io.EOF }
func (*stuck) Received() uint64           { return 0 }
func (c *stuck) Close() error             { close(c.closed); return nil }

func (c *stuck) WriteFrames([][][]byte) error {
	close(c.writing)
	<-c.closed
	c.returned = true
	return io.ErrClosedPipe
}

func TestCutOvertakesAWriteUnderWay(t *testing.T) {
	s := newStory(t)
	conn := &stuck{peer: s.reporter.ID(), writing: make(chan struct{}), closed: make(chan struct{})}
	port := gate.NewPort(conn)
	port.Consult(oneChannel{s.view()})
	port.Offer(1, s.item(nil))
	go func() { _ = port.Flush() }()
	<-conn.writing

	s.remove(s.colleague)
	port.Recall()
	select {
	case <-conn.closed:
		t.Fatal("someone else's removal closed the connection")
	default:
	}
	s.remove(s.reporter)
	if port.Recall(); !conn.returned {
		t.Fatal("the cut counted as seen while a forbidden write was under way")
	}
}

func TestCutOvertakesAWriteAfterTheGraphWasReplaced(t *testing.T) {
	s := newStory(t)
	conn := &stuck{peer: s.reporter.ID(), writing: make(chan struct{}), closed: make(chan struct{})}
	port, facts := gate.NewPort(conn), &oneChannel{s.view()}
	port.Consult(facts)
	port.Offer(1, s.item(nil))
	go func() { _ = port.Flush() }()
	<-conn.writing

	revised, err := s.g.Revised(s.g.IsVoid, func(*authority.Graph, *authority.Record) {})
	if err != nil {
		t.Fatal(err)
	}
	s.g, facts.view.Graph = revised, revised
	s.remove(s.reporter)
	if port.Recall(); !conn.returned {
		t.Fatal("the write was judged by the records as they were when it began")
	}
}

func TestALineageCarriesNoOtherRecord(t *testing.T) {
	s := newStory(t)
	s.expect(&protocol.Lineage{})
	for i := range s.g.Len() {
		s.expect(&protocol.Lineage{Roster: s.g.At(i).Bytes()})
	}
}
