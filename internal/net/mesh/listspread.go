package mesh

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/identity"
)

// IsListSpread reports whether every home peer that is up has stored the list as it stands. The person's other devices then find it at whichever they ask.
// Only the attached one is asked, so no further peer sees this device's address. The link bounds the wait, and closes if ctx ends first.
func (m *Mesh) IsListSpread(ctx context.Context) bool {
	l := m.resident.current()
	if l == nil || !m.Published() {
		return false
	}
	_, err := l.call(ctx, &request{Spread: true})
	return err == nil || errors.Is(err, errUnsupported)
}

// tellOfSpread leaves out a home peer that is down or cannot write, which would hold up its people for as long as that lasts.
func (o *postOffice) tellOfSpread(person identity.PersonID) *reply {
	homes := o.mesh.directory.view().homes(person)
	o.mu.Lock()
	defer o.mu.Unlock()
	b := o.boxes[person]
	if b == nil || slices.ContainsFunc(homes, func(home *listing) bool {
		if c := o.couriers[home.key()]; c == nil || c.unwritable || home.down() { // It has a courier while it lacks anything.
			return false
		}
		return slices.ContainsFunc(b.lacking(home), func(s *stored) bool { return s.kind == listParcel })
	}) {
		return &reply{Refusal: errAbsent}
	}
	return &reply{}
}
