package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
)

// Versions go out oldest first. After a horizon, whoever has only the first part of a device's backlog could
// give a newcomer the key to a version that the rest replaces. The observer writes notes that warn of this when it
// hears of the horizon, and likewise of a deletion. The backlog waits until those are stored, and they go ahead of it.

// reportRecords tells the observer of new records, or with none of a space that was found on disk.
func (s *space) reportRecords(added []*authority.Record) {
	s.n.emit(observe.Event{Kind: observe.RecordsAdded, Space: s.id, Records: added})
	// The device may have stopped before it had written the notes. Whoever draws a horizon writes them with it.
	if len(added) == 0 || len(s.outbox.list) > 0 &&
		slices.ContainsFunc(added, func(r *authority.Record) bool { return r.Kind() == authority.KindHorizon && r.Signer() != s.n.self }) {
		s.outbox.oweWarning()
		s.outbox.ownWork.withholdFromNewcomers(s, added)
	}
}

// OweWarning holds back this device's unsaved versions in a space, until the observer has handled a WarningOwed.
func (ws *Writes) OweWarning(space authority.SpaceID) {
	n := ws.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		s.outbox.oweWarning()
	}
}

func (o *outbox) oweWarning() {
	s := o.space
	waits := func(d *duty) bool { return d.event.Kind == observe.WarningOwed && !d.retryAt.IsZero() }
	if s.n.cfg.Observe != nil && !slices.ContainsFunc(o.duties.list, waits) {
		o.unwarned++
		o.duties.add(s, &duty{event: observe.Event{Kind: observe.WarningOwed, Space: s.id}, needed: func() bool { return len(o.list) > 0 }, done: o.warned})
	}
}

// awaitsWarning reports whether a queued item is part of a backlog that must wait. A live write never does.
func (o *outbox) awaitsWarning(lane laneID, e *history.Entry) bool {
	return o.unwarned > 0 && lane >= storedLane && e != nil && e.Kind == item.Version && e.Own() && !e.Saved()
}

// warned lets the backlog go. Where it is queued already, the notes overtake it.
func (o *outbox) warned() {
	o.unwarned--
	for _, c := range o.space.channels {
		if c.keys.notesSent {
			for _, e := range c.keys.unsavedNotes() {
				c.delivery().resend(e)
			}
			c.wake()
		}
	}
}
