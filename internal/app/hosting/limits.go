package hosting

import (
	"time"
)

const (
	// placementTimeout bounds one search for hosts.
	placementTimeout = 5 * time.Second
)
