package history

import "math"

const (
	// maxLog is the address space reserved for one process's log.
	maxLog = min(64<<30, math.MaxInt/4)
	// growBy is how much room a log takes at a time. It is written rather than
	// left sparse, so that a full disk is an error and not a bus fault.
	growBy = 128 << 10
	// seenSlots sizes the table of what a machine has already recorded.
	seenSlots = 1 << 22
)
