package report

import (
	"fmt"

	"harborline/load/measure"
	"harborline/load/workload"
)

// LinkUse describes one direction of a role's links during the load. Each peer
// is one value, so p50 is the median peer and max the busiest.
type LinkUse struct {
	Role      workload.Role     `json:"role"`
	Direction measure.Direction `json:"direction"`
	// Mbit is a peer's mean rate while it ran.
	Mbit Figure `json:"mbit_s"`
	// These are in percent of the link: that mean, the mean before the first event, and the busiest second.
	Share  Figure `json:"percent,omitzero"`
	Steady Figure `json:"steady_percent,omitzero"`
	Peak   Figure `json:"busiest_second_percent,omitzero"`
}

func (m *merger) linkUse() (uses []LinkUse) {
	figure := func(name measure.Name) Figure { return figureOf(m.series[name], nil) }
	for _, role := range workload.Roles() {
		for _, direction := range []measure.Direction{measure.Up, measure.Down} {
			names := direction.Series(role)
			uses = append(uses, LinkUse{role, direction, figure(names.Mbit), figure(names.Share), figure(names.Steady), figure(names.Peak)})
		}
	}
	return uses
}

// finalBacklog is the longest that any device's link needs for what it lacked when the load ended.
func (m *merger) finalBacklog() (longest Number) {
	after := func(key int32) bool { return int64(key) >= m.plan.End.Milliseconds() }
	for _, cause := range measure.Causes() {
		longest = max(longest, figureOf(m.series[cause.Backlog()], after).Max)
	}
	return longest
}

func linkTable(uses []LinkUse) table {
	t := table{{"Use of each peer's link", "median", "p99", "busiest", "peers"}}
	for _, u := range uses {
		add := func(what string, f Figure) {
			if f.Count > 0 {
				t = append(t, []string{fmt.Sprintf("%s %s: %s", u.Role, u.Direction, what), f.P50.String(), f.P99.String(), f.Max.String(), fmt.Sprint(f.Count)})
			}
		}
		add("Mbit/s", u.Mbit)
		add("% of the link", u.Share)
		add("% before the first event", u.Steady)
		add("% in its busiest second", u.Peak)
	}
	return t
}
