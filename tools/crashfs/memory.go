package crashfs

import "slices"

// Memory is the note that a test's machine keeps between processes. Keeping nil is a reboot.
type Memory struct{ note []byte }

// Recall returns the note.
func (m *Memory) Recall() []byte { return slices.Clone(m.note) }

// Keep replaces it.
func (m *Memory) Keep(note []byte) { m.note = slices.Clone(note) }

// Amend overwrites its start.
func (m *Memory) Amend(start []byte) bool { return copy(m.note, start) > 0 }
