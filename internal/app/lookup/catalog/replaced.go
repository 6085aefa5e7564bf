package catalog

import (
	"cmp"
	"maps"
	"slices"

	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// When a late redaction reaches a copy or a move with new readers, the versions that it replaces still have the words.
// They are not shown to those who may only read there. Writers may get them with [Blanks]. Nothing is destroyed.

// HidesVersions reports whether [Catalog.ShownVersions] may be false for any version of a document.
func (c *Catalog) HidesVersions(doc vault.Doc) bool {
	hidden, err := c.hiddenVersions(doc)
	return len(hidden) > 0 || err != nil || c.IsGuestOf(doc)
}

// hiddenVersions returns those of a team's document that this device's user is not shown.
func (c *Catalog) hiddenVersions(doc vault.Doc) (map[item.ID]bool, error) {
	replaced, errReplaced := c.replacedVersions(doc)
	crossed, err := c.crossedVersions(doc)
	if len(crossed) == 0 {
		return replaced, cmp.Or(errReplaced, err)
	}
	maps.Copy(crossed, replaced)
	return crossed, errReplaced
}

// ownDevices returns a test of whether a device in a space is this person's.
func (c *Catalog) ownDevices(space authority.SpaceID) func(identity.DeviceID) bool {
	authorOf, me := c.AuthorsIn(space), c.Device.Person().String()
	return func(device identity.DeviceID) bool { return authorOf(device) == me }
}

func waitsForReview(r vault.Revision, current vault.Entry) bool {
	return r.Standing.Waits() || slices.Contains(current.LeftBehind, r.Version)
}

// replacedVersions returns those of a document that this device's user is no longer shown as they are.
func (c *Catalog) replacedVersions(doc vault.Doc) (map[item.ID]bool, error) {
	if level, _ := c.LevelIn(doc.Scope); level >= authority.Write { // on failure it is none
		blanks, err := c.BlanksOf(doc)
		return blanks.versions, err
	}
	r, err := c.repairsOf(doc)
	return r.replaced, err
}

// repaired is a document that late redactions have reached, by the work of some devices.
type repaired struct {
	log      []vault.Revision
	current  vault.Entry
	replaced map[item.ID]bool
	by       []identity.DeviceID
}

// repairsOf returns the zero value for any other document.
func (c *Catalog) repairsOf(doc vault.Doc) (r repaired, _ error) {
	if held, _ := c.Node.Latest.Document(doc.Scope.Space, doc.Resource); held.Versions < 2 {
		return repaired{}, nil
	}
	notes, err := c.Vault.Labels(doc.Scope, note.ReplacedTopic+doc.Resource.String())
	var tips []item.ID
	for _, n := range notes {
		if len(n.Value) == len(item.ID{}) && c.Vault.NotedWith(doc.Scope, n, authority.Write) {
			tips, r.by = append(tips, c.nearestHeld(doc, item.ID(n.Value))), append(r.by, n.Author)
		}
	}
	if len(tips) == 0 || err != nil {
		return repaired{}, err
	} else if r.log, err = c.Vault.Log(doc.Scope, doc.Resource); err != nil {
		return repaired{}, err
	} else if r.current, err = c.Vault.Stat(doc.Scope, doc.Resource, item.ID{}); vault.Unknown(err) {
		return repaired{}, err
	}
	r.replaced = withWordsOf(r.log, tips)
	delete(r.replaced, r.current.Version)
	return r, nil
}

// nearestHeld returns a version or, if that has been erased, the nearest one before it.
func (c *Catalog) nearestHeld(doc vault.Doc, version item.ID) item.ID {
	if fate, before := c.Node.Eraser.Fate(doc.Scope.Space, doc.Scope.ID, doc.Resource, version); fate == replicate.Erased {
		return before
	}
	return version
}

// withWordsOf returns some versions, all that they build on, and all that was built on those alone without a repair or a review.
func withWordsOf(log []vault.Revision, tips []item.ID) map[item.ID]bool {
	has := map[item.ID]bool{}
	for _, r := range slices.Backward(log) {
		if has[r.Version] || slices.Contains(tips, r.Version) {
			has[r.Version] = true
			for _, parent := range r.Parents {
				has[parent] = true
			}
		}
	}
	for _, r := range log {
		decides := r.Action == document.Accepted || r.Action == document.Restored
		if !decides && len(r.Parents) > 0 && !slices.ContainsFunc(r.Parents, func(id item.ID) bool { return !has[id] }) {
			has[r.Version] = true
		}
	}
	return has
}
