package replicate

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/collect"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/protocol"
)

// Only an edit's own device is sure to have the version that it was made from, so with [Config.Settles] that device settles it:
//
//  1. When a peer is in reach again, the unsaved remarks, and edits of documents that others have, are withheld until this device has caught up.
//  2. A version that it has built on unseen outlasts its erasure or thinning here, as grace.go says.
//  3. If the edits are still all that is new in their document, they go. Otherwise, and for remarks, the document is among [Writes.Unsettled].
//  4. Work in a document that refers to a withheld one is withheld too, and goes after it. Alone it would be misread.
//  5. So is an edit of a document that its device knows to have moved, from the start. See [Writes.Withhold].
//
// Once the device has caught up, nothing is withheld for longer than settleWithin. None of this is stored: a start finds the unsaved edits again.

const (
	// settleWithin is how long a document's own work waits at most for whoever settles it.
	settleWithin = 30 * time.Second
	// unledPatience is how long it waits while the peers in reach cannot say what the hosts have.
	unledPatience = 2 * time.Second
)

// ownWork has a space's documents in which this device has work to settle.
type ownWork struct {
	// inReach is set while another member is connected who may be sent work, and lostAt is when it last ceased to be.
	inReach bool
	lostAt  time.Time
	docs    map[*history.Document]*unsettled
	// named has the same documents, as others refer to them.
	named map[item.Reference]*history.Document
	// absences has the scopes that are yet to be an [Absence], each with the seq at which that began.
	absences map[*history.Scope]uint64
}

// unsettled is one of those documents.
type unsettled struct {
	since time.Time
	// settleBy is when its wait ends at the latest. It is zero while the device is catching up.
	settleBy time.Time
	// withheld is set under rule 1, and owed has the items that would have been sent meanwhile.
	withheld bool
	owed     map[*history.Entry]bool
	// awaitsAbsence is set if it may go only after its scope's [Absence] has been looked at.
	awaitsAbsence bool
	// writing counts the writes under rule 5 that have not ended, and round how often the wait has started.
	writing, round int
}

// settling is what [Writes] keeps for whoever settles.
type settling struct {
	due  map[*history.Document]bool
	bell await.Bell
	// released fires when a document is settled.
	released broadcast
	remade   remade
	absences []Absence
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
	round   int
}

// noteReach applies rule 1 if a member has just come in reach.
func (w *ownWork) noteReach(s *space) {
	was, serves := w.inReach, len(s.graph.Hosts()) == 0 || s.fresh.Serves(s.n.now)
	w.inReach = slices.ContainsFunc(s.channels, func(c *channel) bool {
		return !c.closed && c.records.heard && c.membership == authority.Member && !c.withRelay() && (c.host || serves)
	})
	if was && !w.inReach {
		w.lostAt = s.n.now
	}
	if was || !w.inReach || w.failsOver(s) {
		return
	}
	for _, e := range s.outbox.list {
		if e.Kind != item.Version || e.Saved() || e.Erased || e.Scope.ID == s.id.Public() {
			continue
		} else if w.noteAbsence(e); len(e.Links) == 0 && !e.Signer.Remarks {
			continue
		} else if u := w.docs[e.Doc]; u != nil && u.since.Equal(s.n.now) && u.withheld {
			continue
		}
		if e.Signer.Remarks || e.Doc.Past != nil || slices.ContainsFunc(e.Doc.Versions, (*history.Entry).Saved) {
			w.add(e.Doc).withheld = true
		}
	}
	for _, e := range s.outbox.list {
		if e.Kind == item.Version && !e.Saved() && !e.Erased {
			w.tie(e.Doc)
		}
	}
}

// failsOver reports whether colleagues have taken the hosts' place within a moment. The device has then not been away, and they know no more than it does.
func (w *ownWork) failsOver(s *space) bool {
	return s.n.now.Sub(w.lostAt) < unledPatience && len(s.graph.Hosts()) > 0 && !s.fresh.Overall(s.n.now).Opening &&
		!slices.ContainsFunc(s.channels, func(c *channel) bool { return !c.closed && c.host && c.records.heard })
}

// awaitsAnother reports whether a document refers to one that is withheld.
func (w *ownWork) awaitsAnother(d *history.Document) bool {
	return d.RefersTo != nil && w.withholds(w.named[*d.RefersTo])
}

func (w *ownWork) withholds(d *history.Document) bool { return w.docs[d] != nil && w.docs[d].withheld }

// tie applies rule 4 to a document with unsaved work.
func (w *ownWork) tie(d *history.Document) {
	if !w.withholds(d) && w.awaitsAnother(d) {
		w.add(d).withheld = true
	}
}

// add starts a document's wait, or starts it again.
func (w *ownWork) add(d *history.Document) *unsettled {
	s := spaceOf(d.Scope.Space)
	if w.docs[d] == nil {
		collect.Put(&w.docs, d, &unsettled{})
		collect.Put(&w.named, d.ID.Reference(), d)
	}
	w.docs[d].since, w.docs[d].settleBy = s.wakeIn(0), time.Time{}
	w.docs[d].round++
	w.docs[d].withheld = w.docs[d].withheld || !w.inReach // A start can find it so, before anything has been sent.
	delete(s.n.Writes.settling.due, d)
	return w.docs[d]
}

// isWithheld reports whether an item, which may be nil, must not be sent yet.
func isWithheld(e *history.Entry) bool {
	if e == nil || e.Doc == nil || e.Saved() || !e.Own() || !e.Scope.Space.Settles() || !e.Scope.Held || !e.Signer.Live {
		return false
	}
	w := &spaceOf(e.Scope.Space).outbox.ownWork
	w.noteReach(spaceOf(e.Scope.Space))
	w.tie(e.Doc)
	return w.withholds(e.Doc)
}

// withhold is withheld for an item that would be sent now. It is then sent at the release.
func withhold(e *history.Entry) bool {
	if !isWithheld(e) {
		return false
	}
	collect.Put(&spaceOf(e.Scope.Space).outbox.ownWork.docs[e.Doc].owed, e, true)
	return true
}

// tick applies rule 3. A change in the space's freshness brings one.
func (w *ownWork) tick(s *space) {
	if !s.Settles() && len(w.docs) == 0 {
		return
	}
	w.noteReach(s)
	settling, state := &s.n.Writes.settling, s.standing.told.state
	compared := w.endAbsences(s)
	for d, u := range w.docs {
		catchesUp := u.withheld && state.InProgress() && !settling.due[d]
		if catchesUp || u.writing > 0 || w.awaitsAnother(d) {
			u.settleBy = time.Time{}
		} else if u.settleBy.IsZero() {
			u.settleBy = s.n.now.Add(settleWithin)
		}
		switch {
		case !d.Scope.Held || s.due(u.settleBy):
			w.release(d)
		case u.settleBy.IsZero() || settling.due[d] || d.AwaitsSpared():
		case u.withheld && state < freshness.Trailing && !s.due(u.since.Add(unledPatience)):
		case u.awaitsAbsence && state >= freshness.Trailing && w.isAbsent(d.Scope):
		case hasOnlyOwnNews(d) && (!u.awaitsAbsence || !slices.Contains(compared, d.Scope)):
			w.release(d)
		default:
			collect.Put(&settling.due, d, true)
			settling.ringer().Ring()
		}
	}
}

// putsOffErasure reports whether a scope has a document under rule 2. Its copy is then not current, so that nothing passes on what the document shows.
func (w *ownWork) putsOffErasure(sc *history.Scope) bool {
	for d := range w.docs {
		if d.Scope == sc && d.KeepsErased() {
			return true
		}
	}
	return false
}

// hasOnlyOwnNews reports whether nothing is known to have happened to a document beside this device's work.
func hasOnlyOwnNews(d *history.Document) bool {
	if p := spaceOf(d.Scope.Space).previews.of(d.Scope); p != nil {
		if _, ahead := p.describe(d.ID); ahead {
			return false
		}
	}
	return len(d.Heads) == 1 && d.Heads[0].Own() && !d.Heads[0].Signer.Remarks && !d.KeepsErased()
}

// release ends a document's wait.
func (w *ownWork) release(d *history.Document) {
	s, u := spaceOf(d.Scope.Space), w.docs[d]
	delete(w.docs, d)
	if delete(w.named, d.ID.Reference()); len(w.docs) > 0 {
		s.wakeIn(0) // One of those may have waited for it.
	}
	delete(s.n.Writes.settling.due, d)
	s.n.Writes.settling.released.fire()
	if d.EndGrace(); u.awaitsAbsence && d.Scope.Held { // Newcomers may now get its key.
		d.AnnounceChange()
	}
	owed := slices.DeleteFunc(slices.SortedFunc(maps.Keys(u.owed), history.BySeq), history.IsErased)
	if len(owed) == 0 {
		return
	}
	for _, c := range s.channels {
		if c.mode == protocol.Full && c.shares(d.Scope.Main) {
			c.delivery().sendBacklog(owed)
		}
	}
	s.outbox.retry.Start(s.wakeIn(confirmAfter))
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
		s := spaceOf(d.Scope.Space)
		u := Unsettled{Space: s.id, Scope: d.Scope.ID, Resource: d.ID, Since: s.outbox.ownWork.docs[d].since, round: s.outbox.ownWork.docs[d].round}
		for _, o := range d.Orders {
			if u.Thinned = u.Thinned || o.InGrace() && o.Extent == item.Thinned; o.KeepsErased() {
				u.Erased, u.Seen = append(u.Erased, history.TargetIDs(o.Targets)...), append(u.Seen, o.Spared...)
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
	return s != nil && s.outbox.ownWork.docs[s.Documents[resource]] != nil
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
// It does nothing if the document has got more to settle since it was listed.
func (ws *Writes) Settled(u Unsettled) {
	ws.node.lock()
	defer ws.node.unlock()
	s := ws.node.spaces[u.Space]
	if s == nil {
		return
	}
	if d := s.Documents[u.Resource]; ws.settling.due[d] && s.outbox.ownWork.docs[d].round == u.round {
		s.outbox.ownWork.release(d)
	}
}

// Withhold keeps what this device is about to write in a document from being sent. After written has been called, the document is among [Writes.Unsettled].
func (ws *Writes) Withhold(space authority.SpaceID, resource item.ResourceID) (written func()) {
	ws.node.lock()
	defer ws.node.unlock()
	s := ws.node.spaces[space]
	if s == nil || !s.Settles() || s.Documents[resource] == nil {
		return func() {}
	}
	u := s.outbox.ownWork.add(s.Documents[resource])
	u.withheld = true
	u.writing++
	return func() {
		ws.node.lock()
		defer ws.node.unlock()
		u.writing--
		s.wakeIn(0)
	}
}

// Recall tells the node what the nonce of an unsaved item says, which a start does not read. It is owed with each [WarningOwed].
func (ws *Writes) Recall(it *item.Item) {
	ws.node.lock()
	defer ws.node.unlock()
	if s := ws.node.spaces[it.Space]; s != nil && s.Documents[it.Resource] != nil {
		s.Documents[it.Resource].RefersTo = it.RefersTo()
		s.outbox.ownWork.tie(s.Documents[it.Resource])
	}
}

// Withheld reports whether a version is.
func (ws *Writes) Withheld(space authority.SpaceID, version item.ID) bool {
	ws.node.lock()
	defer ws.node.unlock()
	s := ws.node.spaces[space]
	return s != nil && isWithheld(s.Item(version))
}

// Forget destroys some withheld remarks. It takes no erasure, which a commenter may not sign, since nobody else has them.
func (ws *Writes) Forget(space authority.SpaceID, remarks []item.ID) {
	ws.node.lock()
	defer ws.node.unlock()
	s := ws.node.spaces[space]
	if s == nil {
		return
	}
	unwanted, margins := map[*history.Entry]bool{}, map[*history.Document]bool{}
	for _, e := range s.Entries(remarks) {
		if e.Signer.Remarks && isWithheld(e) {
			unwanted[e], margins[e.Doc] = true, true
		}
	}
	for d := range margins {
		isUnwanted := func(e *history.Entry) bool { return unwanted[e] }
		d.Scope.RemoveIf([]*history.Document{d}, isUnwanted)
		s.n.disk.remove(d.Scope.Release(observe.AuditForgotten, isUnwanted))
		d.Announce(observe.ItemsErased, nil)
	}
}
