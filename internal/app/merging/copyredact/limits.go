package copyredact

import "time"

const (
	// watchFor is how long a colleague may have been away, and tellFor how long the status speaks of their redaction.
	watchFor, tellFor = 90 * 24 * time.Hour, 7 * 24 * time.Hour
	// clockSlack is how much later than a copy a redaction may be dated, and still be told of.
	clockSlack = 5 * time.Minute
	// lookEvery is the least time between two looks, and retryAfter how long one that was too early or has failed is put off.
	lookEvery, retryAfter = 250 * time.Millisecond, 2 * time.Second
	// headStart is the least time for which a repair is left to the device that made the copy.
	headStart = 2 * time.Second
	// vouchWithin is how long a dispute that no judge has made is given to end by itself.
	vouchWithin = 10 * time.Second
	// writtenWithin is how long after a text was sent its copy may have been written.
	writtenWithin = 10 * time.Minute
	// maxArrivals is how many new versions of an original are looked at one by one.
	maxArrivals = 64
)
