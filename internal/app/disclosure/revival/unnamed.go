package revival

import (
	"context"
	"slices"

	"harborline/internal/content/picture"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// WasOnce reports whether a file has the bytes of a version before some other.
func (s Scope) WasOnce(file *File, now vault.Entry) bool {
	return s.isAmong(file, now.Resource, s.before(now.Resource, now.Version))
}

// LooksAsOnce reports whether a picture looks like a version before some other. It needs a [Memory].
func (s Scope) LooksAsOnce(ctx context.Context, file *File, now vault.Entry) bool {
	if !file.shrunk && file.Size <= MaxCompared {
		file.shrunk = true
		file.thumbnail, _ = picture.Shrink(ctx, file.Content()) // What cannot be decoded is known by its bytes and its name.
	}
	return file.thumbnail != nil && slices.ContainsFunc(s.before(now.Resource, now.Version), func(version item.ID) bool {
		old := s.thumbnailOf(ctx, now.Resource, version)
		return old != nil && file.thumbnail.MayComeFrom(old)
	})
}

// thumbnailOf returns that of a version, or nil if it cannot be read or decoded.
func (s Scope) thumbnailOf(ctx context.Context, resource item.ResourceID, version item.ID) *picture.Thumbnail {
	known := s.Memory.pictures()
	if thumbnail, ok := known.Get(version); ok {
		return thumbnail
	}
	content, err := s.contentOf(resource, version)
	if err != nil || len(content) == 0 {
		return nil
	}
	thumbnail, err := picture.Shrink(ctx, content)
	if err == nil {
		known.Add(version, thumbnail)
	}
	return thumbnail
}
