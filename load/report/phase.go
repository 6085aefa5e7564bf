package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborline/load/check"
	"harborline/load/measure"
	"harborline/load/plan"
	"harborline/load/workload"
)

const (
	// smallWrite is the size up to which the targets hold.
	smallWrite = 64 << 10
	// failover is how long the target for a lost host applies.
	failover = 5 * time.Second
	// inFlight opens a fault's phase early, for the writes that it catches on their way.
	inFlight = 200 * time.Millisecond

	firstDocumentTarget = time.Second
	currentTarget       = 10 * time.Second
	spreadTarget        = time.Second
	suspensionTarget    = 5 * time.Second
	convergenceTarget   = 10 * time.Second
)

// condition is a row of the table of targets. Where phases overlap, the later condition counts.
type condition int

const (
	steady condition = iota
	busy
	hostLost
	divided // no target
)

// targets returns the p99 targets of a condition, in milliseconds.
func (m *merger) targets(c condition) (saved, delivered Number) {
	if links := m.plan.Workload.Links; links != nil {
		switch strained := m.summaries[0].RateFactor >= 2 || links.LossPercent >= 1; {
		case c == steady && strained:
			return 250, 500
		case c == steady:
			return 150, 250
		case c == busy:
			return 300, 1000
		}
	}
	switch rtt := m.roundTrip; c {
	case steady:
		return millis(rtt + 25*time.Millisecond), millis(2*rtt + 50*time.Millisecond)
	case busy:
		return millis(rtt + 250*time.Millisecond), millis(2*rtt + time.Second)
	case hostLost:
		return millis(time.Second), millis(2 * time.Second)
	}
	return 0, 0
}

// window is the time that an event colours.
type window struct {
	name string
	plan.Span
	condition condition
}

// windowsOf returns the windows of a run's events, in order of time.
func windowsOf(p *plan.Plan, imports measure.Series, outages []plan.Span) []window {
	var windows []window
	add := func(name string, c condition, from, length time.Duration) {
		windows = append(windows, window{fmt.Sprintf("%s at %.4g s", name, from.Seconds()), plan.Span{From: from, To: min(from+length, p.End)}, c})
	}
	healing := divided
	if p.Workload.Links != nil {
		healing = busy
	}
	for _, e := range p.Workload.Events {
		at, length := e.At.Duration(), e.For.Duration()
		switch name := string(e.Kind); {
		case e.Kind == workload.Burst:
			add(name, busy, at, length)
		case e.Kind == workload.Reconnect:
			add(name, busy, at, length+plan.Settle)
		case e.Kind == workload.Suspend:
			add(name, busy, at, length+failover)
		case e.Kind == workload.Cascade:
			add(name, busy, at, failover)
		case e.Kind == workload.Partition:
			add(name, divided, at, length)
			if at+length < p.End {
				add("healing", healing, at+length, plan.Settle)
			}
		case e.Kind == workload.Drain:
			add(name, steady, at, length)
		case e.Kind == workload.Outage:
			if add("provider lost", hostLost, at, failover); length > failover {
				add("provider down", busy, at+failover, length-failover)
			}
		case e.Role == workload.Community:
			add(name+" host", hostLost, at, failover)
		case e.Role == workload.Device:
			add(name+" device", steady, at, failover)
		}
	}
	for i, imp := range p.Imports {
		took := figureOf(imports, func(key int32) bool { return int(key) == i }).Max
		add("import", busy, imp.At, time.Duration(min(took, millis(p.End))*Number(time.Millisecond)))
	}
	slices.SortFunc(outages, func(a, b plan.Span) int { return cmp.Compare(a.From, b.From) })
	var joined []plan.Span // machines that were down together make one phase
	for _, outage := range outages {
		if n := len(joined); n > 0 && outage.From <= joined[n-1].To {
			joined[n-1].To = max(joined[n-1].To, outage.To)
		} else {
			joined = append(joined, outage)
		}
	}
	for _, outage := range joined {
		if outage.From = max(outage.From, 0); outage.From < p.End {
			add("outage", hostLost, outage.From, outage.To-outage.From+failover)
		}
	}
	slices.SortStableFunc(windows, func(a, b window) int { return cmp.Compare(a.From, b.From) })
	return windows
}

// windowAt returns the index of the window that a moment belongs to, or -1.
func windowAt(windows []window, t time.Duration) int {
	best := -1
	for i, w := range windows {
		if w.condition >= hostLost {
			w.From -= inFlight
		}
		if w.Contains(t) && (best < 0 || w.condition >= windows[best].condition) {
			best = i
		}
	}
	return best
}

// Phase is the writes of one condition. Every timed write is in exactly one.
type Phase struct {
	Name      string `json:"name"`
	Saved     Figure `json:"saved_ms"`
	Delivered Figure `json:"delivered_ms"`
}

// addPhases also adds the steady writes before the first event, which have none of its backlog behind them, and those in the largest spaces.
func (m *merger) addPhases(report *Report) {
	p := m.plan
	rows := slices.Concat([]window{{name: "steady"}}, m.windows, []window{{name: "writes over 64 KiB", condition: divided}, {name: "no peer in reach", condition: divided}})
	content := plan.NewContent(p, check.Marker)
	row := make([]int, len(p.Writes))
	for id, w := range p.Writes {
		switch id := plan.WriteID(id); {
		case !w.Timed():
		case p.Isolated(id):
			row[id] = len(rows) - 1
		case content.AddedSize(id) > smallWrite:
			row[id] = len(rows) - 2
		default:
			row[id] = 1 + windowAt(m.windows, w.At)
		}
	}
	routes := m.routes()
	for i, r := range rows {
		wanted := func(key int32) bool { return row[key] == i }
		saved, delivered := m.targets(r.condition)
		phase := m.phase(r.name, wanted)
		if phase.Saved, phase.Delivered = phase.Saved.against(saved), phase.Delivered.against(delivered); phase.Saved.Count > 0 {
			report.Phases = append(report.Phases, phase)
		}
		if r.condition != divided {
			report.Splits = append(report.Splits, splitsOf(r.name, routes, wanted, i == 0)...)
		}
	}
	if len(m.windows) > 0 {
		early := func(key int32) bool { return row[key] == 0 && p.Writes[key].At < m.windows[0].From }
		report.BeforeEvents = m.phase("steady, before the first event", early)
		report.Splits = append(report.Splits, splitsOf("before any event", routes, early, false)...)
	}
	if len(p.Spaces) > largestSpaces {
		report.LargestSpaces = m.phase(fmt.Sprintf("steady, in the %d largest spaces", largestSpaces), func(key int32) bool {
			return row[key] == 0 && p.Scopes[p.ScopeOf(plan.WriteID(key))].Space < largestSpaces
		})
	}
}

func (m *merger) phase(name string, wanted func(key int32) bool) Phase {
	return Phase{name, figureOf(m.series[measure.Saved], wanted), figureOf(m.series[measure.Delivered], wanted)}
}

// otherSpaces judges by the steady targets, for a workload whose only event is a burst in one space.
func (m *merger) otherSpaces() Phase {
	p, events := m.plan, m.plan.Workload.Events
	if len(events) != 1 || events[0].Kind != workload.Burst || events[0].SpaceRank == 0 {
		return Phase{}
	}
	burst, content := events[0], plan.NewContent(p, check.Marker)
	wanted := func(key int32) bool {
		id := plan.WriteID(key)
		return p.Writes[id].Timed() && p.Writes[id].At >= burst.At.Duration() && content.AddedSize(id) <= smallWrite &&
			p.Scopes[p.ScopeOf(id)].Space != plan.SpaceID(burst.SpaceRank-1)
	}
	saved, delivered := m.targets(steady)
	return Phase{"other spaces, from the burst on", figureOf(m.series[measure.Saved], wanted).against(saved), figureOf(m.series[measure.Delivered], wanted).against(delivered)}
}

// CatchUp is how devices caught up for one reason.
type CatchUp struct {
	Name          string `json:"name"`
	FirstDocument Figure `json:"first_document_ms"`
	FullyCurrent  Figure `json:"fully_current_ms"`
	// BeyondLink is FullyCurrent less the time that the missing payload needs on the device's link. With links, it has the target.
	BeyondLink Figure `json:"beyond_link_ms,omitzero"`
	// Bytes is what a device received, as a share of what the target allows.
	Bytes Figure `json:"bytes_of_allowed"`
}

// catchUps splits each cause by what else was going on. The targets hold while the network is whole.
func (m *merger) catchUps() []CatchUp {
	p := m.plan
	const whole, apart, ending = "", " in a partition", " after the load"
	var all []CatchUp
	for _, cause := range measure.Causes() {
		for _, when := range []string{whole, apart, ending} {
			wanted := func(key int32) bool {
				switch t := time.Duration(key) * time.Millisecond; {
				case t >= p.End:
					return when == ending
				case slices.ContainsFunc(p.Partitions, func(part plan.Partition) bool { return part.Contains(t) }):
					return when == apart
				}
				return when == whole
			}
			c := CatchUp{
				Name: string(cause) + when, FirstDocument: figureOf(m.series[cause.FirstDocument()], wanted),
				FullyCurrent: figureOf(m.series[cause.Current()], wanted), Bytes: figureOf(m.series[cause.Bytes()], wanted),
				BeyondLink: figureOf(m.series[cause.BeyondLink()], wanted),
			}
			if when != apart {
				current := &c.FullyCurrent
				if c.BeyondLink.Count > 0 {
					current = &c.BeyondLink
				}
				*current, c.Bytes = current.against(millis(currentTarget)), c.Bytes.against(1)
				if cause == measure.Reconnect || cause == measure.Grant {
					c.FirstDocument = c.FirstDocument.against(millis(firstDocumentTarget))
				}
			}
			if c.FirstDocument.Count > 0 {
				all = append(all, c)
			}
		}
	}
	return all
}
