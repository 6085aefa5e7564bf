package pace

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
)

var now = time.Unix(1e9, 0)

func TestABackoffDoublesUpToItsLimitAndStartsAgain(t *testing.T) {
	var b Backoff
	var waits []time.Duration
	wakeIn := func(d time.Duration) time.Time {
		waits = append(waits, d/RetryEvery)
		return now.Add(d)
	}
	for range 5 {
		b.Again(wakeIn)
	}
	if b.Start(now.Add(time.Hour)); !b.At.Equal(now.Add(MaxRetry)) {
		t.Errorf("a new start put off the try that was booked, to %v", b.At)
	}
	if b.Again(wakeIn); !slices.Equal(waits, []time.Duration{1, 2, 4, 8, 8, 1}) {
		t.Errorf("it waited %d times the first wait", waits)
	}
}

func TestNoDeadlineIsNeverTheEarlier(t *testing.T) {
	if none := (time.Time{}); !Earlier(none, now).Equal(now) || !Earlier(now, none).Equal(now) || !Earlier(now.Add(1), now).Equal(now) {
		t.Error("the earlier deadline was lost")
	}
}

func TestBatchesKeepTheOrderOfTheirKeysAndFitInAMessage(t *testing.T) {
	var b Batches[string, int]
	b.Add("z", 0)
	b.Add("a", 0)
	for i := range protocol.MaxIDs {
		b.Add("z", i)
	}
	var keys string
	var sizes []int
	b.Each(func(key string, values []int) { keys, sizes = keys+key, append(sizes, len(values)) })
	if keys != "zza" || !slices.Equal(sizes, []int{protocol.MaxIDs, 1, 1}) {
		t.Errorf("the batches are for %q, of %v", keys, sizes)
	}
}
