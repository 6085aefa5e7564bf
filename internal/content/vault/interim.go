package vault

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/sync/item"
)

// When each head has words that another took out, none is fit to read, and only a writer's device can join them.
// Until one has, every device works out the text of that join for itself. This interim text is never stored or sent.
// It has an ID of its own, by which Stat and Open find it, so a version has the same bytes everywhere.

type interim struct {
	Entry
	text []byte
}

// interimKey names the heads of a document. An erasure may take away what their join went by.
type interimKey struct {
	Doc
	heads    string
	erasures int
}

// interimMark ends the ID of every interim text. No item's hash can be made to end so.
const interimMark = "interim version."

// maxInterims is how many such texts are kept in memory.
const maxInterims = 64

// IsInterim reports whether an ID is that of an interim text. Nothing can be built on one.
func IsInterim(id item.ID) bool { return bytes.HasSuffix(id[:], []byte(interimMark)) }

// ForReading returns what people are to read as a document's text: its current version, or an interim text if that undoes cuts.
// The Heads of an interim text are itself and the versions that it leaves out.
func (v *Vault) ForReading(current Entry) (Entry, error) {
	found, err := v.interimOf(current)
	if found.text == nil {
		return current, err
	}
	return found.inPlaceOf(current), nil
}

func (i interim) inPlaceOf(current Entry) Entry {
	current.Version, current.Size, current.Parents, current.Heads = i.Version, int64(len(i.text)), current.Heads, i.Heads
	current.Edits, current.UndoesCuts = nil, false
	return current
}

// interimOf returns one with no text if the current version stands.
func (v *Vault) interimOf(current Entry) (interim, error) {
	if !current.UndoesCuts || v.config.Foresee == nil {
		return interim{}, nil
	}
	of := Doc{current.Scope, current.Resource}
	key := interimKey{of, fmt.Sprint(codec.SortIDs(slices.Clone(current.Heads))), v.erasuresOf(of)}
	found, known := v.interims.Get(key)
	if known {
		return found, nil
	}
	text, losers, err := v.config.Foresee(of, current.Heads)
	if err != nil {
		return interim{}, err
	} else if text != nil {
		id := item.ID(sha256.Sum256(append([]byte(key.heads), text...)))
		copy(id[len(id)-len(interimMark):], interimMark)
		found = interim{Entry{Version: id, Heads: append([]item.ID{id}, losers...)}, text}
		found.Entry = found.inPlaceOf(current)
	}
	v.interims.Add(key, found)
	return found, nil
}

func (v *Vault) erasuresOf(of Doc) int {
	return v.node.Eraser.CountFor(of.Scope.Space, of.Scope.ID, of.Resource)
}

// findInterim finds a document's interim text, or one that it has had of late.
func (v *Vault) findInterim(of Doc, id item.ID) (interim, error) {
	current, err := v.Stat(of.Scope, of.Resource, item.ID{})
	if err != nil {
		return interim{}, err
	}
	for _, key := range v.interims.Keys() {
		if found, _ := v.interims.Peek(key); found.Version == id && key.Doc == of && key.erasures == v.erasuresOf(of) {
			return found, nil
		}
	}
	found, err := v.interimOf(current)
	if found.Version != id {
		return interim{}, cmp.Or(err, ErrNotFound)
	}
	return found, nil
}
