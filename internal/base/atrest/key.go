// Package atrest seals the files of a home that has a passphrase.
//
// A file that is written whole is padded, and then an [age] file for the home's [Key]. A [Tree]
// hides names as well, and package sealedlog covers logs, which grow in place.
// A nil *Key stands for a home without a passphrase, and leaves everything plain.
//
// [age]: https://age-encryption.org
package atrest

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"filippo.io/age"

	"harborline/internal/base/codec"
	"harborline/internal/base/osfile"
)

// ErrNotSealed means that a file is plain, damaged, or sealed under another key.
var ErrNotSealed = errors.New("it is damaged, or was not sealed with this home's key")

// ErrPlain is the [ErrNotSealed] of [Key.Check] for a file that does not begin as a sealed one does.
var ErrPlain = fmt.Errorf("%w", ErrNotSealed)

// Key is a home's random secret. The passphrase protects it, and can change without it.
type Key struct {
	text      string
	recipient *age.ScryptRecipient
	identity  *age.ScryptIdentity
	// least is set by [Key.PaddedTo].
	least int64
}

// KeyPrefix starts the text of a key.
const KeyPrefix = "hlhomekey1"

const keySize = 32

// NewKey makes a key.
func NewKey() *Key {
	secret := make([]byte, keySize)
	rand.Read(secret)
	return keyOf(secret)
}

// keyOf uses the secret as a passphrase, which is age's only symmetric mode. A random one needs no stretching.
func keyOf(secret []byte) *Key {
	k := &Key{text: codec.Armor(KeyPrefix, secret)}
	k.recipient, _ = age.NewScryptRecipient(k.text) // only an empty one is refused
	k.identity, _ = age.NewScryptIdentity(k.text)
	k.recipient.SetWorkFactor(1)
	k.identity.SetMaxWorkFactor(1)
	return k
}

// ParseKey reads what [Key.Marshal] wrote.
func ParseKey(text []byte) (*Key, error) {
	secret, err := codec.Dearmor(KeyPrefix, string(text))
	if err == nil && len(secret) != keySize {
		err = codec.ErrEncoding
	}
	if err != nil {
		return nil, fmt.Errorf("read a home's key: %w", err)
	}
	return keyOf(secret), nil
}

// Marshal returns the secret as one line of text.
func (k *Key) Marshal() []byte { return []byte(k.text + "\n") }

// String keeps it out of logs.
func (*Key) String() string { return "[home key]" }

// Derive returns a secret for one purpose, which says nothing of the key or of any other. k must not be nil.
func (k *Key) Derive(purpose string) [32]byte {
	secret, err := hkdf.Key(sha256.New, k.Marshal(), nil, "harborline at rest: "+purpose, sha256.Size)
	if err != nil {
		panic(err) // only a length out of range fails
	}
	return [32]byte(secret)
}

func (k *Key) sealing(content io.Reader) io.Reader {
	if k == nil {
		return content
	}
	sealed, err := age.EncryptReader(&padder{content: content, least: k.least}, k.recipient)
	if err != nil {
		panic(err) // it reads nothing yet, and the recipient is sound
	}
	return sealed
}

// Seal returns data as it should be on the disk.
func (k *Key) Seal(data []byte) []byte {
	if k == nil {
		return data
	}
	sealed, _ := io.ReadAll(k.sealing(bytes.NewReader(data))) // memory does not fail
	return sealed
}

// Unseal undoes [Key.Seal], or fails with [ErrNotSealed].
func (k *Key) Unseal(sealed []byte) ([]byte, error) {
	if k == nil {
		return sealed, nil
	}
	content, err := k.unsealing(bytes.NewReader(sealed), int64(len(sealed)))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(content)
	if err != nil {
		return nil, ErrNotSealed
	}
	return data, nil
}

// Replace is [osfile.Replace] for a file of the home.
func (k *Key) Replace(path string, content io.Reader, d osfile.Durability) error {
	return osfile.Replace(path, k.sealing(content), d)
}

// ReadFile is [os.ReadFile] for a file of the home.
func (k *Key) ReadFile(path string) ([]byte, error) {
	sealed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return k.Unseal(sealed)
}

// File is the content of an open file.
type File struct {
	*io.SectionReader
	io.Closer
}

// Open is [os.Open] for a file of the home.
func (k *Key) Open(path string) (File, error) {
	file, err := os.Open(path)
	if err != nil {
		return File{}, err
	}
	content, err := k.contentOf(file)
	if err != nil {
		return File{}, errors.Join(err, file.Close())
	}
	return File{content, file}, nil
}

func (k *Key) contentOf(file *os.File) (*io.SectionReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if k == nil {
		return io.NewSectionReader(file, 0, info.Size()), nil
	}
	return k.unsealing(file, info.Size())
}

func (k *Key) unsealing(sealed io.ReaderAt, size int64) (content *io.SectionReader, err error) {
	padded, size, err := age.DecryptReaderAt(sealed, size, k.identity)
	if err == nil {
		content, err = unpad(padded, size)
	}
	if errors.As(err, new(*os.PathError)) {
		return nil, err
	} else if err != nil {
		return nil, ErrNotSealed
	}
	return content, nil
}

// State is how a file is kept.
type State bool

// The states of a file.
const (
	Plain  State = false
	Sealed State = true
)

// Check reads a file through, and fails with [ErrNotSealed] unless it is sealed and whole.
func (k *Key) Check(path string) error {
	file, err := k.Open(path)
	if errors.Is(err, ErrNotSealed) && !beginsSealed(path) {
		return ErrPlain
	} else if err != nil {
		return err
	}
	defer file.Close()
	if _, err = io.Copy(io.Discard, file); err != nil && !errors.As(err, new(*os.PathError)) {
		return ErrNotSealed
	}
	return err
}

func beginsSealed(path string) bool {
	content, err := os.ReadFile(path)
	return err != nil || bytes.HasPrefix(content, []byte("age-encryption.org/"))
}

// Convert durably puts a file in the state given, unless it is already. A sealed one that is damaged stays as it is.
func (k *Key) Convert(path string, to State) error {
	if to == Plain && errors.Is(k.Check(path), ErrNotSealed) {
		return nil
	}
	file, err := k.Open(path)
	var writer *Key
	switch {
	case err == nil && to == Sealed:
		return file.Close()
	case errors.Is(err, ErrNotSealed):
		file, err = writer.Open(path)
		writer = k
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if err := writer.Replace(path, closingAtEnd{file}, osfile.Durable); err != nil {
		return fmt.Errorf("rewriting %s: %w", path, osfile.Cause(err))
	}
	return nil
}

// closingAtEnd lets a file be replaced by what is read from it, which Windows refuses while it is open.
type closingAtEnd struct{ file File }

func (c closingAtEnd) Read(b []byte) (int, error) {
	n, err := c.file.Read(b)
	if errors.Is(err, io.EOF) {
		_ = c.file.Close() // it was only read
	}
	return n, err
}
