// Package reseal decides when a host has a key sealed again for a device that lacks it. It has no clock and does no I/O.
//
// The maker of an epoch seals it once for each reader, which takes a while in a wide scope. While its envelopes keep coming,
// questions about that epoch wait. Once they have stopped, the questions are let go a few at a time, since the maker may only be slow.
package reseal

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

const (
	// firstBatch questions go when the envelopes have stopped, and twice as many after each batchEvery.
	firstBatch = 16
	batchEvery = 100 * time.Millisecond
	// maxFanOuts bounds the epochs that are followed. A question about any other does not wait.
	maxFanOuts = 32
)

// Question is a device's need for the key of one epoch.
type Question struct {
	Epoch  item.ID
	Device identity.DeviceID
}

// fanOut is one epoch whose envelopes have lately been coming.
type fanOut struct {
	epoch item.ID
	// until is when the next batch may go, and batch is its size.
	until time.Time
	batch int
	// waiting is in the order in which they asked, and has each device once.
	waiting []identity.DeviceID
	asked   map[identity.DeviceID]bool
}

func (f *fanOut) over(now time.Time) bool { return len(f.waiting) == 0 && !now.Before(f.until) }

// Queue holds the questions of one scope. The zero value is empty.
type Queue struct{ fanOuts []*fanOut }

func (q *Queue) find(epoch item.ID) *fanOut {
	if i := slices.IndexFunc(q.fanOuts, func(f *fanOut) bool { return f.epoch == epoch }); i >= 0 {
		return q.fanOuts[i]
	}
	return nil
}

// Advance follows the arrival of an epoch, or of its maker's envelope for one more reader. The next is expected within patience.
func (q *Queue) Advance(now time.Time, epoch item.ID, patience time.Duration) {
	f := q.find(epoch)
	if f == nil {
		if q.forget(now); len(q.fanOuts) == maxFanOuts {
			return
		}
		f = &fanOut{epoch: epoch}
		q.fanOuts = append(q.fanOuts, f)
	}
	f.until, f.batch = now.Add(patience), firstBatch
}

// UnderWay reports whether an epoch's envelopes are still coming, or the questions about it are still being let go.
func (q *Queue) UnderWay(now time.Time, epoch item.ID) bool {
	f := q.find(epoch)
	return f != nil && !f.over(now)
}

// Hold keeps a question if its epoch is under way, and reports whether it is.
func (q *Queue) Hold(now time.Time, question Question) bool {
	if !q.UnderWay(now, question.Epoch) {
		return false
	}
	if f := q.find(question.Epoch); !f.asked[question.Device] {
		if f.asked == nil {
			f.asked = map[identity.DeviceID]bool{}
		}
		f.asked[question.Device], f.waiting = true, append(f.waiting, question.Device)
	}
	return true
}

// Release returns the questions whose turn has come, without those that have been answered meanwhile, and when to call it again, or zero.
func (q *Queue) Release(now time.Time, answered func(Question) bool) (due []Question, next time.Time) {
	for _, f := range q.fanOuts {
		if len(f.waiting) > 0 && !now.Before(f.until) {
			due = append(due, f.release(now, answered)...)
		}
		if len(f.waiting) > 0 && (next.IsZero() || f.until.Before(next)) {
			next = f.until
		}
	}
	q.forget(now)
	return due, next
}

func (f *fanOut) release(now time.Time, answered func(Question) bool) (due []Question) {
	for ; len(f.waiting) > 0 && len(due) < f.batch; f.waiting = f.waiting[1:] {
		delete(f.asked, f.waiting[0])
		if question := (Question{f.epoch, f.waiting[0]}); !answered(question) {
			due = append(due, question)
		}
	}
	if len(f.waiting) > 0 {
		f.until, f.batch = now.Add(batchEvery), 2*f.batch
	}
	return due
}

func (q *Queue) forget(now time.Time) {
	q.fanOuts = slices.DeleteFunc(q.fanOuts, func(f *fanOut) bool { return f.over(now) })
}
