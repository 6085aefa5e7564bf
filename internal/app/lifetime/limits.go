package lifetime

import (
	"time"
)

const (
	// ArrivalPoll is how often a write looks whether its document and key have come.
	ArrivalPoll    = 5 * time.Millisecond
	maxArrivalPoll = 50 * time.Millisecond
)
