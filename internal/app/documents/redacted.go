package documents

import (
	"context"
	"path"

	"harborline/internal/app/merging/redacted"
	"harborline/internal/app/merging/revival"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// After a redaction, nothing is left of the versions that a file may have been made from, and the file need not be a download: it may be its author's own.
// But the story shows where the words were. So a file is asked about if it has words there, and replaces the story or is a new document that is like it.

// undoesRedaction returns that question for a file that is put with no base, or nil.
func (u *upload) undoesRedaction(ctx context.Context, in vault.Scope, w vault.Write) ([]schema.Warning, error) {
	if !u.isFile && (u.piped || !u.Handouts.AnyKept()) || !u.Node.Eraser.Any(in.Space, in.ID) {
		return nil, nil
	}
	over, err := u.Finder.Current(in, w)
	if vault.Unknown(err) {
		return nil, err
	}
	replaces, name := err == nil && !over.Deleted, w.Path
	if replaces {
		if name = over.Path; u.Node.Eraser.CountFor(in.Space, in.ID, over.Resource) == 0 {
			return nil, nil
		}
	}
	for story := range redacted.Stories(u.Vault, in) {
		if replaces && story != over.Resource {
			continue
		}
		now, err := u.lastText(u.Vault.Trail(vault.Doc{Scope: in, Resource: story}).Last())
		if vault.Unknown(err) {
			return nil, err
		} else if err != nil || now.Deleted || path.Ext(now.Path) != path.Ext(name) {
			continue
		} else if undoes, err := u.fillsIn(ctx, story, now, name, replaces); err != nil {
			return nil, err
		} else if undoes {
			return []schema.Warning{{Kind: schema.WarnHidden, Field: "it has words where a story has been redacted", Value: revival.MayBeErased}}, nil
		}
	}
	return nil, nil
}

// fillsIn reports whether the file has words where a story has lost some. Whoever has downloaded only its clean texts is rewording those.
func (u *upload) fillsIn(ctx context.Context, story item.ResourceID, now vault.Entry, name string, replaces bool) (bool, error) {
	kept, err := u.Handouts.Kept(story)
	if err != nil {
		return false, err
	}
	keptErased := !u.holdsAll(vault.Doc{Scope: now.Scope, Resource: story}, kept)
	if len(kept) == 0 && !u.isFile || len(kept) > 0 && (!keptErased || replaces) { // [upload.ask] knows more of a download that is put back.
		return false, nil
	} else if err := u.read(); err != nil {
		return false, err
	}
	switch {
	case !replaces && (2*int64(len(u.head)) < now.Size && merge.IsText(u.head) || !u.Settler().IsLike(ctx, u.head, now)):
		return false, nil
	case kept[now.Version]: // A new name or a new title is then no sign.
		name = now.Path
	case keptErased && u.Settler().AddedNames(ctx, u.head, now) == merge.Name:
		return true, nil
	}
	if !merge.IsText(u.head) {
		return false, nil
	}
	gone, err := u.Settler().Redacted(ctx, string(u.head), name, now)
	return len(gone) > 0, err
}
