package sim

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"harborline/tools/slow"
)

// In these schedules the only host saves a write while it is unproven, and restarts or has its clock reset before the removal comes.
func TestALoneHostNeedsNoClockForWhatItHadBeforeARemoval(t *testing.T) {
	slow.Test(t)
	for _, seed := range []uint64{410297, 520407, 631847} {
		runSchedule(t, seed, "", func(t *testing.T) { playWrongClocks(t, seed) })
	}
	for _, seed := range []uint64{630712, 630923} {
		runSchedule(t, seed, "", func(t *testing.T) { playRemovals(t, seed) })
	}
}

func TestSchedulesThatEndedInAWrongVerdict(t *testing.T) {
	slow.Test(t)
	runSchedule(t, 630524, "", func(t *testing.T) { playSchedule(t, 630524, 0, long) })
	runSchedule(t, 631340, "", func(t *testing.T) { playPreviewed(t, 631340, hostUplinks) })
	runSchedule(t, 631144, "", func(t *testing.T) { playErasing(t, 631144) })
	runSchedule(t, 1201474, "", func(t *testing.T) { playWrongClocks(t, 1201474) })
}

// Each of these schedules is expected to fail, so it runs in a process of its own.
func TestKnownIssueSomeSchedulesEndInAWrongVerdict(t *testing.T) {
	slow.Test(t)
	const disputed = "before the removal, and is set aside"
	for _, c := range []struct{ seed, kind, fault string }{
		{"631683", "a_removed_signer", disputed},
	} {
		out, _ := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestFaultSchedules$/_with_"+c.kind+"$", "-seeds=1", "-first="+c.seed).CombinedOutput()
		if !strings.Contains(string(out), c.fault) {
			t.Errorf("schedule %s no longer shows its fault:\n%s", c.seed, out)
		}
	}
}
