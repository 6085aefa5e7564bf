package revival

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"harborline/internal/content/filetext"
	"harborline/internal/content/picture"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Former is a document that files without an outline are compared with. It is safe for concurrent use.
type Former struct {
	There Scope
	Now   vault.Entry
	// earlier are those of its versions before that which have bytes.
	earlier func() []sizedVersion
}

type sizedVersion struct {
	id   item.ID
	size int64
}

// Former returns one for a document's current version.
func (s Scope) Former(now vault.Entry) *Former {
	return &Former{s, now, sync.OnceValue(func() (all []sizedVersion) {
		for _, version := range s.before(now.Resource, now.Version) {
			if entry, err := s.Vault.Stat(s.In, now.Resource, version); err == nil && entry.Size > 0 {
				all = append(all, sizedVersion{version, entry.Size})
			}
		}
		return all
	})}
}

// IsNow reports whether a file has the bytes of the current version.
func (d *Former) IsNow(file *File) bool {
	return d.Now.Size == file.Size && d.There.Equals(file, d.Now.Resource, d.Now.Version)
}

// WasOnce reports whether it has those of an earlier one.
func (d *Former) WasOnce(file *File) bool {
	return slices.ContainsFunc(d.earlier(), func(v sizedVersion) bool { return v.size == file.Size && d.There.Equals(file, d.Now.Resource, v.id) })
}

// look is what a picture or a PDF is known again by. Any other file's is empty.
type look struct {
	thumbnail *picture.Thumbnail
	outline   Outline
}

func isPDF(content []byte) bool { return bytes.HasPrefix(content, []byte("%PDF-")) }

func thumbnailOf(ctx context.Context, content []byte) *picture.Thumbnail {
	if ShapeOf(ctx, content, false).Kind != string(filetext.NoText) {
		return nil
	}
	thumbnail, _ := picture.Shrink(ctx, content) // What cannot be decoded is known by its bytes and its name.
	return thumbnail
}

// AskByContent applies rule 2 to a picture or a PDF, with all the earlier versions of some documents.
func (f *File) AskByContent(ctx context.Context, shape Shape, among []*Former) *Question {
	if len(among) == 0 || f.Size > MaxCompared || shape.Kind == string(filetext.UnknownType) {
		return nil
	}
	content := f.Content()
	thumbnail, words := thumbnailOf(ctx, content), Matcher{}
	if isPDF(content) {
		words = Shape{Kind: "words", sentences: f.text(ctx).sentences}.Matcher()
	}
	if thumbnail == nil && !words.HasWords() {
		return nil
	}
	versions := 0
	for _, d := range among {
		if versions += len(d.earlier()); versions > maxFormers {
			return &Question{Reason: TooMany, Resource: d.Now.Resource}
		}
	}
	for _, d := range among {
		for _, version := range d.earlier() {
			if old, err := d.lookOf(ctx, version.id); err != nil {
				return &Question{Reason: Unreadable, Resource: d.Now.Resource}
			} else if thumbnail != nil && old.thumbnail != nil && thumbnail.MayComeFrom(old.thumbnail) {
				return &Question{Reason: MayBeStale, Resource: d.Now.Resource}
			} else if !words.HasWords() || !words.MayComeFrom(old.outline) {
				continue
			} else if q := d.There.AskBeside(ctx, f, d.Now.Resource); q != nil {
				return q
			}
			break
		}
	}
	return nil
}

func (d *Former) lookOf(ctx context.Context, version item.ID) (look, error) {
	known := d.There.Memory.knownLooks()
	if found, ok := known.Get(version); ok {
		return found, nil
	}
	content, err := d.There.contentOf(d.Now.Resource, version)
	if err != nil {
		return look{}, err
	}
	found := look{thumbnail: thumbnailOf(ctx, content)}
	if isPDF(content) {
		if t := textOf(ctx, content); t.known {
			found.outline = Shape{Kind: "words", sentences: t.sentences}.Outline()
		}
	}
	if ctx.Err() == nil {
		known.Add(version, found)
	}
	return found, ctx.Err()
}
