package erasing

import (
	"crypto/sha256"
	"slices"

	"harborline/internal/app/locate"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// erasePublic deals with a document's public copy, which may be the document itself. It erases the
// copy's versions: all of them, or those with the bytes of one of only. If the current one is among
// them, it withdraws the copy first. The withdrawal stays, since it is what makes followers delete theirs.
func (j *job) erasePublic(at locate.Document, only []item.ID, whole bool) error {
	public, ok := j.Publishing.Publications().Claimed(at.Doc())
	if !ok {
		if _, remote := j.Publishing.Publications().Remote(at.Doc()); remote {
			j.stays("a public copy in the space that it was moved from, until the device of someone who is in both spaces withdraws it")
		}
		return nil
	}
	log, err := j.Vault.Log(public.Scope, public.Resource)
	if err != nil {
		return err
	}
	var doomed []item.ID
	for _, r := range log {
		isSource := func(version item.ID) bool {
			return r.Version == version || public.Scope != at.Scope && j.sameBytes(at, version, public, r)
		}
		if !r.Deleted && (whole || slices.ContainsFunc(only, isSource)) {
			doomed = append(doomed, r.Version)
		}
	}
	withdraws := !public.Deleted && slices.Contains(doomed, public.Version)
	if withdraws {
		j.out.Withdrawn = append(j.out.Withdrawn, public.Path)
	} else if !public.Deleted && public.Scope != at.Scope {
		j.stays("the public copy %q, which was made from another version", public.Path)
	}
	level, _ := j.Catalog.LevelIn(public.Scope) // on failure it is none
	_, proven := j.Publishing.Publications().CopyOf(at.Doc())
	mayErase := level == authority.Admin && proven
	if !mayErase && withdraws {
		j.stays("the public copy %q, until the device of an admin of its space is next online", public.Path)
	}
	if !mayErase && len(doomed) > 0 {
		j.stays("the history of the public copy %q, which the space's members can read until an admin erases it", public.Path)
	}
	switch {
	case j.dryRun || len(doomed) == 0:
		return nil
	case withdraws && mayErase:
		_, err = j.Vault.Remove(j.ctx, public.Scope, public.Resource)
	case withdraws:
		err = j.Publishing.Publications().AskToWithdraw(at.Doc(), public.Resource, public.Version)
	}
	if err != nil || !mayErase {
		return err
	}
	erasures, err := j.Vault.EraseVersions(j.ctx, public.Scope, public.Resource, doomed)
	return j.note(public.Scope, erasures, err)
}

// sameBytes reports whether a public version has a private one's content. In doubt it has.
func (j *job) sameBytes(at locate.Document, version item.ID, public vault.Entry, published vault.Revision) bool {
	private, err := j.Vault.Open(at.Scope, at.Resource, version)
	if err != nil || private.Entry.Size != published.Size {
		return false
	}
	copied, err := j.Vault.Open(public.Scope, public.Resource, published.Version)
	if err != nil {
		return true
	}
	a, b := sha256.New(), sha256.New()
	_, errA := private.WriteTo(a)
	_, errB := copied.WriteTo(b)
	return errA != nil || errB != nil || slices.Equal(a.Sum(nil), b.Sum(nil))
}
