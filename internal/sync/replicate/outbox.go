package replicate

import (
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// outbox follows this node's own items until they are replicated.
type outbox struct {
	space *space
	list  []*history.Entry
	retry pace.Backoff
	// hedges are recent live writes, oldest first.
	hedges []hedge
	marks  stateMarks
	// duties are what the observer has yet to do for unsaved writes, and unwarned counts the warnings among them.
	duties   duties
	unwarned int
	ownWork  ownWork
}

type hedge struct {
	entry *history.Entry
	// at is zero once a second peer has been asked. The write is then kept only for a new primary.
	sent, at time.Time
}

// track follows an item. A part is covered by its version, and a vouch needs no receipt.
func (o *outbox) track(e *history.Entry) {
	if !e.Replicated() && e.Kind != item.Part && e.Kind != item.Vouch && !e.Kind.Answers() {
		o.list = append(o.list, e)
		o.retry.Start(spaceOf(e.Scope.Space).wakeIn(confirmAfter))
	}
}

// askAgain follows a new way to a peer: whatever waits for an answer is asked now.
func (s *space) askAgain() {
	s.Evidence.Reconsider()
	if len(s.outbox.list) > 0 {
		s.outbox.retry.Start(s.wakeIn(0))
	}
	for _, sc := range s.Scopes {
		if len(workOf(sc).keys.epochs) > 0 {
			workOf(sc).keys.retry.Start(s.wakeIn(keyPatience))
		}
		if workOf(sc).handOver != nil {
			workOf(sc).handOver.retry.Start(s.wakeIn(0))
		}
	}
}

func (o *outbox) hedgeLater(e *history.Entry) {
	if isWithheld(e) {
		return
	}
	s := o.space
	wait := minHedge
	if primary := s.routes.primary; primary != nil {
		wait = primary.link.liveness.hedgeTime(wait)
	}
	o.hedges = append(o.hedges, hedge{e, s.n.now, s.wakeIn(wait)})
}

// noteReceipt follows a receipt that has made safer one of this node's items.
func (o *outbox) noteReceipt(e *history.Entry, by *channel) {
	s := o.space
	if i := slices.IndexFunc(o.hedges, func(h hedge) bool { return h.entry == e }); i >= 0 {
		if h := o.hedges[i]; !h.at.IsZero() {
			by.link.liveness.observeRoundTrip(s.n.now.Sub(h.sent))
		}
		o.hedges = slices.Delete(o.hedges, i, i+1)
	}
	if e.Replicated() && len(o.list) > 0 && o.list[0] == e {
		if o.list = o.list[1:]; !o.retry.At.IsZero() && o.retry.Wait == 0 && len(s.n.Writes.awaited) == 0 {
			o.retry.At = s.n.now.Add(confirmAfter) // Answers are coming unasked.
		}
	}
	s.n.Writes.awaited[e].fire()
	if e.Kind == item.Version {
		if e.Replicated() && len(e.Links) > 0 {
			s.n.history.Archiver.News++
		}
		s.n.emit(observe.Event{Kind: observe.StateChanged, Space: s.id, Scope: e.Scope.ID, Resource: e.Doc.ID, Version: e.ID})
	}
}

func (o *outbox) tick() {
	s := o.space
	o.duties.tick(s)
	o.ownWork.tick(s)
	o.tickHedges()
	if !s.due(o.retry.At) {
		return
	}
	o.list = slices.DeleteFunc(o.list, func(e *history.Entry) bool { return e.Replicated() || e.Erased })
	if len(o.list) == 0 {
		o.list, o.retry = nil, pace.Backoff{}
		return
	}
	o.retry.Again(s.wakeIn)
	for _, c := range s.channels {
		if c.mode == protocol.Full && c.usable() && !c.progress().sendingBulk() {
			o.askForReceipts(c)
		} else if c.progress().sendingBulk() {
			o.retry.Start(s.wakeIn(pace.RetryEvery))
		}
	}
}

// arrived follows the word that a write has reached a peer, which has yet to put it on its disk.
func (o *outbox) arrived(e *history.Entry) {
	if i := slices.IndexFunc(o.hedges, func(h hedge) bool { return h.entry == e && !h.at.IsZero() }); i >= 0 {
		o.hedges[i].at = spaceOf(e.Scope.Space).wakeIn(minHedge)
	}
}

func (o *outbox) tickHedges() {
	s := o.space
	var late []*history.Entry
	waiting := o.hedges[:0]
	for _, h := range o.hedges {
		if s.due(h.at) {
			h.at = o.movingUntil(h)
		}
		if s.due(h.at) {
			late, h.at = append(late, h.entry), time.Time{}
		}
		if !h.at.IsZero() || s.n.now.Sub(h.sent) < deadAfter && !h.entry.Erased {
			waiting = append(waiting, h)
		}
	}
	o.hedges = waiting
	for _, e := range late {
		o.hedge(e)
		o.retry.Start(s.wakeIn(pace.RetryEvery))
	}
}

// movingUntil returns how long a write counts as only slow. A second copy would share the same uplink.
func (o *outbox) movingUntil(h hedge) time.Time {
	c := o.space.routes.primary
	if c == nil || !c.link.well() || !c.progress().carries(h.entry) {
		return h.at
	}
	l := c.link
	path := &l.writer.path
	part := time.Duration(min(path.Flight(), path.Part())) * time.Second / time.Duration(max(path.Rate(), slowUplinkBytesPerSecond))
	return pace.Later(h.sent, l.liveness.echoAt).Add(l.liveness.hedgeTime(minHedge) + part)
}

// hedge gives a write whose receipt is late to a second peer.
func (o *outbox) hedge(e *history.Entry) {
	spare := true
	for _, c := range o.space.channels {
		switch {
		case !c.shares(e.Scope.Main):
		case c.mode == protocol.Full:
			c.link.liveness.suspect()
		case spare && c.opener && c.usable():
			spare = false
			c.delivery().resend(e)
		}
	}
}

// askForReceipts asks for receipts: first for what is unsaved or awaited, then for the rest.
func (o *outbox) askForReceipts(c *channel) {
	s := c.space
	var asks pace.Batches[*history.Scope, item.ID]
	room, inSwarm := confirmsPerRound, s.swarm.large()
	for _, urgent := range []bool{true, false} {
		for _, e := range o.list {
			useful := c.host || !e.Saved() && e.Kind != item.Envelope && (!inSwarm || c.receipts.saves(e))
			useful = useful && (e.Saved() || e.Size <= uplink.SmallWrite || c.progress().settled()) // A comparison sends it, behind its parts.
			if room > 0 && useful && c.shares(e.Scope.Main) && urgent == (!e.Saved() || s.n.Writes.awaited[e] != nil) {
				asks.Add(e.Scope, e.ID)
				room--
			}
		}
	}
	if room == 0 {
		o.retry.Start(s.wakeIn(pace.RetryEvery))
	}
	asks.Each(func(sc *history.Scope, ids []item.ID) {
		c.receipts.ask(protocol.Confirm{Scope: sc.ID, Relay: c.host, IDs: ids})
	})
}

// trackAgain follows the return of one of this device's items from limbo.
func (s *space) trackAgain(e *history.Entry) {
	s.outbox.list = collect.Remove(s.outbox.list, e)
	s.outbox.track(e)
}

// maybeSaved returns this device's versions that have been offered, and have no receipt.
func (s *space) maybeSaved() []*history.Entry {
	return slices.DeleteFunc(slices.Clone(s.outbox.list), func(e *history.Entry) bool {
		return e.Kind != item.Version || !e.Own() || !s.outbox.offered(e) || e.Saved() || !e.Signer.Live
	})
}
