package lifetime

import (
	"time"
)

const (
	// roomPoll is how often a step is tried again on a full disk.
	roomPoll = 250 * time.Millisecond
	// ArrivalPoll is how often a write looks whether its document and key have come.
	ArrivalPoll    = 5 * time.Millisecond
	maxArrivalPoll = 50 * time.Millisecond
)
