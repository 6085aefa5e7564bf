package erasing

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

type contentSum [sha256.Size]byte

// plainCopy is another document with an erased text, and the words that tell of it.
type plainCopy struct {
	resource item.ResourceID
	told     string
}

func (j *job) noteCopy(other vault.Entry, format string, args ...any) {
	if !slices.ContainsFunc(j.copies, func(c plainCopy) bool { return c.resource == other.Resource }) {
		j.copies = append(j.copies, plainCopy{other.Resource, fmt.Sprintf(format, args...)})
	}
}

// reportCopies comes last, since a document that was moved back to a scope is like its own history there.
func (j *job) reportCopies() {
	goes := func(resource item.ResourceID) bool { return slices.Contains(j.destroyed, resource) }
	for _, c := range j.copies {
		if !goes(c.resource) {
			j.stays("%s", c.told)
		}
	}
	if n := len(slices.DeleteFunc(j.namesakes, goes)); n > 0 {
		j.stays("%d more that have or had the same path, which `harborline ls` or `ls --deleted` lists", n)
	}
}

// notePlainCopies tells of the scope's other documents whose first or last content, even if they are deleted, is that of one of some versions.
// In other scopes it looks among the deleted ones, where a file that was dragged out of a synced folder may have left its history.
// Those with the same path, and conflict copies, are told of elsewhere. prefix goes before each one's path.
func (j *job) notePlainCopies(at locate.Document, versions []replicate.Revision, path, prefix string) {
	bySize := map[int64][]item.ID{}
	for _, r := range versions {
		if version, err := j.Vault.Stat(at.Scope, at.Resource, r.ID); err == nil && !version.Deleted && version.Size > 0 {
			bySize[version.Size] = append(bySize[version.Size], r.ID)
		}
	}
	listing, errListed := j.Vault.List(at.Scope)
	deleted, errDeleted := j.Vault.ListDeleted(at.Scope)
	for _, space := range j.Node.Spaces() {
		for _, id := range j.Catalog.ReadableScopes(space) {
			if in := (vault.Scope{Space: space, ID: id}); prefix == "" && in != at.Scope && id != space.Public() && j.Catalog.GuestGroup(in) == nil {
				elsewhere, err := j.Vault.ListDeleted(in)
				deleted, errDeleted = append(deleted, elsewhere...), cmp.Or(errDeleted, err)
			}
		}
	}
	if errListed != nil || errDeleted != nil {
		j.stays("any plain copies of it, which could not be looked for")
	}
	sums := map[item.ID]contentSum{}
	isCopy := func(other vault.Entry) bool {
		if len(bySize[other.Size]) == 0 || other.Path == path && other.Scope == at.Scope || other.Action == document.Conflicted {
			return false
		}
		sum := j.sumOf(other.Scope, other.Resource, other.Version)
		return sum != contentSum{} && slices.ContainsFunc(bySize[other.Size], func(version item.ID) bool {
			if _, known := sums[version]; !known {
				sums[version] = j.sumOf(at.Scope, at.Resource, version)
			}
			return sums[version] == sum
		})
	}
	beganAsCopy := func(other vault.Entry) bool {
		return len(bySize) > 0 && len(other.Parents) > 0 && isCopy(j.first(locate.Document{Scope: other.Scope, Resource: other.Resource}))
	}
	for _, other := range listing.Entries {
		switch {
		case other.Resource == at.Resource:
		case isCopy(other):
			j.noteCopy(other, "the copy %q", prefix+other.Path)
		case beganAsCopy(other):
			j.noteCopy(other, "the copy %q, which has been edited since", prefix+other.Path)
		}
	}
	for _, other := range deleted {
		if other.Resource == at.Resource || other.Action == document.MovedAway || len(other.Parents) == 0 {
			continue
		}
		if last, err := j.Vault.Stat(other.Scope, other.Resource, other.Parents[0]); err == nil && isCopy(last) || beganAsCopy(other) {
			name := prefix + other.Path
			if other.Scope != at.Scope {
				name = j.Catalog.ScopePath(other.Scope) + ":" + other.Path
			}
			j.noteCopy(other, "the deleted copy %q", name)
		}
	}
}

// sumOf returns zero for a version that cannot be read here.
func (j *job) sumOf(in vault.Scope, resource item.ResourceID, version item.ID) contentSum {
	hash := sha256.New()
	content, err := j.Vault.Open(in, resource, version)
	if err == nil {
		_, err = content.WriteTo(hash)
	}
	if err != nil {
		return contentSum{}
	}
	return contentSum(hash.Sum(nil))
}
