package replicate

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
)

// A bundle is this node's half of a conversation with a device that has nothing and says nothing, kept in a file.

// Why no bundle can be made or taken.
var (
	ErrNotServing    = errors.New("this device cannot be sure who has access now, so it passes nothing on")
	ErrIncomplete    = errors.New("this device knows of versions that it does not hold yet")
	ErrErasing       = errors.New("an erasure is pending, and nobody else can place the versions that follow it")
	ErrNeedsStub     = errors.New("that person may not have one of the space's keys, and only a host or an admin who holds it can tell their device to do without")
	ErrUnknownSender = errors.New("the bundle is of a space that this device has not joined, or from someone who is not in it")
)

const bundleChannel protocol.Channel = 1

// Bundled counts what a bundle has, or has brought.
type Bundled struct {
	Space             authority.SpaceID
	Records, Versions int
	// LeftOut are versions that could not be stored.
	LeftOut int
}

// packer writes one bundle.
type packer struct {
	space *space
	port  *gate.Port
	// records is how many the space had at the start, and void how many of those were.
	records, void int
	// drain is called, outside the lock, after each message.
	drain func() error
}

// Pack sends through a port, which must never block, all of a space that its peer may hold.
// It fails with ErrStale if the records change meanwhile, and refuses if the peer could not get the current texts from it.
func (n *Node) Pack(space authority.SpaceID, port *gate.Port, drain func() error) error {
	n.lock()
	defer n.unlock()
	s, err := n.known(space)
	if err != nil {
		return err
	}
	port.Consult(bundleFacts{s, port.Peer()})
	scopes := slices.DeleteFunc(slices.Clone(s.Scopes), func(sc *history.Scope) bool { return !sc.Held || !s.holds(port.Peer(), sc) })
	if len(scopes) == 0 || s.graph.IsHost(port.Peer()) {
		return ErrForbidden
	}
	for _, sc := range scopes {
		if (bundleFacts{s, port.Peer()}).OfChannel(bundleChannel).Content(port.Peer(), sc.ID) != gate.Send {
			return ErrNotServing
		} else if err := checkWhole(sc, port.Peer()); err != nil {
			return err
		}
	}
	p := packer{s, port, s.recordCount(), len(s.graph.Void()), drain}
	for _, m := range p.opening() {
		if err := p.send(m); err != nil {
			return err
		}
	}
	for _, sc := range scopes {
		for _, ahead := range []bool{true, false} {
			if err := p.sendItems(sc, ahead); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkWhole fails unless the scope's items lead a device to every version that this node knows of. A connection would bring the rest later.
func checkWhole(sc *history.Scope, to identity.DeviceID) error {
	s := spaceOf(sc.Space)
	stranded := slices.ContainsFunc(s.AllStranded(), func(st layout.Stored) bool {
		return s.damage.stranded && st.Item.Scope == sc.ID && st.Item.Kind == item.Version
	})
	if stranded || s.damage.vanished || s.previews.of(sc) != nil || sc.Fresh.Refused {
		return ErrIncomplete
	}
	if slices.ContainsFunc(sc.KeysAndNotes, func(e *history.Entry) bool {
		return e.Kind == item.Epoch && (e.Stub || !gate.GivesStubs(s.graph, s.n.self) && e.WithheldFrom(to))
	}) {
		return ErrNeedsStub
	}
	for _, d := range sc.Documents {
		switch {
		case d.Blobs.Absent > 0:
			return ErrNotHere
		case lacksLater(d):
			return ErrIncomplete
		case len(d.Heads) > 0 && slices.ContainsFunc(d.Orders, func(o *history.Order) bool { return o.Stage == history.Hidden }):
			return ErrErasing
		}
	}
	return nil
}

// opening returns what goes ahead of the items. The votes go before the records, so that a void one never takes effect, and again once their voters are known.
func (p *packer) opening() []protocol.Message {
	s := p.space
	var verdicts []protocol.Message
	for _, voter := range s.voting.book.Voters() {
		if s.voting.decides(voter) {
			verdicts = append(verdicts, &protocol.Votes{List: []*votes.Vote{s.voting.book.Latest(voter)}})
		}
	}
	for ids := range slices.Chunk(slices.Clone(s.graph.Void()), protocol.MaxRecords) {
		verdicts = append(verdicts, &protocol.Voids{IDs: ids})
	}
	list := append([]protocol.Message{
		&protocol.Hello{Chain: s.n.cfg.Device.Chain().Marshal()}, &protocol.Open{Space: s.id},
	}, verdicts...)
	for at := 0; at < p.records; {
		m := &protocol.Records{}
		for size := 0; at < p.records && len(m.List) < recordsPerFrame && size < batchBytes; at++ {
			m.List, size = append(m.List, s.graph.At(at)), size+len(s.graph.At(at).Bytes())
		}
		list = append(list, m)
	}
	return append(list, verdicts...)
}

// sendItems sends the items that go ahead in a catch-up, or else the rest. The receiver cannot ask again for one that came too early.
func (p *packer) sendItems(sc *history.Scope, ahead bool) error {
	for from := uint64(1); from != 0; {
		var page []*history.Entry
		page, from = sc.EntriesFrom(from, history.Span{First: 1, Last: math.MaxUint64})
		for _, e := range slices.Clone(page) {
			if !e.Erased && goesAhead(e) == ahead {
				if err := p.sendItem(e); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func goesAhead(e *history.Entry) bool { return urgencyOf(e) == math.MaxUint64 }

func (p *packer) sendItem(e *history.Entry) error {
	n, to := p.space.n, p.port.Peer()
	switch {
	case e.Stub:
		return nil
	case e.Bare():
		return ErrNotHere
	}
	at := e.Location()
	n.unlock()
	it, payload, err := n.Reader.read(at)
	if n.lock(); e.Erased {
		return nil
	} else if err != nil {
		return err
	}
	if n.givesStub(bundleFacts{p.space, to}.OfChannel(bundleChannel), to, it) {
		it, payload = it.AsStub(), nil
	}
	return p.send(&protocol.Item{Flags: protocol.Bulk | protocol.Repair, Item: it, Payload: payload})
}

// send leaves out a message that the gate drops. It lets go of the lock for a moment.
func (p *packer) send(m protocol.Message) error {
	s := p.space
	if p.port.Offer(bundleChannel, m) == gate.Wait {
		return ErrNotServing
	}
	err := p.port.Flush()
	s.n.unlock()
	if err == nil {
		err = p.drain()
	}
	if s.n.lock(); err == nil && (s.graph == nil || s.recordCount() != p.records || len(s.graph.Void()) != p.void) {
		return ErrStale
	}
	return err
}

// Unpack takes in a bundle as if its maker had called. It may be of any age, so only what is signed counts: records, votes and items.
// What came before an error is kept.
func (n *Node) Unpack(ctx context.Context, port *gate.Port) (got Bundled, err error) {
	l := n.Attach(port, false)
	defer l.Close()
	var records []authority.RecordID
	var versions []item.ID
	for err == nil {
		var m protocol.Message
		if m, err = nextOfBundle(port); err != nil {
			break
		}
		switch m := m.(type) {
		case *protocol.Open:
			got.Space = m.Space
			err = n.withSpace(got.Space, func(*space) {})
		case *protocol.RawRecords:
			err = n.withSpace(got.Space, func(s *space) {
				for _, raw := range m.List {
					if id, err := authority.IDOf(raw); err == nil && !s.graph.Has(id) {
						records = append(records, id)
					}
				}
			})
		case *protocol.Item:
			err = n.withSpace(got.Space, func(s *space) {
				if m.Item.Kind == item.Version && s.Item(m.Item.ID) == nil {
					versions = append(versions, m.Item.ID)
				}
			})
		}
		if err == nil {
			err = l.takeFromBundle(ctx, m)
		}
	}
	if !errors.Is(err, io.EOF) {
		return got, err
	}
	known := false
	if err := n.withSpace(got.Space, func(s *space) {
		known = s.graph.Membership(l.peer) != authority.Stranger
		got.Records, got.Versions = len(records)-len(s.absent(records)), len(s.Entries(versions))
		if got.LeftOut = len(versions) - got.Versions; got.Versions > 0 {
			s.disputeWhatWasMissed(s.Entries(versions))
		}
	}); err != nil || !known {
		return got, ErrUnknownSender
	}
	return got, n.Sync(ctx)
}

// disputeWhatWasMissed follows a bundle. That brings no receipts, so no judge's verdict is to be waited for. In the documents
// that it has changed, this device disputes the versions that came after their author's removal, and for which nobody has vouched.
func (s *space) disputeWhatWasMissed(brought []*history.Entry) {
	deadlinesOf, changed := history.Deadlines(), map[*history.Document]bool{}
	for _, e := range brought {
		changed[e.Doc] = true
	}
	for _, sc := range s.Scopes {
		missed := slices.DeleteFunc(slices.Clone(sc.Entries), func(e *history.Entry) bool {
			return !changed[e.Doc] || !e.Unapproved() || e.RuledOut() || history.CameBefore(e, deadlinesOf(e)) && !e.MissedByRemover(deadlinesOf)
		})
		if len(missed) > 0 && sc.Dispute(item.Finding{Date: item.InBundle}, missed) {
			sc.RecountAndTell(sc.InTime())
		}
	}
}

func (n *Node) withSpace(id authority.SpaceID, look func(*space)) error {
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if errors.Is(err, ErrNotFound) {
		return ErrUnknownSender
	} else if err == nil {
		look(s)
	}
	return err
}

var errLaterBundle = errors.New("a later release of harborline made this bundle: upgrade to read it")

// nextOfBundle reads a message. Its sender is taken for a neighbour, whose word counts for nothing.
func nextOfBundle(port *gate.Port) (protocol.Message, error) {
	frame, err := port.ReadFrame()
	if err != nil {
		return nil, err
	}
	_, m, err := protocol.Decode(frame)
	if errors.Is(err, protocol.ErrUnknownType) {
		return nil, errLaterBundle
	}
	switch m := m.(type) {
	case *protocol.Unknown:
		return &protocol.Beat{}, nil
	case *protocol.Open:
		return &protocol.Open{Space: m.Space, Standing: protocol.Borrows}, nil
	case nil, *protocol.Hello, *protocol.Votes, *protocol.Voids, *protocol.RawRecords, *protocol.Item:
		return m, err
	}
	return nil, errUnexpected
}

// takeFromBundle handles a message, and throws away the answers.
func (l *Link) takeFromBundle(ctx context.Context, m protocol.Message) error {
	err := l.receive(bundleChannel, m)
	for more := err == nil; more; {
		more, err = l.Pump()
	}
	if err != nil {
		return err
	}
	return l.n.Throttle(ctx)
}
