package release

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"runtime"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"

	"golang.org/x/mod/semver"
	"golang.org/x/mod/sumdb/note"
)

// The limits of a signed release.
const (
	MaxSigned   = 8 << 10
	MaxPrograms = 16
	MaxProgram  = 256 << 20
)

// Platform is this program's system and processor, as a release names them.
const Platform = runtime.GOOS + "-" + runtime.GOARCH

// Manifest is what a cooperative signs: a version, and its program for each platform. Its text never changes, so that the oldest release can read the newest.
type Manifest struct {
	Version  string
	Programs []Program
}

// Program is one file of a release.
type Program struct {
	Platform string
	Size     int64
	Sum      [sha256.Size]byte
}

const heading = "harborline release "

var platformForm = lazyre.New(`^[a-z0-9]{1,16}-[a-z0-9]{1,16}$`)

// The reasons why a release is not taken.
var (
	ErrBadKey       = errors.New("that is not a release key")
	ErrNotSigned    = errors.New("the release is not signed by the key that this peer trusts")
	ErrWrongProgram = errors.New("the program is not the one that was signed")
)

// CheckKey refuses a text that is no public release key.
func CheckKey(key string) error {
	if _, err := note.NewVerifier(key); err != nil || len(key) > 256 {
		return ErrBadKey
	}
	return nil
}

// Sign returns the text that Open reads.
func (m Manifest) Sign(secret string) (string, error) {
	signer, err := note.NewSigner(secret)
	if err != nil {
		return "", ErrBadKey
	} else if err := m.check(); err != nil {
		return "", err
	}
	text := heading + m.Version + "\n"
	for _, p := range m.Programs {
		text += fmt.Sprintf("program %s %d %x\n", p.Platform, p.Size, p.Sum)
	}
	signed, err := note.Sign(&note.Note{Text: text}, signer)
	return string(signed), err
}

// Open checks a release's signature, and reads it. It skips lines of kinds that it does not know.
func Open(signed, key string) (m Manifest, _ error) {
	verifier, err := note.NewVerifier(key)
	if err != nil {
		return m, ErrBadKey
	}
	opened, err := note.Open([]byte(signed), note.VerifierList(verifier))
	if err != nil || len(signed) > MaxSigned || !strings.HasPrefix(opened.Text, heading) {
		return m, ErrNotSigned
	}
	first, rest, _ := strings.Cut(opened.Text, "\n")
	m.Version = strings.TrimPrefix(first, heading)
	for line := range strings.Lines(rest) {
		var p Program
		var sum []byte
		if _, err := fmt.Sscanf(line, "program %s %d %x", &p.Platform, &p.Size, &sum); err == nil && copy(p.Sum[:], sum) == len(p.Sum) {
			m.Programs = append(m.Programs, p)
		}
	}
	return m, m.check()
}

func (m Manifest) check() error {
	switch {
	case !IsVersion(m.Version) || !semver.IsValid("v"+m.Version):
		return fmt.Errorf("%.80q is not a version, such as 1.2.0", m.Version)
	case len(m.Programs) == 0 || len(m.Programs) > MaxPrograms:
		return fmt.Errorf("a release has from 1 to %d programs", MaxPrograms)
	case slices.ContainsFunc(m.Programs, func(p Program) bool {
		return !platformForm.MatchString(p.Platform) || p.Size < 1 || p.Size > MaxProgram
	}):
		return fmt.Errorf("each program of a release is for a platform such as linux-amd64, and takes from 1 byte to %d MiB", MaxProgram>>20)
	}
	return nil
}

// For returns the program for a platform.
func (m Manifest) For(platform string) (_ Program, found bool) {
	for _, p := range m.Programs {
		if p.Platform == platform {
			return p, true
		}
	}
	return Program{}, false
}

// Checked passes on what r holds, and ends with [ErrWrongProgram] in place of io.EOF unless that was this program.
func (p Program) Checked(r io.Reader) io.Reader {
	return &checked{Program: p, r: io.LimitReader(r, p.Size+1), hash: sha256.New()}
}

type checked struct {
	Program
	r    io.Reader
	hash hash.Hash
}

func (c *checked) Read(b []byte) (int, error) {
	n, err := c.r.Read(b)
	c.hash.Write(b[:n])
	if errors.Is(err, io.EOF) && [sha256.Size]byte(c.hash.Sum(nil)) != c.Sum {
		err = ErrWrongProgram
	}
	return n, err
}
