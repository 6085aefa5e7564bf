package revival

import (
	"context"
	"errors"
	"io"
	"iter"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

var errTooLong = errors.New("the history is too long")

// before returns the ancestors of a version, the newest first.
func (s Scope) before(resource item.ResourceID, version item.ID) (earlier []item.ID) {
	if version == (item.ID{}) {
		return nil
	}
	ancestry.Of(&s.Node.Reader, s.In.Space, resource).Walk([]item.ID{version}, nil, func(r replicate.Revision) ancestry.Next {
		if r.ID != version {
			earlier = append(earlier, r.ID)
		}
		return ancestry.Follow
	})
	return earlier
}

// contentOf returns a version's bytes, or nil if they are too many to compare. A deletion has no bytes.
func (s Scope) contentOf(resource item.ResourceID, version item.ID) ([]byte, error) {
	if entry, err := s.Vault.Stat(s.In, resource, version); entry.Deleted {
		return []byte{}, err
	} else if err != nil || entry.Size > MaxCompared {
		return nil, err
	}
	content, err := s.Vault.Open(s.In, resource, version)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(content)
}

func (s Scope) textOf(ctx context.Context, resource item.ResourceID, version item.ID) (text, error) {
	content, err := s.contentOf(resource, version)
	return textOf(ctx, content), err
}

// oldText is that of an earlier version.
type oldText struct {
	version item.ID
	sum     uint32
	text
}

// readAll yields the text of each version in turn, or ends with an error. One that is closed to this device, or has just gone, has no words.
func readAll(ctx context.Context, versions []item.ID, budget int, read func(item.ID) ([]byte, error)) iter.Seq2[oldText, error] {
	return func(yield func(oldText, error) bool) {
		for len(versions) > 0 {
			var batch [][]byte
			for size := 0; len(batch) < min(len(versions), batchVersions) && size < batchBytes && budget > 0; {
				content, err := read(versions[len(batch)])
				if errors.Is(err, vault.ErrNoKey) || errors.Is(err, vault.ErrNotFound) {
					content = []byte{}
				} else if err = errors.Join(err, ctx.Err()); err != nil {
					yield(oldText{}, err)
					return
				}
				batch, size, budget = append(batch, content), size+len(content), budget-len(content)
			}
			if len(batch) == 0 {
				yield(oldText{}, errTooLong)
				return
			}
			for i, t := range textsOf(ctx, batch) {
				if !yield(oldText{versions[i], hashOfBytes(batch[i]), t}, nil) {
					return
				}
			}
			versions = versions[len(batch):]
		}
	}
}
