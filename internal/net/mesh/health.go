package mesh

import (
	"context"
	"errors"
	"sync"

	"harborline/internal/identity"
)

const (
	// maxHealth bounds a peer's report on its health, in bytes.
	maxHealth = 4 << 10
	// healthAskers is how many peers are asked at once.
	healthAskers = 32
)

// AskHealth returns what each community peer that is up reports about itself: see [Config.Health].
func (m *Mesh) AskHealth(ctx context.Context) (map[identity.DeviceID][]byte, error) {
	if m.pool == nil {
		return nil, errors.New("only a community peer is told how the others are")
	}
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	reports, turns := map[identity.DeviceID][]byte{}, make(chan struct{}, healthAskers)
	for _, l := range m.directory.view().filter(func(l *listing) bool { return !l.down() }) {
		turns <- struct{}{}
		asking.Go(func() {
			defer func() { <-turns }()
			if r, err := m.pool.to(l.seed())(ctx, &request{Health: true}); err == nil && len(r.Health) <= maxHealth {
				mu.Lock()
				defer mu.Unlock()
				reports[l.key()] = r.Health
			}
		})
	}
	asking.Wait()
	return reports, nil
}

// tellHealth answers only the peers in the directory.
func (m *Mesh) tellHealth(asker identity.DeviceID) *reply {
	if m.config.Health == nil || m.directory.view().find(asker) == nil || m.expulsions.expelled(asker) {
		return &reply{Refusal: errPolicy}
	}
	return &reply{Health: m.config.Health()}
}
