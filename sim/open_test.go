package sim

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"

	"harborline/tools/slow"
)

// openSchedules are among those that CI plays, and show a fault that is not fixed. Each has the words of its failure.
var openSchedules = map[string]string{}

var playOpen = flag.Bool("open", false, "also play the schedules that are expected to fail")

func TestKnownIssueSomeSchedulesOfCIFail(t *testing.T) {
	slow.Test(t)
	for name, fault := range openSchedules {
		seed, _, _ := strings.Cut(name, " ")
		only := "-test.run=^TestFaultSchedules$/^" + strings.ReplaceAll(name, " ", "_") + "$"
		out, _ := exec.CommandContext(t.Context(), os.Args[0], only, "-open", "-seeds=1", "-first="+seed).CombinedOutput()
		if !strings.Contains(string(out), fault) {
			t.Errorf("schedule %s no longer shows its fault:\n%s", name, out)
		}
	}
}
