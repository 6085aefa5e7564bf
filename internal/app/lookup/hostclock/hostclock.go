// Package hostclock dates this device's work by the clock of a space's hosts. Versions and links carry that date,
// so that one device's wrong clock does not make a later edit pass for an earlier one.
//
// Out of touch, the machine's boot clock carries the hosts' time on, since nobody can set it. After a reboot, or without hosts,
// a date rests on this device's clock alone. It is then marked as unsure, and no text is rewritten on its word.
package hostclock

import (
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/sync/replicate"
)

const (
	// tolerance is how far two clocks may be apart and count as the same.
	tolerance = 2 * time.Second
	// firstPause and lastPause bound the waits for the hosts' answers.
	firstPause, lastPause = 100 * time.Millisecond, 15 * time.Second
	// keepFor is how old a stored comparison must be for a new one to take its place, if nothing else has changed.
	keepFor = time.Hour
)

// Comparison is the last one with a space's hosts.
type Comparison struct {
	// At is when, and Booted when the machine had started, both by their clock.
	At     time.Time `json:"at"`
	Booted time.Time `json:"booted"`
	// Boot names that start.
	Boot string        `json:"boot"`
	Lead time.Duration `json:"lead,omitempty"`
}

// Table has that of each space.
type Table = home.Table[authority.SpaceID, Comparison]

// Clock is one identity's.
type Clock struct {
	Node  *replicate.Node
	Table Table
	// Own is this device's clock, and Uptime the machine's boot clock.
	Own    func() time.Time
	Uptime func() (boot string, since time.Duration)
	Failed func(error)
}

// started stands in for the boot where the system does not tell of that.
var started = time.Now()

// reading is both of this device's clocks at one moment.
type reading struct {
	own   time.Time
	boot  string
	since time.Duration
}

func (c Clock) read() reading {
	boot, since := c.Uptime()
	if boot == "" {
		boot, since = started.String(), time.Since(started)
	}
	return reading{c.Own().Round(0), boot, since}
}

// Lead returns the [document.Provenance.Lead] of a version that is written now.
func (c Clock) Lead(space authority.SpaceID) time.Duration {
	lead, sure := c.lead(space)
	if sure {
		return lead &^ document.UnsureLead
	}
	return lead | document.UnsureLead
}

// lead returns how far a space's hosts are ahead of this device, and whether that is sure. It is zero unless one side is plainly wrong.
func (c Clock) lead(space authority.SpaceID) (lead time.Duration, sure bool) {
	if lead, compared, _ := c.measure(space); compared {
		c.store(space, lead)
		return lead, true
	}
	last, found := c.Table.Lookup(space)
	if !found {
		return 0, false
	}
	return last.leadAt(c.read())
}

// leadAt carries a comparison on. In doubt it gives the earlier date, but none from before the comparison.
func (last Comparison) leadAt(now reading) (lead time.Duration, sure bool) {
	if now.boot != last.Boot {
		return max(last.Lead, last.At.Sub(now.own)), false
	}
	lead = last.Booted.Add(now.since).Sub(now.own)
	if (lead - last.Lead).Abs() <= tolerance {
		return last.Lead, true
	}
	return lead, lead > last.Lead // A clock that has jumped ahead may have been set, or the machine may have been frozen.
}

// Check follows a new connection. It waits a while for the hosts' answers, and stores them for work that is done offline.
func (c Clock) Check(ctx context.Context, space authority.SpaceID) {
	for pause := firstPause; pause <= lastPause; pause *= 2 {
		lead, compared, hosts := c.measure(space)
		if compared {
			c.store(space, lead)
		}
		if compared || hosts == 0 || await.Sleep(ctx, pause) != nil {
			return
		}
	}
}

func (c Clock) store(space authority.SpaceID, lead time.Duration) {
	now := c.read()
	at := now.own.Add(lead)
	last, _ := c.Table.Lookup(space)
	if carried, sure := last.leadAt(now); !sure || (carried-lead).Abs() > tolerance/2 || carried != last.Lead || at.Sub(last.At) > keepFor {
		c.Failed(c.Table.Put(space, Comparison{At: at, Booted: at.Add(-now.since), Boot: now.boot, Lead: lead}))
	}
}

// measure returns the lead, if this device is in touch with the hosts and has compared its clock with enough of theirs.
func (c Clock) measure(space authority.SpaceID) (lead time.Duration, compared bool, hosts int) {
	before := c.Own()
	clocks, hosts := c.Node.HostClocks(space)
	lead, known := leadOf(clocks, hosts, before, c.Own())
	if !known && len(clocks) > 0 {
		c.Node.CompareClocks(space)
	}
	return lead, known && hosts > 0 && c.Node.RecordFreshness(space).State.UpToDate(), hosts
}

// Date is a moment by the clock of a space's hosts.
type Date struct {
	At time.Time
	// Lead is how far that is ahead of this device's.
	Lead   time.Duration
	Unsure bool
}

// Now returns the present one.
func (c Clock) Now(space authority.SpaceID) Date {
	lead, sure := c.lead(space)
	return Date{c.Own().Add(lead), lead, !sure}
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
