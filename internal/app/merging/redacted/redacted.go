// Package redacted tells a device that was away which words a redaction took out, though nobody stores those.
//
//  1. For each version that it erases, the redactor notes where that has the words.
//  2. It seals those places under a key that is made from the version's own random ciphertext, and so goes with it.
//  3. A device that still has the version opens the places, and reads the words there.
//
// To anyone else a note shows neither the words nor their lengths, and confirms no guess at them.
package redacted

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/merge"
	"harborline/internal/content/phrases"
	"harborline/internal/content/seal"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Notes writes and reads the places of one document's redactions.
type Notes struct {
	Vault *vault.Vault
	Node  *replicate.Node
	Doc   vault.Doc
}

// Held is a version as this device has it. It can be read after the version has been erased, and so is never stored.
type Held struct {
	key        [sha256.Size]byte
	text, path string
}

// Box is the sealed places in one version.
type Box []byte

// Hold reads a version. Of one that is no text it has only the path.
func (n Notes) Hold(version item.ID) (Held, error) {
	entry, err := n.Vault.Stat(n.Doc.Scope, n.Doc.Resource, version)
	if err != nil {
		return Held{}, err
	}
	it, err := n.Node.Latest.Item(n.Doc.Scope.Space, version)
	if errors.Is(err, replicate.ErrNotFound) {
		return Held{}, vault.ErrNotFound
	} else if err != nil {
		return Held{}, err
	}
	held := Held{key: sha256.Sum256(slices.Concat([]byte("harborline redacted places"), it.Sealed)), path: entry.Path}
	if entry.Deleted || entry.Size > merge.MaxText {
		return held, nil
	}
	content, err := n.Vault.Open(n.Doc.Scope, n.Doc.Resource, version)
	if err != nil {
		return Held{}, err
	}
	text, err := io.ReadAll(content)
	if merge.IsText(text) {
		held.text = string(text)
	}
	return held, err
}

// HoldLatest reads the newest version, and the newest that is saved, since a redactor cannot have seen those that are not.
func (n Notes) HoldLatest() (latest []Held, _ error) {
	passed := 0
	for r := range ancestry.Of(&n.Node.Reader, n.Doc.Scope.Space, n.Doc.Resource).NewestFirst() {
		saved := n.Node.Writes.State(n.Doc.Scope.Space, r.ID) >= replicate.Saved
		if passed == 0 || saved {
			if held, err := n.Hold(r.ID); err == nil {
				latest = append(latest, held)
			} else if vault.Unknown(err) {
				return latest, err
			}
		}
		if passed++; saved || passed == maxUnsaved {
			break
		}
	}
	return latest, nil
}

func (h Held) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(h.key[:])            // The key has a size that it takes.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // Likewise the block.
	return aead
}

// Seal returns the places of some words in the version. If it has none of them, the box says that.
func (h Held) Seal(words phrases.List) Box {
	places := codec.Marshal(words.Places(h.text, h.path))
	plain := append(binary.AppendUvarint(nil, uint64(len(places))), places...)
	plain = append(plain, make([]byte, -len(plain)&(boxStep-1))...)
	return h.cipher().Seal(nil, nil, plain, nil)
}

func (h Held) open(box Box) (words phrases.List, ok bool) {
	plain, err := h.cipher().Open(nil, nil, box, nil)
	size, start := binary.Uvarint(plain)
	var places []phrases.Place
	if err != nil || start <= 0 || size > uint64(len(plain)-start) || codec.Unmarshal(plain[start:][:size], &places) != nil {
		return nil, false
	}
	return phrases.At(places, h.text, h.path), true
}

const placesTopic = "redacted-places/"

func (n Notes) topic() string { return placesTopic + n.Doc.Resource.String() + "/" }

// Stories returns the documents of a scope that have been redacted.
func Stories(v *vault.Vault, in vault.Scope) map[item.ResourceID]bool {
	stories := map[item.ResourceID]bool{}
	for _, topic := range v.Topics(in, placesTopic) {
		id, _, _ := strings.Cut(topic[len(placesTopic):], "/")
		if story, err := item.ParseResourceID(id); err == nil {
			stories[story] = true
		}
	}
	return stories
}

// Write notes some boxes, and returns the notes. It can be repeated. A box that fits no note is left out, which takes a phrase of hundreds of words.
func (n Notes) Write(boxes []Box) (notes []item.ID, _ error) {
	for len(boxes) > 0 {
		fit := 0
		for fit < len(boxes) && len(codec.Marshal(boxes[:fit+1])) <= seal.MaxNoteValue {
			fit++
		}
		if fit > 0 {
			value := codec.Marshal(boxes[:fit])
			name := sha256.Sum256(value)
			note, err := n.Vault.SetNote(n.Doc.Scope, n.topic()+hex.EncodeToString(name[:8]), value)
			if err != nil {
				return notes, err
			}
			notes = append(notes, note)
		}
		boxes = boxes[max(1, fit):]
	}
	return notes, nil
}

// Words returns what writers have redacted from some versions, and reports whether any has said.
func (n Notes) Words(from ...Held) (words phrases.List, said bool, _ error) {
	var notes []vault.Note
	if err := n.Vault.EachNote(n.Doc.Scope, n.topic(), func(note vault.Note) { notes = append(notes, note) }); err != nil {
		return nil, false, err
	}
	for _, note := range notes {
		var boxes []Box
		if !n.isWriters(note) || codec.Unmarshal(note.Value, &boxes) != nil {
			continue
		}
		for _, held := range from {
			for _, box := range boxes {
				if more, ok := held.open(box); ok {
					words, said = append(words, more...), true
				}
			}
		}
	}
	return words, said, nil
}

func (n Notes) isWriters(note vault.Note) (is bool) {
	_ = n.Node.Graph(n.Doc.Scope.Space, func(g *authority.Graph) { is = g.EverWrote(note.Author, n.Doc.Scope.ID) }) // An unknown space has none.
	return is
}
