package bench

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Report holds the figures of the parts that ran.
type Report struct {
	Seed   uint64        `json:"seed"`
	Load   *LoadReport   `json:"load,omitempty"`
	Pair   *PairReport   `json:"pair,omitempty"`
	Folder *FolderReport `json:"folder,omitempty"`
	Parts  []Part        `json:"parts,omitempty"`
}

// Part holds the figures of any other part.
type Part struct {
	Name    string   `json:"name"`
	Figures []Figure `json:"figures"`
}

// Figure is one measurement.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

func (p *Part) add(name string, value float64, unit string) {
	p.Figures = append(p.Figures, Figure{name, value, unit})
}

func (p *Part) addLatency(name string, l Latency) {
	p.add(name+", p50", l.P50, "ms")
	p.add(name+", p99", l.P99, "ms")
	p.add(name+", max", l.Max, "ms")
}

// LoadReport describes writes under uneven load. Times run from a write's scheduled start.
type LoadReport struct {
	Saved Latency `json:"saved_ms"`
	// Delivered ends when the last of the space's other members has the write's plaintext.
	Delivered Latency `json:"delivered_ms"`
	// Lag is how late the benchmark itself started the writes. It is part of the figures above.
	Lag         Latency `json:"lag_ms"`
	Deliveries  int     `json:"deliveries"`
	Grants      int     `json:"grants"`
	Revocations int     `json:"revocations"`
}

// PairReport describes one reader.
type PairReport struct {
	Blobs int   `json:"blobs"`
	Bytes int64 `json:"bytes"`
	// ColdSeconds runs from the grant until everything is readable and durable on the reader.
	ColdSeconds    float64 `json:"cold_sync_seconds"`
	BlobsPerSecond float64 `json:"cold_sync_blobs_per_second"`
	// Edit runs from the start of a put until the reader has read the new content back.
	Edit Latency `json:"edit_ms"`
	// ReconnectBytes is all that the reader sends and receives after a restart, TLS included.
	ReconnectBytes uint64 `json:"reconnect_bytes"`
	// The reader's resident memory at rest: after the cold sync, and after the restart.
	IdleMB      float64 `json:"idle_rss_mb"`
	RestartedMB float64 `json:"restarted_rss_mb"`
	// IdleOwnMB is IdleMB without the mapped pages of the executable.
	IdleOwnMB float64 `json:"idle_anonymous_mb,omitempty"`
}

// Latency summarises times, in milliseconds.
type Latency struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
}

func summarise(times []time.Duration) Latency {
	if len(times) == 0 {
		return Latency{}
	}
	slices.Sort(times)
	rank := func(share float64) float64 {
		return float64(times[int(math.Ceil(share*float64(len(times))))-1].Microseconds()) / 1000
	}
	return Latency{P50: rank(0.5), P99: rank(0.99), Max: rank(1), Count: len(times)}
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, max %.2f ms (%d)", l.P50, l.P99, l.Max, l.Count)
}

func (r Report) String() string {
	var out strings.Builder
	line := func(name, format string, args ...any) {
		fmt.Fprintf(&out, "%-20s%s\n", name, fmt.Sprintf(format, args...))
	}
	line("seed", "%d", r.Seed)
	if l := r.Load; l != nil {
		line("load", "%d deliveries, %d grants, %d revocations", l.Deliveries, l.Grants, l.Revocations)
		line("write to saved", "%v", l.Saved)
		line("write to delivered", "%v", l.Delivered)
		line("benchmark's own lag", "%v", l.Lag)
	}
	if p := r.Pair; p != nil {
		line("cold sync", "%.0f blobs/s (%d blobs, %.0f MB, %.3f s)", p.BlobsPerSecond, p.Blobs, float64(p.Bytes)/1e6, p.ColdSeconds)
		line("one 11 KB edit", "%v", p.Edit)
		line("unchanged reconnect", "%d bytes", p.ReconnectBytes)
		line("idle memory", "%.1f MB after the cold sync (%.1f anonymous), %.1f MB after a restart", p.IdleMB, p.IdleOwnMB, p.RestartedMB)
	}
	if f := r.Folder; f != nil {
		line("folder upload", "%.3f s", f.UploadSeconds)
		line("folder cold sync", "%.0f files/s (%d files, %.0f MB, %.3f s)", f.FilesPerSecond, f.Files, float64(f.Bytes)/1e6, f.ColdSeconds)
		line("saved file", "%v", f.Edit)
		line("new file", "%v", f.NewFile)
	}
	for _, part := range r.Parts {
		for _, f := range part.Figures {
			line(part.Name, "%-48s%10.2f %s", f.Name, f.Value, f.Unit)
		}
	}
	return out.String()
}
