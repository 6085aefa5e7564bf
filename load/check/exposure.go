package check

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/load/check/model"
)

// Exposure is the time from issuing a revocation to the last blob that a peer
// which had not yet heard of it sent under it. Times are in milliseconds, and a
// revocation under which nothing was sent counts as zero.
type Exposure struct {
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
	Blobs int     `json:"blobs"`
}

// exposures is the raw material of an Exposure, for a space or a machine.
type exposures struct {
	Cuts  int `json:"cuts"`
	Blobs int `json:"blobs"`
	// Micros are the longest of the exposures that were not zero.
	Micros []int64 `json:"micros,omitempty"`
	// Reach is how many grants the largest cut killed, and Spread how long it
	// took to reach the last member that was linked to its issuer.
	Reach  int           `json:"reach"`
	Spread time.Duration `json:"spread"`

	issued map[*model.Node]arrival
	last   map[*model.Node]int64
	// traces are kept if other machines have the rest of them.
	traces []cutTrace
}

func (e *exposures) add(other exposures) {
	e.Cuts += other.Cuts
	e.Blobs += other.Blobs
	e.Micros = append(e.Micros, other.Micros...)
	e.traces = append(e.traces, other.traces...)
	if other.Reach > e.Reach {
		e.Reach, e.Spread = other.Reach, other.Spread
	}
}

func (e *exposures) keepLongest(n int) {
	slices.Sort(e.Micros)
	e.Micros = e.Micros[max(0, len(e.Micros)-n):]
}

func (e *exposures) percentiles() Exposure {
	slices.Sort(e.Micros)
	at := func(percent int) float64 {
		i := (e.Cuts*percent+99)/100 - 1 - (e.Cuts - len(e.Micros))
		if i < 0 || i >= len(e.Micros) {
			return 0
		}
		return float64(e.Micros[i]) / 1000
	}
	return Exposure{P50: at(50), P90: at(90), P99: at(99), Max: at(100), Count: e.Cuts, Blobs: e.Blobs}
}

// findIssues notes when each cut that a peer of this machine issued took effect there.
func (t *trial) findIssues() {
	t.leaks = exposures{issued: map[*model.Node]arrival{}, last: map[*model.Node]int64{}}
	for _, r := range t.records {
		for _, reported := range t.machine.revoked[keyOf(r.ID)] {
			if p := t.machine.peers[reported.A]; p != nil && t.firstAt < t.run.Healed.UnixNano() {
				t.leaks.issued[r.node] = arrival{p, min(reported.At, t.appliedAt(p, r))}
			}
		}
	}
}

func (t *trial) appliedAt(p *peerHistory, r *record) int64 {
	for _, l := range p.lives {
		for _, i := range t.trails[l] {
			if e := l.events[i]; e.Kind == evApplied && e.A == keyOf(r.ID) {
				return e.At
			}
		}
	}
	return never
}

// noteExposure looks at a permitted send for cuts that were already issued
// and would have forbidden it.
func (r *replay) noteExposure(at int64, to identity.DeviceID, c *content) {
	e := &r.leaks
	for _, cut := range r.cutsAgainst(to) {
		if issue, ok := e.issued[cut]; !ok || at < issue.at || r.view.Has(cut) {
			continue
		}
		informed := r.view.Clone()
		informed.Add(cut)
		if informed.DeviceLevel(to, c.Scope) < model.Hold {
			e.last[cut] = max(e.last[cut], at)
			e.Blobs += len(c.Blobs)
			return
		}
	}
}

func (t *trial) closeExposures() {
	e := &t.leaks
	if e.Cuts = len(e.issued); e.Cuts == 0 {
		return
	}
	for cut, at := range e.last {
		e.Micros = append(e.Micros, (at-e.issued[cut].at)/1000)
	}
	reach := t.rules.Reach()
	for cut, issue := range e.issued {
		if reach[cut] <= e.Reach {
			continue
		}
		e.Reach, e.Spread = reach[cut], 0
		for _, a := range t.arrivals[t.machine.records[keyOf(cut.ID)]] {
			took := time.Duration(a.at - issue.at)
			if t.all.Member(a.peer.device) && t.run.linked(issue.peer.device, a.peer.device, issue.at, took) {
				e.Spread = max(e.Spread, took)
			}
		}
	}
}
