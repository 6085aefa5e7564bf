package documents

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/revival"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// A put that names no base builds on the current version, though its file may have been made from an earlier download.
// So if a document has changed since the user kept it as a file, a put of it is asked what an import is: would it bring something back?

// Download is [Service.Get] for a version that the user keeps as a file.
func (s *Service) Download(doc schema.Doc, version string) (*locate.Content, error) {
	return s.get(doc, version, true)
}

// upload is the content of a put, on its way past the downloads that it may have been made from.
type upload struct {
	*Service
	content io.Reader
	// piped is set if its size was not known, and isFile if it is known to be a file of the user's.
	piped, isFile bool
	// head is the start of content, once that has been needed. file describes it.
	head []byte
	file *revival.File
	// erased are what the file, which goes to path, may bring back.
	erased []erasedDownload
	path   string
}

// pass takes the content through the guard. A yes that was given for its readers or its metadata does not answer for what it brings back.
func (u *upload) pass(ctx context.Context, in vault.Scope, doc schema.Doc, w *vault.Write, opts schema.WriteOptions) (passed audience.Passed, err error) {
	if opts.Base == "" {
		if err = u.findErased(ctx, in, *w); err != nil {
			return passed, err
		}
	}
	var doubts []schema.Warning
	if opts.Base == "" && !opts.BringBack && opts.Answers != schema.QuestionBringBack {
		if doubts, err = u.doubts(ctx, in, w); err != nil {
			return passed, err
		} else if len(doubts) == 0 {
			if doubts, err = u.undoesRedaction(ctx, in, *w); err != nil {
				return passed, err
			}
		}
	}
	opts.Confirmed = opts.Confirmed && len(doubts) == 0
	passed, err = u.Disclosure.Pass(ctx, in, doc, u.content, opts.Consent, doubts...)
	if held, is := errors.AsType[*schema.Error](err); is && held.Disclosure != nil && len(doubts) > 0 {
		held.Disclosure.Question = schema.QuestionBringBack
		advice := "download it again and repeat your changes"
		if doubts[0].Value == revival.MayBeErased {
			advice = "check that it has nothing of what was erased"
		}
		err = held.WithHint("%s; to write it all the same, pass --bring-back", advice)
	}
	return passed, err
}

// doubts returns what the user must be asked before the write. It has the write check again if the document changes meanwhile.
func (u *upload) doubts(ctx context.Context, in vault.Scope, w *vault.Write) ([]schema.Warning, error) {
	if !u.Handouts.AnyKept() {
		return nil, nil
	}
	origins, err := u.Handouts.KeptAs(w.Path)
	if err != nil {
		return nil, err
	}
	now, err := u.Finder.Current(in, *w)
	target := vault.Doc{Scope: in, Resource: now.Resource}
	if vault.Unknown(err) {
		return nil, err
	} else if err == nil {
		origins[target] = true
	}
	for origin := range origins {
		kept, err := u.Handouts.Kept(origin.Resource)
		if err != nil {
			return nil, err
		} else if len(kept) == 0 {
			continue
		}
		trail := u.Vault.Trail(origin)
		replaces := trail.Last() == target
		if replaces && w.Check == nil {
			if err := u.read(); err != nil {
				return nil, err
			}
			w.Check = u.askAgain(ctx, trail, kept)
		}
		q, err := u.ask(ctx, trail, kept, replaces)
		if q == nil && err == nil && trail.Fate == vault.FateDeleted {
			q, err = u.askAboutDeleted(ctx, trail.Current, now)
		}
		if err != nil {
			return nil, err
		} else if q != nil {
			return []schema.Warning{{Kind: schema.WarnHidden, Field: "it may be from an earlier download", Value: q.String()}}, nil
		}
	}
	if len(u.erased) > 0 {
		return []schema.Warning{{Kind: schema.WarnHidden, Field: "a colleague has erased a document that you downloaded from here", Value: revival.MayBeErased}}, nil
	}
	return nil, ctx.Err()
}

// askAgain returns a [vault.Write.Check] that fails if the document has changed during the upload, and the file may undo that.
func (u *upload) askAgain(ctx context.Context, before vault.Trail, kept map[item.ID]bool) func() error {
	return func() error {
		trail := u.Vault.Trail(before.Docs[0])
		if trail.Current.Version == before.Current.Version {
			return nil
		}
		q, err := u.ask(ctx, trail, kept, true)
		if q != nil {
			return u.Conflict(trail.Current, "has changed during the upload, and "+q.String())
		}
		return err
	}
}

// askAboutDeleted compares the file with a document that someone else has deleted. over is the version that it would replace, if there is one.
func (u *upload) askAboutDeleted(ctx context.Context, end, over vault.Entry) (*revival.Question, error) {
	if end.Author == u.Device.ID() {
		return nil, nil
	} else if err := u.read(); err != nil {
		return nil, err
	}
	last, err := u.lastText(vault.Doc{Scope: end.Scope, Resource: end.Resource})
	if vault.Unknown(err) {
		return nil, err
	}
	isFree := over.Version == item.ID{} || over.Deleted
	if err == nil && u.Settler().IsLike(ctx, u.head, last) && (isFree || u.Settler().HasNameLostFrom(ctx, u.head, last, over)) {
		return &revival.Question{Reason: revival.Gone}, nil
	}
	return nil, nil
}

// ask compares the file with a document wherever that has been. Unless the file replaces it, only the versions that it is like count.
func (u *upload) ask(ctx context.Context, trail vault.Trail, kept map[item.ID]bool, replaces bool) (*revival.Question, error) {
	latest, err := u.Handouts.Kept(trail.Last().Resource)
	if err != nil {
		return nil, err
	}
	maps.Copy(latest, kept)
	cut, keptEarlier := u.beforeOwnFiles(trail.Current, latest)
	if !keptEarlier {
		return nil, nil
	} else if err := u.read(); err != nil {
		return nil, err
	}
	stale := replaces && !latest[trail.Current.Version] && !u.appendsTo(trail.Current)
	for _, doc := range trail.Docs {
		last, err := u.lastText(doc)
		if vault.Unknown(err) && replaces {
			return &revival.Question{Reason: revival.Unreadable}, nil
		} else if err != nil {
			continue
		}
		scope := revival.Scope{In: doc.Scope, Vault: u.Vault, Node: u.Node, Memory: &u.histories}
		edit, ask := revival.Edit{Resource: doc.Resource, Over: last.Version, Cut: last.Version, Unseen: stale}, scope.AskIfLike
		if replaces {
			ask = scope.Ask
		}
		if last.Version == trail.Current.Version {
			edit.Cut = cut
		}
		// With the current text at hand, the user may only be setting a value back. An earlier file would bring the same words.
		if q := ask(ctx, u.file, edit); q != nil && (stale || !replaces || q.Words == "" || u.Settler().MayBringName(ctx, u.head, last)) {
			return q, nil
		} else if !replaces || scope.Erasures(doc.Resource) == 0 || u.holdsAll(trail.Docs[0], kept) {
			continue
		}
		if stale || u.Settler().FillsBlank(ctx, u.head, last) || !u.hasPutSinceGap(doc, latest) && u.Settler().AddedNames(ctx, u.head, last) == merge.Name {
			if q := scope.AskErased(ctx, u.file, edit); q != nil {
				return q, nil
			}
		}
	}
	return nil, nil
}

// beforeOwnFiles returns the version that this device's latest puts began from, and whether any earlier one was kept.
// What the user has taken out of their own file, they may put back.
func (s *Service) beforeOwnFiles(now vault.Entry, kept map[item.ID]bool) (_ item.ID, keptEarlier bool) {
	left := maps.Clone(kept)
	for delete(left, now.Version); kept[now.Version] && now.Author == s.Device.ID() && len(now.Edits) == 0 && len(now.Parents) == 1; delete(left, now.Version) {
		parent, err := s.Vault.Stat(now.Scope, now.Resource, now.Parents[0])
		if err != nil || parent.Deleted {
			break
		}
		now = parent
	}
	return now.Version, len(left) > 0
}

// hasPutSinceGap reports whether this device has put a file since the latest of a document's versions to be erased.
func (s *Service) hasPutSinceGap(doc vault.Doc, kept map[item.ID]bool) bool {
	for _, r := range slices.Backward(s.Node.Reader.History(doc.Scope.Space, doc.Resource)) {
		if r.AfterGap {
			return false
		} else if r.Author == s.Device.ID() && kept[r.ID] {
			return true
		}
	}
	return false
}

// appendsTo reports whether the content is a program's output that begins with all of a version.
func (u *upload) appendsTo(version vault.Entry) bool {
	if !u.piped || version.Size > int64(len(u.head)) {
		return false
	}
	content, err := u.Vault.Open(version.Scope, version.Resource, version.Version)
	return err == nil && hashesTo(xxhash.Sum64(u.head[:version.Size]))(content)
}

// holdsAll reports whether none of some versions has gone.
func (s *Service) holdsAll(doc vault.Doc, versions map[item.ID]bool) bool {
	return s.Node.Reader.Holds(doc.Scope.Space, slices.Collect(maps.Keys(versions))...)
}

// lastText returns a document's current version, or the one that it ended with.
func (s *Service) lastText(doc vault.Doc) (vault.Entry, error) {
	last, err := s.Vault.Stat(doc.Scope, doc.Resource, item.ID{})
	if err == nil && last.Deleted && len(last.Parents) > 0 {
		return s.Vault.Stat(doc.Scope, doc.Resource, last.Parents[0])
	}
	return last, err
}

// read describes the content, and leaves it to be read again. Of a file that is too large to compare it learns only that.
func (u *upload) read() (err error) {
	if u.file != nil {
		return nil
	} else if u.head, err = io.ReadAll(io.LimitReader(u.content, revival.MaxCompared+1)); err != nil {
		return err
	}
	u.content = io.MultiReader(bytes.NewReader(u.head), u.content)
	u.file = &revival.File{Size: int64(len(u.head)), Is: hashesTo(xxhash.Sum64(u.head)), Content: func() []byte { return u.head }}
	return nil
}

// notePut records a version as kept if an earlier one was, since the user has its file.
func (s *Service) notePut(version vault.Entry) {
	kept, err := s.Handouts.Kept(version.Resource)
	if len(kept) > 0 {
		err = errors.Join(err, s.noteKept(version))
	}
	s.Life.LogFailure("noting a file that was put", err) // The next put may then be asked about.
}
