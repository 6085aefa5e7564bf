package authority

import "fmt"

// Level is an amount of access. Each level includes those below it.
type Level uint8

// The levels, in ascending order.
const (
	None  Level = iota
	Hold        // store and relay ciphertext, and never get a key
	Read        // also decrypt
	Write       // also add versions
	Admin       // also grant, revoke and make groups, here and in every scope below
)

var levelNames = [...]string{"none", "hold", "read", "write", "admin"}

// ParseLevel reads "hold", "read", "write" or "admin".
func ParseLevel(text string) (Level, error) {
	for level := Hold; level <= Admin; level++ {
		if text == level.String() {
			return level, nil
		}
	}
	return None, fmt.Errorf("unknown level %q: use hold, read, write or admin", text)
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
