package foldersync

import (
	"bytes"
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/lazyre"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// listed is the current version of a document that is not deleted.
type listed struct {
	resource item.ResourceID
	version  item.ID
	path     string
	size     int64
	// since orders the documents that have one path, as in the vault.
	since int64
	// forked is set if it has concurrent versions.
	forked bool
}

// catalog gives each document of the scope a file name. The names depend only
// on the set of documents and the filesystem's naming, never on their order.
type catalog struct {
	naming naming
	docs   map[item.ResourceID]*listed
	// alike groups documents by their loosest key, in the order of their claims to it.
	alike map[key][]*listed
	dirs  tally
	// noted are the documents that the user should hear of.
	noted set[item.ResourceID]
}

func newCatalog(n naming) *catalog {
	return &catalog{n, map[item.ResourceID]*listed{}, map[key][]*listed{}, tally{}, set[item.ResourceID]{}}
}

// set replaces a document, or with nil removes it, and calls touch for each
// document whose name may have changed.
func (c *catalog) set(resource item.ResourceID, doc *listed, touch func(item.ResourceID)) {
	touchAlike := func(k key) {
		for _, other := range c.alike[loosest.key(string(k))] {
			c.note(other)
			touch(other.resource)
		}
	}
	old := c.docs[resource]
	if old != nil && doc != nil && old.path == doc.path && old.since == doc.since {
		*old = *doc
		touch(resource)
		return
	}
	if old != nil {
		k := loosest.key(old.path)
		if c.alike[k] = slices.DeleteFunc(c.alike[k], func(d *listed) bool { return d == old }); len(c.alike[k]) == 0 {
			delete(c.alike, k)
		}
		delete(c.docs, resource)
		delete(c.noted, resource)
		c.dirs.count(c.naming.key(old.path), -1, touchAlike)
		touchAlike(k)
	}
	if doc != nil {
		k := loosest.key(doc.path)
		i, _ := slices.BinarySearchFunc(c.alike[k], doc, func(a, b *listed) int {
			return cmp.Or(cmp.Compare(a.since, b.since), bytes.Compare(a.resource[:], b.resource[:]))
		})
		c.docs[resource], c.alike[k] = doc, slices.Insert(c.alike[k], i, doc)
		c.dirs.count(c.naming.key(doc.path), 1, touchAlike)
		touchAlike(k)
	}
	touch(resource)
}

var conflictMark = lazyre.New(` \(conflict [0-9a-f]{8}\)`)

func isConflictCopy(name string) bool {
	return strings.Contains(name, " (conflict ") && conflictMark.MatchString(path.Base(name))
}

func (c *catalog) note(doc *listed) {
	delete(c.noted, doc.resource)
	if len(c.alike[loosest.key(doc.path)]) > 1 || c.dirs[c.naming.key(doc.path)] > 0 || isConflictCopy(doc.path) || unplaceable(doc.path) != "" {
		c.noted.add(doc.resource)
	}
}

// holder returns the document that goes by its own path at name, or nil. Of
// those that the filesystem cannot tell apart, that is the one that has had it
// longest, as in the vault's listing. A directory comes before them all.
func (c *catalog) holder(name string) *listed {
	k := c.naming.key(name)
	for _, doc := range c.alike[loosest.key(name)] {
		if c.naming.key(doc.path) == k && c.dirs[k] == 0 {
			return doc
		}
	}
	return nil
}

// name returns a document's file name, or "" if it can have none.
func (c *catalog) name(doc *listed) string {
	switch {
	case doc == nil:
		return ""
	case !c.noted.has(doc.resource):
		return doc.path
	case unplaceable(doc.path) != "":
		return ""
	case c.holder(doc.path) == doc:
		return doc.path
	}
	for mark := sum(doc.resource); ; mark = sum(item.HashBlob(mark[:])) {
		if name := conflictName(doc.path, mark); c.holder(name) == nil && c.dirs[c.naming.key(name)] == 0 {
			return name
		}
	}
}

func listedOf(e vault.Entry) *listed {
	if e.Deleted {
		return nil
	}
	return &listed{e.Resource, e.Version, e.Path, e.Size, e.Since, len(e.Heads) > 1 || vault.IsInterim(e.Version)}
}

// toShow describes what a document's file is to have. A writer's folder needs no interim text, since it makes the join itself.
func (f *folder) toShow(resource item.ResourceID) (vault.Entry, error) {
	entry, err := f.vault().Stat(f.scope, resource, item.ID{})
	if err != nil || f.level >= authority.Write {
		return entry, err
	}
	return f.vault().ForReading(entry)
}

// refresh reads the documents that have changed, and queues their files. One
// that cannot be read stays as it was known.
func (f *folder) refresh(news []item.ResourceID) {
	docs, errs := make([]*listed, len(news)), make([]error, len(news))
	await.Range(len(news), workers, func(i int) {
		entry, err := f.toShow(news[i])
		switch {
		case err == nil && entry.Locked:
			errs[i] = vault.ErrNoKey // what can be read is out of date
		case err == nil && len(entry.Disputed) > 0:
			errs[i] = entry.Dispute()
		case err == nil && entry.Previewed:
			errs[i] = replicate.ErrHistoryToCome // a file follows only versions that would outlast a restart
		case err == nil:
			docs[i] = listedOf(entry)
		case !errors.Is(err, vault.ErrNotFound) || errors.Is(err, vault.ErrDisputed):
			errs[i] = err
		}
	})
	for i, resource := range news {
		if delete(f.unread, resource); errs[i] != nil {
			f.unread[resource] = errs[i]
		} else {
			f.catalog.set(resource, docs[i], f.queue)
		}
	}
}
