package foldersync

import (
	"cmp"
	"context"
	"errors"
	"path"
	"time"

	"harborline/internal/app/merging/moves"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A file that is dragged between two folders is missed by one and found by the other, in either order.
// This is the second folder's part: it tells the others which files it has yet to send, and stores which
// of their documents it has made copies of. The first folder's part is in leaving.go.

// incoming are the files that a folder has yet to send. They are known by hints alone, since a wrong match only delays.
type incoming struct {
	// asOf is when the folder last knew of every file.
	asOf   time.Time
	sizes  set[int64]
	inodes set[uint64]
	// unread is set if one of them is new, and has yet to be read.
	unread bool
	// gone are the files that have just left it.
	gone []goneFile
}

// isFrom reports whether the folder has looked since some time. It may be nil.
func (in *incoming) isFrom(since time.Time) bool { return in != nil && !in.asOf.Before(since) }

// putOffFor has an upload wait a moment for another folder's next look.
func (u *upload) putOffFor(other *folder) {
	other.inbox.wake.Ring()
	u.change.due, u.err = time.Now().Add(settleEdit), errLater
}

func (in *incoming) mayHave(file stamp) bool {
	return in.sizes.has(file.Size) || file.Inode != 0 && in.inodes.has(file.Inode)
}

// publishIncoming follows a pass that began at some time. A held file is known by its record instead, since it may wait for long.
func (f *folder) publishIncoming(began time.Time) {
	in := &incoming{asOf: began, sizes: set[int64]{}, inodes: set[uint64]{}}
	if len(f.siblings()) > 1 {
		in.gone = f.listGone()
	}
	if f.view != nil && len(f.siblings()) > 1 {
		if f.watcher.blind {
			in.asOf = f.scanned
		}
		for _, c := range f.changes {
			if _, isHeld := errors.AsType[heldError](c.err); !isHeld && (c.err == nil || f.index.at(f.Naming.key(c.name)) == nil) {
				in.sizes.add(c.stamp.Size)
				in.inodes.add(c.stamp.Inode)
				in.unread = in.unread || c.err == nil && f.index.at(f.Naming.key(c.name)) == nil
			}
		}
	}
	f.incoming.Store(in)
}

// original is the record, in another folder, of a file that an upload is or has the bytes of.
type original struct {
	*record
	scope vault.Scope
}

// likeness says how likely it is that an upload comes from the file of a record which matches it.
func (u *upload) likeness(r *record) (points int) {
	for _, sign := range []bool{r.trace() == traceOf(u.id, u.stamp, u.name), r.Kind != departed, path.Base(r.Name) == path.Base(u.name)} {
		if points *= 2; sign {
			points++
		}
	}
	return points
}

// noteOriginal keeps the likeliest of the records that match an upload.
func (u *upload) noteOriginal(other original) {
	if u.original.record == nil || cmp.Or(u.likeness(other.record)-u.likeness(u.original.record), cmp.Compare(u.original.Name, other.Name)) > 0 {
		u.original = other
	}
}

// noteTwin takes an upload for a copy of a file in its own folder, unless its original is likelier.
func (u *upload) noteTwin(own *record) {
	if u.original.record != nil && u.likeness(own) >= u.likeness(u.original.record) {
		u.original = original{}
	}
}

// wasEditedOnItsWay reports whether a file from another folder has an edit that its document there lacks.
func (u *upload) wasEditedOnItsWay() bool { return u.original.record != nil && u.original.Sum != u.sum }

// saveAgain repeats the first version of such a file as a save. Otherwise it would pass for a mere copy, which goes unasked if the move
// turns out to have crossed a removal. The document cannot begin with the text before the edit, since that may have taken a name out.
func (f *folder) saveAgain(ctx context.Context, first vault.Entry) vault.Entry {
	w := vault.Write{Resource: first.Resource, Parents: []item.ID{first.Version}, Time: first.Time, MayDuplicate: true}
	if saved, err := f.vault().Amend(context.WithoutCancel(ctx), f.scope, w); err == nil {
		return saved
	}
	return first // The document has begun all the same, and to send the file again would double it.
}

// arrival is the document that another folder's file has gone into.
type arrival struct {
	Resource item.ResourceID `cbor:"1,keyasint"`
	// New is set if the file began that document, and not if it was saved over it.
	New bool `cbor:"2,keyasint,omitzero"`
	// At is in Unix seconds.
	At int64 `cbor:"3,keyasint"`
}

func (a arrival) isRecent() bool { return time.Since(time.Unix(a.At, 0)) <= maxHandover }

// noteArrival stores that an upload goes into a document, if it came from another folder.
func (f *folder) noteArrival(u *upload, into item.ResourceID) {
	if from := u.original; from.record != nil {
		f.index.put(record{Kind: arrived, Resource: from.Resource, Arrival: &arrival{into, u.was == nil, time.Now().Unix()}})
	}
}

// announce tells the folders that an upload came from that it has been sent. They may have deleted the original by now.
func (f *folder) announce(u *upload) {
	f.noteArrival(u, u.resource) // again, since the sending may have taken long
	for _, other := range f.siblings() {
		if from := u.original; from.record != nil && other.scope == from.scope {
			other.call(func() { other.copied = append(other.copied, from.Resource) })
		}
	}
}

// endPassage tells the identity that a held file came from that it has been sent. Nothing else can tell it which document that made.
func (f *folder) endPassage(u *upload) {
	if r := f.index.records[held][u.key]; r != nil && r.hasNewReaders() && r.Hold.Of != (item.ResourceID{}) {
		f.Holder(r.From.Space).Door.LateCuts.DragArrived(r.Hold.Of)
	}
}

// arrivalOf returns what a folder has made of another's document, or nil. Any goroutine may call it.
func (x *index) arrivalOf(original item.ResourceID) *arrival {
	if r := x.lookup(arrived, original); r != nil {
		return r.Arrival
	}
	return nil
}

// isExposed reports whether a document is listed, and would be lost with this device though some peer could hold it. Any goroutine may call it.
func (f *folder) isExposed(resource item.ResourceID) bool {
	now, err := f.vault().Stat(f.scope, resource, item.ID{})
	return err == nil && !now.Deleted && !f.isSaved(now.Version) && !moves.IsAlone(f.node(), f.device(), f.scope)
}

func (f *folder) expireArrivals() {
	for _, r := range f.index.all(arrived) {
		if !r.Arrival.isRecent() && !f.isExposed(r.Arrival.Resource) {
			f.index.forget(r)
		}
	}
}

// mayBe reports whether a held file may be one that has left the folder of a scope.
func (r *record) mayBe(left *record, from vault.Scope) bool {
	return r.Hold.Of == left.Resource || r.Sum == left.Sum || r.File.certain() && r.File == left.File || r.From == from && path.Base(r.Name) == path.Base(left.Name)
}

// holds reports whether a file that has left the folder of a scope is held here. Any goroutine may call it.
func (x *index) holds(left *record, from vault.Scope) bool {
	return x.anyHold(func(r *record) bool { return r.mayBe(left, from) })
}

// anyHold reports whether a file that is held here passes a test. Any goroutine may call it.
func (x *index) anyHold(test func(*record) bool) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, r := range x.records[held] {
		if r.Hold.Gone == 0 && test(r) {
			return true
		}
	}
	return false
}

// callOffDrag gives a held file that has been discarded back to the folder that it was dragged from.
func (f *folder) callOffDrag(hold *record) {
	for _, other := range f.neighbours() {
		other.call(func() {
			for _, r := range other.index.all(leaving) {
				if hold.mayBe(r, other.scope) {
					other.index.forget(r)
					other.inbox.post(func(m *mail) { m.tell(r.Resource) })
				}
			}
			if other.view == nil {
				return
			}
			for k := range other.missing {
				if r := other.index.at(k); r != nil && hold.mayBe(r, other.scope) {
					other.index.doubt(r)
				}
			}
		})
	}
}
