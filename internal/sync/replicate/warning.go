package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// Versions go out oldest first. After a horizon, whoever has only the first part of a device's backlog could
// give a newcomer the key to a version that the rest replaces. The observer writes notes that warn of this when it
// hears of the horizon. So the backlog waits until the observer has returned, and the notes go ahead of it.

// reportRecords tells the observer of new records, or with none of a space that was found on disk.
func (s *space) reportRecords(added []*authority.Record) {
	e := Event{Kind: RecordsAdded, Space: s.id, Records: added}
	if s.n.cfg.Observe != nil && s.mayNeedWarning(added) {
		s.outbox.unwarned++
		e.handled = s.outbox.warned
	}
	s.n.emit(e)
}

func (s *space) mayNeedWarning(added []*authority.Record) bool {
	if len(added) == 0 { // The device may have stopped between a horizon and its notes.
		return slices.ContainsFunc(s.scopes, func(sc *scope) bool { return len(s.graph.LatestHorizons(sc.id)) > 0 })
	}
	return len(s.outbox.list) > 0 && slices.ContainsFunc(added, func(r *authority.Record) bool { return r.Kind() == authority.KindHorizon })
}

// awaitsWarning reports whether a queued item is part of a backlog that must wait. A live write never does.
func (o *outbox) awaitsWarning(lane laneID, e *entry) bool {
	return o.unwarned > 0 && lane >= storedLane && e != nil && e.kind == item.Version && e.own() && !e.saved()
}

// warned lets the backlog go. Where it is queued already, the notes overtake it.
func (o *outbox) warned() {
	o.unwarned--
	for _, c := range o.space.channels {
		if c.keys.notesSent {
			for _, e := range c.keys.unsavedNotes() {
				c.queue.resend(e)
			}
			c.wake()
		}
	}
}
