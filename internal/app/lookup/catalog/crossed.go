package catalog

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// An edit or a comment that crossed a move is stored at the old place, but is for the readers of the new one.
// Of the others, it is shown only to its author and, while it waits for review, to the admins. Nothing is destroyed.

// movedOutOfSight returns the end and the history of a document that has moved to where this device cannot read. For any other there is no history.
func (c *Catalog) movedOutOfSight(doc vault.Doc) (end vault.Entry, log []vault.Revision, err error) {
	if held, _ := c.Node.Latest.Document(doc.Scope.Space, doc.Resource); held.Versions < 2 {
		return end, nil, nil
	}
	if end, err = c.Vault.Stat(doc.Scope, doc.Resource, item.ID{}); vault.Unknown(err) && c.hasMovedAway(doc) {
		return end, nil, err
	} else if end.Action != document.MovedAway || c.readsWhereItWent(end) {
		return end, nil, nil
	}
	log, err = c.Vault.Log(doc.Scope, doc.Resource)
	return end, log, err
}

// readsWhereItWent reports whether this device reads the place where a document's moves have ended, whatever has been erased there since.
// An erasure can take the document, or the version which proved that the move made it.
func (c *Catalog) readsWhereItWent(end vault.Entry) bool {
	for passed := map[vault.Doc]bool{}; end.Action == document.MovedAway; {
		next, _ := c.Vault.MovedTo(end)
		if next == (vault.Doc{}) || passed[next] {
			break
		}
		trail := c.Vault.Trail(next)
		if trail.Fate != vault.FateUnseen {
			return true
		}
		passed[next], end = true, trail.Current
	}
	return false
}

// ShownComments returns a test of whether this device's user may be shown what someone said about a document at some time.
// A move does not say which comments it had seen, so the date on which it began decides. Admins are shown them all, since none waits for review.
func (c *Catalog) ShownComments(doc vault.Doc) (shown func(author identity.DeviceID, written time.Time) bool, _ error) {
	_, log, err := c.movedOutOfSight(doc)
	move := slices.IndexFunc(log, func(r vault.Revision) bool { return r.Action == document.MovedAway && r.Standing.Admitted() })
	if level, _ := c.LevelIn(doc.Scope); move < 0 || level == authority.Admin { // on failure it is none
		return func(identity.DeviceID, time.Time) bool { return true }, err
	}
	isOwn := c.ownDevices(doc.Scope.Space)
	return func(author identity.DeviceID, written time.Time) bool {
		return !written.After(log[move].Time) || isOwn(author)
	}, nil
}

// crossedVersions returns the versions of a moved document that its move had not seen, and that this device's user is not shown.
func (c *Catalog) crossedVersions(doc vault.Doc) (map[item.ID]bool, error) {
	end, log, err := c.movedOutOfSight(doc)
	if len(log) == 0 {
		return nil, err
	}
	level, _ := c.LevelIn(doc.Scope) // on failure it is none
	seen, isOwn, hidden := seenByMove(log), c.ownDevices(doc.Scope.Space), map[item.ID]bool{}
	for _, r := range log {
		if !seen[r.Version] && r.Action != document.MovedAway && !isOwn(r.Author) && (level < authority.Admin || !waitsForReview(r, end)) {
			hidden[r.Version] = true
		}
	}
	return hidden, nil
}

// hasMovedAway goes by the versions that can be read.
func (c *Catalog) hasMovedAway(doc vault.Doc) bool {
	log, _ := c.Vault.Log(doc.Scope, doc.Resource) // With none, there is nothing to show.
	return slices.ContainsFunc(log, func(r vault.Revision) bool { return r.Action == document.MovedAway })
}

// seenByMove returns all that the end of a move builds on. An end that follows another only settles what that had left behind.
func seenByMove(log []vault.Revision) map[item.ID]bool {
	isEnd, seen := map[item.ID]bool{}, map[item.ID]bool{}
	for _, r := range log {
		isEnd[r.Version] = r.Action == document.MovedAway
	}
	for _, r := range slices.Backward(log) {
		if seen[r.Version] || isEnd[r.Version] && !slices.ContainsFunc(r.Parents, func(id item.ID) bool { return isEnd[id] }) {
			for _, parent := range r.Parents {
				seen[parent] = true
			}
		}
	}
	return seen
}
