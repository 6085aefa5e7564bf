package erasing

import (
	"cmp"
	"crypto/sha256"
	"io"
	"slices"
	"time"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/publishing"
	"harborline/internal/authority"
	"harborline/internal/content/metadata"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// erasePublic deals with a document's public copies, one of which may be the document itself.
func (j *job) erasePublic(at locate.Document, only []item.ID, whole bool) error {
	register := j.Publishing.Publications()
	var own, former []publication.Copy
	if err := j.Vault.WithEveryRead(func() { own, former = register.Copies(at.Doc()), register.Former(at.Doc()) }); err != nil {
		return err
	}
	for _, c := range own {
		switch {
		case !c.Remote():
			if err := j.eraseCopy(at, c, only, whole, item.ID{}); err != nil {
				return err
			}
		case c.Up() && whole:
			original, _ := j.Vault.Stat(at.Scope, at.Resource, item.ID{}) // one that cannot be read has no name
			j.takedowns = append(j.takedowns, publishing.RemoteTakedown(c, original.Path))
		case c.Up() && c.Space == at.Scope.Space:
			j.stays("its public copy, which only an admin can withdraw")
		case c.Up():
			j.stays("a public copy in the space that it was moved from, which only an admin there can withdraw")
		}
	}
	for _, c := range former {
		if c.Link.Version == (item.ID{}) || c.Link.Version == c.Public.Version {
			continue
		} else if err := j.eraseCopy(at, c, only, whole, c.Link.Version); err != nil {
			return err
		}
	}
	return nil
}

// upTo returns the part of a history, oldest first, that leads to a version.
func upTo(log []vault.Revision, last item.ID) []vault.Revision {
	leads := map[item.ID]bool{last: true}
	for _, r := range slices.Backward(log) {
		for _, parent := range r.Parents {
			leads[parent] = leads[parent] || leads[r.Version]
		}
	}
	return slices.DeleteFunc(log, func(r vault.Revision) bool { return !leads[r.Version] })
}

// eraseCopy erases a copy's versions: all of them, or those with the bytes of one of only. If the current one is among
// them, it withdraws the copy first. A withdrawal stays, since it is what makes followers delete theirs, but the name goes with a whole document.
// If another document has taken the copy over, last is the latest version that was this one's.
func (j *job) eraseCopy(at locate.Document, c publication.Copy, only []item.ID, whole bool, last item.ID) error {
	public, takenOver := c.Public, last != item.ID{}
	log, err := j.Vault.Log(public.Scope, public.Resource)
	if err != nil {
		return err
	}
	if takenOver {
		log = upTo(log, last)
	}
	var doomed []item.ID
	isCopy := func(vault.Revision) bool { return false }
	if !whole && public.Scope != at.Scope {
		if err := j.Vault.WithEveryRead(func() { isCopy = j.copiesOf(at, only, c) }); err != nil {
			return err
		}
	}
	for _, r := range log {
		if !r.Deleted && (whole || slices.Contains(only, r.Version) || isCopy(r)) {
			doomed = append(doomed, r.Version)
		}
	}
	withdraws := !public.Deleted && slices.Contains(doomed, public.Version)
	level, _ := j.Catalog.LevelIn(public.Scope) // on failure it is none
	mayErase := level == authority.Admin && c.Proven
	switch {
	case withdraws:
		j.takedowns = append(j.takedowns, &schema.Takedown{Scope: public.Scope.ID.String(), Resource: public.Resource.String(), Path: public.Path, Withdrawn: mayErase})
	case !public.Deleted && public.Scope != at.Scope && !takenOver:
		j.stays("the public copy %q, which was made from another version", public.Path)
	}
	if !mayErase && len(doomed) > 0 {
		j.stays("the history of the public copy %q, which the space's members can read until an admin erases it", public.Path)
	}
	// A withdrawal that is made out of touch would win over another document's taking the link.
	unnames := whole && !takenOver && mayErase && (withdraws || j.Node.Freshness(public.Scope.Space, public.Scope.ID).State.Current())
	if whole && !unnames && len(doomed) == 0 && !takenOver {
		j.stays("the name of the withdrawn copy %q, until the device of an admin of its space is next online", public.Path)
	}
	switch {
	case j.dryRun || len(doomed) == 0 && !unnames || !withdraws && !mayErase:
		return nil
	case !mayErase && !whole && public.Scope != at.Scope:
		return j.Publishing.Publications().RecallBut(at.Doc(), j.successorsOf(at, only))
	case !mayErase:
		return j.Publishing.Publications().Recall(at.Doc())
	}
	doc := vault.Doc{Scope: public.Scope, Resource: public.Resource}
	if withdraws && !whole && public.Scope != at.Scope {
		if clean := j.laterThan(at, only); len(clean) > 0 {
			if err := j.Publishing.WithdrawBut(j.ctx, at.Doc(), doc, clean); err != nil {
				return err
			}
			withdraws = false
		}
	}
	if len(doomed) > 0 {
		if erasures, err := j.Publishing.Erase(j.ctx, doc, doomed, withdraws); j.note(public.Scope, erasures, err) != nil || !unnames {
			return err
		}
	}
	erasures, err := j.Publishing.EraseName(j.ctx, doc)
	return j.note(public.Scope, erasures, err)
}

// successorsOf returns the versions that have taken the place of some, and that none of those builds on.
func (j *job) successorsOf(at locate.Document, erased []item.ID) (next []item.ID) {
	history := ancestry.Of(&j.Node.Reader, at.Scope.Space, at.Resource)
	for r := range history.NewestFirst() {
		follows := slices.ContainsFunc(r.Parents, func(id item.ID) bool { return slices.Contains(erased, id) })
		if follows && !history.Includes(erased, []item.ID{r.ID}) {
			next = append(next, r.ID)
		}
	}
	return next
}

// laterThan returns those, and the versions that build on them, the latest first.
func (j *job) laterThan(at locate.Document, erased []item.ID) (later []item.ID) {
	follows := map[item.ID]bool{}
	for _, id := range j.successorsOf(at, erased) {
		follows[id] = true
	}
	for _, r := range j.Node.Reader.History(at.Scope.Space, at.Resource) {
		if follows[r.ID] = follows[r.ID] || slices.ContainsFunc(r.Parents, func(id item.ID) bool { return follows[id] }); follows[r.ID] {
			later = append(later, r.ID)
		}
	}
	slices.Reverse(later)
	return later
}

// copiesOf returns a test of whether a public version has the bytes of one of some private ones, as they are or cleaned. In doubt it has.
func (j *job) copiesOf(at locate.Document, versions []item.ID, c publication.Copy) func(vault.Revision) bool {
	public := c.Public
	sums, inDoubt, cleaned := map[[sha256.Size]byte]bool{}, false, false
	for _, version := range versions {
		for _, keep := range []bool{true, false} {
			private, err := j.Vault.Open(at.Scope, at.Resource, version)
			if err != nil {
				continue // It has no content, as a deletion.
			}
			passed := audience.Passed{Content: private}
			if !keep {
				passed, err = j.Publishing.Disclosure.Guard().Pass(j.ctx, audience.Passage{To: public.Scope, Consent: schema.Consent{Confirmed: true}}, private)
			}
			var sum [sha256.Size]byte
			if err == nil {
				sum, err = sumOf(passed.Content)
			}
			sums[sum], inDoubt, cleaned = true, inDoubt || err != nil, cleaned || passed.Cleaned
		}
	}
	return func(published vault.Revision) bool {
		copied, err := j.Vault.Open(public.Scope, public.Resource, published.Version)
		if err != nil || published.Version == c.Link.Version && slices.Contains(versions, c.Link.Source) {
			return true
		}
		// An earlier release did not note which version it published, and another cleaner makes other bytes.
		if by := j.Publishing.Publications().CleanerOf(public.Scope.Space, published.Version); cleaned && (c.Link.Serial == 0 || by != 0 && by != metadata.Edition) {
			return true
		}
		sum, err := sumOf(copied)
		return inDoubt || err != nil || sums[sum]
	}
}

func sumOf(content io.Reader) ([sha256.Size]byte, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return [sha256.Size]byte(hash.Sum(nil)), err
}

// confirmTakedowns follows a wait that ended with err. An erasure is pending while a public copy of it may be up.
func (j *job) confirmTakedowns(w schema.Waiting, err error) error {
	opts := schema.WriteOptions{Timeout: time.Duration(w.Timeout)}
	if w.NoWait {
		opts.Wait = schema.Local
	}
	for _, takedown := range j.takedowns {
		err = cmp.Or(err, j.Publishing.ConfirmTakedown(j.ctx, takedown, opts, err))
	}
	return err
}

func (j *job) reportTakedowns() {
	for _, takedown := range j.takedowns {
		switch {
		case takedown.Withdrawn:
			j.out.Withdrawn = append(j.out.Withdrawn, takedown.Path)
		case takedown.Scope == "":
			j.stays("the public copy of %q in the space that it was moved from, until the device of someone who is in both spaces withdraws it", takedown.Path)
		default:
			j.stays("the public copy %q, until the device of an admin of its space is next online", takedown.Path)
		}
	}
}
