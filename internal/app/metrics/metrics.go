// Package metrics keeps the counts that no lower layer keeps.
package metrics

import (
	"fmt"
	"io"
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

// WriteProcessMetrics leaves out go_info_ext. It has the toolchain's path, which often has a user's name.
func WriteProcessMetrics(w io.Writer) {
	var all strings.Builder
	vm.WriteProcessMetrics(&all)
	for line := range strings.Lines(all.String()) {
		if !strings.Contains(line, "go_info_ext") {
			fmt.Fprint(w, line)
		}
	}
}

// New returns counters at zero.
func New() *Counters { return &Counters{Writes: vm.NewSet()} }
