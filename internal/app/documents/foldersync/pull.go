package foldersync

import (
	"errors"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

var (
	errOccupied = errors.New("another file is in the way")
	errAwaited  = errors.New("the version that it was made from has not come back to this device yet")
)

// nextQueued picks the documents for one pass. Those with nothing to fetch or rename need no order, and no place in the batch.
// Sending many files queues them faster than a batch a pass, and each pass goes through the whole queue.
func (f *folder) nextQueued() []item.ResourceID {
	var b batcher[item.ResourceID]
	var current []item.ResourceID
	for resource := range f.queued {
		doc, r := f.catalog.docs[resource], f.index.byResource[resource]
		switch {
		case f.staged != nil && f.staged.doc.resource == resource:
			b.offer(rank{class: ready}, 0, resource)
		case r != nil && doc != nil && (doc.path == r.Name || r.Moved) && doc.version == r.Version && len(current) < batchesAhead*maxBatch:
			current = append(current, resource)
		case r != nil && (doc == nil || doc.path != r.Name || doc.version == r.Version):
			b.offer(rank{edit, r.Name}, 0, resource)
		case doc == nil:
			delete(f.queued, resource)
			delete(f.stuck, resource)
		case isLarge(doc.size):
			b.offer(rank{waiting, doc.path}, 0, resource)
		case r != nil:
			b.offer(rank{edit, r.Name}, doc.size, resource)
		default:
			b.offer(rank{addition, doc.path}, doc.size, resource)
		}
	}
	batch, more := b.take()
	f.more = f.more || more
	return append(batch, current...)
}

// pull brings a batch of files into line with their documents.
func (f *folder) pull() error {
	var removals []*removal
	var downloads []*download
	var large *download
	batch, before := f.nextQueued(), len(f.queued)
	defer func() { f.more = f.more || len(batch) >= maxBatch && len(f.queued) < before }()
	for _, resource := range batch {
		switch r, d, err := f.plan(resource); {
		case r != nil:
			removals = append(removals, r)
		case d != nil && isLarge(d.doc.size):
			if d.temp = tempName(); f.stageLarge(d) != nil {
				large = f.staged
			}
		case d != nil:
			downloads = append(downloads, d)
		default:
			f.finish(resource, err)
		}
	}
	if large != nil {
		f.staged, f.more = nil, true
		return f.commit([]*download{large})
	} else if f.staged != nil {
		f.dropStaged()
	}
	if len(removals) > 0 {
		// They free names, so what is left is planned again afterwards.
		f.more = true
		others, err := f.takeAwayErased(removals)
		if err != nil {
			return err
		}
		return f.takeAway(others, false)
	}
	for _, d := range downloads {
		d.temp = tempName()
	}
	each(f.disk, downloads, true, f.stage)
	return f.commit(downloads)
}

// finish takes a document off the queue. With an error, it is tried again later.
func (f *folder) finish(resource item.ResourceID, err error) {
	delete(f.queued, resource)
	if delete(f.stuck, resource); err != nil {
		f.stuck[resource] = err
	}
}

// plan says what a document needs, if anything. A file with a change of its own
// is left alone: the document is queued again once that has been dealt with.
func (f *folder) plan(resource item.ResourceID) (*removal, *download, error) {
	doc, r := f.catalog.docs[resource], f.index.byResource[resource]
	if _, unknown := f.unread[resource]; unknown {
		return nil, nil, nil
	}
	if doc != nil && f.hasLostItsFile(resource) {
		return nil, nil, errLeaving
	}
	name := f.catalog.name(doc)
	if r != nil && r.unsaved() && f.isSaved(r.Version) {
		f.track(*r)
		r = f.index.byResource[resource]
	}
	if r != nil && (doc == nil || doc.version != r.Version) {
		// While versions are missing, an early one can look concurrent with the file's, and be the one that is shown.
		if doc != nil && doc.forked && !f.isInformed() {
			return nil, nil, errAwaited
		} else if sound, err := f.checkFooting(r); !sound {
			return nil, nil, err
		} else if doc != nil && f.isOvertaken(doc, r) {
			return nil, nil, errAwaited
		}
	}
	if r != nil && doc == nil && !f.hasEnded(r) {
		return nil, nil, errAwaited
	}
	if f.unsettled(doc) && (r != nil || !doc.forked) {
		return nil, nil, nil
	}
	if r == nil {
		if name == "" {
			return nil, nil, nil
		} else if free, err := f.makeWay(name); !free {
			return nil, nil, err
		}
		return nil, &download{task: task{name: name}, doc: *doc}, nil
	}

	k := f.Naming.key(r.Name)
	stays := name != "" && f.Naming.key(name) == k && !f.Naming.respelled(r.Name, name)
	if _, gone := f.missing[k]; gone || stays && doc.version == r.Version {
		return nil, nil, nil
	}
	if c := f.changes[k]; c != nil && errors.Is(c.err, errReadOnly) && c.renamedOnly {
		// A reader's name for a file lasts until its document changes.
		if doc != nil && doc.version == r.Version {
			return nil, nil, nil
		}
		delete(f.changes, k)
	} else if c != nil {
		if errors.Is(c.err, errReadOnly) {
			// The edit can go nowhere. It stays as a file of the user's own.
			f.index.forget(r)
			f.inbox.post(func(m *mail) { m.tell(resource) })
		}
		return nil, nil, nil
	}
	if fate, _ := f.fate(r); stays && fate != replicate.Erased {
		return nil, &download{task: task{name: r.Name}, doc: *doc, was: r}, nil
	}
	if name != "" && name != doc.path && f.isLeaving(f.catalog.holder(doc.path)) {
		return nil, nil, nil // it is queued again when that one has gone
	}
	return &removal{task: task{name: r.Name}, was: r, to: name}, nil, nil
}

// isOvertaken reports whether the catalog has an earlier version than a file's only because the store has gone on since it was read, as one that is being fetched back does.
func (f *folder) isOvertaken(doc *listed, r *record) bool {
	now, err := f.toShow(r.Resource)
	if err == nil && now.Version == doc.version || !ancestry.Of(&f.node().Reader, f.scope.Space, r.Resource).Includes([]item.ID{r.Version}, []item.ID{doc.version}) {
		return false
	}
	f.written = append(f.written, r.Resource)
	f.wakeAt(time.Now())
	return true
}

// hasEnded reports whether a document that the catalog lacks is known to be gone. While a store is fetched back, it may only be yet to come.
func (f *folder) hasEnded(r *record) bool {
	if fate, _ := f.fate(r); fate == replicate.Erased {
		return true
	}
	now, err := f.vault().Stat(f.scope, r.Resource, item.ID{})
	if err == nil && !now.Deleted {
		f.written = append(f.written, r.Resource)
		f.wakeAt(time.Now())
	}
	return err == nil && now.Deleted || errors.Is(err, vault.ErrNotFound) && f.isInformed()
}

func (f *folder) isSaved(version item.ID) bool {
	return f.node().Writes.State(f.scope.Space, version) >= replicate.Saved
}

// checkFooting reports whether a file may give way to another version, which
// it may only if the document's history has what it holds. After the store was
// wiped, or this device's own version was set aside, that may not be so. Then
// the file becomes an unsent edit of the last version that others had.
func (f *folder) checkFooting(r *record) (bool, error) {
	if fate, _ := f.fate(r); fate != replicate.Untouched {
		return true, nil
	}
	entry, err := f.vault().Stat(f.scope, r.Resource, r.Version)
	switch {
	case err != nil && !errors.Is(err, vault.ErrNotFound):
		return false, err
	case err != nil:
	case entry.Author != f.device():
		return true, nil
	case f.hasLateWork(r.Resource, r.Version):
	case r.unsaved() && f.level < authority.Write && !f.isDormant(r.Resource, r.Version):
		return false, errAwaited // it is yet to be either saved or set aside
	default:
		return true, nil
	}
	// The scope may have been lost during this pass, and its versions with it.
	if level, _ := f.access(); level < authority.Read || !f.standing.State.Current() || !f.caughtUp || f.vault().AwaitsKey(f.scope) {
		return false, errAwaited
	}
	base := r.Anchor
	if len(entry.Parents) > 0 {
		base = entry.Parents[0]
	} else if _, lacks := f.vault().Stat(f.scope, r.Resource, base); base != (item.ID{}) && lacks != nil && !errors.Is(lacks, vault.ErrNotFound) {
		return false, lacks // What cannot be read yet has not gone.
	} else if lacks != nil || base == (item.ID{}) {
		base = f.sureAncestor(r)
	}
	moved := r.Moved || entry.Version == (item.ID{}) && f.wasRenamedSince(r, base)
	if err := vault.Overlooked(f.ctx); err != nil {
		return false, err
	}
	if base != r.Version && base != (item.ID{}) {
		f.index.put(record{Name: r.Name, Resource: r.Resource, Version: base, Anchor: base, Moved: moved, Stamp: stamp{Executable: r.Stamp.Executable}})
	} else {
		f.index.forget(r)
	}
	f.hint(r.Name)
	f.inbox.post(func(m *mail) { m.tell(r.Resource) })
	return false, nil
}

// wasRenamedSince reports whether a file's name is one that only its lost versions gave the document.
func (f *folder) wasRenamedSince(r *record, base item.ID) bool {
	earlier, err := f.vault().Stat(f.scope, r.Resource, base)
	return err == nil && earlier.Path != r.Name && f.catalog.name(f.catalog.docs[r.Resource]) != r.Name && !isConflictCopy(r.Name)
}

// sureAncestor returns a version that a lost one must have come from, or zero:
// the last that this device wrote before it, or else the document's first.
func (f *folder) sureAncestor(r *record) (ancestor item.ID) {
	log, _ := f.vault().Log(f.scope, r.Resource) // with none, the file is a new document
	for i, revision := range log {
		if revision.Standing.Admitted() && !revision.Locked && !revision.Deleted &&
			(i == 0 || revision.Author == f.device() && revision.Time.UnixNano() <= r.Stamp.Modified) {
			ancestor = revision.Version
		}
	}
	return ancestor
}

// hasLateWork reports whether a version is set aside, and has work of this device's that is. A merge may have only another's.
func (f *folder) hasLateWork(resource item.ResourceID, version item.ID) (has bool) {
	if doc, _ := f.node().Reader.Document(f.scope.Space, resource); doc.SetAside == 0 {
		return false
	}
	standings := f.vault().Standings(f.scope, resource)
	ancestry.Of(&f.node().Reader, f.scope.Space, resource).Walk([]item.ID{version}, nil, func(r replicate.Revision) ancestry.Next {
		is := standings.Of(r.ID)
		if has = has || is.SetAside() && is != standing.Dormant && r.Author == f.device(); !is.SetAside() {
			return ancestry.Prune
		}
		return ancestry.Follow
	})
	return has
}

func (f *folder) isDormant(resource item.ResourceID, version item.ID) bool {
	return f.vault().Standings(f.scope, resource).Of(version) == standing.Dormant
}

// makeWay reports whether a name is free for a download. An unsent file that
// can never be sent moves to a conflict name.
func (f *folder) makeWay(name string) (bool, error) {
	k := f.Naming.key(name)
	c := f.changes[k]
	switch other := f.index.at(k); {
	case other != nil:
		f.queue(other.Resource)
		return false, errOccupied
	case c == nil:
		_, justLeft := f.missing[k] // A held file keeps its name until it has been looked for elsewhere.
		return !justLeft, nil
	case !errors.Is(c.err, errReadOnly):
		return false, nil
	}
	err := f.setAside(c.name)
	if err == nil {
		delete(f.changes, k)
	}
	return err == nil, err
}

// setAside gives a file a conflict name, under which it is a new file.
func (f *folder) setAside(name string) error {
	aside := asideName(name)
	_, err := f.move(name, aside)
	if f.allowed.has(f.Naming.key(name)) {
		f.allowed.add(f.Naming.key(aside))
	}
	f.hint(name)
	f.hint(aside)
	return err
}

// failedAt deals with a file that could not be brought up to date.
func (f *folder) failedAt(was *record, resource item.ResourceID, name string, err error) {
	if isBusy(err) {
		err = errInUse
	}
	f.finish(resource, err)
	if was != nil && errors.Is(err, errChanged) {
		// It has to be read, whatever its stamp says.
		suspect := *f.index.byResource[resource]
		suspect.Fresh = true
		f.index.put(suspect)
	}
	if errors.Is(err, errChanged) || errors.Is(err, errOccupied) || was != nil && absent(err) {
		f.hint(name)
	}
}
