package replicate

import (
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
)

// maxDutyRetry is the longest wait before a duty is tried again. Each try may fill the disk for a moment.
const maxDutyRetry = 30 * time.Second

// duty is work that the observer must have done before the node goes on, such as copying out unsaved
// writes before their scope is erased. If the observer calls [Event.Fail], it gets the event again later.
// No duty is stored: each follows from what is, so a start finds it again.
type duty struct {
	event observe.Event
	// needed reports whether it is still worth trying, and done follows once it is done or is not.
	needed func() bool
	done   func()

	failure error
	// retryAt is zero while the observer has the event.
	retryAt time.Time
	wait    time.Duration
}

// duties are those of one space that are not done yet.
type duties struct{ list []*duty }

func (ds *duties) add(s *space, d *duty) {
	ds.list = append(ds.list, d)
	ds.try(s, d)
}

func (ds *duties) try(s *space, d *duty) {
	e := d.event
	e.Failure, d.retryAt = new(error), time.Time{}
	e.Handled = func() {
		if d.failure = *e.Failure; d.failure == nil {
			ds.end(d)
			return
		}
		d.wait = min(max(2*d.wait, pace.RetryEvery), maxDutyRetry)
		d.retryAt = s.wakeIn(d.wait)
	}
	s.n.emit(e)
}

func (ds *duties) end(d *duty) {
	ds.list = collect.Remove(ds.list, d)
	d.done()
}

func (ds *duties) tick(s *space) {
	for _, d := range slices.Clone(ds.list) {
		switch {
		case d.retryAt.IsZero():
		case !d.needed():
			ds.end(d)
		case s.due(d.retryAt):
			ds.try(s, d)
		}
	}
}

// failure returns why one of them could not be done, or nil.
func (ds *duties) failure() error {
	for _, d := range ds.list {
		if d.failure != nil {
			return d.failure
		}
	}
	return nil
}
