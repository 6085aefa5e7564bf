//go:build !unix

package worker

import "time"

// Usage is not measured on this system.
func Usage() (cpu time.Duration, memory int64) { return 0, 0 }
