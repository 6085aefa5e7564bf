package heartbeat

import "time"

// Word is the age of the other end's last beat, echo or answer to a renewal. The zero value has heard none.
type Word struct {
	sentAt, due time.Time
	old         bool
}

// Heard takes a word that left the other end at some time, or later.
func (w *Word) Heard(sentAt time.Time) {
	if sentAt.After(w.sentAt) {
		w.sentAt = sentAt
	}
}

// Age reports whether [Word.Old] has changed, on a link that began at since and whose shortest round trip is distance.
// It must be asked every second, after each word and at [Word.Due].
func (w *Word) Age(now, since time.Time, distance time.Duration) (changed bool) {
	w.Heard(since)
	end := w.sentAt.Add(max(TrustedFor, Every+tickEvery+2*distance)) // Over a very long path, no word can come sooner.
	was, left := w.old, end.Sub(now)
	w.old = left <= 0 || was && left < Overdue // A word that will not last until the next would only make answers flap.
	if w.due = (time.Time{}); !w.old && left <= tickEvery {
		w.due = end
	}
	return w.old != was
}

// Old reports whether the other end may have had news for longer than can be trusted.
func (w *Word) Old() bool { return w.old }

// Due returns when the word will be old, if that is within a second. Otherwise it is zero.
func (w *Word) Due() time.Time { return w.due }
