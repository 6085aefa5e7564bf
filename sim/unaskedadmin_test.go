package sim

import (
	"testing"

	"harborline/tools/slow"
)

// In this schedule the only host restarts and stalls, and a writer who is connected already is then made an admin.
func TestALoneHostThatStalledAsksANewAdmin(t *testing.T) {
	slow.Test(t)
	playSeed(t, 631481)
}
