package reseal

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

const patience = 400 * time.Millisecond

var start = time.Unix(1e9, 0)

func question(n int) Question { return Question{Device: identity.DeviceID{byte(n), byte(n >> 8)}} }

func never(Question) bool { return false }

func TestQuestionsWaitWhileEnvelopesComeHoweverLongThatTakes(t *testing.T) {
	var q Queue
	now := start
	for range 100 {
		q.Advance(now, item.ID{}, patience)
		now = now.Add(patience - 1)
		if !q.Hold(now, question(1)) || !q.Hold(now, question(2)) {
			t.Fatal("a question did not wait")
		}
		if due, next := q.Release(now, never); len(due) > 0 || !next.Equal(now.Add(1)) {
			t.Fatalf("%d were let go, and the next look is at %v", len(due), next)
		}
	}
	if q.Hold(now, Question{Epoch: item.ID{1}}) {
		t.Error("a question about another epoch waited")
	}
	due, next := q.Release(now.Add(1), func(asked Question) bool { return asked == question(1) })
	if !slices.Equal(due, []Question{question(2)}) || !next.IsZero() || len(q.fanOuts) > 0 {
		t.Errorf("%v were let go, and %d epochs are left", due, len(q.fanOuts))
	}
}

func TestAMakerThatWasOnlySlowCostsOneBatch(t *testing.T) {
	var q Queue
	q.Advance(start, item.ID{}, patience)
	for i := range 1000 {
		q.Hold(start, question(i))
	}
	due, next := q.Release(start.Add(patience), never)
	q.Advance(start.Add(patience), item.ID{}, patience)
	if more, _ := q.Release(next, never); len(due) != firstBatch || len(more) > 0 {
		t.Fatalf("%d were let go, and then %d", len(due), len(more))
	}
	var batches []int
	for next = start.Add(2 * patience); !next.IsZero(); {
		due, next = q.Release(next, never)
		batches = append(batches, len(due))
	}
	if want := []int{16, 32, 64, 128, 256, 488}; !slices.Equal(batches, want) {
		t.Errorf("once it had gone, the batches were %v, and not %v", batches, want)
	}
}

func TestOneEpochTooManyMakesNobodyWait(t *testing.T) {
	var q Queue
	for i := range maxFanOuts + 1 {
		epoch := item.ID{byte(i)}
		if q.Advance(start, epoch, patience); q.Hold(start, Question{Epoch: epoch}) != (i < maxFanOuts) {
			t.Fatalf("epoch %d", i)
		}
	}
}
