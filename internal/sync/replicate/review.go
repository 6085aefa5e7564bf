package replicate

import (
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// heldForReview keeps out of the graph the cuts that someone hands over after their removal. By the rules
// they would count, so a stolen laptop could dismiss the hosts. A live admin accepts or declines each.
type heldForReview struct {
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
func (c *channel) applyFromOutsider(records []*authority.Record) error {
	s := c.space
	for len(records) > 0 {
		// Whether a cut has lapsed can depend on the records before it.
		run := slices.IndexFunc(records, func(r *authority.Record) bool {
			return r.IsCut() || r.Kind() == authority.KindSetting || s.review.blocks(r)
		})
		if run < 0 {
			run = len(records)
		} else if run == 0 && s.needsReview(records[0]) {
			c.holdBack(records[0])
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

func (s *space) needsReview(r *authority.Record) bool {
	return r.Space() == s.id && !s.graph.Has(r.ID()) && (s.review.blocks(r) || s.graph.Lapsed(r) && !s.graph.Harmless(r))
}

func (c *channel) holdBack(r *authority.Record) {
	s := c.space
	c.records.heldBack = true
	if s.hold(r); slices.Contains(s.review.dismissed, r.ID()) {
		c.send(controlLane, &protocol.Dismiss{IDs: []authority.RecordID{r.ID()}})
	}
}

// hold keeps a record for review, if it can be added after those that are kept already, and there is room.
func (s *space) hold(r *authority.Record) {
	h, size := &s.review, len(r.Bytes())
	for _, held := range h.list {
		size += len(held.Bytes())
	}
	absent := func(id authority.RecordID) bool { return !s.graph.Has(id) && !h.has(id) }
	if h.has(r.ID()) || slices.Contains(h.dismissed, r.ID()) || slices.ContainsFunc(r.Past(), absent) ||
		len(h.list) >= maxReviewRecords || size > maxReviewBytes {
		return
	}
	ref, _ := s.n.append(meta(tagHeldRecord, s.id, 0), r.Bytes()) // On a full disk it is kept in memory.
	h.list = append(h.list, heldRecord{r, ref})
	s.n.emit(Event{Kind: FreshnessChanged, Space: s.id})
	for _, c := range s.channels {
		c.sendForReview(h.list[len(h.list)-1:])
	}
}

func (s *space) restoreHeld(refs []store.Ref) {
	for _, ref := range refs {
		if run, err := s.n.cfg.Store.ReadRun([]store.Ref{ref}); err == nil && s.graph != nil {
			if r, err := authority.ParseTrusted(run[0]); err == nil {
				s.review.list = append(s.review.list, heldRecord{r, ref})
			}
		}
	}
	s.forgetAdmitted()
	s.dismiss(nil)
}

// forgetAdmitted drops the records that have got into the graph by another way.
func (s *space) forgetAdmitted() {
	s.dropHeld(func(r heldRecord) bool { return s.graph.Has(r.ID()) })
}

func (s *space) dropHeld(unwanted func(heldRecord) bool) {
	s.review.list = slices.DeleteFunc(s.review.list, func(r heldRecord) bool {
		drop := unwanted(r)
		if drop && r.ref != 0 {
			s.n.discard(r.ref)
		}
		return drop
	})
}

// dismiss declines records, and with them those that build on them.
func (s *space) dismiss(ids []authority.RecordID) {
	h := &s.review
	before := len(h.dismissed)
	s.dropHeld(func(r heldRecord) bool {
		declined := func(id authority.RecordID) bool { return slices.Contains(ids, id) || slices.Contains(h.dismissed, id) }
		drop := slices.ContainsFunc(append(r.Past(), r.ID()), declined)
		if drop && !slices.Contains(h.dismissed, r.ID()) {
			h.dismissed = append(h.dismissed, r.ID())
		}
		return drop
	})
	if fresh := h.dismissed[before:]; len(fresh) > 0 {
		s.n.remember(stateMark(tagDismissed, s.id, fresh))
		for _, c := range s.channels {
			if c.records.heldBack || c.host && !s.host {
				c.send(controlLane, &protocol.Dismiss{IDs: slices.Clone(fresh)})
			}
		}
		s.n.emit(Event{Kind: FreshnessChanged, Space: s.id})
	}
}

func (s *space) isAdmin(c *channel) bool {
	return c.membership == authority.Member && s.graph.DeviceLevel(c.link.peer, s.id.Root()) == authority.Admin
}

func (c *channel) offerForReview() { c.sendForReview(c.space.review.list) }

func (c *channel) sendForReview(list []heldRecord) {
	if len(list) == 0 || !c.space.isAdmin(c) {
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
			} else if s.needsReview(r) {
				s.hold(r)
			}
		}
		if len(declined) > 0 {
			c.send(controlLane, &protocol.Dismiss{IDs: declined})
		}
		return nil
	}), nil
}

func (c *channel) onDismiss(m *protocol.Dismiss) {
	s := c.space
	switch {
	case s.membership == authority.Former && c.membership == authority.Member:
		s.review.refused = s.review.refused || slices.ContainsFunc(m.IDs, s.graph.Has)
		s.wakeIn(0)
	case s.isAdmin(c):
		s.dismiss(m.IDs)
	}
}

// HeldForReview returns the records that someone handed over after their removal, each after its past.
func (n *Node) HeldForReview(id authority.SpaceID) (records []*authority.Record) {
	n.lock()
	defer n.unlock()
	if s := n.spaces[id]; s != nil {
		for _, r := range s.review.list {
			records = append(records, r.Record)
		}
	}
	return records
}

// Review is an admin's answer about a held record. Accepting it adds the held records
// in its past too. Declining it declines those that have it in theirs.
func (n *Node) Review(id authority.SpaceID, record authority.RecordID, accept bool) error {
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	switch {
	case err != nil:
		return err
	case s.graph.DeviceLevel(n.self, id.Root()) != authority.Admin:
		return ErrForbidden
	case !s.review.has(record):
		return fmt.Errorf("a record that waits for review was %w", ErrNotFound)
	case !accept:
		s.dismiss([]authority.RecordID{record})
		return nil
	}
	needed := []authority.RecordID{record}
	var records []*authority.Record
	for _, r := range slices.Backward(s.review.list) {
		if slices.Contains(needed, r.ID()) {
			needed, records = append(needed, r.Past()...), append(records, r.Record)
		}
	}
	slices.Reverse(records)
	return s.admit(records)
}

// admit adds late cuts, with this admin's agreement, so that those whom they cut can erase.
func (s *space) admit(records []*authority.Record) error {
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
