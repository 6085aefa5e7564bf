package foldersync

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// The index says which files had just gone when a document was begun. If the deletion of one turns out to have crossed a cut, a deletion
// or an erasure, each such document that undoes that waits for review, wherever it is by then. No text is compared before that.

// succession ties the two kinds of record: a successor may come from each vanished file whose From lies between its own From and Until.
type succession struct {
	// From and Until are in Unix nanoseconds.
	From  int64 `cbor:"1,keyasint"`
	Until int64 `cbor:"2,keyasint,omitzero"`
	// Told is set once a vanished file's deletion is saved. Whoever erases its document after that could know of the successors.
	Told bool `cbor:"3,keyasint,omitzero"`
}

func (r *record) mayComeFrom(gone *record) bool {
	return r.Succession.From <= gone.Succession.From && gone.Succession.From <= r.Succession.Until
}

// noteVanished stores the files that a new document may come from, and returns its succession, or nil if there are none.
// Those of another identity are left out, since nothing may tie an alias to its person.
func (f *folder) noteVanished(gone []goneFile) (span *succession) {
	now := time.Now().UnixNano()
	for _, g := range gone {
		if f.Holder(g.scope.Space).Device != f.device() {
			continue
		}
		at := now
		if r := f.index.lookup(vanished, g.Resource); r != nil && r.Version == g.Version {
			at = r.Succession.From
		} else {
			f.index.put(record{Kind: vanished, Resource: g.Resource, Version: g.Version, From: g.scope, Succession: &succession{From: at}})
		}
		if f.toCheck.add(g.Resource); span == nil {
			span = &succession{From: at}
		}
		span.From, span.Until = min(span.From, at), max(span.Until, at)
	}
	return span
}

// hearOf has the successors of a document looked at, if it has any. Any goroutine may call it.
func (f *folder) hearOf(resource item.ResourceID) {
	if f.index.lookup(vanished, resource) != nil {
		f.call(func() {
			if f.view != nil {
				f.toCheck.add(resource)
			}
		})
	}
}

var errNotCurrent = errors.New("its scope is not up to date")

// checkSuccessors looks at those of the documents that have had news. A failure holds up nothing else.
func (f *folder) checkSuccessors() {
	for resource := range f.toCheck {
		if gone := f.index.lookup(vanished, resource); gone != nil {
			ctx := vault.WatchReads(f.ctx, f.vault())
			if err := f.checkSuccessorsOf(ctx, gone); err != nil && !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, document.ErrInvalid) || vault.Overlooked(ctx) != nil {
				f.wakeAt(time.Now().Add(pausedRetry))
				continue
			}
		}
		delete(f.toCheck, resource)
	}
}

func (f *folder) checkSuccessorsOf(ctx context.Context, gone *record) (failure error) {
	old, settler, eraser := vault.Doc{Scope: gone.From, Resource: gone.Resource}, f.moves().Settler, &f.node().Eraser
	if !gone.Succession.Told && f.isDeletionSaved(old) {
		told := *gone
		told.Succession = &succession{From: gone.Succession.From, Told: true}
		f.index.put(told)
	}
	switch {
	case !settler.MayHaveBeenCrossed(old):
		return nil
	case eraser.WasErased(old.Scope.Space, old.Scope.ID, old.Resource) && (gone.Succession.Told || !eraser.ErasedByAnother(old.Scope.Space, old.Resource)):
		return nil
	case !f.node().Freshness(old.Scope.Space, old.Scope.ID).State.Current():
		return errNotCurrent
	}
	k := f.kinshipOf(ctx, gone)
	for r, first := range k.successors {
		failure = errors.Join(failure, settler.CheckPossibleReplacement(ctx, old, vault.Doc{Scope: f.scope, Resource: r.Resource}, func(now vault.Entry) bool {
			return slices.ContainsFunc([]vault.Entry{first, now}, func(text vault.Entry) bool { return k.isLike(ctx, text) && !k.comesFromAnother(r, text) })
		}))
	}
	return failure
}

func (f *folder) isDeletionSaved(doc vault.Doc) bool {
	now, err := f.vault().Stat(doc.Scope, doc.Resource, item.ID{})
	return err == nil && now.Deleted && now.Author == f.device() && f.node().Writes.State(doc.Scope.Space, now.Version) >= replicate.Saved
}

// kinship compares a vanished file with its successors.
type kinship struct {
	*folder
	gone *record
	// successors has the earliest text that is left of each.
	successors map[*record]vault.Entry
	// pairsOf reads no version twice.
	pairsOf func(vault.Scope, item.ResourceID, item.ID) revival.Pairs
	// most is how much the closest successor has of the file.
	most func() int
}

func (f *folder) kinshipOf(ctx context.Context, gone *record) *kinship {
	k, read := &kinship{folder: f, gone: gone, successors: map[*record]vault.Entry{}}, map[item.ID]revival.Pairs{}
	for _, r := range slices.DeleteFunc(f.index.all(successor), func(r *record) bool { return !r.mayComeFrom(gone) }) {
		for _, version := range f.node().Reader.History(f.scope.Space, r.Resource) {
			if first, err := f.vault().Stat(f.scope, r.Resource, version.ID); err == nil && !first.Deleted {
				k.successors[r] = first
				break
			}
		}
	}
	k.pairsOf = func(in vault.Scope, resource item.ResourceID, version item.ID) revival.Pairs {
		if _, known := read[version]; !known {
			read[version] = f.revivalIn(in).PairsOf(ctx, resource, version)
		}
		return read[version]
	}
	k.most = sync.OnceValue(func() (most int) {
		for _, first := range k.successors {
			most = max(most, len(k.pairsOf(f.scope, first.Resource, first.Version).Among(k.textOf(gone))))
		}
		return most
	})
	return k
}

func (k *kinship) textOf(gone *record) revival.Pairs {
	return k.pairsOf(gone.From, gone.Resource, gone.Version)
}

// isLike reports whether a version has most of the file or, if that is erased or thinned away, its outline.
// Nothing shows that a file without words is unrelated to another of its sort, so any such one is like it.
func (k *kinship) isLike(ctx context.Context, now vault.Entry) bool {
	if is := k.revivalIn(k.gone.From).IsLike(ctx, now, vault.Entry{Resource: k.gone.Resource, Version: k.gone.Version}); is || len(k.textOf(k.gone)) > 0 {
		return is
	}
	file := k.shapes.Parting(ctx, k.sampleIn(now.Scope, now.Resource, now.Version), revival.Sample{})()
	return slices.ContainsFunc(k.siblings(), func(other *folder) bool {
		kept := other.index.lookup(outlined, k.gone.Resource)
		return kept != nil && (!file.HasWords() && slices.ContainsFunc(file.Lost, kept.Outlines.standFor) || slices.ContainsFunc(kept.Outlines.All, file.MayComeFrom))
	})
}

// comesFromAnother reports whether the file has a closer successor, and this one shares with some other file all that it shares with this, and more.
// So it is with notes that follow one form.
func (k *kinship) comesFromAnother(r *record, now vault.Entry) bool {
	text := k.pairsOf(now.Scope, now.Resource, now.Version)
	shared := text.Among(k.textOf(k.gone))
	return len(shared) < k.most() && slices.ContainsFunc(k.index.all(vanished), func(other *record) bool {
		return r.mayComeFrom(other) && len(text.Among(k.textOf(other))) > len(shared) && len(shared.Among(k.textOf(other))) == len(shared)
	})
}

func (f *folder) expireSuccessions() {
	for _, r := range slices.Concat(f.index.all(vanished), f.index.all(successor)) {
		if time.Since(time.Unix(0, max(r.Succession.From, r.Succession.Until))) > successionFor {
			f.index.forget(r)
		}
	}
}
