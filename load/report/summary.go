// Package report joins the summaries of a run's machines into figures and a
// verdict, and presents them as text, JSON and HTML.
package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"harborline/load/check"
	"harborline/load/measure"
	"harborline/load/plan"
	"harborline/load/worker"
	"harborline/load/workload"
)

// Format is the version of a Summary's encoding.
const Format = 2

// Summary is all that one machine tells of a run.
type Summary struct {
	Format   int               `json:"format"`
	Workload workload.Workload `json:"workload"`
	// Plan is the fingerprint of the plan that the machine derived.
	Plan      string        `json:"plan"`
	RoundTrip time.Duration `json:"rtt_ns"`
	// Control is set if a bare tree of relays played the writes.
	Control bool `json:"control,omitempty"`
	// RateFactor is by how much the workload's rates were multiplied.
	RateFactor float64       `json:"rate_factor,omitempty"`
	Machine    int           `json:"machine"`
	Machines   int           `json:"machines"`
	Cores      int           `json:"cores"`
	SetUp      time.Duration `json:"set_up_ns"`
	// Signature is how long the machine takes to check one, which tells its speed.
	Signature time.Duration `json:"signature_ns"`
	// Clock compares the machine with the first before the run. ClockAfter compares
	// its corrected clock with another machine's after the load.
	Clock      Clock `json:"clock"`
	ClockAfter Clock `json:"clock_after"`
	// Outages are when the whole machine was down.
	Outages []plan.Span              `json:"outages,omitempty"`
	Roles   map[workload.Role]*Usage `json:"roles"`
	Series  measure.Set              `json:"series"`
	Vitals  measure.Vitals           `json:"vitals"`
	Trace   measure.Trace            `json:"trace"`
	Check   check.Summary            `json:"check"`
	// Unfinished is why the run ended early, if it did.
	Unfinished string `json:"unfinished,omitempty"`
	// Problems counts failed operations by cause.
	Problems map[string]int `json:"problems"`
	Notes    []string       `json:"notes,omitempty"`
}

// Clock is one comparison of two machines' clocks. Offset is right to within half of RoundTrip.
type Clock struct {
	Offset    time.Duration `json:"offset_ns"`
	RoundTrip time.Duration `json:"rtt_ns"`
}

// Usage is what the processes of one role did and used during the load.
type Usage struct {
	Peers     int `json:"peers"`
	Processes int `json:"processes"`
	worker.Counts
	// Messages counts those that were sent, by kind.
	Messages map[string]int64 `json:"messages"`
	// Memory is the peak of their sum. BusiestCPU and LargestMemory are of single processes.
	Memory        int64         `json:"memory"`
	BusiestCPU    time.Duration `json:"busiest_cpu_ns"`
	LargestMemory int64         `json:"largest_memory"`
}

// Total adds up the roles.
func (s *Summary) Total() (total worker.Counts) {
	for _, usage := range s.Roles {
		total.Add(usage.Counts, 1)
	}
	return total
}

// Encode returns the summary as gzipped JSON, within the machine's share of allSummaries. To fit, it halves the sample of the trace,
// and of the longest series, as often as it takes. The evidence for the checks is never cut, so only that can exceed the share.
func (s Summary) Encode() ([]byte, error) {
	s.Series = maps.Clone(s.Series)
	trace, evidence := s.Trace, s.Check
	packedEvidence, err := pack(evidence)
	if err != nil {
		return nil, err
	}
	room := allSummaries/max(s.Machines, 1) - len(packedEvidence) - packingSlack
	for {
		packed, err := pack(trace)
		if err != nil {
			return nil, err
		}
		if len(packed) <= max(min(maxTraces/max(s.Machines, fewMachines), room-minSummary), minTrace) {
			room = min(max(room-len(packed), minSummary), MaxSummary)
			break
		}
		trace = trace.Halve()
	}
	for s.Trace, s.Check = (measure.Trace{}), (check.Summary{}); ; {
		packed, err := pack(s)
		if err != nil {
			return nil, err
		}
		if len(packed) <= room {
			s.Trace, s.Check = trace, evidence
			return pack(s)
		}
		longest, most := measure.Name(""), 0
		for _, name := range slices.Sorted(maps.Keys(s.Series)) {
			if n := len(s.Series[name].Points); n > most {
				longest, most = name, n
			}
		}
		if most <= 1 {
			return nil, fmt.Errorf("the summary takes %d bytes even without measurements", len(packed))
		}
		halved := *s.Series[longest]
		halved.Halve()
		s.Series[longest] = &halved
	}
}

func pack(v any) ([]byte, error) {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	err := errors.Join(json.NewEncoder(zip).Encode(v), zip.Close())
	return packed.Bytes(), err
}

// Decode reads what Encode wrote.
func Decode(r io.Reader) (Summary, error) {
	var s Summary
	zip, err := gzip.NewReader(r)
	if err != nil {
		return s, err
	}
	if err := json.NewDecoder(io.LimitReader(zip, maxUnpacked)).Decode(&s); err != nil {
		return s, err
	}
	switch {
	case s.Format != Format:
		return s, fmt.Errorf("it has format %d, and this program reads %d", s.Format, Format)
	case s.Machine < 0 || s.Machine >= s.Machines || s.Cores < 1:
		return s, errors.New("it does not describe a machine")
	case slices.Contains(slices.Collect(maps.Values(s.Roles)), nil) || slices.Contains(slices.Collect(maps.Values(s.Series)), nil):
		return s, errors.New("it has an empty role or series")
	}
	for name, series := range s.Series {
		if series.Halvings < 0 || series.Halvings > maxHalvings {
			return s, fmt.Errorf("its series %q was halved %d times", name, series.Halvings)
		}
	}
	return s, s.Workload.Validate()
}

// ReadSummary reads a summary from a file.
func ReadSummary(path string) (Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	s, err := Decode(file)
	if err != nil {
		return s, fmt.Errorf("%s is not a summary from `harborline-load run --summary`: %w", path, err)
	}
	return s, nil
}
