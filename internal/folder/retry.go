package folder

import (
	"errors"
	"time"
)

// parked reports whether an error lasts until the user or an admin does something.
func parked(err error) bool {
	_, isHeld := errors.AsType[heldError](err)
	_, isSkipped := errors.AsType[skipError](err)
	return isHeld || isSkipped || errors.Is(err, errReadOnly)
}

// unpark has another look at everything, after this device's level has changed.
func (f *folder) unpark() {
	for _, c := range f.changes {
		c.err = nil
	}
	for resource, doc := range f.catalog.docs {
		if doc.forked {
			f.queue(resource)
		}
	}
}

// retry queues again what has failed, if it is time or if something has changed.
func (f *folder) retry(m *mail) {
	if !m.retry && !f.retrying && (f.retryAt.IsZero() || time.Now().Before(f.retryAt)) {
		return
	}
	f.retrying, f.retryAt = false, time.Time{}
	for resource := range f.stuck {
		f.queue(resource)
	}
	for resource := range f.unread {
		m.tell(resource)
	}
	for _, c := range f.changes {
		if !parked(c.err) {
			c.err = nil
		}
	}
	for _, s := range f.skipped {
		if !parked(s.err) {
			m.hint(s.name)
		}
	}
	for _, c := range f.conflicts {
		if c.err != nil {
			c.over, c.err = false, nil
		}
	}
}

func (f *folder) planRetry() {
	failing := len(f.stuck)+len(f.unread) > 0
	for _, c := range f.changes {
		failing = failing || c.err != nil && !parked(c.err)
	}
	for _, s := range f.skipped {
		failing = failing || !parked(s.err)
	}
	for _, c := range f.conflicts {
		failing = failing || c.err != nil
	}
	switch {
	case !failing:
		f.retryAt, f.backoff = time.Time{}, 0
		return
	case f.retryAt.IsZero():
		f.backoff = min(max(2*f.backoff, minRetry), maxRetry)
		f.retryAt = time.Now().Add(f.backoff)
	}
	f.wakeAt(f.retryAt)
}
