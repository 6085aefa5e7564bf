package documents

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Once a whole document has been erased, only its type and some lengths are left by which to know a download of it. So if a colleague
// has erased one that the user kept, a file of that type which is new to the scope is asked about if its words, its sentences or its name are as long.
// If the download is not prose or has no outline, any such file is. A yes for a file that only had the type or the name leaves the outline in force.

// erasedDownload is such a document, which a file may bring back.
type erasedDownload struct {
	vault.Doc
	// isLike is set if the file fits its outline.
	isLike bool
}

// findErased finds those for the write of a file.
func (u *upload) findErased(ctx context.Context, in vault.Scope, w vault.Write) error {
	if u.piped || !u.Handouts.AnyKept() || !u.Node.Eraser.Any(in.Space, in.ID) {
		return nil
	}
	over, err := u.Finder.Current(in, w)
	if vault.Unknown(err) {
		return err
	}
	u.path = cmp.Or(w.Path, over.Path)
	docs, err := u.erasedDownloads(in, u.path, over)
	if err != nil || len(docs) == 0 {
		return err
	} else if err := u.read(); err != nil {
		return err
	}
	sample := revival.Sample{Content: u.head, Whole: len(u.head) <= revival.MaxCompared}
	file, words := new(revival.Reader).Matcher(ctx, sample)(), wordRunsOf(u.path, sample)
	for _, doc := range docs {
		kept, errKept := u.Handouts.KeptOfType(doc.Resource, u.path)
		outlines, err := u.Handouts.OutlinesOf(doc.Resource)
		if err := cmp.Or(errKept, err); err != nil {
			return err
		}
		isLike := slices.ContainsFunc(outlines.All, file.MayComeFrom) || slices.ContainsFunc(outlines.All, words.MayComeFrom)
		unsure := kept.AsLongAName || !outlines.Whole || !slices.ContainsFunc(outlines.All, revival.Outline.HasWordRuns) || !file.HasWords() && len(u.head) > 0
		if isLike && !outlines.Answered || unsure && !kept.Answered {
			u.erased = append(u.erased, erasedDownload{doc, isLike})
		}
	}
	return ctx.Err()
}

// noteAnswered follows a write that has passed. After a failure, the next put is asked about.
func (u *upload) noteAnswered() {
	for _, doc := range u.erased {
		if u.Life.LogFailure("noting an answer", u.Handouts.NoteAnswered(doc.Doc, u.path)); doc.isLike {
			u.Life.LogFailure("noting an answer", u.Handouts.NoteOutlinesAnswered(doc.Doc))
		}
	}
}

// erasedDownloads returns such documents of a path's type. over is the version that a put would replace, if there is one.
func (s *Service) erasedDownloads(in vault.Scope, path string, over vault.Entry) (docs []vault.Doc, _ error) {
	for resource := range s.Node.Eraser.ErasedIn(in.Space, in.ID) {
		if kept, err := s.Handouts.KeptOfType(resource, path); err != nil {
			return nil, err
		} else if kept.Any && s.Node.Eraser.WasErased(in.Space, in.ID, resource) {
			docs = append(docs, vault.Doc{Scope: in, Resource: resource})
		}
	}
	if len(docs) == 0 {
		return nil, nil
	} else if known, err := s.isUsersOwn(in, over); known || err != nil {
		return nil, err
	}
	own := s.Node.Eraser.Erasures(in.Space)
	return slices.DeleteFunc(docs, func(doc vault.Doc) bool {
		return slices.ContainsFunc(own, func(erasure replicate.Progress) bool { return erasure.Resource == doc.Resource })
	}), nil
}

// isUsersOwn reports whether the user has kept or written a version of a document, and so has a file of its own for that.
func (s *Service) isUsersOwn(in vault.Scope, version vault.Entry) (bool, error) {
	if version.Resource == (item.ResourceID{}) {
		return false, nil
	}
	kept, err := s.Handouts.Kept(version.Resource)
	return len(kept) > 0 || slices.ContainsFunc(s.Node.Reader.History(in.Space, version.Resource), func(r replicate.Revision) bool { return r.Author == s.Device.ID() }), err
}
