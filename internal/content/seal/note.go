package seal

import (
	"encoding/binary"
	"fmt"
	"unicode/utf8"

	"harborline/internal/base/flat"
	"harborline/internal/identity"
)

// Note is a small fact that the readers of a scope share.
type Note struct {
	Topic string
	// Time, in Unix milliseconds, orders one author's notes on a topic.
	Time  int64
	Value []byte
}

// Check reports whether the note is within the limits.
func (n Note) Check() error {
	switch {
	case n.Topic == "" || len(n.Topic) > MaxTopic || !utf8.ValidString(n.Topic):
		return fmt.Errorf("a note's topic is 1 to %d bytes of UTF-8", MaxTopic)
	case len(n.Value) > MaxNoteValue:
		return fmt.Errorf("a note holds at most %d bytes, not %d", MaxNoteValue, len(n.Value))
	}
	return nil
}

func noteContext(author identity.DeviceID) []byte {
	return append([]byte("harborline note 1"), author[:]...)
}

// SealNote encrypts a note, so that it opens only as this author's.
func (s *Secret) SealNote(author identity.DeviceID, n Note) ([]byte, error) {
	if err := n.Check(); err != nil {
		return nil, err
	}
	plain := append(binary.BigEndian.AppendUint64(nil, uint64(n.Time)), byte(len(n.Topic)))
	return s.Seal(noteContext(author), append(append(plain, n.Topic...), n.Value...)), nil
}

// OpenNote returns the note that SealNote encrypted.
func (s *Secret) OpenNote(author identity.DeviceID, sealed []byte) (Note, error) {
	return openNote(s, author, sealed)
}

// OpenNote is [Secret.OpenNote] for the one note that the key opens.
func (k MessageKey) OpenNote(author identity.DeviceID, sealed []byte) (Note, error) {
	return openNote(k, author, sealed)
}

func openNote(key Opener, author identity.DeviceID, sealed []byte) (Note, error) {
	plain, err := key.Open(noteContext(author), sealed)
	if err != nil {
		return Note{}, err
	}
	r := flat.NewReader(plain)
	n := Note{Time: int64(r.Uint64())}
	n.Topic = string(r.Take(int(r.Uint8())))
	n.Value = r.Rest()
	if !r.Done() || n.Check() != nil {
		return Note{}, fmt.Errorf("%w: bad note", ErrInvalid)
	}
	return n, nil
}
