package catalog

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/phrases"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A late redaction cannot be told from a late correction, so the writers of a copy keep its history. But if the repair has blanked what may be a name,
// they read the versions that it replaced with the same blanks. That does not apply to the admins, to whoever made the copy or the repair,
// to a writer's own versions, or to one that waits for review.

// Blanks are the versions of a document that this device's user reads only through [Blanks.Read].
type Blanks struct {
	vault    *vault.Vault
	doc      vault.Doc
	versions map[item.ID]bool
	cuts     merge.Cuts
	// unread is why a repair could not be read. That keeps those versions closed, and leaves the rest of the document in use.
	unread error
}

// Has reports whether a version is among them.
func (b Blanks) Has(version item.ID) bool { return b.versions[version] }

// Read returns a version without the blanked words, but with any that have been put back. It fails with [vault.ErrNotFound] if that is no text.
func (b Blanks) Read(version item.ID) (string, error) {
	text, err := readText(b.vault, b.doc, version)
	if err := cmp.Or(b.unread, err); err != nil {
		return "", err
	}
	current, err := readText(b.vault, b.doc, item.ID{})
	if vault.Unknown(err) {
		return "", err
	}
	cuts := merge.Cuts{}
	cuts.Add(b.cuts)
	cuts.Spare(current)
	return cuts.Blanked(text), nil
}

// BlanksOf returns those of a document.
func (c *Catalog) BlanksOf(doc vault.Doc) (Blanks, error) {
	if level, _ := c.LevelIn(doc.Scope); level != authority.Write { // on failure it is none
		return Blanks{}, nil
	}
	r, err := c.repairsOf(doc)
	if len(r.replaced) == 0 {
		return Blanks{}, err
	}
	isOwn := c.ownDevices(doc.Scope.Space)
	if isOwn(r.log[0].Author) && !r.log[0].AfterGap || slices.ContainsFunc(r.by, isOwn) {
		return Blanks{}, nil
	}
	crossed, err := c.crossedVersions(doc)
	if err != nil {
		return Blanks{}, err
	}
	b := Blanks{c.Vault, doc, map[item.ID]bool{}, merge.Cuts{}, nil}
	for _, v := range r.log {
		if v.Action == document.Accepted && len(v.Parents) == 1 && r.replaced[c.nearestHeld(doc, v.Parents[0])] && slices.Contains(r.by, v.Author) {
			cuts, err := c.blankedBy(doc, v)
			b.cuts.Add(cuts)
			b.unread = cmp.Or(b.unread, err)
		}
		if r.replaced[v.Version] && !crossed[v.Version] && !isOwn(v.Author) && !waitsForReview(v, r.current) {
			b.versions[v.Version] = true
		}
	}
	if len(b.cuts) == 0 && b.unread == nil {
		return Blanks{}, nil
	}
	return b, nil
}

// repairs spares an editor's poll the reading of two versions. It holds no text.
var repairs, _ = lru.New[[2]item.ID, merge.Cuts](256) // only a size below 1 fails

// blankedBy returns what a version has blanked, unless none of that may be a name. The result must not be modified.
func (c *Catalog) blankedBy(doc vault.Doc, repair vault.Revision) (merge.Cuts, error) {
	step := [2]item.ID{c.nearestHeld(doc, repair.Parents[0]), repair.Version}
	if cuts, known := repairs.Get(step); known {
		return cuts, nil
	}
	before, errBefore := readText(c.Vault, doc, step[0])
	after, errAfter := readText(c.Vault, doc, step[1])
	if errors.Is(errBefore, vault.ErrNotFound) || errors.Is(errAfter, vault.ErrNotFound) || errAfter == nil && !strings.Contains(after, merge.Blank) {
		return nil, nil
	} else if err := cmp.Or(errBefore, errAfter); err != nil {
		return nil, err
	}
	if repair.AfterGap { // The version that it replaced has been erased, with changes of its own. If the blanks do not show what stood there, all counts.
		if gone := phrases.Lost(before, after); len(gone) > 0 {
			after = gone.Blanked(before)
		}
	}
	cuts := merge.CutsOf(before, after, false)
	if !cuts.MayNameSomeoneIn(before) {
		cuts = nil
	}
	repairs.Add(step, cuts)
	return cuts, nil
}

func readText(v *vault.Vault, doc vault.Doc, version item.ID) (string, error) {
	r, err := v.Open(doc.Scope, doc.Resource, version)
	if err != nil {
		return "", err
	} else if r.Entry.Size > merge.MaxText {
		return "", vault.ErrNotFound
	}
	content, err := io.ReadAll(r)
	if err == nil && !merge.Mergeable(content) {
		err = vault.ErrNotFound
	}
	return string(content), err
}
