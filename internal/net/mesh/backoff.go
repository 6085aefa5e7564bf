package mesh

import (
	"math/rand/v2"
	"time"
)

// backoff doubles a pause up to a ceiling that itself rises with the age of the failure. So a
// partition of a minute is seen to heal within seconds, and a laptop in flight dials twice a minute.
type backoff struct {
	ceiling time.Duration
	since   time.Time
	pause   time.Duration
}

func (b *backoff) next() time.Duration {
	if b.since.IsZero() {
		b.since, b.pause = time.Now(), b.ceiling/32
	}
	b.pause = min(2*b.pause, max(b.ceiling, min(time.Since(b.since)/30, 30*time.Second)))
	return jitter(b.pause)
}

func (b *backoff) reset() { b.since = time.Time{} }

// jitter returns between three and five quarters of d.
func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2+1) }
