package preparing

import "time"

const (
	day = 24 * time.Hour
	// maxReporting is the most devices that a space may have for each to report, since every report goes to all of them.
	maxReporting = 500
	// reportsPerLease is how often in the length of a lease a device repeats its report.
	reportsPerLease = 4
	// reportWait is how long a device that has just heard of a lease waits to be in sync. After that it reports at a review.
	reportWait = 10 * time.Second
)
