package foldersync

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"time"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// hold is why a file waits for consent, and how to know it again.
type hold struct {
	// Reason is the guard's.
	Reason string `cbor:"1,keyasint,omitzero"`
	// Words is nil unless the file is text.
	Words sketch `cbor:"2,keyasint,omitempty"`
	// Gone is when the file left its name, in Unix seconds. The hold outlasts it.
	Gone int64 `cbor:"3,keyasint,omitzero"`
	// Back is set if the file would bring something back, or was made from one that would.
	Back *reversal `cbor:"4,keyasint,omitzero"`
	// Of is the document of another folder whose file this is, or was made from.
	Of item.ResourceID `cbor:"5,keyasint,omitzero"`
	// Terms is a sum of what an answer agrees to, if the file has new readers. The reason will not do, since it names only some of them.
	Terms sum `cbor:"6,keyasint,omitzero"`
	// Renewed is set if those have changed since the file was first held.
	Renewed bool `cbor:"7,keyasint,omitzero"`
}

// heldError keeps a file back until the user allows it.
type heldError struct {
	from   vault.Scope
	reason string
	terms  sum
	// quoting is the reason with some of the words that would come back. It is never stored.
	quoting string
	// undoes is set unless it is only the audience guard that holds the file.
	undoes bool
}

func (e heldError) Error() string { return e.reason }

// holdBack holds each upload about which there is a question that the user has not answered.
func (f *folder) holdBack(batch []*upload) {
	batch = slices.DeleteFunc(slices.Clone(batch), func(u *upload) bool { return u.err != nil || !u.needsContent() })
	f.checkAnswers(batch)
	f.noteAllowed(slices.DeleteFunc(slices.Clone(batch), func(u *upload) bool { return !f.allowed.has(u.key) }))
	if batch = slices.DeleteFunc(batch, func(u *upload) bool { return f.allowed.has(u.key) }); len(batch) == 0 {
		return
	}
	f.judge(batch)
	for _, u := range batch {
		if why, isHeld := errors.AsType[heldError](u.err); isHeld {
			old := f.index.records[held][u.key]
			if f.hold(u, why); old == nil || old.Sum != u.sum || old.Hold.Reason != why.reason || old.Hold.Terms != why.terms {
				f.OnHold(f.scope)
			}
		}
	}
	for _, u := range batch { // last, so that another folder always finds one of the two holds
		for _, r := range u.wasHeldAs {
			if f.index.records[held][f.Naming.key(r.Name)] == r {
				f.index.depart(r)
			}
		}
	}
}

// judge gives a [heldError] to each upload about which there is a question. It asks the guard with the scopes that the content is known to come from.
func (f *folder) judge(batch []*upload) {
	f.traceOutlines(batch)
	f.traceHolds(batch)
	f.traceHoldsElsewhere(batch)
	f.traceFolders(batch)
	wider := map[vault.Scope]bool{}
	isNarrower := func(from vault.Scope) bool {
		if _, known := wider[from]; !known {
			wider[from] = from != vault.Scope{} && f.Guard.Gain(from, f.scope).Any()
		}
		return wider[from]
	}
	guard := f.Guard.Towards(f.scope)
	var judged, asked []*upload
	for _, u := range batch {
		if r := f.standingHold(u); r != nil && !r.hasNewReaders() {
			u.back = r.Hold.Back
			u.err = heldError{from: r.From, reason: r.Hold.Reason, undoes: r.From == f.elsewhere() || r.Hold.Back != nil && r.From == vault.Scope{}}
			continue
		}
		if judged = append(judged, u); f.comesFromErased(u) {
			u.asked = &revival.Question{Reason: revival.MayBeErased}
		}
		u.from = slices.DeleteFunc(u.from, func(from vault.Scope) bool { return !isNarrower(from) || from == f.elsewhere() && u.asked != nil })
		u.from = append(u.from, guard.Origins(u.first, f.scope, u.target())...)
		if u.undoes && f.showsNothingNew(u) { // Its own document has had these bytes, wherever else they have been.
			u.from, u.original = slices.DeleteFunc(u.from, func(from vault.Scope) bool { return from != f.scope }), original{}
		}
		if len(u.from) > 0 || f.Guard.Examines(f.scope) || u.was == nil && len(f.Former) > 0 {
			asked = append(asked, u)
		}
	}
	f.question(judged)
	each(f.disk, asked, false, func(u *upload, in dir, base string) error { return f.ask(guard, u, in, base) })
	f.holdTakeovers(judged)
	for _, u := range judged {
		f.keepQuestion(u)
		if guarded, isHeld := errors.AsType[heldError](u.err); u.asked != nil && isHeld { // One answer settles both.
			u.err = heldError{
				from: guarded.from, reason: guarded.reason + also + u.asked.Reason, quoting: guarded.reason + also + u.asked.String(),
				terms: sumOf(guarded.terms[:], subjectOf(u.asked), f.textOfOriginal(u, guarded.from)),
			}
		} else if u.asked != nil && u.err == nil {
			why := heldError{reason: u.asked.Reason, quoting: u.asked.String(), undoes: true}
			if u.asked.Resource == (item.ResourceID{}) && u.asked.Reason != revival.GoesBack && u.asked.Reason != revival.Drops {
				why.from = f.elsewhere() // With nothing to compare it with, whatever is made from it is held too.
			}
			u.err = why
		}
		if u.asked != nil && u.asked.Resource != (item.ResourceID{}) {
			u.back = &reversal{Resource: u.asked.Resource}
		}
	}
}

// showsNothingNew reports whether a file that goes back only takes words out, or is a version that all the scope's readers can open.
func (f *folder) showsNothingNew(u *upload) bool {
	earlier, err := f.node().Reader.Item(f.scope.Space, f.findVersion(u.was.Resource, item.ID{}, u.snapshot, maxOldVersions))
	return err == nil && allMayOpen(f.revival(), earlier.Heads) ||
		!f.revival().Adds(f.ctx, &revival.File{Size: u.stamp.Size, Content: func() []byte { return u.data }}, u.was.Resource, u.parent())
}

// allMayOpen reports whether every reader of a scope gets the versions that were written at some authority heads.
func allMayOpen(scope revival.Scope, heads []authority.RecordID) (open bool) {
	_ = scope.Node.Graph(scope.In.Space, func(g *authority.Graph) { // Of an unknown space nothing is shown.
		open = !slices.ContainsFunc(g.Readers(scope.In.ID), func(reader identity.Chain) bool {
			return !g.MayOpen(reader.Device(), scope.In.ID, heads, false) && !g.MayOpen(reader.Device(), scope.In.ID, g.Heads(), true)
		})
	})
	return open
}

// target returns the document that an upload is a version of.
func (u *upload) target() audience.Target {
	if u.was == nil {
		return audience.Target{}
	}
	return audience.Target{Resource: u.was.Resource}
}

// ask puts an upload to the guard.
func (f *folder) ask(guard audience.Guard, u *upload, in dir, base string) error {
	from := u.from
	// The user has agreed to new readers for what the directory had when it was added, but has not seen its metadata.
	agreed := u.was == nil && len(f.Former) > 0 && !slices.ContainsFunc(from, func(s vault.Scope) bool { return !slices.Contains(f.Former, s) })
	if agreed {
		from = f.Former
	}
	check := func(content io.Reader) error {
		return guard.Check(in.disk.ctx, audience.Passage{From: from, To: f.scope, Over: u.target(), Name: base}, content)
	}
	var err error
	if u.data != nil {
		err = check(bytes.NewReader(u.data))
	} else {
		err = in.stream(base, u.stamp, u.growing, check)
	}
	refusal, refused := errors.AsType[*schema.Error](err)
	switch {
	case !refused || refusal.Disclosure == nil:
		return err
	case agreed && len(refusal.Disclosure.Warnings) == 0:
		return nil
	case len(from) == 0:
		return heldError{reason: refusal.Message}
	}
	return heldError{from: from[0], reason: refusal.Message, terms: sumOf(fmt.Append(nil, f.gainFrom(u.target(), from...)))}
}

func (f *folder) hold(u *upload, why heldError) {
	u.err = why
	f.markHeld(u, why)
	r := record{Kind: held, Name: u.name, Sum: u.sum, Head: u.head, Stamp: u.stamp, File: u.id, From: why.from, Hold: &hold{Reason: why.reason, Back: u.back, Of: u.heldOf, Terms: why.terms}}
	if u.original.record != nil {
		r.Hold.Of = cmp.Or(u.heldOf, u.original.Resource)
	}
	old := f.index.records[held][u.key]
	if old != nil && old.Sum == u.sum { // Not every reason is found by tracing the file.
		r.Hold.Of = cmp.Or(r.Hold.Of, old.Hold.Of)
	}
	r.Hold.Renewed = slices.ContainsFunc(append([]*record{old}, u.wasHeldAs...), func(was *record) bool {
		return was != nil && was.Hold.Terms != sum{} && (was.Hold.Renewed || was.Hold.Terms != why.terms)
	})
	if old != nil && old.Sum == u.sum && old.Stamp == u.stamp && old.Hold.Gone == 0 && old.Hold.Reason == why.reason && old.Hold.Of == r.Hold.Of && old.Hold.Terms == why.terms {
		return
	} else if old != nil && old.Sum != u.sum {
		f.index.remember(old)
	}
	if r.Hold.Words = sketchOf(u.data); r.Hold.Words == nil && old != nil {
		r.Hold.Words = old.Hold.Words // a save may empty the file first
	}
	f.index.put(r)
}

// elsewhere stands for the scope that a document was moved to, which its former readers are not told.
func (f *folder) elsewhere() vault.Scope { return vault.Scope{Space: f.scope.Space} }

const movedAway = "its document has been moved to another scope, and this would bring it back here"

// holdMoved keeps an edit of a document that has moved away from coming back as a new one.
func (f *folder) holdMoved(u *upload) {
	f.hold(u, heldError{from: f.elsewhere(), reason: movedAway, undoes: true})
	f.index.forget(u.was)
	f.OnHold(f.scope)
}

// departRemoved forgets a file that went with its document. If that has moved
// to another scope, an editor that still shows the file must not save it back.
func (f *folder) departRemoved(r *record) {
	f.replaced.add(r.Resource)
	if now, err := f.vault().Stat(f.scope, r.Resource, item.ID{}); err != nil || now.Action != document.MovedAway {
		f.index.depart(r)
		return
	}
	var text bytes.Buffer
	if r.Stamp.Size <= maxBuffered {
		_, _ = f.copyVersion(&text, r.Resource, r.Version) // without it, the file is known by its name and its bytes
	}
	f.index.put(record{
		Kind: held, Name: r.Name, Resource: r.Resource, Sum: r.Sum, Stamp: r.Stamp, From: f.elsewhere(),
		Hold: &hold{Reason: movedAway, Words: sketchOf(text.Bytes()), Gone: time.Now().Unix()},
	})
	f.index.forget(r)
}

// release drops the hold on a file that has been sent, or whose name a document has taken.
func (f *folder) release(k key, sent bool) {
	if r := f.index.records[held][k]; r != nil && sent {
		f.index.forget(r)
	} else if r != nil {
		switch f.index.depart(r); { // It may not have been read where it has gone, nor what was made from it.
		case r.Hold.Back != nil:
			aside := *r
			aside.Name = conflictName(r.Name, r.Sum)
			f.holdGone(&aside)
		case r.Hold.mayBeErased() && r.File.certain(): // No name or hash of that is kept.
			f.holdGone(&record{Kind: held, Name: fmt.Sprintf("%d.%d", r.File.Inode, r.File.Born), File: r.File, From: r.From, Hold: &hold{Reason: r.Hold.Reason}})
		}
	}
}

// holdGone notes that a held file has left its name.
func (f *folder) holdGone(r *record) {
	gone, hold := *r, *r.Hold
	hold.Gone, gone.Hold = time.Now().Unix(), &hold
	f.index.put(gone)
}

// expireHolds keeps only the bytes and the ID of the held files that went long ago.
func (f *folder) expireHolds() {
	f.erased = slices.DeleteFunc(f.erased, func(e erasedText) bool { return time.Since(e.at) > nameFor })
	for _, r := range f.index.all(held) {
		if r.Hold.Gone != 0 && time.Since(time.Unix(r.Hold.Gone, 0)) > nameFor {
			f.index.depart(r)
		}
	}
}

// trace recognises a file that was edited and moved before the edit was seen.
type trace struct {
	id fileID
	// base makes up for an ID that is not certain.
	base string
}

func traceOf(id fileID, at stamp, name string) trace {
	if id.certain() {
		return trace{id: id}
	}
	return trace{fileID{Inode: at.Inode}, path.Base(name)}
}

func (r *record) trace() trace {
	at, id := r.lastSeen()
	return traceOf(id, at, r.Name)
}

// traceFolders finds the other scopes whose folders have, or had, the uploads' files.
func (f *folder) traceFolders(batch []*upload) {
	bySum, byTrace, byHead := map[sum][]*upload{}, map[trace][]*upload{}, map[uint64][]*upload{}
	byHold, empty := map[item.ResourceID][]*upload{}, map[string][]*upload{}
	for _, u := range batch {
		if u.heldOf != (item.ResourceID{}) {
			byHold[u.heldOf] = append(byHold[u.heldOf], u)
		}
		switch {
		case u.stamp.Size > 0:
			bySum[u.sum] = append(bySum[u.sum], u)
		case u.was == nil: // Its name is all that it has to give away.
			empty[lastNames(u.name)] = append(empty[lastNames(u.name)], u)
		default:
			continue
		}
		if u.head != 0 && (u.was == nil || u.was.Head != u.head) {
			byHead[u.head] = append(byHead[u.head], u)
		}
		if u.stamp.Inode != 0 && u.isAnotherFile() {
			for _, t := range slices.Compact([]trace{traceOf(u.id, u.stamp, u.name), traceOf(fileID{}, u.stamp, u.name)}) {
				byTrace[t] = append(byTrace[t], u)
			}
		}
	}
	found := map[*upload]set[vault.Scope]{}
	note := func(u *upload, from vault.Scope) {
		if found[u] == nil {
			found[u] = set[vault.Scope]{}
		}
		found[u].add(from)
	}
	visit := func(r *record, from vault.Scope) {
		for _, u := range slices.Concat(bySum[r.Sum], byTrace[r.trace()], byHold[r.Resource]) {
			if note(u, from); r.Resource != (item.ResourceID{}) {
				u.noteOriginal(original{r, from})
			}
		}
		if r.Stamp.Size == 0 && r.Kind != departed {
			for _, u := range empty[lastNames(r.Name)] {
				note(u, from)
			}
		}
		for _, u := range byHead[r.Head] {
			if u.stamp.Size < r.Stamp.Size {
				note(u, from) // it is a copy that is still being made
			}
		}
	}
	for _, other := range f.siblings() {
		other.index.eachForeign(other.scope, f.scope, visit)
	}
	if former := f.former.Load(); former != nil {
		former.eachForeign(f.scope, f.scope, visit)
	}
	if len(found) > 0 {
		// What this scope has already is no news to its readers.
		for _, r := range f.index.records[tracked] {
			for _, u := range bySum[r.Sum] {
				delete(found, u)
				u.noteTwin(r)
			}
		}
	}
	for u, scopes := range found {
		u.from = append(u.from, keys(scopes)...)
	}
}

// lastNames returns those of a file and its directory.
func lastNames(name string) string { return path.Join(path.Base(path.Dir(name)), path.Base(name)) }

// isAnotherFile reports whether an upload is not the very file that its record knows.
func (u *upload) isAnotherFile() bool {
	return u.was == nil || u.stamp.Inode != u.was.Stamp.Inode || u.was.File.certain() && u.id != u.was.File
}

// eachForeign visits the records of files that belong to a scope other than to.
// Those that name no scope belong to own. Any goroutine may call it.
func (x *index) eachForeign(own, to vault.Scope, visit func(r *record, from vault.Scope)) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, k := range []kind{tracked, held, departed, leaving} {
		if k == tracked && own == to {
			continue
		}
		for _, r := range x.records[k] {
			if r.From != (vault.Scope{}) {
				visit(r, r.From)
			} else if own != to {
				visit(r, own)
			}
		}
	}
}
