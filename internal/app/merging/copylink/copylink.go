// Package copylink keeps, in a space, the links from copies, moved texts and publications to their originals.
//
// A link is a note at the new place, since a mark on the original would tell its readers that it was copied to somewhere closed.
// It names no space or scope, and so tells nothing to someone who cannot read the original. The public scope has no notes, so
// a publication's link is beside its original. There is none between two of a person's identities.
package copylink

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/seal"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// topic, with a hash of the note's value, holds as many links of one request as fit.
const topic = "copy-of/"

// maxSeen is how many heads a link names. The edits on any others count as unseen.
const maxSeen = 32

// Kind says what was made of the original.
type Kind uint8

// The kinds.
const (
	Copied Kind = iota
	// Dragged is a file that came from another synced folder.
	Dragged
	Moved
	Published
)

// Link says that a text has gone to a new place.
type Link struct {
	Kind     Kind            `cbor:"1,keyasint,omitzero"`
	Original item.ResourceID `cbor:"2,keyasint"`
	// Afar is set if the original is in another space.
	Afar bool `cbor:"3,keyasint,omitzero"`
	// Version is the one that went, and Seen are the heads that its document had.
	Version item.ID   `cbor:"4,keyasint"`
	Seen    []item.ID `cbor:"5,keyasint,omitempty"`
	// At is when, in Unix nanoseconds by the clock of the original's hosts.
	At int64 `cbor:"6,keyasint"`
	// Unsure is set if only its author's clock speaks for that.
	Unsure bool `cbor:"9,keyasint,omitzero"`
	// Copy is the new document, or zero for a publication. Made are the versions that a move or a publication wrote.
	Copy item.ResourceID `cbor:"7,keyasint,omitzero"`
	Made []item.ID       `cbor:"8,keyasint,omitempty"`
}

// Key names a link on every device.
type Key [16]byte

// Noted is a link as a writer of its scope has noted it.
type Noted struct {
	Link
	In vault.Scope
	By identity.DeviceID
}

// Key returns the link's.
func (n Noted) Key() Key {
	sum := sha256.Sum256(fmt.Appendf(codec.Marshal(n.Link), "%x %x", n.In.ID[:], n.By[:]))
	return Key(sum[:len(Key{})])
}

// IsTopic reports whether a note holds links.
func IsTopic(about string) bool { return strings.HasPrefix(about, topic) }

// Write notes some links, and returns the notes. Writing the same ones again adds nothing.
func Write(v *vault.Vault, in vault.Scope, links ...Link) (notes []item.ID, _ error) {
	for _, page := range pages(links) {
		sum := sha256.Sum256(page)
		id, err := v.SetNote(in, fmt.Sprintf("%s%x", topic, sum[:len(Key{})]), page)
		if err != nil {
			return notes, err
		}
		notes = append(notes, id)
	}
	return notes, nil
}

// pages returns the values of the notes that some links take.
func pages(links []Link) (values [][]byte) {
	var page []Link
	for _, link := range links {
		link.Seen = link.Seen[:min(len(link.Seen), maxSeen)]
		if len(page) > 0 && len(codec.Marshal(append(page, link))) > seal.MaxNoteValue {
			values, page = append(values, codec.Marshal(page)), nil
		}
		page = append(page, link)
	}
	if len(page) > 0 {
		values = append(values, codec.Marshal(page))
	}
	return values
}

// Read returns the links of one topic or, if that is empty, of all a scope. With an error, some may be missing.
// Any reader can write a note, so only those count whose author could write there.
func Read(v *vault.Vault, in vault.Scope, about string) (links []Noted, failed error) {
	topics := []string{about}
	if about == "" {
		topics = append(v.Topics(in, topic), topic) // The last has no note, and shows whether all could be read.
	}
	for _, about := range topics {
		notes, err := v.Notes(in, about)
		if err != nil {
			failed = err
		}
		for _, note := range notes {
			var page []Link
			if codec.Unmarshal(note.Value, &page) != nil || !v.NotedWith(in, note, authority.Write) {
				continue
			}
			for _, link := range page {
				links = append(links, Noted{link, in, note.Author})
			}
		}
	}
	return links, failed
}
