package mesh

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/identity"
)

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

// AwaitList is for a dial of a peer that the person's list may forbid. It returns once this device has the list
// as a home peer holds it, or has just sought one in vain. If ctx ends first, the next call for that peer goes on with the wait.
func (m *Mesh) AwaitList(ctx context.Context, peer identity.DeviceID) error {
	var asOf time.Time // With no other device to write to it, one reading lasts.
	if len(m.Card().Unconfined()) > 1 {
		first, _ := m.resident.wanted.LoadOrStore(peer, time.Now())
		asOf, _ = first.(time.Time)
	}
	for pause := time.Millisecond; !m.resident.check(asOf, (*link).listsRead); pause = min(2*pause, m.timing.settle) {
		if err := await.Sleep(ctx, pause); err != nil {
			return err
		}
	}
	m.resident.wanted.Delete(peer)
	return nil
}

// Lists says what a device has had of the lists that its person's other devices write.
type Lists uint8

// The states of those lists.
const (
	// ListsUnknown means that no home peer has answered, or only one that lacks them.
	ListsUnknown Lists = iota
	// NoLists means that a home peer has none, and that this device has never seen any.
	NoLists
	// ListsRead means that a home peer has some, and has sent them. They need not be sealed to this device.
	ListsRead
)

// IsShutOutOfLists reports whether this device is so new that none of the person's others has sealed its list to it yet.
func (m *Mesh) IsShutOutOfLists() bool {
	m.profile.mu.Lock()
	defer m.profile.mu.Unlock()
	return m.profile.shutOut
}

// OtherLists reports on those lists.
func (m *Mesh) OtherLists() Lists {
	l := m.resident.current()
	if l == nil || !l.listsRead() {
		return ListsUnknown
	}
	m.profile.mu.Lock()
	seen := slices.Collect(maps.Values(m.profile.state.Slots))
	m.profile.mu.Unlock()
	switch {
	case slices.ContainsFunc(seen, l.holding):
		return ListsRead
	case len(seen) == 0 && slices.Contains(m.Homes(m.person()), l.home.Key):
		return NoLists
	}
	return ListsUnknown
}

// check reports whether the wait for what a home peer had at some time is over. If not, it asks for the search or the ping that is lacking.
func (r *resident) check(asOf time.Time, has func(*link) bool) bool {
	switch l := r.current(); {
	case l == nil:
		if missed := r.missed.Load(); missed != nil && !missed.Before(asOf) {
			return true
		}
	case asOf.IsZero() || l.answeredSince(asOf):
		return has(l)
	default:
		l.doubted.Store(true)
	}
	r.wake.Ring()
	return false
}

// listsRead does not wait for notices, since handling one may take a dial.
func (l *link) listsRead() bool { return l.drained.Load() && l.mesh.inbox.lists.Load() == 0 }

func (l *link) answeredSince(t time.Time) bool {
	pinged := l.pinged.Load()
	return pinged != nil && !pinged.Before(t)
}

func (in *inbox) busy() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.bytes > 0
}
