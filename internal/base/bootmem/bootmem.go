// Package bootmem keeps a note in the machine's memory. It outlives a process, and is on no disk,
// so no backup or snapshot of a disk brings an earlier one back.
package bootmem

// Note is what one process leaves for the next. It may be lost at any time, but is never out of date:
// a change that fails erases it. It is not safe for concurrent use.
type Note interface {
	// Recall returns what was last kept, or nil.
	Recall() []byte
	// Keep replaces the note, wholly or not at all. Nil erases it.
	Keep(note []byte)
	// Amend overwrites the first few bytes of what this process has kept, and reports whether that is still there.
	// It is cheap. A note that nobody amends expires.
	Amend(start []byte) bool
}

// None is the note of a machine that can keep none.
type None struct{}

// Recall finds nothing.
func (None) Recall() []byte { return nil }

// Keep does nothing.
func (None) Keep([]byte) {}

// Amend does nothing.
func (None) Amend([]byte) bool { return true }
