package replicate

import "time"

// backoff paces something that is asked again until it is answered.
type backoff struct {
	at   time.Time
	wait time.Duration
}

// start books a first try.
func (b *backoff) start(s *space, in time.Duration) {
	b.at, b.wait = earlier(b.at, s.wakeIn(in)), 0
}

// again books the next try, later each time.
func (b *backoff) again(s *space) {
	b.wait = min(max(2*b.wait, retryEvery), maxRetry)
	b.at = s.wakeIn(b.wait)
}
