// Package hostclock says how far this device's clock is from that of a space's hosts. Versions and links carry that,
// so that one device's wrong clock does not make a later edit pass for an earlier one. It dates nothing that is destroyed.
package hostclock

import (
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/sync/replicate"
)

const (
	// tolerance is how far two clocks may be apart and count as the same.
	tolerance = 2 * time.Second
	// firstPause and lastPause bound the waits for the hosts' answers.
	firstPause, lastPause = 100 * time.Millisecond, 15 * time.Second
)

// Table has the last lead of each space in which there was one, for a device that starts offline.
type Table = home.Table[authority.SpaceID, time.Duration]

// Clock is one identity's.
type Clock struct {
	Node  *replicate.Node
	Table Table
	// Own is this device's clock.
	Own    func() time.Time
	Failed func(error)
}

// Lead returns how far a space's hosts are ahead of this device, as it last found. It is zero unless one side is plainly wrong.
func (c Clock) Lead(space authority.SpaceID) time.Duration {
	lead, _ := c.measure(space)
	return lead
}

// Check follows a new connection. It waits a while for the hosts' answers, so that the lead is known at the next write, even if that is offline.
func (c Clock) Check(ctx context.Context, space authority.SpaceID) {
	for pause := firstPause; pause <= lastPause; pause *= 2 {
		if _, known := c.measure(space); known || await.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// measure reports false if the lead is only remembered.
func (c Clock) measure(space authority.SpaceID) (time.Duration, bool) {
	before := c.Own()
	compared, hosts := c.Node.HostClocks(space)
	lead, known := leadOf(compared, hosts, before, c.Own())
	if !known && len(compared) > 0 {
		c.Node.CompareClocks(space)
	}
	last, _ := c.Table.Lookup(space)
	switch {
	case !known, lead == last, lead != 0 && (lead-last).Abs() < tolerance/2:
		return last, known
	case lead == 0:
		c.Failed(c.Table.Delete(space))
	default:
		c.Failed(c.Table.Put(space, lead))
	}
	return lead, true
}

// Now returns the time by the hosts' clock, and its lead.
func (c Clock) Now(space authority.SpaceID) (time.Time, time.Duration) {
	lead := c.Lead(space)
	return c.Own().Add(lead), lead
}

// leadOf returns the lead that most of the compared hosts have at least, given readings from between two of this device's.
// One host's word does not make this clock wrong, unless it is the only host. It reports false while that is all there is.
func leadOf(compared []replicate.HostClock, hosts int, before, after time.Time) (time.Duration, bool) {
	var ahead, behind []time.Duration
	for _, host := range compared {
		if least := host.Earliest.Sub(after); least > tolerance {
			ahead = append(ahead, least)
		} else if most := host.Latest.Sub(before); most < -tolerance {
			behind = append(behind, most)
		}
	}
	slices.Sort(ahead)
	slices.Sort(behind)
	switch most := max(len(compared)/2+1, min(hosts, 2)); {
	case len(ahead) >= most:
		return ahead[len(ahead)-most], true
	case len(behind) >= most:
		return behind[most-1], true
	default:
		return 0, hosts == 0 || len(compared) > len(ahead)+len(behind)
	}
}
