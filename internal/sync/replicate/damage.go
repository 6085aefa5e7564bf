package replicate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// What is damaged is unknown, and not absent. That lasts until it is repaired, or until the space
// has been current for missingAfter, by when the peers in reach have had their turn to supply it.

// ErrBeyondRepair is ErrDamaged, for an item that no peer has supplied in its turn. One still may.
var ErrBeyondRepair = fmt.Errorf("%w, but none in reach has it", ErrDamaged)

var errVanished = fmt.Errorf("%w: entries are missing from the disk, and only another peer can tell whether they were this space's", ErrDamaged)

// damage is what a space expects other peers to repair.
type damage struct {
	// awaited are the damaged items. Some may have been repaired or erased since.
	awaited map[*entry]bool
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
func (d *damage) found(e *entry) {
	s := e.scope.s
	if e.damaged {
		return
	}
	if e.setDamaged(true); e.dispensable() {
		return
	}
	if !d.foundAt.IsZero() && s.n.now.Sub(d.foundAt) < missingAfter {
		d.failingUntil = s.wakeIn(2 * missingAfter)
	}
	put(&d.awaited, e, true)
	d.askForEnvelopes(e.scope)
	d.foundAt, d.reviewAt = s.n.now, s.wakeIn(missingAfter)
	s.wakeChannels()
}

// dispensable reports whether an item is another device's envelope, on a device. Nobody may send it here, and it is made again if it is asked for.
func (e *entry) dispensable() bool {
	return e.kind == item.Envelope && !e.scope.s.host && !slices.Contains(e.scope.ownEnvelopes, e)
}

// resume follows the reading of the store.
func (d *damage) resume(s *space) {
	if s.n.cfg.Store.Recovery().Lost > 0 {
		d.setVanished(s, true)
	}
	d.stranded, d.reviewAt = len(s.stranded) > 0, s.n.now.Add(missingAfter)
}

func (d *damage) setVanished(s *space, vanished bool) {
	d.vanished = vanished
	s.n.disk.remember(flat.AppendBool(meta(tagVanished, s.id, 1), vanished))
}

// becameCurrent follows a comparison that has brought whatever other peers have.
func (d *damage) becameCurrent(s *space) {
	if d.vanished {
		d.setVanished(s, false)
	}
	if d.expected(s) {
		d.reviewAt = s.wakeIn(missingAfter)
		for _, sc := range s.scopes {
			d.askForEnvelopes(sc)
		}
	}
}

// askForEnvelopes asks for this device's damaged ones, which no comparison brings.
func (d *damage) askForEnvelopes(sc *scope) {
	damaged := slices.DeleteFunc(slices.Clone(sc.ownEnvelopes), func(e *entry) bool { return !e.damaged || !d.awaited[e] })
	for batch := range slices.Chunk(ids(damaged), protocol.MaxIDs) {
		for _, c := range sc.s.channels {
			if c.serves() && c.shares(sc.main) {
				c.want(batch)
			}
		}
	}
}

// expected reports whether the repair of a known item is.
func (d *damage) expected(s *space) bool {
	return len(d.awaited) > 0 || d.stranded && len(s.stranded) > 0
}

func (d *damage) tick(s *space) {
	if s.due(d.failingUntil) {
		d.failingUntil = time.Time{}
		s.wakeChannels()
	}
	if len(d.awaited) == 0 && !d.stranded {
		return
	}
	maps.DeleteFunc(d.awaited, func(e *entry, _ bool) bool { return !e.damaged || e.erased || !e.scope.held })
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
func (n *Node) awaitRepair(e *entry) (repaired bool) {
	ctx, cancel := context.WithTimeout(context.Background(), parkFor)
	defer cancel()
	_ = n.wait(ctx, func() (*broadcast, error) {
		s := e.scope.s
		if repaired = !e.damaged; repaired || n.cfg.NeverWait || !e.scope.held || !s.damage.awaited[e] || n.now.Sub(s.damage.foundAt) >= parkFor ||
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
	if sc := n.openScope(space, scope); sc != nil && sc.s.damage.vanished && n.cfg.Store.HasLoss() {
		return errVanished
	}
	return nil
}

// Unlisted fails with ErrDamaged if a scope may have a document that no listing shows, for want of an entry that the disk has lost.
func (rd *Reader) Unlisted(space authority.SpaceID, scope authority.ScopeID) error {
	n := rd.node
	n.lock()
	defer n.unlock()
	sc := n.openScope(space, scope)
	if sc == nil {
		return nil
	} else if sc.s.damage.vanished {
		return errVanished
	}
	for _, st := range sc.s.allStranded() {
		if it := st.item; sc.s.damage.stranded && it.Kind == item.Version && it.Scope == scope && n.openDocument(space, it.Resource) == nil && !sc.condemns(it) {
			return fmt.Errorf("the document %s cannot be read: %w", it.Resource, ErrDamaged)
		}
	}
	return nil
}
