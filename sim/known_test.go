package sim

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// knownFailures are the fault schedules that show one of the known issues, each with words of its failure.
var knownFailures = map[string]string{
	"2334 with previews from slow hosts": "lacks the blobs of",
}

// showsFailure is set in the environment of the process that plays one of them.
const showsFailure = "HARBORLINE_SHOW_KNOWN_FAILURE"

// runSchedule plays one of a seed's schedules. A known failure is played in a process of its own, and must still fail in the same way.
func runSchedule(t *testing.T, seed uint64, kind string, play func(*testing.T)) {
	t.Helper()
	name := strings.TrimSpace(fmt.Sprint(seed, " ", kind))
	t.Run(name, func(t *testing.T) {
		words, known := knownFailures[name]
		if !known || os.Getenv(showsFailure) != "" {
			play(t)
			return
		}
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$", fmt.Sprint("-first=", seed), "-seeds=1")
		again.Env = append(os.Environ(), showsFailure+"=1")
		if said, err := again.CombinedOutput(); err == nil || !strings.Contains(string(said), words) {
			t.Errorf("it no longer fails with %q, so take it out of knownFailures and docs/known-issues.md:\n%s", words, said)
		}
	})
}
