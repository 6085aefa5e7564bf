package heartbeat

import (
	"testing"
	"time"
)

// trusted returns how long after it was sent a last word is found old, by a caller that ticks from some moment on.
func trusted(firstTick, distance time.Duration) time.Duration {
	var w Word
	sent := time.Unix(1000, 0)
	w.Heard(sent)
	for now := sent.Add(firstTick); ; {
		if w.Age(now, sent.Add(-time.Hour), distance) {
			return now.Sub(sent)
		}
		if now = now.Add(tickEvery); !w.Due().IsZero() {
			now = w.Due()
		}
	}
}

func TestTwoWordsInARowAreOldWithinTenSeconds(t *testing.T) {
	for tick := time.Duration(0); tick < 3*time.Second; tick += 50 * time.Millisecond {
		for _, distance := range []time.Duration{0, 40 * time.Millisecond, 450 * time.Millisecond} {
			if got := trusted(tick, distance); 2*got >= 10*time.Second || got < Overdue+time.Second {
				t.Errorf("with a tick at %v and a round trip of %v, a word is trusted for %v", tick, distance, got)
			}
		}
	}
}

func TestAWordIsAsOldAsItsSending(t *testing.T) {
	var w Word
	since := time.Unix(1000, 0)
	now := since.Add(time.Minute)
	if w.Heard(now.Add(-TrustedFor)); !w.Age(now, since, 0) || !w.Old() {
		t.Error("a word that was long on its way is not old")
	}
	if w.Heard(now.Add(-2 * time.Second)); w.Age(now, since, 0) {
		t.Error("a word that will be old before the next is due has ended the doubt")
	}
	w.Heard(now)
	if w.Heard(since); !w.Age(now, since, 0) || w.Old() {
		t.Error("a new word is old")
	}
}
