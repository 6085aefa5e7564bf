package mesh

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/identity"
)

// Introduce makes community peers known to each other by passing their signed listings along, which joins
// the directories of open networks. One for members only just keeps the addresses. It is for hosts that were
// named by hand and share no bootstrap peer. Those that cannot be reached are left out, and reported.
func (m *Mesh) Introduce(ctx context.Context, keys []identity.DeviceID) (failures error) {
	var reached []Seed
	var listings []listing
	for _, key := range keys {
		address, known := m.Address(key)
		if !known {
			failures = errors.Join(failures, ErrNoAddress)
			continue
		}
		peer := Seed{Key: key, Address: address}
		r, _, err := m.ask(ctx, peer, &request{Compare: &comparison{Detail: outline}})
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		if i := slices.IndexFunc(r.Listings, func(l listing) bool { return l.key() == key }); i >= 0 && r.Listings[i].signed() {
			reached, listings = append(reached, peer), append(listings, r.Listings[i])
		}
	}
	if len(reached) < 2 {
		return failures
	}
	for _, peer := range reached {
		if _, _, err := m.ask(ctx, peer, &request{Tell: listings}); !errors.Is(err, errPolicy) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}
