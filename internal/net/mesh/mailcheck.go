package mesh

import "time"

// Mail says whether a device has had what its home peer holds for it.
type Mail uint8

// The states of the mail.
const (
	// MailRead means that a home peer has answered, and all that it sent has been handled.
	MailRead Mail = iota
	// MailAwaited means that an answer, or the search for a home peer, is under way.
	MailAwaited
	// MailOutOfReach means that two searches in a row found no home peer. One can miss a peer that is only slow.
	MailOutOfReach
)

// CheckMail reports on the mail as of a time. A link can be dead for seconds before
// that shows, so one that has not answered since then is pinged. It does not wait.
func (m *Mesh) CheckMail(asOf time.Time) Mail {
	r := m.resident
	switch l := r.current(); {
	case l == nil && r.misses.Load() > 1:
		return MailOutOfReach
	case l == nil || !l.settled.Load():
		return MailAwaited
	case !l.answeredSince(asOf):
		l.doubted.Store(true)
		r.wake.Ring()
		return MailAwaited
	case m.inbox.busy():
		return MailAwaited
	}
	return MailRead
}

func (l *link) answeredSince(t time.Time) bool {
	pinged := l.pinged.Load()
	return pinged != nil && !pinged.Before(t)
}

func (in *inbox) busy() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.bytes > 0
}
