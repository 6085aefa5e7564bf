package status

import (
	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// surroundings is what a device knows of the network, beyond one space.
type surroundings struct {
	// attached is set while a home peer answers, and mismatch while some peer has lately refused this release.
	attached, mismatch bool
}

// obstacleOf says why a member's changes do not travel through a space's hosts. It is empty if they do, or if that is not known yet.
func obstacleOf(status replicate.SpaceStatus, around surroundings) schema.Obstacle {
	var hosts, connected, full, parked int
	for _, other := range status.Peers {
		if !other.Host {
			continue
		}
		hosts++
		switch {
		case other.Parked:
			parked++
		case other.Connected && other.NoRoom:
			full++
		case other.Connected:
			connected++
		}
	}
	cutOff := status.Freshness.State == freshness.Offline || status.Freshness.State == freshness.CutOff
	switch {
	case status.Membership != authority.Member:
		return ""
	case isAhead(status):
		return schema.UpgradeNeeded
	case full > 0 && (cutOff && 2*(connected+full) > hosts || full == hosts):
		return schema.HostsFull
	case !cutOff || hosts == 0:
		return ""
	case 2*parked >= hosts, around.mismatch && connected+full == 0:
		return schema.UpgradeNeeded
	case connected+full+parked == 0 && !around.attached:
		return schema.NoInternet
	}
	return schema.HostsOutOfReach
}
