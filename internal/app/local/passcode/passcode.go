// Package passcode makes the few words that a source remembers, and turns them into their identity.
package passcode

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/sethvargo/go-diceware/diceware"
	"golang.org/x/crypto/argon2"

	"harborline/internal/identity"
)

// Six words of the EFF's long list hold 77 bits. There is nowhere to keep a salt, so
// one guess tries every source at once; Argon2id makes each cost 256 MiB. A change
// to any of these locks out every source who has a code.
const (
	// Words is the length of a code.
	Words     = 6
	salt      = "harborline source code 1"
	passes    = 3
	memoryKiB = 256 << 10
	lanes     = 4
)

// Code is a source's secret.
type Code struct{ words []string }

// New returns a random code.
func New() Code {
	for {
		// A few words of the list have a hyphen, which is taken for a space.
		if code, err := Parse(strings.Join(diceware.MustGenerate(Words), " ")); err == nil {
			return code
		}
	}
}

// Parse reads a code in any case, with anything but letters between its words.
func Parse(text string) (Code, error) {
	words := strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
	if len(words) != Words {
		return Code{}, fmt.Errorf("a code has %d words, and that has %d", Words, len(words))
	}
	if i := slices.IndexFunc(words, func(word string) bool { return !vocabulary()[word] }); i >= 0 {
		return Code{}, fmt.Errorf("word %d of the code is misspelt", i+1)
	}
	return Code{words}, nil
}

// vocabulary is the list, which is indexed by five throws of a die.
var vocabulary = sync.OnceValue(func() map[string]bool {
	list, words := diceware.WordListEffLarge(), map[string]bool{}
	for throws := 11111; throws <= 66666; throws++ {
		words[list.WordAt(throws)] = true
	}
	return words
})

// Reveal returns the words, for the source to learn.
func (c Code) Reveal() string { return strings.Join(c.words, " ") }

// String keeps it out of logs.
func (Code) String() string { return "[code]" }

// Device returns the identity that the code stands for.
func (c Code) Device() *identity.Device {
	seeds := argon2.IDKey([]byte(c.Reveal()), []byte(salt), passes, memoryKiB, lanes, 64)
	return identity.DeviceFromSeed(identity.RecoveryFromSeed([32]byte(seeds)), [32]byte(seeds[32:]))
}
