// Package revival asks the one question that synced folders and imports put to a file: would it bring back what was removed?
//
// A backup, a checkout, a stale editor and a deliberate edit can leave the same bytes. So nothing here asks where a file
// comes from. It goes by what the file would do, and the user decides if:
//
//  1. It has words, or details such as a link's address, that were taken out of its document.
//  2. It is like another document, and has words that were taken out of that, or that has been deleted.
//  3. It adds something, and the past that it would have to be compared with is erased, out of reach or not made of words.
//  4. It may carry the same medium as a file that has been replaced or deleted, and one of the two cannot be compared.
//  5. It undoes a change that came after a text which its editor may still have had.
package revival

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// The reasons to ask.
const (
	TakenOut    = "it would bring back what has been taken out"
	Drops       = "it may have been made before someone else's change, and lacks what that added"
	Unshown     = "it would bring back something that has been taken out and is not in its text, such as a link's address or an author's name"
	Gone        = "it is like a document that has been deleted, moved or renamed, and would bring that back"
	MayBeErased = "it may bring back what has been erased, of which nothing is left to compare it with"
	MayBeMoved  = "it may bring back what was taken out before a move, which cannot be compared with it here"
	Unreadable  = "it may bring back what has been taken out, and not all earlier versions are here to compare it with"
	TooLong     = "it may bring back what has been taken out, and its history is too long to compare it with"
	TooMany     = "it may be made from a file that has been changed or deleted, and there are too many of those to compare it with"
	MayBeStale  = "it may have been made before someone else's change and undo that, since not all of it can be compared"
	CannotTell  = "it may be made from a file that has been replaced or deleted, and such files cannot be compared"
	MayBeCopied = "its words may come from a file that has been replaced or deleted, and that could not be read to compare them"
	GoesBack    = "it is an earlier version, and would undo what has been done since"
	Replaces    = "it is from before someone else's change, and lacks some of the current text"
)

// Question is why a file waits for its user.
type Question struct {
	Reason string
	// Resource is the document that the file was compared with, if any.
	Resource item.ResourceID
	// Words are some that would come back, or go. They may be erased later, so they must not be stored.
	Words string
}

func (q *Question) String() string {
	if q.Words == "" {
		return q.Reason
	}
	return q.Reason + ", such as “" + q.Words + "”"
}

// File is one that is about to be written. It is not safe for concurrent use.
type File struct {
	Size int64
	// Dated is its time of change, or zero. No date excuses words that are known to have been removed.
	Dated time.Time
	// Is reports whether content of that size has the file's bytes.
	Is func(content io.Reader) bool
	// Content returns its bytes, or nil. It is not called for a file of over [MaxCompared].
	Content func() []byte

	read  bool
	words text
	print fingerprint
}

func (f *File) text(ctx context.Context) text {
	if !f.read && f.Size <= MaxCompared {
		content := f.Content()
		f.read, f.words, f.print = true, textOf(ctx, content), fingerprintOf(f.Size, content)
	}
	return f.words
}

// Scope is where files are about to be written.
type Scope struct {
	In     vault.Scope
	Vault  *vault.Vault
	Node   *replicate.Node
	Memory *Memory
}

// Edit says what a file is about to replace.
type Edit struct {
	Resource item.ResourceID
	// Over is the version that it replaces.
	Over item.ID
	// Cut is the latest version whose removals count: Over, or an ancestor of it.
	Cut item.ID
	// Saver is a device that may put back what it took out by saving a file, or zero.
	Saver identity.DeviceID
	// Unseen is set if the file may have been made from a version before Over. What cannot be compared is then asked about.
	Unseen bool
}

// Ask applies rule 1. It returns nil if there is nothing to ask.
func (s Scope) Ask(ctx context.Context, file *File, e Edit) *Question {
	return s.ask(ctx, file, e, func(text) bool { return true })
}

// AskBeside applies rule 2, to a file that would not be a version of the document.
func (s Scope) AskBeside(ctx context.Context, file *File, resource item.ResourceID) *Question {
	now, err := s.Vault.Stat(s.In, resource, item.ID{})
	if errors.Is(err, vault.ErrNotFound) {
		return nil
	} else if err != nil {
		return &Question{Reason: Unreadable, Resource: resource}
	}
	q := s.AskIfLike(ctx, file, Edit{Resource: resource, Over: now.Version, Cut: now.Version})
	if q != nil && now.Deleted {
		q.Reason, q.Words = Gone, ""
	}
	return q
}

// AskIfLike is [Scope.Ask], for those earlier versions that a file has most of.
func (s Scope) AskIfLike(ctx context.Context, file *File, e Edit) *Question {
	return s.ask(ctx, file, e, func(old text) bool { return file.text(ctx).hasMostOf(old) })
}

func (s Scope) ask(ctx context.Context, file *File, e Edit, counts func(old text) bool) *Question {
	earlier := func() []item.ID { return s.before(e.Resource, e.Cut) }
	if cut := s.Node.Reader.Revisions(s.In.Space, e.Resource, e.Cut); file.Size == 0 || len(cut) == 0 || len(cut[0].Parents) == 0 || s.Equals(file, e.Resource, e.Cut) {
		return nil
	}
	var doubt *Question
	if e.Unseen {
		doubt = &Question{Reason: MayBeStale, Resource: e.Resource}
	}
	mine := file.text(ctx)
	over, err := s.textOf(ctx, e.Resource, e.Over)
	cut := over
	if err == nil && e.Cut != e.Over {
		cut, err = s.textOf(ctx, e.Resource, e.Cut)
	}
	if err != nil || !mine.known || !over.known || !cut.known { // Without words, any change may have taken something out.
		if s.isBefore(file, e.Resource, e.Cut) {
			return &Question{Reason: TakenOut, Resource: e.Resource}
		} else if err != nil {
			return &Question{Reason: Unreadable, Resource: e.Resource}
		}
		return doubt
	}
	q, whole := s.findReturned(ctx, mine.addedTo(over, cut), e, earlier, counts)
	if q == nil && (!whole || mine.partial || mine.opaque) {
		return doubt
	}
	return q
}

// findReturned looks for added words in all the earlier versions. It also reports whether all of their words could be read.
func (s Scope) findReturned(ctx context.Context, added addition, e Edit, list func() []item.ID, counts func(old text) bool) (_ *Question, whole bool) {
	if len(added.words)+len(added.details) == 0 {
		return nil, true
	}
	known := s.Memory.borrow(e.Resource)
	defer s.Memory.giveBack(e.Resource, known)
	var earlier []item.ID
	if !known.clears(added) {
		earlier = list()
	} else if !s.isAll(len(known.versions), e.Resource) {
		earlier = slices.DeleteFunc(list(), known.has)
	}
	whole, adder := true, known.adder()
	for old, err := range readAll(ctx, earlier, maxReadBytes, func(version item.ID) ([]byte, error) { return s.contentOf(e.Resource, version) }) {
		switch {
		case errors.Is(err, errTooLong):
			return &Question{Reason: TooLong, Resource: e.Resource}, false
		case err != nil:
			return &Question{Reason: Unreadable, Resource: e.Resource}, false
		}
		whole = whole && (old.known || old.blank)
		adder.take(old)
		switch words := added.returnedFrom(old.text); {
		case words == "" && !added.hasDetailOf(old.text) || !counts(old.text):
		case s.savedOver(e, old.version):
			added.excuse(old.text)
		case words == "":
			return &Question{Reason: Unshown, Resource: e.Resource}, whole
		default:
			return &Question{Reason: TakenOut, Resource: e.Resource, Words: words}, whole
		}
	}
	return nil, whole
}

// savedOver reports whether all that was made from a version is a file that the edit's saver saved.
func (s Scope) savedOver(e Edit, version item.ID) (own bool) {
	ancestry.Of(&s.Node.Reader, s.In.Space, e.Resource).Walk([]item.ID{e.Cut}, []item.ID{version}, func(r replicate.Revision) ancestry.Next {
		if !slices.Contains(r.Parents, version) {
			return ancestry.Follow
		}
		child, err := s.Vault.Stat(s.In, e.Resource, r.ID)
		if own = err == nil && IsFile(child) && r.Author == e.Saver && len(r.Parents) == 1 && !r.AfterGap; !own {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	return own
}

// AskErased applies rule 3 to an edit that may have been made from an erased version.
func (s Scope) AskErased(ctx context.Context, file *File, e Edit) *Question {
	if s.Adds(ctx, file, e.Resource, e.Over) {
		return &Question{Reason: MayBeErased, Resource: e.Resource}
	}
	return nil
}

// Adds reports whether a file may have words that a version lacks.
func (s Scope) Adds(ctx context.Context, file *File, resource item.ResourceID, version item.ID) bool {
	adds, _ := s.compare(ctx, file, resource, version)
	return adds
}

// AskUnrelated applies rules 1 and 3 to a file that is not known to have been made from the text that it would replace.
// The user is also asked if it is an earlier version, or lacks words and is dated before someone else's change.
func (s Scope) AskUnrelated(ctx context.Context, file *File, now vault.Entry, device identity.DeviceID) *Question {
	own := now.Author == device && IsFile(now)
	if q := s.Ask(ctx, file, Edit{Resource: now.Resource, Over: now.Version, Cut: now.Version, Unseen: !own}); q != nil {
		return q
	}
	told := s.storyOf(now.Resource)
	lacking := s.whyLacking(now.Resource, told)
	if lacking != MayBeErased && own && file.Dated.After(now.Time) {
		lacking = "" // The user has answered for the file that this one follows.
	}
	switch {
	case lacking != "":
		return &Question{Reason: lacking, Resource: now.Resource}
	case s.isIn(file, now.Resource):
		return &Question{Reason: GoesBack, Resource: now.Resource}
	case !file.Dated.IsZero() && told.overtakes(file.Dated, device):
		if _, drops := s.compare(ctx, file, now.Resource, now.Version); drops {
			return &Question{Reason: Replaces, Resource: now.Resource}
		}
	}
	return nil
}

// IsFile reports whether a folder or an import wrote a version. Only a file brings a date of its own.
func IsFile(version vault.Entry) bool {
	return version.Action == document.Saved && len(version.Edits) == 0 && !version.Time.Equal(version.Written)
}

// isIn reports whether any version of a document has a file's bytes.
func (s Scope) isIn(file *File, resource item.ResourceID) bool {
	known := s.Memory.borrow(resource)
	defer s.Memory.giveBack(resource, known)
	isNew := file.Size <= MaxCompared && known.most[hashOfBytes(file.Content())] == 0
	if isNew && s.isAll(len(known.versions), resource) {
		return false
	}
	return slices.ContainsFunc(s.Node.Reader.History(s.In.Space, resource), func(r replicate.Revision) bool {
		return (!isNew || !known.has(r.ID)) && s.Equals(file, resource, r.ID)
	})
}

// AskFormer applies rules 2 and 3 to a file that has the name which a document has left. A copy of any version counts too.
func (s Scope) AskFormer(ctx context.Context, file *File, resource item.ResourceID) *Question {
	if q := s.AskBeside(ctx, file, resource); q != nil || file.Size == 0 {
		return q
	}
	if lacking := s.whyLacking(resource, s.storyOf(resource)); lacking != "" {
		return &Question{Reason: lacking, Resource: resource}
	} else if s.isIn(file, resource) {
		return &Question{Reason: Gone, Resource: resource}
	} else if now, err := s.textOf(ctx, resource, item.ID{}); err == nil && len(now.words) > 0 && file.text(ctx).hasMostOf(now) {
		return &Question{Reason: Gone, Resource: resource}
	}
	return nil
}

// whyLacking says why a document's log is not all of its past, or returns "".
func (s Scope) whyLacking(resource item.ResourceID, told story) string {
	switch {
	case s.Erasures(resource) > 0:
		return MayBeErased
	case told.movedHere:
		return MayBeMoved
	case told.lacking:
		return Unreadable
	}
	return ""
}

// Erasures counts those of a document's versions.
func (s Scope) Erasures(resource item.ResourceID) int {
	return s.Node.Eraser.CountFor(s.In.Space, s.In.ID, resource)
}

// compare reports whether a file may have words that a version lacks, and whether it may lack some.
func (s Scope) compare(ctx context.Context, file *File, resource item.ResourceID, version item.ID) (adds, drops bool) {
	mine := file.text(ctx)
	other, err := s.textOf(ctx, resource, version)
	if err != nil || !mine.known || !other.known {
		return file.Size > 0, true
	}
	return mine.exceeds(other), other.exceeds(mine)
}

// Equals reports whether a version is known to have a file's bytes.
func (s Scope) Equals(file *File, resource item.ResourceID, version item.ID) bool {
	if entry, err := s.Vault.Stat(s.In, resource, version); err != nil || entry.Deleted || entry.Size != file.Size {
		return false
	}
	content, err := s.Vault.Open(s.In, resource, version)
	return err == nil && file.Is(content)
}

// IsLike reports whether a version is known to have most of another's words. Two that have none are alike if they are of one sort.
func (s Scope) IsLike(ctx context.Context, version, other vault.Entry) bool {
	there := s
	there.In = version.Scope
	mine, _ := there.textOf(ctx, version.Resource, version.Version) // What cannot be read has no words.
	theirs, _ := s.textOf(ctx, other.Resource, other.Version)
	if mine.isWordless() && theirs.isWordless() {
		return shareSort(there.sortsOfVersion(version.Resource, version.Version), s.sortsOfVersion(other.Resource, other.Version))
	}
	return len(theirs.words) > 0 && mine.hasMostOf(theirs)
}

// TakesOut reports whether a version may lack something that one of its parents has, and so has a text that was sent. Its name counts too.
func (s Scope) TakesOut(ctx context.Context, version, sent vault.Entry) bool {
	there := s
	there.In = sent.Scope
	out, _ := there.textOf(ctx, sent.Resource, sent.Version) // What cannot be read is not known.
	mine, _ := s.textOf(ctx, version.Resource, version.Version)
	return slices.ContainsFunc(version.Parents, func(parent item.ID) bool {
		before, err := s.Vault.Stat(s.In, version.Resource, parent)
		old, _ := s.textOf(ctx, version.Resource, parent)
		if before.Deleted {
			return false
		} else if err != nil || version.Deleted || path.Base(before.Path) != path.Base(version.Path) || !old.known || !mine.known || old.opaque || old.partial {
			return true
		}
		gone := old.inserted(mine)
		return len(gone) > 0 && !out.known || slices.ContainsFunc(out.words, func(word string) bool { return gone[word] }) ||
			slices.ContainsFunc(old.details, func(detail uint64) bool { return !mine.hasDetail(detail) })
	})
}
