// Package metrics keeps the counts that no lower layer keeps.
package metrics

import (
	"cmp"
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
	Grants, Revocations atomic.Uint64
	MissedEvents        atomic.Uint64
	// Receipts has how long receipts wait for the disk, and UplinkWaits how long new writes wait to leave.
	Receipts, UplinkWaits Timing

	histograms *vm.Set
}

var buckets = vm.ExponentialBuckets(0.001, 2, 16)

// ObserveWrite counts a write, by the state in which it was answered.
func (m *Counters) ObserveWrite(state schema.State, took time.Duration) {
	m.histograms.GetOrCreatePrometheusHistogramExt(`harborline_write_seconds{state="`+string(state)+`"}`, buckets).Update(took.Seconds())
}

// leftOut has the library's metrics that are not shown. The first has the toolchain's path, which often has
// a user's name. The others break Prometheus's rules for names.
var leftOut = []string{"go_info_ext", "go_cgo_calls_count", "go_cpu_count", "go_gc_forced_count"}

// helps has the help of the library's metrics, by their names or the first word of those.
var helps = map[string]string{
	"go":      "As the Go runtime reports it.",
	"process": "As the operating system reports it.",

	"harborline_write_seconds":       "Time from the start of a write to its answer, by the state that it had reached.",
	"harborline_receipt_seconds":     "Time from taking a write to giving its receipt, which waits for the disk.",
	"harborline_uplink_wait_seconds": "Time from queueing a new write for a peer to sending the last of it.",
}

// WriteLibraryMetrics writes the metrics that the library keeps: of the process, and the histograms.
// It adds their help, for which the library has no place, and calls every total a counter, as the library does not.
func (m *Counters) WriteLibraryMetrics(w io.Writer) {
	var all strings.Builder
	vm.ExposeMetadata(true)
	vm.WriteProcessMetrics(&all)
	vm.WriteFDMetrics(&all)
	m.histograms.WritePrometheus(&all)
	for line := range strings.Lines(all.String()) {
		words := strings.Fields(line)
		switch {
		case slices.ContainsFunc(leftOut, func(name string) bool { return strings.Contains(line, name) }):
		case strings.HasPrefix(line, "# HELP "):
			source, _, _ := strings.Cut(words[2], "_")
			fmt.Fprintln(w, "# HELP", words[2], cmp.Or(helps[words[2]], helps[source]))
		case strings.HasPrefix(line, "# TYPE ") && strings.HasSuffix(words[2], "_total"):
			fmt.Fprintln(w, "# TYPE", words[2], "counter")
		default:
			fmt.Fprint(w, line)
		}
	}
}

// New returns counters at zero.
func New() *Counters {
	m := &Counters{histograms: vm.NewSet()}
	m.Receipts.histogram = m.histograms.NewPrometheusHistogramExt("harborline_receipt_seconds", buckets)
	m.UplinkWaits.histogram = m.histograms.NewPrometheusHistogramExt("harborline_uplink_wait_seconds", buckets)
	return m
}
