package workload

import "harborline/client"

// Settings returns those that a peer starts with.
func (w Workload) Settings(peer int) client.Settings {
	spare := peer < w.CommunityPeers && peer >= w.CommunityPeers-w.Spares()
	return client.Settings{FollowStrangers: true, Budget: w.Budget(peer), Policy: client.Policy{Draining: spare, Provider: w.ProviderOf(peer)}}
}
