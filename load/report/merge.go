package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"harborline/load/check"
	"harborline/load/measure"
	"harborline/load/plan"
	"harborline/load/worker"
	"harborline/load/workload"
)

// Report is the outcome of a run. docs/load.md explains the main figures.
type Report struct {
	Workload workload.Workload `json:"workload"`
	Machines int               `json:"machines"`
	// Control is set if a bare tree of relays played the writes. It passes if none was lost.
	Control bool `json:"control,omitempty"`
	// Passed is set if every check passed. Targets do not count.
	Passed   bool                      `json:"passed"`
	Checks   map[string]string         `json:"checks"`
	Evidence map[check.ID]check.Result `json:"check_details"`

	// Unfinished says why machines ended their run early. Such a run does not pass.
	Unfinished []string `json:"unfinished,omitempty"`

	Saved     Figure  `json:"saved_ms"`
	Delivered Figure  `json:"delivered_ms"`
	Phases    []Phase `json:"phases"`
	// Excused counts those of Saved.Late that the workload itself brought about.
	Excused int `json:"excused_writes"`
	// BeforeEvents is a part of the steady phase.
	BeforeEvents Phase `json:"before_events,omitzero"`
	// OtherSpaces is the small writes that a burst in one space should leave alone, from its start on.
	OtherSpaces Phase `json:"other_spaces,omitzero"`
	// LargestSpaces is the steady writes in the largest spaces, if there are others.
	LargestSpaces Phase     `json:"largest_spaces,omitzero"`
	Splits        []Split   `json:"where_time_went,omitempty"`
	Stages        []Stage   `json:"stages"`
	CatchUps      []CatchUp `json:"catch_up"`

	Grant  Figure `json:"grant_ms"`
	Revoke Figure `json:"revoke_ms"`
	Import Figure `json:"import_ms"`
	// Exposure counts what became readable after a revocation was due. Sent counts
	// what left a transport after it was issued, on the issuer's machine.
	Exposure     Figure         `json:"exposure_ms"`
	ExposedBlobs int            `json:"exposed_blobs"`
	Sent         check.Exposure `json:"exposure_sent_ms"`
	Spread       Figure         `json:"cascade_spread_ms"`
	Suspended    Figure         `json:"suspension_ms"`
	Convergence  Figure         `json:"convergence_ms"`
	// Short and Paused are how long a community peer had a space without all its copies, or without a majority.
	Short  Figure `json:"short_of_copies_ms"`
	Paused Figure `json:"without_majority_ms"`

	Rates   Rates                       `json:"rates"`
	Roles   map[workload.Role]Resources `json:"roles"`
	Links   []LinkUse                   `json:"links"`
	Busiest Busiest                     `json:"busiest_machine"`
	Network Network                     `json:"network"`
	Fsync   Figure                      `json:"fsync_ms"`
	Lag     Figure                      `json:"tool_lag_ms"`
	SetUp   Number                      `json:"set_up_s"`

	Problems []string `json:"problems,omitempty"`
	Notes    []string `json:"notes,omitempty"`
	Timeline []Moment `json:"timeline"`

	windows []window
}

// Rates are averages over the load, each a second.
type Rates struct {
	OfferedBlobs    Number `json:"offered_blobs_per_s"`
	AchievedBlobs   Number `json:"achieved_blobs_per_s"`
	OfferedWrites   Number `json:"offered_writes_per_s"`
	AchievedWrites  Number `json:"achieved_writes_per_s"`
	OfferedChanges  Number `json:"offered_changes_per_s"`
	AchievedChanges Number `json:"achieved_changes_per_s"`
	Deliveries      Number `json:"deliveries_per_s"`
}

// Resources is what a role used. The devices' processes include the tool's own work.
type Resources struct {
	Peers         int    `json:"peers"`
	Processes     int    `json:"processes"`
	Cores         Number `json:"cores"`
	BusiestCores  Number `json:"busiest_process_cores"`
	Memory        Number `json:"memory_mb"`
	LargestMemory Number `json:"largest_process_mb"`
	// Traffic is in megabytes, by kind.
	Traffic map[string]Number `json:"traffic_mb"`
	// Messages is how many of each kind were sent for each delivery.
	Messages map[string]Number `json:"messages_per_delivery"`
}

// Busiest gives the most that one machine used.
type Busiest struct {
	CPU    Number `json:"cpu_percent"`
	Memory Number `json:"memory_mb"`
}

// Network gives round trips and clock offsets, in milliseconds.
type Network struct {
	// Injected was asked for, and Achieved is what the timers made of it on average.
	Injected Number `json:"injected_rtt_ms"`
	Achieved Number `json:"achieved_rtt_ms"`
	// RoundTrip is between machines. Offset is by how much clocks were corrected,
	// and Residual by how much they still differed after the load.
	RoundTrip Figure `json:"machine_rtt_ms"`
	Offset    Figure `json:"clock_offset_ms"`
	Residual  Figure `json:"clock_residual_ms"`
}

// Moment is the writes that were due in one stretch of the run.
type Moment struct {
	At        Number `json:"at_s"`
	Saved     Figure `json:"saved_ms"`
	Delivered Figure `json:"delivered_ms"`
}

type merger struct {
	plan      *plan.Plan
	summaries []Summary
	series    map[measure.Name]measure.Series
	windows   []window
	// roundTrip is what the targets are computed from.
	roundTrip time.Duration
}

// Merge joins the summaries of one run. If a machine's is missing, no check passes.
func Merge(summaries []Summary) (*Report, error) {
	if len(summaries) == 0 {
		return nil, errors.New("there are no summaries to merge")
	}
	first := summaries[0]
	m := &merger{plan: plan.New(first.Workload), summaries: summaries}
	fingerprint := m.plan.Fingerprint()
	var checks []check.Summary
	var outages []plan.Span
	for _, s := range summaries {
		if s.Plan != fingerprint || s.Machines != first.Machines || s.RoundTrip != first.RoundTrip || s.Control != first.Control {
			return nil, fmt.Errorf("machine %d ran another plan; use one program, workload and set of flags for all machines and for the merge", s.Machine)
		}
		checks, outages = append(checks, s.Check), append(outages, s.Outages...)
	}
	if err := m.mergeSeries(); err != nil {
		return nil, err
	}
	m.windows = windowsOf(m.plan, m.series[measure.Imported], outages)

	verdict := check.Merge(checks)
	r := &Report{
		Workload: first.Workload, Machines: first.Machines, windows: m.windows,
		Passed: verdict.Passed(), Checks: verdict.Verdicts(), Evidence: verdict.Checks, Sent: verdict.Exposure,
		Convergence: describe([]measure.Value{measure.Millis(verdict.Converged)}, 0).against(millis(convergenceTarget) + m.finalBacklog()),
		Saved:       figureOf(m.series[measure.Saved], nil), Delivered: figureOf(m.series[measure.Delivered], nil),
		Import: figureOf(m.series[measure.Imported], nil), Spread: figureOf(m.series[measure.Spread], nil).against(millis(spreadTarget)),
		Suspended: figureOf(m.series[measure.Suspended], nil).against(millis(suspensionTarget)),
		Short:     figureOf(m.series[measure.Short], nil), Paused: figureOf(m.series[measure.Paused], nil),
		Fsync: figureOf(m.series[measure.Fsync], nil), Lag: figureOf(m.series[measure.Lag], nil),
	}
	if slices.ContainsFunc(checks, func(s check.Summary) bool { return s.Unchecked }) {
		r.Convergence = Figure{}
	}
	r.Excused = figureOf(m.series[measure.Excused], nil).Count
	m.addResources(r)
	m.addAuthority(r)
	m.addRemarks(r)
	m.addPhases(r)
	r.OtherSpaces = m.otherSpaces()
	r.CatchUps, r.Timeline, r.Links, r.Stages = m.catchUps(), m.timeline(), m.linkUse(), m.stages()
	if r.Passed = r.Passed && len(r.Unfinished) == 0; first.Control {
		return r.ofControl(len(summaries) == first.Machines && len(r.Unfinished) == 0), nil
	}
	return r, nil
}

// ofControl returns the part of a report that a control run measures.
func (r *Report) ofControl(complete bool) *Report {
	return &Report{
		Workload: r.Workload, Machines: r.Machines, Control: true, Passed: complete && r.Saved.Late+r.Delivered.Late+len(r.Problems) == 0,
		Saved: r.Saved, Delivered: r.Delivered, Phases: r.Phases, BeforeEvents: r.BeforeEvents, OtherSpaces: r.OtherSpaces, LargestSpaces: r.LargestSpaces,
		Rates: r.Rates, Roles: r.Roles, Links: r.Links, Stages: r.Stages, Busiest: r.Busiest, Network: r.Network, Fsync: r.Fsync, Lag: r.Lag, SetUp: r.SetUp,
		Unfinished: r.Unfinished, Problems: r.Problems, Notes: r.Notes, Timeline: r.Timeline, windows: r.windows,
	}
}

func (m *merger) mergeSeries() error {
	parts := map[measure.Name][]measure.Series{}
	for _, s := range m.summaries {
		for name, series := range s.Series {
			parts[name] = append(parts[name], *series)
		}
	}
	m.series = map[measure.Name]measure.Series{}
	for name := range parts {
		m.series[name] = measure.MergeSeries(parts[name])
	}
	writes, changes := len(m.plan.Writes), len(m.plan.Changes)
	for name, keys := range map[measure.Name]int{measure.Saved: writes, measure.Delivered: writes, measure.Changed: changes} {
		if slices.ContainsFunc(slices.Concat(m.series[name].Points, m.series[name].Slowest), func(p measure.Point) bool { return p.Key < 0 || int(p.Key) >= keys }) {
			return fmt.Errorf("a summary's %s series does not fit the plan", name)
		}
	}

	// A write that was never begun, because its author's machine was down, was not lost.
	saved, delivered := m.series[measure.Saved], m.series[measure.Delivered]
	begun := make([]bool, writes)
	for _, p := range saved.Points {
		begun[p.Key] = true
	}
	skipped := func(p measure.Point) bool { return !begun[p.Key] && saved.Sampled(p.Key) }
	delivered.Points, delivered.Slowest = slices.DeleteFunc(delivered.Points, skipped), slices.DeleteFunc(delivered.Slowest, skipped)
	m.series[measure.Delivered] = delivered
	return nil
}

func (m *merger) addResources(r *Report) {
	p, seconds := m.plan, m.plan.End.Seconds()
	cores := func(cpu time.Duration) Number { return Number(cpu.Seconds() / seconds) }
	r.Roles = map[workload.Role]Resources{}
	var total worker.Counts
	for _, s := range m.summaries {
		total.Add(s.Total(), 1)
	}
	var trips, offsets, residuals []measure.Value
	for _, s := range m.summaries {
		var memory Number
		for role, u := range s.Roles {
			sum := r.Roles[role]
			traffic := map[string]Number{}
			for cargo, bytes := range u.Bytes {
				name := worker.Cargo(cargo).String()
				traffic[name] = sum.Traffic[name] + Number(bytes)/1e6
			}
			messages := map[string]Number{}
			maps.Copy(messages, sum.Messages)
			for kind, n := range u.Messages {
				messages[kind] += Number(n) / Number(max(total.Deliveries, 1))
			}
			r.Roles[role] = Resources{
				Traffic: traffic, Messages: messages,
				Peers: sum.Peers + u.Peers, Processes: sum.Processes + u.Processes,
				Cores: sum.Cores + cores(u.CPU), BusiestCores: max(sum.BusiestCores, cores(u.BusiestCPU)),
				Memory: sum.Memory + Number(u.Memory)/1e6, LargestMemory: max(sum.LargestMemory, Number(u.LargestMemory)/1e6),
			}
			memory += Number(u.Memory) / 1e6
		}
		r.Busiest = Busiest{max(r.Busiest.CPU, 100*cores(s.Total().CPU)/Number(s.Cores)), max(r.Busiest.Memory, memory)}
		r.SetUp = max(r.SetUp, Number(s.SetUp.Seconds()))
		if s.Clock.RoundTrip > 0 {
			offsets = append(offsets, measure.Millis(s.Clock.Offset.Abs()))
		}
		if s.ClockAfter.RoundTrip > 0 {
			trips, residuals = append(trips, measure.Millis(s.ClockAfter.RoundTrip)), append(residuals, measure.Millis(s.ClockAfter.Offset.Abs()))
		}
	}
	m.roundTrip = m.summaries[0].RoundTrip
	r.Network = Network{
		Injected: millis(m.roundTrip), Achieved: millis(2 * total.Delayed / time.Duration(max(total.Delays, 1))),
		RoundTrip: describe(trips, 0), Offset: describe(offsets, 0), Residual: describe(residuals, 0),
	}
	m.roundTrip += time.Duration(r.Network.RoundTrip.P50 * Number(time.Millisecond))

	perSecond := func(n int64) Number { return Number(float64(n) / seconds) }
	var writes, blobs int64
	for _, w := range p.Writes {
		if w.Timed() {
			writes, blobs = writes+1, blobs+int64(w.Blobs)
		}
	}
	r.Rates = Rates{
		OfferedBlobs: perSecond(blobs), AchievedBlobs: perSecond(total.SavedBlobs), OfferedWrites: perSecond(writes), AchievedWrites: perSecond(total.Saved),
		OfferedChanges: perSecond(int64(len(p.Changes))), AchievedChanges: perSecond(total.Changes), Deliveries: perSecond(total.Deliveries),
	}
}

func (m *merger) addAuthority(r *Report) {
	changes := m.plan.Changes
	r.Grant = figureOf(m.series[measure.Changed], func(key int32) bool { return !changes[key].Revoke })
	r.Revoke = figureOf(m.series[measure.Changed], func(key int32) bool { return changes[key].Revoke })

	// A revocation under which nothing arrived counts as no exposure.
	exposure := m.series[measure.Exposure]
	none := measure.Series{Shared: true}
	for id, c := range changes {
		if c.Revoke {
			none.Add(int32(id), 0)
		}
	}
	r.Exposure = figureOf(measure.MergeSeries([]measure.Series{exposure, none}), nil)
	blobs := m.series[measure.ExposedBlobs]
	for _, p := range blobs.Points {
		r.ExposedBlobs += int(math.Min(p.Value.Float(), math.MaxInt32)) << blobs.Halvings
	}
}

func (m *merger) addRemarks(r *Report) {
	problems, notes := map[string]int{}, map[string]int{}
	for _, s := range m.summaries {
		for cause, n := range s.Problems {
			problems[cause] += n
		}
		for _, note := range s.Notes {
			notes[note]++
		}
		if s.Unfinished != "" && len(r.Unfinished) < maxListed {
			r.Unfinished = append(r.Unfinished, fmt.Sprintf("machine %d ended its run early: %s", s.Machine, printable(s.Unfinished)))
		}
	}
	r.Problems, r.Notes = commonest(problems), commonest(notes)
	if m.plan.Unplaced > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d operations were left out of the plan, because no device could do them", m.plan.Unplaced))
	}
	if len(m.summaries) != r.Machines {
		r.Notes = append(r.Notes, fmt.Sprintf("the figures come from %d summaries of %d machines", len(m.summaries), r.Machines))
	}
}

func commonest(counts map[string]int) []string {
	texts := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	texts = texts[:min(len(texts), maxListed)]
	for i, text := range texts {
		texts[i] = fmt.Sprintf("%d × %s", counts[text], printable(text))
	}
	return texts
}

func (m *merger) timeline() []Moment {
	width := max(time.Second, m.plan.End/maxBins)
	bins := func(name measure.Name) []Figure {
		values := make([][]measure.Value, (m.plan.End+width-1)/width)
		for _, p := range m.series[name].Points {
			if at := m.plan.Writes[p.Key].At; at >= 0 && at < m.plan.End {
				values[at/width] = append(values[at/width], p.Value)
			}
		}
		figures := make([]Figure, len(values))
		for i := range values {
			figures[i] = describe(values[i], m.series[name].Halvings)
		}
		return figures
	}
	var moments []Moment
	delivered := bins(measure.Delivered)
	for i, saved := range bins(measure.Saved) {
		moments = append(moments, Moment{Number((time.Duration(i)*width + width/2).Seconds()), saved, delivered[i]})
	}
	return moments
}
