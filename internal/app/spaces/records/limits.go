package records

import (
	"time"
)

const (
	// confirmWait is how long a change that takes access away waits to be confirmed by default.
	confirmWait = 10 * time.Second
	// confirmRetry is how often it looks meanwhile whether a host has come in reach.
	confirmRetry = 100 * time.Millisecond
)
