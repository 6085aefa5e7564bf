package mesh

import (
	"context"
	"errors"

	"harborline/internal/identity"
)

// maxHealth bounds a peer's report on its health, in bytes.
const maxHealth = 64 << 10

// AskHealth returns what each community peer that is up reports about itself: see [Config.Health].
func (m *Mesh) AskHealth(ctx context.Context) (map[identity.DeviceID][]byte, error) {
	if m.pool == nil {
		return nil, errors.New("only a community peer is told how the others are")
	}
	reports := map[identity.DeviceID][]byte{}
	for key, r := range survey(m.Directory(), func(peer Seed) (*reply, error) { return m.pool.to(peer)(ctx, &request{Health: true}) }) {
		if len(r.Health) <= maxHealth {
			reports[key] = r.Health
		}
	}
	return reports, nil
}

// tellHealth answers only the peers in the directory.
func (m *Mesh) tellHealth(asker identity.DeviceID) *reply {
	if m.config.Health == nil || m.directory.view().find(asker) == nil || m.expulsions.expelled(asker) {
		return &reply{Refusal: errPolicy}
	}
	return &reply{Health: m.config.Health()}
}
