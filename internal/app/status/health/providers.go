package health

import (
	"cmp"
	"maps"
	"slices"

	"harborline/internal/identity"
	"harborline/schema"
)

// maxProviders bounds those in one peer's report, which has the ones with most at stake.
const maxProviders = 256

// stakes sums up what the loss of each provider would do.
type stakes map[string]schema.Provider

func (all stakes) add(p schema.Provider) {
	if sum := all[p.Name]; p.Name != "" {
		all[p.Name] = schema.Provider{Name: p.Name, Peers: sum.Peers + p.Peers, Spaces: sum.Spaces + p.Spaces,
			WouldPause: sum.WouldPause + p.WouldPause, WouldLoseAll: sum.WouldLoseAll + p.WouldLoseAll}
	}
}

func (all stakes) worstFirst() []schema.Provider {
	return slices.SortedFunc(maps.Values(all), func(a, b schema.Provider) int {
		return cmp.Or(b.WouldPause-a.WouldPause, b.Spaces-a.Spaces, cmp.Compare(a.Name, b.Name))
	})
}

// ownStakes covers the spaces that this peer answers for, so that the sum over all peers has each once.
func (m *Monitor) ownStakes() []schema.Provider {
	all, up := stakes{}, map[identity.DeviceID]bool{}
	for _, peer := range m.Mesh.Directory() {
		up[peer.Key] = !peer.Down
	}
	for _, hosts := range m.Node.LedRosters(up) {
		providers := m.Mesh.ProvidersOf(hosts)
		for _, p := range slices.Compact(slices.Sorted(slices.Values(providers))) {
			stake := schema.Provider{Name: string(p), Spaces: 1, WouldLoseAll: p.Count(providers) / len(providers)}
			if p.Pauses(providers) {
				stake.WouldPause = 1
			}
			all.add(stake)
		}
	}
	return all.worstFirst()[:min(len(all), maxProviders)]
}
