// Package metrics keeps the counts that no lower layer keeps.
package metrics

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	vm "github.com/VictoriaMetrics/metrics"

	"harborline/schema"
)

// Counters holds the counts that no lower layer keeps. No metric has a person, a space or a path as a label.
type Counters struct {
	Grants, Revocations       atomic.Uint64
	HostsAdded, HostsReplaced atomic.Uint64
	MissedEvents              atomic.Uint64
	// Writes has the time from the start of a write to its answer, by the state that it had reached.
	Writes *vm.Set
}

var writeBuckets = vm.ExponentialBuckets(0.001, 2, 16)

// ObserveWrite counts a write, by the state in which it was answered.
func (m *Counters) ObserveWrite(state schema.State, took time.Duration) {
	m.Writes.GetOrCreatePrometheusHistogramExt(`harborline_write_seconds{state="`+string(state)+`"}`, writeBuckets).Update(took.Seconds())
}

// leftOut has the library's metrics that are not shown. The first has the toolchain's path, which often has
// a user's name. The others break Prometheus's rules for names.
var leftOut = []string{"go_info_ext", "go_cgo_calls_count", "go_cpu_count", "go_gc_forced_count"}

// helps has the help of the library's metrics, by the first word of their names.
var helps = map[string]string{
	"go":         "As the Go runtime reports it.",
	"process":    "As the operating system reports it.",
	"harborline": "Time from the start of a write to its answer, by the state that it had reached.",
}

// WriteLibraryMetrics writes the metrics that the library keeps: of the process, and the times of writes.
// It adds their help, for which the library has no place, and calls every total a counter, as the library does not.
func (m *Counters) WriteLibraryMetrics(w io.Writer) {
	var all strings.Builder
	vm.ExposeMetadata(true)
	vm.WriteProcessMetrics(&all)
	vm.WriteFDMetrics(&all)
	m.Writes.WritePrometheus(&all)
	for line := range strings.Lines(all.String()) {
		words := strings.Fields(line)
		switch {
		case slices.ContainsFunc(leftOut, func(name string) bool { return strings.Contains(line, name) }):
		case strings.HasPrefix(line, "# HELP "):
			source, _, _ := strings.Cut(words[2], "_")
			fmt.Fprintln(w, "# HELP", words[2], helps[source])
		case strings.HasPrefix(line, "# TYPE ") && strings.HasSuffix(words[2], "_total"):
			fmt.Fprintln(w, "# TYPE", words[2], "counter")
		default:
			fmt.Fprint(w, line)
		}
	}
}

// New returns counters at zero.
func New() *Counters { return &Counters{Writes: vm.NewSet()} }
