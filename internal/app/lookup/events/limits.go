package events

const (
	// maxQueuedEvents is how far a watcher may fall behind before it misses events.
	maxQueuedEvents = 1 << 16
	// maxEventRecords caps the record IDs in one event.
	maxEventRecords = 64
)
