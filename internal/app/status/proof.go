package status

import (
	"fmt"
	"slices"
	"strings"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
)

// waitsForProof says whom a host waits for before it counts, and how to end that wait.
func (r *Reporter) waitsForProof(status replicate.SpaceStatus) []string {
	switch {
	case status.Freshness.State.InProgress():
		return nil
	case r.Role == mesh.RoleCommunity:
		return ownWait(status)
	case status.Serving:
		return nil
	}
	return r.hostsWait(status)
}

func ownWait(status replicate.SpaceStatus) []string {
	if !status.Freshness.Unproven {
		return nil
	}
	whom := "from a host or an admin's device that was not put back from a backup"
	if awaited := status.Awaited; len(awaited.Admins) > 0 {
		whom = fmt.Sprintf("from every other host and every admin's device (out of reach: %s); an admin can bring them online, or retire or remove one that is gone",
			shortIDs(slices.Concat(awaited.Hosts, awaited.Admins)))
	} else if len(awaited.Hosts) > 0 {
		whom = fmt.Sprintf("from more of the other hosts (out of reach: %s)", shortIDs(awaited.Hosts))
	}
	return []string{fmt.Sprintf("after a start this host cannot tell whether its disk lacks a removal, so it saves writes but does not count until it has heard %s; "+
		"if its disk was not put back, `harborline host release %.12s` ends the wait", whom, status.Space)}
}

// hostsWait is what a member's device can tell of that.
func (r *Reporter) hostsWait(status replicate.SpaceStatus) []string {
	var waiting, absent, admins []identity.DeviceID
	for _, p := range status.Peers {
		if p.Unproven {
			waiting = append(waiting, p.Device)
		} else if p.Host && !p.Connected {
			absent = append(absent, p.Device)
		}
	}
	if len(waiting) == 0 {
		return nil
	}
	whom := "the other hosts (out of reach: " + shortIDs(absent) + ")"
	if len(absent) == 0 {
		_ = r.Node.Graph(status.Space, func(g *authority.Graph) { admins = g.Admins() })
		if whom = "every other host and every admin's device"; len(admins) > 1 && slices.Contains(admins, r.Device.ID()) {
			others := slices.DeleteFunc(admins, func(id identity.DeviceID) bool { return id == r.Device.ID() })
			whom += " (" + shortIDs(others) + "): bring each online once, or retire or remove one that is gone"
		}
	}
	return []string{fmt.Sprintf("a host has restarted (%s), so writes are saved but it delivers none until it has heard from %s; "+
		"its operator, or an owner with the recovery code, can end the wait with `harborline host release %.12s`", shortIDs(waiting), whom, status.Space)}
}

func shortIDs(devices []identity.DeviceID) string {
	short := make([]string, len(devices))
	for i, device := range devices {
		short[i] = fmt.Sprintf("%.12s", device)
	}
	return strings.Join(short, ", ")
}
