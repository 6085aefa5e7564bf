package foldersync

import (
	"slices"
	"time"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/merging/typing"
	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// unsettled reports whether a document waits for this device to resolve it:
// it has concurrent versions, or shares its path with a document that may be
// its twin. Then its file stays as it is for the moment.
func (f *folder) unsettled(doc *listed) bool {
	if doc == nil || f.level < authority.Write || !doc.forked && f.twin(doc) == nil {
		return false
	}
	heads := f.heads(doc)
	if c := f.conflicts[doc.resource]; c != nil && slices.Equal(c.heads, heads) {
		return !c.over
	}
	f.conflicts[doc.resource] = &conflict{heads: heads, due: time.Now().Add(f.settler().Delay(f.scope, doc.resource, heads))}
	f.more = true
	return true
}

// conflict is a document's heads, and when this device will deal with them.
type conflict struct {
	heads []item.ID
	due   time.Time
	// over is set once it has, whether or not that changed anything.
	over bool
	err  error
}

func (f *folder) settler() resolve.Settler {
	return typing.Combining(resolve.Settler{Vault: f.vault(), Node: f.node(), Device: f.device()}, 0)
}

func (f *folder) heads(doc *listed) []item.ID { return f.settler().Heads(f.scope, doc.resource) }

// twin returns an earlier document with the same path and size, as there is
// when two devices add the same file.
func (f *folder) twin(doc *listed) *listed {
	if !f.catalog.noted.has(doc.resource) {
		return nil
	}
	for _, other := range f.catalog.alike[loosest.key(doc.path)] {
		if other == doc {
			break
		} else if other.path == doc.path && other.size == doc.size {
			return other
		}
	}
	return nil
}

// resolveConflicts deals with the conflicts whose turn has come.
func (f *folder) resolveConflicts() {
	for resource, c := range f.conflicts {
		doc := f.catalog.docs[resource]
		switch {
		case doc == nil || f.level < authority.Write || !doc.forked && f.twin(doc) == nil:
			delete(f.conflicts, resource)
		case c.over:
			continue
		case !slices.Equal(c.heads, f.heads(doc)):
			delete(f.conflicts, resource)
			f.written = append(f.written, resource)
		case !f.caughtUp || !f.isInformed():
			f.wakeAt(time.Now().Add(minRetry))
			continue
		case time.Now().Before(c.due):
			f.wakeAt(c.due)
			continue
		default:
			if doc.forked {
				c.err = f.settler().Join(f.ctx, f.scope, resource, c.heads)
			} else {
				c.err = f.dropTwin(doc, f.twin(doc))
			}
			c.over, f.written = true, append(f.written, resource)
		}
		f.queue(resource)
	}
}

// dropTwin leaves one of two documents that have the same path and bytes, if nothing is lost by that.
func (f *folder) dropTwin(doc, twin *listed) error {
	content, err := f.versionSum(doc.resource, doc.version)
	if err != nil || !f.hasContent(twin.resource, twin.version, doc.size, content) {
		return err
	}
	earlier, err := f.vault().Stat(f.scope, twin.resource, twin.version)
	if err != nil {
		return err
	}
	later, err := f.vault().Stat(f.scope, doc.resource, doc.version)
	if err != nil {
		return err
	}
	return f.settler().DropTwin(f.ctx, earlier, later)
}
