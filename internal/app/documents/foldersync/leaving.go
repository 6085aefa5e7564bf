package foldersync

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/moves"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A missing file may have been dragged into a folder of another scope. Its document must then stay until the copy is saved,
// or the loss of this device would leave it listed nowhere. So the file's record becomes a leaving one, which
// ties no name to the document. Once the other folders have looked:
//
//  1. If one with the same or fewer readers has just made a document of the file, the two are an open move, as after `mv`.
//     A cut, a deletion or an erasure that was made meanwhile then reaches the copy.
//  2. While one may be about to send the file, holds it, cannot read it, or has it in a document that is not saved, nothing happens.
//  3. Otherwise the document is deleted, unless the file was held when it left and has gone nowhere. If rule 1 applies soon after, that becomes a move too.

var errLeaving = errors.New("its file has left this folder, and it stays listed until that is saved in the other synced folder")

// neighbours returns the folders of other scopes.
func (f *folder) neighbours() []*folder {
	return slices.DeleteFunc(slices.Clone(f.siblings()), func(other *folder) bool { return other.scope == f.scope })
}

// intendToEnd notes that a file has gone, which had all of a version.
func (f *folder) intendToEnd(r *record, seen item.ID) {
	gone := *r
	gone.Kind, gone.Version = leaving, seen
	f.index.put(gone)
	f.asked = time.Time{}
}

// askNeighbours returns what the other folders have yet to send, and whether they have all looked since a file last left.
func (f *folder) askNeighbours(others []*folder) (answers []*incoming, complete bool) {
	if f.asked.IsZero() {
		f.asked = time.Now()
	}
	for _, other := range others {
		if in := other.incoming.Load(); in.isFrom(f.asked) {
			answers = append(answers, in)
		} else {
			other.inbox.wake.Ring()
		}
	}
	return answers, len(answers) == len(others)
}

// endLeaving applies the rules.
func (f *folder) endLeaving() error {
	waiting := f.index.all(leaving)
	if f.unanswered = false; !f.caughtUp || len(waiting)+len(f.copied) == 0 {
		return nil
	}
	others, service := f.neighbours(), f.moves()
	answers, complete := f.askNeighbours(others) // first, so that a file that is sent just now is found in one of the two
	var begun []moves.Move
	var over []*record
	for _, r := range waiting {
		doc := f.catalog.docs[r.Resource]
		if _, unknown := f.unread[r.Resource]; unknown {
			continue
		} else if doc == nil && !f.wasEndedByAnother(r.Resource) || f.level < authority.Write || f.index.byResource[r.Resource] != nil {
			over = append(over, r)
		} else if m, found := f.moveOf(r.Resource, r.Version, others); found {
			if begun, over = append(begun, m), append(over, r); f.OnMove(m.From, m.To) {
				f.withdrawn[r.Name] = time.Now()
			}
		} else if doc == nil {
			if complete && !isIncoming(r, answers) {
				over = append(over, r)
			}
		} else if complete && !f.isOnItsWay(r, answers, others) {
			if gone, wasHeld := f.holdGoneAt(r, others); wasHeld && !f.haveReadNewFiles(gone) { // It may be on its way back, or onward.
				continue
			}
			if over = append(over, r); !service.IsLeaving(r.Resource) && (r.Held == nil || f.hasArrived(r)) {
				if err := f.end(r, doc); err != nil {
					return err
				}
			}
		}
	}
	if len(begun) > 0 { // If the peer stops before the moves are stored, their records begin them again.
		if err := f.flush(nil); err != nil {
			return err
		}
	}
	if err := service.Begin(f.ctx, append(begun, f.movesOfDeleted(others)...)...); err != nil {
		return err
	}
	for _, r := range over {
		f.index.forget(r)
		f.queue(r.Resource)
		f.scrubbed = f.scrubbed && !f.node().Eraser.WasErased(f.scope.Space, f.scope.ID, r.Resource)
	}
	if f.copied = nil; len(over) < len(waiting) {
		f.unanswered = !complete
		f.wakeAt(time.Now().Add(minRetry))
	}
	return nil
}

// wasEndedByAnother reports whether a document has been erased, or another device has moved or deleted it. A drag of its file that had
// not seen that is a move all the same, so that it meets that end as any other move would. A file that the user has allowed notes no arrival.
func (f *folder) wasEndedByAnother(resource item.ResourceID) bool {
	now, err := f.vault().Stat(f.scope, resource, item.ID{})
	return err == nil && now.Deleted && now.Author != f.device() || f.node().Eraser.WasErased(f.scope.Space, f.scope.ID, resource)
}

// isIncoming reports whether another folder may be about to send the file of a leaving record.
func isIncoming(r *record, answers []*incoming) bool {
	file, _ := r.lastSeen()
	return slices.ContainsFunc(answers, func(in *incoming) bool { return in.mayHave(file) })
}

// isOnItsWay is rule 2.
func (f *folder) isOnItsWay(r *record, answers []*incoming, others []*folder) bool {
	return isIncoming(r, answers) ||
		slices.ContainsFunc(others, func(other *folder) bool {
			if other.index.holds(r, f.scope) { // first, since the hold ends only after the arrival
				return true
			}
			a := other.index.arrivalOf(r.Resource)
			return a != nil && other.isExposed(a.Resource)
		})
}

// moveOf is rule 1. A move names its other end, so there is none between two identities: it would tie an alias to its person.
// Nor is there one out of a scope that could not take the document back, or of a document that is being moved already.
func (f *folder) moveOf(resource item.ResourceID, seen item.ID, others []*folder) (moves.Move, bool) {
	for _, other := range others {
		a := other.index.arrivalOf(resource)
		if a == nil || !a.New || !a.isRecent() || other.device() != f.device() {
			continue
		}
		history := other.node().Reader.History(other.scope.Space, a.Resource)
		if _, half := other.halfSent.Load(a.Resource); half { // after the history, which it is set before
			continue
		}
		now, err := other.vault().Stat(other.scope, a.Resource, item.ID{})
		if err == nil && !now.Deleted && len(history) > 0 && !f.moves().IsLeaving(resource) && f.CheckNew(f.scope) == nil &&
			(f.Guard.Gain(other.scope, f.scope).Any() || !f.Guard.Gain(f.scope, other.scope).Any()) {
			return moves.Move{
				From: vault.Doc{Scope: f.scope, Resource: resource}, Seen: []item.ID{seen},
				To: vault.Doc{Scope: other.scope, Resource: a.Resource}, Copy: history[0].ID,
			}, true
		}
	}
	return moves.Move{}, false
}

// movesOfDeleted returns the moves of the copied documents that this device has just deleted. That withdrew their public copies.
func (f *folder) movesOfDeleted(others []*folder) (found []moves.Move) {
	for _, resource := range f.copied {
		now, err := f.vault().Stat(f.scope, resource, item.ID{})
		if err != nil || !now.Deleted || now.Action == document.MovedAway || now.Author != f.device() || time.Since(now.Time) > maxHandover || f.level < authority.Write {
			continue
		}
		if m, isMove := f.moveOf(resource, now.Version, others); isMove {
			found = append(found, m)
		}
	}
	return found
}

// hasLostItsFile reports whether a document that is still listed has lost its file for good.
func (f *folder) hasLostItsFile(resource item.ResourceID) bool {
	return f.index.byResource[resource] == nil && (f.index.leaving(resource) != nil || f.moves().IsLeaving(resource))
}

// hasJustMoved reports whether this device's move has ended a document since the catalog was read. A move is open until then, so ask that first.
func (f *folder) hasJustMoved(doc *listed) bool {
	if doc == nil || f.index.byResource[doc.resource] != nil {
		return false
	}
	now, err := f.vault().Stat(f.scope, doc.resource, item.ID{}) // A failure stops the pass from writing.
	return err == nil && now.Action == document.MovedAway && now.Author == f.device()
}

func (x *index) leaving(resource item.ResourceID) *record {
	return x.records[leaving][key(resource[:])]
}

// freeNames keeps uploads from sharing a path with a document that has left. They wait for its end, unless an open move lets it give way.
func (f *folder) freeNames(batch []*upload) {
	for _, u := range batch {
		if u.err != nil || u.isVersion() || u.was != nil && !u.renamed {
			continue
		}
		switch doc := f.catalog.holder(u.name); {
		case doc == nil || !f.hasLostItsFile(doc.resource):
		case f.index.leaving(doc.resource) != nil:
			u.change.due, u.err = time.Now().Add(minRetry), errLater
		default:
			u.err, f.written = f.moves().Vacate(f.ctx, f.scope, doc.path), append(f.written, doc.resource)
		}
	}
}

// isBack reports whether an upload is the file of a document that was about to end.
func (f *folder) isBack(u *upload, doc *listed) bool {
	r := f.index.leaving(doc.resource)
	return r != nil && r.Sum == u.sum
}

// partFromDragged finds the uploads that only have the name of a file which is in another folder now. They are no edits of its document.
// An editor's save can be another file too, so such an upload waits until the other folders have looked.
func (f *folder) partFromDragged(batch []*upload) error {
	others := f.neighbours()
	for _, u := range batch {
		if u.err != nil || u.was == nil || !u.needsContent() {
			continue
		}
		synced, id := u.was.lastSeen()
		if !id.certain() || u.id == id || u.cameBack {
			continue
		}
		for _, other := range others {
			in := other.incoming.Load() // first, so that a file that is sent just now is found in one of the two
			if other.index.hasFileOf(u.was) {
				if err := f.pushDeletion(u.was); err != nil {
					return err
				}
				u.err = errLater
				break
			} else if !in.isFrom(u.change.since) || in.inodes.has(synced.Inode) && time.Since(u.change.since) < maxWait {
				u.putOffFor(other)
			}
		}
	}
	return nil
}

// hasFileOf reports whether the very file of another folder's record has come here. Any goroutine may call it.
func (x *index) hasFileOf(left *record) bool {
	a := x.arrivalOf(left.Resource)
	_, id := left.lastSeen()
	if x.anyHold(func(r *record) bool { return r.File == id }) {
		return true
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	return a != nil && x.byResource[a.Resource] != nil && x.byResource[a.Resource].File == id
}
