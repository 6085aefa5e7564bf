package feed

import "time"

const (
	// LongestWait is how long an entry may wait with its blobs, or behind a large write.
	// It is half of the 10 s in which a write is to be delivered, so a queue that passes by itself in time is left alone.
	LongestWait = 5 * time.Second
	// newest is how many bytes at the end of a feed go whole however late they are: one small write.
	newest = 80 << 10
)

// TooLate reports whether an entry has waited so long that its feed cannot be keeping up, and holds up newer writes. With those it has so many bytes.
func TooLate(waited time.Duration, bytes int) bool { return waited >= LongestWait && bytes > newest }
