// Package standing says what has become of a version or a remark: whether it counts, and if not, why.
// It has the rule, and does no I/O. Ask the vault, which has the facts.
package standing

// Standing is what has become of one item. The linter refuses a switch that leaves a value out.
type Standing uint8

// The standings.
const (
	// Unknown has yet to arrive, or what may have declined it cannot be read yet.
	Unknown Standing = iota
	// Counts is part of its document.
	Counts
	// LeftBehind waits for review, since it had not seen a deletion, a move or an erasure.
	LeftBehind
	// Late waits for review, since it came after its author's removal.
	Late
	// Disputed waits for review, since nobody can tell whether it did.
	Disputed
	// Dormant waits for the review of a late edit in it: it is a merge, or its author did not know of the removal.
	Dormant
	// Declined was turned down by a writer. It stays in the history.
	Declined
	// Erased has been erased, or thinned.
	Erased
)

// Admitted reports whether its author had the right to it, or a writer has accepted it, and nobody has declined it.
func (s Standing) Admitted() bool {
	switch s {
	case Counts, LeftBehind:
		return true
	case Unknown, Late, Disputed, Dormant, Declined, Erased:
	}
	return false
}

// SetAside reports whether it waits for review because of someone's removal.
func (s Standing) SetAside() bool {
	switch s {
	case Late, Disputed, Dormant:
		return true
	case Unknown, Counts, LeftBehind, Declined, Erased:
	}
	return false
}

// Waits reports whether it waits for review, for any reason. Only accepting, declining or erasing it ends that.
func (s Standing) Waits() bool { return s == LeftBehind || s.SetAside() }
