package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// outbox follows this node's own items until they are replicated.
type outbox struct {
	space *space
	list  []*entry
	retry backoff
	// hedges are recent live writes, oldest first.
	hedges []hedge
	marks  stateMarks
	// duties are what the observer has yet to do for unsaved writes, and unwarned counts the warnings among them.
	duties   duties
	unwarned int
	ownWork  ownWork
}

type hedge struct {
	entry *entry
	// at is zero once a second peer has been asked. The write is then kept only for a new primary.
	sent, at time.Time
}

// track follows an item. A part is covered by its version, and a vouch needs no receipt.
func (o *outbox) track(e *entry) {
	if !e.replicated() && e.kind != item.Part && e.kind != item.Vouch && !e.kind.Answers() {
		o.list = append(o.list, e)
		o.retry.start(e.scope.s, confirmAfter)
	}
}

// askAgain follows a new way to a peer: whatever waits for an answer is asked now.
func (s *space) askAgain() {
	s.evidence.reconsider()
	if len(s.outbox.list) > 0 {
		s.outbox.retry.start(s, 0)
	}
	for _, sc := range s.scopes {
		if len(sc.keys.epochs) > 0 {
			sc.keys.retry.start(s, keyPatience)
		}
		if sc.handOver != nil {
			sc.handOver.retry.start(s, 0)
		}
	}
}

func (o *outbox) hedgeLater(e *entry) {
	if e.withheld() {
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
func (o *outbox) noteReceipt(e *entry, by *channel) {
	s := o.space
	if i := slices.IndexFunc(o.hedges, func(h hedge) bool { return h.entry == e }); i >= 0 {
		if h := o.hedges[i]; !h.at.IsZero() {
			by.link.liveness.observeRoundTrip(s.n.now.Sub(h.sent))
		}
		o.hedges = slices.Delete(o.hedges, i, i+1)
	}
	if e.replicated() && len(o.list) > 0 && o.list[0] == e {
		if o.list = o.list[1:]; !o.retry.at.IsZero() && o.retry.wait == 0 && len(s.n.Writes.awaited) == 0 {
			o.retry.at = s.n.now.Add(confirmAfter) // Answers are coming unasked.
		}
	}
	s.n.Writes.awaited[e].fire()
	if e.kind == item.Version {
		if e.replicated() && len(e.links) > 0 {
			s.n.archiver.news++
		}
		s.n.emit(Event{Kind: StateChanged, Space: s.id, Scope: e.scope.id, Resource: e.doc.id, Version: e.id})
	}
}

func (o *outbox) tick() {
	s := o.space
	o.duties.tick(s)
	o.ownWork.tick(s)
	o.tickHedges()
	if !s.due(o.retry.at) {
		return
	}
	o.list = slices.DeleteFunc(o.list, func(e *entry) bool { return e.replicated() || e.erased })
	if len(o.list) == 0 {
		o.list, o.retry = nil, backoff{}
		return
	}
	o.retry.again(s)
	for _, c := range s.channels {
		if c.mode == protocol.Full && c.usable() && !c.progress().sendingBulk() {
			o.askForReceipts(c)
		} else if c.progress().sendingBulk() {
			o.retry.start(s, retryEvery)
		}
	}
}

// arrived follows the word that a write has reached a peer, which has yet to put it on its disk.
func (o *outbox) arrived(e *entry) {
	if i := slices.IndexFunc(o.hedges, func(h hedge) bool { return h.entry == e && !h.at.IsZero() }); i >= 0 {
		o.hedges[i].at = e.scope.s.wakeIn(minHedge)
	}
}

func (o *outbox) tickHedges() {
	s := o.space
	var late []*entry
	waiting := o.hedges[:0]
	for _, h := range o.hedges {
		if s.due(h.at) {
			h.at = o.movingUntil(h)
		}
		if s.due(h.at) {
			late, h.at = append(late, h.entry), time.Time{}
		}
		if !h.at.IsZero() || s.n.now.Sub(h.sent) < deadAfter && !h.entry.erased {
			waiting = append(waiting, h)
		}
	}
	o.hedges = waiting
	for _, e := range late {
		o.hedge(e)
		o.retry.start(s, retryEvery)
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
	return later(h.sent, l.liveness.echoAt).Add(l.liveness.hedgeTime(minHedge) + part)
}

// hedge gives a write whose receipt is late to a second peer.
func (o *outbox) hedge(e *entry) {
	spare := true
	for _, c := range o.space.channels {
		switch {
		case !c.shares(e.scope.main):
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
	var asks batches[*scope, item.ID]
	room := confirmsPerRound
	for _, urgent := range []bool{true, false} {
		for _, e := range o.list {
			useful := c.host || (!e.saved() && e.kind != item.Envelope)
			useful = useful && (e.saved() || e.size <= uplink.SmallWrite || c.progress().settled()) // A comparison sends it, behind its parts.
			if room > 0 && useful && c.shares(e.scope.main) && urgent == (!e.saved() || s.n.Writes.awaited[e] != nil) {
				asks.add(e.scope, e.id)
				room--
			}
		}
	}
	if room == 0 {
		o.retry.start(s, retryEvery)
	}
	asks.each(func(sc *scope, ids []item.ID) {
		c.receipts.ask(protocol.Confirm{Scope: sc.id, Relay: c.host, IDs: ids})
	})
}
