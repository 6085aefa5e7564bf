package replicate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/protocol"
)

// What is damaged is unknown, and not absent. That lasts until it is repaired, or until the space
// has been current for MissingAfter, by when the peers in reach have had their turn to supply it.

// ErrBeyondRepair is ErrDamaged, for an item that no peer has supplied in its turn. One still may.
var ErrBeyondRepair = fmt.Errorf("%w, but none in reach has it", ErrDamaged)

var errVanished = fmt.Errorf("%w: entries are missing from the disk, and only another peer can tell whether they were this space's", ErrDamaged)

// damage is what a space expects other peers to repair.
type damage struct {
	// awaited are the damaged items. Some may have been repaired or erased since.
	awaited map[*history.Entry]bool
	// vanished is set if the store has lost whole entries, of which nothing says what they were.
	vanished bool
	// stranded is set if items were found to lack one that they need.
	stranded bool
	// reviewAt is when the peers will have had their turn.
	reviewAt time.Time
	// foundAt is when damage was last found, and failingUntil is set for a while after it has been found again and again.
	foundAt, failingUntil time.Time
}

// found follows a failed read.
func (d *damage) found(e *history.Entry) {
	s := spaceOf(e.Scope.Space)
	if e.Damaged {
		return
	}
	if e.SetDamaged(true); e.Dispensable() {
		return
	}
	if !d.foundAt.IsZero() && s.n.now.Sub(d.foundAt) < history.MissingAfter {
		d.failingUntil = s.wakeIn(2 * history.MissingAfter)
	}
	collect.Put(&d.awaited, e, true)
	d.askForEnvelopes(e.Scope)
	d.foundAt, d.reviewAt = s.n.now, s.wakeIn(history.MissingAfter)
	s.wakeChannels()
}

// resume follows the reading of the store.
func (d *damage) resume(s *space) {
	if s.n.cfg.Store.Recovery().Lost > 0 {
		d.setVanished(s, true)
	}
	d.stranded, d.reviewAt = len(s.Stranded) > 0, s.n.now.Add(history.MissingAfter)
}

func (d *damage) setVanished(s *space, vanished bool) {
	d.vanished = vanished
	s.n.disk.remember(flat.AppendBool(layout.Meta(layout.TagVanished, s.id, 1), vanished))
}

// becameCurrent follows a comparison that has brought whatever other peers have.
func (d *damage) becameCurrent(s *space) {
	if d.vanished {
		d.setVanished(s, false)
	}
	if d.expected(s) {
		d.reviewAt = s.wakeIn(history.MissingAfter)
		for _, sc := range s.Scopes {
			d.askForEnvelopes(sc)
		}
	}
}

// askForEnvelopes asks for this device's damaged ones, which no comparison brings.
func (d *damage) askForEnvelopes(sc *history.Scope) {
	damaged := slices.DeleteFunc(slices.Clone(sc.OwnEnvelopes), func(e *history.Entry) bool { return !e.Damaged || !d.awaited[e] })
	for batch := range slices.Chunk(history.IDs(damaged), protocol.MaxIDs) {
		for _, c := range spaceOf(sc.Space).channels {
			if c.serves() && c.shares(sc.Main) {
				c.want(batch)
			}
		}
	}
}

// expected reports whether the repair of a known item is.
func (d *damage) expected(s *space) bool {
	return len(d.awaited) > 0 || d.stranded && len(s.Stranded) > 0
}

func (d *damage) tick(s *space) {
	if s.due(d.failingUntil) {
		d.failingUntil = time.Time{}
		s.wakeChannels()
	}
	if len(d.awaited) == 0 && !d.stranded {
		return
	}
	maps.DeleteFunc(d.awaited, func(e *history.Entry, _ bool) bool { return !e.Damaged || e.Erased || !e.Scope.Held })
	if !d.expected(s) || s.standing.told.state == freshness.Current && s.due(d.reviewAt) {
		d.awaited, d.stranded = nil, false
		s.wakeChannels()
	}
}

// claims amends what a host tells a device. A comparison with it leaves out what is damaged, and if its disk keeps failing another host is better.
func (d *damage) claims(s *space, st protocol.Standing) protocol.Standing {
	if d.expected(s) && st&(protocol.Current|protocol.Lagging) != 0 {
		st = st&^(protocol.Current|protocol.Lagging) | protocol.CatchingUp
	}
	if !d.failingUntil.IsZero() {
		st |= protocol.Narrow
	}
	return st
}

// awaitRepair gives other peers a few seconds to replace a damaged item, and reports whether they have.
func (n *Node) awaitRepair(e *history.Entry) (repaired bool) {
	ctx, cancel := context.WithTimeout(context.Background(), parkFor)
	defer cancel()
	_ = n.wait(ctx, func() (*broadcast, error) {
		s := spaceOf(e.Scope.Space)
		if repaired = !e.Damaged; repaired || n.cfg.NeverWait || !e.Scope.Held || !s.damage.awaited[e] || n.now.Sub(s.damage.foundAt) >= parkFor ||
			!slices.ContainsFunc(s.channels, (*channel).serves) {
			return nil, nil
		}
		return &n.progress, nil
	})
	return repaired
}

// Vanished fails with ErrDamaged while any document of a space may have a later version, in an entry that the disk has lost.
// Accepting the loss ends that.
func (rd *Reader) Vanished(space authority.SpaceID, scope authority.ScopeID) error {
	n := rd.node
	n.lock()
	defer n.unlock()
	if sc := n.history.OpenScope(space, scope); sc != nil && spaceOf(sc.Space).damage.vanished && n.cfg.Store.HasLoss() {
		return errVanished
	}
	return nil
}

// Unlisted fails with ErrDamaged if a scope may have a document that no listing shows, for want of an entry that the disk has lost.
func (rd *Reader) Unlisted(space authority.SpaceID, scope authority.ScopeID) error {
	n := rd.node
	n.lock()
	defer n.unlock()
	sc := n.history.OpenScope(space, scope)
	if sc == nil {
		return nil
	} else if spaceOf(sc.Space).damage.vanished {
		return errVanished
	}
	for _, st := range sc.Space.AllStranded() {
		if it := st.Item; spaceOf(sc.Space).damage.stranded && it.Kind == item.Version && it.Scope == scope && n.history.OpenDocument(space, it.Resource) == nil && !sc.Condemns(it) {
			return fmt.Errorf("the document %s cannot be read: %w", it.Resource, ErrDamaged)
		}
	}
	return nil
}
