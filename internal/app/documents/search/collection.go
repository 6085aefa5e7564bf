package search

import (
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline/internal/content/filetext"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// collection is what is known of the documents of the scopes that have been searched.
type collection struct {
	shelves map[vault.Scope]*shelf
	// loaded are the libraries whose stored batches have been taken in.
	loaded []Library
	// toLoad and toParse are the unread documents, and toRedo those that may give more at another try.
	toLoad, toParse, toRedo queue
	postponed               []postponed
	// scanner is empty if pictures cannot be read.
	scanner filetext.Scanner
}

// task is a document to read.
type task struct {
	shelf *shelf
	document
}

// queue is a stack, so that a fresh edit passes a backlog.
type queue []queued

type queued struct {
	shelf    *shelf
	resource item.ResourceID
	version  item.ID
}

func (q *queue) push(sh *shelf, doc *document) {
	*q = append(*q, queued{sh, doc.Resource, doc.Version})
}

// pop passes over those that are no longer in a state.
func (q *queue) pop(in state) (task, bool) {
	for len(*q) > 0 {
		last := len(*q) - 1
		next := (*q)[last]
		*q = slices.Delete(*q, last, last+1)
		if at, found := next.shelf.find(next.resource); found && at.doc().Version == next.version && at.doc().state == in {
			return task{next.shelf, *at.doc()}, true
		}
	}
	*q = nil
	return task{}, false
}

// inParallel calls do for each number below n, on all cores.
func inParallel(n int, do func(int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait() // None fails.
}

func (c *collection) shelfOf(in vault.Scope, library Library) *shelf {
	if c.shelves == nil {
		c.shelves = map[vault.Scope]*shelf{}
	}
	if c.shelves[in] == nil {
		c.shelves[in] = newShelf(in, library)
	}
	return c.shelves[in]
}

func (c *collection) unreadIn(in vault.Scope) int {
	if sh := c.shelves[in]; sh != nil {
		return sh.unread
	}
	return 0
}

// load takes in what a library has stored. A file that does not open, or is of a scope that may not be read, is left to be deleted.
func (c *collection) load(library Library, readable map[vault.Scope]Library) {
	names, _ := library.Index.Names() // The documents are then read again.
	batches := make([]*batch, len(names))
	inParallel(len(names), func(i int) {
		if b, err := loadBatch(library.Index, names[i]); err == nil && readable[b.Scope] == library {
			batches[i] = b
		}
	})
	for _, b := range batches {
		if b != nil {
			sh := c.shelfOf(b.Scope, library)
			sh.batches = append(sh.batches, b)
		}
	}
	for _, sh := range c.shelves {
		if sh.library == library {
			sh.admitStored(sh.isCurrent)
		}
	}
}

// open lists a scope, unless that has been done. If it has, what was out of reach is tried again.
func (c *collection) open(in vault.Scope, library Library) error {
	sh := c.shelfOf(in, library)
	if sh.listed {
		for _, resource := range slices.Collect(maps.Keys(sh.damaged)) {
			c.review(sh, resource)
		}
		c.retry(sh)
		return nil
	}
	entries, err := sh.missing()
	if err != nil {
		return err
	}
	for _, b := range sh.batches {
		c.queueRedoing(sh, b)
	}
	order := make([]*vault.Entry, len(entries))
	for i := range entries {
		order[i] = &entries[i]
	}
	slices.SortFunc(order, func(a, b *vault.Entry) int { return cmp.Compare(a.Written.UnixMicro(), b.Written.UnixMicro()) })
	for _, entry := range order {
		if entry.Damaged || vault.IsConflictName(entry.Path) { // A listing may have given it an earlier version, or that name for a while.
			c.review(sh, entry.Resource)
		} else {
			c.toLoad.push(sh, sh.list(*entry).doc())
		}
	}
	sh.listed = true
	return nil
}

func (c *collection) retry(sh *shelf) {
	if c.isFull() {
		return
	}
	tried := 0
	for at := range sh.outOfReach {
		resource := at.doc().Resource
		if tried++; tried > maxRetries {
			if held, _ := sh.library.Node.Latest.Document(sh.scope.Space, resource); held.Partial {
				continue
			}
		}
		if entry, ok := sh.current(resource); ok && !entry.Locked && sh.library.Vault.AvailableOffline(entry) {
			sh.drop(resource)
			c.toLoad.push(sh, sh.list(entry).doc())
		}
	}
}

// refresh drops the scopes that are no longer readable, loads new libraries, and replaces the documents that have changed.
func (c *collection) refresh(libraries []Library, readable map[vault.Scope]Library, changed map[address]struct{}) {
	for in, sh := range c.shelves {
		if readable[in] != sh.library {
			sh.batches, sh.listing, sh.places, sh.earlier, sh.outOfReach = nil, nil, nil, nil, nil // so it wants nothing that is being read
			delete(c.shelves, in)
		}
	}
	for _, library := range libraries {
		if !slices.Contains(c.loaded, library) {
			c.load(library, readable)
		}
	}
	c.loaded = libraries
	for at := range changed {
		if sh := c.shelves[at.scope]; sh != nil {
			c.review(sh, at.resource)
		}
	}
	for _, sh := range c.shelves {
		sh.sweep()
	}
}

func (c *collection) review(sh *shelf, resource item.ResourceID) {
	entry, err := sh.stat(resource)
	if delete(sh.damaged, resource); errors.Is(err, replicate.ErrDamaged) {
		sh.damaged[resource] = struct{}{}
	}
	if exists := err == nil && !entry.Deleted; !exists || !sh.wants(&document{Resource: resource, Version: entry.Version}) {
		if sh.drop(resource); exists {
			c.toLoad.push(sh, sh.list(entry).doc())
		}
	}
}

// purge follows an erasure. That can end documents which it does not name, and reach versions whose rows were dropped long ago.
func (c *collection) purge(sh *shelf) {
	for _, b := range sh.batches {
		for row := range b.Rows {
			if doc := &b.Rows[row]; doc.state != dropped && !sh.isCurrent(doc) {
				c.review(sh, doc.Resource)
			}
		}
	}
	sh.markStale()
}

// lose has the documents of a batch that cannot be read read again.
func (c *collection) lose(sh *shelf, b *batch) {
	for row := range b.Rows {
		if doc := &b.Rows[row]; doc.state != dropped {
			sh.drop(doc.Resource)
			c.review(sh, doc.Resource)
		}
	}
	sh.sweep()
}

// take adds a batch that has been read, without the documents that have gone meanwhile.
func (sh *shelf) take(b *batch) {
	for row := range b.Rows {
		if sh.wants(&b.Rows[row]) {
			sh.admit(place{b, row})
		}
	}
	sh.batches = append(sh.batches, b)
	sh.sweep()
}

// passOver notes that an unread document cannot be read now.
func (sh *shelf) passOver(doc *document, reason schema.SkipReason) {
	if at, _ := sh.find(doc.Resource); sh.wants(doc) && at.doc().state == unread {
		at.doc().state, at.doc().Gap, sh.outOfReach[at] = passedOver, &gap{Reason: reason}, struct{}{}
		sh.unread--
	}
}

// isFull reports whether too much waits in memory for room on the disk.
func (c *collection) isFull() bool {
	size := 0
	for _, sh := range c.shelves {
		for _, b := range sh.batches {
			size += len(b.encoded)
		}
	}
	return size > maxUnstored
}
