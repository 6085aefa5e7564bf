package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline/load/measure"
	"harborline/load/workload"
)

// Stage is what the machines did in one stretch of the load.
type Stage struct {
	Name string `json:"name"`
	// From and To are in whole seconds from the start of the load.
	From int `json:"from_s"`
	To   int `json:"to_s"`
	// Delivered is when machines had all the stage's writes, and CaughtUp when they had what their devices came to lack in it.
	Delivered Finish `json:"delivered"`
	CaughtUp  Finish `json:"caught_up,omitzero"`
	// Uses runs from the stage's start until nine machines in ten had its writes. A machine with any device counts among the devices.
	Uses map[workload.Role]Use `json:"uses"`
}

// Finish is when half of the machines, nine in ten and the last had finished, in seconds from the start of the load.
type Finish struct {
	Half        Number `json:"half_s"`
	Most        Number `json:"ninety_percent_s"`
	Last        Number `json:"last_s"`
	LastMachine int    `json:"last_machine"`
}

// Use has a value for each of the measures, by its name.
type Use map[string]Spread

// Spread describes one value of several machines.
type Spread struct {
	Mean Number `json:"mean"`
	Max  Number `json:"max"`
}

// stretch is some seconds of one machine.
type stretch struct {
	vitals   measure.Vitals
	from, to int
}

func (s stretch) values(g measure.Gauge) []int32 {
	all := s.vitals[g]
	return all[min(s.from, len(all)):min(s.to, len(all))]
}

func (s stretch) sum(gauges ...measure.Gauge) (sum Number) {
	for _, g := range gauges {
		for _, value := range s.values(g) {
			sum += Number(value)
		}
	}
	return sum
}

func (s stretch) mean(g measure.Gauge) Number { return s.sum(g) / Number(max(len(s.values(g)), 1)) }

// ofCores returns some milliseconds in percent of all the cores' time.
func (s stretch) ofCores(ms Number) Number {
	return 100 * ms / max(s.sum(measure.User, measure.Kernel, measure.Idle, measure.OnDisk, measure.Withheld), 1)
}

// measures are the rows of a Use.
var measures = []struct {
	name string
	of   func(s stretch) Number
}{
	{"% of cores: peers", func(s stretch) Number { return s.ofCores(s.sum(measure.PeersCPU)) }},
	{"% of cores: all else", func(s stretch) Number {
		return s.ofCores(max(s.sum(measure.User, measure.Kernel)-s.sum(measure.PeersCPU), 0))
	}},
	{"% of cores: withheld", func(s stretch) Number { return s.ofCores(s.sum(measure.Withheld)) }},
	{"% of cores: idle for the disk", func(s stretch) Number { return s.ofCores(s.sum(measure.OnDisk)) }},
	{"% of cores: idle", func(s stretch) Number { return s.ofCores(s.sum(measure.Idle)) }},
	{"% of time: a wait for a core", func(s stretch) Number { return s.mean(measure.CoreWait) / 10 }},
	{"% of time: a wait for the disk", func(s stretch) Number { return s.mean(measure.DiskWait) / 10 }},
	{"goroutines that wait for a lock", func(s stretch) Number { return s.mean(measure.LockWait) / 1000 }},
	{"Mbit/s sent", func(s stretch) Number { return s.mean(measure.SentKB) * 8 / 1000 }},
	{"Mbit/s of backlogs", func(s stretch) Number { return s.mean(measure.LateKB) * 8 / 1000 }},
	{"Mbit/s that uplinks are taken for", func(s stretch) Number { return s.mean(measure.CapacityKB) * 8 / 1000 }},
	{"ms for a turn on the uplink", func(s stretch) Number { return s.mean(measure.UplinkWait) }},
	{"% of segments sent again", func(s stretch) Number { return 100 * s.sum(measure.Resent) / max(s.sum(measure.Segments), 1) }},
}

// stages cuts the load wherever its phase changes.
func (m *merger) stages() (stages []Stage) {
	last := -2
	for second := range int((m.plan.End + time.Second - 1) / time.Second) {
		if i := windowAt(m.windows, time.Duration(second)*time.Second+time.Second/2); i != last {
			name := "steady"
			if last = i; i >= 0 {
				name = m.windows[i].name
			} else if second > 0 {
				name = fmt.Sprintf("steady from %d s", second)
			}
			stages = append(stages, Stage{Name: name, From: second})
		}
		stages[len(stages)-1].To = second + 1
	}
	for i := range stages {
		s := &stages[i]
		s.Delivered, s.CaughtUp = m.finish(measure.LastDelivery, s.From, s.To), m.finish(measure.LastCatchUp, s.From, s.To)
		s.Uses = m.uses(s.From, max(s.To, int(s.Delivered.Most)))
	}
	return stages
}

func (m *merger) finish(g measure.Gauge, from, to int) Finish {
	ends := map[int]Number{}
	for _, s := range m.summaries {
		for i, ms := range (stretch{s.Vitals, from, to}).values(g) {
			if ms > 0 {
				ends[s.Machine] = max(ends[s.Machine], Number(from+i)+Number(ms)/1000)
			}
		}
	}
	if len(ends) == 0 {
		return Finish{}
	}
	machines := slices.SortedFunc(maps.Keys(ends), func(a, b int) int { return cmp.Or(cmp.Compare(ends[a], ends[b]), a-b) })
	at := func(percent int) int { return machines[(len(machines)*percent+99)/100-1] }
	return Finish{ends[at(50)], ends[at(90)], ends[at(100)], at(100)}
}

func (m *merger) uses(from, to int) map[workload.Role]Use {
	stretches := map[workload.Role][]stretch{}
	for _, s := range m.summaries {
		role := workload.Community
		if devices := s.Roles[workload.Device]; devices != nil && devices.Peers > 0 {
			role = workload.Device
		}
		stretches[role] = append(stretches[role], stretch{s.Vitals, from, to})
	}
	uses := map[workload.Role]Use{}
	for role, all := range stretches {
		uses[role] = Use{}
		for _, row := range measures {
			var spread Spread
			for _, s := range all {
				value := row.of(s)
				spread = Spread{spread.Mean + value/Number(len(all)), max(spread.Max, value)}
			}
			uses[role][row.name] = spread
		}
	}
	return uses
}

// stageTables leaves out when machines finished, and the spread among them, if there is only one.
func stageTables(stages []Stage, machines int) (tables []table) {
	if len(stages) == 0 {
		return nil
	}
	row := func(name string, cell func(Stage) string) []string {
		cells := []string{name}
		for _, s := range stages {
			cells = append(cells, cell(s))
		}
		return cells
	}
	name, title := func(s Stage) string { return s.Name }, "The machine"
	if machines > 1 {
		tables = append(tables, table{
			row("Machines finish (s): half; 90%; the last", name),
			row("the stage ends", func(s Stage) string { return fmt.Sprint(s.To) }),
			row("its writes are delivered", func(s Stage) string { return s.Delivered.String() }),
			row("its devices have caught up", func(s Stage) string { return s.CaughtUp.String() }),
		})
	}
	for _, role := range workload.Roles() {
		if stages[0].Uses[role] == nil {
			continue
		}
		if machines > 1 {
			title = fmt.Sprintf("Machines of %s peers: mean; most", role)
		}
		t := table{row(title, name)}
		for _, m := range measures {
			t = append(t, row(m.name, func(s Stage) string {
				spread := s.Uses[role][m.name]
				if machines == 1 {
					return spread.Mean.String()
				}
				return fmt.Sprintf("%v; %v", spread.Mean, spread.Max)
			}))
		}
		tables = append(tables, t)
	}
	return tables
}

func (f Finish) String() string {
	if f == (Finish{}) {
		return ""
	}
	return fmt.Sprintf("%.1f; %.1f; %.1f", f.Half, f.Most, f.Last)
}

// messageTable gives the commonest kinds first.
func messageTable(roles map[workload.Role]Resources) table {
	t := table{{"Messages sent for each delivery", string(workload.Community), string(workload.Device)}}
	hosts, devices, both := roles[workload.Community].Messages, roles[workload.Device].Messages, map[string]Number{}
	for _, counts := range []map[string]Number{hosts, devices} {
		for kind, n := range counts {
			both[kind] += n
		}
	}
	kinds := slices.SortedFunc(maps.Keys(both), func(a, b string) int { return cmp.Or(cmp.Compare(both[b], both[a]), cmp.Compare(a, b)) })
	for _, kind := range kinds[:min(len(kinds), maxListed)] {
		t = append(t, []string{printable(kind), hosts[kind].String(), devices[kind].String()})
	}
	return t
}
