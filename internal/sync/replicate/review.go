package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// heldForReview keeps out of the graph the cuts that someone hands over after their removal. By the rules
// they would count, so a stolen laptop could dismiss the hosts. A live admin accepts or declines each.
type heldForReview struct {
	space *space
	// list has the cuts and the records that build on them, each after its past.
	list      []heldRecord
	dismissed []authority.RecordID
	// refused is set on a removed device once a record of its own has been declined.
	// Nobody can take the writes that cite it, so it need not keep them for handing over.
	refused bool
}

type heldRecord struct {
	*authority.Record
	ref store.Ref
}

func (h *heldForReview) has(id authority.RecordID) bool {
	return slices.ContainsFunc(h.list, func(r heldRecord) bool { return r.ID() == id })
}

// blocks reports whether a record is held or declined, or builds on one that is.
func (h *heldForReview) blocks(r *authority.Record) bool {
	return len(h.list)+len(h.dismissed) > 0 && slices.ContainsFunc(append(r.Past(), r.ID()), func(id authority.RecordID) bool {
		return h.has(id) || slices.Contains(h.dismissed, id)
	})
}

// applyFromOutsider applies the records of a peer that is not a member, but for the cuts that it had no right to make.
func (h *heldForReview) applyFromOutsider(c *channel, records []*authority.Record) error {
	suspect := func(r *authority.Record) bool { return r.IsCut() || r.Kind() == authority.KindSetting || h.blocks(r) }
	return h.applySifting(c, records, suspect, h.needs, func(r *authority.Record) { h.holdBack(c, r) })
}

// applySifting holds the unwanted records, and applies the rest. Whether a record is unwanted can
// depend on those before it, so that is asked of each suspect once they have been applied.
func (h *heldForReview) applySifting(c *channel, records []*authority.Record, suspect, unwanted func(*authority.Record) bool, hold func(*authority.Record)) error {
	s := c.space
	for len(records) > 0 {
		run := slices.IndexFunc(records, suspect)
		if run < 0 {
			run = len(records)
		} else if run == 0 && unwanted(records[0]) {
			hold(records[0])
			records = records[1:]
			continue
		}
		run = max(run, 1)
		if err := s.apply(records[:run], c); err != nil {
			return err
		}
		records = records[run:]
	}
	return nil
}

func (h *heldForReview) needs(r *authority.Record) bool {
	s := h.space
	return r.Space() == s.id && !s.graph.Has(r.ID()) && (h.blocks(r) || s.graph.Lapsed(r) && !s.graph.Harmless(r))
}

func (h *heldForReview) holdBack(c *channel, r *authority.Record) {
	c.records.heldBack = true
	if h.keep(r); slices.Contains(h.dismissed, r.ID()) {
		c.send(controlLane, &protocol.Dismiss{IDs: []authority.RecordID{r.ID()}})
	}
}

// keep keeps a record for review, if it can be added after those that are kept already, and there is room.
func (h *heldForReview) keep(r *authority.Record) {
	s := h.space
	size := len(r.Bytes())
	for _, held := range h.list {
		size += len(held.Bytes())
	}
	absent := func(id authority.RecordID) bool { return !s.graph.Has(id) && !h.has(id) }
	if h.has(r.ID()) || slices.Contains(h.dismissed, r.ID()) || slices.ContainsFunc(r.Past(), absent) ||
		len(h.list) >= maxReviewRecords || size > maxReviewBytes {
		return
	}
	ref, _ := s.n.disk.append(meta(tagHeldRecord, s.id, 0), r.Bytes()) // On a full disk it is kept in memory.
	h.list = append(h.list, heldRecord{r, ref})
	s.n.emit(Event{Kind: FreshnessChanged, Space: s.id})
	for _, c := range s.channels {
		h.send(c, h.list[len(h.list)-1:])
	}
}

func (h *heldForReview) restore(refs []store.Ref) {
	for _, ref := range refs {
		if run, err := h.space.n.cfg.Store.ReadRun([]store.Ref{ref}); err == nil && h.space.graph != nil {
			if r, err := authority.ParseTrusted(run[0]); err == nil {
				h.list = append(h.list, heldRecord{r, ref})
			}
		}
	}
	h.forgetAdmitted()
	h.dismiss(nil)
}

// forgetAdmitted drops the records that have got into the graph by another way.
func (h *heldForReview) forgetAdmitted() {
	h.drop(func(r heldRecord) bool { return h.space.graph.Has(r.ID()) })
}

func (h *heldForReview) drop(unwanted func(heldRecord) bool) {
	h.list = slices.DeleteFunc(h.list, func(r heldRecord) bool {
		drop := unwanted(r)
		if drop && r.ref != 0 {
			h.space.n.disk.discard(r.ref)
		}
		return drop
	})
}

// dismiss declines records, and with them those that build on them.
func (h *heldForReview) dismiss(ids []authority.RecordID) {
	s := h.space
	before := len(h.dismissed)
	h.drop(func(r heldRecord) bool {
		declined := func(id authority.RecordID) bool { return slices.Contains(ids, id) || slices.Contains(h.dismissed, id) }
		drop := slices.ContainsFunc(append(r.Past(), r.ID()), declined)
		if drop && !slices.Contains(h.dismissed, r.ID()) {
			h.dismissed = append(h.dismissed, r.ID())
		}
		return drop
	})
	if fresh := h.dismissed[before:]; len(fresh) > 0 {
		s.n.disk.remember(stateMark(tagDismissed, s.id, fresh))
		for _, c := range s.channels {
			if c.records.heldBack || c.host && !s.host {
				c.send(controlLane, &protocol.Dismiss{IDs: slices.Clone(fresh)})
			}
		}
		s.n.emit(Event{Kind: FreshnessChanged, Space: s.id})
	}
}

func (h *heldForReview) isAdmin(c *channel) bool {
	return c.membership == authority.Member && h.space.graph.DeviceLevel(c.link.peer, h.space.id.Root()) == authority.Admin
}

func (h *heldForReview) offer(c *channel) { h.send(c, h.list) }

func (h *heldForReview) send(c *channel, list []heldRecord) {
	if len(list) == 0 || !h.isAdmin(c) {
		return
	}
	m := &protocol.Review{}
	for _, r := range list {
		m.List = append(m.List, r.Bytes())
	}
	c.send(controlLane, m)
}

func (l *Link) prepareReview(number protocol.Channel, m *protocol.Review) (func() error, error) {
	records, err := parseRecords(m.List[:min(len(m.List), maxReviewRecords)])
	if err != nil {
		return nil, err
	}
	return l.on(number, func(c *channel) error {
		s := c.space
		if c.membership != authority.Member || s.graph.DeviceLevel(s.n.self, s.id.Root()) != authority.Admin {
			return nil
		}
		var declined []authority.RecordID
		for _, r := range records {
			if slices.Contains(s.review.dismissed, r.ID()) {
				declined = append(declined, r.ID())
			} else if s.review.needs(r) {
				s.review.keep(r)
			}
		}
		if len(declined) > 0 {
			c.send(controlLane, &protocol.Dismiss{IDs: declined})
		}
		return nil
	}), nil
}

func (h *heldForReview) onDismiss(c *channel, m *protocol.Dismiss) {
	s := c.space
	switch {
	case s.membership == authority.Former && c.membership == authority.Member:
		h.refused = h.refused || slices.ContainsFunc(m.IDs, s.graph.Has)
		s.wakeIn(0)
	case h.isAdmin(c):
		h.dismiss(m.IDs)
	}
}

// admit adds late cuts, with this admin's agreement, so that those whom they cut can erase.
func (h *heldForReview) admit(records []*authority.Record) error {
	s := h.space
	if err := s.apply(records, nil); err != nil {
		return err
	}
	for _, r := range records {
		agreement, _, err := s.graph.AgreeToLateCuts(s.n.cfg.Device, r.ID())
		if err == nil {
			err = s.apply(agreement, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
