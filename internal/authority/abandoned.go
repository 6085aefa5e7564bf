package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// AbandonedHosts returns, in order, the former hosts that a recovery key put out. They signed nothing, so together they may still take themselves for the hosts.
func (g *Graph) AbandonedHosts() (hosts []identity.DeviceID) {
	for _, rr := range g.rosters.recoveries {
		for _, host := range g.says(rr.of.before).Hosts {
			if !slices.Contains(rr.of.Hosts, host) && g.Membership(host) == Former {
				hosts = append(hosts, host)
			}
		}
	}
	return slices.Compact(codec.SortIDs(hosts))
}
