package memberlist

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Secret opens the names in a list. Members have it, and community peers do not.
type Secret [32]byte

// tagLetters is how much of a word its tag stands for. A search for fewer letters finds only whole words.
const tagLetters = 3

// namePadding is what a sealed name's length is a multiple of.
const namePadding = 64

func (s Secret) derive(purpose, text string) []byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(purpose + "\x00" + text))
	return mac.Sum(nil)
}

func (s Secret) cipher() cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(s.derive("name", "")) // The key has the right size.
	return aead
}

// Seal returns the Name and the Tags of a person's listing.
func (s Secret) Seal(person identity.PersonID, name string) (sealed []byte, tags []uint32) {
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	_, _ = rand.Read(nonce) // It never fails.
	padded := name + strings.Repeat("\x00", namePadding-len(name)%namePadding)
	return s.cipher().Seal(nonce, nonce, []byte(padded), person[:]), s.Tags(name)
}

// Open returns the name in a listing. It is empty if the keeper did not seal it with this secret.
func (s Secret) Open(e *Entry) string {
	const split = chacha20poly1305.NonceSizeX
	if len(e.Name) < split {
		return ""
	}
	name, _ := s.cipher().Open(nil, e.Name[:split], e.Name[split:], e.Person[:])
	return strings.TrimRight(string(name), "\x00")
}

// ServedKey stands for a person where a device tells its home peers whom it serves. Those are shown it only once the person is suspended.
type ServedKey [32]byte

// ServedKey returns a person's.
func (s Secret) ServedKey(person identity.PersonID) ServedKey {
	return ServedKey(s.derive("served", string(person[:])))
}

// Tags returns a keyed hash of the start of each of a text's first words, in order.
func (s Secret) Tags(text string) (tags []uint32) {
	all := words(text)
	for _, word := range all[:min(len(all), maxTags)] {
		letters := []rune(word)
		tags = append(tags, binary.BigEndian.Uint32(s.derive("tag", string(letters[:min(len(letters), tagLetters)]))))
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}

// words splits a name, without regard to case or accents. Each Chinese character is a word, since such names have no spaces.
func words(text string) []string {
	var plain strings.Builder
	for _, r := range norm.NFKD.String(cases.Fold().String(text)) {
		if unicode.Is(unicode.Han, r) {
			plain.WriteString(" " + string(r) + " ")
		} else if !unicode.IsMark(r) {
			plain.WriteRune(r)
		}
	}
	return strings.FieldsFunc(plain.String(), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) })
}

// Matches reports whether each word of a query starts a word of a name.
func Matches(name, query string) bool {
	have := words(name)
	return !slices.ContainsFunc(words(query), func(sought string) bool {
		return !slices.ContainsFunc(have, func(word string) bool { return strings.HasPrefix(word, sought) })
	})
}

// Search picks people from a copy that has the listings.
type Search struct {
	_ struct{} `cbor:",toarray"`
	// Person, if set, is the only one wanted. Otherwise those are that have all the Tags and come After a person.
	Person identity.PersonID
	Tags   []uint32
	After  identity.PersonID
}

// Find returns the latest listings of up to PageSize people, in the order of their keys.
func (l *List) Find(q Search) (found []*Entry) {
	if q.Person != (identity.PersonID{}) {
		return slices.DeleteFunc([]*Entry{l.Latest(q.Person)}, func(e *Entry) bool { return e == nil })
	}
	for _, bucket := range l.buckets[suspensionBuckets+int(q.After[0]):] {
		for _, e := range bucket {
			lacks := func(tag uint32) bool { return !slices.Contains(e.Tags, tag) }
			if codec.CompareIDs(e.Person, q.After) > 0 && !slices.ContainsFunc(q.Tags[:min(len(q.Tags), maxTags)], lacks) && e == l.Latest(e.Person) {
				found = append(found, e)
			}
		}
		if len(found) >= PageSize {
			break
		}
	}
	slices.SortFunc(found, func(a, b *Entry) int { return codec.CompareIDs(a.Person, b.Person) })
	return found[:min(len(found), PageSize)]
}
