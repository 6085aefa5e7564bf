package sandbox

import "time"

const (
	// maxProcesses bounds the runs of one job at once. Others wait their turn.
	maxProcesses = 2
	// memoryCheck is how often a job's process looks at its own size.
	memoryCheck = 10 * time.Millisecond
)

// Limits bound one run of a job.
type Limits struct {
	Time time.Duration
	// Memory bounds the process, and Output what it may answer, in bytes.
	Memory, Output int64
}
