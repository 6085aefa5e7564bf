package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// onDated keeps a receipt that is the first for one of this node's versions. It is verified only if it is ever shown.
func onDated(ev *history.Evidence, c *channel, m *protocol.Dated) {
	s := spaceOf(ev.Space)
	if slices.ContainsFunc(m.IDs, func(id item.ID) bool { e := s.Items[id]; return e != nil && e.Own() && !e.Saved() && e.Signer.Live }) &&
		withinRation(ev, c, m) {
		ev.Keep(&history.DatedReceipt{Dated: m, Signer: c.link.peer, At: s.n.clock()})
	}
}

// withinRation counts a receipt against its sender's ration of records, since any member can sign them without end.
func withinRation(ev *history.Evidence, c *channel, m *protocol.Dated) bool {
	person, _ := spaceOf(ev.Space).graph.PersonOf(c.link.peer)
	return c.host || spaceOf(ev.Space).rations.spend(person, usualRecordBytes+len(m.IDs)*len(item.ID{}))
}

// prepareEvidence verifies a receipt that a device shows. A bad one is no fault of the sender's, which may have been given it so.
func (l *Link) prepareEvidence(number protocol.Channel, m *protocol.Evidence) func() error {
	byDevice := m.Dated.Verify(m.Signer)
	return l.on(number, func(c *channel) error {
		s := c.space
		if m.Signer != c.link.peer { // Nothing signs that.
			m.Witnessed = nil
		}
		if c.membership == authority.Stranger || !s.HearsEvidence() || s.graph.Membership(m.Signer) == authority.Stranger {
			return nil
		}
		signed, refer := byDevice || s.runKeys.signed(m.Signer, m.Dated), !c.host && s.neverHeard(m.Signer)
		if !signed && !refer || !withinRation(&s.Evidence, c, m.Dated) {
			return nil
		}
		if signed {
			s.Evidence.Take(m)
		}
		if refer {
			s.referToFellows(m)
		}
		return nil
	})
}

// showEvidence sends the judges the receipts that are due, ahead of any hand-over.
func showEvidence(ev *history.Evidence) {
	s := spaceOf(ev.Space)
	for _, c := range s.channels {
		judges := c.host || s.Hostless() && s.graph.IsOwner(c.link.peer)
		for _, r := range ev.List {
			if !ev.Shows(r) || slices.Contains(r.ShownOn, history.Connection(c)) || !judges && !slices.Contains(ev.Removers(r), c.link.peer) || r.Spare && len(ev.Unsettled(r)) == 0 {
				continue
			} else if c.progress().crowded() {
				ev.AskedAt = s.wakeIn(pace.RetryEvery)
				break
			}
			r.ShownOn = append(slices.DeleteFunc(r.ShownOn, history.Connection.Closed), c)
			for _, m := range toShow(ev, r) {
				c.send(storedLane, &protocol.Evidence{Signer: r.Signer, Age: r.Age(&s.n.history), Dated: m, Witnessed: s.Testify(r)})
			}
		}
	}
}

// toShow returns a receipt as it is sent. A judge takes its date and its age for two clocks, but in one that this node gave as a host
// they are the same clock. If that may have been reset since, only the readings of the other hosts' clocks stay in the date.
func toShow(ev *history.Evidence, r *history.DatedReceipt) []*protocol.Dated {
	n, date := spaceOf(ev.Space).n, r.Date
	if r.Signer != n.self || date.IsZero() || date.Readings[0].Host != clocks.HostOf(n.self) {
		return []*protocol.Dated{r.Dated}
	}
	if date.Readings[0].Run != n.clockRun() && !r.IsForFellows() {
		date.Readings, date.Witness = date.Readings[1:], false
	}
	return spaceOf(ev.Space).withRunKeysCopy(protocol.SignDated(n.cfg.Device, date, r.IDs))
}

// callRemovers keeps channels to them all, and to those whom a late removal waits for.
func callRemovers(ev *history.Evidence) {
	spaceOf(ev.Space).late.canvass.call(spaceOf(ev.Space))
	if len(ev.Witnessed) == 0 {
		return
	}
	for _, r := range ev.List {
		for _, device := range ev.Removers(r) {
			spaceOf(ev.Space).routes.reach(device, protocol.Quiet, otherBackoff)
		}
	}
}
