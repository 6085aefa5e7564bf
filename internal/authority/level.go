package authority

import (
	"fmt"
	"slices"
)

// Level is an amount of access. Each level includes those below it.
type Level uint8

// The levels, in ascending order.
const (
	None    Level = iota
	Hold          // store and relay ciphertext, and never get a key
	Read          // also decrypt
	Comment       // also add remarks to documents' margins
	Write         // also add versions
	Admin         // also grant, revoke and make groups, here and in every scope below
)

var levelNames = [...]string{"none", "hold", "read", "comment", "write", "admin"}

// levelsByCode has each level at the number that stands for it in a record. Comment came with rule set 4, and so is last.
var levelsByCode = [...]Level{None, Hold, Read, Write, Admin, Comment}

func (l Level) code() uint8 { return uint8(slices.Index(levelsByCode[:], l)) }

// ordinary reports whether the level is read, comment or write, which any admin of the scope may take away.
func (l Level) ordinary() bool { return Read <= l && l <= Write }

// ParseLevel reads "hold", "read", "comment", "write" or "admin".
func ParseLevel(text string) (Level, error) {
	for level := Hold; level <= Admin; level++ {
		if text == level.String() {
			return level, nil
		}
	}
	return None, fmt.Errorf("unknown level %q: use hold, read, comment, write or admin", text)
}

// String returns the level's name.
func (l Level) String() string { return nameOf(levelNames[:], l) }

// MarshalText implements encoding.TextMarshaler.
func (l Level) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText reads what MarshalText wrote, "none" included.
func (l *Level) UnmarshalText(text []byte) (err error) {
	if *l = None; string(text) != None.String() {
		*l, err = ParseLevel(string(text))
	}
	return err
}

func nameOf[T ~uint8](names []string, value T) string {
	if int(value) < len(names) {
		return names[value]
	}
	return fmt.Sprintf("unknown(%d)", uint8(value))
}
