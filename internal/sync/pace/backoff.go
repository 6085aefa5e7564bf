// Package pace says how soon work is tried again, and how much of it is done at once. It reads no clock.
// Packages replicate and history share it. A wait or a cap that only one of them uses is in that package.
package pace

import "time"

// Backoff paces something that is asked again until it is answered.
type Backoff struct {
	At   time.Time
	Wait time.Duration
}

// Start notes a first try, unless an earlier one is booked.
func (b *Backoff) Start(at time.Time) {
	b.At, b.Wait = Earlier(b.At, at), 0
}

// Again books the next try, later each time.
func (b *Backoff) Again(wakeIn func(time.Duration) time.Time) {
	b.Wait = min(max(2*b.Wait, RetryEvery), MaxRetry)
	b.At = wakeIn(b.Wait)
}
