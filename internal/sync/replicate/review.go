package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
	"harborline/internal/sync/votes"
)

// review knows which void records an admin has yet to look at. One who agrees with a cut signs it
// again, after which it would take nothing more. One who does not declines it, and the hosts tell the other admins.
type review struct {
	space    *space
	declined []authority.RecordID
	// unplaced are records that an earlier version kept outside the graph, each after its past.
	unplaced []*authority.Record
}

// waiting returns the void records that would still do something, and that nobody has declined.
func (rv *review) waiting() (records []*authority.Record) {
	g := rv.space.graph
	if g == nil {
		return nil
	}
	for _, id := range g.Void() {
		if !slices.Contains(rv.declined, id) && !g.Moot(id) {
			records = append(records, g.Record(id))
		}
	}
	return records
}

func (rv *review) decline(ids []authority.RecordID) {
	s := rv.space
	ids = slices.DeleteFunc(slices.Clone(ids), func(id authority.RecordID) bool { return !s.graph.Has(id) || slices.Contains(rv.declined, id) })
	if len(ids) == 0 {
		return
	}
	rv.declined = append(rv.declined, ids...)
	s.n.disk.remember(layout.StateMark(layout.TagDismissed, s.id, ids))
	for _, c := range s.channels {
		rv.share(c)
	}
	s.n.emit(observe.Event{Kind: observe.FreshnessChanged, Space: s.id})
}

// trusts reports whether the other end is a host or an admin.
func (rv *review) trusts(c *channel) bool {
	s := rv.space
	return c.membership == authority.Member && (c.knownHost() || s.graph.DeviceLevel(c.link.peer, s.id.Root()) == authority.Admin)
}

func (rv *review) share(c *channel) {
	if len(rv.declined) == 0 || !rv.trusts(c) {
		return
	}
	for batch := range slices.Chunk(rv.declined, protocol.MaxRecords) {
		c.send(controlLane, &protocol.Dismiss{IDs: batch})
	}
}

func (rv *review) onDismiss(c *channel, m *protocol.Dismiss) {
	if rv.trusts(c) {
		rv.decline(m.IDs)
	}
}

func (rv *review) restore(refs []store.Ref) {
	for _, ref := range refs {
		if run, err := rv.space.n.cfg.Store.ReadRun([]store.Ref{ref}); err == nil && rv.space.graph != nil {
			if r, err := authority.ParseTrusted(run[0]); err == nil && !rv.space.graph.Has(r.ID()) {
				rv.unplaced = append(rv.unplaced, r)
			}
		}
	}
}

// tick adds the unplaced records, once the votes show that they are void.
func (rv *review) tick() {
	s := rv.space
	for len(rv.unplaced) > 0 {
		r := rv.unplaced[0]
		if r.NeedsConfirming() && !s.graph.Has(r.ID()) && s.late.verdict(r) != votes.Void {
			return
		}
		rv.unplaced = rv.unplaced[1:]
		if err := s.apply([]*authority.Record{r}, nil); err != nil {
			s.n.cfg.Log.Debug("a record that waited for review cannot be added", "error", err)
		}
	}
}
