package replicate

import (
	"bytes"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/protocol"
)

var (
	errUnexpected = errors.New("a message came on the wrong channel, or from the wrong side")
	errNotTheirs  = errors.New("the certificate chain is for another device")
)

// Receive handles one frame. After an error the link must be closed.
func (l *Link) Receive(frame []byte) error {
	number, m, err := protocol.Decode(frame)
	if err != nil {
		if l.mayBeTooNew(number) {
			return nil
		}
		return err
	}
	for m := range protocol.Each(m) {
		if err := l.receive(number, m); err != nil {
			return err
		}
	}
	return nil
}

func (l *Link) receive(number protocol.Channel, m protocol.Message) error {
	step, err := l.prepare(number, m)
	if err != nil {
		return err
	}
	return l.finish(step)
}

// finish runs the part of handling a message that needs the lock.
func (l *Link) finish(step func() error) error {
	if step == nil {
		return nil
	}
	l.n.lock()
	defer l.n.unlock()
	if l.closed {
		return ErrClosed
	}
	return step()
}

// on returns a step for a channel. A parked space takes none.
func (l *Link) on(number protocol.Channel, step func(*channel) error) func() error {
	return func() error {
		if c := l.channels[number]; c != nil && !c.parked() {
			return step(c)
		}
		return nil
	}
}

// evenParked is on for what keeps up a channel and its records. A channel that is gone was closed while the message was on its way.
func (l *Link) evenParked(number protocol.Channel, step func(*channel) error) func() error {
	return func() error {
		if c := l.channels[number]; c != nil {
			return step(c)
		}
		return nil
	}
}

// prepare does the slow part of handling a message, outside the lock, and returns the rest.
func (l *Link) prepare(number protocol.Channel, m protocol.Message) (func() error, error) {
	switch m := m.(type) {
	case *protocol.Beat, *protocol.Unknown:
		return nil, nil
	case *protocol.Pong:
		heard := l.n.cfg.Now() // A wait for the lock would look like a queue on the uplink.
		return func() error { l.liveness.onPong(heard); return nil }, nil
	case *protocol.Hello:
		return l.prepareHello(m)
	case *protocol.RawRecords:
		return l.prepareRecords(number, m)
	case *protocol.Lineage:
		return l.prepareLineage(number, m)
	case *protocol.Votes:
		return l.prepareVotes(number, m)
	case *protocol.Item:
		return l.prepareItem(number, m)
	case *protocol.Evidence:
		return l.prepareEvidence(number, m), nil
	case *protocol.Piece:
		return l.preparePiece(number, m)
	case *protocol.Fetch:
		return l.prepareFetch(m), nil
	case *protocol.ReadPublic:
		return l.prepareReadPublic(m), nil
	case *protocol.Open:
		return func() error { return l.onOpen(number, m) }, nil
	}
	if number == 0 {
		return func() error { return l.handle(m) }, nil
	}
	return l.evenParked(number, func(c *channel) error { return c.handle(m) }), nil
}

func (l *Link) prepareHello(m *protocol.Hello) (func() error, error) {
	chain, err := identity.ParseChain(m.Chain)
	if err != nil {
		return nil, err
	}
	if chain.Device() != l.peer {
		return nil, errNotTheirs
	}
	return func() error { l.chain = chain; return nil }, nil
}

// prepareRecords verifies, in parallel, the records that are new.
func (l *Link) prepareRecords(number protocol.Channel, m *protocol.RawRecords) (func() error, error) {
	ids := make([]authority.RecordID, len(m.List))
	for i, raw := range m.List {
		var err error
		if ids[i], err = authority.IDOf(raw); err != nil {
			return nil, err
		}
	}
	var raws [][]byte
	var offered bool
	sift := l.evenParked(number, func(c *channel) error {
		raws, offered = c.records.unknown(slices.Clone(m.List), ids), c.space == nil
		return nil
	})
	if err := l.finish(sift); err != nil || len(raws) == 0 {
		return nil, err
	}
	if !offered {
		return l.verifyRecords(number, raws)
	}
	// Several peers may be offering these very records.
	l.n.considering.Lock()
	defer l.n.considering.Unlock()
	if err := l.finish(sift); err != nil || len(raws) == 0 {
		return nil, err
	}
	step, err := l.verifyRecords(number, raws)
	if err != nil {
		return nil, err
	}
	return nil, l.finish(step)
}

func (l *Link) verifyRecords(number protocol.Channel, raws [][]byte) (func() error, error) {
	records, err := parseRecords(raws)
	if err != nil {
		return nil, err
	}
	var unreadable []authority.RecordID
	if i := slices.Index(records, nil); i >= 0 {
		id, _ := authority.IDOf(raws[i]) // It had one when it was sifted.
		unreadable, records = append(unreadable, id), slices.DeleteFunc(records, func(r *authority.Record) bool { return r == nil })
	}
	return l.evenParked(number, func(c *channel) error {
		c.records.onUnreadable(unreadable)
		return c.records.onRecords(records)
	}), nil
}

// parseRecords returns nil in place of each record whose form this version does not know.
func parseRecords(raws [][]byte) ([]*authority.Record, error) {
	records := make([]*authority.Record, len(raws))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	const share = 8
	parse := func(from int) (err error) {
		for i := from; i < min(from+share, len(raws)) && err == nil; i++ {
			if records[i], err = authority.Parse(raws[i]); errors.Is(err, authority.ErrUnknownForm) {
				err = nil
			}
		}
		return err
	}
	for from := share; from < len(raws); from += share {
		group.Go(func() error { return parse(from) })
	}
	return records, errors.Join(parse(0), group.Wait())
}

// prepareItem checks the signature and the blobs of an item, unless it is of no use here.
func (l *Link) prepareItem(number protocol.Channel, m *protocol.Item) (func() error, error) {
	var isNew, listed bool
	screen := func(c *channel) error {
		isNew = c.intake.screen(m)
		listed = isNew && m.Flags&protocol.Ahead == 0 && c.intake.awaitsBlobs(m.Item)
		return nil
	}
	if err := l.finish(l.on(number, screen)); err != nil || !isNew {
		return nil, err
	}
	take, err := (*intake).onBlobs, checkBlobs(m)
	if m.Item.Stub {
		take = (*intake).onItem
	} else if !listed {
		forged := m.Item.Verify()
		if forged != nil && err == nil && m.Flags&protocol.Bare != 0 {
			// A host's checksum covers the blobs too, so it finds such damage on its disk only when it reads the whole.
			return l.on(number, func(c *channel) error { c.intake.askWhole(m.Item); return nil }), nil
		}
		take, err = (*intake).onItem, errors.Join(err, forged)
	}
	if err != nil {
		return nil, err
	}
	if lacksCopies(m) && !l.n.Reader.fillIn(m) {
		return l.on(number, func(c *channel) error { return c.intake.askForCopies(m) }), nil
	}
	if m.Flags&protocol.Bulk != 0 && len(m.Payload) > 0 {
		// Whoever keeps the item must not keep the whole frame alive with it.
		if m.Item, err = item.Parse(bytes.Clone(m.Item.Raw)); err != nil {
			return nil, err
		}
	}
	return l.on(number, func(c *channel) error { c.auditArrival(m); return take(&c.intake, m) }), nil
}

func (c *channel) auditArrival(m *protocol.Item) {
	if m.Flags&protocol.Bare == 0 {
		c.link.n.audit(observe.Audit{Kind: observe.AuditArrived, Space: m.Item.Space, Scope: m.Item.Scope, ID: m.Item.ID, Item: m.Item, Peer: c.link.peer})
	}
}

// handle deals with a message on channel 0.
func (l *Link) handle(m protocol.Message) error {
	switch m := m.(type) {
	case *protocol.Ping:
		l.send(&protocol.Pong{})
	case *protocol.Progress:
		l.heart.onProgress(m)
	case *protocol.Renew:
		l.renewal.onRenew(m)
	case *protocol.Renewed:
		l.renewal.onRenewed(m)
	case *protocol.Blob:
		l.onFetched(m.Request, m.Data)
	case *protocol.Absent:
		l.onFetched(m.Request, nil)
	default:
		return errUnexpected
	}
	return nil
}

func (c *channel) handle(m protocol.Message) error {
	switch m := m.(type) {
	case *protocol.Same:
		c.onSame(m)
	case *protocol.Heads:
		c.records.onHeads(m)
	case *protocol.Update:
		c.onStanding(m.Standing)
	case *protocol.SetMode:
		if c.opener {
			return errUnexpected
		}
		c.setMode(m.Mode)
	case *protocol.Voids:
		c.votes.onVoids(m)
	case *protocol.Close:
		c.detach()
	case *protocol.Clock:
		c.onClock(m)
	default:
		if c.heedsContent() {
			return c.handleContent(m)
		}
	}
	return nil
}

func (c *channel) heedsContent() bool { return c.membership != authority.Stranger && !c.parked() }

// handleContent deals with a message from a present or former member.
func (c *channel) handleContent(m protocol.Message) error {
	switch m := m.(type) {
	case *protocol.Compare:
		return c.compare.onCompare(m)
	case *protocol.Compared:
		c.compare.onCompared(m)
	case *protocol.Coming:
		c.promises.onComing(m)
	case *protocol.Skip:
		c.queue.onSkip(m)
	case *protocol.Hint:
		c.space.asking.onHint(c, m)
	case *protocol.Reached:
		c.onReached(m)
	case *protocol.Want:
		c.queue.onWant(m)
	case *protocol.WantBlobs:
		c.backlog.onWantBlobs(m)
	case *protocol.NoBlobs:
		c.space.backfill.onNoBlobs(c, m)
		c.space.relay.onNoBlobs(c, m)
	case *protocol.Preview:
		c.space.previews.onPreview(c, m)
	case *protocol.WantPreview:
		c.backlog.onWantPreview(m)
	case *protocol.WantHistory:
		c.backlog.onWantHistory(m)
	case *protocol.WantAhead:
		c.backlog.onWantAhead(m)
	case *protocol.Confirm:
		c.receipts.onConfirm(m)
	case *protocol.Dated:
		onDated(&c.space.Evidence, c, m)
	case *protocol.RunKey:
		c.onRunKey(m)
	case *protocol.Receipt:
		c.receipts.onReceipt(m)
	case *protocol.AskWhen:
		c.onAskWhen(m)
	case *protocol.MadeWhen:
		c.space.HearWhen(c.link.peer, m)
	case *protocol.Met:
		c.onMet(m)
	case *protocol.Motion:
		return c.space.council.onMotion(c, m)
	case *protocol.Election:
		return c.space.elections.onMessage(c, m.Message)
	case *protocol.Approval:
		c.space.council.onApproval(c, m)
	case *protocol.Check:
		c.checks.onCheck(m)
	case *protocol.Checked:
		c.checks.onChecked(m)
	case *protocol.WantVotes:
		c.votes.onWantVotes(m)
	case *protocol.Dismiss:
		c.space.review.onDismiss(c, m)
	case *protocol.FeedFrom:
		c.feed.onFeedFrom(m)
	case *protocol.Forward:
		c.space.relay.onForward(c, m)
	case *protocol.Unforward:
		c.onUnforward(m)
	case *protocol.Carry:
		c.feed.onCarry(m)
	case *protocol.Load:
		c.feed.onLoad(m)
	case *protocol.WantKeys:
		c.keys.onWantKeys(m)
	default:
		return errUnexpected
	}
	return nil
}
