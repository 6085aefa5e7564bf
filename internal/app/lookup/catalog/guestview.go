package catalog

import (
	"slices"

	"harborline/internal/app/lookup/note"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A guest is shown the current text of their copy, and their own work that the team has yet to take in.
// The other versions are on the device only so that edits can be merged, and have words that were taken out since.

// IsGuestOf reports whether a document is a share's copy, and this device is not one of those that keep it in step. In doubt it is a guest's.
func (c *Catalog) IsGuestOf(doc vault.Doc) bool {
	return doc.Resource == vault.GuestCopyOf(doc.Scope) && !c.Hidden(doc.Scope)
}

// IsHeldBack reports whether a version is the deletion by which the team takes a text from its guest, while the next one is held back.
func (c *Catalog) IsHeldBack(version vault.Entry) bool {
	return version.Deleted && c.IsGuestOf(vault.Doc{Scope: version.Scope, Resource: version.Resource}) &&
		c.AuthorsIn(version.Scope.Space)(version.Author) != c.Device.Person().String()
}

// ShownVersions returns a test of whether this device's user may be shown a version of a document.
func (c *Catalog) ShownVersions(doc vault.Doc) (shown func(item.ID) bool, _ error) {
	if !c.IsGuestOf(doc) {
		hidden, err := c.hiddenVersions(doc)
		return func(id item.ID) bool { return !hidden[id] }, err
	}
	log, err := c.Vault.Log(doc.Scope, doc.Resource)
	if err != nil {
		return nil, err
	}
	taken := map[item.ID]bool{}
	notes, err := c.Vault.Notes(doc.Scope, note.TakenTopic+doc.Scope.ID.String())
	if vault.Unknown(err) {
		return nil, err
	}
	for _, n := range notes {
		var heads []item.ID
		_ = codec.Unmarshal(n.Value, &heads) // a malformed one names none
		for _, head := range heads {
			taken[head] = true
		}
	}
	isOwn := c.ownDevices(doc.Scope.Space)
	visible := visibleToGuest(log, taken, func(v vault.Revision) bool { return isOwn(v.Author) })
	return func(id item.ID) bool { return visible[id] || vault.IsInterim(id) }, nil
}

// visibleToGuest picks from a copy's history. taken are versions that the team has taken in, with all that they build on.
func visibleToGuest(log []vault.Revision, taken map[item.ID]bool, isOwn func(vault.Revision) bool) map[item.ID]bool {
	visible, followed := map[item.ID]bool{}, map[item.ID]bool{}
	for _, v := range slices.Backward(log) {
		own, counts := isOwn(v) && v.Action != document.Mirrored, v.Standing.Admitted()
		current := counts && !followed[v.Version] && (own || !v.Deleted)
		visible[v.Version] = current || own && (!counts || !taken[v.Version])
		for _, parent := range v.Parents {
			followed[parent] = followed[parent] || counts
			taken[parent] = taken[parent] || taken[v.Version] || counts && v.Action == document.Mirrored
		}
	}
	return visible
}
