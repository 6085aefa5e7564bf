package confined

import (
	"time"

	"harborline/internal/content/merge"
)

const (
	// maxTime and maxMemory bound one comparison or merge. Texts that need more are not merged.
	maxTime   = time.Minute
	maxMemory = 2 << 30
	// maxAnswer leaves room for an edit at every other byte of the largest text.
	maxAnswer = 16 * merge.MaxText
	// maxVerdicts is how many answers of [Judge] are remembered.
	maxVerdicts = 1024
)
