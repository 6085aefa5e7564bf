package foldersync

import (
	"path"
	"regexp"
	"strings"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/base/lazyre"
	"harborline/internal/content/merge"
	"harborline/internal/sync/item"
)

// A document's name may be what had to go, and an editor that was left open saves under it again. So a new file is held if it is like
// a document, and has a name that another device took from that. Nothing is kept of a redacted name, so any that fits its blanks counts.

// formerNames finds the documents that may have had a name. It is good for one batch.
type formerNames struct {
	// left has the documents whose files have gone from a name, by its last part.
	left    map[string][]item.ResourceID
	blanked []blankedName
}

type blankedName struct {
	*record
	fits *regexp.Regexp
}

// quotedBlank is a blank in a quoted name, with the number that keeps two such names apart.
var quotedBlank = lazyre.New(regexp.QuoteMeta(regexp.QuoteMeta(merge.Blank)) + `( [0-9]+\b)?`)

func (f *folder) findFormerNames() formerNames {
	names := formerNames{left: map[string][]item.ResourceID{}}
	for _, r := range f.index.records[departed] {
		if f.catalog.docs[r.Resource] != nil {
			names.left[r.Name] = append(names.left[r.Name], r.Resource)
		}
	}
	for _, r := range f.index.records[tracked] {
		if strings.Contains(r.Name, merge.Blank) && !r.Moved && time.Since(time.Unix(0, max(r.Stamp.Changed, r.Stamp.Modified))) < inHandFor {
			if fits, err := regexp.Compile("^" + quotedBlank.ReplaceAllLiteralString(regexp.QuoteMeta(r.Name), ".+") + "$"); err == nil { // A document's path is valid text.
				names.blanked = append(names.blanked, blankedName{r, fits})
			}
		}
	}
	return names
}

// askOfName applies the rule to a new file.
func (f *folder) askOfName(u *upload, file *revival.File, names formerNames) *revival.Question {
	var had []item.ResourceID
	for _, resource := range names.left[path.Base(u.name)] {
		if next, err := f.renamingFrom(resource, u.name); err != nil || next != nil && next.Author != f.device() {
			had = append(had, resource)
		}
	}
	for _, b := range names.blanked {
		if b.fits.MatchString(u.name) && !strings.Contains(u.name, merge.Blank) {
			had = append(had, b.Resource)
		}
	}
	for _, resource := range had {
		if doc := f.catalog.docs[resource]; doc != nil && u.stamp.Size > 0 &&
			(f.revival().Equals(file, resource, doc.version) || f.revival().Likeness(f.ctx, resource, doc.version)(file) > 0) {
			return &revival.Question{Reason: revival.Gone, Resource: resource}
		}
	}
	return nil
}
