package replicate

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Only an edit's own device is sure to have the version that it was made from, so with [Config.Settles] that device settles it:
//
//  1. When a peer is in reach again, the unsaved edits of documents that others have are withheld until this device has caught up.
//  2. A version that it has built on unseen outlasts its erasure or thinning here, as grace.go says.
//  3. If the edits are still all that is new in their document, they go. Otherwise the document is among [Writes.Unsettled].
//
// Nothing is withheld for longer than settleWithin, since saving it matters more. None of this is stored: a start finds the unsaved edits again.

const (
	// settleWithin is how long a document's own work waits at most. It is less than mergeGrace.
	settleWithin = 30 * time.Second
	// unledPatience is how long it waits while the peers in reach cannot say what the hosts have.
	unledPatience = 2 * time.Second
)

// ownWork has a space's documents in which this device has work to settle.
type ownWork struct {
	// inReach is set while another member is connected.
	inReach bool
	docs    map[*document]*unsettled
}

// unsettled is one of those documents.
type unsettled struct {
	since time.Time
	// withheld is set under rule 1, and owed has the items that would have been sent meanwhile.
	withheld bool
	owed     map[*entry]bool
}

// settling is what [Writes] keeps for whoever settles.
type settling struct {
	due  map[*document]bool
	bell await.Bell
	// released fires when a document is settled.
	released broadcast
	// remade has the version that was written in the place of each that was never sent.
	remade map[item.ID]Placed
}

// Placed is a version, and where it is.
type Placed struct {
	Space    authority.SpaceID
	Resource item.ResourceID
	Version  item.ID
}

// Unsettled is a document in which this device has work to settle.
type Unsettled struct {
	Space    authority.SpaceID
	Scope    authority.ScopeID
	Resource item.ResourceID
	// Since is when it began to wait.
	Since time.Time
	// Erased are the erased versions that are still here for its sake, and Seen the versions that their erasers had seen built on those.
	Erased, Seen []item.ID
	// Thinned is set if thinned versions are.
	Thinned bool
}

func (s *space) settles() bool { return s.n.cfg.Settles && !s.host }

// noteReach applies rule 1 if a member has just come in reach.
func (w *ownWork) noteReach(s *space) {
	was := w.inReach
	w.inReach = slices.ContainsFunc(s.channels, func(c *channel) bool {
		return !c.closed && c.records.heard && c.membership == authority.Member && !c.withRelay()
	})
	if was || !w.inReach {
		return
	}
	for _, e := range s.outbox.list {
		if e.kind != item.Version || e.saved() || e.erased || len(e.links) == 0 || e.scope.id == s.id.Public() {
			continue
		} else if u := w.docs[e.doc]; u != nil && u.since.Equal(s.n.now) && u.withheld {
			continue
		}
		if e.doc.past != nil || slices.ContainsFunc(e.doc.versions, (*entry).saved) {
			w.add(e.doc).withheld = true
		}
	}
}

// add starts a document's wait, or starts it again.
func (w *ownWork) add(d *document) *unsettled {
	s := d.scope.s
	if w.docs[d] == nil {
		put(&w.docs, d, &unsettled{})
	}
	w.docs[d].since = s.wakeIn(0)
	w.docs[d].withheld = w.docs[d].withheld || !w.inReach // A start can find it so, before anything has been sent.
	delete(s.n.Writes.settling.due, d)
	return w.docs[d]
}

// withheld reports whether an item, which may be nil, must not be sent yet.
func (e *entry) withheld() bool {
	if e == nil || e.doc == nil || e.saved() || !e.own() || !e.scope.s.settles() || !e.scope.held || !e.signer.live {
		return false
	}
	w := &e.scope.s.outbox.ownWork
	w.noteReach(e.scope.s)
	return w.docs[e.doc] != nil && w.docs[e.doc].withheld
}

// withhold is withheld for an item that would be sent now. It is then sent at the release.
func (e *entry) withhold() bool {
	if !e.withheld() {
		return false
	}
	put(&e.scope.s.outbox.ownWork.docs[e.doc].owed, e, true)
	return true
}

// tick applies rule 3. A change in the space's freshness brings one.
func (w *ownWork) tick(s *space) {
	if !s.settles() && len(w.docs) == 0 {
		return
	}
	w.noteReach(s)
	settling, state := &s.n.Writes.settling, s.standing.told.state
	for d, u := range w.docs {
		switch {
		case !d.scope.held || s.due(u.since.Add(settleWithin)):
			w.release(d)
		case settling.due[d] || d.awaitsSpared():
		case u.withheld && (state.InProgress() || state < freshness.Trailing && !s.due(u.since.Add(unledPatience))):
		case d.hasOnlyOwnNews():
			w.release(d)
		default:
			put(&settling.due, d, true)
			settling.ringer().Ring()
		}
	}
}

// putsOffErasure reports whether a scope has a document under rule 2. Its copy is then not current, so that nothing passes on what the document shows.
func (w *ownWork) putsOffErasure(sc *scope) bool {
	for d := range w.docs {
		if d.scope == sc && d.keepsErased() {
			return true
		}
	}
	return false
}

// hasOnlyOwnNews reports whether nothing is known to have happened to a document beside this device's work.
func (d *document) hasOnlyOwnNews() bool {
	if p := d.scope.s.previews.of(d.scope); p != nil {
		if _, ahead := p.describe(d.id); ahead {
			return false
		}
	}
	return len(d.heads) == 1 && d.heads[0].own() && !d.keepsErased()
}

// release ends a document's wait.
func (w *ownWork) release(d *document) {
	s, u := d.scope.s, w.docs[d]
	delete(w.docs, d)
	delete(s.n.Writes.settling.due, d)
	s.n.Writes.settling.released.fire()
	d.endGrace()
	owed := slices.DeleteFunc(slices.SortedFunc(maps.Keys(u.owed), bySeq), isErased)
	if len(owed) == 0 {
		return
	}
	for _, c := range s.channels {
		if c.mode == protocol.Full && c.shares(d.scope.main) {
			c.delivery().sendBacklog(owed)
		}
	}
	s.outbox.retry.start(s, confirmAfter)
}

func (x *settling) ringer() await.Bell {
	if x.bell == nil {
		x.bell = await.NewBell()
	}
	return x.bell
}

// SettlingOwed rings when a document is added to [Writes.Unsettled].
func (ws *Writes) SettlingOwed() await.Bell {
	ws.node.lock()
	defer ws.node.unlock()
	return ws.settling.ringer()
}

// Unsettled lists the documents that wait for [Writes.Settled].
func (ws *Writes) Unsettled() (list []Unsettled) {
	ws.node.lock()
	defer ws.node.unlock()
	for d := range ws.settling.due {
		s := d.scope.s
		u := Unsettled{Space: s.id, Scope: d.scope.id, Resource: d.id, Since: s.outbox.ownWork.docs[d].since}
		for _, o := range d.orders {
			if u.Thinned = u.Thinned || o.inGrace() && o.Extent == item.Thinned; o.keepsErased() {
				u.Erased, u.Seen = append(u.Erased, targetIDs(o.Targets)...), append(u.Seen, o.Spared...)
			}
		}
		list = append(list, u)
	}
	return list
}

// IsUnsettled reports whether a document is among those, or may yet be. Nothing else should merge it meanwhile.
func (ws *Writes) IsUnsettled(space authority.SpaceID, resource item.ResourceID) bool {
	ws.node.lock()
	defer ws.node.unlock()
	return ws.isUnsettled(space, resource)
}

func (ws *Writes) isUnsettled(space authority.SpaceID, resource item.ResourceID) bool {
	s := ws.node.spaces[space]
	return s != nil && s.outbox.ownWork.docs[s.documents[resource]] != nil
}

// AwaitSettled waits until it is not.
func (ws *Writes) AwaitSettled(ctx context.Context, space authority.SpaceID, resource item.ResourceID) error {
	return ws.node.wait(ctx, func() (*broadcast, error) {
		if ws.isUnsettled(space, resource) {
			return &ws.settling.released, nil
		}
		return nil, nil
	})
}

// Settled sends what is left of a document's withheld items, and lets its erased and thinned versions go.
func (ws *Writes) Settled(space authority.SpaceID, resource item.ResourceID) {
	ws.node.lock()
	defer ws.node.unlock()
	if s := ws.node.spaces[space]; s != nil && ws.settling.due[s.documents[resource]] {
		s.outbox.ownWork.release(s.documents[resource])
	}
}

// Withheld reports whether a version is.
func (ws *Writes) Withheld(space authority.SpaceID, version item.ID) bool {
	ws.node.lock()
	defer ws.node.unlock()
	s := ws.node.spaces[space]
	return s != nil && s.item(version).withheld()
}

// Remake has whoever waits for some versions, which will never be sent, wait for another instead.
func (ws *Writes) Remake(versions []item.ID, as Placed) {
	ws.node.lock()
	defer ws.node.unlock()
	for _, id := range versions {
		put(&ws.settling.remade, id, as)
	}
}

// Remade returns the version that stands for one: itself, unless [Writes.Remake] has named another since the start.
func (ws *Writes) Remade(version Placed) Placed {
	ws.node.lock()
	defer ws.node.unlock()
	for {
		next, found := ws.settling.remade[version.Version]
		if !found {
			return version
		}
		version = next
	}
}
