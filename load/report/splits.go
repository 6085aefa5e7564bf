package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborline/load/measure"
	"harborline/load/worker"
	"harborline/load/workload"
)

// Split says where the time went between some writes' start and their last reader, on average.
type Split struct {
	Name   string `json:"name"`
	Writes int    `json:"writes"`
	Hops   Number `json:"hops"`
	Total  Number `json:"total_ms"`
	// Legs has the milliseconds of each part of the way, by its name.
	Legs map[string]Number `json:"legs_ms"`
}

type routed struct {
	measure.Route
	write int32
	total time.Duration
}

// routes follows each write of the traces' common sample, and returns the quickest first.
func (m *merger) routes() (routes []routed) {
	var sample measure.Trace
	for _, s := range m.summaries {
		sample.Halvings = max(sample.Halvings, s.Trace.Halvings)
	}
	steps := map[measure.Tag][]measure.Step{}
	for _, s := range m.summaries {
		for _, step := range s.Trace.Steps {
			if sample.Has(step.Item) {
				steps[step.Item] = append(steps[step.Item], step)
			}
		}
	}
	for _, list := range steps {
		slices.SortStableFunc(list, func(a, b measure.Step) int { return cmp.Compare(a.At, b.At) })
		for _, last := range slices.Backward(list) {
			if last.Kind == measure.Delivery && last.ID >= 0 && int(last.ID) < len(m.plan.Writes) {
				start := m.plan.Writes[last.ID].At
				routes = append(routes, routed{measure.RouteOf(list, last, start), last.ID, last.At - start})
				break
			}
		}
	}
	slices.SortFunc(routes, func(a, b routed) int { return cmp.Or(cmp.Compare(a.total, b.total), cmp.Compare(a.write, b.write)) })
	return routes
}

// splitsOf describes the slowest of the wanted writes, and with middle also the tenth of them around the median.
func splitsOf(name string, routes []routed, wanted func(key int32) bool, middle bool) (splits []Split) {
	routes = slices.DeleteFunc(slices.Clone(routes), func(r routed) bool { return !wanted(r.write) })
	n := len(routes)
	if n == 0 {
		return nil
	}
	if middle {
		splits = append(splits, splitOf(name+", median", routes[n*9/20:n*11/20+1]))
	}
	return append(splits, splitOf(name+", slowest", routes[n-1-n/slowestShare:]))
}

func splitOf(name string, routes []routed) Split {
	s, n := Split{Name: name, Writes: len(routes), Legs: map[string]Number{}}, Number(len(routes))
	for _, r := range routes {
		s.Hops, s.Total = s.Hops+Number(r.Hops)/n, s.Total+millis(r.total)/n
		for leg, took := range r.Took {
			s.Legs[measure.Leg(leg).String()] += millis(took) / n
		}
	}
	return s
}

func splitTable(splits []Split) (t table) {
	row := func(name string, cell func(Split) string) {
		cells := []string{name}
		for _, s := range splits {
			cells = append(cells, cell(s))
		}
		t = append(t, cells)
	}
	if len(splits) == 0 {
		return nil
	}
	row("Where the time went (mean ms)", func(s Split) string { return s.Name })
	for leg := range measure.Legs {
		row(leg.String(), func(s Split) string { return s.Legs[leg.String()].String() })
	}
	row("in all", func(s Split) string { return s.Total.String() })
	row("hops, and writes traced", func(s Split) string { return fmt.Sprintf("%v, %d", s.Hops, s.Writes) })
	return t
}

func trafficTable(roles map[workload.Role]Resources) table {
	t := table{{"Traffic during the load (MB)", string(workload.Community), string(workload.Device)}}
	for cargo := range worker.Cargoes {
		name := cargo.String()
		t = append(t, []string{name, roles[workload.Community].Traffic[name].String(), roles[workload.Device].Traffic[name].String()})
	}
	return t
}
