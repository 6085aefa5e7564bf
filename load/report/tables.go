package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"

	"harborline/load/check"
	"harborline/load/workload"
)

// table is a part of the report, for both the terminal and the page. Its first row is the heading.
type table [][]string

// The words that mark a row as bad.
const (
	missed     = "MISSED"
	failed     = "FAIL"
	notChecked = "NOT CHECKED"
)

func figureTable(title string) table {
	return table{{title, "p50", "p90", "p99", "max", "count", "late", "target"}}
}

// addFigure adds a row, unless nothing was measured.
func (t *table) addFigure(name string, f Figure) {
	if f.Count == 0 {
		return
	}
	count, late, target := fmt.Sprint(f.Count), "", ""
	if f.OneIn > 0 {
		count = fmt.Sprintf("~%d (1 in %d)", f.Count, f.OneIn)
	}
	if f.Late > 0 {
		late = fmt.Sprint(f.Late)
	}
	if f.Met != nil {
		if target = f.Target.String() + " met"; !*f.Met {
			target = f.Target.String() + " " + missed
		}
	}
	*t = append(*t, []string{name, f.P50.String(), f.P90.String(), f.P99.String(), f.Max.String(), count, late, target})
}

// Title names the run.
func (r *Report) Title() string {
	w := r.Workload
	return fmt.Sprintf("%s, seed %d: %d community peers, %d devices and %d spaces on %d machine(s), %v s, %v ms added round trip",
		printable(w.Name), w.Seed, w.CommunityPeers, w.Devices, w.Spaces, r.Machines, w.Duration, float64(r.Network.Injected))
}

// Verdict sums the checks up.
func (r *Report) Verdict() string {
	switch {
	case len(r.Unfinished) > 0:
		return failed + ": the run ended early"
	case r.Control && r.Passed:
		return "CONTROL: a bare tree of relays delivered every write. These are not Harborline's figures"
	case r.Control:
		return failed + ": the control, a bare tree of relays, did not deliver every write"
	case r.Passed:
		return "PASS: every check holds"
	}
	return failed + ": not every check holds"
}

func (r *Report) tables() []table {
	saved, delivered := figureTable("Saved (ms)"), figureTable("Delivered (ms)")
	saved.addFigure("all writes", r.Saved)
	delivered.addFigure("all writes", r.Delivered)
	for _, phase := range slices.Concat(r.Phases, []Phase{r.BeforeEvents, r.LargestSpaces, r.OtherSpaces}) {
		saved.addFigure(phase.Name, phase.Saved)
		delivered.addFigure(phase.Name, phase.Delivered)
	}

	catchUp := figureTable("Catching up")
	for _, c := range r.CatchUps {
		catchUp.addFigure(c.Name+": first document (ms)", c.FirstDocument)
		catchUp.addFigure(c.Name+": fully current (ms)", c.FullyCurrent)
		catchUp.addFigure(c.Name+": beyond what the link needs (ms)", c.BeyondLink)
		catchUp.addFigure(c.Name+": bytes / allowed", c.Bytes)
	}

	other := figureTable("Other times (ms)")
	other.addFigure("grant", r.Grant)
	other.addFigure("revoke", r.Revoke)
	other.addFigure(fmt.Sprintf("exposure, as delivered (%d blobs)", r.ExposedBlobs), r.Exposure)
	other.addFigure(fmt.Sprintf("exposure, as sent (%d blobs)", r.Sent.Blobs), Figure{P50: Number(r.Sent.P50), P90: Number(r.Sent.P90), P99: Number(r.Sent.P99), Max: Number(r.Sent.Max), Count: r.Sent.Count})
	other.addFigure("cascade in force everywhere in reach", r.Spread)
	other.addFigure("suspension on a space's hosts in reach", r.Suspended)
	other.addFigure("import", r.Import)
	other.addFigure("convergence after the load", r.Convergence)
	other.addFigure("a host has spaces short of a copy", r.Short)
	other.addFigure("a host has spaces without a majority", r.Paused)
	other.addFigure("fsync", r.Fsync)
	other.addFigure("the tool's lag", r.Lag)
	other.addFigure("round trip between machines", r.Network.RoundTrip)
	other.addFigure("clock offset, corrected", r.Network.Offset)
	other.addFigure("clock offset, left after the load", r.Network.Residual)

	rates := table{
		{"Rates (a second)", "offered", "achieved"},
		{"blobs", r.Rates.OfferedBlobs.String(), r.Rates.AchievedBlobs.String()},
		{"writes", r.Rates.OfferedWrites.String(), r.Rates.AchievedWrites.String()},
		{"authority changes", r.Rates.OfferedChanges.String(), r.Rates.AchievedChanges.String()},
		{"deliveries", "", r.Rates.Deliveries.String()},
	}
	roles := table{{"Resources", "peers", "processes", "cores", "busiest process", "MB", "largest process"}}
	for _, role := range workload.Roles() {
		u := r.Roles[role]
		roles = append(roles, []string{string(role), fmt.Sprint(u.Peers), fmt.Sprint(u.Processes), u.Cores.String(), u.BusiestCores.String(), u.Memory.String(), u.LargestMemory.String()})
	}
	checks := table{{"Checks", "verdict", "examined", "violations"}}
	for _, id := range check.IDs() {
		e := r.Evidence[id]
		verdict := map[check.Verdict]string{check.Pass: string(check.Pass), check.Fail: failed, check.NotChecked: notChecked}[e.Verdict]
		violations := fmt.Sprint(e.Violations)
		fates := map[check.Fate]int{}
		for _, u := range e.Unread {
			fates[u.Fate]++
		}
		for _, fate := range check.Fates() {
			if fates[fate] > 0 {
				violations += fmt.Sprintf(" (%d %s)", fates[fate], fate)
			}
		}
		checks = append(checks, []string{string(id), verdict, fmt.Sprint(e.Examined), violations})
	}
	traffic := trafficTable(r.Roles)
	if r.Control {
		traffic, checks = nil, nil
	}

	var tables []table
	for _, t := range slices.Concat([]table{saved, delivered, splitTable(r.Splits)}, stageTables(r.Stages, r.Machines), []table{catchUp, other, rates, linkTable(r.Links), traffic, messageTable(r.Roles), roles, checks}) {
		if len(t) > 1 {
			tables = append(tables, t)
		}
	}
	return tables
}

// Remarks are the lines that follow the tables.
func (r *Report) Remarks() []string {
	lines := []string{fmt.Sprintf("Set-up took %v s. The busiest machine used %v%% of its CPU, and the fullest %v MB.", r.SetUp, r.Busiest.CPU, r.Busiest.Memory)}
	if r.Network.Injected > 0 {
		lines = append(lines, fmt.Sprintf("The added round trip came to %v ms on average.", r.Network.Achieved))
	}
	if r.Excused > 0 {
		lines = append(lines, fmt.Sprintf("Of the writes that were never saved, the workload itself accounts for %d.", r.Excused))
	}
	lines = append(lines, r.Unfinished...)
	lines = append(lines, r.Notes...)
	lines = append(lines, r.Problems...)
	for _, id := range check.IDs() {
		for _, note := range r.Evidence[id].Notes {
			lines = append(lines, fmt.Sprintf("%s: %s", id, printable(note)))
		}
	}
	return lines
}

// printable keeps control characters in a file's text away from the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text)
}

// WriteText prints the report.
func (r *Report) WriteText(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(out, "%s\n\n", r.Title())
	for _, t := range r.tables() {
		for i, row := range t {
			if i > 0 {
				fmt.Fprint(out, "  ")
			}
			fmt.Fprintln(out, strings.Join(row, "\t"))
		}
		fmt.Fprintln(out)
	}
	fmt.Fprintf(out, "%s\n\n%s\n", strings.Join(r.Remarks(), "\n"), r.Verdict())
	return out.Flush()
}
