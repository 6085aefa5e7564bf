package feed

import "time"

const (
	// longestWait is half of the 10 s in which a write is to be delivered. So a queue that passes by itself in time is left alone.
	longestWait = 5 * time.Second
	// Writes that come within together of each other are equally new.
	together = time.Second
)

// TooLate reports whether an entry has waited so long that its feed cannot be keeping up, and holds up a newer write.
func TooLate(now, added, newest time.Time) bool {
	return now.Sub(added) >= longestWait && newest.Sub(added) >= together
}
