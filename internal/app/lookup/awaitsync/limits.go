package awaitsync

import (
	"time"
)

const (
	// JoinWait is how long a join waits for the space by default.
	JoinWait = 10 * time.Second
	// nameDoubt is how long something that was announced and has not come may be what an unknown name means.
	nameDoubt = 10 * time.Minute
	// ListPatience is how long after a start an unknown name waits for the list of spaces.
	ListPatience = 3 * time.Second
)
