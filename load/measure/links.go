package measure

import (
	"time"

	"harborline/load/plan"
	"harborline/load/workload"
)

// MeterEvery is how often a worker notes what its peers' links carried.
const MeterEvery = time.Second

// Direction is one way of a peer's link.
type Direction string

// The directions.
const (
	Up   Direction = "up"
	Down Direction = "down"
)

// LinkSeries names the series of one direction of a role's links. They are keyed by peer.
type LinkSeries struct {
	// Mbit is the mean rate while the peer ran, and Share is that in percent of its link.
	Mbit, Share Name
	// Steady is the share before the first event, and Peak that in the peer's busiest second.
	Steady, Peak Name
}

// Series returns the names for a role.
func (d Direction) Series(role workload.Role) LinkSeries {
	prefix := Name(role) + " " + Name(d)
	return LinkSeries{prefix + " mbit", prefix + " share", prefix + " steady", prefix + " peak"}
}

// linkUse adds what one peer's link carried during the load.
func (a *analysis) linkUse(id plan.PeerID, carried []Observation) {
	p := a.plan
	steadyUntil := p.End
	if events := p.Workload.Events; len(events) > 0 {
		steadyUntil = events[0].At.Duration().Truncate(MeterEvery)
	}
	ran := func(until time.Duration) (seconds float64) {
		for _, run := range a.running(id) {
			seconds += max(min(run.To, until)-max(run.From, 0), 0).Seconds()
		}
		return seconds
	}
	class, limited := p.Links.Of(id)
	for direction, rate := range map[Direction]workload.Mbit{Up: class.Up, Down: class.Down} {
		var total, steady, peak float64
		for _, o := range carried {
			bytes := float64(o.Sent)
			if direction == Down {
				bytes = float64(o.Received)
			}
			if total += bytes; o.At < steadyUntil {
				steady += bytes
			}
			peak = max(peak, bytes/max(o.Lag, MeterEvery).Seconds())
		}
		// A peer that ran for less than one reading says nothing about rates.
		add := func(name Name, bytes, seconds, unit float64) {
			if seconds >= MeterEvery.Seconds() {
				a.set.Get(name).Add(int32(id), ValueOf(bytes/seconds/unit))
			}
		}
		names, whole := direction.Series(p.Links.Role(id)), ran(p.End)
		add(names.Mbit, total, whole, workload.Mbit(1).BytesPerSecond())
		if percent := rate.BytesPerSecond() / 100; limited {
			add(names.Share, total, whole, percent)
			add(names.Steady, steady, ran(steadyUntil), percent)
			add(names.Peak, peak*whole, whole, percent)
		}
	}
}
