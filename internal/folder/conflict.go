package folder

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/item"
	"harborline/internal/vault"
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
	f.conflicts[doc.resource] = &conflict{heads: heads, due: time.Now().Add(f.placeInLine(heads))}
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

func (f *folder) heads(doc *listed) []item.ID {
	found, _ := f.node().Document(f.scope.Space, doc.resource)
	return found.Heads[:min(len(found.Heads), maxHeads)]
}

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

// placeInLine spares most duplicate work: the author of the first head resolves
// at once, then the other authors, then anyone. Duplicates are harmless.
func (f *folder) placeInLine(heads []item.ID) time.Duration {
	switch i := slices.IndexFunc(heads, f.isOwn); {
	case i == 0:
		return 0
	case i > 0:
		return turn
	}
	return 2*turn + turn*time.Duration(f.device()[0])/256
}

func (f *folder) isOwn(version item.ID) bool {
	it, err := f.node().Item(f.scope.Space, version)
	return err == nil && it.Author == f.device()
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
		case time.Now().Before(c.due) || !f.caughtUp:
			f.wakeAt(c.due)
			continue
		default:
			if doc.forked {
				c.err = f.resolve(resource, c.heads)
			} else {
				c.err = f.dropTwin(doc, f.twin(doc))
			}
			c.over, f.written = true, append(f.written, resource)
		}
		f.queue(resource)
	}
}

// dropTwin deletes a document if another has its path and its bytes.
func (f *folder) dropTwin(doc, twin *listed) error {
	content, err := f.versionSum(doc.resource, doc.version)
	if err == nil && f.hasContent(twin.resource, twin.version, doc.size, content) {
		_, err = f.vault().RemoveSeen(f.ctx, f.scope, doc.resource, []item.ID{doc.version})
	}
	return err
}

// resolve joins a document's heads in one version, after saving each text that
// does not merge as a conflict copy.
func (f *folder) resolve(resource item.ResourceID, heads []item.ID) error {
	j := newJoiner(f, resource)
	joined, losers, err := j.join(heads, 0)
	if err != nil {
		return err
	}
	for _, loser := range losers {
		if err := f.saveCopy(j, loser, joined.Path); err != nil {
			return err
		}
	}
	shown, err := f.vault().Stat(f.scope, resource, item.ID{})
	if err != nil {
		return err
	}
	if len(losers) == 0 && j.leftToAnother(heads) {
		// If everyone joined heads that need no joining, their versions would be new heads for ever.
		if same, err := j.sameState(joined, &draft{Entry: shown}); same || err != nil {
			return err
		}
	}
	parents := append([]item.ID{joined.Version}, slices.DeleteFunc(slices.Clone(heads), func(id item.ID) bool { return id == joined.Version })...)
	w := vault.Write{Resource: resource, Parents: parents, Path: joined.Path, Mode: joined.Mode, Time: joined.Time}
	switch {
	case joined.Deleted:
		_, err = f.vault().RemoveSeen(f.ctx, f.scope, resource, parents)
	case joined.merged:
		_, err = f.vault().Put(f.ctx, f.scope, w, bytes.NewReader(joined.text))
	default:
		_, err = f.vault().Amend(f.ctx, f.scope, w)
	}
	return err
}

// leftToAnother reports whether heads that agree are another device's to join. They belong to the author of
// the first that is itself such a join, if it may still write. Other authors may have no folder.
func (j *joiner) leftToAnother(heads []item.ID) bool {
	for _, head := range heads {
		if it, err := j.node().Item(j.scope.Space, head); err == nil && j.mayWrite(it.Author) && j.onlyJoins(head) {
			return it.Author != j.device()
		}
	}
	return false
}

func (f *folder) mayWrite(device identity.DeviceID) (may bool) {
	_ = f.node().Graph(f.scope.Space, func(g *authority.Graph) { may = g.DeviceLevel(device, f.scope.ID) >= authority.Write })
	return may
}

// onlyJoins reports whether a version has several parents, and equals one of them. In doubt it does.
func (j *joiner) onlyJoins(version item.ID) bool {
	d, err := j.load(version)
	return err != nil || len(d.Parents) > 1 && slices.ContainsFunc(d.Parents[:min(len(d.Parents), maxHeads)], func(id item.ID) bool {
		parent, err := j.load(id)
		if err != nil {
			return true
		}
		same, err := j.sameState(d, parent)
		return same || err != nil
	})
}

// saveCopy makes a losing version a document of its own. Its ID and name follow
// from that version, so all the devices that make it make the same one.
func (f *folder) saveCopy(j *joiner, loser *draft, beside string) error {
	origin, err := j.origin(loser)
	if err != nil {
		return err
	}
	seed := sumOf([]byte("harborline conflict copy"), origin[:])
	if _, made := f.node().Document(f.scope.Space, item.AnchorOf(f.scope.Space, f.scope.ID).Resource(seed)); made {
		return nil
	}
	var content io.Reader
	if content, err = f.vault().Open(f.scope, loser.Resource, loser.Version); err != nil {
		return err
	}
	w := vault.Write{New: true, Seed: seed, Path: conflictName(beside, sum(origin)), Mode: loser.Mode, Time: loser.Time}
	_, err = f.vault().Put(f.ctx, f.scope, w, content)
	return err
}

// byRecency puts the latest save first. It keeps the name, so someone who goes
// on saving from an open editor causes one copy, and not one for each save.
func byRecency(a, b *draft) int {
	return cmp.Or(b.Time.Compare(a.Time), bytes.Compare(a.Version[:], b.Version[:]))
}

var errNoHeads = errors.New("none of its concurrent versions can be read")
