package e2e

import (
	"testing"
	"time"

	"harborline/internal/bench"
)

// The benchmark has to keep working in every version. It checks its own answers.
func TestBenchmarkRuns(t *testing.T) {
	t.Parallel()
	report, err := bench.Run(t.Context(), bench.Options{
		Binary: binary(t), Dir: t.TempDir(), Seed: 1, Parts: []string{"load", "pair", "folder"},
		Duration: time.Second, Rate: 50, Authority: 8, Devices: 3, Spaces: 2, Blobs: 200, Edits: 5, Files: 100, Saves: 2,
	}, func(string) {})
	must(t, err)
	if l := report.Load; l.Delivered.Count == 0 || l.Revocations == 0 {
		t.Errorf("the load did nothing: %+v", l)
	}
	if p := report.Pair; p.Edit.Count != 5 || p.ReconnectBytes == 0 || p.IdleMB == 0 {
		t.Errorf("a figure is missing: %+v", p)
	}
	if f := report.Folder; f.Edit.Count != 2 || f.NewFile.Count != 2 || f.FilesPerSecond == 0 {
		t.Errorf("a figure is missing: %+v", f)
	}
}
