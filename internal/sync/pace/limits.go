package pace

import "time"

// Archiving.
const (
	// ArchivePage is how many records are read under the lock at a time.
	ArchivePage = 2048
	// HistoryPage is ArchivePage for the records of one document, which lie far apart.
	HistoryPage = 256
)

// Comparing, retrying and committing.
const (
	// CompareSoon gathers changes before a comparison that one of them calls for.
	CompareSoon = 100 * time.Millisecond
	// ReportEvery is how often a question that is waiting looks again.
	ReportEvery = 20 * time.Millisecond
	// RetryEvery paces whatever is asked again until it is answered.
	RetryEvery = time.Second
	MaxRetry   = 8 * time.Second
)

// Catching up.
const (
	// BacklogPage is how many items are queued, or asked for, at a time. ScanPage is how many are looked at under the lock.
	BacklogPage = 4096
	ScanPage    = 32768
)

// PageEvery is the pause between the pages of a long recall, or of a review of tombs.
const PageEvery = time.Millisecond
