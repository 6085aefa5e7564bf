package machine

import (
	"runtime"
	"testing"

	"harborline/load/measure"
)

func TestLinuxTellsHowItsCoresAreUsed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has these")
	}
	got := kernelTotals()
	if _, counted := got[measure.Resent]; got[measure.User] <= 0 || got[measure.Idle] <= 0 || !counted {
		t.Errorf("the totals are %v", got)
	}
}
