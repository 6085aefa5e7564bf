package revival

import (
	"bytes"
	"context"
	"maps"

	"harborline/internal/sync/item"
)

// minRawWord is the length from which a word is not in a file's bytes by chance.
const minRawWord = 4

// Gains returns the words that a file has and a version lacks. For a new file that version is zero.
func (s Scope) Gains(ctx context.Context, file *File, resource item.ResourceID, version item.ID) map[string]bool {
	over, _ := s.textOf(ctx, resource, version) // What cannot be read has no words.
	return file.text(ctx).surplus(over)
}

// LostBytes returns the words that can be made out in the bytes of some of a document's versions, and not in its current one's.
// It is for files that no parser reads. It returns nil if one is too large, or of a format that is known to encode its words.
func (s Scope) LostBytes(resource item.ResourceID, current item.ID, versions []item.ID) map[string]bool {
	plain := true
	wordsOf := func(version item.ID) map[string]bool {
		content, err := s.contentOf(resource, version)
		plain = plain && err == nil && bytes.IndexByte(content, 0) >= 0 && !isZipped(content) && !bytes.HasPrefix(content, []byte("%PDF-"))
		words := map[string]bool{}
		for _, word := range split(string(bytes.ReplaceAll(content, []byte{0}, nil))).words { // That also reads most UTF-16.
			if len(word) >= minRawWord {
				words[word] = true
			}
		}
		return words
	}
	lost, kept := map[string]bool{}, wordsOf(current)
	for _, version := range versions {
		maps.Copy(lost, wordsOf(version))
	}
	if !plain {
		return nil
	}
	maps.DeleteFunc(lost, func(word string, _ bool) bool { return kept[word] })
	return lost
}
