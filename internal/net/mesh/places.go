package mesh

import (
	"context"
	"slices"
	"sync/atomic"

	"harborline/internal/identity"
)

// maxPlaces is how many places in a team one request may ask about.
const maxPlaces = 16

type placesQuery struct {
	_      struct{} `cbor:",toarray"`
	Team   [32]byte
	Places [][32]byte
}

// AskAboutPlaces asks a team's hosts, under a throwaway key, which of some places in it have ended.
// It returns those that any host names, and how many hosts answered. It waits for no more than most of them.
func (m *Mesh) AskAboutPlaces(ctx context.Context, hosts []Seed, team [32]byte, places [][32]byte) (ended [][32]byte, answered int) {
	var peers []Entry
	for _, host := range hosts {
		if address, known := m.Address(host.Key); known { // It may have moved.
			host.Address = address
		}
		if host.Key != (identity.DeviceID{}) && checkAddress(host.Address) == nil {
			peers = append(peers, Entry{Key: host.Key, Address: host.Address})
		}
	}
	enough, stop := context.WithCancel(ctx)
	defer stop()
	var replies atomic.Int32
	answers := survey(peers, func(peer Seed) ([][32]byte, error) {
		r, _, err := m.ask(enough, peer, &request{Places: &placesQuery{Team: team, Places: places}})
		if err != nil {
			return nil, err
		} else if 2*int(replies.Add(1)) > len(hosts) {
			stop()
		}
		return r.Ended, nil
	})
	for _, some := range answers {
		ended = slices.Concat(ended, some)
	}
	return ended, len(answers)
}

func (m *Mesh) tellOfPlaces(q *placesQuery) *reply {
	if ended, hosted := m.config.EndedPlaces(q.Team, q.Places); hosted {
		return &reply{Ended: ended}
	}
	return &reply{Refusal: errAbsent}
}
