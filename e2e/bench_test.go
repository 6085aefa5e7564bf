package e2e

import (
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"harborline/tools/bench"
	"harborline/tools/slow"
)

// The benchmark has to keep working in every version. It checks its own answers.
func TestBenchmarkRuns(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	report, err := bench.Run(t.Context(), bench.Options{
		Binary: binary(t), Dir: t.TempDir(), Seed: 1, Parts: []string{"load", "pair", "folder"},
		Duration: time.Second, Rate: 50, Authority: 8, Devices: 3, Spaces: 2, Blobs: 200, Edits: 5, PerDocument: 30, Files: 100, Saves: 2,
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

func TestBenchmarkPartsRun(t *testing.T) {
	slow.Test(t)
	if runtime.GOOS != "linux" {
		t.Skip("these parts read /proc")
	}
	for part, tool := range map[string]string{"rsync": "rsync", "import": "kill", "host": "", "relay": "", "reconnect": "", "ops": "curl"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			if _, err := exec.LookPath(tool); tool != "" && err != nil {
				t.Skip(err)
			}
			report, err := bench.Run(t.Context(), bench.Options{
				Binary: binary(t), Dir: t.TempDir(), Seed: 1, Parts: []string{part},
				Duration: 200 * time.Millisecond, Spaces: 2, Blobs: 100, PerDocument: 30, ImportMB: 3, HostBlobs: 500, Connections: 25, PerVersion: 4,
				Deliveries: 800, FanOut: 2, EditorSpaces: 3, LargeMB: 1, Documents: 40, Versions: 20,
			}, func(string) {})
			must(t, err)
			if !slices.ContainsFunc(report.Parts[0].Figures, func(f bench.Figure) bool { return f.Value > 0 }) {
				t.Errorf("nothing was measured: %+v", report.Parts)
			}
		})
	}
}
