package mesh

import (
	"context"
	"slices"
	"sync"

	"harborline/internal/base/await"
	"harborline/internal/identity"
)

// surveyWidth is how many peers a survey asks at once.
const surveyWidth = 32

// survey asks all of some peers, and returns the replies of those that gave one.
func survey[T any](peers []Entry, ask func(Seed) (T, error)) map[identity.DeviceID]T {
	return surveyAt(surveyWidth, peers, ask)
}

// surveyAtOnce is a survey in which no peer waits for those that are out of reach.
func surveyAtOnce[T any](peers []Entry, ask func(Seed) (T, error)) map[identity.DeviceID]T {
	return surveyAt(max(len(peers), 1), peers, ask)
}

func surveyAt[T any](width int, peers []Entry, ask func(Seed) (T, error)) map[identity.DeviceID]T {
	var mu sync.Mutex
	replies := map[identity.DeviceID]T{}
	_ = await.Each(context.Background(), peers, width, func(_ context.Context, e Entry) error { // No peer's failure ends it.
		if e.Down {
			return nil
		}
		if r, err := ask(Seed{Key: e.Key, Address: e.Address}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			replies[e.Key] = r
		}
		return nil
	})
	return replies
}

// Fingerprints are what each peer has shown of its holdings: see [Config.AnswerInquiries] and [Config.PublicUnder].
type Fingerprints map[identity.DeviceID][][16]byte

// AskForSpaces puts to each of some peers the inquiries that are made for it. It does so under a throwaway key.
func (m *Mesh) AskForSpaces(ctx context.Context, peers []Entry, inquiries func(to identity.DeviceID) [][]byte) Fingerprints {
	return survey(peers, func(peer Seed) ([][16]byte, error) {
		var all [][16]byte
		for some := range slices.Chunk(inquiries(peer.Key), maxInquiries) {
			r, _, err := m.ask(ctx, peer, &request{Spaces: some})
			if err != nil {
				return nil, err
			}
			all = append(all, r.Fingerprints...)
		}
		return all, nil
	})
}

// AskForPublic asks every community peer which public documents it serves whose IDs have one of some prefixes. They do not learn who asked.
func (m *Mesh) AskForPublic(ctx context.Context, prefixes ...[2]byte) Fingerprints {
	m.awaitDirectory(ctx)
	return survey(m.Directory(), func(peer Seed) ([][16]byte, error) {
		var all [][16]byte
		for some := range slices.Chunk(prefixes, maxPrefixes) {
			r, _, err := m.ask(ctx, peer, &request{Public: &some[0], MorePublic: some[1:]})
			if err != nil {
				return nil, err
			}
			all = append(all, r.Fingerprints...)
		}
		return all, nil
	})
}

// tellOfPublic is a community peer's answer to [Mesh.AskForPublic].
func (m *Mesh) tellOfPublic(prefixes [][2]byte) *reply {
	r, told := new(reply), map[[2]byte]bool{}
	for _, prefix := range prefixes {
		if !told[prefix] {
			r.Fingerprints, told[prefix] = append(r.Fingerprints, m.config.PublicUnder(prefix)...), true
		}
	}
	return r
}
