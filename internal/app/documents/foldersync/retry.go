package foldersync

import (
	"errors"
	"time"
)

// parked reports whether an error lasts until the user or an admin does something.
func parked(err error) bool {
	_, isHeld := errors.AsType[heldError](err)
	_, isSkipped := errors.AsType[skipError](err)
	return isHeld || isSkipped || errors.Is(err, errReadOnly) || errors.Is(err, errCutShort)
}

// unpark has another look at everything, after this device's level has changed.
func (f *folder) unpark() {
	f.shuffled = true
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
	f.retryInUse()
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

// retryInUse looks often at the files that programs have open, since no event tells of their closing.
func (f *folder) retryInUse() {
	if f.inUseAt.IsZero() || time.Now().Before(f.inUseAt) {
		return
	}
	f.inUseAt = time.Time{}
	for resource, err := range f.stuck {
		if errors.Is(err, errInUse) {
			f.queue(resource)
		}
	}
	for _, c := range f.changes {
		if errors.Is(c.err, errInUse) {
			c.err = nil
		}
	}
}

func (f *folder) planRetry() {
	failing, inUse := len(f.stuck)+len(f.unread) > 0, false
	for _, err := range f.stuck {
		inUse = inUse || errors.Is(err, errInUse)
	}
	for _, c := range f.changes {
		if c.err != nil {
			failing, inUse = failing || !parked(c.err), inUse || errors.Is(c.err, errInUse)
		}
	}
	if inUse && f.inUseAt.IsZero() {
		f.inUseAt = time.Now().Add(inUsePoll)
	}
	if inUse {
		f.wakeAt(f.inUseAt)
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
